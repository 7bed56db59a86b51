#include "unit/kernels/amx_traps.h"

#include <ucontext.h>

#include <array>
#include <bit>
#include <csignal>
#include <cstring>

#include "base/check.h"

namespace moehub {
#ifdef __x86_64__
namespace {

struct TileState {
  struct {
    uint8_t palette[16];
    uint16_t row_bytes[16];
    uint8_t heights[16];
  } shapes;
  uint32_t tiles[8][16][16];
};
thread_local TileState state;

// One with a VEX prefix of three bytes.
struct Instruction {
  enum Prefix : uint8_t { kNone, k66, kF3, kF2 };

  explicit Instruction(const greg_t* registers) {
    constexpr int kRegisters[] = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
                                  REG_R8,  REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15};
    const auto* code = std::bit_cast<const uint8_t*>(registers[REG_RIP]);
    MOEHUB_CHECK(code[0] == 0xc4 && (code[1] & 31) == 2);
    prefix = static_cast<Prefix>(code[2] & 3);
    opcode = code[3];
    first = code[4] >> 3 & 7;
    second = code[4] & 7;
    third = ~code[2] >> 3 & 15;
    const int mode = code[4] >> 6;
    if (mode == 3) return;
    int base = second;
    if (base == 4) {
      const uint8_t scaled = code[length++];
      base = scaled & 7;
      stride = registers[kRegisters[(scaled >> 3 & 7) | (~code[1] >> 3 & 8)]] << (scaled >> 6);
    }
    const bool follows_code = mode == 0 && base == 5;
    int32_t offset = mode == 1 ? static_cast<int8_t>(code[length++]) : 0;
    if (mode == 2 || follows_code) {
      std::memcpy(&offset, code + length, sizeof offset);
      length += sizeof offset;
    }
    const greg_t origin =
        follows_code ? registers[REG_RIP] + length : registers[kRegisters[base | (~code[1] >> 2 & 8)]];
    memory = std::bit_cast<uint8_t*>(origin + offset);
  }

  Prefix prefix;
  uint8_t opcode;
  int first;
  int second;
  int third;
  uint8_t* memory = nullptr;
  int64_t stride = 0;
  int length = 5;
};

void configure(const uint8_t* shapes) {
  state = {};
  if (shapes == nullptr) return;
  std::memcpy(&state.shapes, shapes, sizeof state.shapes);
  for (size_t i = 0; i < 16; ++i) {
    MOEHUB_CHECK(state.shapes.palette[i] == (i == 0) && state.shapes.row_bytes[i] == (i < 8 ? 64 : 0));
    MOEHUB_CHECK(state.shapes.heights[i] <= 16 && (state.shapes.heights[i] > 0) == (i < 8));
  }
}

template <typename LeftByte, typename RightByte>
void multiply(int sums, int left, int right) {
  const uint8_t* heights = state.shapes.heights;
  MOEHUB_CHECK(sums != left && sums != right && left != right);
  MOEHUB_CHECK(heights[sums] == heights[left] && heights[right] == 16);
  for (size_t row = 0; row < heights[sums]; ++row) {
    for (size_t i = 0; i < 64; ++i) {
      const auto input = static_cast<LeftByte>(state.tiles[left][row][i / 4] >> i % 4 * 8);
      for (size_t column = 0; column < 16; ++column)
        state.tiles[sums][row][column] +=
            input * static_cast<RightByte>(state.tiles[right][i / 4][column] >> i % 4 * 8);
    }
  }
}

void carry_out(int /*signal*/, siginfo_t* /*details*/, void* context) {
  constexpr uint8_t kSetUp = 0x49;
  constexpr uint8_t kMove = 0x4b;
  constexpr uint8_t kMultiply = 0x5e;
  greg_t* const registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const Instruction it(registers);
  registers[REG_RIP] += it.length;
  if (it.opcode == kSetUp && it.prefix == Instruction::kNone) return configure(it.memory);
  MOEHUB_CHECK(state.shapes.palette[0] == 1);
  auto& tile = state.tiles[it.first];
  if (it.opcode == kMultiply) {
    constexpr std::array kByPrefix{multiply<uint8_t, uint8_t>, multiply<uint8_t, int8_t>,
                                   multiply<int8_t, uint8_t>, multiply<int8_t, int8_t>};
    kByPrefix[it.prefix](it.first, it.second, it.third);
  } else if (it.opcode == kMove) {
    for (int row = 0; row < state.shapes.heights[it.first]; ++row) {
      uint8_t* const memory = it.memory + row * it.stride;
      it.prefix == Instruction::kF3 ? std::memcpy(memory, tile[row], 64) : std::memcpy(tile[row], memory, 64);
    }
  } else {
    MOEHUB_CHECK(it.opcode == kSetUp && it.prefix == Instruction::kF2);
    std::memset(tile, 0, sizeof tile);
  }
}

}  // namespace
#endif

std::vector<Isa> testable_isas() {
  std::vector<Isa> isas = supported_isas();
#ifdef __x86_64__
  if (isas.back() != Isa::kAvx512) return isas;
  struct sigaction action{};
  action.sa_sigaction = carry_out;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGILL, &action, nullptr);
  isas.push_back(Isa::kAmx);
#endif
  return isas;
}

}  // namespace moehub
