#include "streams/replication/exchange.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "streams/erasure/follow_up_finder.h"
#include "streams/replication/quorum.h"

namespace moehub {
namespace {

// A fraction of one commit's time. Without it a busy lane would write to each peer for nearly every token.
constexpr Micros kLeastRunsGap = 200;
// So often a report goes also to members that are not waiting for it, since knowing what is saved protects
// it.
constexpr uint32_t kTokensPerReportToAll = 32;
// A new driver computes again the words that are not yet saved. Peers get this many again, which decoding can
// be ahead. They fetch a longer stretch, such as a prompt's scores, once its claim shows them the gap.
constexpr uint32_t kMostWordsSentAgain = 4096;
// A message of runs is sent once it has this many.
constexpr size_t kWordsPerMessage = 1 << 18;
constexpr Micros kRetryTick = 20 * kMillisecond;
constexpr Micros kFirstRetry = 40 * kMillisecond;
constexpr Micros kBallotTime = 100 * kMillisecond;
constexpr Micros kSlowestCommit = 5 * kSecond;
constexpr uint32_t kMostDoublings = 4;
constexpr size_t kBallotsPerMessage = 1024;

bool wants_vote(const Record& record) {
  const bool called = record.calling != Finish::kNone || record.progress.wanted != Finish::kNone;
  return record.sealed() || record.diverged || (called && !record.lacks_cancelled_tokens());
}

// A cancel must not wait for the vote between attempts. But until a majority has accepted, that vote may need
// longer waits to end.
void forget_pace_of_finished_vote(Record& record, const ReplicaGroup& group) {
  const bool has_pace = record.ballots_seen != 0 || record.seen_ballot != record.progress.stand.promised;
  if (!has_pace || !is_accepted_by_majority(record, group)) return;
  record.seen_ballot = record.progress.stand.promised;
  record.ballots_seen = 0;
  record.writing_vote_since = kNever;
  record.vote_at = 0;
}

bool needs_answers(const Record& record) {
  if (record.ended() || record.dropped) return false;
  return wants_vote(record) || record.progress.complete != Finish::kNone ||
         record.watch == WatchState::kOpening ||
         (record.watch == WatchState::kOpened && record.progress.saved < record.length());
}

// A DELETE that comes after a majority has held a follow-up finds it, so no hidden erasure can surprise that.
bool is_held_up(const Record& record, const ReplicaGroup& group, RecordTable& table) {
  return table.bars().hold_up(record) ||
         (!has_been_on_a_majority(record.progress) &&
          may_lack_an_erasure_of(record.origin.request.sources, group, table));
}

}  // namespace

// Runs usually share a write with the reports of a commit, so their own turn comes later than that.
ReportExchange::ReportExchange(ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger,
                               Repair& repair, const Clock& clock, Micros save_period)
    : group_(group),
      table_(table),
      repair_(repair),
      clock_(clock),
      runs_gap_(std::max(kLeastRunsGap, save_period * 3 / 2)),
      charger_(group, table, ledger, [this](Record& record) { review(record); }) {}

void ReportExchange::append(Record& record, uint32_t index, Token token, Finish finish) {
  // Diverged runs must stand still, so that members with the same version reach the same length.
  if (index > record.length() || record.diverged) return;
  if (record.origin.cancelled_at && index >= *record.origin.cancelled_at) return;
  const TokenRun run{.first = index, .prefix_hash = record.hash_before(index), .complete = finish};
  const Growth growth = record.extend(run, {&token, 1});
  if (growth != Growth::kDiverged && record.length() - index <= kMostWordsSentAgain) queue_run(record, index);
  note_growth(record, growth, clock_.now());
}

uint64_t ReportExchange::claim(Record& record, uint64_t above) {
  const bool is_first_of_a_key = record.may_be_stray();
  // The clock keeps numbers rising past claims that this member never heard of, or has forgotten.
  const uint64_t count = (std::max(record.progress.driver, above) >> kMemberBits) + 1;
  record.progress.driver = std::max<uint64_t>(count, clock_.wall()) << kMemberBits | group_.self();
  // Unlike a run this has the record's times, so it spares the peers a fetch.
  if (is_first_of_a_key) group_.send(group_.peers(), Ballots{{record.ballot()}});
  queue_run(record, record.length());
  runs_at_ = 0;
  note_growth(record, Growth::kGrew, clock_.now());
  return record.progress.driver;
}

void ReportExchange::queue_run(Record& record, uint32_t first) {
  if (record.unsent == Record::kAllSent) unsent_.push_back(record.id);
  record.unsent = std::min(record.unsent, first);
  if (!record.can_wait_from(record.unsent)) runs_at_ = 0;
}

void ReportExchange::queue_report(Record& record, MemberSet to, const DiskReport& report) {
  to &= group_.live_peers();
  record.note_told(to, report.length);
  for (Seat member = 0; member < group_.size(); ++member) {
    if ((to & only(member)) != 0) reports_[member].reports.push_back(report);
  }
}

void ReportExchange::note_growth(Record& record, Growth growth, Micros now) {
  if (growth == Growth::kGrew) {
    record.active_at = now;
    table_.touch(record, Rewrite::kTokens);
  }
  record.diverged |= growth == Growth::kDiverged;
  review(record);
}

// A stray that others have dropped, and whose ballots they have forgotten, is then below a later attempt.
void ReportExchange::nominate(Record& record) {
  call_ballot(record, std::max(round_at(record.origin.request.created_wall),
                               (record.progress.stand.promised >> 32) + 1));
  review(record);
}

void ReportExchange::call_ballot(Record& record, uint64_t round) {
  // The random part keeps a member that lost its disk from using a ballot twice.
  record.own_ballot = round << 32 | static_cast<uint32_t>(group_.random() << kMemberBits) | group_.self();
  record.progress.stand.promised = record.own_ballot;
}

void ReportExchange::push(const Record& record) {
  group_.send(group_.peers(), RecordCopies{0, {record.copy()}});
}

void ReportExchange::reread(Record& record) {
  record.answers = {};
  retry(record, clock_.now());
}

uint64_t ReportExchange::ask_if_running(Record& record) {
  group_.send(group_.peers(), AskIfRunning{record.id, ++running_questions_, record.keyed_lifetime()});
  announce(record);  // a lone member is its own majority
  return running_questions_;
}

void ReportExchange::announce(Record& record) {
  if (record.watch != WatchState::kNone && !std::exchange(record.has_news, true)) news_.push_back(record.id);
}

void ReportExchange::take_news(std::vector<StreamId>& ids) {
  ids.clear();
  ids.swap(news_);
}

void ReportExchange::review(Record& record) {
  if (record.watch == WatchState::kOpening) announce(record);
  if (record.ended() || record.dropped) return;
  const uint32_t saved = record.progress.saved;
  const uint32_t saved_in_doubt = record.saved_in_doubt;
  if (const auto ending = tally(record, group_); ending && charger_.may_end(record, *ending)) {
    table_.end(record, *ending);
    if (ending->reason == Finish::kCancelled) log_cancel(record, group_.wall());
    return announce(record);
  }
  if (record.saved_in_doubt > std::max(saved_in_doubt, record.progress.saved)) {
    MOEHUB_PROBE("records.saved_in_doubt");
    table_.touch(record, Rewrite::kTokens);
  }
  const bool progressed = record.progress.saved > saved;
  if (progressed) announce(record);
  if (record.origin.cancelled_at) record.calling = Finish::kCancelled;
  if (wants_vote(record)) {
    vote(record);
  } else if (record.progress.stand.accepted != 0) {
    forget_pace_of_finished_vote(record, group_);
  }
  if (progressed || !record.attended) {
    record.retries = 0;
    record.retry_at = 0;
  }
  if (!record.attended && needs_answers(record)) {
    record.attended = true;
    attended_.push_back(record.id);
  }
}

void ReportExchange::vote(Record& record) {
  RecordProgress& progress = record.progress;
  if (record.diverged && !std::exchange(record.divergence_logged, true)) {
    MOEHUB_PROBE("records.diverged");
    spdlog::critical("stopping stream {}: two machines computed different tokens, so one of them is broken",
                     record.id.to_string());
  }
  const Micros now = clock_.now();
  const bool own_to_propose =
      progress.stand.promised == record.own_ballot && progress.stand.accepted != record.own_ballot;
  if (const auto value = own_to_propose ? value_to_propose(record, group_) : std::nullopt) {
    progress.stand.accepted = record.own_ballot;
    progress.value = *value;
    send_ballot(record);
  } else if (is_time_for_a_ballot(record, now) && may_call_ballot(record, group_)) {
    if (record.sealed()) MOEHUB_PROBE("records.ballot_taken_over");
    call_ballot(record, (progress.stand.promised >> 32) + 1);
    if (record.calling != Finish::kNone) progress.wanted = record.calling;
    if (record.diverged) progress.wanted = Finish::kDiverged;
    send_ballot(record);
  }
  if (std::exchange(record.seen_ballot, progress.stand.promised) != progress.stand.promised) {
    const Micros time = kBallotTime << std::min(record.ballots_seen++, kMostDoublings);
    record.vote_at = now + time + static_cast<Micros>(group_.random() % time);
  }
}

// A ballot takes two commits of a majority, however slow they are, and a higher one starts all over again.
bool ReportExchange::is_time_for_a_ballot(Record& record, Micros now) const {
  const Stand& stand = record.progress.stand;
  const bool writing = record.answers[group_.self()].stand != stand;
  if (writing) record.writing_vote_since = std::min(record.writing_vote_since, now);
  // The proposer's disk may be as slow as this one has just been.
  if (record.writing_vote_since != kNever)
    record.vote_at =
        std::max(record.vote_at, now + std::min(now - record.writing_vote_since, kSlowestCommit));
  if (record.is_being_charged || awaits_answers(record, group_))
    record.vote_at = std::max(record.vote_at, now + kBallotTime);
  if (writing) return false;
  record.writing_vote_since = kNever;
  // The promises must reach the proposer, and its value come back. A ballot of its own would be no faster.
  const Micros travel = record.sealed() ? group_.round_trip_to_majority() : 0;
  return stand.promised == record.seen_ballot && now >= record.vote_at + travel;
}

void ReportExchange::send_ballot(Record& record) {
  table_.touch(record, Rewrite::kProgress);
  if (record.diverged) return push(record);
  ballots_.ballots.push_back(record.ballot());
  if (ballots_.ballots.size() == kBallotsPerMessage) group_.send(group_.peers(), std::exchange(ballots_, {}));
}

void ReportExchange::on_ballot(Seat from, Ballot& ballot) {
  const StreamId id = ballot.rest.id;
  if (table_.find_ended(id) || ballot.rest.progress.ending != Finish::kNone) return;
  const Record* record = table_.find(id);
  if (record == nullptr || !record->fill_in(ballot)) {
    MOEHUB_PROBE("records.ballot_needs_fetch");
    return repair_.want(from, id);
  }
  // Merging needs nothing else of a request that is the same as this copy's.
  table_.absorb(std::move(ballot.rest));
}

void ReportExchange::take_answer(Record& record, Seat from, const DiskReport& report) {
  LastReport& answer = record.answers[from];
  const uint64_t session = group_.session(from);
  const Stand stand = report.stand.value_or(Stand{});
  // After a divergence its run may have been replaced, by one of any length. Without a vote that takes a
  // saved one, and then the old can never make a majority.
  const bool is_same = report.length == answer.length && report.hash == answer.hash;
  const bool has_grown = report.length > answer.length && stand == answer.stand;
  const uint32_t agreed = answer.session == session && (is_same || has_grown) ? answer.agreed : 0;
  answer = {session, stand, report.length, report.hash, report.saved, agreed, report.trust};
  review(record);
}

void ReportExchange::on_durable(Record& record, const DiskReport& report) {
  if (record.dropped || is_held_up(record, group_, table_)) return;
  if (!report.ended) take_answer(record, group_.self(), report);
  if (report.trust == Trust::kNone && !report.ended) return;
  DiskReport sent = report;
  // The count that this very commit completed, unless that ended the record, which the next report will say.
  // After a divergence the commit may hold a version that the count is not about.
  if (!record.ended() && !record.diverged) sent.saved = std::min(record.progress.saved, report.length);
  const bool routine = !record.ended() && !record.sealed() && !has_vote_on_ending(record.progress) &&
                       !record.diverged && !report.cancelled_at &&
                       record.progress.complete == Finish::kNone && record.reported_to_all > 0 &&
                       report.length < record.reported_to_all + kTokensPerReportToAll;
  if (!routine) record.reported_to_all = report.length;
  queue_report(record, routine ? record.listeners : group_.peers(), sent);
}

std::optional<DiskReport> ReportExchange::report_of_clean(Record& record) {
  if (!Committer::is_clean(record) || is_held_up(record, group_, table_)) return std::nullopt;
  const DiskReport report = record.report(group_.trust_for(record.origin));
  take_answer(record, group_.self(), report);
  return report.trust == Trust::kNone ? std::nullopt : std::optional(report);
}

void ReportExchange::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<TokenRuns>([&](const TokenRuns& runs) {
    if (runs.lifetimes.size() != runs.all.runs.size()) return;
    table_.prefetch_for(runs.all.runs);
    const Micros now = clock_.now();
    auto lifetime = runs.lifetimes.begin();
    for_each_run(runs.all, [&](const TokenRun& run, std::span<const Token> tokens) {
      on_run(from, run, tokens, *lifetime++, now);
    });
  });
  envelope.handle<DiskReports>([&](const DiskReports& reports) {
    table_.prefetch_for(reports.reports);
    for (const DiskReport& report : reports.reports) on_report(from, report);
  });
  envelope.handle<Ballots>([&](Ballots& sent) {
    for (Ballot& ballot : sent.ballots) on_ballot(from, ballot);
  });
  envelope.handle<AskRecords>([&](const AskRecords& asks) {
    for (const RecordQuestion& question : asks.questions) on_question(from, question);
    if (!replies_.reports.empty()) group_.send(only(from), std::exchange(replies_, {}));
  });
  envelope.handle<AskIfRunning>([&](const AskIfRunning& ask) {
    const Record* record = table_.find(ask.id);
    if (record != nullptr && is_surely_running(*record, group_) && !record->is_other_stream(ask.lifetime))
      group_.send(only(from), StillRunning{ask.id, ask.question, record->length()});
  });
  envelope.handle<StillRunning>([&](const StillRunning& answer) {
    if (Record* record = table_.find(answer.id)) {
      record->running_as_of[from] = answer.question;
      record->running_length[from] = answer.length;
      announce(*record);
    }
  });
}

