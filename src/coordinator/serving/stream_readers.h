#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/turn_queue.h"
#include "coordinator/serving/driving.h"
#include "coordinator/serving/watched_streams.h"

namespace moehub {

// Every reader that this coordinator answers (protocol/reading.h): joins it to its stream, gives it the saved
// tokens, and sends it its one last message.
class StreamReaders {
 public:
  StreamReaders(const StreamOptions& options, const Condition& condition, const AwakeClock& clock,
                Transport& transport, Replica& replica, Admissions& admissions, const Driving& driving,
                WatchedStreams& streams);

  // Replaces an earlier reader with that key. A reader stays in place until it is refused, ended or detached.
  Reader& add(Reader reader);
  Reader& at(ReaderKey key) { return readers_.at(key); }
  Reader* find(ReaderKey key) { return readers_.contains(key) ? &readers_.at(key) : nullptr; }
  const std::map<ReaderKey, Reader>& all() const { return readers_; }
  bool empty() const { return readers_.empty(); }
  // Watches its stream, and welcomes it once that is opened.
  void join(Reader& reader);
  void refuse(Reader& reader, Refusal why, std::string message, uint32_t retry_after_s = 1,
              bool never_fits = false);
  // True if it was, and then any reader with that key is gone.
  bool send_back_if_late(ReaderKey key, const StreamId& id, std::optional<Micros> sent_wall);
  void send_back(ReaderKey key);
  void detach(ReaderKey key, bool with_grace = true);
  void detach_lane(Address lane);

  void on_opened(Stream& stream);
  // Leaves the stream without readers. Returns those that are owed another try, and refuses the rest.
  std::vector<ReaderKey> on_open_failed(Stream& stream, OpenFailure why);
  void on_saved(Stream& stream, const RecordView& record);
  void on_rows_computed(Stream& stream);
  void let_confirmed_read(Stream& stream, const RecordView& record);
  // For a stream that has ended. False while a reader is still owed some of it; a review follows.
  bool finish_reading(Stream& stream, const RecordView& record);
  // These three leave the stream without readers. The first follows finish_reading(). Those returned
  // must open it again.
  std::vector<ReaderKey> on_ended(Stream& stream);
  std::vector<ReaderKey> on_expired(Stream& stream);
  void send_away(Stream& stream);
  // Refuses those that have waited too long, or are better served elsewhere.
  void time_out(Stream& stream, bool drain_over);
  // The same for those whose streams are not open yet. Call a few times a second.
  void time_out_openings();
  // Sends what has waited for room, as far as there is some.
  void serve_owed();
  Micros next_look_for_room() const;
  // Call before the condition is replaced, a few times a second.
  void note_condition();

 private:
  void welcome(Stream& stream, Reader& reader);
  // It leaves its stream at once, but can still time out.
  EraseDone not_found_once_saved(Reader& reader);
  Micros answer_by(const Reader& reader) const;
  void seek_confirmation(Reader& reader);
  void begin_reading(Stream& stream, Reader& reader, const RecordView& record);
  void deliver(Reader& reader, const RecordView& record);
  void send_due(Reader& reader, const RecordView& record);
  void note_rows_computed(Reader& reader);
  bool does_a_peer_do_better() const;
  void time_out(Reader& reader, bool drain_over);
  void leave_stream(Reader& reader, bool with_grace = true);
  void remove(Reader& reader, bool with_grace = true);

  const StreamOptions& options_;
  const Condition& condition_;
  const AwakeClock& clock_;
  Transport& transport_;
  Replica& replica_;
  Admissions& admissions_;
  const Driving& driving_;
  WatchedStreams& streams_;

  std::map<ReaderKey, Reader> readers_;
  std::map<Address, TurnQueue<ReaderId>> owed_;  // by lane; some may have left since
  Delivered delivered_;                          // reused, so that its tokens need no allocation
  Micros could_drive_at_;
  Micros no_peer_did_better_at_;
  uint64_t denials_ = 0;
};

}  // namespace moehub
