#include "streams/replication/repair.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/beat.h"
#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kPullPeriod = 250 * kMillisecond;
constexpr Micros kIdleCheckPeriod = kSecond;
constexpr Micros kLongestStepBehind = 3 * kSecond;
// Then the question is sent again, but a late answer still counts.
constexpr Micros kReplyTimeout = 500 * kMillisecond;
// For a round trip of half a minute.
constexpr size_t kMostOverdueFetches = 64;
// Once a majority is merged. A slow peer must not stop more than a dead one does.
constexpr Micros kWaitForSlowPeers = 3 * kSecond;
// A peer is often ahead only by tokens that are already on their way here.
constexpr Micros kInFlightAllowance = 50 * kMillisecond;
// About 200 KB of typical records, which holds up the tokens behind it on the link by well under a
// millisecond.
constexpr size_t kLeastPerFetch = 16;
// Of small records, for a member that is catching up.
constexpr size_t kMostPerFetch = 256;
constexpr Micros kFetchGap = kMillisecond;
constexpr Micros kTurnForOthers = 5 * kFetchGap;
// A reply stops at the record that passes this. The largest requests would not all fit in a message.
constexpr size_t kReplyBytes = 1 << 20;

size_t bytes_of(const RecordCopy& copy) {
  return bytes_of(copy.origin.request) + copy.progress.tokens.size() * sizeof(Token);
}

size_t bytes_of(const RecordCopies& copies) {
  size_t bytes = 1;
  for (const RecordCopy& copy : copies.copies) bytes += bytes_of(copy);
  return bytes;
}

RecordCopies reply_of(uint64_t number, std::vector<RecordCopy> copies) {
  RecordCopies reply{number};
  size_t bytes = 0;
  for (RecordCopy& copy : copies) {
    if (bytes >= kReplyBytes) {
      MOEHUB_PROBE("records.left_out_of_reply");
      reply.left_out.push_back(copy.id);
      continue;
    }
    bytes += bytes_of(copy);
    reply.copies.push_back(std::move(copy));
  }
  return reply;
}

}  // namespace

Repair::Repair(ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger, const Clock& clock,
               GroupId home)
    : group_(group), table_(table), ledger_(ledger), clock_(clock), home_(home), sources_(group.size()) {}

Repair::Source& Repair::source_of(Seat member) {
  Source& source = sources_[member];
  if (source.session != group_.session(member)) source = {.session = group_.session(member)};
  return source;
}

void Repair::want(Seat from, const StreamId& id) {
  if (!is_being_fetched(id) && !table_.erasure_of(id)) source_of(from).wanted.insert(id);
}

void Repair::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<PullChanges>([&](auto& pull) { on_pull(from, pull); }) ||
      envelope.handle<RecordChanges>([&](auto& changes) { on_changes(from, changes); }) ||
      envelope.handle<FetchRecords>([&](auto& fetch) { on_fetch(from, fetch); }) ||
      envelope.handle<RecordCopies>([&](auto& copies) {
        group_.is_restored() ? look_at_copies(from, copies) : take_copies(from, copies);
      });
}

void Repair::on_pull(Seat from, const PullChanges& pull) {
  if (group_.is_restored() && !pull.only_looks) return;
  RecordChanges changes = table_.changes_after(pull.after, pull.held);
  changes.number = pull.number;
  group_.send_even_if_restored(only(from), changes);
}

void Repair::on_changes(Seat from, const RecordChanges& changes) {
  Source& source = source_of(from);
  if (source.pull == 0 || changes.number != source.pull) return;
  source.pull = 0;
  source.cursor = changes.through;
  source.more = changes.more;
  source.page_open = true;
  source.listed_due = clock_.now() + (catching_up() || changes.more ? 0 : kInFlightAllowance);
  if (!group_.is_restored()) {
    for (const Erasure& erasure : changes.erasures) table_.erase(erasure);
  }
  for (const RecordSummary& summary : changes.summaries) {
    if (is_worth_fetching(summary)) source.listed.push_back(summary);
  }
}

void Repair::on_fetch(Seat from, const FetchRecords& fetch) {
  if (fetch.ids.size() > kMostPerFetch || (group_.is_restored() && !fetch.only_looks)) return;
  table_.read_copies(fetch.ids, [this, from, session = group_.session(from), fetch](auto copies) {
    if (!copies || group_.session(from) != session) return;
    RecordCopies reply = reply_of(fetch.number, std::move(*copies));
    // They may have gone since they were listed, and a member must not catch up with neither.
    for (const StreamId& id : fetch.ids) {
      if (const std::optional<Erasure> erasure = table_.erasure_of(id)) reply.erasures.push_back(*erasure);
    }
    group_.send_even_if_restored(only(from), reply);
  });
}