// Two streams of one key share only their id. A member whose time stood still may have kept the first.
bool ReportExchange::passes_over(Seat from, const Record& record, const std::optional<Lifetime>& lifetime) {
  if (!record.is_other_stream(lifetime)) return false;
  MOEHUB_PROBE("records.other_stream_of_the_key");
  if (lifetime->created_wall > record.origin.request.created_wall) repair_.want(from, record.id);
  return true;
}

void ReportExchange::on_run(Seat from, const TokenRun& run, std::span<const Token> tokens,
                            const std::optional<Lifetime>& lifetime, Micros now) {
  Record* record = table_.find(run.id);
  if (record == nullptr) {
    if (!table_.find_ended(run.id)) repair_.want(from, run.id);
    return;
  }
  if (record->ended() || record->dropped || passes_over(from, *record, lifetime)) return;
  record->listeners |= only(from);
  // The run may be of a later attempt, which would then be erased or expire by this one's times.
  if (record->may_be_stray()) return repair_.want(from, run.id);
  Growth growth = record->extend(run, tokens);
  if (growth == Growth::kGap) {
    MOEHUB_PROBE("records.gap");
    repair_.want(from, run.id);
  }
  if (run.driver > record->progress.driver) {
    record->progress.driver = run.driver;
    announce(*record);
    if (growth != Growth::kDiverged) growth = Growth::kGrew;
  }
  note_growth(*record, growth, now);
}

