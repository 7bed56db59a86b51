// What all products over staged rows share. A panel's 64 outputs lie across the lanes.
//
// Each instruction set has a `Multiplier`, which adds up bytes times bytes in its own way:
//   kMostRows                 the size of a group of rows that suits it
//   blocks_at_once()          that of a run of blocks, for a form of matrix and a group of so many rows
//   reads_in_order()          whether it reads int8 weights just once, and as they lie
//   kNeedsCorrections         whether its sums keep the weights' offset
//   beats_quads()             whether a product with a scale a block gains from it
//   prepare()                 finishes staging a group
//   multiply()                the products of a run of int8 blocks, with the extras
//   multiply_codes()          those of a run of 4-bit blocks, with the extras
//   multiply_each_block()     those of a whole panel, block by block, if it ever beats_quads()
//   add_codes()               those of one vector of outputs of one 4-bit block, without
// Each multiply does its own fetching, and adds its weights, but not their factors, to the panel's check.

constexpr size_t kPanelOutputs = PackedMatrix::kPanelOutputs;
constexpr size_t kPanelVectors = kPanelOutputs / kLanes;
// Of a panel's weights for four int8 inputs, or for eight of 4 bits.
constexpr size_t kQuadBytes = 4 * kPanelOutputs;
constexpr size_t kBlockBytes = kBlockSize * kPanelOutputs;
constexpr size_t kBlockQuads = kBlockSize / 4;
constexpr size_t kBlockHeaderBytes = PackedMatrix::header_bytes(MatrixForm::kByBlocks);
// In a group, where each block has a scale.
constexpr size_t kMostRowsByBlocks = 32;

using PanelSums = Vec[kPanelVectors];

// Memory to be asked for a little at a time, so that it is read all through the arithmetic.
class Fetcher {
 public:
  Fetcher() = default;
  MOEHUB_INLINE Fetcher(uintptr_t from, uint32_t bytes, bool to_first_level = false)
      : next_(from), step_(bytes), to_first_level_(to_first_level) {}

  MOEHUB_INLINE Fetcher in_steps(uint32_t count) const { return in_steps_of((step_ + count - 1) / count); }
  MOEHUB_INLINE Fetcher in_steps_of(uint32_t bytes) const { return {next_, bytes, to_first_level_}; }
  // For a loop in which a branch would cost registers.
  template <bool ToFirstLevel>
  MOEHUB_INLINE Fetcher known() const { return {next_, step_, ToFirstLevel}; }
  // Gives up its first half.
  MOEHUB_INLINE Fetcher split() {
    step_ = (step_ + 1) / 2;
    return {std::exchange(next_, next_ + step_), step_, to_first_level_};
  }
  MOEHUB_INLINE void step() {
    for (size_t offset = 0; offset < step_; offset += kCacheLine) fetch(next_ + offset);
    next_ += step_;
  }
  // A step of at most a line, without a branch.
  MOEHUB_INLINE void short_step() {
    fetch(next_);
    next_ += step_;
    // Or GCC would work out all the addresses of an unrolled loop first, and spill them.
    asm("" : "+r"(next_));
  }

 private:
  MOEHUB_INLINE void fetch(uintptr_t address) const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address may lie outside any object
    const auto* const line = reinterpret_cast<const void*>(address);
    if (to_first_level_) [[likely]] return __builtin_prefetch(line, 0, /*first level*/ 3);
    __builtin_prefetch(line, 0, /*second level*/ 2);
  }

  uintptr_t next_ = 0;
  uint32_t step_ = 0;
  bool to_first_level_ = false;
};

// Stays a fixed distance ahead in a matrix, and then in what the caller reads next.
class Lookahead {
 public:
  MOEHUB_INLINE Lookahead(const PackedMatrix& matrix, const uint8_t* upcoming, size_t distance)
      : end_(reinterpret_cast<uintptr_t>(matrix.data) + matrix.bytes()),
        upcoming_(reinterpret_cast<uintptr_t>(upcoming)),
        distance_(std::min(distance, matrix.bytes())) {}

  MOEHUB_INLINE Fetcher while_reading(const uint8_t* from, uint32_t bytes) const {
    const uintptr_t next = reinterpret_cast<uintptr_t>(from) + distance_;
    if (next + bytes <= end_ || upcoming_ == end_) return {next, bytes, to_first_level_};
    if (next >= end_) return {upcoming_ + (next - end_), bytes, to_first_level_};
    const uint32_t left = end_ - next;
    Fetcher(next, left, to_first_level_).step();
    return {upcoming_, bytes - left, to_first_level_};
  }
  MOEHUB_INLINE bool to_first_level() const { return to_first_level_; }

