#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <functional>
#include <map>
#include <memory>
#include <queue>
#include <set>
#include <string>
#include <vector>

#include "api/choice_line.h"
#include "api/erasure_watch.h"
#include "api/offload.h"
#include "api/outbox.h"
#include "api/reader.h"
#include "groups/lane_time.h"
#include "groups/relay.h"

namespace moehub {

// The same for another owner's stream, so that ids cannot be probed.
inline ApiError unknown_stream() { return {404, "stream_not_found", "the stream is expired or unknown"}; }

// One API lane's side of protocol/reading.h: every request of its clients that concerns a stream.
class Readers final : public Actor, private RelayListener {
 public:
  Readers(Front& front, const Clock& clock, Transport& transport, Offload offload);

  // The id to submit it under, which names its group.
  StreamId place(const Submission& submission) { return relay_.place(submission.id, submission.idempotent); }
  // There is a reading for each of the order's choices, all with the client's exchange.
  void submit(Shape shape, std::vector<Reading> readings, Order order);
  void submit(Reading reading, Submission submission, std::shared_ptr<ChoiceLine> line);
  void attach(Reading reading, bool after_cancel = false);
  // Cancels, then reads the stream unless the form is kEnding.
  void cancel(Reading reading);
  // Its answer or refusal goes to `reading.take_erasure`, unless the client has left.
  void erase(Reading reading, Erase order);
  // For an answer that may be large, and that the client can simply ask for again.
  // `created_wall` is that of the stream that it shows, if any.
  void respond(Reading reading, const HttpResponse& response, Micros created_wall = kNever);
  std::vector<GroupId> groups() const;
  KeyLimits& limits() { return limits_; }
  // Calls `then` with the time by which to date a request, or gives back its one prompt and answers 503.
  void with_time(const Reading& reading, std::function<void(Micros wall)> then);
  // Tells every client to resume elsewhere.
  void fail_all(const std::string& message);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  struct Entry {
    Entry(Reading reading, Front& front) : reader(std::move(reading), front) {}

    ClientReader reader;
    bool attached = true;  // the control lane has not sent its last message
    bool cancelling = false;
    bool after_cancel = false;  // it only shows the response that was cancelled
    // It has been answered, and stays only to hold its key's slot while the stream is computed.
    bool keeps_slot = false;
    bool interrupted = false;   // its stream lives, but it must attach again to hear of the end
    bool may_be_saved = false;  // it was opened, or its outcome is unknown
    bool polls = false;         // a snapshot for a key with a limit
    bool resumes = false;       // for a key with a limit; if it leaves before the end, that is a poll too
    bool may_retry = false;     // for a key with a limit, with an Idempotency-Key
    bool awaits_slot = false;   // for such a poll
    Micros polled_at = kNever;
    // A background request with no Idempotency-Key, until it is acknowledged. A client's retry would make a
    // second stream and leave the first running unread, so if the outcome is unknown we ask again for it.
    std::unique_ptr<Submit> unconfirmed;
    uint8_t times_asked_again = 0;
    // For one of several choices. The submission is kept until it is acknowledged.
    std::shared_ptr<ChoiceLine> line;
    std::unique_ptr<Submission> choice;
    uint32_t steps_when_asked = 0;
    bool is_asked_again = false;
    // Its order is for an id that can be used again, and has not been carried out.
    bool may_go_stale = false;
    Micros held_up = 0;  // by this node, whether frozen or busy: either makes an order as old
    // When a coordinator last gave it some of the stream. Longer ago, sending more takes a majority's word.
    Micros vouched_at = 0;
    Micros created_wall = kNever;  // of its stream, once that is known
    Micros doubted_at = kNever;    // after a hold-up, nothing is worded until a majority says that it is kept
    bool has_ending = false;
    std::shared_ptr<void> pause;
    Micros paused_at = kNever;
    bool is_cut_off = false;
    bool due = false;
    Micros alarm_at = kNever;
  };

  std::pair<ReaderId, Entry&> add(Reading&& reading);
  void send_submission(ReaderId id, Entry& entry, Submission submission);
  // These are in readers_lists.cc.
  void ask_for_choice(std::optional<ReaderId> id, bool again = true);
  void on_choice_opened(Entry& entry);
  bool waits_in_line(Entry& entry, const Refused& refused);
  void look_after_lists();
  void note_cluster(const GroupTable& table);
  ApiError refusal_of_list(const ChoiceLine& line, ApiError error) const;
  bool refuse_list(const Entry& failed, const ApiError& error);
  // Calls `change` on the reader if it is still here, and has it advanced in the next poll.
  template <typename Change>
  void update(ReaderId id, Change&& change) {
    const auto found = entries_.find(id);
    if (found == entries_.end()) return;
    make_due(id, *found->second);
    std::forward<Change>(change)(*found->second);
  }
  void on_moved(ReaderId reader, const StreamId& id) override;
  void on_opened(Opened opened, Micros as_of) override;
  void on_delivered(const Delivered& delivered, Micros as_of) override;
  void on_ended(const Ended& ended, Micros as_of) override;
  void on_erased(const EraseAnswer& answer) override;
  void on_refused(const Refused& refused) override;
  bool is_awaited(ReaderId reader) override;
  static void fail(Entry& entry, ApiError error);
  Micros advance_readers();
  void advance(ReaderId id, Entry& entry, Micros now);
  void keep_polled_stream_going(ReaderId id, Entry& entry);
  bool renew_earlier_poll(const StreamId& stream);
  void watch_for_end(ReaderId id, Entry& entry);
  void make_due(ReaderId id, Entry& entry);
  void set_alarm(ReaderId id, Entry& entry);
  void ring_alarms(Micros now);
  void sweep(Micros now);
  bool is_vouched_for(Entry& entry, Micros now) const;
  void note_word(ReaderId id, Entry& entry, Micros as_of, Micros now);
  void doubt(ReaderId id, Entry& entry, Micros held_up);
  void settle_doubt(ReaderId id, Entry& entry, Micros now);
  void pause_unless_kept(ReaderId id, Entry& entry, Micros now);
  void cut_off(ReaderId id, Entry& entry, ApiError error);
  void note_freeze();
  bool refuse_if_stale(ReaderId id, Entry& entry);
  void report_open_answers();

  Front& front_;
  const Clock& clock_;
  Transport& transport_;
  const Offload offload_;
  LaneTime time_{clock_, front_.options.groups.gateway};
  Outbox outbox_;
  Relay relay_;
  KeyLimits limits_{front_.options.groups, clock_, transport_};
  ErasureWatch erasure_watch_{transport_};
  // An entry stays until the kernel has taken its whole answer.
  // Flat, because every token looks here. Entries stay in place, since advancing one may add another.
  boost::unordered_flat_map<ReaderId, std::unique_ptr<Entry>> entries_;
  // From the time, so that a remote control lane cannot confuse our readers with those of an earlier process.
  ReaderId last_id_ = static_cast<ReaderId>(clock_.wall());
  using Alarm = std::pair<Micros, ReaderId>;
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  std::vector<ReaderId> due_;
  std::vector<ReaderId> advancing_;
  std::map<StreamId, ReaderId> polled_;
  static constexpr uint32_t kUncounted = UINT32_MAX;
  // As last heard, which in a lone group is only while a streamed list waits.
  uint32_t streams_in_cluster_ = kUncounted;
  size_t keeping_slots_ = 0;
  bool answers_open_ = false;
  Micros next_sweep_ = 0;
  Micros awake_at_ = 0;
  bool any_paused_ = false;  // at the last sweep
  std::string scratch_;
};

}  // namespace moehub
