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
};

class SystemClock final : public Clock {
 public:
  Micros now() const override { return read<std::chrono::steady_clock>(); }
  Micros wall() const override { return read<std::chrono::system_clock>(); }

 private:
  template <typename Source>
  static Micros read() {
    return std::chrono::duration_cast<std::chrono::microseconds>(Source::now().time_since_epoch()).count();
  }
};

}  // namespace moehub
