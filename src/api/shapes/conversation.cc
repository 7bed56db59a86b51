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
  static const std::regex kItemId(
      "(?:msg|rs|fc|fco)_([0-9a-f]{32})(?:([_-])([0-9]{1,9})(?:-([0-9]{1,9}))?)?");
  const json* id = find_field(item, "id");
  const std::string text = id != nullptr && id->is_string() ? id->get<std::string>() : "";
  std::smatch parts;
  const auto stream = std::regex_match(text, parts, kItemId) ? StreamId::parse(parts.str(1)) : std::nullopt;
  if (!stream || (parts[4].matched && parts[2] != "_"))
    return refuse_field(field, "invalid_value", "is not the id of an item from this server");
  return Mention{field, *stream, parts[2] == "_" ? Mention::Part::kTurn : Mention::Part::kAnswer,
                 parts[3].matched ? std::stoul(parts.str(3)) : 0,
                 parts[4].matched ? std::optional(std::stoul(parts.str(4))) : std::nullopt};
}

// Some clients keep only a reasoning item's id and summary, and ours have no summary.
std::optional<Mention> reasoning_sent_by_id(const json& item, const std::string& field) {
  if (const json* type = find_field(item, "type"); type == nullptr || *type != "reasoning") return {};
  const Parsed<Turn> turn = parse_input_item(item, field, "");
  if (!turn || turn->bytes() > 0) return {};
  const Parsed<Mention> mention = parse_reference(item, field);
  return mention ? std::optional(*mention) : std::nullopt;
}

Presentation presentation_of(const Request& request) {
  return Presentation::decode(request.presentation).value_or(Presentation());
}

// Empty if the stream was asked for in a form that keeps no turns.
std::optional<std::vector<Turn>> take_turns(Presentation& saved, const Request& request,
                                            const Tokenizer& tokenizer) {
  if (saved.turns) return std::move(saved.turns);
  if (tokenizer.is_from_checkpoint()) return std::nullopt;
  std::vector<Turn> turns = synthetic_turns_in(request.generation.prompt, saved.last_turn_goes_on, tokenizer);
  if (!turns.empty() && find_field(json::parse(saved.echoed, nullptr, false), "instructions") != nullptr)
    turns.erase(turns.begin());
  return turns;
}

// An item each, as its output has them, but without the text that a cancel left held back.
std::vector<Turn> turns_of_answer(const StreamId& id, const EarlierStream& earlier,
                                  const std::optional<AnswerFormat>& format) {
  if (!format) return {{"assistant", earlier.answer}};
  const auto read = [&](bool has_ended) {
    return read_parts(*format, text_of_saved(earlier.request, *earlier.tokenizer), earlier.tokens, has_ended)
        ->parts();
  };
  const std::vector<AnswerPart> streamed = read(false);
  std::vector<Turn> turns;
  for (AnswerPart& part : read(true)) {
    if (part.kind != AnswerPart::Kind::kCall || !format->seals_calls())
      part.text = turns.size() < streamed.size() ? streamed[turns.size()].text : "";
    turns.push_back(turn_of(part, call_id(id, turns.size()), format));
  }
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
  const size_t items = input != nullptr && input->is_array() ? input->size() : 0;
  for (size_t i = 0; i < items; ++i) {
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
  bool user_spoke_since = false;
  for (size_t i = items; i-- > 0 && mentions.size() < kMaxMentions;) {
    const json* role = find_field((*input)[i], "role");
    user_spoke_since |= role != nullptr && *role == "user";
    if (std::optional<Mention> reasoning = reasoning_sent_by_id((*input)[i], reference_field(i)))
      mentions.emplace_back(std::move(*reasoning)).may_be_gone = user_spoke_since;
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
  const auto pick = [&](const std::vector<Turn>& turns, size_t index) -> ApiResult<std::vector<Turn>> {
    if (index >= turns.size()) return refuse_mention(404, "not_found", "names no item");
    return std::vector{turns[index]};
  };
  Presentation saved = presentation_of(earlier.request);
  const auto answer = [&] { return turns_of_answer(mention.stream, earlier, saved.format); };
  if (mention.part == Mention::Part::kAnswer) return pick(answer(), mention.index);
  std::optional<std::vector<Turn>> turns = take_turns(saved, earlier.request, *earlier.tokenizer);
  if (!turns) return refuse_mention(400, "invalid_value", "must name a response of this model");
  if (mention.part == Mention::Part::kTurn) {
    const ApiResult<std::vector<Turn>> turn = pick(*turns, mention.index);
    return turn && mention.item ? pick(items_of(turn->front()), *mention.item) : turn;
  }
  if (!saved.handed_on.empty()) turns = std::move(saved.handed_on);
  if (const size_t leading = saved.leading_turns.value_or(turns->size()); leading < turns->size())
    (*turns)[leading].ends_leading_turns = true;
  const AnswerFormat::Start start = saved.format ? saved.format->start : AnswerFormat::Start::kFresh;
  // In a stream of 0.12.0 or earlier, only the start tells.
  if ((saved.last_turn_goes_on || start == AnswerFormat::Start::kInText) && !turns->empty()) {
    continue_last_turn(*turns, answer(), start == AnswerFormat::Start::kInReasoning);
  } else {
    std::ranges::move(answer(), std::back_inserter(*turns));
  }
  return std::move(*turns);
}

Parsed<std::vector<Turn>> conversation_of(const json& body, const Recalled& recalled,
                                          const Tokenizer& tokenizer) {
  const json* given = find_field(body, "input");
  if (given == nullptr) return refuse_field("input", "missing_required_parameter", "is required");
  const auto parse = [&](const json& item, const std::string& place) -> Parsed<Turn> {
    const auto saved = recalled.find(place + ".id");
    if (saved == recalled.end() || saved->second.empty())
      return parse_input_item(item, place, text_between_parts(tokenizer));
    Turn turn = saved->second.front();
    turn.id_field = saved->first;
    return turn;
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
  Presentation saved = presentation_of(request);
  const std::optional<std::vector<Turn>> turns = take_turns(saved, request, tokenizer);
  if (!turns) return refuse(404, "not_found", "only a stream begun by /v1/responses has input items");
  std::vector<json> items;
  for (const Turn& turn : *turns) {
    const std::string name = fmt::format("{}_{}", id.to_string(), &turn - turns->data());
    const std::vector<Turn> parts = items_of(turn);
    for (size_t i = 0; i < parts.size(); ++i)
      items.push_back(
          item_of(parts[i], parts.size() == 1 ? name : fmt::format("{}-{}", name, i), "completed"));
  }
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
