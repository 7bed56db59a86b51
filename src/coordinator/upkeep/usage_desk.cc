#include "coordinator/upkeep/usage_desk.h"

#include <algorithm>

#include "coordinator/upkeep/removed_groups.h"

namespace moehub {
namespace {

// The other metrics matter most when a majority is slow or away.
constexpr Micros kHurriedWait = 500 * kMillisecond;
// Any key may ask without pause, and a reading costs the lanes that save tokens a millisecond and a commit.
constexpr Micros kReadingGap = 100 * kMillisecond;

}  // namespace

UsageDesk::UsageDesk(Replica& replica, const Clock& clock, Transport& transport,
                     std::vector<OldUsage> old_files)
    : replica_(replica), clock_(clock), transport_(transport) {
  for (OldUsage& file : old_files) {
    to_import_.emplace_back([file = std::move(file)](Replica& present, Usage::SaveDone done) {
      present.usage().import(file, std::move(done));
    });
  }
}

void UsageDesk::on_message(const Envelope& envelope) {
  if (envelope.from.node() != transport_.self().node()) return;
  envelope.handle<UsageQuery>([&](const UsageQuery& query) { on_query(envelope.from, query); });
  envelope.handle<GroupsRemoved>([&](const GroupsRemoved& removed) {
    to_import_.emplace_back([rows = rows_of(removed.groups)](Replica& present, Usage::SaveDone done) {
      present.ledger().save(rows, std::move(done));
    });
  });
  envelope.handle<OwnerNamed>(
      [&](const OwnerNamed& named) { replica_.usage().name(named.owner, named.name); });
}

void UsageDesk::on_query(Address from, const UsageQuery& query) {
  asked_[++numbers_] = {from, query.hurried, query.hurried ? clock_.now() + kHurriedWait : kNever};
  if (query.hurried && !replica_.health().has_majority) return answer(numbers_, {});
  unread_.push_back(numbers_);
}

void UsageDesk::answer(uint64_t number, const std::optional<UsageReading>& reading) {
  if (const auto asked = asked_.extract(number)) {
    const auto& [from, hurried, give_up_at] = asked.mapped();
    transport_.send(from, UsageAnswer{hurried, hurried ? last_ : reading});
  }
}

// The replica needs a poll after each call, so the lane then gets another turn.
Micros UsageDesk::poll() {
  const Micros now = clock_.now();
  const Micros begin_at = busy_ || (to_import_.empty() && unread_.empty()) ? kNever : began_at_ + kReadingGap;
  if (now >= begin_at) {
    busy_ = true;
    began_at_ = now;
    to_import_.empty() ? read() : import_next();
    return now;
  }
  const auto first =
      std::ranges::min_element(asked_, {}, [](const auto& one) { return one.second.give_up_at; });
  if (first == asked_.end()) return begin_at;
  if (now < first->second.give_up_at) return std::min(begin_at, first->second.give_up_at);
  answer(first->first, {});
  return now;
}

void UsageDesk::read() {
  replica_.usage().read([this, numbers = std::exchange(unread_, {})](auto reading) {
    busy_ = false;
    if (reading) {
      reading->removed = removed_groups_in(replica_.ledger().rows());
      reading->before_removals = counts_before_removals(replica_.ledger().rows());
      last_ = reading;
    }
    for (const uint64_t number : numbers) answer(number, reading);
  });
}

void UsageDesk::import_next() {
  to_import_.front()(replica_, [this](bool saved) {
    busy_ = false;
    if (saved) {
      to_import_.erase(to_import_.begin());
    } else {
      for (const uint64_t number : std::exchange(unread_, {})) answer(number, {});
    }
  });
}

}  // namespace moehub
