#include "streams/ledger/old_notes.h"

#include "streams/ledger/usage_rows.h"

namespace moehub {
namespace {

enum Place : uint8_t { kMembers = 16, kFirstHeld, kFirstTold = kFirstHeld + kMaxMembers, kFirstVote = 29 };

constexpr uint64_t kAnyNumber = UINT64_MAX;
constexpr MemberSet kEverySeat = only(kMaxMembers) - 1;

struct OldNote {
  std::optional<uint64_t> held;
  MemberSet unreached = 0;  // with itself, or empty if it had restarted
  uint32_t told = 0;        // those never heard that it held more
  uint64_t ballot = kAnyNumber;
  uint64_t ending = kAnyNumber;  // the length that it accepted in that ballot
};

OldNote old_note_in(const LedgerRow& row, Seat seat) {
  OldNote note{number_in(count_at(row, kFirstHeld + seat))};
  if (const auto told = number_in(count_at(row, kFirstTold + seat))) {
    note.unreached = kEverySeat & ~static_cast<MemberSet>(*told >> 32);
    note.told = static_cast<uint32_t>(*told);
  }
  if (const auto ending = number_in(count_at(row, kFirstVote + 2 * seat + 1))) {
    note.ballot = count_at(row, kFirstVote + 2 * seat);
    note.ending = *ending;
  }
  return note;
}

}  // namespace

uint64_t tokens_by_old_notes(const LedgerRow& row) {
  const uint64_t size = count_at(row, kMembers);
  if (size == 0 || size > kMaxMembers) return kAnyNumber;
  std::array<OldNote, kMaxMembers> notes;
  for (Seat seat = 0; seat < kMaxMembers; ++seat) notes[seat] = old_note_in(row, seat);
  const auto before_endings = [&](Seat seat, uint64_t tokens) {
    for (const OldNote& other : notes) {
      if (other.ballot >= notes[seat].ballot) tokens = std::min(tokens, other.ending);
    }
    return tokens;
  };
  uint64_t tokens =
      on_a_majority_of(size, [&](Seat seat) { return before_endings(seat, notes[seat].held.value_or(0)); });
  for (Seat counter = 0; counter < size; ++counter) {
    if (notes[counter].unreached != 0) continue;
    const auto heard_of = [&](Seat seat) {
      const OldNote& note = notes[seat];
      const uint64_t told = (note.unreached & only(counter)) != 0 ? note.told : kAnyNumber;
      return before_endings(seat, std::min(note.held.value_or(kAnyNumber), told));
    };
    tokens = std::max(tokens, on_a_majority_of(size, heard_of));
  }
  return tokens;
}

}  // namespace moehub
