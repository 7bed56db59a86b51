#pragma once

#include <deque>
#include <functional>
#include <map>

#include "engine/silence.h"
#include "engine/stream_cache.h"
#include "engine/tuning.h"

namespace moehub {

// Holds the steps for which this runner is the standby. A primary's mirror rows both settle them and show
// that it is alive; when those stop, the steps become ours, with no word from the hub.
class Standby {
 public:
  Standby(const Tuning& tuning, std::function<void(const CachePtr&)> on_taken_over)
      : tuning_(tuning), on_taken_over_(std::move(on_taken_over)) {}

  void hold(const CachePtr& cache, const Step& step, Micros now);
  // Call after the steps that the message settles have left their cache.
  void heard_from(Address primary, Micros now);
  // How long a decoding step took, queueing included.
  void note_step(Micros took) { blend(took, usual_step_us_); }
  Micros poll(Micros now);

 private:
  struct Held {
    CachePtr cache;
    Stamp stamp;
    Micros since = 0;
  };
  struct Primary {
    std::deque<Held> decoding;
    std::deque<Held> pieces;
    Silence silence;

    // Drops settled steps from the fronts; true if any is left.
    bool owes();
  };

  static void blend(Micros took, Micros& usual) { usual += (took - usual) / 64; }
  void take_over_oldest(std::deque<Held>& steps);

  Tuning tuning_;
  std::function<void(const CachePtr&)> on_taken_over_;
  std::map<Address, Primary> primaries_;
  HedgeBudget budget_;
  Micros usual_step_us_ = 0;
  Micros usual_piece_us_ = 0;  // at a busy copy
};

}  // namespace moehub
