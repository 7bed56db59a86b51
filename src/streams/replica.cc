#include "streams/replica.h"

#include <algorithm>
#include <map>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/probe.h"
#include "streams/denials.h"
#include "streams/eraser.h"
#include "streams/exchange.h"
#include "streams/follow_up_finder.h"
#include "streams/key_finder.h"
#include "streams/ledger_exchange.h"
#include "streams/quorum.h"
#include "streams/usage.h"

namespace moehub {
namespace {

constexpr Micros kOpenRetry = 40 * kMillisecond;
constexpr Micros kClockJitter = 100 * kMillisecond;

}  // namespace

// Joins the parts together, and takes each watched record from open() or create() to its first event.
class Replica::Parts final : private RecordTable::Observer {
 public:
  Parts(const ReplicaOptions& options, const Clock& clock, Transport& transport, Store& store,
        RecordListener& listener, uint64_t seed)
      : group(options.members, options.max_clock_skew, clock, transport, seed),
        table(group, store, clock, *this, options),
        ledger(group, table.ledger(), clock, options.open_timeout),
        usage(group, table, ledger, clock, options),
        repair(group, table, ledger, clock),
        exchange(group, table, repair, clock, options.save_period),
        eraser(group, table, clock, options.open_timeout),
        key_finder(group, table, clock, options.open_timeout),
        follow_up_finder(group, table, clock, options.open_timeout),
        denials(options.longest_delay, options.max_clock_skew, clock, group.time()),
        clock_(clock),
        store_(store),
        listener_(listener),
        open_timeout_(options.open_timeout),
        oldest_date_(options.max_clock_skew + options.open_timeout),
        life_(later_by(options.longest_deadline, options.retention)) {}

  void watch(const StreamId& id, std::optional<RecordOrigin> to_create, bool for_client,
             std::optional<uint64_t> boots_mark = {}, Micros sent_wall = kNever, bool may_differ = false) {
    Record* record = table.find(id);
    if (record != nullptr && record->watch == WatchState::kOpened) return;
    const auto [place, added] = openings_.try_emplace(id);
    Opening& opening = place->second;
    if (!added && (!to_create || opening.creating)) return;
    opening = {.number = ++questions_,
               .fail_at = clock_.now() + open_timeout_,
               .creating = to_create.has_value(),
               .for_client = for_client,
               .to_create = std::move(to_create),
               .boots_mark = boots_mark,
               .sent_wall = sent_wall,
               .may_differ = may_differ};
    advance_at_ = 0;
  }

  void close(const StreamId& id) {
    openings_.erase(id);
    if (Record* record = table.find(id)) {
      record->watch = WatchState::kNone;
      record->calling = Finish::kNone;
      table.release(*record);
    }
  }

  Record* find_running(const StreamId& id) {
    Record* record = table.find(id);
    if (record == nullptr || record->watch != WatchState::kOpened) return nullptr;
    return record->ended() || record->dropped ? nullptr : record;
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
            progress.wanted != Finish::kNone && !record.sealed() && !lacking,
            lacking};
  }

