#include "streams/follow_up_finder.h"

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kAskForFollowUpsAgain = 100 * kMillisecond;
// 64 KB. An erasure covers the rest all the same.
constexpr size_t kMostListed = 4096;

}  // namespace

void FollowUpFinder::find(FollowUpQuery query, FollowUpsDone done) {
  searches_[++numbers_] = {std::move(query), std::move(done), clock_.now() + timeout_};
}

FollowUpFinder::Listed FollowUpFinder::list(const FollowUpQuery& query) {
  if (!table_.ready() || !group_.remembers_every_stream()) return std::nullopt;
  std::vector<StreamId> ids = table_.follow_ups_of(query.owner, query.sources);
  if (ids.size() > kMostListed) ids.resize(kMostListed);
  // For the rest of this search, and for the erasure that follows it.
  if (query.bars && ids.empty()) table_.bar_follow_ups(query.owner, query.sources, 2 * timeout_);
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
    const auto found = searches_.find(held.search);
    if (found != searches_.end()) found->second.answers[from] = std::move(held.ids);
  });
}

Micros FollowUpFinder::poll() {
  if (searches_.empty()) return kNever;
  const Micros now = clock_.now();
  Micros next = kNever;
  for (auto entry = searches_.begin(); entry != searches_.end();) {
    auto& [number, search] = *entry;
    if (now >= search.ask_at) {
      if (search.ask_at != 0) MOEHUB_PROBE("records.asked_for_follow_ups_again");
      search.ask_at = now + kAskForFollowUpsAgain;
      search.answers[group_.self()] = list(search.query);
      group_.send(group_.peers(), AskForFollowUps{number, search.query});
    }
    if (Listed ids = agreed(search); ids || now >= search.fail_at) {
      searches_.extract(entry++).mapped().done(std::move(ids));
      continue;
    }
    next = std::min({next, search.ask_at, search.fail_at});
    ++entry;
  }
  return next;
}

void FollowUpFinder::fail_all() {
  for (const auto& [number, search] : std::exchange(searches_, {})) search.done(std::nullopt);
}

}  // namespace moehub
