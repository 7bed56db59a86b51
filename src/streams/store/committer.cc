#include "streams/store/committer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kWriteRetry = 500 * kMillisecond;
constexpr Micros kStuckWrite = 5 * kSecond;
// An erasure can wait for two rounds, which must take under 20 s. A busy log has folded its records by then.
constexpr Micros kClearingPeriod = 8 * kSecond;
// More than a whole group has on its way to a majority, so only a member that lags turns any away.
constexpr size_t kMostRequestBytes = 48 << 20;
// Each commit clears at least this much, and as much more as ends a round in time.
constexpr Micros kClearingTime = kSecond / 2;
constexpr size_t kSlotsClearedPerCommit = 32;
constexpr size_t kFoldsForClearingPerCommit = 2;

}  // namespace

Committer::Committer(Records& records, ReplicaGroup& group, Store& store, const Clock& clock,
                     uint32_t log_slots, Micros save_period, OnDurable on_durable)
    : records_(records),
      group_(group),
      store_(store),
      clock_(clock),
      log_slots_(log_slots),
      save_period_(save_period),
      on_durable_(std::move(on_durable)) {}

void Committer::start(uint64_t log_position, Store::Entries corrections) {
  oldest_slot_ = log_.position = log_position + 1;
  clear_at_ = clock_.now() + kClearingPeriod;
  batch_ = std::move(corrections);
}

void Committer::mark(Record& record, Rewrite rewrite) {
  if (record.rewrite == Rewrite::kNothing) marked_.push_back(&record);
  if (record.rewrite < Rewrite::kProgress && rewrite >= Rewrite::kProgress) ++backlog_;
  if (record.rewrite < Rewrite::kAll && rewrite == Rewrite::kAll && !record.dropped)
    request_bytes_ += bytes_of(record.origin.request);
  guards_next_ |= rewrite >= Rewrite::kProgress && has_vote_on_ending(record.progress);
  record.rewrite = std::max(record.rewrite, rewrite);
  can_wait_ = can_wait_ && rewrite == Rewrite::kTokens && record.can_wait_from(record.written);
}

bool Committer::is_full() const { return request_bytes_ >= kMostRequestBytes; }

// A peer may have failed some commits before that showed, so one more is guarded then.
bool Committer::has_news_of_its_own() const {
  return group_.standing_changed() || (!guarded_ && !group_.has_every_witness());
}

void Committer::erase_body(const StreamId& id) {
  erased_ = true;
  for (const KeyKind kind : {KeyKind::kFinished, KeyKind::kOrigin}) add({key_of(kind, id)});
}

Micros Committer::poll() {
  if (retry_at_ != kNever && clock_.now() >= retry_at_) {
    retry_at_ = kNever;
    write(std::move(failed_batch_));
  }
  if (busy_ && error_.empty() && clock_.now() - began_at_ > kStuckWrite) {
    MOEHUB_PROBE("records.write_stuck");
    set_error(fmt::format("a write has not finished in {} s", kStuckWrite / kSecond));
  }
  if (busy_) return retry_at_;
  if ((erased_ || purge_owed_) && clock_.now() >= clear_at_) clear_log();
  if (marked_.empty() && batch_.empty() && !has_news_of_its_own())
    return erased_ || purge_owed_ ? clear_at_ : kNever;

  const Micros due_at = began_at_ + save_period_;
  if (can_wait_ && batch_.empty() && !has_news_of_its_own() && clock_.now() < due_at) return due_at;
  fold_old_slots();
  prefetch(marked_);
  for (Record* record : marked_) add_record(*record);
  committing_.swap(marked_);
  marked_.clear();
  only_folded_.clear();
  can_wait_ = true;
  backlog_ = request_bytes_ = 0;
  guarded_ = std::exchange(guards_next_, false) || !group_.has_every_witness();
  if (!log_.runs.runs.empty() || !log_.rewritten.empty()) {
    add(entry_of(key_of_slot(log_.position), log_));
    log_.runs.runs.clear();
    log_.runs.tokens.clear();
    log_.saved.clear();
    log_.rewritten.clear();
    ++log_.position;
  }
  if (std::exchange(format_, group_.format()) != group_.format()) add(version_entry(format_));
  add(entry_of(key_of(KeyKind::kHeader),
               StoredHeader{group_.begin_commit(store_.host_page()), log_.position - 1}));
  busy_ = true;
  write(std::exchange(batch_, {}));
  return kNever;
}

// Starts half a turn early and takes a few records a commit, so that no single commit is large.
void Committer::fold_old_slots() {
  for (size_t allowed = 1 + 2 * logged_.size() / log_slots_; !logged_.empty();) {
    const uint64_t age = log_.position - logged_.front().first;
    if (age < log_slots_ / 2 || (allowed == 0 && age < log_slots_)) return;
    if (fold_first_logged() && allowed > 0) --allowed;
  }
}