void Repair::look_at_copies(Seat from, RecordCopies& copies) {
  std::vector<StreamId> ids;
  std::ranges::transform(copies.copies, std::back_inserter(ids), &RecordCopy::id);
  table_.read_copies(ids, [this, from, copies = std::move(copies)](const auto& held) {
    if (!held || !group_.is_restored()) return;
    for (const RecordCopy& theirs : copies.copies) {
      const auto own = std::ranges::find(*held, theirs.id, &RecordCopy::id);
      homecoming_.give_way_to(theirs, own == held->end() ? nullptr : &*own);
    }
    note_answer(source_of(from), copies, bytes_of(copies));
  });
}

void Repair::take_copies(Seat from, RecordCopies& copies) {
  if (copies.number != 0 && copies.number <= last_look_) return;
  for (const Erasure& erasure : copies.erasures) table_.erase(erasure);
  if (copies.number == 0 && table_.committer().is_full()) {
    MOEHUB_PROBE("records.left_for_a_later_commit");
    return;
  }
  const size_t bytes = bytes_of(copies);
  for (RecordCopy& copy : copies.copies) table_.absorb(std::move(copy));
  note_answer(source_of(from), copies, bytes);
}

void Repair::note_answer(Source& source, const RecordCopies& copies, size_t bytes) {
  // A table that cannot write turns copies away, so that fetch is left to time out.
  if (copies.number == 0 || !table_.error().empty()) return;
  if (copies.number != source.fetch) return take_late_answer(source, copies);
  source.fetch = 0;
  source.fitting_a_reply =
      std::min(2 * fetch_size(source), kReplyBytes * 3 / 4 * copies.copies.size() / bytes);
  source.fetch_at = clock_.now() + kFetchGap;
  for (const StreamId& id : copies.left_out) {
    const auto listed = std::ranges::find(source.fetching_listed, id, &RecordSummary::id);
    if (listed == source.fetching_listed.end()) {
      source.wanted.insert(id);
    } else {
      source.listed.push_front(*listed);
      source.fetching_listed.erase(listed);
    }
  }
  for (const RecordSummary& summary : source.fetching_listed) {
    if (is_about_to_leave(summary.id)) source.listed.push_back(summary);
  }
  source.fetching.clear();
  source.fetching_listed.clear();
}

// A copy that was turned away would otherwise stay listed for as long as the peer is slow.
void Repair::take_late_answer(Source& source, const RecordCopies& copies) {
  const auto asked = source.overdue.extract(copies.number);
  if (!asked) return;
  MOEHUB_PROBE("records.fetch_answered_late");
  const auto is_answered = [&](const RecordSummary& summary) {
    return std::ranges::count(asked.mapped(), summary.id, &RecordSummary::id) > 0 &&
           std::ranges::count(copies.left_out, summary.id) == 0 && !is_about_to_leave(summary.id);
  };
  std::erase_if(source.listed, is_answered);
  std::erase_if(source.fetching_listed, is_answered);
}

Micros Repair::poll() {
  const Micros now = clock_.now();
  Micros next = kNever;
  for (Seat member = 0; member < group_.size(); ++member) {
    if (member == group_.self()) continue;
    Source& source = source_of(member);
    if ((group_.alive() & only(member)) != 0 && table_.error().empty()) {
      next = std::min(next, fetch_from(member, now));
      next = std::min(next, pull_from(member, now));
    } else {
      // Whatever is in flight is probably lost, and must not keep other peers from being asked.
      source.pull_at = source.fetch_at = 0;
      source.fetching.clear();
      source.wanted.clear();
    }
  }
  homecoming_.merge_fitted();
  if (!group_.current()) advance_standing();
  return next;
}

size_t Repair::fetch_size(const Source& source) const {
  return group_.current() ? kLeastPerFetch
                          : std::clamp(source.fitting_a_reply, kLeastPerFetch, kMostPerFetch);
}

