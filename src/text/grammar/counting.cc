#include "text/grammar/counting.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <tuple>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

namespace moehub {
namespace {

using Edge = Grammar::Edge;
using Move = Grammar::Move;
using Place = Sketch::Tally::Place;

// A state of the counted grammar.
struct Spot {
  enum class Kind : uint8_t {
    // A closing bracket has ended a block, so it has not yet popped its own opening. The next symbol does.
    kLagging,
    kPlain,
    kInBlock,
  };

  Kind kind = Kind::kPlain;
  int32_t count = 0;   // of the characters in its block, or else in its string
  uint32_t state = 0;  // of the uncounted grammar, or the outcome that lags

  auto operator<=>(const Spot&) const = default;
  friend size_t hash_value(const Spot& spot) {
    return boost::hash_value(std::tuple(spot.kind, spot.count, spot.state));
  }
};
using enum Spot::Kind;

// What can come of opening a block.
struct BlockReach {
  std::vector<Spot> exits;           // with counts in the block
  int32_t latest_start = INT32_MAX;  // in the string, for no limit to fall within it
};

class LengthCounter {
 public:
  LengthCounter(const UncountedGrammar& uncounted, Sketch& work)
      : grammar_(uncounted.grammar),
        tallies_(uncounted.tallies),
        past_limit_(uncounted.past_limit),
        work_(work) {}

  Grammar build() {
    find_loops();
    find_lagging_outcomes();
    id_of({});
    for (uint32_t id = 0; id < spots_.size(); ++id) {
      const Spot spot = spots_[id];
      edges_.emplace_back();
      if (spot.kind == kPlain) add_plain_edges(spot);
      if (spot.kind == kInBlock) add_edges_in_block(spot);
      if (spot.kind == kLagging) add_lagging_edges(spot.state);
    }
    return merged();
  }

 private:
  bool is_in_string(uint32_t state) const { return tallies_[state].place > Place::kFirst; }
  bool has_brackets(uint32_t state) const {
    return !grammar_.edges_of(state).empty() &&
           grammar_.edges_of(state).back().last >= Grammar::kFirstOutcome;
  }
  int32_t count_at(uint32_t state, int32_t count_before) const {
    return is_in_string(state) ? count_before + (tallies_[state].place == Place::kAfterCharacter ? 1 : 0) : 0;
  }

  // Blocks end only at one state of each loop, so that few states open the next. States that no loop leads
  // to, or that lead to none, are peeled off, and then the most entered of the rest, in turn.
  void find_loops() {
    std::vector<uint32_t> entries(grammar_.states());
    std::vector<uint32_t> exits(grammar_.states());
    std::vector<std::vector<uint32_t>> sources(grammar_.states());
    std::vector<uint32_t> states;
    heads_a_loop_.resize(grammar_.states());
    const auto for_each_target = [this](uint32_t state, const auto& visit) {
      for (const Edge& edge : grammar_.edges_of(state)) {
        if (edge.move == Move::kStep && is_in_string(edge.target)) visit(edge.target);
      }
    };
    for (uint32_t state = 0; state < grammar_.states(); ++state) {
      if (!is_in_string(state)) continue;
      states.push_back(state);
      for_each_target(state, [&](uint32_t target) {
        ++entries[target];
        ++exits[state];
        sources[target].push_back(state);
        if (target == state) heads_a_loop_[state] = true;
      });
    }
    std::ranges::stable_sort(states, std::greater(), [&](uint32_t state) {
      return std::tuple<bool, bool, uint32_t>(entries[state] == 0 || exits[state] == 0, heads_a_loop_[state],
                                              entries[state]);
    });
    std::vector<bool> is_peeled(grammar_.states());
    for (const uint32_t first : states) {
      if (is_peeled[first]) continue;
      heads_a_loop_[first] = entries[first] > 0 && exits[first] > 0;
      for (std::vector waiting{first}; !waiting.empty();) {
        const uint32_t state = waiting.back();
        waiting.pop_back();
        if (is_peeled[state]) continue;
        is_peeled[state] = true;
        for_each_target(state, [&](uint32_t target) {
          if (--entries[target] == 0) waiting.push_back(target);
        });
        for (const uint32_t source : sources[state]) {
          if (--exits[source] == 0) waiting.push_back(source);
        }
      }
    }
  }