  void on_message(const Envelope& envelope) {
    if (MemberStatus status; envelope.read(status) && status.old_retention && table.ready() &&
                             group.member_of(envelope.from.node()) &&
                             !table.reconcile(*status.old_retention)) {
      return;
    }
    const auto incoming = group.receive(envelope);
    if (!incoming) return;
    exchange.on_message(incoming->from, incoming->envelope);
    repair.on_message(incoming->from, incoming->envelope);
    ledger.on_message(incoming->from, incoming->envelope);
    usage.on_message(incoming->from, incoming->envelope);
    eraser.on_message(incoming->from, incoming->envelope);
    key_finder.on_message(incoming->from, incoming->envelope);
    follow_up_finder.on_message(incoming->from, incoming->envelope);
    incoming->envelope.handle<AskIfKept>([&](AskIfKept& ask) { answer(incoming->from, std::move(ask)); });
    incoming->envelope.handle<AskRecords>(
        [&](const AskRecords& asks) { say_what_is_lacked(incoming->from, asks); });
    incoming->envelope.handle<StillKept>([&](const StillKept& kept) {
      const auto found = openings_.find(kept.question.id);
      if (found == openings_.end() || found->second.number != kept.question.number) return;
      found->second.keeping |= only(incoming->from);
      if (Record* record = table.find(kept.question.id)) exchange.announce(*record);
    });
    incoming->envelope.handle<RecordsLacked>([&](const RecordsLacked& lacked) {
      for (const RecordQuestion& question : lacked.questions) {
        const auto found = openings_.find(question.id);
        if (found == openings_.end() || found->second.number != question.number) continue;
        Opening& opening = found->second;
        if (opening.creating && question.created_wall != 0) {
          date_no_earlier(opening, question.created_wall);
          if (question.created_wall < opening.to_create->request.created_wall) continue;
        }
        const bool awaited = opening.creating && !may_create(opening);
        opening.lacking |= only(incoming->from);
        if (question.erased) opening.erasing |= only(incoming->from);
        if (lacked.current) opening.surely_lacking |= only(incoming->from);
        if (awaited && may_create(opening)) opening.retry_at = 0;
        advance_at_ = 0;
      }
    });
  }

  Micros poll() {
    store_.poll();
    const bool can_write = table.ready() && table.error().empty();
    Micros next = group.poll({can_write, store_.low_on_space(), table.head(), table.old_retention(), life_});
    exchange.retry();
    next = std::min(next, key_finder.poll());
    next = std::min(next, follow_up_finder.poll());
    advance_openings();
    tell_listener();
    next = std::min(next, eraser.poll());
    next = std::min(next, usage.poll());
    next = std::min(next, ledger.poll(table.ready()));
    next = std::min(next, table.poll());
    next = std::min(next, exchange.flush());
    if (table.ready()) next = std::min(next, repair.poll());
    next = std::min({next, store_.due_at(), advance_at_, exchange.retry_at()});
    return exchange.has_news() ? clock_.now() : next;
  }

  ReplicaGroup group;
  RecordTable table;
  LedgerExchange ledger;
  Usage usage;
  Repair repair;
  ReportExchange exchange;
  Eraser eraser;
  KeyFinder key_finder;
  FollowUpFinder follow_up_finder;
  // When this member said that there is no such stream. What is still on its way must not make that untrue.
  Denials denials;

 private:
  struct Opening {
    uint32_t number = 0;
    Micros fail_at = 0;
    Micros retry_at = 0;
    bool creating = false;
    bool for_client = false;
    bool sent = false;             // the request has left this call
    MemberSet lacking = 0;         // the peers that hold no copy
    MemberSet surely_lacking = 0;  // those of them that cannot have forgotten one
    MemberSet erasing = 0;         // those of them that have saved an erasure of it
    MemberSet keeping = 0;         // the peers that have no erasure of it
    std::optional<RecordOrigin> to_create;
    std::optional<uint64_t> boots_mark;
    Micros sent_wall = kNever;
    bool may_differ = false;
    bool prolonged = false;
  };

  void on_record_changed(Record& record) override {
    // It may be a stray attempt, which must make way for the one that was acknowledged.
    if (record.dropped && record.watch == WatchState::kOpening) record.watch = WatchState::kNone;
    if (record.watch == WatchState::kNone && openings_.contains(record.id) && !table.is_expired(record)) {
      record.watch = WatchState::kOpening;
      // Peers that hold it already have nothing to commit, and so would not report.
      if (!is_new(record, openings_.at(record.id))) {
        exchange.ask({record.id});
        ask_if_kept(record, openings_.at(record.id));
      }
    }
    exchange.announce(record);
    exchange.review(record);
  }

  void on_record_durable(Record& record, const DiskReport& report) override {
    exchange.on_durable(record, report);
  }

  static bool is_new(const Record& record, const Opening& opening) {
    return opening.creating && !record.origin.keyed;
  }

