#pragma once

// A grammar while it is being written: it may have several edges for one symbol, edges for none, and dead
// ends. Whatever writes one throws a GrammarError.

#include <cstdint>
#include <map>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "text/grammar/characters.h"
#include "text/grammar/grammar.h"

namespace moehub {

// The text reads on from the name of the request's field.
struct GrammarError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct GrammarTooLarge : GrammarError {
  using GrammarError::GrammarError;
};

[[noreturn]] void refuse_size();

class Sketch {
 public:
  using State = uint32_t;
  static constexpr State kStart = 0;
  static constexpr State kEnd = 1;

  // These two bound the time that a request can take, and the first also what it saves.
  static constexpr size_t kMaxEdges = 3 << 18;
  static constexpr size_t kMaxWork = 1 << 24;

  struct Edge {
    Interval symbols;
    Grammar::Move move = Grammar::Move::kStep;
    State target = 0;
    State inside = 0;  // unless it is a step: the first state between the brackets
  };
  // A state's part in a string whose length is left to finish().
  struct Tally {
    enum class Place : uint8_t { kOutside, kFirst, kInCharacter, kAfterCharacter };

    Place place = Place::kOutside;
    int32_t limit = INT32_MAX;
    int32_t latest = INT32_MAX;  // the most characters so far with which it can still end
    int32_t block = 0;           // the fewest characters in one: a power of two
  };
  struct Node {
    std::vector<Edge> edges;
    std::vector<State> skips;
    Tally tally;
    int32_t characters = 0;  // the fewest before it, in a string that is not counted in blocks
    // As in Grammar::Fork.
    bool is_undecided = false;
    bool leads_to_call = false;
  };

  State add_state();
  void skip(State from, State to);
  void step(State from, Interval symbols, State to);
  void text(State from, std::string_view bytes, State to);
  void control(State from, Token token, State to);
  // These two return a new state.
  State text(State from, std::string_view bytes);
  State optional_text(State from, std::string_view bytes);
  // Goes to `inside`, and on to `to` by a close() of the same `inside`. Wherever the same text can lead, a
  // bracket must be the same kind of move.
  void open(State from, char bracket, State inside, State to);
  void close(State from, char bracket, State inside);
  void close(State from, Interval brackets, State inside) {
    add(from, {brackets, Grammar::Move::kClose, 0, inside});
  }
  // The latest states are a string's, from the first of those between its characters. They skip to one other
  // state, which will have no skips. Returns whether any string is within the limit.
  bool limit_length(std::span<const std::pair<State, Tally::Place>> between, int32_t limit, int32_t block);
  void set_characters(State state, int32_t characters) { nodes_[state].characters = characters; }
  // From `first` on, all the states so far.
  void mark_undecided(State first);
  void mark_leading_to_call(State first);
  State next_state() const { return nodes_.size(); }

  void spend(size_t work);
  // For each state, whether its closing bracket or kEnd can be reached.
  std::vector<bool> live_states() const;
  // The same answers, from kStart to kEnd, with no choice of edges and no dead end.
  Grammar finish();

  const Node& node(State state) const { return nodes_[state]; }
  // The insides of numbered escapes, which all strings share.
  std::map<Characters, State>& escapes() { return escapes_; }

 private:
  void add(State from, Edge edge);
  void count_edge();
  void move_ends_into_strings();

  std::vector<Node> nodes_{2};
  std::vector<Token> controls_;
  std::map<Characters, State> escapes_;
  size_t edges_ = 0;
  size_t work_ = 0;
};

}  // namespace moehub