Micros Repair::fetch_from(Seat member, Micros now) {
  Source& source = sources_[member];
  if (source.fetch == 0 && source.wanted.empty() && source.listed.empty()) return kNever;
  if (now < source.fetch_at) return source.fetch_at;
  if (const uint64_t number = std::exchange(source.fetch, 0); number != 0) {
    MOEHUB_PROBE("records.fetch_timed_out");
    // Last, since the answer may be on its way.
    source.listed.insert(source.listed.end(), source.fetching_listed.begin(), source.fetching_listed.end());
    source.fetching.clear();
    source.overdue[number] = std::exchange(source.fetching_listed, {});
    if (source.overdue.size() > kMostOverdueFetches) source.overdue.erase(source.overdue.begin());
    // Another peer gets the first try at those, since this one may be unable to read them.
    return source.fetch_at = now + kTurnForOthers;
  }
  // The commit that clears the backlog brings another poll.
  if (table_.committer().backlog() >= 2 * fetch_size(source) || table_.committer().is_full()) return kNever;

  while (!source.wanted.empty() && source.fetching.size() < fetch_size(source)) {
    const StreamId id = source.wanted.extract(source.wanted.begin()).value();
    if (!is_being_fetched(id)) source.fetching.push_back(id);
  }
  if (now >= source.listed_due) choose_listed(source);
  if (source.fetching.empty())
    return source.listed.empty() ? kNever : std::max(source.listed_due, now + kFetchGap);
  MOEHUB_PROBE("records.fetched");
  source.fetch = ++numbers_;
  group_.send(only(member), FetchRecords{source.fetch, source.fetching, group_.is_restored()});
  return source.fetch_at = now + kReplyTimeout;
}

void Repair::choose_listed(Source& source) {
  for (size_t left = source.listed.size(); left > 0 && source.fetching.size() < fetch_size(source); --left) {
    const RecordSummary summary = source.listed.front();
    source.listed.pop_front();
    if (!is_worth_fetching(summary)) continue;
    if (is_being_fetched(summary.id) || is_about_to_leave(summary.id)) {
      source.listed.push_back(summary);
    } else {
      source.fetching.push_back(summary.id);
      source.fetching_listed.push_back(summary);
    }
  }
}

bool Repair::is_worth_fetching(const RecordSummary& summary) {
  return group_.is_restored() ? homecoming_.must_see(summary) : table_.is_behind(summary);
}

// A restored member expires nothing, so it would wait for such a copy for ever.
bool Repair::is_about_to_leave(const StreamId& id) const {
  return table_.is_leaving(id) && !(group_.is_restored() && table_.entry_held(id));
}

bool Repair::is_being_fetched(const StreamId& id) const {
  return std::ranges::any_of(
      sources_, [&](const Source& source) { return std::ranges::count(source.fetching, id) > 0; });
}

Micros Repair::pull_from(Seat member, Micros now) {
  Source& source = sources_[member];
  if (source.page_open) {
    if (!source.listed.empty() || !source.fetching_listed.empty() || awaits_ledger(member)) return kNever;
    source.page_open = false;
    source.ledger_hurried = 0;
    source.overdue.clear();
    if (!source.more) {
      source.merged_with_greeted = source.greeted_at_pull;
      source.merged_intact = source.intact_at_pull;
      source.merged_as_of = source.pulled_at;
    }
    source.pull_at = source.more ? now : now + kPullPeriod;
  }
  const bool unmerged = needs_merge(member);
  if (source.pull == 0 && !unmerged && !source.more && source.cursor == group_.head_of(member))
    return confirm_idle(member, now);
  if (now < source.pull_at && (source.pull != 0 || !unmerged)) return source.pull_at;
  if (source.pull == 0) {
    source.pull = ++numbers_;
    source.pulled_at = now;
    source.idle_check = 0;
    source.greeted_at_pull = group_.greeted();
    source.intact_at_pull = (group_.intact() & only(member)) != 0;
  }
  const bool is_far_behind = source.more || source.cursor == ChangeCursor{};
  group_.send(only(member), PullChanges{source.pull, source.cursor,
                                        is_far_behind ? table_.sums() : HeldSums{}, group_.is_restored()});
  return source.pull_at = now + kReplyTimeout;
}

// The heartbeat that shows no changes may have been held up. An answer to a later question comes behind any
// newer.
Micros Repair::confirm_idle(Seat member, Micros now) {
  Source& source = sources_[member];
  if (source.idle_check != 0) {
    if (!ledger_.has_pulled(member, source.idle_check)) return kNever;
    source.idle_check = 0;
    source.merged_as_of = source.pulled_at;
  }
  if (const Micros due = next_beat(source.pulled_at, kIdleCheckPeriod); now < due) return due;
  source.pulled_at = now;
  source.idle_check = ledger_.hurry(member);
  return kNever;
}

