#pragma once

#include <vector>

#include "engine/context.h"
#include "engine/experts/ticks.h"

namespace moehub {

// A runner's side of keeping in step: gives its passes their ticks, and tells the servers which comes next.
class Promises {
 public:
  explicit Promises(const EngineContext& context);

  // Those that hold any of the span's experts.
  void set_servers(PartId span, std::vector<Address> servers) { spans_[span].servers = std::move(servers); }
  void on_front(PartId span, Tick front) { spans_[span].front = std::max(spans_[span].front, front); }
  void set_needs_team(PartId span, bool needs) { spans_[span].needs_team = needs; }
  // The tick for the calls of `pass` in `layer`. Follow those calls with poll().
  Tick dispatch(const void* pass, PartId span, uint32_t layer);
  bool has(const void* pass, PartId span) const;
  void withdraw(const void* pass, PartId span);
  // All of its calls have been answered.
  void combined(const void* pass, Micros took, Micros now);
  void repeat_to(Address server);
  // Sends what has changed.
  Micros poll(Micros now);

 private:
  struct Promise {
    const void* pass = nullptr;
    Tick tick = kNoTick;
    bool is_for_next_round = false;
    Micros lapses_at = kNever;
  };
  struct SpanState {
    std::vector<Address> servers;
    std::vector<Promise> promises;
    Tick front = kNoTick;
    Tick told = kNoTick;
    bool needs_team = false;
  };

  EngineContext context_;
  Micros time_to_ask_;
  std::vector<SpanState> spans_;
};

}  // namespace moehub
