#include "streams/store/two_histories.h"

#include "streams/ledger/usage_rows.h"
#include "streams/records/record_table.h"
#include "streams/store/disk_format.h"

namespace moehub {
namespace {

bool has_ended(const RecordCopy& copy) { return copy.progress.ending != Finish::kNone; }

// The date in a prompt can give one key two answers.
bool is_one_answer(const RecordCopy& one, const RecordCopy& other) {
  const auto [left, right] = std::ranges::mismatch(one.progress.tokens, other.progress.tokens);
  return (left == one.progress.tokens.end() || right == other.progress.tokens.end()) &&
         one.origin.request.generation.prompt == other.origin.request.generation.prompt;
}

// A disk does not say how many of its tokens were saved, so any may have been delivered.
RecordProgress only_tokens_of(RecordProgress progress) {
  const auto length = static_cast<uint32_t>(progress.tokens.size());
  return {.tokens = std::move(progress.tokens), .complete = progress.complete, .saved = length};
}

bool is_of_one_id(const Erasure& erasure) {
  return erasure.is_of_a_record() || erasure.cause == Erasure::Cause::kErasedUnseen;
}

bool spare_follow_ups_from(Micros created_wall, Erasure& erasure) {
  if (created_wall < erasure.made_at() || created_wall >= erasure.end_of_follow_ups()) return false;
  erasure.follow_ups_before_wall = created_wall;
  return true;
}

}  // namespace

std::optional<RecordCopy> fit_to(const RecordCopy& held, RecordCopy backed_up, Micros wall) {
  if (place_in_time(held) == place_in_time(backed_up) || !may_have_been_shown(held.progress))
    return backed_up;
  RecordProgress& progress = backed_up.progress;
  const Micros held_created_wall = held.origin.request.created_wall;
  const Micros held_expires_wall = expiry_of(held.origin, held.progress);
  if (is_later_stream(backed_up.origin.request.created_wall, held_created_wall, held_expires_wall))
    return backed_up;
  const bool is_retry = held_created_wall > backed_up.origin.request.created_wall;
  if (!is_one_answer(held, backed_up) ||
      (is_retry && expiry_of(backed_up.origin, progress) <= std::max(wall, held_created_wall)))
    return std::nullopt;

  const bool is_cut = progress.ending >= Finish::kCancelled;
  const bool is_longer = progress.tokens.size() > held.progress.tokens.size();
  if (has_ended(held)) {
    if (!has_ended(backed_up) && is_longer) progress = only_tokens_of(std::move(progress));
  } else if (is_retry) {
    // Nobody has called for an end to the retry.
    if (is_cut || !has_ended(backed_up)) progress = only_tokens_of(std::move(progress));
  } else if (is_cut && progress.tokens.size() < held.progress.tokens.size()) {
    if (progress.ending == Finish::kCancelled) backed_up.origin.cancelled_at = progress.tokens.size();
    progress = only_tokens_of(std::move(progress));
  }
  if (!is_retry) return backed_up;

  backed_up.origin = held.origin;
  if (has_ended(backed_up)) {
    const Micros if_it_ends_now = std::min(held_expires_wall, later_by(wall, held.origin.retention));
    progress.expires_wall = std::max(progress.expires_wall, if_it_ends_now);
  }
  return backed_up;
}

void for_each_held(RecordTable& table, const std::function<void(const EndedEntry&)>& visit) {
  for (RecordChanges page{.more = true}; page.more;) {
    page = table.changes_after(page.through, {});
    for (const RecordSummary& summary : page.summaries) {
      if (const std::optional<EndedEntry> held = table.entry_held(summary.id)) visit(*held);
    }
  }
}

ErasureDater::ErasureDater(RecordTable& backup) : backup_(backup) {
  for_each_held(backup, [this](const EndedEntry& held) {
    last_created_wall_ = std::max(last_created_wall_, held.created_wall);
  });
  for (const LedgerRow& row : backup.ledger().rows_of(RowKind::kUsage)) {
    if (row.key.serial != 0) last_created_wall_ = std::max(last_created_wall_, charge_in(row).created_wall);
  }
}

std::vector<Erasure> ErasureDater::dated(std::vector<Erasure> erasures) const {
  for (Erasure& erasure : erasures) {
    if (!is_of_one_id(erasure) || erasure.made_at() != kNever) continue;
    // An erasure outlasts every copy that there was, so such a copy is of a retry.
    const std::optional<EndedEntry> held = backup_.entry_held(erasure.id);
    const bool holds_retry = held && held->last_expiry_wall > erasure.lapses_wall;
    erasure.made_wall = holds_retry ? held->created_wall : later_by(last_created_wall_, 1);
  }
  return erasures;
}

std::vector<Erasure> erasures_that_name(const RecordCopy& copy, const HeldErasures& erasures) {
  std::vector<Erasure> found;
  for (const Erasure& like :
       {Erasure{copy.id}, Erasure{copy.id, copy.origin.request.owner, 0, Erasure::Cause::kErasedUnseen}}) {
    if (const Erasure* known = erasures.find_stored(like)) found.push_back(*known);
  }
  return found;
}

bool spare_later_stream(const RecordCopy& held, Erasure& erasure) {
  // The oldest formats saved no lifetimes to go by.
  if (!is_of_one_id(erasure) || !held.origin.keyed || is_of_old_format(held.origin.key)) return false;
  const Micros created_wall = held.origin.request.created_wall;
  // One without a date still outlasts every copy that there was, by a margin that may not be today's.
  const bool came_later =
      created_wall >= erasure.made_at() ||
      (erasure.made_wall == kNever && last_expiry_of(held.origin, held.progress) > erasure.lapses_wall);
  if (!came_later || !may_have_been_shown(held.progress) || created_wall >= erasure.before_wall) return false;
  erasure.before_wall = created_wall;
  if (created_wall < erasure.end_of_follow_ups()) erasure.follow_ups_before_wall = created_wall;
  return true;
}

void spare_later_follow_up(const RecordCopy& copy, RecordTable& table) {
  if (!may_have_been_shown(copy.progress)) return;
  const Request& request = copy.origin.request;
  for (const StreamId& source : request.sources) {
    const Erasure* known =
        table.erasures().find_stored({source, request.owner, 0, Erasure::Cause::kErasedUnseen});
    if (known == nullptr) continue;
    if (Erasure erasure = *known; spare_follow_ups_from(request.created_wall, erasure))
      table.replace(erasure);
  }
}

void spare_later_follow_ups(RecordTable& table, Erasure& erasure) {
  if (!erasure.with_follow_ups) return;
  for (const StreamId& id : table.follow_ups_of(erasure.owner, {&erasure.id, 1})) {
    const Record* record = table.find(id);
    const std::optional<EndedEntry> held = table.entry_held(id);
    if (held && (record == nullptr || may_have_been_shown(record->progress)))
      spare_follow_ups_from(held->created_wall, erasure);
  }
}

}  // namespace moehub
