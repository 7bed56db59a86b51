#include "api/shapes/choices.h"

#include <algorithm>

#include <fmt/core.h>

namespace moehub {

using nlohmann::json;

Parsed<ChoiceCount> count_choices(const json& body, Shape shape) {
  if (shape == Shape::kResponse) return ChoiceCount();
  const Parsed<int64_t> n = parse_integer(body, "n", /*least=*/1, /*if_absent=*/1);
  if (!n) return tl::unexpected(n.error());
  const json* list = shape == Shape::kCompletion ? find_field(body, "prompt") : nullptr;
  const bool batch = list != nullptr && list->is_array() && list->size() > 1 && !list->front().is_number();
  const ChoiceCount count{batch ? list->size() : 1, static_cast<size_t>(*n)};
  if (count.per_prompt > kMaxChoices / count.prompts) {
    return refuse_field(count.prompts > kMaxChoices ? "prompt" : "n", "invalid_value",
                        fmt::format("makes more than {} choices in all", kMaxChoices));
  }
  if (count.in_all() > 1 && body.value("background", json()) == true) {
    return refuse_field("background", "unsupported_parameter", "is only for a request with one choice");
  }
  return count;
}

Parsed<Choices> take_choices(json& body, Shape shape) {
  if (shape == Shape::kResponse) return Choices();
  return count_choices(body, shape).map([&](ChoiceCount count) {
    Choices choices{.per_prompt = count.per_prompt};
    body.erase("n");
    if (body.value("best_of", json()) == count.per_prompt) body.erase("best_of");
    for (size_t i = 0; count.prompts > 1 && i < count.prompts; ++i)
      choices.prompts.push_back(json::array({std::move(body["prompt"][i])}));
    return choices;
  });
}

}  // namespace moehub
