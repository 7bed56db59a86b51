#include "streams/replica.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/probe.h"
#include "protocol/closure.h"
#include "streams/erasure/eraser.h"
#include "streams/erasure/erasure_log.h"
#include "streams/erasure/follow_up_finder.h"
#include "streams/ledger/census_rows.h"
#include "streams/ledger/ledger_exchange.h"
#include "streams/ledger/usage.h"
#include "streams/replication/damage_watch.h"
#include "streams/replication/exchange.h"
#include "streams/replication/key_finder.h"
#include "streams/replication/quorum.h"
#include "streams/replication/voucher.h"

namespace moehub {
namespace {

constexpr Micros kClockJitter = 100 * kMillisecond;
constexpr const char* kAwaitsOtherGroups =
    "it has been restored, and needs the erasures of every other group in its cluster file; start their "
    "coordinators, even with empty folders";
constexpr const char* kOutlived =
    "its data folder is from before its group was removed or forgotten, and may have missed erasures; "
    "stop it and empty that folder";

}  // namespace

// Joins the parts together. All are made anew when the replica starts again on a salvaged store.
class Replica::Parts final : private RecordTable::Observer {
 public:
  Parts(const ReplicaOptions& options, const Clock& clock, Transport& transport, Store& store,
        RecordListener& listener, uint64_t seed)
      : group(options.members, options.max_clock_skew, clock, transport, seed),
        table(group, store, clock, *this, options),
        ledger(group, table.ledger(), clock, options.open_timeout),
        usage(group, table, ledger, clock, options),
        repair(group, table, ledger, clock, options.group),
        exchange(group, table, ledger, repair, clock, options.save_period),
        leases(clock, [this](const HeldStream& stream) { return how_far_erased(stream) != Erased::kNo; }),
        eraser(group, table, leases, clock, options),
        key_finder(group, table, eraser, clock, options),
        follow_up_finder(group, table, clock, options.open_timeout),
        denials(options.longest_delay, options.max_clock_skew, clock, group.time()),
        opener(group, table, exchange, denials, clock, listener, options.open_timeout),
        voucher(group, table, opener, denials, options),
        clock_(clock),
        store_(store),
        life_(later_by(options.longest_deadline, options.retention)) {}

  Record* find_running(const StreamId& id) {
    Record* record = table.find(id);
    if (record == nullptr || record->watch != WatchState::kOpened) return nullptr;
    return record->ended() || record->dropped ? nullptr : record;
  }

  bool is_erased(const StreamId& id) const {
    const std::optional<Erasure> erasure = table.erasure_of(id);
    return erasure && erasure->cause == Erasure::Cause::kErased;
  }

  Erased how_far_erased(const HeldStream& stream) const {
    const auto& [id, owner, created_wall, sources] = stream;
    // A member whose time lags may still have the erasure of the key's earlier stream.
    const std::optional<Erasure> erasure = table.erasure_of(id);
    const bool is_later = erasure && created_wall != kNever && created_wall >= erasure->lapses_wall;
    if (is_erased(id) && !is_later)
      return table.has_saved_erasure_of(id) ? Erased::kOnDisk : Erased::kPerhaps;
    const Erased unseen = table.holds(id)
                              ? Erased::kNo
                              : table.erasures().how_far_erased_unseen(id, owner, created_wall, sources);
    const bool may_have_forgotten =
        group.disk() == DiskState::kBehind && created_wall < group.wall() - group.time().time_seen_to_pass();
    return unseen == Erased::kNo && may_have_forgotten ? Erased::kPerhaps : unseen;
  }

  RecordView view_of(const Record& record) const {
    const RecordProgress& progress = record.progress;
    const NodeId driver = progress.driver == 0 ? 0 : group.node(progress.driver % (1 << kMemberBits));
    const bool lacking = record.lacks_cancelled_tokens();
    return {record.id,
            record.origin.request,
            std::span(progress.tokens).first(progress.saved),
            progress.ending,
            progress.driver,
            driver,
            record.active_at,
            record.dropped,
            (progress.wanted != Finish::kNone && !record.sealed() && !lacking) ||
                (record.diverged && !record.ended()),
            lacking};
  }

  // No peer counts as alive before its status has passed here, so a later group gets nothing of this store.
  bool is_from_a_later_group(const Envelope& envelope) {
    MemberStatus status;
    if (!envelope.read(status) || !table.ready()) return false;
    const Tenure own = group.is_restored() ? Tenure{} : tenure_of_store(table.ledger());
    group.set_tenure(own);
    const std::optional<Seat> from = group.member_of(envelope.from.node());
    if (!from || !own.was_followed_by(status.tenure)) return false;
    // A live peer may only have its rows sooner.
    return (group.alive() & only(*from)) == 0 || group.boots()[*from] != status.boot;
  }