  // This member may have missed an erasure, even of a record that it knows to have ended.
  void ask_if_kept(const Record& record, const Opening& opening) {
    group.send(group.peers() & ~opening.keeping,
               AskIfKept{{record.id, opening.number},
                         record.origin.boots,
                         record.origin.keyed && !record.origin.boots_came_first,
                         record.origin.request.owner,
                         record.origin.request.created_wall,
                         expiry_of(record.origin, record.progress),
                         record.ended(),
                         record.origin.request.sources});
  }

  void answer(Seat to, AskIfKept ask) {
    if (const auto erasure =
            table.erasure_over(ask.question.id, ask.owner, ask.created_wall, ask.ended, ask.sources)) {
      group.send(only(to), Erasures{.erasures = {*erasure}});
    } else if (!table.may_have_expired(ask.question.id, ask.created_wall, ask.expires_wall) &&
               group.trust_for({.boots = std::move(ask.boots), .keyed = ask.keyed}) != Trust::kNone) {
      group.send(only(to), StillKept{ask.question});
    }
  }

  void say_what_is_lacked(Seat to, const AskRecords& asks) {
    Erasures gone;
    RecordsLacked lacked{.current = group.current()};
    for (RecordQuestion question : asks.questions) {
      if (question.number == 0 || table.holds(question.id)) continue;
      if (question.erased && !table.has_saved_erasure_of(question.id)) continue;
      if (question.created_wall != 0) {
        // Its maker's machine may have been suspended, and would give it a life that is partly over.
        if (question.created_wall < group.wall() - oldest_date_) continue;
        question.created_wall = std::max(
            question.created_wall, table.earliest_date_for(question.id, question.owner, question.sent_wall));
        table.note_date(question.id, question.created_wall);
      }
      if (const std::optional<Erasure> erasure = table.erasure_of(question.id)) {
        gone.erasures.push_back(*erasure);
      } else if (question.sent_wall < denials.wall_of(question.id, group.session(to))) {
        continue;
      } else if (question.for_client) {
        const auto own = openings_.find(question.id);
        if (own != openings_.end() && own->second.creating) continue;
        denials.add(question.id, group.session(to));
      }
      lacked.questions.push_back(question);
    }
    if (!gone.erasures.empty()) group.send(only(to), gone);
    if (!lacked.questions.empty()) group.send(only(to), lacked);
  }

  // A majority must hear the date that a request is saved with, so that a later denial can cover it.
  void date_no_earlier(Opening& opening, Micros wall) {
    Micros& created_wall = opening.to_create->request.created_wall;
    if (wall <= created_wall || opening.sent) return;
    MOEHUB_PROBE("records.dated_later");
    created_wall = wall;
    opening.lacking = 0;
    opening.retry_at = advance_at_ = 0;
  }

  bool is_lacked_by_majority(const Opening& opening) const {
    return group.is_majority(opening.lacking | only(group.self()));
  }

  bool is_surely_lacked_by_majority(const Opening& opening) const {
    return group.is_majority(opening.surely_lacking | (group.current() ? only(group.self()) : 0));
  }

  // An old disk may have forgotten an attempt. Beginning again is harmless only with the same prompt.
  bool may_create(const Opening& opening) const {
    return is_lacked_by_majority(opening) &&
           (!opening.to_create->request.prompt_is_dated || is_surely_lacked_by_majority(opening));
  }

  bool is_kept_by_majority(const Record& record) const {
    const Opening& opening = openings_.at(record.id);
    const bool keeps = group.trust_for(record.origin) != Trust::kNone &&
                       !table.may_have_expired(record.id, record.origin.request.created_wall,
                                               expiry_of(record.origin, record.progress));
    return is_new(record, opening) || group.is_majority(opening.keeping | (keeps ? only(group.self()) : 0));
  }