void ReportExchange::on_report(Seat from, const DiskReport& report) {
  Record* record = table_.find(report.id);
  if (record == nullptr || record->ended()) {
    const std::optional<EndedEntry> ended = table_.find_ended(report.id);
    if (!ended || report.saved > ended->length) repair_.want(from, report.id);
    return;
  }
  if (record->dropped || passes_over(from, *record, report.lifetime)) return;
  if (report.ended) return repair_.want(from, report.id);
  if ((report.lifetime || report.cancelled_at) && !table_.is_expired(*record) && record->merge_origin(report))
    table_.touch(*record, Rewrite::kAll);
  take_answer(*record, from, report);
  // Running tokens reach this member from their driver, so being behind in them is no reason to fetch yet.
  const bool urgent = record->watch == WatchState::kOpening ||
                      report.stand.value_or(Stand{}) != record->progress.stand || record->sealed();
  if (urgent && !record->ended() && is_ahead(record->answers[from], *record)) repair_.want(from, report.id);
}

void ReportExchange::on_question(Seat from, const RecordQuestion& question) {
  Record* record = table_.find(question.id);
  if (record != nullptr && !record->ended() && !table_.is_expired(*record)) {
    record->listeners |= only(from);
    if (is_ahead(record->answers[from], *record)) repair_.want(from, question.id);
    if (const auto report = report_of_clean(*record)) {
      record->note_told(only(from), report->length);
      replies_.reports.push_back(*report);
    }
  } else if (const std::optional<EndedEntry> ended = table_.find_ended(question.id)) {
    replies_.reports.push_back(
        {.id = question.id, .length = ended->length, .saved = ended->length, .ended = true});
  }
}

