#include "kernels/parallel_kernels.h"

#include <functional>
#include <vector>

#include "base/wiping.h"
#include "kernels/attention_parts.h"
#include "kernels/staged_rows.h"

namespace moehub {
namespace {

// Work is counted in multiply-adds, and a byte from memory takes about as long as this many.
constexpr size_t kWorkPerByte = 8;
// A few microseconds, which is what handing work to a thread that is awake takes.
constexpr size_t kLeastTaskWork = size_t{1} << 19;
constexpr size_t kLeastSharedWork = 4 * kLeastTaskWork;
// A lane that helps answers no message for this long: 0.2 ms with AVX2.
constexpr size_t kMostTaskWork = size_t{1} << 23;
// The last thread ends about half a task after the mean one.
constexpr size_t kTasksPerThread = 12;

constexpr size_t divide_up(size_t value, size_t parts) { return (value + parts - 1) / parts; }

size_t work_of(const PackedMatrix& matrix, size_t rows) {
  return matrix.bytes() * kWorkPerByte + size_t{matrix.outputs} * matrix.inputs * rows;
}

size_t work_of(const Product& product) { return work_of(product.matrix, product.row_count); }

size_t work_of(const Attention& attention) {
  return 2 * attention.cache.tile_bytes() * attention.tiles() * (kWorkPerByte + 2 * attention.heads);
}

// 0 means that the caller should do it all.
template <typename Job>
size_t work_to_share(std::span<const Job> jobs, const ThreadPool* pool) {
  if (pool == nullptr || pool->threads() == 1) return 0;
  size_t work = 0;
  for (const Job& job : jobs) work += work_of(job);
  return work < kLeastSharedWork ? 0 : work;
}

size_t work_in_a_task(size_t work, const ThreadPool& pool) {
  return std::clamp(work / (kTasksPerThread * pool.threads()), kLeastTaskWork, kMostTaskWork);
}

// Matrices are stored in the order of their use.
const uint8_t* read_after(std::span<const Product> products, size_t index) {
  const PackedMatrix& matrix = products[index].matrix;
  return index + 1 < products.size() ? products[index + 1].matrix.data : matrix.data + matrix.bytes();
}

// A product's tasks: each slice of its outputs, with each group of its rows in turn.
struct ProductCut {
  ProductCut(const Product& product, size_t task_work, size_t first) : first_task(first) {
    const size_t panel_work =
        work_of(product.matrix.slice(0, PackedMatrix::kPanelOutputs), product.row_count);
    slice_outputs = std::max<size_t>(task_work / panel_work, 1) * PackedMatrix::kPanelOutputs;
    row_groups = std::min(divide_up(panel_work, task_work), divide_up(product.row_count, kTile));
    end_task = first + divide_up(product.matrix.outputs, slice_outputs) * row_groups;
  }

  Product part(Product product, size_t task) const {
    // Even groups, that together fill no more tiles than the rows would in one.
    const size_t tiles = divide_up(product.row_count, kTile);
    const auto start_of = [&](size_t group) {
      return product.row_count * (tiles * group / row_groups) / tiles;
    };
    const size_t row = start_of(group_of(task));
    const size_t output = (task - first_task) / row_groups * slice_outputs;
    product.row_count = start_of(group_of(task) + 1) - row;
    product.rows += row;
    product.matrix = product.matrix.slice(output, slice_outputs);
    product.out += row * product.out_stride + output;
    return product;
  }
  size_t group_of(size_t task) const { return (task - first_task) % row_groups; }