  // A majority has saved an attempt, and choosing one takes as long again.
  bool awaits_vote(const StreamId& id) {
    const Record* record = table.find(id);
    return record != nullptr && !is_attempt_chosen(*record, group) &&
           group.is_majority(answered(*record, group, Trust::kSaves) & group.alive());
  }

  void advance_openings() {
    const Micros now = clock_.now();
    if (now < advance_at_) return;
    advance_at_ = kNever;
    std::vector<std::pair<StreamId, OpenFailure>> failures;
    for (auto& [id, opening] : openings_) {
      if (now >= opening.fail_at && awaits_vote(id) && !std::exchange(opening.prolonged, true))
        opening.fail_at += open_timeout_;
      if (const std::optional<OpenFailure> why = judge_absence(id, opening, now)) {
        if (why == OpenFailure::kNoSuchStream) MOEHUB_PROBE("records.no_such_stream");
        failures.emplace_back(id, *why);
      } else if (now >= opening.fail_at) {
        MOEHUB_PROBE("records.open_timed_out");
        failures.emplace_back(id, opening.sent ? OpenFailure::kOutcomeUnknown : OpenFailure::kUnavailable);
      } else {
        if (now >= opening.retry_at) {
          opening.retry_at = now + kOpenRetry;
          if (table.ready()) try_opening(id, opening);
        }
        advance_at_ = std::min({advance_at_, opening.retry_at, opening.fail_at});
      }
    }
    const uint32_t asked = questions_;
    for (const auto& [id, why] : failures) {
      // An earlier event may have made the listener close this one, or take it over.
      const auto found = openings_.find(id);
      if (found == openings_.end() || found->second.number > asked) continue;
      close(id);
      listener_.on_open_failed(id, why);
    }
  }

  // Empty while the record may yet open.
  std::optional<OpenFailure> judge_absence(const StreamId& id, const Opening& opening, Micros now) {
    if (const std::optional<Erasure> erasure = table.erasure_of(id)) {
      // Each member dates an ending itself, so the others must hear that it has expired here. And a user's
      // erasure may have got no further than this member.
      const MemberSet own = table.has_saved_erasure_of(id) ? only(group.self()) : 0;
      const bool stands = erasure->cause == Erasure::Cause::kErased ? group.is_majority(opening.erasing | own)
                                                                    : is_lacked_by_majority(opening);
      if (!stands) return std::nullopt;
      if (erasure->is_about_every_attempt()) return OpenFailure::kNoSuchStream;
    } else if (opening.creating || opening.retry_at == 0 || table.holds(id) ||
               !is_surely_lacked_by_majority(opening)) {
      return std::nullopt;
    }
    if (!opening.for_client) return OpenFailure::kNoSuchStream;
    // Any one member may hold a request whose outcome was unknown, and would pass it on.
    const MemberSet unheard = group.peers() & ~opening.lacking;
    // A live peer may be too slow to answer, and then counts as away.
    if ((unheard & group.alive()) != 0 && now < opening.fail_at) return std::nullopt;
    denials.add(id);
    return unheard == 0 ? OpenFailure::kNoSuchStream : OpenFailure::kNotInReach;
  }

  void try_opening(const StreamId& id, Opening& opening) {
    if (Record* record = table.find(id); record != nullptr && !table.is_expired(*record)) {
      opening.sent = opening.creating;
      if (!is_new(*record, opening)) ask_if_kept(*record, opening);
      const bool unwatched = std::exchange(record->watch, WatchState::kOpening) == WatchState::kNone;
      if (record->ended()) return exchange.announce(*record);
      if (unwatched) exchange.reread(*record);
    } else if (table.find_ended(id) != nullptr) {
      table.load(id);
    } else if (const std::optional<Erasure> erasure = table.erasure_of(id)) {
      group.send(group.peers(), Erasures{.erasures = {*erasure}});
      exchange.ask({.id = id, .number = opening.number, .erased = erasure->cause == Erasure::Cause::kErased});
    } else if (opening.creating) {
      try_creating(id, opening);
    } else {
      exchange.ask({id, opening.number, opening.for_client});
      if (group.size() == 1) advance_at_ = 0;
    }
  }

