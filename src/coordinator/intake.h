#pragma once

#include <array>
#include <utility>
#include <vector>

#include "coordinator/pace_limit.h"
#include "coordinator/stream_readers.h"

namespace moehub {

// Takes each request from its arrival to its stream: queues a new one, saves it when Admission lets it in, or
// turns it away.
class Intake {
 public:
  Intake(const StreamOptions& options, const Condition& condition, const AwakeClock& clock, Replica& replica,
         Admission& admission, PaceLimit& pace_limit, Driving& driving, WatchedStreams& streams,
         StreamReaders& readers);

  void on_submit(Address from, Submit& submit);
  void on_attach(Address from, const Attach& attach, bool cancels);
  void on_hub_report(Lane hub, const HubReport& report);
  // For a reader whose stream could not be opened.
  void try_again(Reader& reader);

  // Something that Admission counts has ended, so call admit_waiting() before the lane sleeps.
  void note_room() { may_admit_ |= admission_.queued() > 0; }
  bool may_admit() const { return may_admit_; }
  void admit_waiting();
  // Call a few times a second.
  void tick();

 private:
  void enqueue(Reader& reader);
  Micros longest_wait() const;
  void join_twins();
  bool may_save_more();
  void turn_away(Reader& reader);

  const StreamOptions& options_;
  const Condition& condition_;
  const AwakeClock& clock_;
  Replica& replica_;
  Admission& admission_;
  PaceLimit& pace_limit_;
  Driving& driving_;
  WatchedStreams& streams_;
  StreamReaders& readers_;

  std::array<uint32_t, kLaneLimit> hub_backlogs_{};
  // The sizes of the requests that no majority has yet. Others stay in the list until the total matters.
  std::vector<std::pair<StreamId, size_t>> being_saved_;
  size_t bytes_being_saved_ = 0;
  bool may_admit_ = false;
};

}  // namespace moehub
