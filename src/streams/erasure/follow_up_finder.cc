#include "streams/erasure/follow_up_finder.h"

#include <algorithm>

namespace moehub {
namespace {

constexpr Micros kAskForFollowUpsAgain = 100 * kMillisecond;
// 64 KB. An erasure covers the rest all the same.
constexpr size_t kMostListed = 4096;

// A disk that only seems intact may be an old copy, and a follow-up that it left out would be erased.
bool may_have_forgotten_some(const StreamId& source, Micros created_wall, const ReplicaGroup& group,
                             RecordTable& table) {
  if (group.current()) return false;
  const std::optional<EndedEntry> held = table.entry_held(source);
  const bool may_be_a_retry = held && held->key.digest != 0;
  return may_be_a_retry || !table.pledges().is_since_start(created_wall);
}

}  // namespace

bool may_lack_an_erasure_of(std::span<const StreamId> sources, const ReplicaGroup& group,
                            RecordTable& table) {
  if (group.current()) return false;
  return std::ranges::any_of(sources, [&](const StreamId& source) {
    const std::optional<EndedEntry> held = table.entry_held(source);
    return !held || may_have_forgotten_some(source, held->created_wall, group, table);
  });
}

FollowUpFinder::FollowUpFinder(ReplicaGroup& group, RecordTable& table, const Clock& clock, Micros timeout)
    : group_(group), table_(table), searches_(clock, kAskForFollowUpsAgain, timeout) {}

FollowUpFinder::Listed FollowUpFinder::list(const FollowUpQuery& query) {
  if (!table_.ready() || !group_.remembers_every_stream()) return std::nullopt;
  std::vector<StreamId> ids = table_.follow_ups_of(query.owner, query.sources);
  if (ids.size() > kMostListed) ids.resize(kMostListed);
  return ids;
}

FollowUpFinder::Listed FollowUpFinder::agreed(const Search& search) const {
  for (const Listed& answer : search.answers) {
    if (answer &&
        group_.is_majority(group_.select([&](Seat member) { return search.answers[member] == answer; })))
      return answer;
  }
  return std::nullopt;
}

void FollowUpFinder::on_asked(Seat from, const AskForFollowUps& ask) {
  if (!ask.query.ticket) return answer(from, ask);
  // A member that cannot write would pile these up.
  if (!table_.ready() || !table_.error().empty()) return;
  if (may_have_forgotten_some(ask.query.ticket->stream, ask.query.created_wall, group_, table_)) return;
  owed_.push_back({from, group_.session(from), table_.bars().raise(*ask.query.ticket), ask});
}

void FollowUpFinder::answer(Seat to, const AskForFollowUps& ask) {
  Listed ids = list(ask.query);
  if (to != group_.self()) {
    if (ids) group_.send(only(to), FollowUpsHeld{ask.search, std::move(*ids)});
  } else if (Search* search = searches_.find(ask.search)) {
    search->answers[to] = std::move(ids);
  }
}

void FollowUpFinder::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<AskForFollowUps>([&](const AskForFollowUps& ask) { on_asked(from, ask); });
  envelope.handle<FollowUpsHeld>([&](FollowUpsHeld& held) {
    if (Search* search = searches_.find(held.search)) search->answers[from] = std::move(held.ids);
  });
}

Micros FollowUpFinder::poll() {
  for (; !owed_.empty() && owed_.front().commit <= table_.committer().commits(); owed_.pop_front()) {
    const OwedList& owed = owed_.front();
    if (group_.session(owed.to) == owed.session) answer(owed.to, owed.ask);
  }
  const auto ask = [this](uint64_t number, const Search& search) {
    const AskForFollowUps question{number, search.query};
    on_asked(group_.self(), question);
    group_.send(group_.peers(), question);
  };
  return searches_.poll(ask, [this](const Search& search) { return agreed(search); });
}

}  // namespace moehub