  void try_creating(const StreamId& id, Opening& opening) {
    const Request& request = opening.to_create->request;
    date_no_earlier(opening, table.earliest_date_for(id, request.owner, opening.sent_wall));
    // This member may have missed a cut-off, or an earlier attempt, whose deadline saving this would move.
    if (!may_create(opening)) {
      return exchange.ask({.id = id,
                           .number = opening.number,
                           .sent_wall = opening.sent_wall,
                           .owner = request.owner,
                           .created_wall = request.created_wall});
    }
    if (Record* expired = table.find(id)) {
      expired->watch = WatchState::kNone;
      return table.release(*expired);
    }
    if (table.committer().is_full()) return;
    if (!group.has_majority() || !table.budget().has_room_for(request.owner)) return;
    // Dating it anew would take it past a denial.
    if (opening.sent || opening.sent_wall < table.denied_before(id, request.owner)) return;
    opening.to_create->usage_folded_before = table.tally().folded_before(request.owner);
    opening.to_create->boots = group.boots();
    opening.to_create->boots_came_first = opening.boots_mark == group.boots_mark();
    table.absorb({id, *opening.to_create});
    Record* record = table.find(id);
    if (record == nullptr) return;
    opening.sent = true;
    if (opening.may_differ) exchange.nominate(*record);
    exchange.push(*record);
  }

  void tell_listener() {
    exchange.take_news(news_);
    for (const StreamId& id : news_) {
      Record* record = table.find(id);
      if (record == nullptr) continue;
      record->has_news = false;
      if (record->watch == WatchState::kOpened) {
        listener_.on_changed(id);
      } else if (record->watch == WatchState::kOpening && !table.is_expired(*record) &&
                 (record->ended() ||
                  (is_read_from_majority(*record, group) && is_attempt_chosen(*record, group))) &&
                 is_kept_by_majority(*record)) {
        record->watch = WatchState::kOpened;
        openings_.erase(id);
        listener_.on_opened(id);
      }
    }
  }

  const Clock& clock_;
  Store& store_;
  RecordListener& listener_;
  const Micros open_timeout_;
  const Micros oldest_date_;  // that an honest clock gives a request, before now
  const Micros life_;
  std::map<StreamId, Opening> openings_;
  Micros advance_at_ = kNever;
  uint32_t questions_ = 0;
  std::vector<StreamId> news_;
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
                     std::optional<uint64_t> boots_mark, Micros sent_wall, bool may_differ) {
  // wall() can fall back as far as this, and a later cut-off or denial must still come after the request.
  if (const Micros reached = parts_->group.majority_wall(); reached != 0)
    request.created_wall -= std::max<Micros>(0, wall() - reached);
  const Micros retention = std::min(request.retention, options_.retention);
  parts_->watch(
      id, RecordOrigin{.request = std::move(request), .keyed = may_exist, .retention = retention, .key = key},
      false, boots_mark, sent_wall, may_differ);
}

void Replica::open(const StreamId& id, bool for_client) { parts_->watch(id, std::nullopt, for_client); }

bool Replica::is_late(const StreamId& id, Micros sent_wall) const {
  const Micros now = wall();
  return sent_wall < std::max(now - options_.longest_delay, parts_->denials.wall_of(id)) ||
         sent_wall > now + kClockJitter;
}

void Replica::close(const StreamId& id) { parts_->close(id); }

bool Replica::holds(const StreamId& id) const { return parts_->table.holds(id); }

bool Replica::is_erased(const StreamId& id) const {
  const std::optional<Erasure> erasure = parts_->table.erasure_of(id);
  return erasure && erasure->cause == Erasure::Cause::kErased;
}

Erased Replica::how_far_erased(const StreamId& id, OwnerId owner, Micros created_wall) const {
  if (is_erased(id)) return parts_->table.has_saved_erasure_of(id) ? Erased::kOnDisk : Erased::kInMemory;
  return holds(id) ? Erased::kNo : parts_->table.how_far_erased_unseen(id, owner, created_wall);
}

