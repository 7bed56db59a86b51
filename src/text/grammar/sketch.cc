#include "text/grammar/sketch.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/check.h"
#include "text/grammar/counting.h"

namespace moehub {
namespace {

using Move = Grammar::Move;
using Place = Sketch::Tally::Place;
using State = Sketch::State;
using States = std::vector<State>;

// The subset construction. What lies between two brackets is a level of its own, whose outcome is the set of
// the sketch's insides that it matched.
class Subsets {
 public:
  explicit Subsets(Sketch& sketch) : sketch_(sketch), live_(sketch.live_states()), seen_at_(live_.size()) {}

  UncountedGrammar build() {
    if (!live_[Sketch::kStart]) throw GrammarError("allows no answer");
    level_of({Sketch::kStart});
    UncountedGrammar built{.grammar = {.edge_starts = {0}}};
    for (uint32_t id = 0; id < subsets_.size(); ++id) {
      add_edges(id);
      add_tally(subsets_[id], built);
    }
    Grammar& grammar = built.grammar;
    for (Subset& subset : subsets_) {
      std::ranges::sort(subset.edges, {}, &Grammar::Edge::first);
      grammar.edges.insert(grammar.edges.end(), subset.edges.begin(), subset.edges.end());
      grammar.edge_starts.push_back(grammar.edges.size());
    }
    if (Grammar::Fork fork{marked(&Sketch::Node::is_undecided), marked(&Sketch::Node::leads_to_call)};
        !fork.calling.empty())
      grammar.fork.emplace(std::move(fork));
    return built;
  }

 private:
  struct Subset {
    uint32_t level = 0;
    States states;
    std::vector<Grammar::Edge> edges;
  };
  struct Level {
    uint32_t start = 0;
    std::set<uint32_t> openers;
    std::set<uint32_t> outcomes;
  };

  static States as_set(States states) {
    std::ranges::sort(states);
    states.erase(std::ranges::unique(states).begin(), states.end());
    return states;
  }

  std::vector<uint32_t> marked(bool Sketch::Node::* mark) const {
    std::vector<uint32_t> ids;
    for (uint32_t id = 0; id < subsets_.size(); ++id) {
      if (std::ranges::any_of(subsets_[id].states, [&](State state) { return sketch_.node(state).*mark; }))
        ids.push_back(id);
    }
    return ids;
  }

  bool is_live(const Sketch::Edge& edge) const {
    return edge.move == Move::kClose ||
           (live_[edge.target] && (edge.move == Move::kStep || live_[edge.inside]));
  }

  uint32_t subset_of(uint32_t level, States waiting) {
    ++visit_;
    States states;
    while (!waiting.empty()) {
      sketch_.spend(1);
      const State state = waiting.back();
      waiting.pop_back();
      if (!live_[state] || std::exchange(seen_at_[state], visit_) == visit_) continue;
      const Sketch::Node& node = sketch_.node(state);
      if (!node.edges.empty() || node.is_undecided || node.leads_to_call) states.push_back(state);
      waiting.insert(waiting.end(), node.skips.begin(), node.skips.end());
    }
    drop_overlong_strings(states);
    std::ranges::sort(states);
    const auto [found, is_new] = ids_.try_emplace({level, states}, subsets_.size());
    if (is_new) subsets_.push_back({level, std::move(states)});
    return found->second;
  }

  // Or a short counted string's states would be repeated for each place of a long string beside it.
  void drop_overlong_strings(States& states) const {
    int32_t characters = 0;
    for (const State state : states) characters = std::max(characters, sketch_.node(state).characters);
    if (characters > 0)
      std::erase_if(states, [&](State state) { return sketch_.node(state).tally.latest < characters; });
  }

  void add_tally(const Subset& subset, UncountedGrammar& built) {
    Sketch::Tally all{.latest = subset.states.empty() ? INT32_MAX : -1};
    for (const State state : subset.states) {
      const Sketch::Tally& own = sketch_.node(state).tally;
      // Strings that began apart cannot share a count.
      if (own.place != all.place && std::min(own.place, all.place) != Place::kOutside) refuse_size();
      all = {std::max(all.place, own.place), std::min(all.limit, own.limit), std::max(all.latest, own.latest),
             std::max(all.block, own.block)};
    }
    States longer;
    std::ranges::copy_if(subset.states, std::back_inserter(longer),
                         [&](State state) { return sketch_.node(state).tally.limit > all.limit; });
    built.tallies.push_back(all);
    built.past_limit.push_back(longer.empty() ? 0 : subset_of(subset.level, std::move(longer)));
  }

  uint32_t level_of(const States& insides) {
    const auto [found, is_new] = level_ids_.try_emplace(insides, levels_.size());
    if (is_new) levels_.push_back({subset_of(found->second, insides)});
    return found->second;
  }

