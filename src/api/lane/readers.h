#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "api/keys/slot_lines.h"
#include "api/lane/outbox.h"
#include "api/requests/flex_line.h"
#include "api/requests/merged_choices.h"
#include "api/requests/refusals.h"
#include "groups/lane_time.h"

namespace moehub {

// One API lane's side of protocol/reading.h: every request of its clients that concerns a stream. It gives
// each its messages and its turns.
class Readers final : public Actor, private RelayListener {
 public:
  Readers(Front& front, const Clock& clock, Transport& transport, Offload offload);

  // The id to submit it under, which names its group.
  StreamId place(const Submission& submission) {
    return relay_.place(submission.id,
                        submission.idempotent ? std::optional(submission.key.key_hash) : std::nullopt,
                        submission.request.model_fingerprint);
  }
  const GroupTable& table() const { return relay_.table(); }
  const std::vector<GroupId>& key_holders() const { return relay_.table().key_holders; }
  // There is a reading for each of the order's choices, all with the client's exchange.
  void submit(Shape shape, std::vector<Reading> readings, Order order);
  // Empty unless the order has an Idempotency-Key.
  SlotLines::FindStreams search_for(const Order& order, const Reading& clients);
  void attach(Reading reading);
  // Cancels, then reads the stream unless the form is kEnding. Only an admin's may name another `owner`.
  void cancel(Reading reading, std::optional<OwnerId> owner = {});
  // Its answer or refusal goes to `reading.take_erasure`, unless the client has left.
  void erase(Reading reading, Erase order);
  // For an answer that may be large, and that the client can simply ask for again.
  // `created_wall` is that of the stream that it shows, if any.
  void respond(Reading reading, const HttpResponse& response, Micros created_wall = kNever,
               std::vector<StreamId> sources = {});
  std::vector<GroupId> groups() const;
  // Whether groups() leaves none out.
  bool knows_all_groups() const { return relay_.table().is_whole_for(clock_.now()); }
  // Calls `then` once that is so, or answers 503.
  void with_all_groups(std::shared_ptr<HttpExchange> exchange, std::function<void()> then);
  SleepMeter& sleep() const { return sleep_; }
  KeyLimits& limits() { return limits_; }
  SlotLines& slot_lines() { return slot_lines_; }
  // Calls `then` with the time by which to date a request, or gives back its one prompt and answers 503.
  void with_time(const Reading& reading, std::function<void(Micros wall)> then);
  // Tells every client to resume elsewhere.
  void fail_all(const std::string& message);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  struct TableWait {
    std::shared_ptr<HttpExchange> exchange;
    std::function<void()> then;
    Micros since = 0;
  };

  // For the stream of a keyed choice. It saves and claims nothing.
  struct Search {
    Submit submit;
    KeyClues clues;
  };

  OpenRequest& add(Reading reading, std::optional<StreamOrder> order, KeyClues clues = {});
  OpenRequest& begin(Reading reading, StreamOrder order);
  void run_errand(const Reading& clients, StreamOrder order, const std::function<void(bool)>& done);
  // Empty unless the order has an Idempotency-Key.
  std::vector<Search> searches_for(const Order& order);
  // What it finds may have been erased, or have expired.
  void look_up(const Reading& clients, const Search& search, const TakeFoundStream& then);
  void find_saved(const Reading& clients, const Search& search, const TakeFoundStream& found);
  std::shared_ptr<ChoiceList> list_of(std::vector<Reading>& readings, Order& order);
  OpenRequest* find(ReaderId id) const;
  // The same, and has it advanced in the next poll.
  OpenRequest* wake(ReaderId id) const;

  void on_moved(ReaderId reader, const StreamId& id) override;
  void on_opened(Opened opened, Micros as_of) override;
  void on_delivered(const Delivered& delivered, Micros as_of) override;
  void on_ended(const Ended& ended, Micros as_of) override;
  void on_erased(const EraseAnswer& answer) override;
  void on_refused(const Refused& refused) override;
  bool is_awaited(ReaderId reader) override;

  Micros end_table_waits();
  void note_freeze();
  void note_cluster(const GroupTable& table);
  Micros advance_requests();
  void sweep(Micros now);
  void look_after_lists();
  void report_open_answers();

  Front& front_;
  const Clock& clock_;
  Transport& transport_;
  const Offload offload_;
  mutable SleepMeter sleep_{clock_};
  LaneTime time_{clock_};
  std::vector<TableWait> table_waits_;
  Outbox outbox_;
  Relay relay_;
  KeyLimits limits_{front_.options.groups, clock_, transport_};
  SlotLines slot_lines_{front_, clock_, limits_};
  ErasureWatch erasure_watch_{transport_};
  Agenda agenda_;
  RequestLane lane_{
      front_, clock_, sleep_, relay_, limits_, erasure_watch_, std::bind_front(&Readers::run_errand, this)};
  FlexLine flex_line_{lane_, std::bind_front(&Readers::find, this)};
  uint32_t flex_unsent_ = 0;  // as the control lane was last told
  // Flat, because every token looks here. Requests stay in place, since advancing one may add another.
  boost::unordered_flat_map<ReaderId, std::unique_ptr<OpenRequest>> requests_;
  // From the time, so that a remote control lane cannot confuse our readers with those of an earlier process.
  ReaderId last_id_ = static_cast<ReaderId>(clock_.wall());
  bool answers_open_ = false;  // as last reported
  Micros next_sweep_ = 0;
  Micros awake_at_ = 0;
  Micros slept_ = 0;              // by then
  bool any_awaits_word_ = false;  // at the last sweep
  std::string scratch_;
};

}  // namespace moehub
