#include "streams/erasure/eraser.h"

#include <algorithm>

#include "base/probe.h"
#include "streams/erasure/dating_errors.h"
#include "streams/erasure/erasure_log.h"

namespace moehub {
namespace {

constexpr Micros kAskAgain = 100 * kMillisecond;
constexpr size_t kErasuresPerPage = ErasureDrafter::kPerPage;
constexpr const char* kTooManyUnsaved =
    "too many of this key's requests with an Idempotency-Key were never saved to tell whether this is one";
constexpr const char* kHeldUp =
    "it was held up for so long that later follow-up turns may be another stream's";

// The last of a job's erasures covers the rest, except that each source of follow-ups has its own.
void log_for_a_restore(std::span<const Erasure> erasures, bool ends_the_job) {
  for (const Erasure& erasure : erasures) {
    if (erasure.with_follow_ups || (ends_the_job && &erasure == &erasures.back())) log_erasure(erasure);
  }
}

// Whether it covers dates at which, without it, a key could begin a stream with its id.
bool needs_notice(EraseAim aim, const Erasure& erasure) {
  if (erasure.cause == Erasure::Cause::kErasedUnseen) return aim == EraseAim::kStream;
  return erasure.cause == Erasure::Cause::kErased && erasure.key.digest != 0 &&
         erasure.is_about_every_attempt();
}

}  // namespace

Eraser::Eraser(ReplicaGroup& group, RecordTable& table, const ReaderLeases& leases, const Clock& clock,
               const ReplicaOptions& options)
    : group_(group),
      table_(table),
      leases_(leases),
      drafter_(group, table, options),
      clock_(clock),
      timeout_(options.open_timeout),
      max_clock_skew_(options.max_clock_skew) {}

void Eraser::erase_stream(OwnerId owner, const StreamId& id, Micros valid_until_wall, EraseDone done) {
  begin({EraseAim::kStream, owner, {id}, valid_until_wall}, std::move(done));
}

void Eraser::fix_cut_off(OwnerId owner, EraseDone done) {
  begin({EraseAim::kCutOff, owner}, std::move(done));
}

void Eraser::erase_before(OwnerId owner, Micros cut_off_wall, EraseDone done) {
  begin({EraseAim::kOwner, owner, {}, cut_off_wall}, std::move(done));
}

void Eraser::erase_follow_ups(OwnerId owner, std::vector<StreamId> sources, Micros covers_before_wall,
                              EraseDone done) {
  begin({EraseAim::kFollowUps, owner, std::move(sources), covers_before_wall}, std::move(done));
}

// A majority first promises to keep the record out, so that it cannot be acknowledged while the denial
// spreads.
void Eraser::deny(OwnerId owner, const StreamId& id, EraseDone done) {
  begin({EraseAim::kDenial, owner, {id}, kNever}, std::move(done));
}

// The members' memory of saying so outlasts any message, so only an attempt that a lane keeps sending is
// left. A client learns the id of such an attempt only after a majority has saved its mark.
void Eraser::deny_lacked_by_all(OwnerId owner, const StreamId& id, EraseDone done) {
  deny(owner, id, [this, owner, id, done = std::move(done)](const EraseOutcome& outcome) {
    if (!outcome.limit) return done(outcome);
    begin({.owner = owner, .ids = {id}, .excess = Excess::kSeeksAttempt}, done);
  });
}

void Eraser::finish(Job job, EraseOutcome outcome) {
  if (job.excess != Excess::kSeeksAttempt || !outcome.saved) return job.done(outcome);
  if (job.may_lack_key) return job.done({.limit = kTooManyUnsaved});
  if (job.key.digest == 0) return job.done(outcome);
  begin({.aim = EraseAim::kDenial,
         .owner = job.owner,
         .ids = job.ids,
         .before_wall = kNever,
         .excess = Excess::kHasAttempt},
        std::move(job.done));
}

void Eraser::begin(Job job, EraseDone done) {
  job.done = std::move(done);
  job.fail_at = clock_.now() + timeout_;
  jobs_[++numbers_] = std::move(job);
}

void Eraser::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<AskErasable>([&](const AskErasable& ask) { on_asked(from, ask); });
  envelope.handle<Erasable>([&](const Erasable& listed) { on_listed(from, listed); });
  envelope.handle<Erasures>([&](const Erasures& erasures) { on_erasures(from, erasures); });
  envelope.handle<ErasuresStored>([&](const ErasuresStored& stored) { on_stored(from, stored); });
}