  void add_edges(uint32_t id) {
    std::vector<Sketch::Edge> edges;
    States cuts;
    for (const State state : subsets_[id].states) {
      sketch_.spend(sketch_.node(state).edges.size());
      for (const Sketch::Edge& edge : sketch_.node(state).edges) {
        if (!is_live(edge)) continue;
        edges.push_back(edge);
        cuts.insert(cuts.end(), {edge.symbols.first, edge.symbols.last + 1});
      }
    }
    cuts = as_set(std::move(cuts));
    std::vector<States> reached(cuts.size());
    std::vector<Move> moves(cuts.size());
    for (const Sketch::Edge& edge : edges) {
      size_t i = std::ranges::lower_bound(cuts, edge.symbols.first) - cuts.begin();
      for (; cuts[i] <= edge.symbols.last; ++i) {
        sketch_.spend(1);
        if (!reached[i].empty() && moves[i] != edge.move) throw GrammarError("is ambiguous about a bracket");
        moves[i] = edge.move;
        reached[i].push_back(edge.move == Move::kStep ? edge.target : edge.inside);
      }
    }
    for (size_t i = 0; i < cuts.size(); ++i) {
      if (!reached[i].empty())
        add_edge(id, {cuts[i], cuts[i + 1] - 1}, moves[i], target_of(id, moves[i], std::move(reached[i])));
    }
  }

  uint32_t target_of(uint32_t id, Move move, States reached) {
    const uint32_t own_level = subsets_[id].level;
    if (move == Move::kStep) return subset_of(own_level, std::move(reached));
    reached = as_set(std::move(reached));
    if (move == Move::kOpen) {
      Level& level = levels_[level_of(reached)];
      level.openers.insert(id);
      for (const uint32_t outcome : level.outcomes) add_return(id, outcome);
      return level.start;
    }
    const auto [found, is_new] = outcome_ids_.try_emplace(reached, outcomes_.size());
    const uint32_t outcome = found->second;
    if (is_new) outcomes_.push_back(std::move(reached));
    if (levels_[own_level].outcomes.insert(outcome).second) {
      for (const uint32_t opener : levels_[own_level].openers) add_return(opener, outcome);
    }
    return Grammar::kFirstOutcome + outcome;
  }

  void add_return(uint32_t opener, uint32_t outcome) {
    States onward;
    for (const State state : subsets_[opener].states) {
      sketch_.spend(sketch_.node(state).edges.size());
      for (const Sketch::Edge& edge : sketch_.node(state).edges) {
        if (edge.move == Move::kOpen && std::ranges::binary_search(outcomes_[outcome], edge.inside))
          onward.push_back(edge.target);
      }
    }
    const uint32_t symbol = Grammar::kFirstOutcome + outcome;
    add_edge(opener, {symbol, symbol}, Move::kStep, subset_of(subsets_[opener].level, std::move(onward)));
  }

  void add_edge(uint32_t id, Interval symbols, Move move, uint32_t target) {
    if (symbols.last > UINT16_MAX) refuse_size();
    std::vector<Grammar::Edge>& edges = subsets_[id].edges;
    if (edges.empty() || edges.back().last + 1U != symbols.first || edges.back().move != move ||
        edges.back().target != target) {
      if (++edges_ > Sketch::kMaxEdges) refuse_size();
      edges.push_back({static_cast<Grammar::Symbol>(symbols.first), 0, move, target});
    }
    edges.back().last = symbols.last;
  }

