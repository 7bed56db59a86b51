#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace moehub {

constexpr size_t kWatchedBytes = 4096;

// Runs `work`, and returns how many of its instructions have read the page at `page`. Just before the one
// numbered `flipped_read`, it flips a bit of the first byte that this reads there, and restores it at the
// end. Only on x86-64, and for one thread.
size_t flip_during_reads(uint8_t* page, size_t flipped_read, const std::function<void()>& work);

}  // namespace moehub