  // Those of strings whose quotation marks are brackets, and of each bracket that can come straight after.
  void find_lagging_outcomes() {
    std::map<uint32_t, std::vector<uint32_t>> states_after;
    std::vector<uint32_t> waiting;
    for (uint32_t state = 0; state < grammar_.states(); ++state) {
      for (const Edge& edge : grammar_.edges_of(state)) {
        if (edge.move == Move::kClose) next_outcome_ = std::max(next_outcome_, edge.target + 1);
        if (edge.move == Move::kClose && is_in_string(state)) waiting.push_back(edge.target);
        for (uint32_t outcome = std::max(edge.first, Grammar::kFirstOutcome); outcome <= edge.last; ++outcome)
          states_after[outcome].push_back(edge.target);
      }
    }
    for (size_t i = 0; i < waiting.size(); ++i) {
      const auto [late, is_new] = late_outcomes_.try_emplace(waiting[i]);
      if (!is_new) continue;
      for (const uint32_t state : states_after[waiting[i]]) {
        for_each_symbol(state, [&, &outcomes = late->second](uint32_t symbol, const Edge& edge) {
          if (edge.move == Move::kClose) waiting.push_back(edge.target);
          if (outcomes.try_emplace(symbol, next_outcome_).second) ++next_outcome_;
        });
      }
    }
  }

  void for_each_symbol(uint32_t state, const auto& visit) {
    for (const Edge& edge : grammar_.edges_of(state)) {
      work_.spend(size_t{1} + edge.last - edge.first);
      for (uint32_t symbol = edge.first; symbol <= edge.last; ++symbol) visit(symbol, edge);
    }
  }

  // Empty if the string could no longer end.
  std::optional<Spot> plain(uint32_t state, int32_t count) const {
    while (count <= tallies_[state].latest && count > tallies_[state].limit) state = past_limit_[state];
    if (count > tallies_[state].latest) return {};
    return Spot{kPlain, is_in_string(state) ? count : 0, state};
  }

  // With one entry more on the stack than the uncounted grammar has. Any kind but kInBlock pops it.
  Spot after(const Edge& edge, int32_t count_before) const {
    if (edge.move == Move::kOpen) throw GrammarError("is ambiguous about a bracket");
    if (edge.move == Move::kClose) return {kLagging, 0, edge.target};
    const uint32_t state = edge.target;
    const int32_t count = count_at(state, count_before);
    const bool ends = !is_in_string(state) || has_brackets(state) ||
                      (heads_a_loop_[state] && count >= tallies_[state].block);
    return {ends ? kPlain : kInBlock, count, state};
  }

  const BlockReach& block_from(Spot start) {
    const auto [found, is_new] = blocks_.try_emplace(start);
    BlockReach& block = found->second;
    boost::unordered_flat_set<Spot> seen;
    for (std::vector<Spot> waiting(is_new ? 1 : 0, start); !waiting.empty();) {
      const Spot spot = waiting.back();
      waiting.pop_back();
      work_.spend(std::max<size_t>(grammar_.edges_of(spot.state).size() / 2, 6));
      for (const Edge& edge : grammar_.edges_of(spot.state)) {
        if (spot == start && !opens(edge, start)) continue;
        const Spot next = after(edge, spot.count);
        if (!seen.insert(next).second) continue;
        (next.kind == kInBlock ? waiting : block.exits).push_back(next);
      }
      const Sketch::Tally& tally = tallies_[spot.state];
      if (spot != start)
        block.latest_start = std::min(block.latest_start, std::min(tally.limit, tally.latest) - spot.count);
    }
    return block;
  }

  bool opens(const Edge& edge, Spot start) const {
    return edge.move == Move::kStep && after(edge, start.count).kind == kInBlock;
  }

  // A block is entered part way, so as to end at a round count. Near a limit, at a less round one.
  std::optional<Spot> start_of_block(Spot spot) {
    const Sketch::Tally& tally = tallies_[spot.state];
    if (tally.place != Place::kFirst && !heads_a_loop_[spot.state]) return {};
    for (int32_t unit = tally.block; unit > 0; unit /= 2) {
      const int32_t length = unit - spot.count % unit;
      const Spot start{kInBlock, tally.block - length, spot.state};
      if (spot.count + length <= tally.limit && spot.count - start.count <= block_from(start).latest_start)
        return start;
    }
    return {};
  }

  void add_plain_edges(Spot spot) {
    const std::optional<Spot> start = start_of_block(spot);
    for (const Edge& edge : grammar_.edges_of(spot.state)) {
      const Interval symbols{edge.first, edge.last};
      if (edge.move == Move::kClose) {
        add(symbols, edge.move, edge.target);
      } else if (start && opens(edge, *start)) {
        add(symbols, Move::kOpen, id_of(after(edge, start->count)));
      } else if (const std::optional<Spot> next = plain(edge.target, count_at(edge.target, spot.count))) {
        add(symbols, edge.move, id_of(*next));
      }
      add_late_returns(edge);
    }
    if (!start) return;
    for (const Spot& exit : block_from(*start).exits) {
      const bool goes_on = exit.kind == kPlain && is_in_string(exit.state);
      const std::optional<Spot> next =
          goes_on ? plain(exit.state, spot.count - start->count + exit.count) : exit;
      if (next) add_return(outcome_of(exit), *next);
    }
  }

