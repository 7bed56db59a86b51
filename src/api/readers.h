#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <functional>
#include <memory>
#include <queue>
#include <string>
#include <vector>

#include "api/reader.h"
#include "groups/relay.h"

namespace moehub {

// The same for another owner's stream, so that ids cannot be probed.
inline ApiError unknown_stream() { return {404, "stream_not_found", "the stream is expired or unknown"}; }

// One API lane's side of protocol/reading.h: every request of its clients that concerns a stream.
class Readers final : public Actor, private RelayListener {
 public:
  Readers(Front& front, const Clock& clock, Transport& transport)
      : front_(front),
        clock_(clock),
        transport_(transport),
        relay_(front.options.groups, clock, transport, *this, clock.wall() ^ transport.self().bits) {}

  // The id to submit it under, which names its group.
  StreamId place(const Submission& submission) { return relay_.place(submission.id, submission.idempotent); }
  void submit(Reading reading, Submission submission);
  void attach(Reading reading);
  // Cancels, then reads the stream unless the form is kEnding.
  void cancel(Reading reading);
  // That stream, or with `all` every stream of the owner in its group.
  void erase(Reading reading, OwnerId owner, bool all);
  std::vector<GroupId> groups() const;
  // Tells every client to resume elsewhere.
  void fail_all(const std::string& message);

  void on_message(const Envelope& envelope) override { relay_.on_message(envelope); }
  void on_link_down(Address peer) override { relay_.on_link_down(peer); }
  Micros poll() override;

 private:
  struct Entry {
    Entry(Reading reading, Front& front) : reader(std::move(reading), front) {}

    ClientReader reader;
    bool attached = true;  // the control lane has not sent its last message
    bool cancelling = false;
    bool outlasts_client = false;  // a background stream counts against its key until it ends
    // A background request with no Idempotency-Key, until it is acknowledged. A client's retry would make a
    // second stream and leave the first running unread, so if the outcome is unknown we ask again for it.
    std::unique_ptr<Submit> unconfirmed;
    uint8_t times_asked_again = 0;
    bool answered = false;
    bool due = false;
    Micros alarm_at = kNever;
  };

  std::pair<ReaderId, Entry&> add(Reading&& reading);
  // Calls `change` on the reader if it is still here, and has it advanced in the next poll.
  template <typename Change>
  void update(ReaderId id, Change&& change);
  void on_moved(ReaderId reader, const StreamId& id) override;
  void on_opened(Opened opened) override;
  void on_delivered(const Delivered& delivered) override;
  void on_ended(const Ended& ended) override;
  void on_refused(const Refused& refused) override;
  static void fail(Entry& entry, ApiError error);
  Micros advance_readers();
  void make_due(ReaderId id, Entry& entry);
  void set_alarm(ReaderId id, Entry& entry);
  void ring_alarms(Micros now);
  void sweep(Micros now);
  void report_open_answers();

  Front& front_;
  const Clock& clock_;
  Transport& transport_;
  Relay relay_;
  // Flat, because every token looks here. Entries stay in place, since advancing one may add another.
  boost::unordered_flat_map<ReaderId, std::unique_ptr<Entry>> entries_;
  // From the time, so that a remote control lane cannot confuse our readers with those of an earlier process.
  ReaderId last_id_ = static_cast<ReaderId>(clock_.wall());
  using Alarm = std::pair<Micros, ReaderId>;
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  std::vector<ReaderId> due_;
  std::vector<ReaderId> advancing_;
  std::vector<std::weak_ptr<HttpExchange>> flushing_;  // answered, with bytes that the kernel has yet to take
  bool answers_open_ = false;
  Micros next_sweep_ = 0;
  std::string scratch_;
};

}  // namespace moehub
