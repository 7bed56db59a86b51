#pragma once

// Between the control lanes of one group's coordinators; docs/internals/records.md explains the protocol.
// Every message but MemberStatus is preceded by the 64-bit session that its receiver gave to its sender.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/request.h"
#include "protocol/actor.h"
#include "protocol/key_mark.h"

namespace moehub {

// How far a member's answers about one record can be relied on.
enum class Trust : uint8_t {
  kNone,   // it may have forgotten what it said before it started
  kSaves,  // its disk seems intact: enough for anything but cutting an answer short
  kFull,
};

// The part of a record that is written once.
struct RecordOrigin {
  Request request;
  // The members' boot ids when the record was made, or 0. Those boots cannot have forgotten the record.
  std::vector<uint64_t> boots;
  bool keyed = false;    // the id is not random, so the record may be older than `boots` say
  Micros retention = 0;  // as it was when the record was made
  KeyMark key;
  bool boots_came_first = false;  // though it is keyed: they began before its id was first sent
  // The length at which it had been cancelled, if a restore lost that ending and the last tokens before it.
  std::optional<uint32_t> cancelled_at;
  uint64_t restore = 0;  // the number of the last restore that found it unfinished; later ones have greater
  // Its length when an older release, which had counted that much in its usage file, last held it.
  std::optional<uint32_t> counted_before;
  Micros usage_folded_before = 0;  // its owner's, when it was made
  Micros usage_era = 0;            // the ledger's, when it was made
};

// The times in an origin. Two attempts at one request can differ in them, and the later ones stand.
struct Lifetime {
  Micros created_wall = 0;
  Micros deadline_wall = 0;
  Micros retention = 0;
};

// A member's place in the vote on one ending. Everyone starts at ballot 0, whose value is "carry on". Each
// value includes the request, so the same vote chooses between attempts that differ.
struct Stand {
  uint64_t promised = 0;
  uint64_t accepted = 0;
  bool operator==(const Stand&) const = default;
};

struct RecordEnding {
  Finish reason = Finish::kNone;  // as a ballot's value, kNone means "carry on"
  uint32_t length = 0;
};

// The part of a record that grows.
struct RecordProgress {
  std::vector<Token> tokens;
  Finish complete = Finish::kNone;  // set if the last token completes the answer
  uint32_t saved = 0;               // tokens known to be on a majority
  uint64_t driver = 0;
  Stand stand;
  Finish wanted = Finish::kNone;  // the ending called for; it stays until one is chosen
  RecordEnding value;             // of stand.accepted
  Finish ending = Finish::kNone;  // chosen, at tokens.size()
  Micros expires_wall = 0;        // once it has ended
};

struct RecordCopy {
  StreamId id;
  RecordOrigin origin;
  RecordProgress progress;
};

// Drops and keeps out the copies that it covers. Its cause says which ids those are.
struct Erasure {
  enum class Cause : uint8_t {
    // These two are what is left of a record, and cover its id.
    kErased,
    kExpired,
    // No copy could be found, so this covers the id only if it is the owner's.
    kErasedUnseen,
    // A client was told that there is no such stream. This is like the last, but covers only a copy that
    // nobody
    // has acted on, since its key may be sent again.
    kDenied,
    // All of the owner's ids.
    kOwnerErased,
    // None yet. The last may follow at any time, so the owner's new records are dated past `before_wall`.
    // With an id, an erasure of that may follow, so it begins no stream.
    kCutOff,
  };

  StreamId id;
  OwnerId owner = 0;
  Micros lapses_wall = 0;  // by then every copy has expired; kNever for kOwnerErased
  Cause cause = Cause::kErased;
  KeyMark key;
  Micros before_wall = kNever;  // it covers no copy that was created since
  // For kExpired. It counts only once a member's own time has passed this, so that one wrong clock deletes
  // nothing elsewhere. But if the record had ended, it covers unfinished copies at once. It becomes 0 before
  // any client is told, once a majority's times have passed it.
  Micros expired_wall = 0;
  bool had_ended = false;
  // With kErasedUnseen: it also covers the owner's records that have `id` among their sources.
  bool with_follow_ups = false;
  bool of_unknown_id = false;  // so it counts against its owner's limit, even with the follow-ups
  // Set if a later DELETE, which kept the follow-ups, has prolonged it.
  std::optional<Micros> follow_ups_before_wall;
  // When it was last made, and so after every stream that it was meant for. Read it by made_at().
  Micros made_wall = kNever;

  static Erasure of_owner(OwnerId owner, Micros cut_off_wall) {
    return {.owner = owner, .lapses_wall = kNever, .cause = Cause::kOwnerErased, .before_wall = cut_off_wall};
  }