bool Replica::is_gone(const StreamId& id, OwnerId owner) const { return parts_->table.is_gone(id, owner); }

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

std::optional<KeysHeld> Replica::keys_held() const { return parts_->key_finder.keys_held(); }

void Replica::erase(OwnerId owner, const StreamId& id, EraseDone done) {
  parts_->eraser.erase(owner, id, 0, std::move(done));
}

void Replica::erase_before(OwnerId owner, Micros cut_off_wall, EraseDone done) {
  parts_->eraser.erase(owner, std::nullopt, cut_off_wall, std::move(done));
}

void Replica::find_follow_ups(FollowUpQuery query, FollowUpsDone done) {
  parts_->follow_up_finder.find(std::move(query), std::move(done));
}

void Replica::erase_follow_ups(OwnerId owner, std::vector<StreamId> sources, EraseDone done) {
  MOEHUB_CHECK(!sources.empty());
  parts_->eraser.erase_follow_ups(owner, std::move(sources), std::move(done));
}

void Replica::deny(OwnerId owner, const StreamId& id, EraseDone done) {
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

LedgerExchange& Replica::ledger() { return parts_->ledger; }

Usage& Replica::usage() { return parts_->usage; }

bool Replica::has_room_for(OwnerId owner) const { return parts_->table.budget().has_room_for(owner); }

Micros Replica::wall() const { return parts_->group.wall(); }

bool Replica::has_passed(Micros wall_time) const {
  const Micros reached = parts_->group.time().witnessed_wall();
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
                       .time_unknown = !group.time().is_known(),
                       .store_error = table.error().empty() ? group.why_disk_waits() : table.error(),
                       .damaged_wall = damaged_wall_,
                       .records_in_memory = table.in_memory().size(),
                       .finished_records = table.ended_count(),
                       .commits = table.committer().commits(),
                       .commit_us = static_cast<uint64_t>(table.committer().commit_time())};
  if (!health.current) health.damage = damage_;
  for (Seat member = 0; member < group.size(); ++member) {
    if ((group.alive() & only(member)) == 0) health.absent.push_back(group.node(member));
    if ((group.lost() & only(member)) != 0) health.lost.push_back(group.node(member));
  }
  return health;
}

Result<> Replica::declare_lost(NodeId member, bool accept_loss) {
  if (!damage_noted_ || member != transport_.self().node())
    return parts_->group.declare_lost(member, accept_loss);
  loss_accepted_ = true;
  return {};
}

void Replica::on_message(const Envelope& envelope) { parts_->on_message(envelope); }

void Replica::on_link_down(Address peer) { parts_->group.on_link_down(peer); }

Micros Replica::poll() {
  const Micros next = parts_->poll();
  if (parts_->table.damage().empty()) return next;
  const bool alone = parts_->group.size() == 1;
  if (!std::exchange(damage_noted_, true)) {
    MOEHUB_PROBE("records.damage_found");
    damage_ = parts_->table.damage();
    damaged_wall_ = clock_.wall();
    spdlog::error("{}; {}", damage_,
                  alone ? "restore a backup, or give up what is lost with `moehub declare-lost`"
                        : "repairing it from the other coordinators");
  }
  if (alone && !loss_accepted_) return next;
  restart_on_salvaged_store();
  return clock_.now();
}

// To its peers and to itself, this is a member that has started again on an older disk.
void Replica::restart_on_salvaged_store() {
  damage_noted_ = loss_accepted_ = false;
  parts_->eraser.fail_all();
  parts_->key_finder.fail_all();
  parts_->follow_up_finder.fail_all();
  parts_->ledger.fail_all();
  store_.salvage();
  parts_ = std::make_unique<Parts>(options_, clock_, transport_, store_, listener_, parts_->group.random());
  listener_.on_restarted();
}

}  // namespace moehub
