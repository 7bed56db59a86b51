#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/request.h"
#include "base/result.h"
#include "protocol/driving.h"
#include "protocol/follow_ups.h"
#include "protocol/key_mark.h"
#include "protocol/key_search.h"
#include "streams/store/formats.h"
#include "streams/store/store.h"

namespace moehub {

class Bars;
class CopyMarks;
class DamageWatch;
class ErasureIndex;
class LedgerExchange;
class Usage;
struct Erasure;

struct ReplicaOptions {
  // The group's 1, 3 or 5 coordinators, this one included, in any order.
  std::vector<NodeId> members;
  // A new record will expire this long after its ending or its deadline, whichever comes first.
  Micros retention = 3600 * kSecond;
  // No new request's deadline is later than this after it was made.
  Micros longest_deadline = 3600 * kSecond;
  // No request is saved later than this after it was sent.
  Micros longest_delay = 20 * kSecond;
  Micros open_timeout = 3 * kSecond;
  Micros max_clock_skew = 30 * kSecond;
  // Commits that the token log holds. Simulations shrink it so that it wraps.
  uint32_t log_slots = 4096;
  // Unfinished records are in memory until their deadline, even if nobody reads them.
  uint64_t most_request_bytes = uint64_t{2} << 30;
  // Commits that hold only tokens in mid-answer are this far apart. Nothing else waits.
  Micros save_period = 0;
  // Names the last time that some of the group went on without most of its folders, or is 0. A disk that was
  // last used under another may be one of those.
  uint64_t takeover = 0;
  // Every start takes its disk for a possible older copy, as the setting distrust_restarts says.
  bool distrusts_restarts = false;
  // Tests raise it to play a later release.
  uint32_t newest_format = kNewestFormat;
  GroupId group = 0;

  // An erasure outlasts the copies by this, for clocks that step back and for attempts that come late.
  Micros erasure_margin() const { return max_clock_skew + longest_delay; }
};

// Valid until the next call to the replica that is not const.
struct RecordView {
  StreamId id;
  const Request& request;
  // On a majority, so safe to deliver. Only grows.
  std::span<const Token> saved;
  // kNone until chosen; `saved` is then the whole answer. A complete answer's last token and its ending
  // always appear together.
  Finish ending = Finish::kNone;
  // The highest claim heard of; both are 0 if there has been none.
  uint64_t driver_number = 0;
  NodeId driver = 0;
  // The Clock::now() at which this member last learned of a new token or claim, or first held the record.
  Micros active_at = 0;
  // It has been erased, or has expired. Show nobody any more of it.
  bool expired = false;
  // An ending has been called for, but its length cannot be fixed until an absent member returns.
  bool ending_put_off = false;
  // A restore lost its cancel and the last tokens before that. Nothing ends it until they are computed again.
  bool lacks_cancelled_tokens = false;

