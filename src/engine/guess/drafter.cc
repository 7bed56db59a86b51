#include "engine/guess/drafter.h"

#include <algorithm>
#include <cwchar>

#include "text/grammar/matcher.h"

namespace moehub {
namespace {

// A longer match says no more.
constexpr uint32_t kLongestMatch = 32;
constexpr uint32_t kLongestShortMatch = 3;
// Bounds the time for a text that repeats itself.
constexpr uint32_t kMostComparisons = 8192;
constexpr float kChanceOfForcedToken = 0.9;
constexpr float kBestChance = 0.98;

// `last` if there is none. The C library's search is vectorised, and std::find is not.
const Token* find_token(const Token* first, const Token* last, Token token) {
  static_assert(sizeof(wchar_t) == sizeof(Token));
  const wchar_t* found =
      std::wmemchr(reinterpret_cast<const wchar_t*>(first), static_cast<wchar_t>(token), last - first);
  return found ? reinterpret_cast<const Token*>(found) : last;
}

}  // namespace

// That the next token follows it too. Fitted to Granite's answers: journal/speculation.md.
float Drafter::Match::usual_chance() const {
  const float doubt = rivals == Rivals::kDiffer  ? 9
                      : rivals == Rivals::kAgree ? 0.8F
                      : is_in_prompt             ? 1.5F
                                                 : 3;
  return length >= kLongestMatch && rivals != Rivals::kDiffer ? kBestChance : length / (length + doubt);
}

// It keeps no index, since attention reads a hundred times as much for each position. The latest match wins.
Drafter::Match Drafter::longest_match(std::span<const Token> text) {
  Match best;
  const Token* const last = &text.back();
  uint32_t comparisons = 0;
  for (const Token* same = text.data();
       comparisons < kMostComparisons && (same = find_token(same, last, *last)) != last; ++same) {
    const auto next = static_cast<uint32_t>(same - text.data() + 1);
    const uint32_t most = std::min(next, kLongestMatch);
    uint32_t length = 1;
    while (length < most && *(same - length) == *(last - length)) ++length;
    comparisons += length;
    if (length < best.length) continue;
    const bool differs = best.rivals == Rivals::kDiffer || text[best.next] != text[next];
    best = {next, length, length > best.length ? Rivals::kNone : differs ? Rivals::kDiffer : Rivals::kAgree};
  }
  return best;
}

void Drafter::learn(std::span<const Token> text) {
  constexpr float kMemory = 0.97;
  for (Match match = match_; match.length > 0 && matched_at_ < text.size();) {
    const bool was_right = text[matched_at_++] == text[match.next];
    Record& record = records_[match.length > kLongestShortMatch];
    record = {kMemory * record.hits + was_right, kMemory * record.expected + match.usual_chance()};
    match = was_right ? match.longer() : Match();
  }
  match_ = {};
}

float Drafter::chance(const Match& match) const {
  constexpr float kHitsTakenOnTrust = 3;
  const Record& record = records_[match.length > kLongestShortMatch];
  const float luck = (record.hits + kHitsTakenOnTrust) / (record.expected + kHitsTakenOnTrust);
  return std::min(kBestChance, match.usual_chance() * luck);
}

std::vector<Token> Drafter::guess(const GuessBasis& basis, const GuessPrices& prices,
                                  ScriptedGuesses* script) {
  const std::span<const Token> text = basis.text;
  if (script) return script->guess(basis);
  const size_t room = std::min<size_t>(basis.room, prices.size());
  learn(text);
  if (room == 0 || text.empty()) return {};
  match_ = longest_match(text);
  match_.is_in_prompt = match_.next < basis.prompt_length;
  matched_at_ = text.size();

  std::vector<Token> tokens = basis.grammar ? basis.grammar->forced_tokens() : std::vector<Token>();
  const size_t forced = tokens.size();
  // A match may reach into its own guess, as in a run of one token.
  const auto copied = [&](size_t index) {
    const size_t from = match_.next + index;
    return from < text.size() ? text[from] : tokens[from - text.size()];
  };
  Match match = match_;
  bool follows_match = match_.length > 0;
  size_t best_count = 0;
  float all_right = 1;
  float expected_tokens = 1;
  float best_gain = 1;
  for (size_t index = 0; index < room && (index < forced || follows_match); ++index) {
    if (index >= forced) tokens.push_back(copied(index));
    follows_match = follows_match && tokens[index] == copied(index);
    all_right *= std::max(index < forced ? kChanceOfForcedToken : 0, follows_match ? chance(match) : 0);
    match = match.longer();
    expected_tokens += all_right;
    if (const float gain = expected_tokens / prices[index]; gain > best_gain) {
      best_gain = gain;
      best_count = index + 1;
    }
  }
  tokens.resize(best_count);
  if (basis.grammar) tokens.resize(basis.grammar->would_allow(tokens));
  return tokens;
}

}  // namespace moehub
