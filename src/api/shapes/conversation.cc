#include "api/shapes/conversation.h"

#include <algorithm>
#include <regex>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/shapes/items.h"
#include "api/shapes/wording.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr const char* kPrevious = "previous_response_id";
// Each takes a read from a majority.
constexpr size_t kMaxMentions = 1024;

bool is_reference(const json& item) {
  if (const json* type = find_field(item, "type")) return *type == "item_reference";
  return find_field(item, "id") != nullptr && find_field(item, "role") == nullptr;
}

std::string reference_field(size_t index) { return fmt::format("input[{}].id", index); }

Parsed<Mention> parse_reference(const json& item, const std::string& field) {
  static const std::regex kItemId("(?:msg|rs|fc|fco)_([0-9a-f]{32})(?:([_-])([0-9]{1,9}))?");
  const json* id = find_field(item, "id");
  const std::string text = id != nullptr && id->is_string() ? id->get<std::string>() : "";
  std::smatch parts;
  const auto stream = std::regex_match(text, parts, kItemId) ? StreamId::parse(parts.str(1)) : std::nullopt;
  if (!stream) return refuse_field(field, "invalid_value", "is not the id of an item from this server");
  return Mention{field, *stream, parts[2] == "_" ? Mention::Part::kTurn : Mention::Part::kAnswer,
                 parts[3].matched ? std::stoul(parts.str(3)) : 0};
}

// Empty if the stream was asked for in a form that keeps no turns.
std::optional<std::vector<Turn>> turns_of(const Request& request, const Tokenizer& tokenizer) {
  Presentation saved = Presentation::decode(request.presentation).value_or(Presentation());
  if (saved.turns) return std::move(saved.turns);
  if (tokenizer.is_from_checkpoint()) return std::nullopt;
  std::vector<Turn> turns = synthetic_turns_in(request.generation.prompt, tokenizer);
  if (!turns.empty() && find_field(json::parse(saved.echoed, nullptr, false), "instructions") != nullptr)
    turns.erase(turns.begin());
  return turns;
}

// An item each, as its output has them.
std::vector<Turn> turns_of_answer(const StreamId& id, const EarlierStream& earlier) {
  const Request& request = earlier.request;
  const std::optional<AnswerFormat> format =
      Presentation::decode(request.presentation).value_or(Presentation()).format;
  if (!format) return {{"assistant", earlier.answer}};
  const auto read =
      read_parts(*format, text_of_saved(request, *earlier.tokenizer), earlier.tokens, /*has_ended=*/true);
  std::vector<Turn> turns;
  for (const AnswerPart& part : read->parts()) turns.push_back(turn_of(part, call_id(id, turns.size())));
  if (turns.empty()) turns.push_back({"assistant"});
  return turns;
}

}  // namespace

Parsed<std::vector<Mention>> mentions_in(const json& body) {
  std::vector<Mention> mentions;
  if (const json* previous = find_field(body, kPrevious)) {
    const auto id = previous->is_string() ? parse_public_id(previous->get<std::string>()) : std::nullopt;
    if (!id) return refuse_field(kPrevious, "invalid_value", "is not a response's id");
    mentions.push_back({kPrevious, *id});
  }
  const json* input = find_field(body, "input");
  for (size_t i = 0; input != nullptr && input->is_array() && i < input->size(); ++i) {
    const json& item = (*input)[i];
    if (is_reference(item)) {
      Parsed<Mention> mention = parse_reference(item, reference_field(i));
      if (!mention) return tl::unexpected(mention.error());
      mentions.push_back(std::move(*mention));
    }
    if (mentions.size() > kMaxMentions) {
      return refuse_field("input", "invalid_value",
                          fmt::format("may have at most {} references", kMaxMentions));
    }
  }
  return mentions;
}

ApiResult<std::vector<Turn>> recall(const Mention& mention, const EarlierStream& earlier) {
  const auto refuse_mention = [&](int status, const char* code, const char* complaint) {
    return refuse(status, code, fmt::format("`{}` {}", mention.field, complaint), mention.field);
  };
  if (mention.part != Mention::Part::kTurn && !earlier.finished) {
    return refuse_mention(400, "invalid_value", "names a response that is still in progress");
  }
  const auto pick = [&](const std::vector<Turn>& turns) -> ApiResult<std::vector<Turn>> {
    if (mention.index >= turns.size()) return refuse_mention(404, "not_found", "names no item");
    return std::vector{turns[mention.index]};
  };
  if (mention.part == Mention::Part::kAnswer) return pick(turns_of_answer(mention.stream, earlier));
  std::optional<std::vector<Turn>> turns = turns_of(earlier.request, *earlier.tokenizer);
  if (!turns) return refuse_mention(400, "invalid_value", "must name a response of this model");
  if (mention.part == Mention::Part::kTurn) return pick(*turns);
  std::ranges::move(turns_of_answer(mention.stream, earlier), std::back_inserter(*turns));
  return std::move(*turns);
}

Parsed<std::vector<Turn>> conversation_of(const json& body, const Recalled& recalled) {
  const json* given = find_field(body, "input");
  if (given == nullptr) return refuse_field("input", "missing_required_parameter", "is required");
  const auto parse = [&](const json& item, const std::string& place) {
    return is_reference(item) ? recalled.at(place + ".id").front() : parse_input_item(item, place);
  };
  Parsed<std::vector<Turn>> input =
      given->is_string() ? std::vector<Turn>{{"user", *given}} : parse_turns(*given, "input", parse);
  return std::move(input).map([&](std::vector<Turn> turns) {
    if (const auto earlier = recalled.find(kPrevious); earlier != recalled.end()) {
      turns.insert(turns.begin(), earlier->second.begin(), earlier->second.end());
    }
    return turns;
  });
}

ApiResult<std::string> list_input_items(const StreamId& id, const Request& request, const ItemPage& page,
                                        const Tokenizer& tokenizer) {
  const std::optional<std::vector<Turn>> turns = turns_of(request, tokenizer);
  if (!turns) return refuse(404, "not_found", "only a stream begun by /v1/responses has input items");
  std::vector<json> items;
  for (const Turn& turn : *turns)
    items.push_back(item_of(turn, fmt::format("{}_{}", id.to_string(), items.size()), "completed"));
  if (!page.ascending) std::ranges::reverse(items);
  if (!page.after.empty()) {
    const auto last_seen =
        std::ranges::find_if(items, [&](const json& item) { return item["id"] == page.after; });
    if (last_seen == items.end())
      return refuse(400, "invalid_value", "`after` is not one of its items", "after");
    items.erase(items.begin(), last_seen + 1);
  }
  const bool has_more = items.size() > page.limit;
  if (has_more) items.resize(page.limit);
  return json_text({{"object", "list"},
                    {"first_id", items.empty() ? json() : items.front()["id"]},
                    {"last_id", items.empty() ? json() : items.back()["id"]},
                    {"has_more", has_more},
                    {"data", items}});
}

}  // namespace moehub
