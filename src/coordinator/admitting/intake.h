#pragma once

#include <array>
#include <map>
#include <vector>

#include "coordinator/admitting/room_requests.h"
#include "coordinator/hosting/guests.h"
#include "coordinator/serving/stream_readers.h"

namespace moehub {

// Takes each request from its arrival to its stream: queues a new one, saves it when Admission has let it in
// and its hub has reserved cache room, or turns it away.
class Intake {
 public:
  Intake(const StreamOptions& options, const Condition& condition, const AwakeClock& clock, Replica& replica,
         Admissions& admissions, Hosts& hosts, Guests& guests, WatchedStreams& streams,
         StreamReaders& readers, const Closure& closure);

  void on_submit(Address from, Submit& submit);
  void on_attach(Address from, const Attach& attach, bool cancels);
  void on_hub_report(Lane hub, const HubReport& report);
  void on_room_found(const RoomFound& found);
  void on_declined(const GuestDeclined& declined);
  // For a stream that Hosts names as due.
  void find_room_again(const StreamId& id);
  // For a reader whose stream could not be opened.
  void try_again(Reader& reader);

  // Something that Admission counts has ended, so call admit_waiting() before the lane sleeps.
  void note_room() { may_admit_ |= admissions_.queued() > 0 || room_.next_with_room(); }
  bool may_admit() const { return may_admit_; }
  // The requests that are not saved yet, except flex ones that wait for spare capacity.
  uint32_t queued() const { return admissions_.people.queued() + room_.size(); }
  // Adds, by model, the requests that have asked for room and have no record yet.
  void count_unrecorded(std::map<uint64_t, uint64_t>& counts);
  void admit_waiting();
  // Call a few times a second.
  void tick();

 private:
  struct BeingSaved {
    StreamId id;
    size_t bytes = 0;
    uint64_t model_fingerprint = 0;
  };

  bool is_shut_out(const Reader& reader) const;
  void enqueue(Reader& reader);
  bool is_in_young_outage() const;
  Micros longest_wait() const;
  std::vector<ReaderKey> waiting_since(Micros time) const;
  void join_twins();
  void send_queued_away();
  void survey_long_prompts(Admission& admission);
  void trim_queues();
  void let_in(ReaderKey key);
  void find_room(Reader& reader);
  // Null if that reader has left.
  Reader* finding_room(ReaderKey key);
  Reader* stop_finding_room(ReaderKey key);
  void review_room_requests();
  bool may_join_twin(Reader& reader) const;
  bool leaves_queue_for_twin(Reader& reader) const;
  // True if it now waits for the look-up.
  bool look_for_twin(Reader& reader);
  bool may_save_more();
  // Or joins an earlier attempt. False if it is refused instead.
  bool save(Reader& reader, uint32_t cached_tokens);
  bool is_stalled_flex(const Reader& reader) const;
  void turn_away(Reader& reader);

  const StreamOptions& options_;
  const Condition& condition_;
  const AwakeClock& clock_;
  Replica& replica_;
  Admissions& admissions_;
  Hosts& hosts_;
  Guests& guests_;
  WatchedStreams& streams_;
  StreamReaders& readers_;
  const Closure& closure_;

  RoomRequests room_;
  std::array<uint32_t, kLaneLimit> hub_backlogs_{};
  std::array<uint64_t, kLaneLimit> hub_positions_{};
  // The requests that no majority has yet. Others stay in the list until the total matters.
  std::vector<BeingSaved> being_saved_;
  size_t bytes_being_saved_ = 0;
  Micros served_at_ = -kNever / 2;
  bool may_admit_ = false;
};

}  // namespace moehub
