// The subset construction over a pattern's characters, and then Moore's merging of equal states.

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "text/grammar/pattern.h"

namespace moehub {
namespace {

// More would take too much of the work that a request may do.
constexpr size_t kMostLateNodes = 128;

struct CharacterStep {
  uint32_t target = 0;
  bool is_late = false;
  auto operator<=>(const CharacterStep&) const = default;
};

struct State {
  bool may_end = false;
  std::map<CharacterStep, Characters> steps;
  auto operator<=>(const State&) const = default;
};

std::vector<State> subsets_of(const Pattern& pattern, Sketch& work) {
  using Nodes = std::set<uint32_t>;
  std::map<Nodes, uint32_t> ids;
  std::vector<const Nodes*> subsets;
  const auto id_of = [&](Nodes nodes) {
    const auto [found, is_new] = ids.try_emplace(std::move(nodes), subsets.size());
    if (is_new) subsets.push_back(&found->first);
    return found->second;
  };
  const std::vector<uint32_t>& first = pattern.nodes[Pattern::kStart].next;
  id_of({first.begin(), first.end()});
  std::vector<State> states;
  while (states.size() < subsets.size()) {
    const Nodes& subset = *subsets[states.size()];
    State& state = states.emplace_back(State{subset.contains(Pattern::kEnd)});
    // At each of these characters, these nodes begin or cease to match.
    std::map<uint32_t, std::vector<uint32_t>> changes;
    for (const uint32_t id : subset) {
      if (id == Pattern::kEnd) continue;
      for (const Interval interval : pattern.classes[pattern.nodes[id].characters.value()]) {
        work.spend(8);
        for (const uint32_t cut : {interval.first, interval.last + 1}) changes[cut].push_back(id);
      }
    }
    Nodes matching;
    uint32_t from = 0;
    for (const auto& [cut, changed] : changes) {
      Nodes next;
      for (const uint32_t id : matching) {
        work.spend(4 + 2 * pattern.nodes[id].next.size());
        next.insert(pattern.nodes[id].next.begin(), pattern.nodes[id].next.end());
      }
      if (!next.empty()) {
        const CharacterStep step{id_of(std::move(next)), *matching.rbegin() >= pattern.first_late_node};
        state.steps[step].push_back({from, cut - 1});
      }
      for (const uint32_t id : changed) {
        if (matching.erase(id) == 0) matching.insert(id);
      }
      from = cut;
    }
  }
  return states;
}

// The first stays the first.
std::vector<State> merged(const std::vector<State>& states, Sketch& work) {
  std::vector<uint32_t> groups(states.size());
  for (;;) {
    std::map<State, uint32_t> ids;
    std::vector<uint32_t> finer;
    for (const State& state : states) {
      work.spend(8 + 8 * state.steps.size());
      State grouped{state.may_end};
      for (const auto& [step, characters] : state.steps) {
        Characters& all = grouped.steps[{groups[step.target], step.is_late}];
        all.insert(all.end(), characters.begin(), characters.end());
      }
      for (auto& [step, characters] : grouped.steps) characters = without(characters, {});
      finer.push_back(ids.try_emplace(std::move(grouped), ids.size()).first->second);
    }
    if (finer == groups) {
      std::vector<State> distinct(ids.size());
      for (const auto& [state, id] : ids) distinct[id] = state;
      return distinct;
    }
    groups = std::move(finer);
  }
}

Pattern pattern_of(const std::vector<State>& states, uint64_t longest) {
  Pattern result{.longest = longest};
  uint32_t first_state = result.nodes.size();
  for (const State& state : states) first_state += state.steps.size();
  result.nodes.resize(first_state + states.size());
  result.link(Pattern::kStart, first_state);
  std::map<Characters, uint32_t> class_ids;
  uint32_t node = Pattern::kEnd + 1;
  for (const bool is_late : {false, true}) {
    result.first_late_node = node;
    for (uint32_t id = 0; id < states.size(); ++id) {
      if (is_late && states[id].may_end) result.link(first_state + id, Pattern::kEnd);
      for (const auto& [step, characters] : states[id].steps) {
        if (step.is_late != is_late) continue;
        const auto [found, is_new] = class_ids.try_emplace(characters, result.classes.size());
        if (is_new) result.classes.push_back(characters);
        result.nodes[node] = {found->second, {first_state + step.target}};
        result.link(first_state + id, node++);
      }
    }
  }
  return result;
}

size_t late_edges_of(const Pattern& pattern) {
  const auto is_late = [&](uint32_t id) { return id >= pattern.first_late_node; };
  size_t edges = 0;
  for (size_t id = pattern.first_late_node; id < pattern.nodes.size(); ++id) {
    const auto& [characters, next] = pattern.nodes[id];
    edges +=
        characters ? next.size() * pattern.classes[*characters].size() : std::ranges::count_if(next, is_late);
  }
  return edges;
}

}  // namespace

Pattern Pattern::cheapest_to_repeat(Sketch& work) const {
  // Only the costly formats have early nodes.
  if (first_late_node == 0 || nodes.size() - first_late_node > kMostLateNodes) return *this;
  const Pattern minimal = pattern_of(merged(subsets_of(*this, work), work), longest);
  // It saves early nodes too, which is worth a quarter more of the late edges.
  return 4 * late_edges_of(minimal) < 5 * late_edges_of(*this) ? minimal : *this;
}

}  // namespace moehub
