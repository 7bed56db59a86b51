// The product of two patterns' automata.

#include <deque>
#include <map>
#include <set>

#include "text/grammar/pattern.h"

namespace moehub {
namespace {

// For each node of a pattern, those that can take the next character, and its end if that can come next.
class Successors {
 public:
  Successors(const Pattern& pattern, Sketch& work) : pattern_(pattern), work_(work) {}

  const std::vector<uint32_t>& of(uint32_t node) {
    const auto [found, is_new] = known_.try_emplace(node);
    if (!is_new) return found->second;
    std::set<uint32_t> seen;
    for (std::vector<uint32_t> waiting = pattern_.nodes[node].next; !waiting.empty();) {
      const uint32_t id = waiting.back();
      waiting.pop_back();
      work_.spend(8);
      if (!seen.insert(id).second) continue;
      const auto& [characters, next] = pattern_.nodes[id];
      if (characters || id == Pattern::kEnd) {
        found->second.push_back(id);
      } else {
        waiting.insert(waiting.end(), next.begin(), next.end());
      }
    }
    return found->second;
  }

 private:
  const Pattern& pattern_;
  Sketch& work_;
  std::map<uint32_t, std::vector<uint32_t>> known_;
};

}  // namespace

std::optional<Pattern> Pattern::in_common_with(const Pattern& other, Sketch& work,
                                               std::optional<uint64_t> most) const {
  using Pair = std::pair<uint32_t, uint32_t>;
  Pattern common{.nodes = {}, .is_costly_to_repeat = is_costly_to_repeat, .longest = longest};
  std::map<Pair, uint32_t> class_ids;
  const auto class_of = [&](Pair pair) {
    const Pair both{nodes[pair.first].characters.value(), other.nodes[pair.second].characters.value()};
    const auto [found, is_new] = class_ids.try_emplace(both, common.classes.size());
    if (is_new) {
      work.spend(32 + 8 * (classes[both.first].size() + other.classes[both.second].size()));
      common.classes.push_back(without(classes[both.first], complement_of(other.classes[both.second])));
    }
    return found->second;
  };
  Successors ours(*this, work);
  Successors theirs(other, work);
  std::map<Pair, std::vector<Pair>> links{{{kStart, kStart}, {}}, {{kEnd, kEnd}, {}}};
  bool has_a_string = false;
  for (std::deque<std::pair<Pair, uint64_t>> waiting{{Pair{kStart, kStart}, 0}}; !waiting.empty();
       waiting.pop_front()) {
    const auto [from, shortest] = waiting.front();
    for (const uint32_t our : ours.of(from.first)) {
      for (const uint32_t their : theirs.of(from.second)) {
        work.spend(2);
        if (our == kEnd || their == kEnd ? our != their : common.classes[class_of({our, their})].empty())
          continue;
        work.spend(32);
        links[from].emplace_back(our, their);
        if (links.try_emplace({our, their}).second) waiting.emplace_back(Pair{our, their}, shortest + 1);
        has_a_string |= our == kEnd && shortest <= std::min(most.value_or(longest), longest);
      }
    }
  }
  if (!has_a_string) return {};
  std::map<Pair, uint32_t> ids;
  for (const auto& [pair, next] : links) ids.emplace(pair, ids.size());
  for (const auto& [pair, next] : links) {
    Node& node = common.nodes.emplace_back();
    if (pair.first > kEnd) node.characters = class_of(pair);
    for (const Pair& to : next) node.next.push_back(ids.at(to));
  }
  return common;
}

}  // namespace moehub
