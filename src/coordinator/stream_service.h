#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <array>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "coordinator/driving.h"
#include "coordinator/pace_limit.h"

namespace moehub {

// Answers readers from the group's records, and keeps each stream watched for as long as a reader, its
// driving or its deadline needs that. A token costs two hash look-ups here, and no allocation.
class StreamService final : public Actor, private RecordListener {
 public:
  StreamService(StreamOptions options, const Clock& clock, Transport& transport, Store& store, uint64_t seed);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

  void set_condition(const Condition& condition);

  const StreamOptions& options() const { return options_; }
  Replica& replica() { return replica_; }
  const Replica& replica() const { return replica_; }
  CoordinatorState state() const;
  uint32_t queued_requests() const { return admission_.queued(); }
  // No reader, queued request or watched record is left.
  bool idle() const { return readers_.empty() && streams_.empty() && admission_.running() == 0; }

 private:
  static constexpr const char* kUnknownStream = "this stream is expired or unknown";
  static constexpr const char* kTooFewKnow = "too few coordinators that know this stream can be reached";
  // How long a request waits out an outage, and a cancel its vote. The SDKs' own retries last 1.3 s.
  static constexpr Micros kHoldTime = 3 * kSecond;

  // Arrivals, in stream_intake.cc.
  void on_submit(Address from, Submit& submit);
  void on_attach(Address from, const Attach& attach, bool cancels);
  Reader& add_reader(ReaderKey key, const StreamId& id, OwnerId owner);
  void enqueue(Reader& reader);
  void join_twins();
  void admit_waiting();
  void turn_away(Reader& reader);
  void join(Reader& reader);
  void on_opened(const StreamId& id) override;
  void on_open_failed(const StreamId& id, OpenFailure why) override;
  void welcome(Stream& stream, Reader& reader);
  void begin_reading(Stream& stream, Reader& reader, const RecordView& record);
  void seek_confirmation(Reader& reader);
  void let_confirmed_read(Stream& stream, const RecordView& record);

  // Open streams.
  void on_changed(const StreamId& id) override;
  void on_driving_message(const Envelope& envelope);
  void note_rows_computed(Reader& reader);
  void deliver(Reader& reader, const RecordView& record);
  void review(Stream& stream);
  void review_soon(Stream& stream) { schedule(stream, clock_.now()); }
  void schedule(Stream& stream, Micros time);
  void time_out(Reader& reader);
  void close(Stream& stream);
  Stream& watch(const StreamId& id);
  Stream* find_opened(const StreamId& id);

  void refuse(Reader& reader, Refusal why, std::string message, uint32_t retry_after_s = 1);
  void leave_stream(Reader& reader);
  void remove(Reader& reader);

  void tick();
  void adopt_and_expire();
  bool drain_over() const;

  const StreamOptions options_;
  const Clock& lane_clock_;
  AwakeClock clock_;
  Transport& transport_;
  Condition condition_;
  Replica replica_;
  PaceLimit pace_limit_;
  Admission admission_;
  Driving driving_;

  std::map<ReaderKey, Reader> readers_;
  // Flat, because every token looks here. Watching another stream may move them all.
  boost::unordered_flat_map<StreamId, Stream, std::hash<StreamId>> streams_;
  std::set<std::pair<Micros, StreamId>> reviews_;
  std::array<uint32_t, kLaneLimit> hub_backlogs_{};
  Delivered delivered_;  // reused, so that its tokens need no allocation
  bool may_admit_ = false;
  Micros next_tick_ = 0;
  Micros next_sweep_ = 0;
  Micros could_drive_at_ = 0;
  Micros draining_since_ = kNever;
};

}  // namespace moehub
