#include "streams/time/group_clock.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/probe.h"

namespace moehub {
namespace {

// The clock may have been set since.
constexpr Micros kReadingLife = 2 * kSecond;
constexpr Micros kLeastJump = kSecond;
// Two clocks that were wrong one after the other can seem to agree for a reading's life.
constexpr Micros kTimeToBelieveAJump = kReadingLife + kSecond / 2;
// A longer time between two updates is a pause or a jump of the monotonic clock, and only peers can say
// which.
constexpr Micros kLongestStep = kSecond;

}  // namespace

GroupClock::GroupClock(Seat size, Micros max_skew, const Clock& clock)
    : majority_(size / 2 + 1),
      max_skew_(max_skew),
      clock_(clock),
      peers_(size),
      updated_at_(clock.now()),
      latest_(own_offset()),
      own_(latest_),
      own_set_at_(updated_at_),
      own_times_set_(clock.times_set()) {
  update(0);
}

ClockReading GroupClock::reading_for(Seat peer) const {
  const Micros now = clock_.now();
  ClockReading reading{.wall = clock_.wall(),
                       .sent_at = now,
                       .read_after = peers_[peer].sent_at + now - peers_[peer].arrived_at};
  reading.answers_sent_at = peers_[peer].sent_at;
  if (agreed_) reading.agreed = agreed_->plus(now - reading.wall);
  reading.kept_pace = has_kept_pace(peers_[peer]);
  // It may have been set since the last update.
  const bool is_steady = clock_.times_set() == own_times_set_ && std::abs(own_offset() - own_) < kLeastJump;
  reading.steady_for = is_steady ? now - own_set_at_ : 0;
  return reading;
}

void GroupClock::read(Seat peer, const ClockReading& reading, bool is_answer) {
  Peer& from = peers_[peer];
  const Micros now = clock_.now();
  from.sent_at = reading.sent_at;
  from.arrived_at = now;
  if (!is_answer) return;
  from.read_at = std::min(reading.read_after, now);
  from.asked_at = reading.answers_sent_at.value_or(from.read_at);
  // A status that was held up makes its clock look slow, so the estimate moves only as far as it must.
  const Micros least = reading.wall - now;
  from.offset = std::clamp(from.offset.value_or(least), least, reading.wall - from.read_at);
  from.set_by = now - std::clamp<Micros>(reading.steady_for, 0, now);
  from.agreed = reading.agreed;
  from.says_we_kept_pace = reading.kept_pace;
  if (agreed_ && from.agreed && std::abs(from.agreed->reached + least - agreed_->reached) <= max_skew_)
    from.last_memory = from.agreed->reached + reading.wall - reading.sent_at;
  latest_ = std::max(latest_, least);
}

bool GroupClock::has_kept_pace(const Peer& peer) const {
  return agreed_ && peer.last_memory && std::abs(peer.carried_memory() - agreed_->reached) <= max_skew_;
}

Micros GroupClock::unnoted_sleep() const {
  const Micros gain = own_offset() - own_;
  return gain >= kLeastJump ? gain : 0;
}

Micros GroupClock::longest_leap() const { return max_skew_ + kLongestStep; }

bool GroupClock::is_being_read_again() const {
  if (known_) return is_outdated();
  return outdated_at_ && clock_.now() - *outdated_at_ < kReadingLife;
}

void GroupClock::note_sleep(Micros slept) {
  MOEHUB_PROBE("records.may_have_slept");
  woke_at_ = clock_.now();
  if (known_) outdated_at_ = woke_at_;
  latest_ = std::exchange(known_, std::nullopt).value_or(latest_) + slept;
}

void GroupClock::update(MemberSet live_peers) {
  const Micros own_before = std::exchange(own_, own_offset());
  if (own_ - own_before >= kLeastJump) note_sleep(own_ - own_before);
  const Micros now = clock_.now();
  // Otherwise it may have been right just while a peer's wrong one was read.
  const uint64_t times_before = std::exchange(own_times_set_, clock_.times_set());
  if (std::abs(own_ - own_before) >= kLeastJump || own_times_set_ != times_before) own_set_at_ = now;
  const Micros read_since = std::max(now - kReadingLife, own_set_at_);
  std::vector<Micros> clocks{own_};
  std::vector<AgreedTime> remembered;
  std::vector<Micros> peer_times;
  std::vector<Micros> without_memory;
  bool own_kept_pace = false;
  for (Seat seat = 0; seat < peers_.size(); ++seat) {
    const Peer& peer = peers_[seat];
    if ((live_peers & only(seat)) == 0 || !peer.offset || peer.read_at < read_since) continue;
    // What lay in a socket during a sleep tells the time from before it.
    if (peer.asked_at <= woke_at_) continue;
    clocks.push_back(*peer.offset);
    if (!peer.agreed) {
      if (!has_kept_pace(peer)) {
        without_memory.push_back(*peer.offset);
      } else {
        peer_times.push_back(peer.carried_memory());
      }
      continue;
    }
    own_kept_pace |= peer.says_we_kept_pace;
    remembered.push_back(peer.agreed->plus(*peer.offset));
    // A clock that is far from its own member's memory confirms nothing.
    const Micros reached = remembered.back().reached;
    peer_times.push_back(*peer.offset - reached > max_skew_ ? reached : std::max(*peer.offset, reached));
  }
  std::ranges::sort(clocks);
  latest_ = std::max(latest_, own_);
  const Micros elapsed = now - std::exchange(updated_at_, now);
  seen_to_pass_ += std::min(elapsed, kLongestStep);
  note_peers_time(std::move(peer_times));
  note_what_a_majority_shows(clocks);
  unconfirmed_ = unconfirmed_after(elapsed);

  const bool clocks_agree = has_agreement(clocks);
  if (clocks_agree) {
    const AgreedTime agreement{clocks[clocks.size() - majority_], clocks[majority_ - 1]};
    // Two clocks may have been wrong one after the other.
    const bool is_plain =
        clocks.size() == peers_.size() && clocks.back() - clocks.front() <= max_skew_ && were_read_together();
    if (believes(agreement, remembered, is_plain)) {
      agreed_ = agreement;
      unconfirmed_ = 0;
    }
    if (agreed_) remembered = {agreement};
  } else {
    jump_.reset();
  }
  if (agreed_) {
    remembered.push_back(*agreed_);
    reached_ = agreed_->reached;
  } else if (!own_kept_pace) {
    without_memory.push_back(own_);
  }
  const bool was_known = std::exchange(known_, std::nullopt).has_value();
  // Losing the readings that disputed a memory does not make it right.
  if (!was_known && clocks.size() < majority_) return;
  // Only its own monotonic clock says that so much time has passed.
  if (agreed_ && unconfirmed_ > longest_leap()) {
    if (was_known) outdated_at_ = now;
    return;
  }
  // A member without a memory has only its own clock to add to its peers'.
  if (remembered.empty() || (!agreed_ && remembered.size() + 1 < majority_)) return;
  const auto [earliest, latest] = std::ranges::minmax(remembered, {}, &AgreedTime::not_passed);
  if (latest.not_passed - earliest.not_passed > max_skew_) return;
  // A memory stands still while its machine is suspended, so only a majority outweighs a later clock.
  const size_t later = std::ranges::count_if(
      without_memory, [&](Micros clock) { return clock - latest.not_passed > max_skew_; });
  if (later > 0 && clocks.size() - later < majority_) return;
  latest_ = latest.not_passed;
  // A memory that is behind by less than the skew would still take that much off every retention.
  if (clocks.size() >= majority_) {
    for (const Micros clock : clocks | std::views::take(clocks_agree ? majority_ : clocks.size())) {
      if (clock - latest.not_passed <= max_skew_) latest_ = std::max(latest_, clock);
    }
  }
  known_ = latest_;
  if (agreed_) return;
  reached_ = std::min(own_, std::ranges::min(remembered, {}, &AgreedTime::reached).reached);
  unconfirmed_ = 0;
}

void GroupClock::note_what_a_majority_shows(const std::vector<Micros>& sorted) {
  if (sorted.size() < majority_) return shown_.reset();
  const Micros offset = sorted[sorted.size() - majority_];
  if (!shown_ || std::abs(offset - *shown_) >= kLeastJump) shown_since_at_ = updated_at_;
  shown_ = offset;
}

// The monotonic clock may have jumped since a reading, by as much as its life.
Micros GroupClock::wall_that_a_majority_shows() const {
  const bool is_steady = shown_ && updated_at_ - shown_since_at_ >= kTimeToBelieveAJump;
  return is_steady ? updated_at_ + *shown_ - kReadingLife : 0;
}

Micros GroupClock::fastest_wall_at(Micros time) const {
  if (!known_) return 0;
  Micros fastest = *known_;
  const auto consider = [&](Micros offset) {
    if (offset - *known_ <= max_skew_) fastest = std::max(fastest, offset);
  };
  consider(own_);
  for (const Peer& peer : peers_) consider(peer.offset.value_or(fastest));
  return time + fastest;
}

void GroupClock::note_peers_time(std::vector<Micros> peer_times) {
  const size_t witnesses = majority_ - 1;
  peers_time_.reset();
  if (witnesses == 0 || peer_times.size() < witnesses) return;
  std::ranges::sort(peer_times, std::greater());
  peers_time_ = peer_times[witnesses - 1];
  witnessed_wall_ = updated_at_ + *peers_time_;
}

// The confirmed time stands still while it is ahead of what enough peers have reached, but does not go back.
Micros GroupClock::unconfirmed_after(Micros elapsed) const {
  if (!reached_ || majority_ == 1) return 0;
  if (!peers_time_) return unconfirmed_ + std::max<Micros>(0, elapsed - kLongestStep);
  return std::clamp<Micros>(*reached_ - *peers_time_, 0, unconfirmed_ + elapsed);
}

Micros GroupClock::confirmed_wall() const {
  return reached_ ? std::min(clock_.now(), updated_at_ + kLongestStep) + *reached_ - unconfirmed_ : 0;
}

Micros GroupClock::witnessed_wall() const {
  if (majority_ == 1) return confirmed_wall();
  const Micros since = peers_time_ ? std::min(clock_.now() - updated_at_, kLongestStep) : 0;
  return std::min(confirmed_wall(), witnessed_wall_ + since);
}

bool GroupClock::has_agreement(const std::vector<Micros>& sorted) const {
  for (size_t first = 0; first + majority_ <= sorted.size(); ++first) {
    if (sorted[first + majority_ - 1] - sorted[first] <= max_skew_) return true;
  }
  return false;
}

// Whether a majority of the clocks, with this one, showed these times at one instant.
bool GroupClock::were_read_together() const {
  return std::ranges::any_of(peers_, [this](const Peer& one) {
    const auto overlaps = [&](const Peer& other) {
      return &other == &one || (other.offset && other.set_by <= one.read_at && one.set_by <= other.read_at);
    };
    return one.offset && std::ranges::count_if(peers_, overlaps) + 1 >= majority_;
  });
}

bool GroupClock::believes(const AgreedTime& agreement, const std::vector<AgreedTime>& remembered,
                          bool is_plain) {
  const auto is_near = [&](Micros offset) { return std::abs(agreement.reached - offset) < kLeastJump; };
  const auto fits = [&](Micros offset) { return std::abs(agreement.reached - offset) <= max_skew_; };
  // Waiting would slow every start. This clock, at least, has not been set since the others were read.
  const auto is_undisputed = [&] {
    return is_plain && fits(own_) && (!jump_ || fits(*jump_)) &&
           std::ranges::all_of(remembered, fits, &AgreedTime::reached);
  };
  const bool is_sure = agreed_ ? is_near(agreed_->reached) : is_undisputed();
  if (majority_ > 1 && !is_sure) {
    if (!jump_ || !is_near(*jump_)) {
      MOEHUB_PROBE("records.clocks_jumped");
      jump_ = agreement.reached;
      jumped_at_ = clock_.now();
    }
    if (clock_.now() - jumped_at_ < kTimeToBelieveAJump) return false;
  }
  jump_.reset();
  return true;
}

bool GroupClock::has_read_a_majority() const {
  return std::ranges::count_if(peers_, [](const Peer& peer) { return peer.offset.has_value(); }) + 1 >=
         majority_;
}

bool GroupClock::own_is_far_off() const {
  return majority_ > 1 && is_known() && std::abs(own_offset() - *known_) > max_skew_;
}

}  // namespace moehub
