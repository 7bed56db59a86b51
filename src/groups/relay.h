#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <map>
#include <optional>
#include <random>
#include <vector>

#include "groups/trip.h"
#include "groups/watch.h"

namespace moehub {

// Words that for an error.
std::string file_lacks_group(GroupId group);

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
// group, unless it lags. When another node dies, falls silent, lags or drains, the readers go on at the next
// one, and see no token twice. They are refused only when all have been tried, and on a gateway not before it
// has tried them again for a while.
class Relay final : public Actor {
 public:
  // `table` serves until the control lane sends one.
  Relay(GroupTable table, const Clock& clock, Transport& transport, RelayListener& listener, uint64_t seed);

  // The id that a new stream is to have.
  StreamId place(const StreamId& drawn, std::optional<uint64_t> key_hash, uint64_t model_fingerprint);
  const GroupTable& table() const { return chooser_.table(); }
  // The listener is not called from these three. The trip must stay in place while it is under way.
  void begin_round(Trip& trip);
  void detach(Trip& trip, bool with_grace = true);
  // The same for one that is to read on later.
  void interrupt(Trip& trip);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  bool is_own(NodeId node) const { return node == transport_.self().node(); }
  std::optional<GroupId> group_with_room(const std::vector<GroupId>& left, uint64_t model) const;
  bool awaits_census(const Trip& trip) const;
  std::string why_out_of_reach(const Trip& trip) const;
  NodeId next_control(const Trip& trip) const;
  bool send_on(Trip& trip, NodeId failed = 0);
  void send_or_strand(Trip& trip, NodeId failed = 0);
  void send_to_control(Trip& trip, NodeId failed = 0);
  Micros wall_at(NodeId coordinator) const;
  void on_too_late(Trip& trip, const TooLate& late);
  void send_held(NodeId control);
  void leave_control(Trip& trip);
  void take_off(Trip& trip, bool with_grace);
  ReaderId finish(Trip& trip);
  Trip* find(ReaderId reader) const;
  Trip* find_asked(NodeId from, ReaderId wire_id) const;
  Trip* find_sent(NodeId from, ReaderId wire_id) const;
  void on_searched(Trip& trip, const KeyedFound& answer);
  void wait_for_census(Trip& trip);
  void wait_for_rival(Trip& trip);
  void search_without_attempt(Trip& trip);
  void search_again(Micros now);
  void on_cut_off(Trip& trip, const CutOff& cut_off);
  void on_delivered(NodeId from, Micros now, Micros as_of);
  void on_refused(Trip& trip, Refused refused);
  bool move_to_another_group(Trip& trip);
  void give_up(Trip& trip, Refused refused);
  bool has_gone_round(const Trip& trip) const;
  bool has_had_its_wait(const Trip& trip) const;
  bool wait_for_another_look(Trip& trip);
  bool has_a_way_on(const Trip& trip) const;
  void leave(NodeId coordinator, CoordinatorWatch::Trouble trouble);
  void hand_over_if_lagging(Trip& trip);
  void settle_stranded();
  void end_stalls(Micros now);

  const Clock& clock_;
  Transport& transport_;
  RelayListener& listener_;
  Chooser chooser_;
  std::mt19937_64 random_;
  CoordinatorWatch watch_{chooser_, clock_, transport_};
  // Those that are on their way. Flat, because every token looks here.
  boost::unordered_flat_map<ReaderId, Trip*> trips_;
  std::vector<ReaderId> held_;
  std::vector<ReaderId> stranded_;  // to be refused in the next poll
  std::vector<ReaderId> waiting_;   // to try every coordinator again at the next look
  std::multimap<Micros, ReaderId> next_searches_;
  std::map<NodeId, Micros> wall_offsets_;  // from this lane's monotonic clock, of those that have told theirs
  std::map<NodeId, uint64_t> boots_marks_;
  Delivered delivered_;
  bool own_node_lags_ = false;
  Micros cut_off_since_ = kNever;
  Micros next_look_ = 0;
};

}  // namespace moehub
