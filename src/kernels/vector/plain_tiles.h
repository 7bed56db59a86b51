#pragma once

// AMX's operations as plain loops, which refuse what the processor would. amx_tiles.h has the real ones.

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/check.h"

namespace moehub::plain_tiles {

// Eight tiles, each of 1 to 16 rows of 64 bytes. A thread has one set at a time.
class Tiles {
 public:
  // By this thread, so that a test can tell whether it has reached the tiles.
  static inline thread_local size_t uses = 0;

  // All begin as zeros. It takes the processor some hundred cycles.
  explicit Tiles(const std::array<uint8_t, 8>& heights) : heights_(heights) {
    for (const uint8_t height : heights) MOEHUB_CHECK(height >= 1 && height <= kMostRows);
    MOEHUB_CHECK(!in_use);
    in_use = true;
    ++uses;
  }
  ~Tiles() { in_use = false; }
  Tiles(const Tiles&) = delete;
  Tiles& operator=(const Tiles&) = delete;

  template <int Tile>
  void zero() {
    std::memset(tiles_[Tile], 0, sizeof tiles_[Tile]);
  }

  // Rows are `stride` bytes apart, and need no alignment.
  template <int Tile>
  void load(const void* from, size_t stride) {
    for (size_t row = 0; row < heights_[Tile]; ++row)
      std::memcpy(tiles_[Tile][row], static_cast<const uint8_t*>(from) + row * stride, kRowBytes);
  }
  template <int Tile>
  void store(void* to, size_t stride) {
    for (size_t row = 0; row < heights_[Tile]; ++row)
      std::memcpy(static_cast<uint8_t*>(to) + row * stride, tiles_[Tile][row], kRowBytes);
  }

  // Adds to each int32 Sums[r][c] the sum over i of Left[r][i] * Right[i / 4][4 c + i % 4]. Each Byte is
  // int8_t or uint8_t.
  template <int Sums, int Left, int Right, typename LeftByte, typename RightByte>
  void multiply() {
    static_assert(Sums != Left && Sums != Right && Left != Right);
    MOEHUB_CHECK(heights_[Sums] == heights_[Left] && heights_[Right] == kMostRows);
    multiply<LeftByte, RightByte>(Sums, Left, Right);
  }

 private:
  static constexpr size_t kMostRows = 16;
  static constexpr size_t kRowBytes = 64;
  static inline thread_local bool in_use = false;

  template <typename LeftByte, typename RightByte>
  __attribute__((noinline)) void multiply(int sums, int left, int right) {
    for (size_t row = 0; row < heights_[sums]; ++row) {
      uint32_t own[kRowBytes / 4];
      std::memcpy(own, tiles_[sums][row], kRowBytes);
      for (size_t quad = 0; quad < kMostRows; ++quad) {
        for (size_t column = 0; column < std::size(own); ++column) {
          for (size_t i = 0; i < 4; ++i) {
            own[column] += static_cast<LeftByte>(tiles_[left][row][4 * quad + i]) *
                           static_cast<RightByte>(tiles_[right][quad][4 * column + i]);
          }
        }
      }
      std::memcpy(tiles_[sums][row], own, kRowBytes);
    }
  }

  std::array<uint8_t, 8> heights_;
  uint8_t tiles_[8][kMostRows][kRowBytes] = {};
};

}  // namespace moehub::plain_tiles
