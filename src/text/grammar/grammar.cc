#include "text/grammar/grammar.h"

#include <algorithm>

namespace moehub {

std::optional<Grammar> Grammar::decode(ByteView bytes, uint32_t vocabulary) {
  Grammar grammar;
  const auto& [controls, starts, edges, fork] = grammar;
  const auto is_sound = [&grammar](const Edge& edge) {
    return edge.move == Move::kClose || (edge.move < Move::kClose && edge.target < grammar.states());
  };
  if (!wire::decode(bytes, grammar) || starts.size() < 2 || !std::ranges::is_sorted(starts) ||
      starts.back() != edges.size() || !std::ranges::all_of(edges, is_sound) ||
      controls.size() > kFirstOutcome - kFirstControl || controls.empty() ||
      std::ranges::max(controls) >= vocabulary ||
      (fork && !(std::ranges::is_sorted(fork->undecided) && std::ranges::is_sorted(fork->calling)))) {
    return {};
  }
  return grammar;
}

const Grammar::Edge* Grammar::find_edge(uint32_t state, uint32_t symbol) const {
  const std::span<const Edge> own = edges_of(state);
  const auto edge =
      std::ranges::partition_point(own, [symbol](const Edge& each) { return each.last < symbol; });
  return edge != own.end() && edge->first <= symbol ? &*edge : nullptr;
}

}  // namespace moehub