void Eraser::on_asked(Seat from, const AskErasable& ask) {
  if (ask.aim != EraseAim::kDenial) {
    const Erasable listed = drafter_.list(ask);
    // Checked afterwards, so that no pause can come between the check and the list's dates.
    const bool is_over = ask.aim == EraseAim::kStream && ask.before_wall != 0 &&
                         std::max(group_.wall(), listed.created_wall) >= ask.before_wall;
    if (!is_over) answer(from, listed);
    return;
  }
  // A member that cannot write would pile these up.
  if (!table_.error().empty()) return;
  Erasable listed = drafter_.list(ask);
  if (!listed.trusted) return answer(from, listed);
  owed_pledges_.push_back({from, group_.session(from), table_.committer().next_commit(), std::move(listed)});
}

void Eraser::answer(Seat to, const Erasable& listed) {
  to == group_.self() ? on_listed(to, listed) : group_.send(only(to), listed);
}

void Eraser::on_listed(Seat from, const Erasable& listed) {
  const auto found = jobs_.find(listed.job);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  Share& share = job.shares[from];
  if (job.storing || listed.after != share.listed_to) return;
  if (job.aim == EraseAim::kCutOff && !listed.trusted) return;
  // A member of 0.14.0 lists a key's next stream too.
  if (job.aim == EraseAim::kStream && job.before_wall != 0 && listed.created_wall >= job.before_wall) return;
  if (job.aim == EraseAim::kFollowUps)
    job.latest_date_wall = std::max(job.latest_date_wall, listed.latest_date_wall);
  // A stream has begun since the members lacked it, and this job must erase nothing.
  if (job.excess == Excess::kSeeksAttempt && !listed.erasures.empty()) return;
  for (const Erasure& erasure : listed.erasures) {
    // Members may know of different streams of one key.
    const bool is_news = job.aim == EraseAim::kStream
                             ? job.erasures.empty() || listed.created_wall == 0 ||
                                   !job.erasures.front().is_about(listed.created_wall) ||
                                   job.erasures.front().made_at() <= listed.created_wall
                             : job.found.insert(erasure.id).second;
    if (is_news) add(job, erasure);
  }
  job.outcome.cut_off_wall = std::max(job.outcome.cut_off_wall, listed.cut_off_wall);
  job.last_expiry_wall = std::max(job.last_expiry_wall, listed.last_expiry_wall);
  if (listed.key.digest != 0 && job.aim != EraseAim::kDenial) job.key = listed.key;
  job.may_lack_key |= listed.may_lack_key;
  // What an untrusted member lists later may come before its last page.
  if (!listed.trusted) return;
  if (job.aim == EraseAim::kDenial && !take_promise(job, listed)) return;
  share.session = group_.session(from);
  share.listed = listed.erasures.size() < kErasuresPerPage;
  if (share.listed) return;
  share.listed_to = listed.erasures.back().id;
  share.ask_at = 0;
  job.fail_at = clock_.now() + timeout_;
}

// False if it does not cover a request that some member has heard of. Then each must promise anew.
bool Eraser::take_promise(Job& job, const Erasable& listed) {
  Micros latest_date_wall = listed.latest_date_wall;
  // An attempt may have reached its lane just before the read, and would pass for a later one. The 404 waits
  // for that date, so that a retry is past it.
  if (listed.key.digest != 0 && job.held_until == 0) {
    latest_date_wall = std::max(latest_date_wall, later_by(listed.cut_off_wall, kMostUnderAged));
    job.held_until = clock_.now() + kMostUnderAged;
    job.fail_at += kMostUnderAged;
  }
  if (latest_date_wall > job.latest_date_wall) {
    job.latest_date_wall = latest_date_wall;
    job.before_wall = kNever;
    job.shares = {};
  }
  if (listed.cut_off_wall <= job.latest_date_wall) return false;
  job.before_wall = std::min(job.before_wall, listed.cut_off_wall);
  return true;
}