  Sketch& sketch_;
  const std::vector<bool> live_;
  std::vector<uint32_t> seen_at_;
  uint32_t visit_ = 0;
  size_t edges_ = 0;
  std::deque<Subset> subsets_;
  boost::unordered_flat_map<std::pair<uint32_t, States>, uint32_t> ids_;
  std::deque<Level> levels_;
  std::map<States, uint32_t> level_ids_;
  std::vector<States> outcomes_;
  std::map<States, uint32_t> outcome_ids_;
};

}  // namespace

void refuse_size() {
  throw GrammarTooLarge(
      "is too large or too ambiguous: it has too many properties, values or alternatives, a "
      "long pattern, length or count of items, or a large `multipleOf`");
}

State Sketch::add_state() {
  spend(16);
  nodes_.emplace_back();
  return nodes_.size() - 1;
}

void Sketch::skip(State from, State to) {
  count_edge();
  nodes_[from].skips.push_back(to);
}

void Sketch::step(State from, Interval symbols, State to) { add(from, {symbols, Move::kStep, to}); }

void Sketch::text(State from, std::string_view bytes, State to) {
  if (bytes.empty()) return skip(from, to);
  const uint8_t last = bytes.back();
  step(text(from, bytes.substr(0, bytes.size() - 1)), {last, last}, to);
}

State Sketch::text(State from, std::string_view bytes) {
  for (const uint8_t byte : bytes) {
    const State next = add_state();
    step(std::exchange(from, next), {byte, byte}, next);
  }
  return from;
}

State Sketch::optional_text(State from, std::string_view bytes) {
  const State to = text(from, bytes);
  skip(from, to);
  return to;
}

void Sketch::control(State from, Token token, State to) {
  if (std::ranges::count(controls_, token) == 0) controls_.push_back(token);
  const uint32_t symbol = Grammar::kFirstControl + (std::ranges::find(controls_, token) - controls_.begin());
  if (symbol >= Grammar::kFirstOutcome) refuse_size();
  step(from, {symbol, symbol}, to);
}

void Sketch::open(State from, char bracket, State inside, State to) {
  const uint8_t byte = bracket;
  add(from, {{byte, byte}, Move::kOpen, to, inside});
}

void Sketch::close(State from, char bracket, State inside) {
  const uint8_t byte = bracket;
  close(from, Interval{byte, byte}, inside);
}

bool Sketch::limit_length(std::span<const std::pair<State, Place>> between, int32_t limit, int32_t block) {
  const State first = between.front().first;
  std::vector places(nodes_.size() - first, Place::kInCharacter);
  for (const auto& [state, place] : between) places[state - first] = place;
  // For each state, those that lead to it, and by how many characters.
  std::vector<std::vector<std::pair<State, int32_t>>> ways(places.size());
  std::deque<std::pair<State, int32_t>> waiting;
  for (State state = first; state < nodes_.size(); ++state) {
    nodes_[state].tally = {places[state - first], limit, -1, block};
    for (const Edge& edge : nodes_[state].edges)
      ways[edge.target - first].emplace_back(state,
                                             places[edge.target - first] == Place::kAfterCharacter ? 1 : 0);
    for (const State next : nodes_[state].skips)
      next < first ? waiting.emplace_back(state, limit) : ways[next - first].emplace_back(state, 0);
  }
  while (!waiting.empty()) {
    const auto [state, latest] = waiting.front();
    waiting.pop_front();
    if (latest <= nodes_[state].tally.latest) continue;
    nodes_[state].tally.latest = latest;
    for (const auto& [before, characters] : ways[state - first])
      waiting.emplace(characters == 0 ? waiting.begin() : waiting.end(), before, latest - characters);
  }
  return nodes_[first].tally.latest >= 0;
}

// So that a string which is past its limit cannot end.
void Sketch::move_ends_into_strings() {
  const auto is_outside = [this](State state) { return nodes_[state].tally.place == Place::kOutside; };
  for (Node& node : nodes_) {
    const auto end = std::ranges::find_if(node.skips, is_outside);
    if (node.tally.place == Place::kOutside || end == node.skips.end()) continue;
    MOEHUB_CHECK(nodes_[*end].skips.empty());
    std::ranges::copy(nodes_[*end].edges, std::back_inserter(node.edges));
    node.skips.erase(end);
  }
}

void Sketch::mark_undecided(State first) {
  for (Node& node : std::span(nodes_).subspan(first)) node.is_undecided = true;
}

void Sketch::mark_leading_to_call(State first) {
  for (Node& node : std::span(nodes_).subspan(first)) node.leads_to_call = true;
}

void Sketch::add(State from, Edge edge) {
  count_edge();
  nodes_[from].edges.push_back(edge);
}

void Sketch::count_edge() {
  if (++edges_ > kMaxEdges) refuse_size();
}

void Sketch::spend(size_t work) {
  work_ += work;
  if (work_ > kMaxWork) refuse_size();
}

std::vector<bool> Sketch::live_states() const {
  // Once the state at this index and `also` are live, so is `state`.
  struct Consequence {
    State state = 0;
    State also = kEnd;
  };
  std::vector<std::vector<Consequence>> consequences(nodes_.size());
  for (State state = 0; state < nodes_.size(); ++state) {
    for (const State next : nodes_[state].skips) consequences[next].push_back({state});
    for (const Edge& edge : nodes_[state].edges) {
      const bool opens = edge.move == Move::kOpen;
      consequences[edge.move == Move::kClose ? kEnd : edge.target].push_back(
          {state, opens ? edge.inside : kEnd});
      if (opens) consequences[edge.inside].push_back({state, edge.target});
    }
  }
  std::vector<bool> live(nodes_.size());
  live[kEnd] = true;
  for (States waiting{kEnd}; !waiting.empty();) {
    const State found = waiting.back();
    waiting.pop_back();
    for (const auto [state, also] : consequences[found]) {
      if (live[state] || !live[also]) continue;
      live[state] = true;
      waiting.push_back(state);
    }
  }
  return live;
}

Grammar Sketch::finish() {
  move_ends_into_strings();
  Grammar grammar = with_lengths_counted(Subsets(*this).build(), *this);
  grammar.controls = controls_;
  return grammar;
}

}  // namespace moehub
