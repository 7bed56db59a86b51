#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "groups/watch.h"
#include "protocol/key_search.h"
#include "protocol/reading.h"

namespace moehub {

using StreamOrder = std::variant<Submit, Attach, Cancel, Erase, ListBegan>;

// Gets each reader's messages of protocol/reading.h as if from one control lane that never fails. It may call
// the Relay.
class RelayListener {
 public:
  virtual ~RelayListener() = default;
  // Before Opened: the stream has another id, since it went to another group or an earlier attempt made it.
  virtual void on_moved(ReaderId reader, const StreamId& id) = 0;
  // A link may have held these three up, but they were sent after `as_of`, by this lane's clock.
  virtual void on_opened(Opened opened, Micros as_of) = 0;
  virtual void on_delivered(const Delivered& delivered, Micros as_of) = 0;
  virtual void on_ended(const Ended& ended, Micros as_of) = 0;
  virtual void on_erased(const EraseAnswer& /*answer*/) {}
  virtual void on_refused(const Refused& refused) = 0;
  // False if the order may have waited in a socket until its client gave up.
  virtual bool is_awaited(ReaderId /*reader*/) { return true; }
};

// Takes an API lane's readers to a control lane of their stream's group: a coordinator's own, for its own
// group. When another node dies, falls silent or drains, the readers go on at the next one, and see no token
// twice. They are refused only when all have been tried, and on a gateway not before it has tried them again
// for a while. Reader ids are below 2^56.
class Relay final : public Actor {
 public:
  // `table` serves until the control lane sends one.
  Relay(GroupTable table, const Clock& clock, Transport& transport, RelayListener& listener, uint64_t seed);

  // The id that a new stream is to have.
  StreamId place(const StreamId& drawn, bool keyed);
  const GroupTable& table() const { return chooser_.table(); }
  // The listener is not called from these. A Submit whose key has a digest first looks for an earlier
  // attempt's stream, and joins that.
  void begin(StreamOrder request, UnmarkedClues unmarked = {});
  void detach(ReaderId reader, bool with_grace = true);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  // One reader's way to its stream.
  struct Trip {
    ReaderId reader = 0;
    StreamId id;
    OwnerId owner = 0;
    std::optional<Submit> submit;  // until Opened
    bool keyed = false;
    std::vector<GroupId> to_search;  // before it is submitted
    UnmarkedClues unmarked;
    bool may_be_unmarked = false;  // as in KeyedFound
    bool cancels = false;
    std::optional<Erase> erase;  // counts as a cancel too
    bool list_began = false;
    bool up_to_date = false;
    bool passive = false;
    bool held = false;  // until `control` shows that it can be reached
    bool opened = false;
    bool in_doubt = false;    // an earlier attempt may have saved the request or the cancel
    bool may_fit = false;     // somewhere that has refused it
    bool flowing = false;     // `control` has sent a new token
    bool moved = false;       // since the last new token
    bool went_round = false;  // likewise
    uint32_t delivered = 0;
    Micros progress_at = 0;  // of the beginning, the opening or the last new token
    Micros sent_at = 0;      // to `control`
    uint8_t attempt = 0;
    uint8_t times_late = 0;
    NodeId control = 0;
    std::optional<uint64_t> departures;  // to `control`, before it was sent there
    std::vector<NodeId> tried;           // since the last new token
    std::vector<GroupId> left;

    GroupId group() const { return to_search.empty() ? id.group() : to_search.front(); }
    // Each attempt has its own number on the wire, so that late answers to another are ignored.
    ReaderId wire_id() const { return reader << 8 | attempt; }
  };

  bool is_own(NodeId node) const { return node == transport_.self().node(); }
  std::optional<GroupId> group_with_room(const std::vector<GroupId>& left) const;
  NodeId next_control(const Trip& trip) const;
  bool send_on(Trip& trip, NodeId failed = 0);
  void send_to_control(Trip& trip, NodeId failed = 0);
  Micros wall_at(NodeId coordinator) const;
  void count_time_queued(Trip& trip) const;
  void on_too_late(Trip& trip, const TooLate& late);
  void send_held(NodeId control);
  void leave_control(Trip& trip);
  ReaderId finish(Trip& trip);
  Trip* find_trip(NodeId from, ReaderId wire_id);
  static FindKeyed search_of(const Trip& trip);
  void on_searched(Trip& trip, const KeyedFound& answer);
  void on_delivered(NodeId from, Micros now, Micros as_of);
  void on_refused(Trip& trip, Refused refused);
  bool move_to_another_group(Trip& trip);
  void give_up(Trip& trip, Refused refused);
  bool wait_for_another_round(Trip& trip);
  void leave(NodeId coordinator, CoordinatorWatch::Trouble trouble);
  void settle_stranded();
  void end_stalls(Micros now);

  const Clock& clock_;
  Transport& transport_;
  RelayListener& listener_;
  Chooser chooser_;
  CoordinatorWatch watch_{chooser_, clock_, transport_};
  // Flat, because every token looks here. A call to the listener may begin a trip, and so move them all.
  boost::unordered_flat_map<ReaderId, Trip> trips_;
  std::vector<ReaderId> held_;
  std::vector<ReaderId> stranded_;         // to be refused in the next poll
  std::vector<ReaderId> waiting_;          // to try every coordinator again in the next round
  std::map<NodeId, Micros> wall_offsets_;  // from this lane's monotonic clock, of those that have told theirs
  std::map<NodeId, uint64_t> boots_marks_;
  Delivered delivered_;
  Micros next_round_ = 0;
};

}  // namespace moehub
