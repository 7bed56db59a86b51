#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "groups/chooser.h"
#include "protocol/key_search.h"
#include "protocol/reading.h"
#include "protocol/request_stage.h"

namespace moehub {

using StreamOrder = std::variant<Submit, Attach, Cancel, Erase, ListBegan>;

// What the search for a key's stream needs beside the Submit.
struct KeyClues {
  UnmarkedClues unmarked;
  bool only_joins = false;  // it has no request to save, so it claims nothing, and may get kNotFound
  bool only_looks = false;  // with that: it always gets kNotFound, and then has the id of any stream found
};

// One request's way from its API lane to its stream: its stage, what a coordinator is to be sent, and whether
// any may have saved that. A Relay moves it on. One that is refused can be sent again, in another round.
class Trip {
 public:
  // For a request that needs no coordinator.
  Trip() = default;
  // A Submit whose key has a digest first looks for an earlier attempt's stream, and joins that. Its key's
  // epoch need only stand for the models' names: each round adds the groups. Reader ids are below 2^56.
  explicit Trip(StreamOrder order, KeyClues clues = {});

  ReaderId reader() const { return reader_; }
  const StreamId& id() const { return id_; }
  RequestStage stage() const { return stage_.get(); }
  // It has had no last message, and has not left.
  bool is_under_way() const { return stage() < RequestStage::kEnded; }
  // It was opened, or a round ended with its outcome unknown.
  bool may_be_saved() const { return may_be_saved_; }
  // A coordinator has, or had, a copy of its order that it has not answered.
  bool is_unanswered() const {
    return round_.left_a_copy || (stage_ == RequestStage::kSent && round_.control != 0);
  }
  // Its last round ended for lack of room, even if its outcome is unknown.
  bool lacked_room() const { return round_.lacked_room; }
  uint32_t rounds() const { return rounds_; }

  template <typename Order>
  bool has() const {
    return std::holds_alternative<Order>(order_);
  }
  // Null once it is opened or has left.
  const Submit* unopened() const { return std::get_if<Submit>(&order_); }
  bool has_key() const { return has_key_; }
  // Its key's last search named a stream, which may have been erased or have expired.
  bool has_found_its_stream() const { return !search_.groups.empty() && search_.began_at == kNever; }
  // Unless it is acknowledged, its client cannot find its stream, which runs all the same.
  bool would_run_unread() const { return !has_key_ && has<Submit>() && unopened()->request.background; }
  // Its order is for an id that can be used again, and has not been carried out.
  bool may_go_stale() const { return is_under_way() && (ends_a_stream() || (has_key_ && has<Submit>())); }

  // These prepare the next round.
  void wait_in_line() { stage_.enter(RequestStage::kInLine); }
  void note_wait(Micros waited, bool may_displace_mirrors);
  // Its Submit counts as no older than `most` now, and ages on from there.
  void limit_age(Micros most, Micros now);
  // Its lane has stood still for so long, which Clock::now() does not show.
  void count_sleep(Micros slept);
  void read_again(OwnerId owner);
  // It goes on from the tokens that it has had.
  void release_last_token() { std::get<Attach>(order_).last_token = LastToken::kReleased; }

  // Each attempt has its own number in messages, so that late answers to another are ignored.
  static ReaderId reader_of(ReaderId wire_id) { return wire_id >> kAttemptBits; }

 private:
  friend class Relay;

  static constexpr int kAttemptBits = 8;

