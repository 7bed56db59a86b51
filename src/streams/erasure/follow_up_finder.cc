#include "streams/erasure/follow_up_finder.h"

namespace moehub {
namespace {

constexpr Micros kAskForFollowUpsAgain = 100 * kMillisecond;
// 64 KB. An erasure covers the rest all the same.
constexpr size_t kMostListed = 4096;

}  // namespace

FollowUpFinder::FollowUpFinder(ReplicaGroup& group, RecordTable& table, const Clock& clock, Micros timeout)
    : group_(group), table_(table), searches_(clock, kAskForFollowUpsAgain, timeout) {}

FollowUpFinder::Listed FollowUpFinder::list(const FollowUpQuery& query) {
  if (!table_.ready() || !group_.remembers_every_stream()) return std::nullopt;
  std::vector<StreamId> ids = table_.follow_ups_of(query.owner, query.sources);
  std::erase_if(ids, [&](const StreamId& id) {
    const Record* record = query.were_barred ? table_.find(id) : nullptr;
    return record != nullptr && !may_have_been_shown(record->progress);
  });
  if (ids.size() > kMostListed) ids.resize(kMostListed);
  if (query.bars && ids.empty()) table_.pledges().bar_follow_ups(query.owner, query.sources);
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

void FollowUpFinder::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<AskForFollowUps>([&](const AskForFollowUps& ask) {
    if (Listed ids = list(ask.query)) group_.send(only(from), FollowUpsHeld{ask.search, std::move(*ids)});
  });
  envelope.handle<FollowUpsHeld>([&](FollowUpsHeld& held) {
    if (Search* search = searches_.find(held.search)) search->answers[from] = std::move(held.ids);
  });
}

Micros FollowUpFinder::poll() {
  const auto ask = [this](uint64_t number, Search& search) {
    search.answers[group_.self()] = list(search.query);
    group_.send(group_.peers(), AskForFollowUps{number, search.query});
  };
  return searches_.poll(ask, [this](const Search& search) { return agreed(search); });
}

}  // namespace moehub