void ReportExchange::retry() {
  const Micros now = clock_.now();
  if (now < retry_at()) return;
  for (const StreamId& id : std::exchange(attended_, {})) {
    Record* record = table_.find(id);
    if (record == nullptr) continue;
    record->attended = needs_answers(*record);
    if (!record->attended) continue;
    attended_.push_back(id);
    if (record->retry_at == 0) record->retry_at = now + kFirstRetry;
    // An unwatched record that this member may not speak for waits until it may.
    const bool mute = record->watch == WatchState::kNone && group_.trust_for(record->origin) == Trust::kNone;
    if (now >= record->retry_at && !mute) {
      MOEHUB_PROBE("records.asked_again");
      ++record->retries;
      retry(*record, now);
    } else if (wants_vote(*record)) {
      vote(*record);
    }
  }
  retry_at_ = now + kRetryTick;
}

void ReportExchange::retry(Record& record, Micros now) {
  if (const auto report = report_of_clean(record)) queue_report(record, group_.peers(), *report);
  ask({record.id});
  const MemberSet peers = answered(record, group_, Trust::kSaves) & group_.live_peers();
  for (Seat member = 0; member < group_.size(); ++member) {
    if ((peers & only(member)) != 0 && is_ahead(record.answers[member], record))
      repair_.want(member, record.id);
  }
  review(record);
  record.retry_at = now + (kFirstRetry << std::min(record.retries, kMostDoublings - 1));
}