  void add_late_returns(const Edge& usual) {
    for (auto late = late_outcomes_.lower_bound(usual.first);
         late != late_outcomes_.end() && late->first <= usual.last; ++late) {
      for_each_symbol(usual.target, [&](uint32_t symbol, const Edge& edge) {
        add_return(late->second.at(symbol), after(edge, 0));
      });
    }
  }

  void add_edges_in_block(Spot spot) {
    for (const Edge& edge : grammar_.edges_of(spot.state)) {
      const Spot next = after(edge, spot.count);
      const bool stays = next.kind == kInBlock;
      add({edge.first, edge.last}, stays ? Move::kStep : Move::kClose,
          stays ? id_of(next) : outcome_of(next));
    }
  }

  void add_lagging_edges(uint32_t outcome) {
    for (const auto& [symbol, late] : late_outcomes_.at(outcome)) add({symbol, symbol}, Move::kClose, late);
  }

  void add_return(uint32_t outcome, Spot next) { add({outcome, outcome}, Move::kStep, id_of(next)); }

  void add(Interval symbols, Move move, uint32_t target) {
    work_.spend(6);
    if (symbols.last > UINT16_MAX) refuse_size();
    edges_.back().push_back({static_cast<Grammar::Symbol>(symbols.first),
                             static_cast<Grammar::Symbol>(symbols.last), move, target});
  }

  uint32_t id_of(Spot spot) {
    const auto [found, is_new] = ids_.try_emplace(spot, spots_.size());
    if (is_new) spots_.push_back(spot);
    return found->second;
  }

  uint32_t outcome_of(Spot exit) {
    const auto [found, is_new] = outcomes_.try_emplace(exit, next_outcome_);
    if (is_new) ++next_outcome_;
    return found->second;
  }

  // States with the same edges become one, as those of a host name do near its limit. Within a string each
  // state is taken after its targets.
  Grammar merged() {
    std::vector<uint32_t> twins(spots_.size());
    std::iota(twins.begin(), twins.end(), 0);
    std::vector<uint32_t> order = twins;
    std::ranges::sort(order, std::greater(), [&](uint32_t id) { return spots_[id]; });
    boost::unordered_flat_map<Bytes, uint32_t> by_edges;
    for (const uint32_t id : order) {
      std::ranges::sort(edges_[id], {}, &Edge::first);
      redirect(edges_[id], twins);
      Bytes bytes;
      wire::encode(edges_[id], bytes);
      if (id != 0) twins[id] = by_edges.try_emplace(std::move(bytes), id).first->second;
    }
    Grammar counted{.edge_starts = {0}};
    std::vector<uint32_t> numbers(spots_.size());
    for (uint32_t id = 0; id < spots_.size(); ++id) {
      if (twins[id] != id) continue;
      numbers[id] = counted.states();
      counted.edges.insert(counted.edges.end(), edges_[id].begin(), edges_[id].end());
      counted.edge_starts.push_back(counted.edges.size());
    }
    if (counted.edges.size() > Sketch::kMaxEdges) refuse_size();
    redirect(counted.edges, twins);
    redirect(counted.edges, numbers);
    const auto renumbered = [&](const std::vector<uint32_t>& states) {
      std::set<uint32_t> found;
      for (const uint32_t state : states) {
        if (const auto id = ids_.find({.state = state}); id != ids_.end())
          found.insert(numbers[twins[id->second]]);
      }
      return std::vector(found.begin(), found.end());
    };
    if (grammar_.fork)
      counted.fork.emplace(renumbered(grammar_.fork->undecided), renumbered(grammar_.fork->calling));
    return counted;
  }

  static void redirect(std::vector<Edge>& edges, const std::vector<uint32_t>& states) {
    for (Edge& edge : edges) {
      if (edge.move != Move::kClose) edge.target = states[edge.target];
    }
  }

  const Grammar& grammar_;
  const std::vector<Sketch::Tally>& tallies_;
  const std::vector<uint32_t>& past_limit_;
  Sketch& work_;
  std::vector<bool> heads_a_loop_;
  // For each outcome that can lag, and each symbol after it, the outcome that stands for both.
  std::map<uint32_t, std::map<uint32_t, uint32_t>> late_outcomes_;
  uint32_t next_outcome_ = Grammar::kFirstOutcome;
  boost::unordered_flat_map<Spot, uint32_t> outcomes_;  // of blocks, by their exits
  std::map<Spot, BlockReach> blocks_;                   // by their starts
  boost::unordered_flat_map<Spot, uint32_t> ids_;
  std::vector<Spot> spots_;
  std::vector<std::vector<Edge>> edges_;  // of the spots so far
};

}  // namespace

Grammar with_lengths_counted(const UncountedGrammar& uncounted, Sketch& work) {
  const bool has_none = std::ranges::all_of(
      uncounted.tallies, [](const Sketch::Tally& tally) { return tally.place == Place::kOutside; });
  return has_none ? uncounted.grammar : LengthCounter(uncounted, work).build();
}

}  // namespace moehub