void Eraser::add(Job& job, Erasure erasure) {
  erasure.made_wall = std::max(erasure.made_wall, job.outcome.cut_off_wall);
  if (job.aim == EraseAim::kStream && !job.storing && !job.erasures.empty()) {
    merge_into(job.erasures.front(), erasure);
    job.outcome.streams = job.erasures.front().cause == Erasure::Cause::kErased;
  } else {
    job.erasures.push_back(erasure);
    job.outcome.streams += erasure.cause == Erasure::Cause::kErased;
  }
  if (needs_notice(job.aim, erasure)) {
    if (!erasure.is_of_a_record()) return;
    erasure.lapses_wall = std::min(erasure.lapses_wall, job.before_wall);
  }
  job.own_commit = std::max(job.own_commit, table_.erase(erasure));
}

// An erasure that reached only this member would take its key's next stream when this one returns. So a
// majority first saves that the key is refused for as long.
void Eraser::put_notices_first(Job& job) {
  std::vector<Erasure> notices;
  for (const Erasure& erasure : job.erasures) {
    if (needs_notice(job.aim, erasure)) notices.push_back(ErasureDrafter::notice_of(erasure));
  }
  if (notices.empty()) return note_all_added(job);
  job.withheld = std::exchange(job.erasures, std::move(notices));
  for (const Erasure& notice : job.erasures) job.own_commit = std::max(job.own_commit, table_.erase(notice));
}

void Eraser::add_withheld(Job& job) {
  for (const Erasure& erasure : std::exchange(job.withheld, {})) {
    job.erasures.push_back(erasure);
    job.own_commit = std::max(job.own_commit, table_.erase(erasure));
  }
  for (Share& share : job.shares) share.ask_at = 0;
  note_all_added(job);
}

void Eraser::note_all_added(Job& job) {
  job.held_back_until = leases_.hold_back_until();
  log_for_a_restore(job.erasures, true);
}

// False if the job cannot go on.
bool Eraser::begin_storing(Job& job) {
  job.storing = true;
  for (Share& share : job.shares) share.ask_at = 0;
  switch (job.aim) {
    case EraseAim::kStream:
      // Only by the members' lists, since this member may have slept since they were made.
      job.outcome.covers_before_wall = drafter_.lapse_after(job.last_expiry_wall);
      if (job.outcome.streams == 0) return add_for_unseen(job);
      keep_key_refused(job);
      break;
    case EraseAim::kDenial:
      return job.outcome.streams > 0 || add_for_unseen(job);
    case EraseAim::kCutOff:
      add(job, drafter_.notice_of_cut_off(job.owner, job.outcome.cut_off_wall));
      break;
    case EraseAim::kOwner:
      add(job, Erasure::of_owner(job.owner, job.before_wall));
      break;
    case EraseAim::kFollowUps:
      add_for_follow_ups(job);
  }
  return true;
}

// For as long as the erasure of its follow-ups would cover the key's next stream.
void Eraser::keep_key_refused(Job& job) {
  Erasure& erasure = job.erasures.front();
  if (erasure.key.digest != 0)
    erasure.lapses_wall = std::max(erasure.lapses_wall, job.outcome.covers_before_wall);
}

// Each is kept until every copy has expired, though it covers only what the order was meant for.
void Eraser::add_for_follow_ups(Job& job) {
  for (const StreamId& source : job.ids) {
    Erasure erasure =
        drafter_.for_unseen(source, job.owner, Erasure::Cause::kErasedUnseen, job.last_expiry_wall);
    erasure.with_follow_ups = true;
    const Micros misdated =
        std::max(job.latest_date_wall, drafter_.date_of_misdated_follow_up(job.owner, source));
    erasure.before_wall = std::min(erasure.lapses_wall, std::max(job.before_wall, later_by(misdated, 1)));
    if (erasure.before_wall < erasure.lapses_wall) erasure.follow_ups_before_wall = erasure.before_wall;
    add(job, erasure);
  }
  if (job.before_wall <= later_by(group_.time().confirmed_wall(), max_clock_skew_))
    job.outcome.limit = kHeldUp;
}