// A pass of catching up ends with the ledger, since a record that went during it has left only a row.
bool Repair::awaits_ledger(Seat member) {
  Source& source = sources_[member];
  if (source.more || group_.current() || group_.is_restored()) return false;
  if (source.ledger_hurried == 0) source.ledger_hurried = ledger_.hurry(member);
  return !ledger_.has_pulled(member, source.ledger_hurried);
}

// A pass counts only if it began after the last greeting. Before it, that peer could still count an answer of
// an earlier boot together with one that another peer gave after being read.
MemberSet Repair::merged() const {
  return group_.greeted() &
         group_.select([&](Seat member) { return sources_[member].merged_with_greeted == group_.greeted(); });
}

bool Repair::needs_merge(Seat member) const {
  if (group_.current()) return false;
  return (merged() & only(member)) == 0 ||
         ((group_.intact() & only(member)) != 0 && !sources_[member].merged_intact);
}

MemberSet Repair::intact_among(MemberSet read) const {
  return read & group_.intact() & group_.select([&](Seat member) {
    return member == group_.self() || sources_[member].merged_intact;
  });
}

// A declaration may have lapsed unknown to these members. A majority of intact disks lacks nothing even then.
bool Repair::may_do_without_the_lost(MemberSet read) const {
  return (read | group_.lost()) == group_.everyone() &&
         (group_.is_majority(intact_among(read)) || group_.is_loss_accepted_by(read));
}

// A proved disk has forgotten no more than a member that was frozen. The others say what it missed meanwhile.
bool Repair::may_rest_on_proof(MemberSet read) const {
  return group_.is_proved() && group_.is_majority(intact_among(read));
}

// Unless a majority is intact, any one peer may hold the last copy of a retry.
bool Repair::has_fitted_restore(MemberSet read) {
  return homecoming_.merge_fitted() && (read == group_.everyone() || group_.is_majority(intact_among(read)) ||
                                        may_do_without_the_lost(read));
}

// It has only looked so far, so catching up begins now.
void Repair::end_restore() {
  group_.end_restore();
  last_look_ = numbers_;
  std::ranges::fill(sources_, Source{});
}

std::string Repair::why_restore_waits() const {
  if (!group_.is_restored() || (group_.absent() & ~merged()) == 0) return {};
  return "it has been restored, and a coordinator that is away may hold streams that the backup would cut; "
         "start that one, or give those up by `moehub declare-lost --accept-loss` with its name";
}

void Repair::advance_standing() {
  const MemberSet unmerged = group_.peers() & ~merged();
  const MemberSet read = group_.everyone() & ~unmerged;
  if (group_.awaits_former_group()) return;
  if (group_.is_restored()) {
    if (has_fitted_restore(read)) end_restore();
    return;
  }
  if (!group_.is_majority(read)) return;
  waiting_since_ = (unmerged & ~group_.absent()) == 0 ? kNever : std::min(waiting_since_, clock_.now());
  const bool has_waited = (awaited() & ~group_.absent()) == 0;
  if (unmerged == 0 || may_do_without_the_lost(read) || (has_waited && may_rest_on_proof(read))) {
    spdlog::info("stream records are current");
    if (!group_.is_majority(read & group_.intact())) {
      table_.copy_marks().doubt();
      log_loss_of_most_disks(home_, group_.wall());
      if (unmerged != 0) table_.notes().doubt_earlier_streams();
    }
    group_.become_current(read);
  } else if (!group_.settled() && has_waited) {
    MOEHUB_PROBE("records.settled_without_a_peer");
    spdlog::warn("stream records have caught up with a coordinator absent or slow");
    group_.settle();
  }
}

MemberSet Repair::awaited() const {
  return clock_.now() >= later_by(waiting_since_, kWaitForSlowPeers) ? 0 : group_.peers() & ~merged();
}

bool Repair::is_in_step() const {
  const Micros since = std::max<Micros>(0, clock_.now() - kLongestStepBehind);
  return !group_.is_restored() && group_.is_majority(group_.select([&](Seat member) {
    return member == group_.self() || sources_[member].merged_as_of > since;
  }));
}

bool Repair::catching_up() const {
  return !group_.current() && (!group_.settled() || (group_.live_peers() & awaited()) != 0);
}

}  // namespace moehub
