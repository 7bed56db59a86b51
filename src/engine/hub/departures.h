#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "engine/context.h"
#include "engine/hub/hub_stream.h"

namespace moehub {

// Forms the decoding streams that share a route into batches. Each batch costs a write at every hop, so a few
// streams wait for the route's next batch rather than travel alone for ever. But there must be enough batches
// to keep every span busy, and none so large that the spans behind it wait.
class Departures {
 public:
  using Send = std::function<void(const Route&, std::span<const Ticket>)>;

  Departures(const EngineContext& context, Send send);

  void add(const HubStream& stream);
  // `send` calls the first, and each such batch ends with the second.
  void note_sent(const Route& route, uint32_t streams);
  void note_back(const Route& route, uint32_t streams);
  // Every waiting stream, to be added again.
  std::vector<Ticket> take_all();
  // Streams leave once in `period` at most. Their batches are spread evenly over it, since a convoy would
  // only queue at each span while the others idle.
  Micros poll(Micros period, size_t streams_in_laps, Micros now);

 private:
  struct Platform {
    std::vector<Ticket> waiting;
    std::vector<Micros> last_left_at;  // for each of those
    uint32_t away = 0;
    uint32_t batches_away = 0;

    size_t streams() const { return waiting.size() + away; }
  };

  // 0 if those that are waiting should wait for more.
  size_t next_batch(const Platform& platform, size_t all_streams) const;

  Send send_;
  uint32_t batches_per_route_;
  uint32_t light_batches_ = 0;  // shared among the routes
  uint32_t most_batches_ = UINT32_MAX;
  uint32_t most_streams_;
  bool few_streams_wait_;
  std::map<Route, Platform> platforms_;
  std::pair<const Route, Platform>* last_used_ = nullptr;
  std::vector<Ticket> leaving_;
  Micros next_turn_ = 0;
};

}  // namespace moehub