  bool runs_unread() const { return request.background || lacks_cancelled_tokens; }
};

enum class OpenFailure : uint8_t {
  kNoSuchStream,    // expired, erased or never acknowledged
  kNotInReach,      // only for a client: a member that is away may hold a request whose outcome was unknown
  kUnavailable,     // this call saved nothing
  kOutcomeUnknown,  // only from create(): the request may or may not be saved
};

// kPerhaps if the erasure is only in memory, or may have been lost from the disk.
enum class Erased : uint8_t { kNo, kPerhaps, kOnDisk };

struct EraseOutcome {
  bool saved = false;                // on a majority; otherwise any of it may or may not last
  uint64_t streams = 0;              // counting those that were erased before
  Micros cut_off_wall = 0;           // every record that was acknowledged before the call is older
  std::optional<const char*> limit;  // that kept it from being saved, or from covering all, if one did
  Micros covers_before_wall = 0;     // of one stream's erasure, as in EraseAnswer
};
using EraseDone = std::function<void(EraseOutcome)>;

struct FindOutcome {
  bool answered = false;  // by a majority
  std::optional<StreamId> id;
  bool may_be_unmarked = false;  // these are as in KeyedFound
  bool epochs_differ = false;
  bool has_rival = false;
  std::vector<GroupId> other_groups;
  std::optional<StreamId> joined;
  bool is_taken = false;
};
using FindDone = std::function<void(FindOutcome)>;

// Given nothing if no majority has agreed in time.
using FollowUpsDone = std::function<void(std::optional<std::vector<StreamId>>)>;

// Called only from Replica::poll(), only for watched records, and free to call any method but poll().
class RecordListener {
 public:
  virtual ~RecordListener() = default;
  // The request is on a majority, and view() works until close(). The record may have ended already.
  virtual void on_opened(const StreamId& id) = 0;
  // The record is no longer watched.
  virtual void on_open_failed(const StreamId& id, OpenFailure why) = 0;
  // After on_opened: the saved tokens, the ending or the driver changed, whichever member drives.
  virtual void on_changed(const StreamId& id) = 0;
  // The replica has started again on a salvaged store, and watches nothing.
  virtual void on_restarted() = 0;
};

struct ReplicaHealth {
  bool has_majority = false;  // of members that hear each other and can write
  bool catching_up = true;    // reading its disk, or merging from the peers that it can reach
  bool current = false;       // has merged from every peer since it started, and saved all that
  bool disk_suspect = false;  // started empty, rolled back or salvaged, and is not yet current
  bool disk_new = false;      // suspect only for being empty, and no peer remembers it otherwise
  bool recovered = false;     // it was suspect earlier in this start
  bool disk_low = false;      // here, or on so many peers that no majority has room: admit nothing
  bool memory_full = false;   // of unfinished records: admit nothing
  bool clock_far_off = false;
  bool time_unknown = false;  // the clocks within reach disagree: admit nothing
  std::string store_error;    // why it cannot read or write; empty if it can
  std::string damage;         // the latest that was found in its store, until that is made good
  Micros damaged_wall = 0;    // when any was last found, or 0
  std::vector<NodeId> absent;
  std::vector<NodeId> lost;        // absent and declared lost
  uint64_t records_in_memory = 0;  // the unfinished, and finished ones in use
  uint64_t finished_records = 0;
  uint64_t commits = 0;  // totals since the start
  uint64_t commit_us = 0;
  uint32_t format = 0;  // of its store, once that has been read
};

// One coordinator's share of the group's stream records; docs/internals/records.md has the protocol. It lives
// on the control lane and retries everything by itself. Calls only queue work, so poll() must follow them
// before the lane sleeps. It polls the store.
class Replica : public Actor {
 public:
  // `seed` must differ at each start. The references must outlive the replica, and nobody else may poll
  // `store`.
  Replica(const ReplicaOptions& options, const Clock& clock, Transport& transport, Store& store,
          RecordListener& listener, uint64_t seed);
  ~Replica() override;

  // Both start watching `id`, and lead to one on_opened or on_open_failed within open_timeout, which also
  // bounds the wait for a majority. A vote between attempts that is under way gets that time again. Watching
  // is not counted: on a watched id they do nothing, except that create() takes over an open() that is still
  // waiting.
  //
  // create() saves the request or joins the record with that id. `may_exist` is false only for a random id.
  // `boots_mark` is one that was known before any attempt with that id could be saved. With
  // `may_differ`, another attempt may have another prompt or presentation, and a vote chooses one.
  // It is not saved after a 404 that is later than `sent_wall`, nor after a cut-off that is later than
  // `copies_from_wall`, which is as in RecordQuestion.
  void create(const StreamId& id, Request request, bool may_exist, KeyMark key = {},
              std::optional<uint64_t> boots_mark = {}, Micros sent_wall = kNever, bool may_differ = false,
              Micros copies_from_wall = kNever);
  // Only `for_client` is kNoSuchStream final, and so needs the word of every member, or deny().
  void open(const StreamId& id, bool for_client = true);
  // Whether a message that was sent at this time, by wall(), must not be acted on: it is too old or misdated,
  // or this member has given that word since.
  bool is_late(const StreamId& id, Micros sent_wall) const;
  // Whether a client has been given a 404 since a request with this id first reached the cluster.
  bool was_denied_since(const StreamId& id, OwnerId owner, Micros sent_wall) const;
  // No more events for `id`. Tokens already appended, and a vote already begun, carry on.
  void close(const StreamId& id);