// False if that record had been rewritten already.
bool Committer::fold_first_logged() {
  const auto [position, id] = logged_.front();
  logged_.pop_front();
  const auto found = records_.find(id);
  if (found == records_.end() || found->second->logged_at != position) return false;
  MOEHUB_PROBE("records.log_folded");
  if (found->second->rewrite < Rewrite::kProgress) only_folded_.insert(id);
  mark(*found->second, Rewrite::kProgress);
  return true;
}

// Notes where the log stands, and a period later clears a little in each commit up to there.
void Committer::clear_log() {
  oldest_slot_ = std::max(oldest_slot_, log_.position - std::min<uint64_t>(log_.position, log_slots_));
  if (oldest_slot_ > clear_through_) {
    if (purge_owed_) store_.purge();
    purge_owed_ = std::exchange(erased_, false);
    clear_through_ = log_.position - 1;
    clear_at_ = clock_.now() + kClearingPeriod;
    return;
  }
  const Micros now = clock_.now();
  const auto commits_left = static_cast<size_t>(
      std::max<Micros>(1, (clear_at_ + kClearingTime - now) / std::max<Micros>(1, now - began_at_)));
  const size_t slots = std::max(kSlotsClearedPerCommit, (clear_through_ + 1 - oldest_slot_) / commits_left);
  const size_t most_folds = kFoldsForClearingPerCommit + logged_.size() / commits_left;
  const uint64_t last = std::min(clear_through_, oldest_slot_ + slots - 1);
  for (size_t folds = 0; oldest_slot_ <= last;) {
    if (logged_.empty() || logged_.front().first > oldest_slot_) {
      MOEHUB_PROBE("records.log_slot_cleared");
      add({key_of_slot(oldest_slot_++)});
    } else if (fold_first_logged() && ++folds == most_folds) {
      return;
    }
  }
}

void Committer::add_record(Record& record) {
  const Rewrite rewrite = std::exchange(record.rewrite, Rewrite::kNothing);
  const uint32_t saved = std::max(record.progress.saved, record.ended() ? 0 : record.saved_in_doubt);
  if (record.dropped) {
    record.logged_at = 0;
    add({key_of(KeyKind::kUnfinished, record.id)});
    erase_body(record.id);
  } else if (rewrite == Rewrite::kTokens) {
    record.add_run_to(log_.runs, record.written);
    if (saved > record.progress.saved) log_.saved.push_back({record.id, saved, record.hash_before(saved)});
    if (record.logged_at == 0) logged_.emplace_back(record.logged_at = log_.position, record.id);
  } else {
    record.logged_at = 0;
    if (rewrite == Rewrite::kAll) add(entry_of(key_of(KeyKind::kOrigin, record.id), record.origin));
    if (record.ended()) add({key_of(KeyKind::kUnfinished, record.id)});
    if (!record.ended() && !only_folded_.contains(record.id)) log_.rewritten.push_back(record.id);
    RecordProgress stored = record.progress;
    stored.saved = saved;
    add(entry_of(key_of(record.ended() ? KeyKind::kFinished : KeyKind::kUnfinished, record.id), stored));
  }
  record.written_before = std::exchange(record.written, record.length());
  record.writing = true;
  // Trust is judged now: what the member merges later, and is trusted for, is not in this commit.
  reports_.push_back(record.report(group_.trust_for(record.origin)));
  reports_.back().saved = saved;
}

void Committer::write(Store::Entries batch) {
  began_at_ = clock_.now();
  store_.guard_end_of_log(guarded_);
  store_.write(std::move(batch), [this](Result<> outcome, Store::Entries failed_batch) {
    if (outcome) return on_written();
    MOEHUB_PROBE("records.write_failed");
    set_error(std::move(outcome.error().message));
    failed_batch_ = std::move(failed_batch);
    retry_at_ = clock_.now() + kWriteRetry;
  });
}

void Committer::set_error(std::string error) {
  if (error_.empty()) spdlog::error("cannot write the stream store: {}", error);
  error_ = std::move(error);
}

void Committer::on_written() {
  if (!error_.empty()) spdlog::info("the stream store can be written again");
  error_.clear();
  ++commits_;
  commit_time_ += clock_.now() - began_at_;
  group_.end_commit(store_.host_page());
  prefetch(committing_);
  for (size_t i = 0; i < committing_.size(); ++i) {
    committing_[i]->writing = false;
    on_durable_(*committing_[i], reports_[i]);
  }
  reports_.clear();
  busy_ = false;
}

}  // namespace moehub
