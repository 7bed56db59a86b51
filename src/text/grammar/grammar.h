#pragma once

// What a constrained answer may be, as a deterministic automaton with a stack. A stream saves this and not
// its schema, so a release may translate schemas differently, but must never read this differently.
// docs/using/schemas.md defines it.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/wire.h"

namespace moehub {

struct Grammar {
  // A byte, or from kFirstControl an index into `controls`, or from kFirstOutcome what a bracket enclosed.
  using Symbol = uint16_t;
  static constexpr Symbol kFirstControl = 256;
  static constexpr Symbol kFirstOutcome = 512;

  enum class Move : uint8_t {
    kStep,
    kOpen,   // pushes the state that it leaves
    kClose,  // pops a state, and takes its edge for the symbol `target`
  };
  struct Edge {
    Symbol first = 0;
    Symbol last = 0;
    Move move = Move::kStep;
    uint32_t target = 0;
  };

  // Where an answer may still go on either with a call or without. Both lists of states rise.
  struct Fork {
    std::vector<uint32_t> undecided;
    std::vector<uint32_t> calling;  // a step to these begins a call, or goes on with its start
  };

  // Empty unless it is safe to follow, with a vocabulary of this size.
  static std::optional<Grammar> decode(ByteView bytes, uint32_t vocabulary);

  uint32_t states() const { return edge_starts.size() - 1; }
  std::span<const Edge> edges_of(uint32_t state) const {
    return {edges.data() + edge_starts[state], edges.data() + edge_starts[state + 1]};
  }
  // Null if there is none.
  const Edge* find_edge(uint32_t state, uint32_t symbol) const;

  std::vector<Token> controls;  // the tokens that stand for themselves, such as those that end an answer
  std::vector<uint32_t> edge_starts;  // for each state, and one more. An answer starts in state 0
  std::vector<Edge> edges;            // a state's are in rising order
  wire::Added<Fork> fork{};
};

}  // namespace moehub
