#include "text/rounds.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include <fmt/core.h>

namespace moehub {
namespace {

constexpr size_t kNone = SIZE_MAX;

// A round is the calls that the assistant made with no other turn between them. Clients use ids again in
// later rounds. Calls are numbered through the whole conversation.
class UnansweredCalls {
 public:
  void add(size_t number, const ToolCall& call) {
    calls_.emplace(number, &call);
    for (const Key& key : keys_of(number)) by_key_.insert(key);
  }
  size_t first() const { return calls_.empty() ? kNone : calls_.begin()->first; }
  const std::string& first_id() const { return calls_.begin()->second->id; }

  // The first with that id, or with any if none is given. One of that tool goes before the others.
  size_t take(std::optional<std::string_view> id, std::optional<std::string_view> tool) {
    const size_t number = take_exactly(id, tool);
    return number != kNone ? number : take_exactly(id, {});
  }

  size_t take_exactly(std::optional<std::string_view> id, std::optional<std::string_view> tool) {
    const auto found = by_key_.lower_bound({id, tool, 0});
    if (found == by_key_.end() || *found > Key{id, tool, kNone}) return kNone;
    const size_t number = std::get<size_t>(*found);
    for (const Key& key : keys_of(number)) by_key_.erase(key);
    calls_.erase(number);
    return number;
  }

 private:
  using Key = std::tuple<std::optional<std::string_view>, std::optional<std::string_view>, size_t>;

  std::array<Key, 4> keys_of(size_t number) const {
    const ToolCall& call = *calls_.at(number);
    return {Key{call.id, call.name, number}, Key{call.id, std::nullopt, number},
            Key{std::nullopt, call.name, number}, Key{std::nullopt, std::nullopt, number}};
  }

  std::map<size_t, const ToolCall*> calls_;
  std::set<Key> by_key_;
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
    answers.push_back({id.empty() ? kNone : calls.take(id, result.details.name), std::move(result)});
  }
  for (auto& [call, result] : answers) {
    const std::optional<std::string>& name = result.details.name;
    if (call != kNone || !name) continue;
    call = result.details.answered_call.empty() ? calls.take_exactly({}, name) : calls.take_exactly("", name);
  }
  for (auto& [call, result] : answers) {
    if (call != kNone) continue;
    const std::string& id = result.details.answered_call;
    call = id.empty() ? calls.take({}, result.details.name) : calls.take("", result.details.name);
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
        calls.add(result_of.size(), call);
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

void add_words(Turn& turn, const Turn& more) {
  turn.content += more.content;
  if (more.details.reasoning) {
    if (!turn.details.reasoning) turn.details.reasoning.emplace();
    *turn.details.reasoning += *more.details.reasoning;
  }
}

std::vector<Turn> with_each_result_after_its_call(std::vector<Turn> turns,
                                                  const std::vector<size_t>& result_of) {
  std::vector<Turn> placed;
  std::vector<bool> is_placed(turns.size());
  std::map<size_t, size_t> call_by_result;  // of the assistant's present turns
  auto result = result_of.begin();
  for (size_t at = 0; at < turns.size(); ++at) {
    if (is_placed[at]) continue;
    std::vector<ToolCall> calls = std::exchange(turns[at].details.calls, {});
    if (turns[at].role != "assistant") call_by_result.clear();
    // What was said before a result must not be shown as the answer to it.
    if (const auto awaited = call_by_result.upper_bound(at);
        calls.empty() && awaited != call_by_result.end()) {
      add_words(placed[awaited->second], turns[at]);
      continue;
    }
    placed.push_back(std::move(turns[at]));
    for (size_t i = 0; i < calls.size(); ++i, ++result) {
      if (i > 0) placed.push_back({"assistant"});
      placed.back().details.calls.push_back(std::move(calls[i]));
      if (*result == kNone) continue;
      call_by_result[*result] = placed.size() - 1;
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