  // Whether this member has an unexpired copy, watched or not. It may not be on a majority.
  bool holds(const StreamId& id) const;
  // Of that copy. It tells the streams of a key that was used twice apart.
  std::optional<Micros> created_wall_of(const StreamId& id) const;
  // 0 unless this member has the record.
  Micros expires_wall_of(const StreamId& id) const;
  // By a user, as far as this member knows. Expiry does not count.
  bool is_erased(const StreamId& id) const;
  // Likewise for a stream that was read earlier, even if it had expired before it was erased.
  Erased how_far_erased(const StreamId& id, OwnerId owner, Micros created_wall) const;
  // The same for an API lane, which goes on sending the stream if this says kNo.
  Erased answer_lane_about(const StreamId& id, OwnerId owner, Micros created_wall,
                           std::vector<StreamId> sources = {});
  // Whether a request of the owner with this id would get kNoSuchStream, or no answer.
  bool is_gone(const StreamId& id, OwnerId owner) const;
  // Empty unless `id` is opened.
  std::optional<RecordView> view(const StreamId& id) const;

  // These three need an opened record, and do nothing once it has ended (claim then returns 0).
  //
  // Names this member as the driver, at once, with a unique number above `above` and all that it has heard
  // of.
  uint64_t claim(const StreamId& id, uint64_t above = 0);
  // In index order, from any index up to the saved count. `finish` is kStop or kLength on the last token.
  // Tokens that are already held are compared, and a difference ends the stream with kDiverged.
  void append(const StreamId& id, uint32_t index, Token token, Finish finish);
  // Makes the append() of each of these quicker.
  void expect(std::span<const TokenMade> tokens);
  // Calls for kCancelled or kDeadline until the record ends, perhaps in another way, or is closed. A record
  // older than a member's start needs a majority of current members; until then its ending is put off.
  void end(const StreamId& id, Finish reason);

  // Looks for the stream of an earlier attempt with an Idempotency-Key. `done` runs in a later poll(), within
  // open_timeout.
  void find_keyed(KeyQuery query, FindDone done);
  // Empty while this member may lack some.
  std::optional<KeysHeld> keys_held() const;

  // Erases the owner's record with that id, even if only a member that is out of reach holds it. `done` runs
  // in a later poll(). No record opens anywhere once its erasure is saved.
  // It fails unless a majority is asked before `valid_until_wall`.
  void erase(OwnerId owner, const StreamId& id, EraseDone done, Micros valid_until_wall = kNever);
  // For an order that is given now. The key of a stream that is kept now begins no other before this.
  Micros end_of_validity_for(const StreamId& id) const;
  // The same for all that the owner created before a cut-off, which an earlier outcome gives. With 0 it
  // erases nothing.
  void erase_before(OwnerId owner, Micros cut_off_wall, EraseDone done);

