#pragma once

#include <bitset>

#include "coordinator/admitting/intake.h"
#include "coordinator/admitting/scheduler.h"
#include "coordinator/erasing/bar_settler.h"
#include "coordinator/erasing/copy_desk.h"
#include "streams/ledger/usage_rows.h"

namespace moehub {

// Joins a coordinator's records, intake, readers and driving together, and keeps each stream watched for as
// long as a reader, its driving or its deadline needs that.
class StreamService final : public Actor, private RecordListener {
 public:
  StreamService(StreamOptions options, const Clock& clock, Transport& transport, Store& store, uint64_t seed);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

  void set_condition(const Condition& condition);
  void set_models(ServedModels models) { options_.models = std::move(models); }
  // Call several times a second, and when `coverage` changes. Follow it with set_condition().
  void set_workers(GroupTable groups, Coverage coverage);
  // Some model's streams could be another group's guests.
  bool others_compute() const;
  bool has_session_with(NodeId node) const {
    return hosts_.has_session_with(node) || guests_.has_session_with(node);
  }

  const StreamOptions& options() const { return options_; }
  const Closure& closure() const { return closure_; }
  const Hosts& hosts() const { return hosts_; }
  Replica& replica() { return replica_; }
  const Replica& replica() const { return replica_; }
  CoordinatorState state() const;
  uint32_t queued_requests() const { return intake_.queued(); }
  SchedulingState scheduling() const { return scheduler_.state(queued_requests()); }
  // No reader, queued request or watched record is left.
  bool idle() const { return readers_.empty() && streams_.size() == 0 && admissions_.running() == 0; }

 private:
  void on_reader_message(const Envelope& envelope);
  void on_find_keyed(Address from, FindKeyed& find);
  void on_erase(Address from, const Erase& erase);
  // Saves whether a list's choice is charged, and then sends `answer`.
  template <typename Answer>
  void settle(Address from, OwnerId owner, const StreamId& id, ListVerdict verdict, const Answer& answer);
  void on_closure_query(Address from, const ClosureQuery& query);
  Obligations obligations();
  void on_driving_message(const Envelope& envelope);
  void on_visit_message(const Envelope& envelope);
  // From this coordinator's hubs, or passed on by a host.
  void on_hub_message(const Envelope& envelope);
  void on_held_back(Stream& stream, Micros wait);
  void note_computing(Stream& stream);
  void on_opened(const StreamId& id) override;
  void on_open_failed(const StreamId& id, OpenFailure why) override;
  void on_changed(const StreamId& id) override;
  void on_restarted() override;
  void time_token(Stream& stream, const RecordView& record);
  void review(Stream& stream);
  void close(Stream& stream);
  void close_all();

  void tick();
  void adopt_and_expire();
  bool drain_over() const;

  StreamOptions options_;
  const Clock& lane_clock_;
  AwakeClock clock_;
  Transport& transport_;
  Condition condition_;
  Replica replica_;
  Closure closure_;
  Admissions admissions_;
  Scheduler scheduler_;
  OwnHubs hubs_;
  RowSeeker seeker_;
  Hosts hosts_;
  Guests guests_;
  Driving driving_;
  WatchedStreams streams_;
  StreamReaders readers_;
  Intake intake_;
  CopyDesk copy_desk_;
  BarSettler bar_settler_{lane_clock_, transport_, replica_};

  TokensMade made_;  // reused, so that a token needs no allocation
  std::bitset<kLaneLimit> lanes_with_answers_;
  std::optional<std::map<uint64_t, uint32_t>> unfinished_;  // by model, at the last sweep
  Micros next_tick_ = 0;
  Micros next_sweep_ = 0;
  Micros draining_since_ = kNever;
};

}  // namespace moehub
