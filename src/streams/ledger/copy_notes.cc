#include "streams/ledger/copy_notes.h"

#include <algorithm>
#include <functional>

#include <xxhash.h>

#include "protocol/driving.h"
#include "streams/ledger/old_notes.h"
#include "streams/ledger/usage_rows.h"
#include "streams/replication/group.h"

namespace moehub {
namespace {

// Stored, so none may move. The second is the first's complement, so two groups' marks never merge into one.
enum Place : uint8_t { kGroup = kFirstPlaceOfNotes, kGroupAgain, kFirstNote };
enum PlaceInNote : uint8_t { kState, kHeld, kSavedEarlier, kFirstTold, kNoteSize = kFirstTold + kMaxMembers };

constexpr uint64_t kAnyNumber = UINT64_MAX;

size_t place_of_note(Seat seat) { return kFirstNote + size_t{kNoteSize} * seat; }
Seat size_of(uint64_t group) { return group % (1 << kMemberBits); }

uint64_t tokens_by_new_notes(const LedgerRow& row, AwaitedNotes awaited) {
  const uint64_t group = count_at(row, kGroup);
  const Seat size = size_of(group);
  if (!takes_notes_of(row, group) || size == 0 || size > kMaxMembers) return kAnyNumber;
  std::array<CopyNote, kMaxMembers> notes;
  for (Seat seat = 0; seat < size; ++seat) {
    notes[seat] = note_in(row, seat);
    const bool is_awaited = awaited.group == group && (awaited.members & only(seat)) != 0;
    if (notes[seat].state != CopyNote::kFinal && !is_awaited) notes[seat].forget_up_to(kAnyNumber);
  }
  // The copy was an earlier release's or a backup's.
  if (std::ranges::none_of(notes, [](const CopyNote& note) { return note.held.has_value(); }))
    return kAnyNumber;
  uint64_t tokens = on_a_majority_of(size, [&](Seat seat) { return notes[seat].held.value_or(0); });
  // A member takes for saved only what a majority has told it of. Its last boot's count is in the row.
  for (Seat counter = 0; counter < size; ++counter) {
    const uint64_t heard = on_a_majority_of(size, [&](Seat seat) { return notes[seat].told[counter]; });
    tokens = std::max(tokens, std::min(heard, notes[counter].saved_earlier));
  }
  return tokens;
}

}  // namespace

void CopyNote::forget_up_to(uint64_t tokens) {
  CopyNote unknown{.saved_earlier = tokens};
  unknown.told.fill(tokens);
  merge(unknown);
}

void CopyNote::merge(const CopyNote& other) {
  state = std::max(state, other.state);
  held = std::max(held, other.held);
  saved_earlier = std::max(saved_earlier, other.saved_earlier);
  std::ranges::transform(told, other.told, told.begin(), std::ranges::max);
}

uint64_t mark_of_members(const ReplicaGroup& group) {
  std::array<NodeId, kMaxMembers> members{};
  for (Seat seat = 0; seat < group.size(); ++seat) members[seat] = group.node(seat);
  return XXH3_64bits(members.data(), sizeof members) << kMemberBits | group.size();
}

AwaitedNotes notes_of_all(const ReplicaGroup& group) { return {mark_of_members(group), group.everyone()}; }

bool has_notes(const LedgerRow& row) { return count_at(row, kGroup) != 0; }

bool takes_notes_of(const LedgerRow& row, uint64_t group) {
  return !has_notes(row) || (count_at(row, kGroup) == group && count_at(row, kGroupAgain) == ~group);
}

CopyNote note_in(const LedgerRow& row, Seat seat) {
  const size_t first = place_of_note(seat);
  CopyNote note{count_at(row, first + kState), number_in(count_at(row, first + kHeld)),
                count_at(row, first + kSavedEarlier)};
  for (Seat other = 0; other < kMaxMembers; ++other)
    note.told[other] = count_at(row, first + kFirstTold + other);
  return note;
}

void add_note(LedgerRow& row, const ReplicaGroup& group, const CopyNote& own) {
  const size_t first = place_of_note(group.self());
  row.counts.resize(std::max(row.counts.size(), first + kFirstTold + group.size()));
  const auto raise = [&](size_t place, uint64_t count) {
    row.counts[place] = std::max(row.counts[place], count);
  };
  const uint64_t mark = mark_of_members(group);
  raise(kGroup, mark);
  raise(kGroupAgain, ~mark);
  raise(first + kState, own.state);
  raise(first + kHeld, count_of(own.held));
  raise(first + kSavedEarlier, own.saved_earlier);
  for (Seat other = 0; other < group.size(); ++other) raise(first + kFirstTold + other, own.told[other]);
}

uint64_t tokens_by_notes(const LedgerRow& row, uint64_t longest, AwaitedNotes awaited) {
  const uint64_t noted = std::min({longest, tokens_by_new_notes(row, awaited), tokens_by_old_notes(row)});
  // No copy runs further ahead of the saved tokens, whatever a disk that went back may say.
  return std::max(noted, longest - std::min<uint64_t>(longest, kRunAhead));
}

}  // namespace moehub