  // For a DELETE that this group, `home`, is to decide. Empty if an earlier one has doomed every follow-up.
  Result<std::optional<DeleteTicket>> ticket_for(OwnerId owner, const StreamId& id, GroupId home);
  // Valid until on_restarted(). Null until the disk has been read.
  Bars* bars();
  CopyMarks* copy_marks();
  const ErasureIndex* erasures() const;
  // Stores one that another group has saved, once the disk has been read. The peers pull it.
  void adopt(const Erasure& erasure);
  // Whether `moehub erase` has come between a request of this age and the stream that it copies.
  bool was_cut_off(OwnerId owner, Micros copies_from_wall, Micros age) const;
  // Whether an erasure or a 404 that came after a request of this age may have lapsed before it is saved.
  bool may_outwait_erasures(Micros age) const;
  bool are_follow_ups_erased(OwnerId owner, const StreamId& source) const;
  // By any record that this member holds.
  bool is_copied(OwnerId owner, const StreamId& source) const;
  // Lists the owner's records that have one of these sources. With a ticket, no other is acknowledged until
  // its bar is lifted.
  void find_follow_ups(FollowUpQuery query, FollowUpsDone done);
  // Erases those, and any that is still on its way. There must be a source, and any that is here goes too.
  // However late it is carried out, it spares what is dated from `covers_before_wall`.
  void erase_follow_ups(OwnerId owner, std::vector<StreamId> sources, EraseDone done,
                        Micros covers_before_wall = kNever);

  // Once this is saved, the owner may be told that there is no such stream.
  // `lacked_by_all` is for an open() that has just failed with kNoSuchStream.
  void deny(OwnerId owner, const StreamId& id, EraseDone done, bool lacked_by_all = false);

  // A view can lag behind what another member has delivered. This asks the peers once about an opened record
  // that has not ended, and returns the question's number. Each answer leads to on_changed.
  uint64_t ask_if_running(const StreamId& id);
  // Whether a majority has shown that the record had no ending when that question was asked.
  bool was_running_at(const StreamId& id, uint64_t question) const;
  // Once that is so, no client had more tokens than this when the question was asked.
  uint32_t longest_copy(const StreamId& id, uint64_t question) const;

  // Every unfinished, unexpired record held here, watched or not; none until the first catch-up is over.
  // Linear in their number, so call it on a timer. `visit` may call only const methods.
  void for_each_unfinished(const std::function<void(const RecordView&)>& visit) const;

  // Of those that it holds(). Linear in their number, and in that of the erased ones.
  std::vector<std::pair<OwnerId, StreamId>> some_streams(size_t most) const;

  // As in HeldRecords.
  std::optional<std::vector<uint64_t>> kept_models() const;

  // The rows that need no vote. Valid until on_restarted().
  LedgerExchange& ledger();
  Usage& usage();

  // Whether the owner's unfinished requests are within its share of memory. Otherwise create() waits.
  bool has_room_for(OwnerId owner) const;

  // The group's time, for stamping requests.
  Micros wall() const;
  // The same, but empty while it may date nothing.
  std::optional<Micros> known_wall() const;
  // Whether a majority's clocks have reached this time: the test for a deadline.
  bool has_passed(Micros wall_time) const;
  // Changes whenever a member starts.
  uint64_t boots_mark() const;
  // This member, or a peer in two-way contact. A broken link shows at once, and silence after half a second.
  bool is_alive(NodeId member) const;
  ReplicaHealth health() const;
  // Whether going on with what is here may leave out most disks of a former group.
  bool may_leave_disks_out() const;
  // The operator's word that an absent member's disk is gone, so that nobody waits to merge from it. It is
  // saved, spreads to the others, and lapses when that member is heard again. Unless a majority has intact
  // disks it needs `accept_loss`, which holds only for the members' present boots. Said of a member that
  // waits for its own disk, which is damaged or was a larger group's, it makes that go on with what is there.
  Result<> declare_lost(NodeId member, bool accept_loss = false);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  class Parts;
  void restart_on_salvaged_store();

  const ReplicaOptions options_;
  const Clock& clock_;
  Transport& transport_;
  Store& store_;
  RecordListener& listener_;
  std::unique_ptr<Parts> parts_;
  std::string damage_;
  Micros damaged_wall_ = 0;
  std::unique_ptr<DamageWatch> damage_watch_;  // while the present parts have damage
};

}  // namespace moehub