  void on_message(const Envelope& envelope) {
    if (is_outlived || is_from_a_later_group(envelope)) {
      is_outlived |= !group.has_majority();
      return;
    }
    if (MemberStatus status; envelope.read(status) && status.old_retention && table.ready() &&
                             group.member_of(envelope.from.node()) &&
                             !table.reconcile(*status.old_retention)) {
      return;
    }
    const auto incoming = group.receive(envelope);
    if (!incoming) return;
    const auto& [from, message] = *incoming;
    // A report or a ballot would give a backup's copy the times of its retry.
    if (!group.is_restored()) exchange.on_message(from, message);
    repair.on_message(from, message);
    ledger.on_message(from, message);
    usage.on_message(from, message);
    eraser.on_message(from, message);
    key_finder.on_message(from, message);
    follow_up_finder.on_message(from, message);
    voucher.on_message(from, message);
    opener.on_message(from, message);
  }

  Micros poll() {
    store_.poll();
    const bool can_write = table.ready() && table.error().empty();
    Micros next = group.poll({can_write, store_.low_on_space(), table.head(), table.old_retention(), life_});
    log_opening();
    exchange.retry();
    next = std::min(next, key_finder.poll());
    next = std::min(next, follow_up_finder.poll());
    opener.poll();
    next = std::min(next, eraser.poll());
    next = std::min(next, usage.poll());
    exchange.charger().flush();
    next = std::min(next, ledger.poll(table.ready()));
    next = std::min(next, table.poll());
    next = std::min(next, exchange.flush());
    if (table.ready()) next = std::min(next, repair.poll());
    next = std::min({next, store_.due_at(), opener.due_at(), exchange.retry_at()});
    return exchange.has_news() || exchange.charger().needs_flush() ? clock_.now() : next;
  }

  ReplicaGroup group;
  RecordTable table;
  LedgerExchange ledger;
  Usage usage;
  Repair repair;
  ReportExchange exchange;
  ReaderLeases leases;
  Eraser eraser;
  KeyFinder key_finder;
  FollowUpFinder follow_up_finder;
  Denials denials;
  Opener opener;
  Voucher voucher;
  bool is_outlived = false;

 private:
  // A backup may be from while the group was closed. A closing is not logged, since it could reach a later
  // group with the same names, and `moehub group remove` repeats it.
  void log_opening() {
    const uint64_t change = table.ledger().last_change(RowKind::kClosure);
    if (std::exchange(closure_change_, change) == change) return;
    const std::optional<LedgerRow> row = table.ledger().find({RowKind::kClosure});
    if (row && row->version > 0 && row->value == Bytes{static_cast<uint8_t>(ClosureState::kOpen)})
      log_ledger_row(*row);
  }

  void on_record_changed(Record& record) override {
    opener.on_record_changed(record);
    exchange.announce(record);
    exchange.review(record);
  }

  void on_record_durable(Record& record, const DiskReport& report) override {
    exchange.on_durable(record, report);
  }

  bool keeps_out(const RecordCopy& copy) override { return key_finder.keeps_out(copy); }