void ReportExchange::send_runs() {
  group_.send(group_.peers(), runs_);
  runs_.all.runs.clear();
  runs_.all.tokens.clear();
  runs_.lifetimes.clear();
}

Micros ReportExchange::flush() {
  // Tokens go before any report that mentions them.
  const bool reporting =
      std::ranges::any_of(reports_, [](const DiskReports& due) { return !due.reports.empty(); });
  if (!unsent_.empty() && (reporting || clock_.now() >= runs_at_)) {
    for (const StreamId& id : unsent_) {
      Record* record = table_.find(id);
      if (record == nullptr) continue;
      const uint32_t first = std::exchange(record->unsent, Record::kAllSent);
      if (first > record->length()) continue;
      record->add_run_to(runs_.all, first);
      runs_.lifetimes.push_back(record->keyed_lifetime());
      if (runs_.all.tokens.size() >= kWordsPerMessage) send_runs();
    }
    send_runs();
    unsent_.clear();
    runs_at_ = clock_.now() + runs_gap_;
  }
  if (!ballots_.ballots.empty()) group_.send(group_.peers(), std::exchange(ballots_, {}));
  for (Seat member = 0; member < group_.size(); ++member) {
    if (!reports_[member].reports.empty()) group_.send(only(member), reports_[member]);
    reports_[member].reports.clear();
  }
  if (!asks_.questions.empty()) group_.send(group_.peers(), asks_);
  asks_.questions.clear();
  return unsent_.empty() ? kNever : runs_at_;
}

}  // namespace moehub