  size_t first_task;
  size_t end_task;
  uint32_t slice_outputs;
  uint32_t row_groups;
};

// A thread's copy of a group of rows, which serves all of its tasks with them.
struct OwnRows {
  std::pair<uint64_t, size_t> source;  // the call and the product
  StagedRows rows;
};

struct ProductScratch {
  std::vector<OwnRows> inputs;  // by group
  Rows<int32_t> outputs;
};

// In the thread's own memory, so that nobody has to wait for it if it loses its core.
void multiply_apart(const Kernels& kernel, const PackedMatrix& whole, const Product part,
                    std::pair<uint64_t, size_t> source, size_t group, const uint8_t* upcoming) {
  thread_local ThreadScratch<ProductScratch> scratch;
  if (scratch.inputs.size() <= group) scratch.inputs.resize(group + 1);
  OwnRows& inputs = scratch.inputs[group];
  if (std::exchange(inputs.source, source) != source)
    kernel.stage(whole, {part.rows, part.row_count}, inputs.rows);
  scratch.outputs.reshape(part.row_count, part.matrix.outputs);
  Product own = part;
  own.staged = &inputs.rows;
  own.out = scratch.outputs[0];
  own.out_stride = scratch.outputs.width();
  const auto multiply = kernel.multiply;
  Overtakable::begin();
  multiply(own, upcoming);
  if (!Overtakable::end()) return;
  for (size_t row = 0; row < part.row_count; ++row)
    std::copy_n(scratch.outputs[row], own.out_stride, part.out + row * part.out_stride);
}

void attend_in_order(const Kernels& kernel, std::span<const Attention> attentions) {
  thread_local ThreadScratch<Rows<int32_t>> scratch;
  size_t most = 0;
  for (const Attention& attention : attentions) most = std::max(most, attention.scratch_values());
  scratch.reshape(1, most);
  kernel.attend(attentions, scratch[0]);
}

std::span<const ProductCut> cut_all(std::span<const Product> products, size_t task_work) {
  thread_local std::vector<ProductCut> cuts;
  cuts.clear();
  for (const Product& product : products)
    cuts.emplace_back(product, task_work, cuts.empty() ? 0 : cuts.back().end_task);
  return cuts.back().end_task <= Round::kMostTasks ? cuts : cut_all(products, 2 * task_work);
}

// Runs of about `task_work`, or up to `stretched_work` to keep a prompt's rows together, since they share a
// reading.
std::span<const std::span<const Attention>> runs_of(std::span<const Attention> parts, size_t task_work,
                                                    size_t stretched_work) {
  constexpr size_t kRowsTogether = 8;
  thread_local std::vector<std::span<const Attention>> runs;
  for (runs.clear(); !parts.empty(); parts = parts.subspan(runs.back().size())) {
    size_t count = 1;
    for (size_t work = work_of(parts[0]); count < parts.size(); work += work_of(parts[count++])) {
      const bool stretches = count < kRowsTogether && parts[count].follows(parts[count - 1]);
      if (work >= task_work && (!stretches || work >= stretched_work)) break;
    }
    runs.push_back(parts.first(count));
  }
  return runs;
}

}  // namespace

void multiply_all(const Kernels& kernel, std::span<const Product> products, ThreadPool* pool) {
  const size_t work = work_to_share(products, pool);
  if (work == 0) {
    for (size_t i = 0; i < products.size(); ++i) kernel.multiply(products[i], read_after(products, i));
    return;
  }
  static std::atomic<uint64_t> calls = 0;
  const std::span<const ProductCut> cuts = cut_all(products, work_in_a_task(work, *pool));
  const auto task = [&kernel, products, cuts, call = ++calls](size_t index) {
    const size_t product = std::ranges::upper_bound(cuts, index, {}, &ProductCut::end_task) - cuts.begin();
    const ProductCut& cut = cuts[product];
    const Product part = cut.part(products[product], index);
    const bool is_last_slice = index + cut.row_groups >= cut.end_task;
    multiply_apart(kernel, products[product].matrix, part, {call, product}, cut.group_of(index),
                   is_last_slice ? read_after(products, product) : part.matrix.data + part.matrix.bytes());
  };
  pool->run(cuts.back().end_task, std::cref(task));
}

bool pays_to_share(size_t bytes, size_t rows, const ThreadPool* pool) {
  return pool != nullptr && pool->threads() > 1 && bytes * (kWorkPerByte + rows) >= kLeastSharedWork;
}

void attend_all(const Kernels& kernel, std::span<const Attention> attentions, ThreadPool* pool) {
  const size_t work = work_to_share(attentions, pool);
  if (work == 0) return attend_in_order(kernel, attentions);
  constexpr size_t kLeastScoresInAPart = 16 << 10;
  const size_t task_work = std::max(work_in_a_task(work, *pool), 2 * work / Round::kMostTasks);
  const size_t scores_in_a_task = task_work / (size_t{4} * attentions[0].cache.shape.size);
  thread_local ThreadScratch<AttentionParts> parts;
  const auto runs = runs_of(parts.cut(attentions, std::max(scores_in_a_task, kLeastScoresInAPart)), task_work,
                            work / (4 * pool->threads()));
  const auto attend = [&](size_t index) { attend_in_order(kernel, runs[index]); };
  pool->run(runs.size(), std::cref(attend));
  const auto fold = [&, wholes = parts.to_fold()](size_t index) { kernel.fold_chunks(wholes[index]); };
  pool->run(parts.to_fold().size(), std::cref(fold));
}

}  // namespace moehub