// A request may have reached only a member that is out of reach, so one more erasure covers what was not
// found. It also reaches the readers that still have an expired stream's tokens.
bool Eraser::add_for_unseen(Job& job) {
  const bool denies = job.aim == EraseAim::kDenial;
  Erasure unseen = drafter_.for_unseen(job.ids.front(), job.owner,
                                       denies ? Erasure::Cause::kDenied : Erasure::Cause::kErasedUnseen,
                                       job.last_expiry_wall);
  // Without its mark, a retry under another id would not find it.
  if (job.may_lack_key && job.key.digest == 0 && job.erasures.empty()) job.outcome.limit = kTooManyUnsaved;
  if (job.excess == Excess::kRefused && !table_.erasures().has_room_for(unseen))
    job.outcome.limit = kTooManyUnseen;
  if (job.outcome.limit) return false;
  unseen.key = job.key;
  unseen.of_unknown_id = !denies;
  unseen.before_wall = denies ? job.before_wall : job.outcome.covers_before_wall;
  add(job, unseen);
  return true;
}

void Eraser::on_erasures(Seat from, const Erasures& erasures) {
  uint64_t commit = 0;
  for (const Erasure& erasure : erasures.erasures) commit = std::max(commit, table_.erase(erasure));
  // A member that cannot write would pile these up.
  if (erasures.job == 0 || !table_.error().empty()) return;
  const auto is_unpledged = [this](const Erasure& erasure) {
    return erasure.cause == Erasure::Cause::kDenied && !table_.pledges().still_keeps_out(erasure);
  };
  if (std::ranges::any_of(erasures.erasures, is_unpledged)) return;
  const auto is_repeat = [&](const OwedAnswer& owed) {
    return owed.to == from && owed.answer.job == erasures.job && owed.answer.end == erasures.end;
  };
  // The log of the member that runs the job may be lost with its disk.
  if (std::ranges::none_of(owed_, is_repeat)) log_for_a_restore(erasures.erasures, erasures.sums_up);
  owed_.push_back(
      {from, group_.session(from), commit, {erasures.job, erasures.end}, leases_.hold_back_until()});
}

void Eraser::on_stored(Seat from, const ErasuresStored& stored) {
  const auto found = jobs_.find(stored.job);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  Share& share = job.shares[from];
  if (stored.end <= share.stored || stored.end > job.erasures.size()) return;
  share.stored = stored.end;
  share.ask_at = 0;
  job.fail_at = clock_.now() + timeout_;
}

void Eraser::ask(uint64_t number, Job& job, Seat member) {
  const Share& share = job.shares[member];
  if (!job.storing) {
    if (share.listed) return;
    const StreamId id = job.ids.empty() ? StreamId{} : job.ids.front();
    const AskErasable question{number,          job.aim,         job.owner,           id,
                               share.listed_to, job.before_wall, job.latest_date_wall};
    if (member == group_.self()) return on_asked(member, question);
    return group_.send(only(member), question);
  }
  const size_t end = std::min(job.erasures.size(), share.stored + kErasuresPerPage);
  if (member == group_.self() || end == share.stored) return;
  const std::span page = std::span(job.erasures).first(end).subspan(share.stored);
  group_.send(only(member), Erasures{number, end, {page.begin(), page.end()}, end == job.erasures.size()});
}

// A majority may forget a cut-off with one disk. It then dates requests by its fastest clock, which has
// passed whatever a majority's have.
bool Eraser::awaits_cut_off(Job& job, Micros now) {
  const Micros ahead = job.outcome.cut_off_wall - group_.time().witnessed_wall();
  // Only a majority of wrong clocks can have dated a record so far ahead, and that must be erasable.
  const bool is_misdated = job.outcome.cut_off_wall - group_.wall() > 2 * max_clock_skew_ + timeout_;
  if (ahead <= 0 || is_misdated) return false;
  if (group_.has_majority() && group_.time().is_known()) job.fail_at = now + timeout_;
  for (Share& share : job.shares) share.ask_at = std::min(share.ask_at, now + ahead + kMillisecond);
  return true;
}

