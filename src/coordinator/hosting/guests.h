#pragma once

#include <map>
#include <optional>
#include <set>

#include "coordinator/admitting/admission_slot.h"
#include "coordinator/hosting/own_hubs.h"
#include "coordinator/hosting/visit_session.h"
#include "coordinator/serving/stream.h"
#include "coordinator/upkeep/closure.h"

namespace moehub {

// The streams of other groups that this coordinator's hubs compute. It passes orders and tokens between their
// keepers and the hubs, and has Admission queue and count them like the group's own. It saves nothing.
class Guests {
 public:
  Guests(const StreamOptions& options, const AwakeClock& clock, Transport& transport, OwnHubs& hubs,
         Admissions& admissions, const Closure& closure)
      : options_(options),
        clock_(clock),
        transport_(transport),
        hubs_(hubs),
        admissions_(admissions),
        closure_(closure) {}

  // Closing ends every session.
  void set_open(bool open);
  bool is_open() const { return is_open_; }
  size_t size() const { return guests_.size(); }
  bool has_session_with(NodeId keeper) const { return keepers_.contains(keeper); }

  void on_visit(NodeId from, const VisitMessage& visit);
  void on_link_down(NodeId peer) { end_session(peer); }
  Micros poll();

  // These take what this coordinator's hubs send, and ignore what is not about a guest.
  bool on_token(const TokenMade& made);  // true if Admission now counts less
  void on_hub_message(const Envelope& envelope);
  void on_in_line(const StreamsInLine& line);

  // For what comes out of Admission's queues.
  bool has_queued(ReaderKey key) const { return queued_.contains(key); }
  const FindRoom& queued_order(ReaderKey key) const { return queued_.at(key); }
  void admit(ReaderKey key);
  void decline(ReaderKey key);

 private:
  struct Keeper {
    VisitSession session;
    TokensMade untold;
  };
  // Several keepers may seek room for one id, or drive it, but a hub knows only one stream by it.
  struct Guest {
    AdmissionSlot slot;
    std::set<NodeId> askers;  // for room
    std::optional<ReaderKey> queued_as;
    uint64_t driver = 0;  // once it is started
    NodeId keeper = 0;    // that gave that start, while its session lasts
    Micros leaves_at = kNever;
    Micros came_at = 0;
    Micros waited_before = 0;
  };

  void on_order(NodeId from, const Envelope& order);
  bool is_stalled_flex(const Guest& guest) const;
  void decline_flex_if_stalled();
  void find_room(NodeId from, FindRoom& order);
  void give_up_room(NodeId from, const StreamId& id);
  void start(NodeId from, const StartStream& order);
  void on_room_found(const RoomFound& found);
  Guest* find(const StreamId& id);
  bool is_kept_by(NodeId keeper, const StreamId& id) { return find(id) && find(id)->keeper == keeper; }
  template <typename Message>
  void tell_keeper(const StreamId& id, const Message& message);
  void leave_queue(Guest& guest);
  void send_away(const StreamId& id);
  void forget(const StreamId& id);
  void end_session(NodeId keeper);

  const StreamOptions& options_;
  const AwakeClock& clock_;
  Transport& transport_;
  OwnHubs& hubs_;
  Admissions& admissions_;
  const Closure& closure_;
  bool is_open_ = false;
  std::map<NodeId, Keeper> keepers_;
  std::map<StreamId, Guest> guests_;
  std::map<ReaderKey, FindRoom> queued_;
  ReaderId last_ticket_ = 0;
  Micros next_sweep_ = 0;
};

}  // namespace moehub
