#include "text/rounds.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <utility>

#include <fmt/core.h>

namespace moehub {
namespace {

constexpr size_t kNone = SIZE_MAX;

// A round is the calls that the assistant made with no other turn between them. Clients use ids again in
// later rounds. Calls are numbered through the whole conversation.
class UnansweredCalls {
 public:
  void add(size_t call, const std::string& id) {
    ids_.emplace(call, id);
    by_id_.emplace(id, call);
  }
  size_t first() const { return ids_.empty() ? kNone : ids_.begin()->first; }
  const std::string& first_id() const { return ids_.begin()->second; }

  size_t take(const std::string& id) {
    const auto found = by_id_.lower_bound({id, 0});
    if (found == by_id_.end() || found->first != id) return kNone;
    const size_t call = by_id_.extract(found).value().second;
    ids_.erase(call);
    return call;
  }
  size_t take_first() { return ids_.empty() ? kNone : take(first_id()); }

 private:
  std::map<size_t, std::string> ids_;
  std::set<std::pair<std::string, size_t>> by_id_;
};

struct MatchedResult {
  size_t call = kNone;
  Turn result;
};

// For results with no other turn between them.
Parsed<std::vector<MatchedResult>> in_order_of_calls(std::span<Turn> results, UnansweredCalls& calls) {
  std::vector<MatchedResult> answers;
  for (Turn& result : results) {
    const std::string& id = result.details.answered_call;
    answers.push_back({id.empty() ? kNone : calls.take(id), std::move(result)});
  }
  for (auto& [call, result] : answers) {
    if (call != kNone) continue;
    const std::string& id = result.details.answered_call;
    call = id.empty() ? calls.take_first() : calls.take("");
    if (call != kNone || id.empty() || result.id_field.empty()) continue;
    return refuse_field(result.id_field, "invalid_value",
                        "must be the id of one of the assistant's latest calls that has no result yet");
  }
  std::ranges::stable_sort(answers, {}, &MatchedResult::call);
  for (const auto& [call, result] : answers) {
    if (call == kNone || call < calls.first() || result.id_field.empty()) continue;
    return refuse_field(
        result.id_field, "invalid_value",
        fmt::format("answers a call that follows `{:.64}`, which has no result; send one for it too",
                    calls.first_id()));
  }
  return answers;
}

// Sorts each run of results. Returns the turn that answers each call.
Parsed<std::vector<size_t>> sort_results(std::vector<Turn>& turns) {
  std::vector<size_t> result_of;
  UnansweredCalls calls;
  bool round_is_open = false;
  for (size_t at = 0; at < turns.size();) {
    round_is_open &= turns[at].role == "assistant";
    if (turns[at].role != "tool") {
      for (const ToolCall& call : turns[at++].details.calls) {
        if (!std::exchange(round_is_open, true)) calls = {};
        calls.add(result_of.size(), call.id);
        result_of.push_back(kNone);
      }
      continue;
    }
    const std::span rest = std::span(turns).subspan(at);
    const auto end = std::ranges::find_if(rest, [](const Turn& turn) { return turn.role != "tool"; });
    Parsed<std::vector<MatchedResult>> answers = in_order_of_calls({rest.begin(), end}, calls);
    if (!answers) return tl::unexpected(answers.error());
    for (auto& [call, result] : *answers) {
      if (call != kNone) result_of[call] = at;
      turns[at++] = std::move(result);
    }
  }
  return result_of;
}

// A saved conversation may have left a call out, which then must not come before those that have results.
void sort_calls(std::vector<Turn>& turns, const std::vector<size_t>& result_of) {
  auto result = result_of.begin();
  for (Turn& turn : turns) {
    std::multimap<size_t, ToolCall> sorted;
    for (ToolCall& call : std::exchange(turn.details.calls, {})) sorted.emplace(*result++, std::move(call));
    for (auto& [place, call] : sorted) turn.details.calls.push_back(std::move(call));
  }
}

std::vector<Turn> with_each_result_after_its_call(std::vector<Turn> turns,
                                                  const std::vector<size_t>& result_of) {
  std::vector<Turn> placed;
  std::vector<bool> is_placed(turns.size());
  auto result = result_of.begin();
  for (size_t at = 0; at < turns.size(); ++at) {
    if (is_placed[at]) continue;
    std::vector<ToolCall> calls = std::exchange(turns[at].details.calls, {});
    placed.push_back(std::move(turns[at]));
    for (size_t i = 0; i < calls.size(); ++i, ++result) {
      if (i > 0) placed.push_back({"assistant"});
      placed.back().details.calls.push_back(std::move(calls[i]));
      if (*result == kNone) continue;
      placed.push_back(std::move(turns[*result]));
      is_placed[*result] = true;
    }
  }
  return placed;
}

}  // namespace

Parsed<std::vector<Turn>> with_results_placed(std::vector<Turn> turns, ResultPlace place) {
  return sort_results(turns).map([&](const std::vector<size_t>& result_of) {
    if (place == ResultPlace::kAfterItsCall)
      return with_each_result_after_its_call(std::move(turns), result_of);
    sort_calls(turns, result_of);
    return std::move(turns);
  });
}

}  // namespace moehub