  const Clock& clock_;
  Store& store_;
  const Micros life_;
  uint64_t closure_change_ = 0;
};

Replica::Replica(const ReplicaOptions& options, const Clock& clock, Transport& transport, Store& store,
                 RecordListener& listener, uint64_t seed)
    : options_(options),
      clock_(clock),
      transport_(transport),
      store_(store),
      listener_(listener),
      parts_(std::make_unique<Parts>(options, clock, transport, store, listener, seed)) {}

Replica::~Replica() = default;

void Replica::create(const StreamId& id, Request request, bool may_exist, KeyMark key,
                     std::optional<uint64_t> boots_mark, Micros sent_wall, bool may_differ,
                     Micros copies_from_wall) {
  // wall() can fall back as far as this, and a later cut-off or denial must still come after the request.
  if (const Micros reached = parts_->group.majority_wall(); reached != 0)
    request.created_wall -= std::max<Micros>(0, wall() - reached);
  const Micros retention = std::min(request.retention, options_.retention);
  RecordOrigin origin{.request = std::move(request), .keyed = may_exist, .retention = retention, .key = key};
  parts_->opener.create(id, {std::move(origin), boots_mark, sent_wall, may_differ, copies_from_wall});
}

void Replica::open(const StreamId& id, bool for_client) { parts_->opener.open(id, for_client); }

bool Replica::is_late(const StreamId& id, Micros sent_wall) const {
  const Micros now = wall();
  return sent_wall < std::max({now - options_.longest_delay, parts_->denials.wall_of(id),
                               parts_->table.pledges().keeps_out_before(id)}) ||
         sent_wall > now + kClockJitter;
}

bool Replica::was_denied_since(const StreamId& id, OwnerId owner, Micros sent_wall) const {
  return sent_wall < parts_->table.pledges().denied_before(id, owner);
}

void Replica::close(const StreamId& id) { parts_->opener.close(id); }

std::optional<std::vector<uint64_t>> Replica::kept_models() const { return parts_->table.kept_models(); }

bool Replica::holds(const StreamId& id) const { return parts_->table.holds(id); }

std::optional<Micros> Replica::created_wall_of(const StreamId& id) const {
  const std::optional<EndedEntry> entry = parts_->table.entry_held(id);
  return entry && holds(id) ? std::optional(entry->created_wall) : std::nullopt;
}

Micros Replica::expires_wall_of(const StreamId& id) const {
  const std::optional<EndedEntry> entry = parts_->table.entry_held(id);
  return entry ? entry->expires_wall : 0;
}

bool Replica::is_erased(const StreamId& id) const { return parts_->is_erased(id); }

Erased Replica::how_far_erased(const StreamId& id, OwnerId owner, Micros created_wall) const {
  return parts_->how_far_erased({id, owner, created_wall});
}

Erased Replica::answer_lane_about(const StreamId& id, OwnerId owner, Micros created_wall,
                                  std::vector<StreamId> sources) {
  const HeldStream stream{id, owner, created_wall, std::move(sources)};
  const Erased erased = parts_->how_far_erased(stream);
  if (erased == Erased::kNo) parts_->leases.grant(stream);
  return erased;
}

bool Replica::is_gone(const StreamId& id, OwnerId owner) const {
  const RecordTable& table = parts_->table;
  const Erasure* unseen = table.erasures().find({id, owner, 0, Erasure::Cause::kErasedUnseen});
  return table.erasure_of(id) || (unseen != nullptr && !table.time().has_passed(unseen->before_wall));
}

std::optional<RecordView> Replica::view(const StreamId& id) const {
  const Record* record = parts_->table.find(id);
  if (record == nullptr || record->watch != WatchState::kOpened) return std::nullopt;
  return parts_->view_of(*record);
}

uint64_t Replica::claim(const StreamId& id, uint64_t above) {
  Record* record = parts_->find_running(id);
  return record == nullptr ? 0 : parts_->exchange.claim(*record, above);
}

void Replica::append(const StreamId& id, uint32_t index, Token token, Finish finish) {
  if (Record* record = parts_->find_running(id)) parts_->exchange.append(*record, index, token, finish);
}

void Replica::expect(std::span<const TokenMade> tokens) { parts_->table.prefetch_for(tokens); }

void Replica::end(const StreamId& id, Finish reason) {
  MOEHUB_CHECK(reason >= Finish::kCancelled);
  Record* record = parts_->find_running(id);
  if (record == nullptr || record->calling != Finish::kNone) return;
  record->calling = reason;
  parts_->exchange.review(*record);
}

void Replica::find_keyed(KeyQuery query, FindDone done) {
  parts_->key_finder.find(std::move(query), std::move(done));
}

std::optional<KeysHeld> Replica::keys_held() const {
  return parts_->repair.is_in_step() ? parts_->key_finder.keys_held() : std::nullopt;
}

void Replica::erase(OwnerId owner, const StreamId& id, EraseDone done, Micros valid_until_wall) {
  parts_->eraser.erase_stream(owner, id, valid_until_wall, std::move(done));
}

Micros Replica::end_of_validity_for(const StreamId& id) const {
  return later_by(std::max(wall(), created_wall_of(id).value_or(0)), options_.erasure_margin());
}

void Replica::erase_before(OwnerId owner, Micros cut_off_wall, EraseDone done) {
  if (cut_off_wall == 0) return parts_->eraser.fix_cut_off(owner, std::move(done));
  parts_->eraser.erase_before(owner, cut_off_wall, std::move(done));
}

Result<std::optional<DeleteTicket>> Replica::ticket_for(OwnerId owner, const StreamId& id, GroupId home) {
  RecordTable& table = parts_->table;
  const Erasure unseen{id, owner, 0, Erasure::Cause::kErasedUnseen};
  // Anyone may send DELETEs without end, and each ticket leaves rows.
  if (are_follow_ups_erased(owner, id)) return std::nullopt;
  if (!holds(id) && !is_erased(id) && !table.erasures().has_room_for(unseen)) return fail(kTooManyUnseen);
  const Micros lapses_wall = later_by(parts_->group.last_expiry_wall(), options_.erasure_margin());
  return DeleteTicket{id, owner, parts_->group.random(), home,
                      std::max(lapses_wall, table.bars().forgotten_before())};
}

Bars* Replica::bars() { return parts_->table.ready() ? &parts_->table.bars() : nullptr; }

const ErasureIndex* Replica::erasures() const {
  return parts_->table.ready() ? &parts_->table.erasures().stored() : nullptr;
}

void Replica::adopt(const Erasure& erasure) { parts_->table.erase(erasure); }

CopyMarks* Replica::copy_marks() { return parts_->table.ready() ? &parts_->table.copy_marks() : nullptr; }

bool Replica::was_cut_off(OwnerId owner, Micros copies_from_wall, Micros age) const {
  return copies_from_wall != 0 &&
         parts_->table.pledges().is_overtaken(
             {.sent_wall = wall() - age, .owner = owner, .copies_from_wall = copies_from_wall});
}

bool Replica::may_outwait_erasures(Micros age) const {
  return age > later_by(options_.longest_deadline, options_.retention);
}

bool Replica::are_follow_ups_erased(OwnerId owner, const StreamId& source) const {
  const Erasure* erasure = parts_->table.erasures().find({source, owner, 0, Erasure::Cause::kErasedUnseen});
  return erasure != nullptr && !parts_->table.time().has_passed(erasure->end_of_follow_ups());
}

bool Replica::is_copied(OwnerId owner, const StreamId& source) const {
  return parts_->table.index().follow_ups().is_copied(owner, source);
}

void Replica::find_follow_ups(FollowUpQuery query, FollowUpsDone done) {
  parts_->follow_up_finder.find(std::move(query), std::move(done));
}

void Replica::erase_follow_ups(OwnerId owner, std::vector<StreamId> sources, EraseDone done,
                               Micros covers_before_wall) {
  MOEHUB_CHECK(!sources.empty());
  parts_->eraser.erase_follow_ups(owner, std::move(sources), covers_before_wall, std::move(done));
}

void Replica::deny(OwnerId owner, const StreamId& id, EraseDone done, bool lacked_by_all) {
  if (lacked_by_all) return parts_->eraser.deny_lacked_by_all(owner, id, std::move(done));
  parts_->eraser.deny(owner, id, std::move(done));
}

uint64_t Replica::ask_if_running(const StreamId& id) {
  Record* record = parts_->find_running(id);
  MOEHUB_CHECK(record != nullptr);
  return parts_->exchange.ask_if_running(*record);
}

bool Replica::was_running_at(const StreamId& id, uint64_t question) const {
  const Record* record = parts_->find_running(id);
  return record != nullptr && is_running_on_majority(*record, parts_->group, question);
}

uint32_t Replica::longest_copy(const StreamId& id, uint64_t question) const {
  const Record* record = parts_->find_running(id);
  if (record == nullptr) return 0;
  uint32_t longest = record->length();
  for (Seat member = 0; member < kMaxMembers; ++member) {
    if (record->running_as_of[member] >= question)
      longest = std::max(longest, record->running_length[member]);
  }
  return longest;
}

void Replica::for_each_unfinished(const std::function<void(const RecordView&)>& visit) const {
  if (!parts_->group.settled()) return;
  for (const auto& [id, record] : parts_->table.in_memory()) {
    if (!record->ended() && !parts_->table.is_expired(*record)) visit(parts_->view_of(*record));
  }
}

std::vector<std::pair<OwnerId, StreamId>> Replica::some_streams(size_t most) const {
  const StreamIndex& index = parts_->table.index();
  std::vector<std::pair<OwnerId, StreamId>> streams;
  for (const OwnerId owner : index.owners()) {
    for (auto id = index.first_of(owner, {}); id && streams.size() < most; id = index.first_of(owner, *id)) {
      if (holds(*id)) streams.emplace_back(owner, *id);
    }
  }
  return streams;
}

LedgerExchange& Replica::ledger() { return parts_->ledger; }

Usage& Replica::usage() { return parts_->usage; }

bool Replica::has_room_for(OwnerId owner) const { return parts_->table.budget().has_room_for(owner); }

Micros Replica::wall() const { return parts_->group.wall(); }

std::optional<Micros> Replica::known_wall() const {
  const Micros now = wall();
  return parts_->group.time().is_known() ? std::optional(now) : std::nullopt;
}

bool Replica::has_passed(Micros wall_time) const {
  const GroupClock& time = parts_->group.time();
  const Micros reached =
      std::max(time.witnessed_wall(), time.is_known() ? 0 : time.wall_that_a_majority_shows());
  return reached != 0 && reached >= wall_time;
}

uint64_t Replica::boots_mark() const { return parts_->group.boots_mark(); }

bool Replica::is_alive(NodeId member) const {
  const auto index = parts_->group.member_of(member);
  return index && (parts_->group.alive() & only(*index)) != 0;
}

// A lone member's damage may hide which group wrote its disk.
bool Replica::may_leave_disks_out() const {
  return parts_->group.awaits_former_group() || parts_->group.size() == 1;
}

ReplicaHealth Replica::health() const {
  const ReplicaGroup& group = parts_->group;
  const RecordTable& table = parts_->table;
  ReplicaHealth health{.has_majority = group.has_majority(),
                       .catching_up = parts_->repair.catching_up(),
                       .current = group.current_on_disk() && table.damage().empty(),
                       .disk_suspect = table.ready() && group.disk() != DiskState::kIntact,
                       .disk_new = table.ready() && group.disk() == DiskState::kEmpty,
                       .recovered = group.has_recovered(),
                       .disk_low = group.disk_low(),
                       .memory_full = table.budget().is_full(),
                       .clock_far_off = group.time().own_is_far_off(),
                       .time_unknown = !group.time().is_known() && !group.time().is_being_read_again(),
                       .store_error = table.error().empty() ? group.why_disk_waits() : table.error(),
                       .damaged_wall = damaged_wall_,
                       .records_in_memory = table.in_memory().size(),
                       .finished_records = table.ended_count(),
                       .commits = table.committer().commits(),
                       .commit_us = static_cast<uint64_t>(table.committer().commit_time()),
                       .format = group.format()};
  if (health.store_error.empty()) health.store_error = group.why_program_is_too_old();
  if (health.store_error.empty()) health.store_error = parts_->repair.why_restore_waits();
  if (health.store_error.empty() && awaits_other_groups(group, parts_->table))
    health.store_error = kAwaitsOtherGroups;
  if (parts_->is_outlived) health.store_error = kOutlived;
  if (!health.current) health.damage = damage_;
  for (Seat member = 0; member < group.size(); ++member) {
    if ((group.alive() & only(member)) == 0) health.absent.push_back(group.node(member));
    if ((group.lost() & only(member)) != 0) health.lost.push_back(group.node(member));
  }
  return health;
}

Result<> Replica::declare_lost(NodeId member, bool accept_loss) {
  if (!damage_watch_ || member != transport_.self().node())
    return parts_->group.declare_lost(member, accept_loss);
  damage_watch_->accept_loss();
  return {};
}

void Replica::on_message(const Envelope& envelope) {
  if (MemberStatus status; damage_watch_ && envelope.read(status))
    damage_watch_->hear(envelope.from.node(), status, clock_.now());
  parts_->on_message(envelope);
}

void Replica::on_link_down(Address peer) { parts_->group.on_link_down(peer); }

Micros Replica::poll() {
  const Micros next = parts_->poll();
  const std::string& damage = parts_->table.damage();
  if (damage.empty()) {
    if (damage_watch_) spdlog::info("the stream store can be read again, and is whole");
    damage_watch_.reset();
    return next;
  }
  if (!damage_watch_ || damage != damage_) {
    MOEHUB_PROBE("records.damage_found");
    damage_watch_ = std::make_unique<DamageWatch>(options_.members, store_.damage_may_pass(), clock_.now());
    damage_ = damage;
    damaged_wall_ = clock_.wall();
    spdlog::error("{}; {}", damage_, damage_watch_->outlook());
  }
  if (!damage_watch_->may_salvage(clock_.now())) return next;
  restart_on_salvaged_store();
  return clock_.now();
}

// To its peers and to itself, this is a member that has started again on an older disk.
void Replica::restart_on_salvaged_store() {
  damage_watch_.reset();
  parts_->eraser.fail_all();
  parts_->key_finder.fail_all();
  parts_->follow_up_finder.fail_all();
  parts_->ledger.fail_all();
  parts_->usage.fail_all();
  store_.salvage();
  parts_ = std::make_unique<Parts>(options_, clock_, transport_, store_, listener_, parts_->group.random());
  listener_.on_restarted();
}

}  // namespace moehub