 private:
  uintptr_t end_;
  uintptr_t upcoming_;
  size_t distance_;
  // Weights come up to a fifth quicker into the first level of AMD's caches, and into the second of Intel's.
  bool to_first_level_ = is_amd_processor();
};

// Hands out a matrix's fetching, in order, to the parts of a product in the measure of their time.
class FetchCursor {
 public:
  MOEHUB_INLINE FetchCursor(const Lookahead& lookahead, const uint8_t* from) : lookahead_(lookahead), from_(from) {}

  MOEHUB_INLINE Fetcher take(uint32_t bytes) {
    return lookahead_.while_reading(std::exchange(from_, from_ + bytes), bytes);
  }
  MOEHUB_INLINE bool to_first_level() const { return lookahead_.to_first_level(); }

 private:
  Lookahead lookahead_;
  const uint8_t* from_;
};

// Such loads are neither repeated, merged nor reordered.
MOEHUB_INLINE Vec load_once(const uint8_t* from) {
  using Aliased __attribute__((may_alias)) = Vec;
  return *reinterpret_cast<const volatile Aliased*>(from);
}
// For a last use of weights. It reads them exactly once, so `parity` gets what the product gets.
MOEHUB_INLINE Vec load_checked(const uint8_t* from, Vec& parity) {
  const Vec weights = load_once(from);
  parity = settled(parity ^ weights);
  return weights;
}
// Likewise an even number of neighbours. AVX-512 adds two of them to the parity in one instruction.
template <size_t Vectors>
MOEHUB_INLINE void load_checked(const uint8_t* from, Vec (&weights)[Vectors], Vec& parity) {
  MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) weights[v] = load_once(from + v * sizeof(Vec));
  MOEHUB_UNROLL for (size_t v = 0; v < Vectors; v += 2) parity = add_to_parity(parity, weights[v], weights[v + 1]);
}
template <bool Checks>
MOEHUB_INLINE Vec load_weights(const uint8_t* from, Vec& parity) {
  return Checks ? load_checked(from, parity) : load(from);
}
// Loads a row's weights with no check.
struct RowReader {
  MOEHUB_INLINE Vec operator()(size_t /*row*/, const uint8_t* from) const { return load(from); }
};
// Keeps the compiler from moving a use of weights past their check.
MOEHUB_INLINE void finish_reads() { asm volatile("" ::: "memory"); }

template <size_t Bytes>
MOEHUB_INLINE Vec parity_after_reads(const uint8_t* from) {
  finish_reads();
  Vec parity{};
  MOEHUB_UNROLL for (size_t i = 0; i < Bytes; i += sizeof(Vec)) parity ^= load(from + i);
  return parity;
}

// Reports a flipped bit in a panel, whose parity must be 0. Every product adds each byte of the weights once, with
// its last use or after it. To miss one is to raise a false alarm.
class PanelCheck {
 public:
  MOEHUB_INLINE PanelCheck(const uint8_t* panel, MatrixForm form) : panel_(panel), form_(form) {}

  // Of whole cache lines.
  MOEHUB_INLINE void add(const uint8_t* from, size_t bytes) {
    constexpr size_t kVectors = 8;
    finish_reads();
    const uint8_t* const end = from + bytes;
    Vec parities[2] = {parity_};
    for (; from + kVectors * sizeof(Vec) <= end; from += kVectors * sizeof(Vec)) {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; v += 2) parities[v / 2 % 2] ^=
          load(from + v * sizeof(Vec)) ^ load(from + (v + 1) * sizeof(Vec));
    }
    for (; from < end; from += sizeof(Vec)) parities[0] ^= load(from);
    parity_ = parities[0] ^ parities[1];
  }
  // From load_checked().
  MOEHUB_INLINE void add(Vec parity) { parity_ ^= parity; }
  // After the last use of the header.
  MOEHUB_INLINE void finish() {
    add(panel_, PackedMatrix::header_bytes(form_));
    test();
  }
  // Instead, if the header has been added too.
  MOEHUB_INLINE void test() const {
    if (across<Xor>(parity_)[0] != 0) [[unlikely]] report_flipped_weights(panel_, form_);
  }

 private:
  Vec parity_{};
  const uint8_t* panel_;
  MatrixForm form_;
};