std::optional<EraseOutcome> Eraser::advance(uint64_t number, Job& job, Micros now) {
  const bool denies = job.aim == EraseAim::kDenial;
  if (now >= job.fail_at || (denies && !job.storing && table_.holds(job.ids.front()))) return EraseOutcome{};
  // Before anyone is asked, since each pledge is saved too.
  if (denies && !job.storing && job.excess == Excess::kRefused &&
      !table_.erasures().has_room_for({job.ids.front(), job.owner, 0, Erasure::Cause::kDenied}))
    return EraseOutcome{.limit = kTooManyUnseen};
  for (Seat member = 0; member < group_.size() && table_.ready(); ++member) {
    if (now < job.shares[member].ask_at) continue;
    job.shares[member].ask_at = now + kAskAgain;
    ask(number, job, member);
  }
  // A member that has started again may have lost its pledge with its disk, and merged before this is stored.
  for (Seat member = 0; denies && !job.storing && member < group_.size(); ++member)
    job.shares[member].listed &= job.shares[member].session == group_.session(member);
  if (!group_.is_majority(group_.select([&](Seat member) { return job.shares[member].listed; })))
    return std::nullopt;
  if (job.excess == Excess::kSeeksAttempt) return job.outcome;
  if (!job.storing) {
    if (!begin_storing(job)) return EraseOutcome{.limit = job.outcome.limit};
    put_notices_first(job);
  }
  // With the erasures in this member's memory since before any peer stored them, a peer that has lost its
  // disk since then has got them back by merging.
  const MemberSet stored = group_.select([&](Seat member) {
    if (member != group_.self()) return job.shares[member].stored == job.erasures.size();
    return table_.committer().commits() >= job.own_commit && now >= job.held_back_until &&
           (!denies || table_.pledges().still_keeps_out(job.erasures.back()));
  });
  if (!group_.is_majority(stored)) return std::nullopt;
  if (!job.withheld.empty()) {
    // Other jobs may have taken the room meanwhile.
    if (job.withheld.back().of_unknown_id && !table_.erasures().has_room_for(job.withheld.back()))
      return EraseOutcome{.limit = kTooManyUnseen};
    add_withheld(job);
    return std::nullopt;
  }
  if (now < job.held_until) return std::nullopt;
  if (job.aim == EraseAim::kCutOff && awaits_cut_off(job, now)) return std::nullopt;
  MOEHUB_PROBE("records.erasure_saved");
  return job.outcome;
}

Micros Eraser::poll() {
  Micros next = kNever;
  std::erase_if(owed_, [&](const OwedAnswer& owed) {
    if (clock_.now() < owed.held_back_until) {
      next = std::min(next, owed.held_back_until);
      return false;
    }
    if (table_.committer().commits() < owed.commit) return false;
    if (group_.session(owed.to) == owed.session) group_.send(only(owed.to), owed.answer);
    return true;
  });
  for (; !owed_pledges_.empty() && owed_pledges_.front().commit <= table_.committer().commits();
       owed_pledges_.pop_front()) {
    const OwedPledge& owed = owed_pledges_.front();
    if (group_.session(owed.to) == owed.session) answer(owed.to, owed.answer);
  }
  if (jobs_.empty()) return next;
  const Micros now = clock_.now();
  next = std::min(next, now + kAskAgain);
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    auto& [number, job] = *entry;
    if (const std::optional<EraseOutcome> outcome = advance(number, job, now)) {
      auto finished = jobs_.extract(entry);
      finish(std::move(finished.mapped()), *outcome);
      entry = jobs_.upper_bound(finished.key());  // that may have begun another
      continue;
    }
    for (Seat member = 0; member < group_.size() && table_.ready(); ++member)
      next = std::min(next, std::max(now, job.shares[member].ask_at));
    ++entry;
  }
  return next;
}

void Eraser::fail_all() {
  for (const auto& [number, job] : std::exchange(jobs_, {})) job.done({});
}

}  // namespace moehub
