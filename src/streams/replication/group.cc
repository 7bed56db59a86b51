#include "streams/replication/group.h"

#include <algorithm>
#include <cstring>

#include <spdlog/spdlog.h>

#include "base/beat.h"
#include "base/check.h"
#include "base/probe.h"
#include "protocol/ledger.h"

namespace moehub {
namespace {

constexpr Micros kHeartbeat = 100 * kMillisecond;
constexpr Micros kSilence = 500 * kMillisecond;
// A heartbeat that took longer has waited out a pause.
constexpr Micros kLongestRoundTrip = 2 * kSecond;
// Longer than it takes the members of a restarted group to find each other.
constexpr Micros kAbsence = kSecond;
constexpr size_t kBootsKept = 64;
// More commits than a member makes while no peer hears its counter.
constexpr uint64_t kCounterLeap = 1 << 20;

bool is_guess(const std::optional<OldRetention>& old) { return old && old->guessed; }

}  // namespace

bool ReplicaGroup::tells_of_no_record(MessageKind kind) {
  return kind == PullChanges::kKind || kind == FetchRecords::kKind || kind == PullRows::kKind;
}

ReplicaGroup::ReplicaGroup(std::vector<NodeId> members, Micros max_clock_skew, const Clock& clock,
                           Transport& transport, uint64_t seed)
    : clock_(clock),
      transport_(transport),
      random_(seed ^ clock.wall()),
      boot_(random_() | 1),
      standing_(blank_standing(std::move(members), transport.self().node())),
      peers_(size()),
      time_(size(), max_clock_skew, clock),
      dates_(max_clock_skew) {
  MOEHUB_CHECK(size() <= kMaxMembers);
  const auto self = member_of(standing_.self);
  MOEHUB_CHECK(self);
  self_ = *self;
  alive_ = only(self_);
  for (Peer& peer : peers_) peer.session = random_() | 1;
  peers_[self_].status.boot = boot_;
}

Result<> ReplicaGroup::start(std::optional<Standing> stored, const DiskEvidence& evidence,
                             StoreFormats formats) {
  Result<Standing> resumed = resume_standing(standing_, std::move(stored), evidence);
  if (!resumed) return tl::unexpected(resumed.error());
  former_standing_ = std::move(*resumed);
  standing_ = former_standing_.members == standing_.members ? former_standing_
                                                            : regrouped(standing_, former_standing_);
  look_for_former_group();
  if (standing_.disk != DiskState::kIntact) {
    if (standing_.boots.size() == kBootsKept) standing_.boots.erase(standing_.boots.begin());
    standing_.boots.push_back(boot_);
  }
  dates_.load(standing_.disk == DiskState::kIntact ? standing_.provenance->date_bound_wall : kNever);
  counter_at_start_ = durable_counter_ = standing_.write_counters[self_];
  time_.update(live_peers());
  registration_.start();
  polled_at_ = clock_.now();
  for (Peer& peer : peers_) peer.alive_at = polled_at_;
  started_ = standing_changed_ = true;
  formats_ = formats;
  raise_format();
  return {};
}

std::optional<Seat> ReplicaGroup::member_of(NodeId node) const {
  const auto found = std::ranges::find(standing_.members, node);
  if (found == standing_.members.end()) return std::nullopt;
  return found - standing_.members.begin();
}

std::optional<ReplicaGroup::Incoming> ReplicaGroup::receive(const Envelope& envelope) {
  if (!started_ || envelope.kind >> 8 != MemberStatus::kKind >> 8) return std::nullopt;
  envelope.handle<WriteCounter>([&](const WriteCounter& kept) { on_witness(envelope.from, kept); });
  const auto from = member_of(envelope.from.node());
  if (!from || *from == self_) return std::nullopt;
  if (envelope.kind == MemberStatus::kKind) {
    envelope.handle<MemberStatus>([&](MemberStatus& status) { on_status(*from, std::move(status)); });
    return std::nullopt;
  }
  ByteView body = envelope.body;
  uint64_t session = 0;
  if (!wire::decode_prefix(body, session) || session != peers_[*from].session) {
    MOEHUB_PROBE("records.message_of_old_session");
    return std::nullopt;
  }
  return Incoming{*from, {envelope.from, envelope.kind, body}};
}

void ReplicaGroup::on_status(Seat from, MemberStatus status) {
  if (status.members != standing_.members || status.lost_versions.size() != size()) return;
  const Micros now = clock_.now();
  Peer& peer = peers_[from];
  // A late status of an earlier boot also lands here. That boot can never echo the new session.
  if (status.boot != peer.status.boot) peer.session = random_() | 1;
  const bool knows_me = status.echo == peer.session;
  peer.owed_status |= !knows_me || !status.hears_you || status.session != peer.status.session;
  if (knows_me) {
    if ((greeted_ & only(from)) == 0) compare_write_counter(node(from), status.your_write_counter);
    greeted_ |= only(from);
    peer.round_trip = std::clamp<Micros>(now - status.clock.read_after, 0, kLongestRoundTrip);
    standing_.write_counters[from] = std::max(standing_.write_counters[from], status.write_counter);
    standing_changed_ |= status.unregistered && peer.saved_counter < status.write_counter;
    merge_lost_versions(from, status.lost_versions);
    peer.has_saved_this_start =
        registration_.is_of_this_start(status.your_saved_counter.value_or(status.your_write_counter));
    if (meet_every_majority(select([&](Seat member) { return peers_[member].has_saved_this_start; })))
      finish_registration();
  }
  time_.read(from, status.clock, knows_me);
  peer.heard_at = now;
  peer.status = std::move(status);
  standing_changed_ |= standing_.provenance->longest_life.raise_to(peer.status.life);
  look_for_former_group();
  const bool waiting = awaits_former_group() || (peer.status.former && peer.status.former->awaited) ||
                       is_guess(condition_.old_retention) || is_guess(peer.status.old_retention) ||
                       !registration_.is_done() || peer.status.unregistered;
  const bool share_format = formats_.reads(peer.status.formats) && peer.status.formats.reads(formats_);
  const bool alive = knows_me && peer.status.hears_you && !waiting && share_format;
  if (alive && (alive_ & only(from)) == 0) {
    peer.owed_status = true;
    met_at_ = now;
  }
  alive_ = alive ? alive_ | only(from) : alive_ & ~only(from);
  time_.update(live_peers());
  raise_format();
  // It must have this member's session before anything else that is sent to it.
  if (alive && peer.owed_status) send_status(from, now);
}

void ReplicaGroup::raise_format() {
  uint32_t read_by_all = (alive_ | lost()) == everyone() ? formats_.newest : 0;
  uint32_t used_by_any = formats_.in_use;
  for (Seat member = 0; member < size(); ++member) {
    if ((live_peers() & only(member)) == 0) continue;
    read_by_all = std::min(read_by_all, peers_[member].status.formats.newest);
    used_by_any = std::max(used_by_any, peers_[member].status.formats.in_use);
  }
  const uint32_t format = std::max(read_by_all, used_by_any);
  if (std::exchange(formats_.in_use, format) == format) return;
  spdlog::info("the stream store goes on to format {}, which earlier releases cannot read", format);
  standing_changed_ = true;
  // A peer must mark its store before it is sent anything in this format.
  for (Seat member = 0; member < size(); ++member) {
    if (member != self_) send_status(member, clock_.now());
  }
}

std::string ReplicaGroup::why_program_is_too_old() const {
  for (const Peer& peer : peers_) {
    if (formats_.reads(peer.status.formats) || polled_at_ - peer.heard_at > kSilence) continue;
    return fmt::format("its group has gone on to store format {}, but this program reads 1 to {}; upgrade it",
                       peer.status.formats.in_use, formats_.newest);
  }
  return {};
}

void ReplicaGroup::look_for_former_group() {
  if (!awaits_former_group()) return;
  std::vector<FormerGroup> seen;
  for (const Peer& peer : peers_) {
    if (peer.status.former) seen.push_back(*peer.status.former);
  }
  const auto remembers_it = [](const Peer& peer) { return peer.status.your_write_counter > 0; };
  const bool was_this_group = former()->members.empty() && std::ranges::any_of(peers_, remembers_it);
  if (was_this_group || holds_former_streams(*former(), seen)) stop_awaiting_former_group();
}

void ReplicaGroup::stop_awaiting_former_group() {
  standing_.provenance->former->awaited = false;
  standing_changed_ = true;
  heartbeat_at_ = 0;
  for (Peer& peer : peers_) peer.alive_at = polled_at_;
}

std::string ReplicaGroup::why_disk_waits() const {
  if (is_guess(condition_.old_retention) && !may_keep_guessed_retention()) {
    return "the restored backup does not say how long its streams are kept, and a coordinator that is away "
           "may know; start the others, or take today's retention_s by `moehub declare-lost --accept-loss` "
           "with this coordinator's name";
  }
  if (!awaits_former_group()) return {};
  if (former()->members.empty()) {
    return "damage hides which group wrote the data folder, and no running coordinator remembers it; start "
           "the others, or go on with what is left by `moehub declare-lost --accept-loss` with this "
           "coordinator's name";
  }
  return fmt::format(
      "the data folder was written by a group of {} with other coordinators, and too few of that group's "
      "folders are here to hold every stream; start the others, or go on without them by `moehub "
      "declare-lost --accept-loss` with this coordinator's name",
      former()->members.size());
}

bool ReplicaGroup::meet_every_majority(MemberSet some_peers) const {
  return !is_majority(everyone() & ~some_peers);
}

void ReplicaGroup::finish_registration() {
  if (registration_.is_done()) return;
  registration_.finish();
  heartbeat_at_ = 0;
  for (Peer& peer : peers_) peer.alive_at = polled_at_;
}

void ReplicaGroup::review_witnesses() {
  if (registration_.has_outwaited_witnesses()) finish_registration();
  standing_changed_ |= registration_.review(current_, meet_every_majority(peers() & ~lost()));
}

void ReplicaGroup::compare_write_counter(NodeId node, uint64_t remembered) {
  standing_changed_ |= !registration_.may_tell(node);
  if (remembered <= registration_.meet(node)) return;
  // Stored with the suspicion, so that the next start is judged only by what happens from here on.
  standing_.write_counters[self_] = std::max(standing_.write_counters[self_], remembered);
  standing_changed_ = true;
  doubt_disk("the stream store is older than a peer remembers");
}

// A page misleads if the disk has been used without it, or the group has gone on without the disk.
void ReplicaGroup::doubt_disk(const char* why) {
  if (current_ && !(rests_on_proof_ && greeted_ != peers())) return;
  MOEHUB_PROBE("records.disk_behind");
  if (standing_.disk != DiskState::kBehind) spdlog::warn("{}; older streams wait for every peer", why);
  standing_.disk = DiskState::kBehind;
  standing_.boots = {boot_};
  standing_.provenance->proved = current_ = false;
  dates_.load(kNever);
  standing_changed_ = true;
  heartbeat_at_ = 0;
}

void ReplicaGroup::on_witness(Address worker, const WriteCounter& kept) {
  if (!registration_.has_heard(worker.node())) {
    compare_write_counter(worker.node(), kept.counter);
    if (kept.left_out) doubt_disk("a worker remembers that the group went on without this stream store");
  }
  if (registration_.hear(worker.node(), kept)) finish_registration();
  review_witnesses();
  // Its commits then store the former group's counter.
  if (awaits_former_group() || !registration_.may_tell(worker.node())) return;
  const WriteCounter told = news_for(worker.node());
  if (told.counter > kept.counter || (told.current && (kept.wants_answer || !kept.current)))
    transport_.send(worker, told);
}

WriteCounter ReplicaGroup::news_for(NodeId witness) const {
  // Peers hear the rest, and a worker writes each counter to its disk.
  const uint64_t first = std::max(counter_at_start_, counter_when_current_) + 1;
  return {.counter = has_every_witness() ? std::min(first, durable_counter_) : durable_counter_,
          .current = current_on_disk(),
          .wants_answer = !settled_,
          .sent_at = registration_.last_sent_at(witness)};
}

void ReplicaGroup::tell_witnesses() {
  for (const NodeId worker : registration_.workers()) {
    if (registration_.may_tell(worker)) transport_.send(Address::of(worker), news_for(worker));
  }
}

void ReplicaGroup::merge_lost_versions(Seat from, const std::vector<uint32_t>& versions) {
  for (Seat member = 0; member < size(); ++member) {
    uint32_t version = std::max(standing_.lost_versions[member], versions[member]);
    if (member == from || member == self_) version += version % 2;
    if (std::exchange(standing_.lost_versions[member], version) == version) continue;
    standing_changed_ = true;
    loss_accepted_by_.clear();
  }
}

void ReplicaGroup::on_link_down(Address peer) {
  if (peer.lane() != kControlLane) return;
  if (registration_.has_heard(peer.node())) {
    registration_.on_link_down(peer.node());
    review_witnesses();
  }
  const auto member = member_of(peer.node());
  if (!member || *member == self_) return;
  peers_[*member].heard_at = 0;
  alive_ &= ~only(*member);
}

Micros ReplicaGroup::poll(const Condition& condition) {
  if (!started_) return kNever;
  const Micros now = clock_.now();
  update_alive(now);
  const bool to_all =
      now >= heartbeat_at_ || time_.is_outdated() || condition.can_write != condition_.can_write;
  if (to_all) {
    heartbeat_at_ = next_beat(now, kHeartbeat);
    time_.update(live_peers());
  }
  if (time_.is_known()) dates_.on_time_known(wall());
  condition_ = condition;
  if (to_all) {
    update_longest_life();
    review_witnesses();
  }
  for (Seat member = 0; member < size(); ++member) {
    if (member != self_ && (to_all || peers_[member].owed_status)) send_status(member, now);
  }
  return heartbeat_at_;
}

void ReplicaGroup::update_alive(Micros now) {
  // Time that this process spent paused is not its peers' silence.
  const Micros paused = std::max<Micros>(0, now - std::exchange(polled_at_, now) - 2 * kHeartbeat);
  for (Seat member = 0; member < size(); ++member) {
    if (member == self_) continue;
    Peer& peer = peers_[member];
    if (peer.heard_at != 0) peer.heard_at = std::min(now, peer.heard_at + paused);
    if (now - peer.heard_at > kSilence) alive_ &= ~only(member);
    peer.alive_at = (alive_ & only(member)) != 0 ? now : peer.alive_at + paused;
  }
}

Micros ReplicaGroup::round_trip_to_majority() const {
  std::vector<Micros> round_trips{0};
  for (Seat member = 0; member < size(); ++member) {
    if ((live_peers() & only(member)) != 0) round_trips.push_back(peers_[member].round_trip);
  }
  std::ranges::sort(round_trips);
  return round_trips.size() < majority() ? 0 : round_trips[majority() - 1];
}

void ReplicaGroup::update_longest_life() {
  Micros life = condition_.life;
  for (const Peer& peer : peers_) life = std::max(life, peer.status.life);
  LongestLife& longest = standing_.provenance->longest_life;
  standing_changed_ |= longest.raise_to(life);
  if (live_peers() == peers() && time_.is_known()) standing_changed_ |= longest.lower_to(life, wall());
}

void ReplicaGroup::send_status(Seat to, Micros now) {
  Peer& peer = peers_[to];
  peer.owed_status = false;
  const bool greeted = (greeted_ & only(to)) != 0;
  // Or after a restart the peers would seem to have known this disk before its damage.
  const bool is_nameless = awaits_former_group() && former()->members.empty();
  const bool tells_counter = greeted && !is_nameless && registration_.may_tell(node(to));
  transport_.send(Address::of(node(to)),
                  MemberStatus{.members = standing_.members,
                               .boot = boot_,
                               .session = peer.session,
                               .echo = peer.status.session,
                               .hears_you = peer.heard_at != 0 && now - peer.heard_at <= kSilence,
                               .write_counter = tells_counter ? durable_counter_ : 0,
                               .your_write_counter = standing_.write_counters[to],
                               .disk_intact = greeted && standing_.disk == DiskState::kIntact,
                               .clock = time_.reading_for(to),
                               .can_write = condition_.can_write && registration_.is_done(),
                               .disk_low = condition_.disk_low,
                               .lost_versions = standing_.lost_versions,
                               .loss_accepted_by = loss_accepted_by_,
                               .former = former(),
                               .head = condition_.head,
                               .old_retention = condition_.old_retention,
                               .life = condition_.life,
                               .formats = formats_,
                               .disk_seems_intact = standing_.disk == DiskState::kIntact,
                               .restored = is_restored(),
                               .tenure = tenure_,
                               .unregistered = !registration_.is_done(),
                               .your_saved_counter = peer.saved_counter});
}

void ReplicaGroup::send_scratch(MemberSet to, MessageKind kind) {
  for (Seat member = 0; member < size(); ++member) {
    if ((to & live_peers() & only(member)) == 0) continue;
    std::memcpy(scratch_.data(), &peers_[member].status.session, sizeof(uint64_t));
    transport_.send_bytes(Address::of(node(member)), kind, scratch_);
  }
}

MemberSet ReplicaGroup::absent() const {
  return select(
      [&](Seat member) { return member != self_ && polled_at_ - peers_[member].alive_at >= kAbsence; });
}

MemberSet ReplicaGroup::lost() const {
  return select([&](Seat member) { return standing_.lost_versions[member] % 2 == 1; });
}

Result<> ReplicaGroup::declare_lost(NodeId node, bool accept_loss) {
  const auto member = member_of(node);
  if (!member) return fail("it is not a coordinator of this group");
  if (*member == self_ && !why_disk_waits().empty()) {
    if (!accept_loss) return fail(why_disk_waits());
    guess_accepted_ = true;
    if (awaits_former_group()) stop_awaiting_former_group();
    return {};
  }
  if ((alive_ & only(*member)) != 0) return fail("it is running; stop it before declaring it lost");
  if (!has_majority()) return fail("this coordinator cannot reach a majority");
  if (!accept_loss && !is_majority(alive_ & intact())) {
    return fail(
        "too few of the running coordinators have intact disks, so its disk may hold the only copy of "
        "delivered tokens; start it, or give those up for good with --accept-loss");
  }
  standing_.lost_versions[*member] |= 1;
  if (accept_loss) loss_accepted_by_ = boots();
  standing_changed_ = true;
  heartbeat_at_ = 0;
  return {};
}

MemberSet ReplicaGroup::intact() const {
  return select([&](Seat member) {
    return member == self_ ? standing_.disk == DiskState::kIntact : peers_[member].status.disk_intact;
  });
}

// Its member forgot them before it started, and so before it met this one.
Micros ReplicaGroup::bound_on_forgotten_walls() const {
  return (alive_ & ~intact()) == 0 ? 0 : time_.fastest_wall_at(met_at_);
}

// If a lost member had saved anything since, one of these boots would have taken part, and know it to be
// back.
bool ReplicaGroup::is_loss_accepted_by(MemberSet members) const {
  const auto names_them = [&](const std::vector<uint64_t>& boots) {
    return boots.size() == size() &&
           (members & select([&](Seat member) { return boots[member] != peers_[member].status.boot; })) == 0;
  };
  return names_them(loss_accepted_by_) || std::ranges::any_of(peers_, [&](const Peer& peer) {
           return peer.status.lost_versions == standing_.lost_versions &&
                  names_them(peer.status.loss_accepted_by);
         });
}

bool ReplicaGroup::has_majority() const {
  if (awaits_former_group()) return false;
  return is_majority(alive_ & select([&](Seat member) {
                       return member == self_ ? condition_.can_write : peers_[member].status.can_write;
                     }));
}

bool ReplicaGroup::has_every_witness() const {
  const MemberSet writing = select([&](Seat member) { return peers_[member].status.can_write; });
  return size() > 1 && (live_peers() & writing) == peers();
}

bool ReplicaGroup::disk_low() const {
  const MemberSet low = alive_ & select([&](Seat member) { return peers_[member].status.disk_low; });
  return condition_.disk_low || (low != 0 && !is_majority(alive_ & ~low));
}

std::vector<uint64_t> ReplicaGroup::boots() const {
  std::vector<uint64_t> boots;
  boots.reserve(size());
  for (const Peer& peer : peers_) boots.push_back(peer.status.boot);
  return boots;
}

uint64_t ReplicaGroup::boots_mark() const {
  uint64_t mark = 0;
  for (const Peer& peer : peers_) mark += peer.status.boot;
  return mark;
}

void ReplicaGroup::begin_restore() {
  for (Standing* standing : {&standing_, &former_standing_}) {
    standing->provenance->restored = true;
    standing->provenance->proved = false;
  }
  standing_changed_ = true;
}

void ReplicaGroup::end_restore() {
  standing_.provenance->restored = false;
  standing_changed_ = true;
  heartbeat_at_ = 0;
}

void ReplicaGroup::become_current(MemberSet read) {
  rests_on_proof_ = is_proved() && (read | lost()) != everyone();
  if (rests_on_proof_) MOEHUB_PROBE("records.current_by_proof");
  settled_ = current_ = standing_changed_ = standing_.provenance->proved = true;
  if (read == everyone()) dates_.drop_earlier();
  // Past whatever a node that is away remembers of an earlier disk, which says nothing against this one.
  uint64_t& counter = standing_.write_counters[self_];
  counter_when_current_ = counter = std::max<uint64_t>(counter + kCounterLeap, std::max<Micros>(0, wall()));
  recovered_ |= std::exchange(standing_.disk, DiskState::kIntact) != DiskState::kIntact;
  heartbeat_at_ = 0;
  standing_.boots.clear();
  review_witnesses();
  // No peer's disk can pass for a new one from now on, even if its counter has not been heard yet.
  for (Seat member = 0; member < size(); ++member) {
    if (member != self_)
      standing_.write_counters[member] = std::max<uint64_t>(standing_.write_counters[member], 1);
  }
}

Trust ReplicaGroup::trust_for(const RecordOrigin& origin) const {
  if (current_) return Trust::kFull;
  // However new a follow-up is, this disk may have forgotten that its sources were erased.
  if (!origin.request.sources.empty() && !remembers_every_stream()) return Trust::kNone;
  const auto saw_it_made = [&](uint64_t boot) { return std::ranges::count(origin.boots, boot) > 0; };
  const bool may_be_older = origin.keyed && !origin.boots_came_first;
  if (saw_it_made(boot_) && !may_be_older) return Trust::kFull;
  if (!settled_) return Trust::kNone;
  // A repeated key makes a record that looks new, although this disk may have forgotten that it ended.
  // Empty disks may be a new group's, but the absent member may also have been restored, or have run alone.
  if (may_be_older && standing_.disk != DiskState::kIntact) return Trust::kNone;
  const bool kept = standing_.disk == DiskState::kIntact || std::ranges::any_of(standing_.boots, saw_it_made);
  return kept ? Trust::kSaves : Trust::kNone;
}

const Standing& ReplicaGroup::begin_commit(HostPage& page) {
  committing_counter_ = ++standing_.write_counters[self_];
  standing_changed_ = false;
  standing_.provenance->date_bound_wall = dates_.begin_commit();
  registration_.begin_commit();
  const Standing& stored = awaits_former_group() ? former_standing_ : standing_;
  for (Seat member = 0; member < size() && !awaits_former_group(); ++member)
    peers_[member].counter_in_commit = standing_.write_counters[member];
  // The last process may have died between a sync and its note.
  if (page.writing == durable_counter_) page.reported = page.writing;
  page.writing = own_write_counter(stored);
  return stored;
}

void ReplicaGroup::end_commit(HostPage& page) {
  page.reported = page.writing;
  const bool was_current = current_on_disk();
  durable_counter_ = committing_counter_;
  dates_.end_commit();
  registration_.end_commit();
  for (Peer& peer : peers_) {
    peer.saved_counter = peer.counter_in_commit;
    peer.owed_status |= !registration_.is_done() || peer.status.unregistered;
  }
  // At once, since this start or the next needs their word.
  if (!registration_.is_done() || (!was_current && current_on_disk())) tell_witnesses();
}

}  // namespace moehub
