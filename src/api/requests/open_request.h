#pragma once

#include <memory>
#include <string>

#include "api/lane/offload.h"
#include "api/requests/lease.h"
#include "api/requests/slot_hold.h"

namespace moehub {

class ChoiceList;

// One request about one stream, on its API lane. Its Trip has its stage, its reply words what comes, its
// Lease says whether that may still be sent, and its SlotHold how long it counts against its key. It is kept
// until the kernel has taken its whole answer.
class OpenRequest {
 public:
  // It sends nothing yet.
  OpenRequest(RequestLane& lane, Agenda::Item item, Reading reading, Trip trip, Micros now);
  ~OpenRequest();
  OpenRequest(const OpenRequest&) = delete;
  OpenRequest& operator=(const OpenRequest&) = delete;

  Agenda::Item& item() { return item_; }
  Trip& trip() { return trip_; }
  Reply& reply() { return reply_; }
  Reading& reading() { return reply_.reading(); }
  Lease& lease() { return lease_; }
  // Null unless it is one of several choices.
  ChoiceList* list() const { return list_.get(); }

  void join(std::shared_ptr<ChoiceList> list);
  void note_follows_cancel() { follows_cancel_ = true; }
  void send();
  // Leaves its client to its Origin, with nothing sent. Returns its slot.
  KeyLimits::Slot withdraw();
  // This node has held it for so much longer, whether frozen or busy. True if it is refused for that.
  bool refuse_if_stale(Micros held_up);
  // A sleep holds it up as a freeze does. `total` is as in SleepMeter.
  void count_sleep(Micros total);

  // These are as in RelayListener.
  void on_moved(const StreamId& id);
  void on_opened(Opened opened, Micros as_of);
  void on_delivered(const Delivered& delivered, Micros as_of) {
    const Micros now = lane_.clock.now();
    lease_.renew(as_of, now);
    reply_.on_delivered(delivered, now);
  }
  void on_ended(const Ended& ended, Micros as_of);
  void on_refused(const Refused& refused);
  // For one that has waited in line since that refusal.
  void stop_waiting(const Refused& refused);
  // Tells the client to go elsewhere.
  void give_up(const std::string& cause);

  // Call in each sweep. Returns what Lease::look() does.
  std::optional<HeldStream> look(Micros now, Micros quiet_since);
  // Writes what is due. False once nothing is left of the request.
  bool advance(Micros now, std::string& scratch, const Offload& offload);

 private:
  void fail(ApiError error);
  void order_again();
  bool orders_again_if_outdated();

  RequestLane& lane_;
  Agenda::Item item_;
  Trip trip_;
  Reply reply_;
  Lease lease_;
  SlotHold slot_{lane_, trip_, reply_, item_};
  std::shared_ptr<ChoiceList> list_;
  Micros held_up_ = 0;
  Micros slept_ = 0;             // as much of its lane's sleep as came before it, or has been counted
  bool follows_cancel_ = false;  // it only shows the response that was cancelled
  bool is_withdrawn_ = false;
};

}  // namespace moehub
