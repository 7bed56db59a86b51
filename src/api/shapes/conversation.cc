#include "api/shapes/conversation.h"

#include <algorithm>
#include <regex>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/shapes/presentation.h"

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
  static const std::regex kItemId("msg_([0-9a-f]{32})(?:_([0-9]{1,9}))?");
  const json* id = find_field(item, "id");
  const std::string text = id != nullptr && id->is_string() ? id->get<std::string>() : "";
  std::smatch parts;
  const auto stream = std::regex_match(text, parts, kItemId) ? StreamId::parse(parts.str(1)) : std::nullopt;
  if (!stream) return refuse_field(field, "invalid_value", "is not the id of a message from this server");
  if (!parts[2].matched) return Mention{field, *stream, Mention::Part::kAnswer};
  return Mention{field, *stream, Mention::Part::kTurn, std::stoul(parts.str(2))};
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

json item_of(const StreamId& id, size_t index, const Turn& turn) {
  json part{{"type", "input_text"}, {"text", turn.content}};
  if (turn.role == "assistant")
    part.update({{"type", "output_text"}, {"annotations", json::array()}, {"logprobs", json::array()}});
  return {{"id", fmt::format("msg_{}_{}", id.to_string(), index)},
          {"type", "message"},
          {"role", turn.role},
          {"status", "completed"},
          {"content", json::array({std::move(part)})}};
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
    } else if (const json* type = find_field(item, "type"); type != nullptr && *type != "message") {
      return refuse_field(fmt::format("input[{}].type", i), "unsupported_parameter",
                          "must be message or item_reference");
    }
    if (mentions.size() > kMaxMentions) {
      return refuse_field("input", "invalid_value",
                          fmt::format("may have at most {} references", kMaxMentions));
    }
  }
  return mentions;
}

ApiResult<std::vector<Turn>> recall(const Mention& mention, const EarlierStream& earlier,
                                    const Tokenizer& tokenizer) {
  const auto refuse_mention = [&](int status, const char* code, const char* complaint) {
    return refuse(status, code, fmt::format("`{}` {}", mention.field, complaint), mention.field);
  };
  if (mention.part != Mention::Part::kTurn && !earlier.finished) {
    return refuse_mention(400, "invalid_value", "names a response that is still in progress");
  }
  const Turn answer{"assistant", earlier.answer};
  if (mention.part == Mention::Part::kAnswer) return std::vector{answer};
  std::optional<std::vector<Turn>> turns = turns_of(earlier.request, tokenizer);
  if (!turns) return refuse_mention(400, "invalid_value", "must name a response of this model");
  if (mention.part == Mention::Part::kEverything) {
    turns->push_back(answer);
    return std::move(*turns);
  }
  if (mention.turn >= turns->size()) return refuse_mention(404, "not_found", "names no item");
  return std::vector{(*turns)[mention.turn]};
}

Parsed<std::vector<Turn>> conversation_of(const json& body, const Recalled& recalled) {
  const json* given = find_field(body, "input");
  if (given == nullptr) return refuse_field("input", "missing_required_parameter", "is required");
  json input = given->is_string() ? json::array({{{"role", "user"}, {"content", *given}}}) : *given;
  for (size_t i = 0; input.is_array() && i < input.size(); ++i) {
    if (!is_reference(input[i])) continue;
    const Turn& turn = recalled.at(reference_field(i)).front();
    input[i] = {{"role", turn.role}, {"content", turn.content}};
  }
  return parse_turns(input, "input").map([&](std::vector<Turn> turns) {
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
  for (const Turn& turn : *turns) items.push_back(item_of(id, items.size(), turn));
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