  // Since the last sign of progress.
  enum class Flow : uint8_t {
    kAwaited,
    kFlowing,    // its coordinator is another node's, and has sent a new token
    kMoved,      // it has left a coordinator
    kWentRound,  // and found no other
  };
  // All that each round begins afresh.
  struct Round {
    NodeId control = 0;                  // 0 between two coordinators
    Micros sent_at = 0;                  // to `control`
    std::optional<uint64_t> departures;  // to `control`, before it was sent there
    std::vector<NodeId> tried;           // since the last new token
    std::vector<GroupId> left;
    uint8_t times_late = 0;
    Micros met_rival_at = 0;       // for the last time
    uint8_t slow_failures = 0;     // of a keyed request
    bool left_a_copy = false;      // which a coordinator may have carried out
    bool may_fit = false;          // somewhere that has refused it
    bool has_queued = false;       // in vain
    bool was_starved = false;      // and so left its last coordinator
    bool left_a_slow_one = false;  // that may still serve it, since its last wait for another look
    bool lacked_room = false;
    bool may_pause = false;  // its stream is flex, so a lack of tokens says nothing about its coordinator
    Flow flow = Flow::kAwaited;
    uint32_t delivered = 0;
    Micros progress_at = 0;  // of the beginning, the opening or the last new token
  };
  struct Search {
    KeyClues clues;
    uint32_t catalogue = 0;
    std::vector<GroupId> groups;
    size_t asked = 0;              // of those, in vain
    bool may_be_unmarked = false;  // these four are as in KeyedFound
    bool is_taken = false;
    bool has_rival = false;
    std::optional<StreamId> joined;
    uint64_t claimant = 0;  // these two are as in KeyQuery
    bool withdraws = false;
    // The coordinators through which `claimant` has claimed the key, while no save can rest on that.
    std::vector<std::pair<NodeId, GroupId>> claimed_through;
    bool only_reads = false;   // what it has found, even if that has its own id
    Micros began_at = kNever;  // stays so without a key, and once its stream is found
  };
  enum class Finding : uint8_t {
    kGoOn,           // to the next group, or to its stream
    kMustWait,       // for another attempt to be saved, or to give up
    kGroupsUnknown,  // it may have a stream in a group of which this lane has not heard
    kMayBeUnmarked,  // it may have a stream that no search can find
    kNothingToJoin,
    kKeyReused,
  };
  // What a message needs to know of the coordinator that it goes to.
  struct Addressee {
    bool is_own = false;
    Micros wall = 0;
    uint64_t boots_mark = 0;
    NodeId failed = 0;  // as in Attach
  };

  ReaderId wire_id() const { return reader_ << kAttemptBits | attempt_; }
  GroupId group() const {
    return stage_ == RequestStage::kSearching ? search_.groups[search_.asked] : id_.group();
  }
  bool ends_a_stream() const { return has<Cancel>() || has<Erase>(); }
  // It has a request to save, and has found no earlier attempt's stream that it may only read.
  bool saves() const { return has<Submit>() && unopened()->id == id_ && !search_.only_reads; }
  bool has_found_an_attempt() const { return has<Submit>() && !saves(); }
  // No other copy of its request can exist, so nothing ties it to its id.
  bool is_only_copy() const { return has<Submit>() && !has_key_ && !may_be_saved_ && !round_.left_a_copy; }

  // The keys' groups have changed since it was given its id.
  bool is_misplaced(const Chooser& chooser) const {
    return saves() && unopened()->key.digest != 0 &&
           chooser.group_for_key(unopened()->key.key_hash) != id_.group();
  }
  bool rests_on_a_claim() const {
    return stage_ == RequestStage::kSent && saves() && search_.began_at != kNever;
  }
  Micros search_overdue_by(Micros now) const {
    return rests_on_a_claim() ? std::max<Micros>(now - search_.began_at - kSearchLife, 0) : 0;
  }

  void begin_round(const Chooser& chooser, Micros now, uint64_t claimant);
  void begin_search(const Chooser& chooser, Micros now, uint64_t claimant);
  void send(Transport& transport, const Addressee& to, Micros now);
  KeyQuery query_for(GroupId group) const;
  // A save may rest on its claim, which must therefore lapse by itself.
  void leave_claim() { search_.claimed_through.clear(); }
  // Unless it has left that, so that no request which gives the key another id has to wait.
  void withdraw_claim(Transport& transport);
  void count_time_queued(Micros now);
  void move_to(GroupId group);
  void widen_search(const Chooser& chooser, const KeyedFound& answer);
  Finding on_searched(const GroupTable& table, const KeyedFound& answer);
  // Whether that stream began after the end of the one that this was first shown, and only shares its key.
  bool is_later_stream(const Request& shown) const { return shown.created_wall > first_deadline_wall_; }
  void on_opened(const Request& shown, Micros now);
  // Drops the tokens that it has had. False if that leaves no news.
  bool on_delivered(Delivered& delivered);
  // Words the round's last refusal for all of it.
  void on_refused(Refused& refused);
  void leave(RequestStage stage);
  void drop_request();

  StreamOrder order_ = Attach{};
  ReaderId reader_ = 0;
  StreamId id_;
  bool has_key_ = false;
  CheckedStage stage_{RequestStage::kOver};
  bool may_be_saved_ = false;
  uint32_t rounds_ = 0;
  Micros aged_at_ = kNever;  // its request's age was right then
  Micros first_deadline_wall_ = kNever;
  uint8_t attempt_ = 0;
  Search search_;
  Round round_;
};

}  // namespace moehub
