#include "text/grammar/matcher.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/check.h"
#include "text/grammar/token_index.h"

namespace moehub {
namespace {

using Move = Grammar::Move;

// Empty unless all these characters lead to one state.
std::optional<uint32_t> state_after_any(const Grammar& grammar, uint32_t from,
                                        std::span<const Spelling> characters) {
  std::optional<uint32_t> common;
  for (const Spelling& spelling : characters) {
    uint32_t state = from;
    for (const auto [first, last] : spelling) {
      const Grammar::Edge* edge = grammar.find_edge(state, first);
      if (edge == nullptr || edge->last < last || edge->move != Move::kStep) return {};
      state = edge->target;
    }
    if (common.value_or(state) != state) return {};
    common = state;
  }
  return common;
}

bool takes_none(const Grammar& grammar, uint32_t state, std::span<const Spelling> characters) {
  return std::ranges::none_of(grammar.edges_of(state), [&](const Grammar::Edge& edge) {
    return std::ranges::any_of(characters, [&](const Spelling& spelling) {
      return spelling[0].first <= edge.last && edge.first <= spelling[0].last;
    });
  });
}

}  // namespace

std::unique_ptr<Matcher> Matcher::of(const Generation& generation, const Tokenizer* tokenizer) {
  if (!generation.extras || generation.extras->grammar.empty()) return nullptr;
  MOEHUB_CHECK(tokenizer != nullptr);
  std::optional<Grammar> grammar = Grammar::decode(generation.extras->grammar, tokenizer->size());
  MOEHUB_CHECK(grammar.has_value());
  return std::make_unique<Matcher>(std::move(*grammar), *tokenizer);
}

Matcher::Matcher(Grammar grammar, const Tokenizer& tokenizer)
    : grammar_(std::move(grammar)), tokenizer_(tokenizer) {}

void Matcher::push(Token token) {
  allowed_.clear();
  without_calls_.clear();
  position_ = after_token(position_, token);
}

std::optional<Matcher::Position> Matcher::after_token(std::optional<Position> position, Token token) {
  if (!position) return {};
  const auto control = std::ranges::find(grammar_.controls, token);
  if (control != grammar_.controls.end())
    return after(*position, Grammar::kFirstControl + (control - grammar_.controls.begin()));
  if (tokenizer_.bytes_of(token).empty()) return {};
  for (const uint8_t byte : tokenizer_.bytes_of(token)) {
    if (position) position = after(*position, byte);
  }
  return position;
}

size_t Matcher::would_allow(std::span<const Token> tokens) {
  const size_t open = stack_.size();
  size_t count = 0;
  for (std::optional<Position> position = position_; count < tokens.size(); ++count) {
    position = after_token(position, tokens[count]);
    if (!position) break;
  }
  stack_.resize(open);
  return count;
}

std::vector<Token> Matcher::forced_tokens() {
  constexpr size_t kMostBytes = 64;
  constexpr uint32_t kFirstOfSeveralBytes = 0x80;
  const size_t open = stack_.size();
  std::string text;
  for (std::optional<Position> position = position_; position && text.size() < kMostBytes;) {
    const auto edges = grammar_.edges_of(position->state);
    if (edges.size() != 1 || edges[0].first != edges[0].last || edges[0].first >= kFirstOfSeveralBytes) break;
    text.push_back(static_cast<char>(edges[0].first));
    position = after(*position, edges[0].first);
  }
  stack_.resize(open);
  if (text.empty()) return {};
  std::vector<Token> tokens = tokenizer_.encode(text);
  // The last may well reach into the text that follows.
  if (!tokens.empty()) tokens.pop_back();
  return tokens;
}

size_t Matcher::find_allowed() {
  without_calls_.clear();
  shuns_calls_ =
      position_ && grammar_.fork && std::ranges::binary_search(grammar_.fork->undecided, position_->state);
  size_t work = find_mask();
  shuns_calls_ = false;
  if (!std::exchange(has_shunned_, false)) return work;
  without_calls_ = allowed_;
  work += find_mask();
  if (without_calls_ == allowed_ || std::ranges::none_of(without_calls_, std::identity()))
    without_calls_.clear();
  return work;
}

std::span<const uint64_t> Matcher::mask_for(bool is_redraw) const {
  if (without_calls_.empty()) return allowed_;
  return is_redraw ? without_calls_ : std::span<const uint64_t>();
}

bool Matcher::needs_redraw(Token drawn) const {
  return !without_calls_.empty() && (allowed_[drawn / 64] >> drawn % 64 & 1) == 0;
}

Sampling Matcher::for_redraw(Sampling sampling) {
  sampling.seed = ~sampling.seed;
  return sampling;
}

size_t Matcher::find_mask() {
  const TokenIndex& index = tokenizer_.index();
  if (has_strayed()) {
    allowed_ = index.plain_up_to[0];
    return 0;
  }
  const size_t open = stack_.size();
  const std::optional<size_t> plain = plain_characters_allowed(index);
  allowed_ = index.plain_up_to[plain.value_or(0)];
  const size_t work = allow_from(index.others) + (plain ? 0 : allow_from(index.plain));
  for (size_t i = 0; i < grammar_.controls.size(); ++i) {
    const Token token = grammar_.controls[i];
    allowed_[token / 64] &= ~(uint64_t{1} << token % 64);
    if (after(*position_, Grammar::kFirstControl + i)) allow(allowed_, token);
  }
  stack_.resize(open);
  return work;
}

std::optional<Matcher::Position> Matcher::after(Position position, uint32_t symbol) {
  const Grammar::Edge* edge = grammar_.find_edge(position.state, symbol);
  if (edge == nullptr) return {};
  if (shuns_calls_ && edge->move == Move::kStep &&
      std::ranges::binary_search(grammar_.fork->calling, edge->target)) {
    has_shunned_ = true;
    return {};
  }
  if (edge->move == Move::kStep) return Position{edge->target, position.top};
  if (edge->move == Move::kOpen) {
    stack_.push_back(position);
    return Position{edge->target, static_cast<uint32_t>(stack_.size() - 1)};
  }
  const Position below = stack_[position.top];
  const Grammar::Edge* onward = grammar_.find_edge(below.state, edge->target);
  if (position.top == 0 || onward == nullptr || onward->move != Move::kStep) return {};
  return Position{onward->target, below.top};
}

// Empty if it matters which characters they are.
std::optional<size_t> Matcher::plain_characters_allowed(const TokenIndex& index) const {
  const size_t most = index.plain_up_to.size() - 1;
  uint32_t state = position_->state;
  for (size_t count = 0; count < most; ++count) {
    const std::optional<uint32_t> next = state_after_any(grammar_, state, index.plain_characters);
    if (!next)
      return takes_none(grammar_, state, index.plain_characters) ? std::optional(count) : std::nullopt;
    if (std::exchange(state, *next) == *next) break;
  }
  return most;
}

size_t Matcher::allow_from(const auto& trie) {
  std::vector<Position> path(tokenizer_.longest_token_bytes() + 1);
  path[0] = *position_;
  size_t work = 0;
  for (size_t i = 0; i < trie.size(); ++work) {
    const TokenIndex::Node& node = trie[i];
    const std::optional<Position> next = after(path[node.depth], node.byte);
    i = next ? i + 1 : node.end;
    if (!next) continue;
    path[node.depth + 1] = *next;
    if (node.token != TokenIndex::Node::kNoToken) allow(allowed_, node.token);
  }
  return work;
}

}  // namespace moehub
