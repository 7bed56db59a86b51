#include "kernels/fixed_point.h"

#include "base/flipped_bit.h"
#include "kernels/lane_tables.h"

namespace moehub {
namespace {

constexpr int64_t kOne = int64_t{1} << 30;

constexpr int64_t compute_exp2_negative(uint32_t power, int fraction_bits = 16) {
  int64_t result = kOne;
  int64_t root = kOne / 2;
  for (int bit = fraction_bits - 1; bit >= 0; --bit) {
    root = static_cast<int64_t>(integer_sqrt(root << 30));
    if ((power >> bit & 1) != 0) result = result * root >> 30;
  }
  return result >> (power >> fraction_bits);
}

// Rounded down. Each squaring gives one more bit.
uint64_t fixed_log2(uint32_t value, int fraction_bits) {
  uint64_t log = std::bit_width(value) - 1;
  uint64_t rest = (uint64_t{value} << 30) >> log;
  for (int bit = 0; bit < fraction_bits; ++bit) {
    rest = rest * rest >> 30;
    log = 2 * log + (rest >> 31);
    rest >>= rest >> 31;
  }
  return log;
}

constexpr int32_t exp2_entry(uint32_t power) { return round_shift(compute_exp2_negative(power) * 32767, 30); }
constexpr int32_t sigmoid_entry(uint32_t quarters) {
  return (kOne << kWeightBits) / (kOne + compute_exp2_negative(quarters * kLog2E / 4));
}

template <typename Array>
constexpr Array tabulate(auto entry) {
  Array table{};
  for (uint32_t i = 0; i < table.size(); ++i) table[i] = entry(i);
  return table;
}

int32_t sine(uint32_t step) {
  const uint32_t in_half = step % (2 * kQuarterTurn);
  const int32_t magnitude = kQuarterSine[std::min(in_half, 2 * kQuarterTurn - in_half)];
  return (step & 2 * kQuarterTurn) != 0 ? -magnitude : magnitude;
}

// Of an angle in units of 2^-32 turns.
int32_t interpolated_sine(uint32_t angle) {
  const int32_t below = sine(angle >> 20);
  return below + round_shift((sine((angle >> 20) + 1) - below) * static_cast<int32_t>(angle & 0xfffff), 20);
}

void set_pair(Rotation& rotation, uint32_t pair, int32_t cosine, int32_t sine) {
  rotation.cosines[2 * pair] = rotation.cosines[2 * pair + 1] = cosine;
  rotation.sines[2 * pair] = -sine;
  rotation.sines[2 * pair + 1] = sine;
}

constexpr uint8_t byte_parity_of_values(const auto& table) {
  Parity parity = 0;
  for (const auto value : table) parity ^= value;
  return byte_parity(parity);
}

// The compiler works out what their parity must be.
template <const auto&... Tables>
bool are_intact() {
  constexpr uint8_t kExpected = (byte_parity_of_values(Tables) ^ ...);
  return byte_parity((parity_of(Tables) ^ ...)) == kExpected;
}

}  // namespace

constexpr Table kExp2Coarse = tabulate<Table>([](uint32_t i) { return exp2_entry(i << 12); });
constexpr Table kExp2Fine = tabulate<Table>([](uint32_t i) { return exp2_entry(i << 8); });
constexpr Table kExp2Eighths = tabulate<Table>(
    [](uint32_t i) { return round_shift((1 << (16 + kEighthsBits)) / exp2_entry(i % 8 << 13), 1); });
constexpr Table kSigmoid = tabulate<Table>([](uint32_t i) { return sigmoid_entry(2 * i); });
constexpr Table kSigmoidRise =
    tabulate<Table>([](uint32_t i) { return sigmoid_entry(2 * i + 2) - sigmoid_entry(2 * i); });
constexpr Table kSigmoidBend = tabulate<Table>([](uint32_t i) {
  return sigmoid_entry(2 * i + 1) - (sigmoid_entry(2 * i) + sigmoid_entry(2 * i + 2)) / 2;
});
constexpr std::array<uint8_t, 256> kEighthsToFit = [] {
  std::array<uint8_t, 256> table{};
  for (uint32_t eighths = 0; eighths < 8; ++eighths) {
    for (size_t i = 128 * 32767 / exp2_entry(eighths << 13); i < table.size(); ++i) ++table[i];
  }
  return table;
}();
constexpr std::array<int16_t, 768> kInverseRoot =
    tabulate<std::array<int16_t, 768>>([](uint32_t i) { return integer_sqrt((4 * kOne) / (256 + i)); });
constexpr std::array<int16_t, kQuarterTurn + 1> kQuarterSine =
    tabulate<std::array<int16_t, kQuarterTurn + 1>>([](uint32_t step) {
      constexpr int64_t kHalfPi = 1686629713;  // times 2^30
      const int64_t angle = kHalfPi * step / kQuarterTurn;
      const int64_t square = angle * angle >> 30;
      int64_t series = kOne;
      for (int64_t n = 10; n > 0; n -= 2) series = kOne - (series * square >> 30) / (n * (n + 1));
      return round_shift(series * angle, 60 - kRotationBits);
    });
constexpr SetLanes kSetLanes = tabulate<SetLanes>([](uint32_t i) {
  uint32_t set = i / kLanesInASet;
  for (size_t earlier = 0; earlier < i % kLanesInASet; ++earlier) set &= set - 1;
  return set == 0 ? 0 : std::countr_zero(set);
});
constexpr TileSlots kTileSlots = tabulate<TileSlots>([](uint32_t i) {
  const size_t byte = i % kSlotRunBytes;
  return std::array{byte / 4 % kTile, byte / kTile / 2 * 2 + byte % 2, byte % kTile}[i / kSlotRunBytes];
});

void check_tables() {
  if (!are_intact<kExp2Coarse, kExp2Fine, kExp2Eighths, kSigmoid, kSigmoidRise, kSigmoidBend, kEighthsToFit,
                  kInverseRoot, kQuarterSine, kSetLanes, kTileSlots>())
    report_flipped_bit("the arithmetic's tables");
}

int64_t exp2_negative(uint32_t power, int fraction_bits) {
  return compute_exp2_negative(power, fraction_bits);
}

Rope::Rope(Arithmetic arithmetic, uint32_t head_size, uint32_t base)
    : pairs_(head_size / 2), query_scale_((kLog2E << 15) / integer_sqrt(uint64_t{head_size} << 32)) {
  constexpr int64_t kTurnsPerRadian = 683565276;  // times 2^32
  const int bits = ranges_of(arithmetic).frequency_bits;
  const uint64_t octaves = fixed_log2(base, bits);
  for (uint32_t pair = 0; pair < pairs_; ++pair)
    set_turns(pair, kTurnsPerRadian * exp2_negative(octaves * pair / pairs_, bits) >> 30);
}

Rope::Rope(std::span<const uint32_t> turns) : pairs_(turns.size()), interpolates_(true) {
  for (uint32_t pair = 0; pair < pairs_; ++pair) set_turns(pair, turns[pair]);
}

void Rope::set_turns(uint32_t pair, uint32_t turns) {
  turns_[pair] = turns;
  parity_ ^= turns;
}

void Rope::at(uint32_t position, Rotation& query, Rotation& key) const {
  for (uint32_t pair = 0; pair < pairs_; ++pair) {
    const uint32_t angle = position * turns_[pair];
    const int32_t cos =
        interpolates_ ? interpolated_sine(angle + (1U << 30)) : sine((angle >> 20) + kQuarterTurn);
    const int32_t sin = interpolates_ ? interpolated_sine(angle) : sine(angle >> 20);
    set_pair(key, pair, cos, sin);
    set_pair(query, pair, round_shift(cos * query_scale_, 15), round_shift(sin * query_scale_, 15));
  }
  if ((pairs_ ^ query_scale_ ^ interpolates_ ^ parity_of(turns_)) != parity_)
    report_flipped_bit("RoPE's turns");
}

}  // namespace moehub
