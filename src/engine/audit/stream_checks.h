#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>

#include "engine/context.h"
#include "engine/hub/hub_stream.h"
#include "protocol/convictions.h"
#include "protocol/driving.h"

namespace moehub {

// Where a computation of a stream's saved entries stopped: at the first that it made otherwise, or at the
// last. Usually an entry is a token. With logprobs it has those too, and the prompt's may come first.
struct CheckOutcome {
  bool differs = false;
  uint32_t index = 0;
  uint64_t entry_digest = 0;
  uint64_t row_digest = 0;  // of the hidden state that gave it

  auto operator<=>(const CheckOutcome&) const = default;
};

// A hub's streams whose saved tokens a convicted machine may have spoiled. Each makes those tokens again. A
// difference proves nothing, since another bad machine may have spoiled that computation. So the stream is
// then computed until two outcomes agree bit for bit (journal/audits.md).
class StreamChecks {
 public:
  struct Computation {
    StartStream order;
    Stamp stamp;        // after those of the stream's earlier computations
    uint64_t era = 0;   // after the first its own, so that it finds no row of any other
    uint32_t from = 0;  // so many saved entries are taken as they are
  };

  StreamChecks(const EngineContext& context, const HubStreams& streams)
      : context_(context), streams_(streams), random_(context.seed) {}

  // Forgets every check. Those between two computations are handed back to their drivers.
  void begin_era(uint64_t era);
  // Returns how many of its saved entries some hub has already made in this era.
  uint32_t open(const StartStream& order);
  void close(const StreamId& id) { checks_.erase(id); }
  void close_unless_resting(const StreamId& id);
  // True if the stream may go on. Otherwise the hub must drop it: it has been ended, or will be due again.
  bool judge(const HubStream& stream, const CheckOutcome& outcome, Micros now);
  std::optional<Computation> take_due(Micros now);
  void on_checked(const TokensChecked& told, Micros now);
  // Returns when to call it and take_due() again.
  Micros poll(Micros now);

 private:
  // It lasts as long as its stream, whose later tokens a next driver would doubt too.
  struct Check {
    StartStream order;  // until the stream goes on
    std::set<CheckOutcome> outcomes;
    uint32_t computations = 0;  // that have had an outcome
    uint32_t from = 0;          // of the latest or next one
    Micros due = kNever;        // while it rests
    Stamp stamp;
  };
  struct Progress {
    uint32_t count = 0;
    uint64_t digest = 0;
    Micros differed_at = kNever;
    Micros noted_at = 0;
  };

  void note_progress(const HubStream& stream, Micros now);
  void report(Micros now);

  const EngineContext& context_;
  const HubStreams& streams_;
  std::mt19937_64 random_;
  uint64_t era_ = 0;
  std::map<StreamId, Check> checks_;
  std::map<StreamId, Progress> progress_;          // of the whole group's checks
  std::set<std::pair<Micros, StreamId>> resting_;  // may name checks that have been closed since
  Micros reported_at_ = 0;
};

}  // namespace moehub
