#pragma once

// What a stream costs if it goes without an ending; journal/unsaved-tokens.md explains why.

#include <array>
#include <cstdint>
#include <optional>

#include "protocol/ledger.h"
#include "streams/replication/member_set.h"

namespace moehub {

class ReplicaGroup;

// One member's account of its copy, in the answer's tokens. Each number merges by maximum.
struct CopyNote {
  enum State : uint8_t {
    kNone,
    kDraft,  // only `held` can be relied on
    kFinal,  // its member was current, and the stream could not come back to it
  };

  uint64_t state = kNone;
  std::optional<uint64_t> held;  // on its disk, if it let a copy with tokens go
  uint64_t saved_earlier = 0;    // its earlier boots took no more than this for saved
  // The most that each member has heard of its disk. Its own place is for its earlier boots.
  std::array<uint64_t, kMaxMembers> told{};

  // Nothing is known of what its earlier boots said, except that no more than this was saved then.
  void forget_up_to(uint64_t tokens);
  void merge(const CopyNote& other);
};

// Some members of one group, whose final notes are yet to come.
struct AwaitedNotes {
  uint64_t group = 0;
  MemberSet members = 0;
};

// Seats mean nothing to a group with other members.
uint64_t mark_of_members(const ReplicaGroup& group);
AwaitedNotes notes_of_all(const ReplicaGroup& group);

// The rest take a charge's row that has no ending.
bool has_notes(const LedgerRow& row);
// Whether it has none, or only that group's.
bool takes_notes_of(const LedgerRow& row, uint64_t group);
CopyNote note_in(const LedgerRow& row, Seat seat);
void add_note(LedgerRow& row, const ReplicaGroup& group, const CopyNote& own);

// Of its `longest` copy, those that were on a majority's disks or may have been delivered. With `awaited`,
// the least that this can come to once those have spoken.
uint64_t tokens_by_notes(const LedgerRow& row, uint64_t longest, AwaitedNotes awaited = {});

}  // namespace moehub
