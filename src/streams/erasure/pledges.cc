#include "streams/erasure/pledges.h"

#include <algorithm>

#include "base/probe.h"

namespace moehub {
namespace {

using Cause = Erasure::Cause;

StreamId as_id(OwnerId owner) { return {0, owner}; }

}  // namespace

Pledges::Pledges(ReplicaGroup& group, Committer& committer, const HeldErasures& erasures,
                 const StreamIndex& streams, const ExpiryTime& time, const Clock& clock,
                 const ReplicaOptions& options)
    : group_(group),
      committer_(committer),
      erasures_(erasures),
      streams_(streams),
      time_(time),
      clock_(clock),
      max_clock_skew_(options.max_clock_skew),
      margin_(options.erasure_margin()),
      promise_time_(2 * options.open_timeout),
      denials_(promise_time_),
      dates_ahead_(options.erasure_margin()),
      owners_dates_(options.erasure_margin() + max_clock_skew_) {}

void Pledges::on_time_known() { latest_date_at_start_ = later_by(group_.wall(), max_clock_skew_); }

// The group's time may come from a monotonic clock that has jumped, here or at the peer that a starting
// member took it from. A denial or a cut-off with that date would hold requests back for as long as the jump.
bool Pledges::can_date() const {
  const GroupClock& time = group_.time();
  return time.is_known() && time.wall() - time.confirmed_wall() <= 2 * max_clock_skew_;
}

Micros Pledges::cut_off_now(OwnerId owner) const {
  const Micros wall =
      can_date() ? std::max(group_.wall(), group_.bound_on_earlier_dates()) : group_.time().confirmed_wall();
  const Micros heard = owners_dates_.wall_of(as_id(owner), clock_.now());
  return later_by(std::max({wall, heard, streams_.latest_created_wall(owner), last_cut_off(owner)}), 1);
}

Micros Pledges::last_cut_off(OwnerId owner) const {
  const Erasure* used = erasures_.find({{}, owner, 0, Cause::kOwnerErased});
  const Erasure* given = erasures_.find({{}, owner, 0, Cause::kCutOff});
  return std::max(used == nullptr ? 0 : used->before_wall, given == nullptr ? 0 : given->before_wall);
}

// A request that was sent before a denial must not be dated past it.
Micros Pledges::earliest_date_for(const StreamId& id, OwnerId owner, Micros sent_wall) const {
  const Micros denied = denied_before(id, owner);
  return std::max({last_cut_off(owner), erasures_.lapsed_at(id, owner), sent_wall < denied ? 0 : denied,
                   group_.bound_on_forgotten_walls()});
}

bool Pledges::note_date(const StreamId& id, OwnerId owner, Micros created_wall) {
  if (created_wall >= time_.wall()) dates_ahead_.add(id, clock_.now(), created_wall);
  // Even one that has passed, since the time can fall back.
  if (created_wall > owners_dates_.wall_of(as_id(owner), clock_.now()))
    owners_dates_.set(as_id(owner), clock_.now(), created_wall);
  return group_.admit_date(created_wall);
}

Micros Pledges::latest_date_of(const StreamId& id) const {
  return std::max(dates_ahead_.wall_of(id, clock_.now()), group_.bound_on_earlier_dates());
}

Micros Pledges::promise_denial(const StreamId& id, OwnerId owner, Micros latest_date_wall,
                               Micros lapses_wall) {
  const Micros wall = std::max(group_.wall(), later_by(std::max(last_cut_off(owner), latest_date_wall), 1));
  denials_.add(id, clock_.now(), wall);
  load({id, wall, lapses_wall});
  committer_.add(entry_of(key_of(KeyKind::kPledge, id), saved_.at(id)));
  committer_.guard_next_commit();
  return wall;
}

bool Pledges::still_keeps_out(const Erasure& denial) const {
  return keeps_out_before(denial.id) >= denial.before_wall;
}

void Pledges::seal_if_pledged(RecordCopy& copy) const {
  const auto found = saved_.find(copy.id);
  if (found == saved_.end() || !is_denied(copy.origin, copy.progress, found->second.before_wall)) return;
  MOEHUB_PROBE("records.sealed_by_a_pledge");
  uint64_t& promised = copy.progress.stand.promised;
  promised = std::max(promised, ballot_of_denial(found->second.before_wall));
}

void Pledges::load(const SavedPledge& pledge) {
  SavedPledge& known = saved_[pledge.id];
  saved_by_lapse_.erase({known.lapses_wall, pledge.id});
  known = {pledge.id, std::max(known.before_wall, pledge.before_wall),
           std::max(known.lapses_wall, pledge.lapses_wall)};
  saved_by_lapse_.emplace(known.lapses_wall, pledge.id);
}

void Pledges::forget_lapsed() {
  while (!saved_by_lapse_.empty() && time_.has_passed(saved_by_lapse_.begin()->first)) {
    const StreamId id = saved_by_lapse_.extract(saved_by_lapse_.begin()).value().second;
    saved_.erase(id);
    committer_.add({key_of(KeyKind::kPledge, id)});
  }
}

Micros Pledges::denied_before(const StreamId& id, OwnerId owner) const {
  const Erasure* denial = erasures_.find({id, owner, 0, Cause::kDenied});
  return std::max(denial == nullptr ? 0 : denial->before_wall, keeps_out_before(id));
}

// Once the erasure has come, it refuses the request itself.
bool Pledges::awaits_erasure(const RecordQuestion& request) const {
  if (request.created_wall == 0 || erasures_.find({request.id, request.owner, 0, Cause::kCutOff}) == nullptr)
    return false;
  return erasures_.find_over(request.id, request.owner, request.created_wall, false, {}) == nullptr;
}

bool Pledges::is_overtaken(const RecordQuestion& request) const {
  if (awaits_erasure(request)) return true;
  if (request.sent_wall < denied_before(request.id, request.owner)) return true;
  if (request.copies_from_wall == kNever) return false;
  // One that comes much later has found its sources, so the cut-off was never used, or another group's is
  // earlier.
  const Micros cut_off = last_cut_off(request.owner);
  return request.copies_from_wall < cut_off && request.sent_wall < later_by(cut_off, margin_);
}

}  // namespace moehub
