#pragma once

#include <chrono>
#include <cstdint>
#include <limits>

namespace moehub {

using Micros = int64_t;
constexpr Micros kMillisecond = 1000;
constexpr Micros kSecond = 1000 * kMillisecond;
constexpr Micros kNever = std::numeric_limits<Micros>::max();

class Clock {
 public:
  virtual ~Clock() = default;
  // Monotonic and positive; meaningless to other nodes.
  virtual Micros now() const = 0;
  // Since the Unix epoch; may jump.
  virtual Micros wall() const = 0;
  // Differs from an earlier call's if wall() has been set since, even if it was set back again.
  virtual uint64_t times_set() const { return 0; }
};

class SystemClock final : public Clock {
 public:
  Micros now() const override { return read<std::chrono::steady_clock>(); }
  Micros wall() const override { return read<std::chrono::system_clock>(); }
  uint64_t times_set() const override;

 private:
  template <typename Source>
  static Micros read() {
    return std::chrono::duration_cast<std::chrono::microseconds>(Source::now().time_since_epoch()).count();
  }
};

}  // namespace moehub
