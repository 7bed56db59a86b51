#pragma once

// AMX's operations. plain_tiles.h says what each one means. They are assembly because GCC 12's intrinsics do
// not tell the compiler that they touch memory.

#include <array>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace moehub::amx {

class Tiles {
 public:
  explicit Tiles(const std::array<uint8_t, 8>& heights) {
    struct alignas(64) {
      uint8_t palette[16] = {1};
      uint16_t row_bytes[16] = {64, 64, 64, 64, 64, 64, 64, 64};
      std::array<uint8_t, 8> heights;
      uint8_t unused_heights[8] = {};
    } const configuration{.heights = heights};
    asm volatile("ldtilecfg %0" ::"m"(configuration));
  }
  // Otherwise Linux would save 8 KB of tiles whenever it puts the thread off.
  ~Tiles() { asm volatile("tilerelease"); }
  Tiles(const Tiles&) = delete;
  Tiles& operator=(const Tiles&) = delete;

  template <int Tile>
  void zero() {
    asm volatile("tilezero %%tmm%c0" ::"i"(Tile));
  }

  template <int Tile>
  void load(const void* from, size_t stride) {
    asm volatile("tileloadd (%1,%2,1), %%tmm%c0" ::"i"(Tile), "r"(from), "r"(stride) : "memory");
  }
  template <int Tile>
  void store(void* to, size_t stride) {
    asm volatile("tilestored %%tmm%c0, (%1,%2,1)" ::"i"(Tile), "r"(to), "r"(stride) : "memory");
  }

  template <int Sums, int Left, int Right, typename LeftByte, typename RightByte>
  void multiply() {
#define MOEHUB_MULTIPLY(signs) \
  asm volatile("tdpb" signs "d %%tmm%c2, %%tmm%c1, %%tmm%c0" ::"i"(Sums), "i"(Left), "i"(Right))
    constexpr bool kLeftSigned = std::is_signed_v<LeftByte>;
    constexpr bool kRightSigned = std::is_signed_v<RightByte>;
    if constexpr (kLeftSigned && kRightSigned) MOEHUB_MULTIPLY("ss");
    if constexpr (kLeftSigned && !kRightSigned) MOEHUB_MULTIPLY("su");
    if constexpr (!kLeftSigned && kRightSigned) MOEHUB_MULTIPLY("us");
    if constexpr (!kLeftSigned && !kRightSigned) MOEHUB_MULTIPLY("uu");
#undef MOEHUB_MULTIPLY
  }
};

}  // namespace moehub::amx
