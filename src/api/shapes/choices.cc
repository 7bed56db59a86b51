#include "api/shapes/choices.h"

#include <algorithm>

#include <fmt/core.h>

namespace moehub {

using nlohmann::json;

Parsed<Choices> take_choices(json& body, Shape shape) {
  Choices choices;
  if (shape == Shape::kResponse) return choices;
  const Parsed<int64_t> n = parse_integer(body, "n", /*least=*/1, /*if_absent=*/1);
  if (!n) return tl::unexpected(n.error());
  choices.per_prompt = *n;
  body.erase("n");
  if (body.value("best_of", json()) == *n) body.erase("best_of");

  const json* list = shape == Shape::kCompletion ? find_field(body, "prompt") : nullptr;
  const bool batch = list != nullptr && list->is_array() && list->size() > 1 && !list->front().is_number();
  const size_t prompts = batch ? list->size() : 1;
  if (choices.per_prompt > kMaxChoices / prompts) {
    return refuse_field(prompts > kMaxChoices ? "prompt" : "n", "invalid_value",
                        fmt::format("makes more than {} choices in all", kMaxChoices));
  }
  if (prompts * choices.per_prompt > 1 && body.value("background", json()) == true) {
    return refuse_field("background", "unsupported_parameter", "is only for a request with one choice");
  }
  for (size_t i = 0; batch && i < prompts; ++i)
    choices.prompts.push_back(json::array({std::move(body["prompt"][i])}));
  return choices;
}

}  // namespace moehub
