#pragma once

// One member's copy of a record, and the pure rules by which copies grow and merge.

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/records.h"

namespace moehub {

// An index into the group's sorted members.
using Seat = uint32_t;
constexpr Seat kMaxMembers = 5;
// The low bits of ballots and driver numbers name their member, which makes them unique.
constexpr int kMemberBits = 3;
// Stands for ballot 0 where that must outrank a candidate. Every real ballot is higher.
constexpr uint64_t kLowestBallot = 1;

// The latest report from one member.
struct LastReport {
  uint64_t session = 0;  // void unless this is still the member's session
  Stand stand;
  uint32_t length = 0;
  uint32_t hash = 0;
  uint32_t saved = 0;
  uint32_t agreed = 0;  // this many of its tokens are known to equal ours
  Trust trust = Trust::kNone;
};

enum class WatchState : uint8_t { kNone, kOpening, kOpened };
// What must be written; each includes those before it.
enum class Rewrite : uint8_t { kNothing, kTokens, kProgress, kAll };
enum class Growth : uint8_t { kSame, kGrew, kGap, kDiverged };

// Ballots that only choose between attempts do not count.
inline bool has_vote_on_ending(const RecordProgress& progress) {
  return progress.stand != Stand{} && progress.wanted != Finish::kNone;
}

// Nothing in it shows that the record was ever opened.
inline bool is_untouched(const RecordProgress& progress) {
  return progress.tokens.empty() && progress.driver == 0 && !has_vote_on_ending(progress) &&
         progress.ending == Finish::kNone;
}

// A client may have been told of it, since a vote has got as far as an acceptance, or further.
inline bool may_have_been_shown(const RecordProgress& progress) {
  return !is_untouched(progress) || progress.stand.accepted != 0;
}

// A majority has reported it, since nothing is accepted before a majority has promised.
inline bool has_been_on_a_majority(const RecordProgress& progress) {
  return !is_untouched(progress) || progress.stand.accepted > kLowestBallot;
}

// Its request is an attempt that no ballot has proposed yet.
inline bool is_only_a_candidate(const RecordProgress& progress) {
  return progress.stand.promised != 0 && progress.stand.accepted == 0 && is_untouched(progress);
}

// Of the first ballot of an attempt that is made then. It leaves room for later rounds in 32 bits.
constexpr uint64_t round_at(Micros wall) { return std::clamp<Micros>(wall / kSecond, 1, 0xF000'0000); }

// A denial takes part in the vote between attempts, as the last ballot of its second.
constexpr uint64_t ballot_of_denial(Micros before_wall) { return round_at(before_wall) << 32 | UINT32_MAX; }

// `before_wall` is 0 if there is no denial.
inline bool is_denied(const RecordOrigin& origin, const RecordProgress& progress, Micros before_wall) {
  // A cut-off may have dated it ahead, but nobody sends a random id again.
  const Micros sent_wall = origin.keyed ? origin.request.created_wall : 0;
  return sent_wall < before_wall && is_untouched(progress) &&
         progress.stand.accepted <= ballot_of_denial(before_wall);
}

struct Record {
  static constexpr uint32_t kAllSent = UINT32_MAX;
  static constexpr uint32_t kMostWaitingTokens = 16;

  explicit Record(RecordCopy copy);

  uint32_t length() const { return progress.tokens.size(); }
  bool ended() const { return progress.ending != Finish::kNone; }
  // A sealed member acknowledges no save.
  bool sealed() const {
    return progress.stand.promised != progress.stand.accepted || progress.value.reason != Finish::kNone;
  }
  // It may be an attempt that got nowhere, while a later one with later times was acknowledged.
  bool may_be_stray() const { return origin.keyed && is_untouched(progress); }
  // A restore lost its cancel, and an ending at this length would cut tokens that came before that.
  bool cuts_before_cancel(RecordEnding ending) const {
    return (ending.reason == Finish::kCancelled || ending.reason == Finish::kDeadline) &&
           ending.length < origin.cancelled_at.value_or(0);
  }
  // So it must be computed further before anything ends it.
  bool lacks_cancelled_tokens() const {
    return length() < origin.cancelled_at.value_or(0) && progress.complete == Finish::kNone && !diverged;
  }
  // Whether the tokens from `first` on may wait for others to join them: no client is waiting for a first or
  // last one, and they are too few to hold up decoding.
  bool can_wait_from(uint32_t first) const {
    return first > 0 && progress.complete == Finish::kNone && length() < first + kMostWaitingTokens;
  }
  // These members, as a MemberSet, may have heard that this one's disk has so many tokens.
  void note_told(uint32_t members, uint32_t tokens) {
    for (Seat member = 0; member < kMaxMembers; ++member) {
      if ((members >> member & 1) != 0) told[member] = std::max(told[member], tokens);
    }
  }
  uint32_t hash_before(uint32_t index) const { return hashes_[index]; }

  Growth extend(const TokenRun& run, std::span<const Token> tokens);
  // Takes whatever `other` has that this lacks.
  Rewrite merge(RecordCopy other);
  // Empty unless it is keyed.
  std::optional<Lifetime> keyed_lifetime() const;
  // Whether those are the times of an earlier or a later stream of the same key.
  bool is_other_stream(const std::optional<Lifetime>& other) const;
  bool merge_lifetime(const Lifetime& other);
  // Takes what a peer's report says of the origin.
  bool merge_origin(const DiskReport& report);
  // An ending that saved tokens have passed is voted on anew, at a greater length.
  void call_again_for(Finish overruled);
  void end(RecordEnding ending, Micros wall);
  // Appends the tokens from `first` on.
  void add_run_to(RunsOfTokens& runs, uint32_t first) const;
  RecordCopy copy() const { return {id, origin, progress}; }
  Ballot ballot() const;
  // Puts the missing tokens back. False if this copy does not have them, or has another attempt's request.
  bool fill_in(Ballot& ballot) const;
  RecordSummary summary() const;
  DiskReport report(Trust trust) const;

  StreamId id;
  RecordProgress progress;
  Micros active_at = 0;
  bool diverged = false;
  // Tokens on a majority only by the word of a disk that may be an old copy. They count as saved once this
  // count is on disk too, so that no restart lets an ending which that copy had forgotten cut them.
  uint32_t saved_in_doubt = 0;
  uint32_t saved_earlier = 0;  // these two are as in CopyNote, but in words
  std::array<uint32_t, kMaxMembers> told{};

  // The table's.
  Rewrite rewrite = Rewrite::kNothing;
  bool writing = false;
  bool dropped = false;         // expired or erased while still in use
  uint32_t written = 0;         // tokens handed to the store
  uint32_t written_before = 0;  // before the commit that it is `writing`
  uint64_t logged_at = 0;       // the oldest log position that holds tokens missing from the stored progress
  uint64_t change = 0;

  // The exchange's.
  WatchState watch = WatchState::kNone;
  bool has_news = false;
  bool attended = false;
  bool divergence_logged = false;
  bool is_being_charged = false;
  RecordEnding charged;            // a majority has saved what it costs
  Finish calling = Finish::kNone;  // the ending that this member wants
  uint32_t unsent = kAllSent;
  uint32_t listeners = 0;        // the MemberSet that has driven it or asked about it
  uint32_t reported_to_all = 0;  // the length in the last report that went to every peer
  uint32_t retries = 0;
  Micros retry_at = 0;
  uint64_t own_ballot = 0;
  uint64_t seen_ballot = 0;
  uint32_t ballots_seen = 0;
  Micros writing_vote_since = kNever;
  Micros vote_at = 0;  // leave seen_ballot alone until then
  std::array<LastReport, kMaxMembers> answers;
  std::array<uint64_t, kMaxMembers> running_as_of{};   // the latest question answered with StillRunning
  std::array<uint32_t, kMaxMembers> running_length{};  // in that answer

  RecordOrigin origin;  // last, because only a keyed stream's tokens touch it

 private:
  friend void prefetch(std::span<Record* const> records);

  void hash_new_tokens();
  bool merge_attempt(RecordCopy& other);
  bool merge_origin(const RecordOrigin& other);
  bool merge_tokens(const RecordProgress& other);
  bool merge_vote(const RecordProgress& other);
  void replace_tokens(const RecordProgress& other);

  std::vector<uint32_t> hashes_{0};  // of each prefix, the empty one first
  uint64_t attempt_hash_;
};

// Starts loading all that a token touches of these records. Thousands of them do not stay in a core's caches,
// and waiting for each line in turn was most of a token's cost.
void prefetch(std::span<Record* const> records);

// Adds a span that is not negative, and stops at kNever.
constexpr Micros later_by(Micros wall, Micros span) { return std::min(wall, kNever - span) + span; }

// A key that is sent again after its stream has gone makes a second one with the same id.
constexpr bool is_later_stream(Micros created_wall, Micros first_created_wall, Micros first_expires_wall) {
  return created_wall > first_created_wall && created_wall >= first_expires_wall;
}

// A retention after the ending, or after the deadline if that comes first.
Micros expiry_of(const RecordOrigin& origin, const RecordProgress& progress);
// By then every copy has expired, whenever its member learns of an ending.
Micros last_expiry_of(const RecordOrigin& origin, const RecordProgress& progress);

// Roughly what it takes in memory or in a message.
size_t bytes_of(const Request& request);

// Whether the lengths in it stay within its tokens.
bool is_well_formed(const RecordProgress& progress);

// Calls `visit` with each run and its tokens, and stops at a run that claims more than there are.
template <typename Visit>
void for_each_run(const RunsOfTokens& runs, Visit visit) {
  std::span<const Token> tokens = runs.tokens;
  for (const TokenRun& run : runs.runs) {
    if (run.count > tokens.size()) return;
    visit(run, tokens.first(run.count));
    tokens = tokens.subspan(run.count);
  }
}

}  // namespace moehub
