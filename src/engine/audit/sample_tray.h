#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include "protocol/audits.h"

namespace moehub {

// A sample, and what its own holder made of it.
struct TakenSample {
  WorkSample sample;
  uint64_t result = 0;
  Micros took = 0;  // to take it
};

// Only tests have one. It is shown the output rows of `batches` batches, and plays a bad core by changing
// some.
using Tampering = std::function<void(SampleKind, uint32_t batches, size_t rows,
                                     const std::function<ByteView(size_t row)>& output_of)>;

// Where a lane's jobs leave samples of their work for its Auditor. Any thread may use it.
class SampleTray {
 public:
  SampleTray(uint64_t seed, Tampering tampering) : tampering_(std::move(tampering)), random_(seed) {}

  bool is_due(SampleKind kind, Micros now) const {
    return now >= due_at_[static_cast<size_t>(kind)].load(std::memory_order_relaxed);
  }
  // Empty unless a sample is due. Otherwise the caller should add one, and may choose it with these dice.
  std::optional<std::minstd_rand> take_turn(SampleKind kind, Micros now) {
    if (!is_due(kind, now)) return std::nullopt;
    const std::lock_guard lock(mutex_);
    set_due(kind, now + kUntilNextTry);
    return std::minstd_rand(random_());
  }
  void add(TakenSample taken) {
    const std::lock_guard lock(mutex_);
    samples_.push_back(std::move(taken));
    has_samples_ = true;
  }
  bool is_tampered_with() const { return tampering_ != nullptr; }
  void show(SampleKind kind, uint32_t batches, size_t rows, const auto& output_of) const {
    if (tampering_) [[unlikely]]
      tampering_(kind, batches, rows, output_of);
  }
  void show(SampleKind kind, ByteView output) const {
    show(kind, 1, 1, [output](size_t) { return output; });
  }
  // Whatever its kind, it is also a row of a layer.
  void show_row_of_layer(SampleKind kind, ByteView output) const {
    show(SampleKind::kLayer, output);
    if (kind != SampleKind::kLayer) show(kind, output);
  }

  std::vector<TakenSample> take_all() {
    if (!has_samples_) return {};
    const std::lock_guard lock(mutex_);
    has_samples_ = false;
    return std::exchange(samples_, {});
  }
  void set_due(SampleKind kind, Micros time) { due_at_[static_cast<size_t>(kind)] = time; }

 private:
  // A turn may yield no sample, or be for a pass that has only begun.
  static constexpr Micros kUntilNextTry = 500 * kMillisecond;

  const Tampering tampering_;
  std::array<std::atomic<Micros>, kSampleKinds> due_at_{};
  std::atomic<bool> has_samples_ = false;
  std::mutex mutex_;  // for the rest
  std::mt19937 random_;
  std::vector<TakenSample> samples_;
};

}  // namespace moehub
