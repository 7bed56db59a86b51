#include "streams/committer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kWriteRetry = 500 * kMillisecond;
constexpr Micros kStuckWrite = 5 * kSecond;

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

void Committer::start(uint64_t log_position) {
  log_.position = log_position + 1;
  add(entry_of(key_of(KeyKind::kVersion), kStoreVersion));
}

void Committer::mark(Record& record, Rewrite rewrite) {
  if (record.rewrite == Rewrite::kNothing) marked_.push_back(&record);
  if (record.rewrite < Rewrite::kProgress && rewrite >= Rewrite::kProgress) ++backlog_;
  record.rewrite = std::max(record.rewrite, rewrite);
  can_wait_ = can_wait_ && rewrite == Rewrite::kTokens && record.can_wait_from(record.written);
}

void Committer::erase_body(const StreamId& id) {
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
  if (busy_ || (marked_.empty() && batch_.empty() && !group_.standing_changed())) return retry_at_;

  const Micros due_at = began_at_ + save_period_;
  if (can_wait_ && batch_.empty() && !group_.standing_changed() && clock_.now() < due_at) return due_at;
  fold_old_slots();
  prefetch(marked_);
  for (Record* record : marked_) add_record(*record);
  committing_.swap(marked_);
  marked_.clear();
  can_wait_ = true;
  backlog_ = 0;
  if (!log_.runs.runs.empty()) {
    add(entry_of(key_of(KeyKind::kLog, static_cast<uint32_t>(log_.position % log_slots_)), log_));
    log_.runs.runs.clear();
    log_.runs.tokens.clear();
    ++log_.position;
  }
  add(entry_of(key_of(KeyKind::kHeader), StoredHeader{group_.begin_commit(), log_.position - 1}));
  busy_ = true;
  write(std::exchange(batch_, {}));
  return kNever;
}

// Starts half a turn early and takes a few records a commit, so that no single commit is large.
void Committer::fold_old_slots() {
  for (size_t allowed = 1 + 2 * logged_.size() / log_slots_; !logged_.empty(); logged_.pop_front()) {
    const auto& [position, id] = logged_.front();
    const uint64_t age = log_.position - position;
    if (age < log_slots_ / 2 || (allowed == 0 && age < log_slots_)) return;
    const auto found = records_.find(id);
    if (found == records_.end() || found->second->logged_at != position) continue;
    MOEHUB_PROBE("records.log_folded");
    mark(*found->second, Rewrite::kProgress);
    if (allowed > 0) --allowed;
  }
}

void Committer::add_record(Record& record) {
  const Rewrite rewrite = std::exchange(record.rewrite, Rewrite::kNothing);
  if (record.dropped) {
    record.logged_at = 0;
    add({key_of(KeyKind::kUnfinished, record.id)});
    erase_body(record.id);
  } else if (rewrite == Rewrite::kTokens) {
    record.add_run_to(log_.runs, record.written);
    if (record.logged_at == 0) logged_.emplace_back(record.logged_at = log_.position, record.id);
  } else {
    record.logged_at = 0;
    if (rewrite == Rewrite::kAll) add(entry_of(key_of(KeyKind::kOrigin, record.id), record.origin));
    if (record.ended()) add({key_of(KeyKind::kUnfinished, record.id)});
    add(entry_of(key_of(record.ended() ? KeyKind::kFinished : KeyKind::kUnfinished, record.id),
                 record.progress));
  }
  record.written = record.length();
  record.writing = true;
  // Trust is judged now: what the member merges later, and is trusted for, is not in this commit.
  reports_.push_back(record.report(group_.trust_for(record.origin)));
}

void Committer::write(Store::Entries batch) {
  began_at_ = clock_.now();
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
  group_.end_commit();
  prefetch(committing_);
  for (size_t i = 0; i < committing_.size(); ++i) {
    committing_[i]->writing = false;
    on_durable_(*committing_[i], reports_[i]);
  }
  reports_.clear();
  busy_ = false;
}

}  // namespace moehub
