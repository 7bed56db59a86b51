#include "streams/ledger/note_keeper.h"

#include "streams/records/record_table.h"

namespace moehub {
namespace {

// A charge can come a little before its stream's erasure.
constexpr Micros kRetryPeriod = 100 * kMillisecond;

// Its version is later than the date of any stream from before most disks were last given up.
RowKey key_of_loss() { return {RowKind::kUsageMark, "given up"}; }

}  // namespace

void NoteKeeper::load(bool is_disk_proved) {
  is_disk_proved_ = is_disk_proved;
  // An earlier release dropped its copies without a note.
  const auto doubt_if_missing = [](CopyNote& note, uint64_t longest) {
    if (note.state == CopyNote::kNone) note.forget_up_to(longest);
  };
  for (const OwnedId& stream : table_.tally().take_changes_to_note()) {
    if (!write_notes_on(stream, doubt_if_missing)) unfinished_.insert(stream);
  }
}

Micros NoteKeeper::poll() {
  is_disk_proved_ &= group_.disk() == DiskState::kIntact;
  const std::set<OwnedId> changed = table_.tally().take_changes_to_note();
  unfinished_.insert(changed.begin(), changed.end());
  if (std::exchange(was_current_, group_.current()) != group_.current() && group_.current())
    bound_earlier_boots();
  for (const OwnedId& stream : changed) {
    if (write_notes_on(stream)) unfinished_.erase(stream);
  }
  if (unfinished_.empty() || !group_.current()) return kNever;
  if (clock_.now() < retry_at_) return retry_at_;
  std::erase_if(unfinished_, [this](const OwnedId& stream) { return write_notes_on(stream); });
  return retry_at_ = clock_.now() + kRetryPeriod;
}

void NoteKeeper::doubt_earlier_streams() {
  table_.ledger().merge(
      {.key = key_of_loss(), .version = static_cast<uint64_t>(later_by(group_.wall(), margin_))});
}

bool NoteKeeper::may_have_been_given_up(const Charge& charge) const {
  const std::optional<LedgerRow> loss = table_.ledger().find(key_of_loss());
  return loss && charge.created_wall - charge.spread < static_cast<Micros>(loss->version);
}

void NoteKeeper::bound_earlier_boots() {
  for (const auto& [id, record] : table_.in_memory()) {
    record->saved_earlier = record->length();
    if (!is_disk_proved_) record->note_told(group_.everyone(), record->length());
  }
  const auto bound = [this](CopyNote& note, uint64_t longest) {
    if (note.state == CopyNote::kFinal) return;
    note.saved_earlier = std::max(note.saved_earlier, longest);
    if (!is_disk_proved_) note.forget_up_to(longest);
  };
  std::erase_if(unfinished_, [&](const OwnedId& stream) { return write_notes_on(stream, bound); });
}

// Attempts with one key can have different rows, and each needs the whole note.
bool NoteKeeper::write_notes_on(const OwnedId& stream,
                                const std::function<void(CopyNote&, uint64_t)>& amend) {
  std::vector<LedgerRow> rows = table_.tally().rows_of(stream);
  std::erase_if(rows, [mark = mark_of_members(group_)](const LedgerRow& row) {
    return !needs_notes(row) || !takes_notes_of(row, mark);
  });
  bool are_all_final = true;
  for (LedgerRow row : rows) {
    const Charge charge = charge_in(row);
    CopyNote note;
    uint64_t longest = 0;
    bool is_over = group_.current();
    for (const LedgerRow& other : rows) {
      const Charge copy = charge_in(other);
      if (!are_one_stream(charge, copy)) continue;
      note.merge(note_in(other, group_.self()));
      longest = std::max(longest, count_at(other, kCompletionTokens));
      is_over = is_over && cannot_come_back(copy);
    }
    if (amend) amend(note, longest);
    if (!note.held && may_have_been_given_up(charge)) note.forget_up_to(UINT32_MAX);
    note.merge({.state = is_over ? CopyNote::kFinal : CopyNote::kDraft});
    add_note(row, group_, note);
    table_.ledger().merge(row);
    if (table_.tally().was_ended_by_restore(charge.account.era)) keep_from_other_courses(row);
    are_all_final &= note.state == CopyNote::kFinal;
  }
  return are_all_final;
}

// An ending that a later restore brings keeps only the saved tokens.
void NoteKeeper::keep_from_other_courses(const LedgerRow& row) {
  if (const Charge charge = charge_in(row); charge.tokens() == charge_in(row, notes_of_all(group_)).tokens())
    table_.ledger().merge(row_of(charge.standing_alone()));
}

bool NoteKeeper::cannot_come_back(const Charge& charge) const {
  const std::optional<EndedEntry> held = table_.entry_held(charge.id);
  if (held && !is_later_stream(held->created_wall, charge.created_wall, charge.expires_wall)) return false;
  return table_.time().has_passed(charge.expires_wall) ||
         table_.erasure_over(charge.id, charge.account.owner, charge.created_wall, /*ended=*/false, {});
}

}  // namespace moehub
