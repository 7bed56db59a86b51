#include "api/shapes/presentation.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "base/tagged.h"
#include "base/wire.h"
#include "text/utf8.h"

namespace moehub {
namespace {

constexpr uint8_t kPresentationVersion = 1;
// The same form. A release refuses a later version than its own, whose calls it would read wrongly.
constexpr uint8_t kVersionWithSealedCalls = 4;

// 0.13.1 also saved this as the `answered_call` of the first system message that does not lead. A stream
// that 0.13.0 made from one of those has only this mark.
constexpr std::string_view kEndsLeadingTurns = "-";

struct PlainTurn {
  std::string role;
  std::string content;
};

// The saved form is a Head; then a MadeWith, since 0.8.0; then a Tail, which may take no bytes.
struct Head {
  uint8_t version = 0;
  Shape shape = Shape::kCompletion;
  bool token_ids = false;
  bool final_usage = false;
  bool running_usage = false;
  wire::Added<std::vector<PlainTurn>> turns{};
  std::string echoed;
  int64_t created = 0;
};

struct HandedTurn {
  PlainTurn plain;
  TurnDetails details;
  bool was_truncated = false;
  std::optional<uint32_t> same_as;  // one of the Head's turns, which is not saved twice
};

// In the tagged encoding, so it and the structs in it may gain fields at their ends.
struct Tail {
  std::optional<AnswerFormat> format;
  std::vector<TurnDetails> details;  // one for each turn, or none
  std::optional<bool> last_turn_goes_on;
  std::optional<uint64_t> schemas_digest;
  std::vector<HandedTurn> handed_on;
  std::optional<std::vector<uint32_t>> source_ages;
  std::optional<uint32_t> leading_turns;
};

struct Saved {
  Head head;
  std::optional<MadeWith> made_with;
  Tail tail;
};

std::string encoded(const auto& value) {
  Bytes bytes;
  wire::encode(value, bytes);
  return {bytes.begin(), bytes.end()};
}

// Bytes that are not UTF-8 could pass for a control token in a follow-up's template.
bool is_sound(const Tail& tail, size_t turns) {
  const auto are_text = [](const auto&... texts) { return ((valid_utf8(texts) == texts) && ...); };
  const auto is_sound_call = [&](const ToolCall& call) {
    return are_text(call.id, call.name, call.arguments, call.form.space);
  };
  const auto are_sound = [&](const TurnDetails& details) {
    return are_text(details.name.value_or(""), details.reasoning.value_or(""), details.answered_call) &&
           std::ranges::all_of(details.calls, is_sound_call);
  };
  const auto is_sound_turn = [&](const HandedTurn& turn) {
    return are_text(turn.plain.role, turn.plain.content) && are_sound(turn.details) &&
           (!turn.same_as || *turn.same_as < turns);
  };
  const AnswerFormat format = tail.format.value_or(AnswerFormat());
  return (tail.details.empty() || tail.details.size() == turns) &&
         std::ranges::all_of(tail.details, are_sound) && std::ranges::all_of(tail.handed_on, is_sound_turn) &&
         format.calls <= CallSyntax::kXml && format.start <= AnswerFormat::Start::kInText &&
         std::ranges::all_of(format.markers, [&](const auto& marker) { return are_text(marker.name); }) &&
         std::ranges::all_of(format.formed_tools,
                             [&](const auto& tool) { return are_text(tool.form.space); });
}

std::optional<Saved> decode_saved(const std::string& text) {
  ByteView rest(reinterpret_cast<const uint8_t*>(text.data()), text.size());
  Saved saved;
  const Head& head = saved.head;
  if (!wire::decode_prefix(rest, saved.head) || head.version < kPresentationVersion ||
      head.version > kVersionWithSealedCalls || head.shape > Shape::kResponse)
    return std::nullopt;
  if (!rest.empty() && !wire::decode_prefix(rest, saved.made_with.emplace())) return std::nullopt;
  if (!rest.empty() && !tagged::decode(rest, saved.tail)) return std::nullopt;
  if (!is_sound(saved.tail, head.turns ? head.turns->size() : 0)) return std::nullopt;
  return saved;
}

std::vector<HandedTurn> without_copies(std::span<const Turn> handed_on, std::span<const Turn> own) {
  const auto said = [](const Turn& turn) { return std::tie(turn.role, turn.content, turn.details); };
  std::vector<HandedTurn> saved;
  for (uint32_t next = 0; const Turn& turn : handed_on) {
    if (next < own.size() && said(own[next]) == said(turn)) {
      saved.push_back({.was_truncated = turn.was_truncated, .same_as = next++});
    } else {
      saved.push_back({{turn.role, turn.content}, turn.details, turn.was_truncated});
    }
  }
  return saved;
}

}  // namespace

std::string Presentation::encode() const {
  Head head{kPresentationVersion, shape, token_ids, final_usage, running_usage, {}, echoed, created};
  if (turns) {
    head.turns.emplace();
    for (const Turn& turn : *turns) head.turns->push_back({turn.role, turn.content});
  }
  return encoded(head);
}

std::string Presentation::encode_rest(const MadeWith& made_with) const {
  Tail tail{.format = format, .leading_turns = leading_turns};
  if (last_turn_goes_on) tail.last_turn_goes_on = true;
  if (schemas_digest != 0) tail.schemas_digest = schemas_digest;
  if (turns && std::ranges::any_of(*turns, [](const Turn& turn) { return turn.details != TurnDetails(); })) {
    for (const Turn& turn : *turns) tail.details.push_back(turn.details);
  }
  const std::span<const Turn> own = turns ? *turns : std::span<const Turn>();
  tail.handed_on = without_copies(handed_on, own);
  if (!source_ages.empty()) tail.source_ages = source_ages;
  const Bytes rest = tagged::encode(tail);
  return encoded(made_with).append(rest.begin(), rest.end());
}

void Presentation::complete(std::string& named, const MadeWith& made_with) const {
  if (format && format->calls != CallSyntax::kNone && format->seals_calls())
    named.at(0) = kVersionWithSealedCalls;
  named += encode_rest(made_with);
}

void Presentation::save_over(std::string& saved) const {
  saved = saved.at(0) + encode().substr(1) + encode_rest(made_with_in(saved).value_or(MadeWith()));
}

std::optional<Presentation> Presentation::decode(const std::string& saved) {
  std::optional<Saved> read = decode_saved(saved);
  if (!read) return std::nullopt;
  auto& [head, made_with, tail] = *read;
  Presentation presentation{head.shape,   head.token_ids,         head.final_usage, head.running_usage,
                            std::nullopt, std::move(head.echoed), head.created};
  presentation.last_turn_goes_on = tail.last_turn_goes_on.value_or(false);
  presentation.schemas_digest = tail.schemas_digest.value_or(0);
  presentation.format = std::move(tail.format);
  if (tail.source_ages) presentation.source_ages = std::move(*tail.source_ages);
  presentation.leading_turns = tail.leading_turns;
  std::vector<Turn> turns;
  if (head.turns) {
    tail.details.resize(head.turns->size());
    for (auto& [role, content] : *head.turns) {
      TurnDetails& details = tail.details[turns.size()];
      if (role == "system" && std::exchange(details.answered_call, {}) == kEndsLeadingTurns &&
          !presentation.leading_turns)
        presentation.leading_turns = turns.size();
      turns.push_back({std::move(role), std::move(content), std::move(details)});
    }
  }
  for (auto& [plain, details, was_truncated, same_as] : tail.handed_on) {
    presentation.handed_on.push_back(
        same_as ? turns[*same_as]
                : Turn{std::move(plain.role), std::move(plain.content), std::move(details)});
    presentation.handed_on.back().was_truncated = was_truncated;
  }
  if (head.turns) presentation.turns = std::move(turns);
  return presentation;
}

std::optional<MadeWith> made_with_in(const std::string& saved) {
  std::optional<Saved> read = decode_saved(saved);
  return read ? std::move(read->made_with) : std::nullopt;
}

}  // namespace moehub