  bool is_of_a_record() const { return cause == Cause::kErased || cause == Cause::kExpired; }
  bool is_about(Micros created_wall) const { return created_wall < std::min(lapses_wall, before_wall); }
  // kNever if that is unknown, as with an erasure of 0.13.0 or earlier.
  Micros made_at() const { return expired_wall != 0 ? expired_wall : made_wall; }
  // From now on it counts whatever a member's time.
  void make_final() {
    made_wall = made_at();
    expired_wall = 0;
  }
  // It covers the follow-ups that were created before this.
  Micros end_of_follow_ups() const {
    return with_follow_ups ? follow_ups_before_wall.value_or(lapses_wall) : 0;
  }
  // Otherwise its key may have been sent again elsewhere, and it says nothing of that attempt.
  bool is_about_every_attempt() const { return before_wall == kNever || key.digest == 0; }
};

// Store formats 1 and 2 saved no lifetimes, so their records get the retention that was set at the upgrade.
struct OldRetention {
  Micros retention = 0;
  bool agreed = false;   // by a majority, and so for good
  bool guessed = false;  // by a restore, so a peer that has not been heard may know better
};

// A place in a member's changes, meaningful for one of its boots.
struct ChangeCursor {
  uint64_t unfinished = 0;
  uint64_t finished = 0;
  uint64_t erased = 0;
  bool operator==(const ChangeCursor&) const = default;
};

struct TokenRun {
  StreamId id;
  uint32_t first = 0;
  uint32_t count = 0;
  uint32_t prefix_hash = 0;  // of the tokens before `first`
  Finish complete = Finish::kNone;
  uint64_t driver = 0;
};

// New tokens and claims of many streams, as the token log stores them.
struct RunsOfTokens {
  std::vector<TokenRun> runs;
  std::vector<Token> tokens;  // of each run in turn
};

// The same, from their driver.
struct TokenRuns {
  static constexpr MessageKind kKind = 0x0302;
  RunsOfTokens all;
  std::vector<std::optional<Lifetime>> lifetimes;  // for each run, as in DiskReport
};

// What the sender has on disk. It is the acknowledgement of a save, a promise and an acceptance alike.
struct DiskReport {
  StreamId id;
  uint32_t length = 0;
  uint32_t hash = 0;
  uint32_t saved = 0;
  Trust trust = Trust::kNone;
  bool ended = false;                // the sender knows the ending; this is news, not a vote
  std::optional<Stand> stand;        // absent at ballot 0
  std::optional<Lifetime> lifetime;  // of a keyed record, since its key may have been used again
  // As in RecordOrigin, so that whoever counts this report knows of it.
  std::optional<uint32_t> cancelled_at;
};

struct DiskReports {
  static constexpr MessageKind kKind = 0x0303;
  std::vector<DiskReport> reports;
};

struct RecordQuestion {
  StreamId id;
  uint32_t number = 0;
  bool for_client = false;     // who may be told that there is no such stream
  Micros sent_wall = kNever;   // of the request that would be saved
  OwnerId owner = 0;           // likewise
  Micros created_wall = 0;     // its date, which the answer may make later
  bool erased = false;         // the receiver answers only once its disk has an erasure of the record
  bool may_be_older = false;   // so the receiver says that it lacks it only if it cannot have forgotten it
  bool rests_on_time = false;  // in an answer: that erasure would not count if the sender's time fell back
  Micros copies_from_wall = kNever;  // the request copies a stream that was created then
  std::vector<StreamId> sources;     // of that request, which the receiver must be able to acknowledge
};

// Answered by DiskReports, unless the receiver cannot be trusted to say. A question with a number may be
// answered by Erasures and RecordsLacked instead.
struct AskRecords {
  static constexpr MessageKind kKind = 0x0304;
  std::vector<RecordQuestion> questions;
};

struct RecordsLacked {
  static constexpr MessageKind kKind = 0x0305;
  std::vector<RecordQuestion> questions;
  bool current = false;  // otherwise the sender may have forgotten them
};

struct FetchRecords {
  static constexpr MessageKind kKind = 0x0306;
  uint64_t number = 0;
  std::vector<StreamId> ids;
  bool only_looks = false;  // as in PullChanges
};

// The answer to a fetch, or with number 0 a new record, or the ballot of a diverged one.
struct RecordCopies {
  static constexpr MessageKind kKind = 0x0307;
  uint64_t number = 0;
  std::vector<RecordCopy> copies;
  std::vector<StreamId> left_out;  // held, but too much for one message: ask again
  std::vector<Erasure> erasures;   // of those that are gone
};

// A copy of an unfinished record without what its receiver nearly always has: the request but for its owner
// and times, and the tokens before `first`. A receiver that lacks those fetches the record.
struct Ballot {
  RecordCopy rest;
  uint32_t first = 0;
  uint32_t prefix_hash = 0;
  uint64_t attempt_hash = 0;  // of what attempts at its request can differ in
};

struct Ballots {
  static constexpr MessageKind kKind = 0x0312;
  std::vector<Ballot> ballots;
};

// As in streams/records/bucket_sums.h.
struct BucketSum {
  uint16_t bucket = 0;
  uint64_t sum = 0;
};

struct HeldSums {
  std::vector<BucketSum> finished;
  std::vector<BucketSum> erased;
};

struct PullChanges {
  static constexpr MessageKind kKind = 0x0308;
  uint64_t number = 0;
  ChangeCursor after;
  HeldSums held;  // what need not be listed
  bool only_looks =
      false;  // the sender is restored and will not merge the answer, so a restored one gives it
};

// Enough to tell whether a copy is worth fetching.
struct RecordSummary {
  StreamId id;
  uint32_t length = 0;
  uint32_t saved = 0;
  uint64_t driver = 0;
  std::optional<Stand> stand;
  Micros created_wall = 0;
  bool ended = false;
  std::optional<uint32_t> cancelled_at;  // these two are as in RecordOrigin
  uint64_t restore = 0;
};

// Every unfinished record that changed after the cursor, then a page of the finished ones, and one of
// erasures.
struct RecordChanges {
  static constexpr MessageKind kKind = 0x0309;
  uint64_t number = 0;
  std::vector<RecordSummary> summaries;
  std::vector<Erasure> erasures;
  ChangeCursor through;
  bool more = false;
};

struct AskIfRunning {
  static constexpr MessageKind kKind = 0x030A;
  StreamId id;
  uint64_t question = 0;
  std::optional<Lifetime> lifetime;  // tells a key's two streams apart
};

// The sender holds neither the last token nor a proposed ending. Otherwise there is no answer.
struct StillRunning {
  static constexpr MessageKind kKind = 0x030B;
  StreamId id;
  uint64_t question = 0;
  uint32_t length = 0;
};

// Before a record is opened. Answered by Erasures if it is gone, or by StillKept if it has not expired and
// the receiver cannot have forgotten an erasure.
struct AskIfKept {
  static constexpr MessageKind kKind = 0x030C;
  RecordQuestion question;
  std::vector<uint64_t> boots;
  bool keyed = false;  // and `boots` did not come first
  OwnerId owner = 0;
  Micros created_wall = 0;
  Micros expires_wall = 0;
  bool ended = false;
  std::vector<StreamId> sources;
};

struct StillKept {
  static constexpr MessageKind kKind = 0x030D;
  RecordQuestion question;
};

enum class EraseAim : uint8_t {
  kStream,     // one record, if it is the owner's
  kDenial,     // none: a receiver that lacks the record is to keep it out for a while
  kCutOff,     // none: a time before which all of the owner's records were created
  kOwner,      // the owner's records from before a cut-off, a page at a time in order of id
  kFollowUps,  // the owner's records with certain sources, which need not be listed
};

struct AskErasable {
  static constexpr MessageKind kKind = 0x030E;
  uint64_t job = 0;
  EraseAim aim = EraseAim::kStream;
  OwnerId owner = 0;
  StreamId id;                  // for kStream and kDenial
  StreamId after;               // for kOwner
  Micros before_wall = 0;       // likewise; for kStream, unless it is 0, the end of the order's validity
  Micros latest_date_wall = 0;  // which a denial must cover
};

struct Erasable {
  static constexpr MessageKind kKind = 0x030F;
  uint64_t job = 0;
  StreamId after;
  std::vector<Erasure> erasures;
  bool trusted = false;         // to have left none out
  Micros cut_off_wall = 0;      // every record that it holds, or that it now keeps out, was created before
  Micros last_expiry_wall = 0;  // of any record that a member may have made until now
  Micros latest_date_wall = 0;  // of a request to be denied, or of a follow-up, if that may be ahead
  Micros created_wall = 0;      // of the one record that was asked for, if it is held
  KeyMark key;                  // of an attempt that was to be sent under that id
  bool may_lack_key = false;    // though there was one
};

// Answered by ErasuresStored once they are on disk, unless `job` is 0.
struct Erasures {
  static constexpr MessageKind kKind = 0x0310;
  uint64_t job = 0;
  uint64_t end = 0;  // of this page, among the job's erasures
  std::vector<Erasure> erasures;
  bool sums_up = false;  // the last of these covers all of the job's
};

struct ErasuresStored {
  static constexpr MessageKind kKind = 0x0311;
  uint64_t job = 0;
  uint64_t end = 0;
};

}  // namespace moehub
