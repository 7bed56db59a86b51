#pragma once

#include "base/clock.h"
#include "model/config.h"
#include "plan/layout.h"
#include "plan/settings.h"
#include "protocol/guesses.h"

namespace moehub {

// As a hub sees it.
struct GroupLoad {
  uint32_t streams = 0;
  uint32_t runners = 0;
  uint32_t context = 0;  // of an average stream
  Micros round_trip_us = 0;
};

// Prices guesses by how much they lengthen a step. The model's shape gives the work that further rows add,
// and the steps that land say how much time that work takes.
class GuessPricer {
 public:
  // All three must outlive it.
  GuessPricer(const ModelConfig& model, const Layout& layout, const Settings& settings)
      : model_(model), layout_(layout), settings_(settings) {}

  // A guess slows every stream in its pass, and its price grows with the product of what they all lose.
  GuessPrices prices(const GroupLoad& load);
  void note_batch(uint32_t guessed_rows, Micros took);

 private:
  void weigh_a_pass(uint32_t context);
  // What one worker does for a pass, in a core's microseconds. Only ratios matter.
  double work(double rows) const;
  double added_work(uint32_t rows) const { return work(streams_ + rows) / work(streams_) - 1; }
  double fit_slope(Micros round_trip_us) const;

  const ModelConfig& model_;
  const Layout& layout_;
  const Settings& settings_;
  double team_ = 1;     // workers that deal out a pass's rows, and read each expert once
  double streams_ = 0;  // in a pass
  double fixed_us_ = 0;
  double expert_us_ = 0;
  double row_us_ = 0;

  double plain_step_us_ = 0;  // without guesses
  double slope_ = 1;          // a tenth more work makes a step so many tenths longer
  // Fading sums for a least-squares fit of added time to added work.
  double work_work_ = 0;
  double work_time_ = 0;
};

}  // namespace moehub
