// The entry points of attention in the narrow and the wide arithmetic.

__attribute__((flatten)) void make_cache_row(const int32_t* key, const int32_t* value,
                                             const Rotation& rotation, HeadShape shape, uint8_t* row) {
  with_head_size(shape.size, [&](auto size) {
    const BlockScales scales = quantize_together<size, 2>(
        [&](size_t half, size_t i) { return half == 0 ? rotate(key, rotation, i) : load(value + i); },
        reinterpret_cast<int8_t*>(row));
    row[2 * size] = scales.exponents[0] | (kWide ? 0 : scales.exponents[1] << 4);
    if (kWide) row[2 * size + 1] = scales.exponents[1];
  });
}

void attend(std::span<const Attention> attentions, int32_t* scratch) {
  constexpr uint32_t kLongestShort = 768;
  const auto is_long = [](const Attention& attention) { return attention.last - attention.first >= kLongestShort; };
  with_head_size(attentions.front().cache.shape.size, [&](auto size) {
    (std::ranges::any_of(attentions, is_long) ? attend_long<size> : attend_short<size>)(attentions, scratch);
  });
}