// Consecutive blocks of one panel.
struct BlockRun {
  const uint8_t* weights;
  uint32_t first;
  uint32_t count;
  bool is_last;
  PanelCheck* check;  // null unless these are the last rows
  FetchCursor& fetches;
  uint32_t fetched_bytes;  // for each block
  uint64_t light_blocks;   // as in a Seal, from its first
};

// Multiplies the parts of inputs that are not among their rows' bytes.
class ExtraAdder {
 public:
  MOEHUB_INLINE ExtraAdder() {
    MOEHUB_UNROLL for (int32_t i = 0; i < 4; ++i) own_bytes_[i] = (lane_numbers() * 4 & 15) - 256 + i;
    MOEHUB_IN_MEMORY(own_bytes_);
  }

  // `weights` are those of the extra's quad, as int8 plus kUnsignedOffset.
  MOEHUB_INLINE Vec add(Vec sum, const Extra& extra, Vec weights) const {
    return dot_pairs(sum, shuffle_bytes(weights, own_bytes_[extra.input % 4]), splat(extra.value));
  }
  // For so many vectors of outputs, whose weights `weights_of(v)` gives. `sums` are the first row's, within its
  // PanelSums.
  template <size_t Vectors>
  MOEHUB_INLINE void add(const Extra& extra, Vec* sums, const auto& weights_of) const {
    Vec* const own = sums + extra.row * kPanelVectors;
    const Vec own_bytes = own_bytes_[extra.input % 4];
    const Vec value = splat(extra.value);
    MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) own[v] =
        dot_pairs(own[v], shuffle_bytes(weights_of(v), own_bytes), value);
  }

 private:
  Vec own_bytes_[4];  // each shuffles one byte of every lane into place, and clears the others
};

// Of a run of int8 blocks.
MOEHUB_INLINE void add_extras(const BlockRun& run, const RowGroup& group, PanelSums* sums) {
  const std::span<const Extra> extras = group.extras_by_block.in(run.first, run.count);
  if (extras.empty()) return;
  const ExtraAdder adder;
  const uint8_t* const panel = run.weights - run.first * kBlockBytes;
  for (const Extra& extra : extras) {
    const uint8_t* const quad = panel + extra.input / 4 * kQuadBytes;
    adder.add<kPanelVectors>(extra, sums[0],
                             [&](size_t v) __attribute__((always_inline)) { return load(quad + v * sizeof(Vec)); });
  }
  finish_reads();
}

// Copies the rows' bytes, each vector as `arrange(block, offset)` gives it, and calls
// `stage_rest(row, group, its index)`.
template <typename Multiplier, MatrixForm Form>
MOEHUB_INLINE void stage_groups(std::span<const QuantizedRow> rows, const PackedMatrix& matrix, size_t most_rows,
                                StagedRows& staged, const auto& arrange, const auto& stage_rest) {
  const uint32_t inputs = matrix.inputs;
  // Other cores have written the rows, so they are slow to come.
  const size_t rows_ahead = kPrefetchBytes / 2 / inputs + 1;
  for (const QuantizedRow& early : rows.first(std::min(rows_ahead, rows.size()))) {
    for (size_t start = 0; start <= inputs; start += kCacheLine) __builtin_prefetch(early.values + start);
  }
  const QuantizedRow* row = rows.data();
  for (RowGroup& group : staged.regroup(rows.size(), most_rows, inputs)) {
    const size_t count = group.count;
    for (size_t index = 0; index < count; ++index, ++row) {
      const int8_t* const from = row->values;
      int8_t* const to = group.bytes[index];
      const int8_t* const later = row[std::min<size_t>(&rows.back() - row, rows_ahead)].values;
      __builtin_prefetch(later + inputs);
      for (size_t start = 0; start < inputs; start += kBlockSize) {
        __builtin_prefetch(later + start);
        MOEHUB_UNROLL for (size_t i = 0; i < kBlockSize; i += sizeof(Vec))
            store_bytes(arrange(from + start, i), to + start * count + i);
      }
      stage_rest(*row, group, index);
    }
    Multiplier::template prepare<Form>(group, matrix);
    group.sort_extras_by_block(inputs);
  }
}

MOEHUB_INLINE const StagedRows& staged_rows_of(const Product& product, decltype(Kernels::stage) stage) {
  if (product.staged) return *product.staged;
  StagedRows& own = thread_staged_rows();
  stage(product.matrix, {product.rows, product.row_count}, own);
  return own;
}

#include "kernels/vector/nibbles.inc"
