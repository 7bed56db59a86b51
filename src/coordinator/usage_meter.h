#pragma once

#include "coordinator/stream.h"
#include "protocol/usage.h"
#include "streams/replica.h"

namespace moehub {

// Counts a stream against its owner at whichever coordinator drives it. So a background stream counts
// although nobody reads it, and replays and retries do not count again.
class UsageMeter {
 public:
  explicit UsageMeter(Transport& transport) : transport_(transport) {}

  // For the first driver that a stream ever has.
  void count_request(const Request& request) {
    tell(Used{request.owner, 1, static_cast<uint32_t>(request.generation.prompt.size())});
  }

  void on_saved(Stream& stream) {
    if (stream.saved >= stream.drive.counted + kTokensPerNotice) count_up_to(stream, stream.saved);
  }

  // Call before a drive ends.
  void count_up_to(Stream& stream, uint32_t words) {
    Drive& drive = stream.drive;
    if (drive.number == 0 || words <= drive.counted) return;
    const uint32_t before = drive.layout.shown_tokens_in(std::exchange(drive.counted, words));
    tell(Used{.owner = stream.owner, .completion_tokens = drive.layout.shown_tokens_in(words) - before});
  }

  void on_ended(Stream& stream, const RecordView& record, Micros wall) {
    const auto length = static_cast<uint32_t>(record.saved.size());
    count_up_to(stream, length);
    const bool ended_here = record.ending == Finish::kCancelled  ? stream.cancelled_here
                            : record.ending == Finish::kDeadline ? stream.overdue
                                                                 : stream.drive.number != 0;
    if (!ended_here) return;
    const Request& request = record.request;
    tell(Finished{stream.id, stream.owner, record.ending,
                  static_cast<uint32_t>(request.generation.prompt.size()),
                  AnswerLayout(request.generation).shown_tokens_in(length),
                  std::max<Micros>(0, wall - request.created_wall)});
  }

 private:
  static constexpr uint32_t kTokensPerNotice = 128;

  template <typename Message>
  void tell(const Message& message) {
    transport_.send(Address::of(transport_.self().node(), kFirstApiLane), message);
  }

  Transport& transport_;
};

}  // namespace moehub
