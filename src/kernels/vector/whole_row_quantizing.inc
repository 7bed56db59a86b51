// Version 4's Quantize.

// The largest magnitude that is within a byte at this step.
MOEHUB_INLINE Vec reach_of(int step_number) {
  const Step step = Step::numbered(step_number);
  return splat(whole_row::kByteLimit * step.mantissa << step.exponent);
}

// Counting the values that a step leaves out is quicker than sorting them. The search first counts only the peaks
// of each place in a block. Outliers seldom share a place, so the step for those mostly suits the whole row.
MOEHUB_INLINE Step step_with_outliers(const int32_t* values, uint32_t width, int32_t outliers) {
  Block peaks = {};
  for (size_t start = 0; start < width; start += kBlockSize) {
    MOEHUB_UNROLL for (size_t v = 0; v < std::size(peaks); ++v) peaks[v] =
        max(peaks[v], abs(load(values + start + v * kLanes)));
  }
  Vec of_all{};
  MOEHUB_UNROLL for (const Vec some : peaks) of_all = max(of_all, some);
  const int32_t peak = max_across(of_all)[0];
  const int most = Step::to_reach(peak, whole_row::kByteLimit).number();
  const auto search_from = [most](int least, const auto& suits) __attribute__((always_inline)) {
    // Always as many halvings, so that no branch depends on the row.
    for (int span = 32; span > 0; span /= 2) least += span * !suits(std::min(least + span - 1, most));
    return least;
  };
  const auto suits_peaks = [&](int step) __attribute__((always_inline)) {
    int beyond = 0;
    MOEHUB_UNROLL for (const Vec some : peaks) beyond += std::popcount(lanes_at_least(some, reach_of(step) + 1));
    return beyond <= outliers;
  };
  const auto suits_row = [&](int step) {
    const auto is_beyond = [reach = reach_of(step)](Vec v) __attribute__((always_inline)) { return abs(v) > reach; };
    return -over_row<Sum>(values, width, is_beyond) <= outliers;
  };
  int least = search_from(Step::to_reach(peak, whole_row::kOutlierLimit).number(), suits_peaks);
  for (int tries = 0; tries < 3; ++tries, ++least) {
    if (suits_row(least)) return Step::numbered(least);
  }
  return Step::numbered(search_from(least, suits_row));
}

// Calls `look_at(quotients, their index in the block)` for each vector of them.
MOEHUB_INLINE void divide_block(const int32_t* values, const Divider& divide, int8_t* low_bytes, const auto& look_at) {
  MOEHUB_UNROLL for (size_t first = 0; first < kBlockSize; first += 4 * kLanes) {
    Vec some[4];
    MOEHUB_UNROLL for (size_t v = 0; v < 4; ++v) some[v] = look_at(divide(load(values + first + v * kLanes)), first + v * kLanes);
    store_bytes(pack_bytes(some), low_bytes + first);
  }
}

MOEHUB_INLINE void quantize_with_outliers(const int32_t* values, uint32_t width, QuantizedRow out) {
  const Step step = step_with_outliers(values, width, out.outliers);
  const Divider divide(step);
  uint16_t places[whole_row::kMostOutliers + 2];
  size_t count = 0;
  for (size_t start = 0; start < width; start += kBlockSize) {
    uint64_t large = 0;
    divide_block(values + start, divide, out.values + start, [&](Vec some, size_t i) __attribute__((always_inline)) {
      large |= uint64_t{lanes_at_least(abs(some), splat(128))} << i;
      return some << 24 >> 24;
    });
    // Two at a time, since a branch for each could not be predicted.
    do {
      MOEHUB_UNROLL for (size_t i = 0; i < 2; ++i, large &= large - 1) {
        places[count] = start + std::countr_zero(large);
        count += large != 0;
      }
    } while (large != 0);
  }
  whole_row::TailWriter tail(out.values + width, step, out.outliers);
  for (const size_t place : std::span(places, count)) tail.add(place, divide(splat(values[place]))[0]);
}

// `room` takes a row, and may be `values`.
__attribute__((noinline)) void quantize_row(const int32_t* values, uint32_t width, int32_t* room,
                                            QuantizedRow out) {
  if (out.outliers > 0) return quantize_with_outliers(values, width, out);
  const int cut = mix_row(values, width, room);
  const Step step = Step::to_reach(peak_of(room, width), whole_row::kByteLimit);
  const Divider divide(step);
  for (size_t start = 0; start < width; start += kBlockSize)
    divide_block(room + start, divide, out.values + start, [&](Vec some, size_t) __attribute__((always_inline)) { return some; });
  const whole_row::TailWriter tail(out.values + width, {step.mantissa, step.exponent + cut}, 0);
}
