#include "kernels/parallel_kernels.h"

#include <vector>

#include "base/divide_up.h"
#include "base/wiping.h"
#include "kernels/attention_parts.h"
#include "kernels/packed_outputs.h"
#include "kernels/staged_rows.h"
#include "kernels/topology.h"

namespace moehub {
namespace {

constexpr size_t kPanelOutputs = PackedMatrix::kPanelOutputs;
// Work is counted in multiply-adds, and a byte from memory takes about as long as this many.
constexpr size_t kWorkPerByte = 8;
// A few microseconds, which is what handing work to a thread that is awake takes.
constexpr size_t kLeastTaskWork = size_t{1} << 19;
constexpr size_t kLeastAttentionWork = size_t{1} << 18;
constexpr size_t kLeastSharedWork = size_t{1} << 21;
// A lane that helps answers no message for this long: 0.2 ms with AVX2.
constexpr size_t kMostTaskWork = size_t{1} << 23;
// The last thread ends about half a task after the mean one.
constexpr size_t kTasksPerThread = 12;
// Rows are cut into smaller groups than this only to give each thread a few tasks, and below the rows that a
// kernel takes in one pass only to give it one.
constexpr size_t kRowsInAGroup = 48;
constexpr size_t kGroupsPerThread = 3;
constexpr size_t kRowsInAPass = 12;

size_t work_of(const PackedMatrix& matrix, size_t rows) {
  return matrix.bytes() * kWorkPerByte + size_t{matrix.outputs} * matrix.inputs * rows;
}

size_t work_of(const Product& product) { return work_of(product.matrix, product.row_count); }

size_t work_of(const Attention& attention) {
  return 2 * attention.cache.tile_bytes() * attention.tiles() * (kWorkPerByte + 2 * attention.heads);
}

template <typename Job>
size_t total_work(std::span<const Job> jobs) {
  size_t work = 0;
  for (const Job& job : jobs) work += work_of(job);
  return work;
}

template <typename Job>
bool runs_at_once(const Chain& chain, std::span<const Job> jobs) {
  return !chain.pool() || (!chain.is_waiting() && total_work(jobs) < kLeastSharedWork);
}

size_t work_in_a_task(size_t work, const Chain& chain) {
  return std::clamp(work / (kTasksPerThread * chain.threads()), kLeastTaskWork, kMostTaskWork);
}

// Matrices are stored in the order of their use.
template <typename Products>
const uint8_t* read_after(Products products, size_t index) {
  const PackedMatrix& matrix = products[index].matrix;
  return index + 1 < products.size() ? products[index + 1].matrix.data : matrix.data + matrix.bytes();
}

void add_rows_to(RowsView values, size_t width, int32_t* out, size_t stride) {
  // A wide partial is plain 32-bit sums.
  const auto add = kernels(Arithmetic::kWide).add_partial;
  for (size_t row = 0; row < values.count; ++row)
    add(reinterpret_cast<const uint8_t*>(values[row]), width, out + row * stride);
}

// A thread's copy of a group of rows, which serves all of its tasks with them.
struct OwnRows {
  uint64_t product = 0;
  StagedRows rows;
};

struct ProductScratch {
  std::vector<OwnRows> inputs;  // by group
  Rows<int32_t> outputs;
};

// A product's tasks: each slice of its outputs, with each group of its rows in turn.
class ProductTasks {
 public:
  ProductTasks(const Kernels& kernel, const ScheduledProduct& product, size_t task_work, size_t least_rows,
               uint64_t number, const uint8_t* upcoming)
      : kernel_(&kernel), product_(product), number_(number), upcoming_(upcoming), least_rows_(least_rows) {
    const size_t panel_work = work_of(product.matrix.slice(0, kPanelOutputs), product.row_count);
    slice_outputs_ = std::max<size_t>(task_work / panel_work, 1) * kPanelOutputs;
    groups_ = std::min(divide_up(panel_work, task_work), divide_up(product.row_count, least_rows_));
  }

  // Those whose weights begin on the NUMA node.
  void add_steps(Schedule& schedule, size_t node) const {
    const size_t slices = divide_up(product_.matrix.outputs, slice_outputs_);
    const size_t bytes = product_.matrix.slice(0, slice_outputs_).bytes();
    const auto start_of = [&](size_t slice) { return product_.matrix.data + slice * bytes; };
    for (size_t first = 0, end = 0; first < slices; first = end) {
      const size_t own_node = placement().node_of(start_of(first));
      end = placement().nodes() == 1 ? slices : first + 1;
      while (end < slices && placement().node_of(start_of(end)) == own_node) ++end;
      if (own_node != node) continue;
      schedule.add({(end - first) * groups_, work_of(product_) / (slices * groups_), product_.after,
                    product_.opens, Reads{start_of(first), static_cast<uint32_t>(bytes), groups_}},
                   [tasks = *this, skipped = first * groups_](size_t task) { tasks.run(skipped + task); });
    }
  }

 private:
  // The sums go to the thread's own memory first, so that nobody has to wait for it if it loses its core.
  void run(size_t task) const {
    thread_local ThreadScratch<ProductScratch> scratch;
    const size_t group = task % groups_;
    const size_t row = first_row_of(group);
    const size_t rows = first_row_of(group + 1) - row;
    const size_t output = task / groups_ * slice_outputs_;
    const PackedMatrix slice = product_.matrix.slice(output, slice_outputs_);
    if (scratch.inputs.size() <= group) scratch.inputs.resize(group + 1);
    OwnRows& inputs = scratch.inputs[group];
    if (std::exchange(inputs.product, number_) != number_)
      kernel_->stage(product_.matrix, {product_.rows + row, rows}, inputs.rows);
    scratch.outputs.reshape(rows, slice.outputs);
    const bool is_last = output + slice.outputs == product_.matrix.outputs;
    Overtakable::begin();
    kernel_->multiply(
        {slice, nullptr, rows, scratch.outputs[0], slice.outputs, product_.output, &inputs.rows},
        is_last ? upcoming_ : slice.data + slice.bytes());
    if (Overtakable::end()) deliver(scratch.outputs.view(0, rows), row, output, slice.outputs);
  }

  int32_t* out_at(size_t row, size_t output) const {
    return product_.out + row * product_.out_stride + output;
  }

  void deliver(RowsView values, size_t row, size_t output, size_t count) const {
    const uint32_t outputs = product_.matrix.outputs;
    switch (product_.delivery.form) {
      case Delivery::kStored:
        for (size_t i = 0; i < values.count; ++i) std::copy_n(values[i], count, out_at(row + i, output));
        return;
      case Delivery::kAdded:
        return add_rows_to(values, count, out_at(row, output), product_.out_stride);
      case Delivery::kGated:
        return kernel_->swiglu(values, count / 2, gates_in_a_run(outputs), *product_.delivery.gating,
                               out_at(row, output / 2), product_.out_stride);
      case Delivery::kPacked:
        for (size_t i = 0; i < values.count; ++i)
          pack_output_part(values[i], output, count, outputs, product_.delivery.packed_rows[row + i]);
    }
  }

  // Even groups, that together fill no more tiles than the rows would in one.
  size_t first_row_of(size_t group) const {
    const size_t tiles = divide_up(product_.row_count, least_rows_);
    return product_.row_count * (tiles * group / groups_) / tiles;
  }

  const Kernels* kernel_;
  ScheduledProduct product_;
  uint64_t number_;  // that no other product has
  const uint8_t* upcoming_;
  uint32_t least_rows_;
  uint32_t slice_outputs_;
  uint32_t groups_;
};

void multiply_in_stage(Chain& chain, const Kernels& kernel, std::span<const Product> products,
                       Delivery delivery) {
  Gate* const after = chain.begin_stages();
  Gate* const done = chain.schedule().add_gate();
  auto& gated = chain.scratch<std::vector<ScheduledProduct>>();
  gated.clear();
  for (const Product& product : products) gated.push_back({product, after, done, delivery});
  add_product_stage(chain, kernel, gated);
  chain.end_stages(done);
}

void attend_in_order(const Kernels& kernel, std::span<const Attention> attentions) {
  thread_local ThreadScratch<Rows<int32_t>> scratch;
  size_t most = 0;
  for (const Attention& attention : attentions) most = std::max(most, attention.scratch_values());
  scratch.reshape(1, most);
  kernel.attend(attentions, scratch[0]);
}

struct AttentionScratch {
  AttentionParts parts;
  std::vector<std::span<const Attention>> runs;
  std::vector<TaskExtent> first_pages;
};

// Runs of about `task_work`, or up to `stretched_work` to keep a prompt's rows together, since they share a
// reading.
void cut_into_runs(std::span<const Attention> parts, size_t task_work, size_t stretched_work,
                   std::vector<std::span<const Attention>>& runs) {
  constexpr size_t kRowsTogether = 8;
  for (runs.clear(); !parts.empty(); parts = parts.subspan(runs.back().size())) {
    size_t count = 1;
    for (size_t work = work_of(parts[0]); count < parts.size(); work += work_of(parts[count++])) {
      const bool stretches = count < kRowsTogether && parts[count].follows(parts[count - 1]);
      if (work >= task_work && (!stretches || work >= stretched_work)) break;
    }
    runs.push_back(parts.first(count));
  }
}

// The pages of caches with which each thread will begin, if the runs are dealt evenly.
void list_first_pages(std::span<const std::span<const Attention>> runs, size_t threads,
                      std::vector<TaskExtent>& pages) {
  constexpr size_t kMostForAThread = 8;
  pages.clear();
  for (size_t thread = 0; thread < threads; ++thread) {
    const size_t most = pages.size() + kMostForAThread;
    for (size_t run = runs.size() * thread / threads; run < runs.size() * (thread + 1) / threads; ++run) {
      const Attention& attention = runs[run].front();
      for (uint32_t block = attention.first / kBlockRows;
           block <= attention.last / kBlockRows && pages.size() < most; ++block) {
        const HeadPage page = attention.cache.page_of(block * kBlockRows);
        pages.push_back({{page.parities(), page.shape.bytes_in_a_page()}, run});
      }
    }
  }
}

}  // namespace

bool pays_to_share(size_t bytes, size_t rows, const ThreadPool* pool) {
  return pool != nullptr && pool->threads() > 1 && bytes * (kWorkPerByte + rows) >= kLeastSharedWork;
}

void add_product_stage(Chain& chain, const Kernels& kernel, std::span<const ScheduledProduct> products) {
  static std::atomic<uint64_t> numbered = 1;
  const uint64_t first_number = numbered.fetch_add(products.size(), std::memory_order_relaxed);
  const size_t task_work = work_in_a_task(total_work(products), chain);
  // Small groups waste arithmetic, but less than idle threads do.
  size_t panel_rows = 0;
  for (const Product& product : products)
    panel_rows += divide_up(product.matrix.outputs, kPanelOutputs) * product.row_count;
  const size_t rows_in_a_share = divide_up(panel_rows, chain.threads());
  const size_t least_rows = std::clamp(divide_up(rows_in_a_share, kGroupsPerThread),
                                       std::clamp<size_t>(rows_in_a_share, 1, kRowsInAPass), kRowsInAGroup);
  Schedule& schedule = chain.schedule();
  // Tasks are dealt in order, and so are a node's seats.
  for (size_t node = 0; node < placement().nodes(); ++node) {
    for (size_t i = 0; i < products.size(); ++i) {
      if (products[i].row_count == 0 || products[i].matrix.outputs == 0) continue;
      ProductTasks(kernel, products[i], task_work, least_rows, first_number + i, read_after(products, i))
          .add_steps(schedule, node);
    }
  }
  chain.end_stage();
}

void multiply(Chain& chain, const Kernels& kernel, std::span<const Product> products) {
  if (!runs_at_once(chain, products)) return multiply_in_stage(chain, kernel, products, {});
  for (size_t i = 0; i < products.size(); ++i) kernel.multiply(products[i], read_after(products, i));
}

void multiply_onto(Chain& chain, const Kernels& kernel, const Product& product) {
  const std::span products(&product, 1);
  if (!runs_at_once(chain, products)) return multiply_in_stage(chain, kernel, products, {Delivery::kAdded});
  Rows<int32_t>& outputs = chain.scratch<ProductScratch>().outputs;
  const size_t width = product.matrix.outputs;
  outputs.reshape(product.row_count, width);
  kernel.multiply({product.matrix, product.rows, product.row_count, outputs[0], width, product.output},
                  read_after(products, 0));
  add_rows_to(outputs.view(0, product.row_count), width, product.out, product.out_stride);
}

void multiply_by_rows(Chain& chain, const Kernels& kernel, const Product& product) {
  const PackedMatrix& matrix = product.matrix;
  // A stage of its own lets each thread read a part.
  constexpr size_t kManyThreads = 5;
  if (matrix.outputs > kPanelOutputs && chain.threads() >= kManyThreads)
    return multiply(chain, kernel, {&product, 1});
  const auto multiply_some = [&kernel, product](size_t first, size_t end) {
    kernel.multiply({product.matrix, product.rows + first, end - first,
                     product.out + first * product.out_stride, product.out_stride, product.output},
                    product.matrix.data + product.matrix.bytes());
  };
  chain.each_row(product.row_count, matrix.inputs, multiply_some, Reads::by_all(matrix.data, matrix.bytes()));
}

void attend(Chain& chain, const Kernels& kernel, std::span<const Attention> attentions) {
  if (runs_at_once(chain, attentions)) return attend_in_order(kernel, attentions);
  const size_t work = total_work(attentions);
  const size_t task_work =
      std::clamp(work / (kTasksPerThread * chain.threads()), kLeastAttentionWork, kMostTaskWork);
  auto& [parts, runs, first_pages] = chain.scratch<AttentionScratch>();
  const Attention& any = attentions[0];
  // Cutting an attention costs more than parting two, so it must be a large part of a thread's share.
  const size_t stretched_work = std::max(task_work, work / (4 * chain.threads()));
  const size_t most_scores = stretched_work * any.tiles() * kTile * any.heads / work_of(any);
  cut_into_runs(parts.cut(attentions, most_scores), task_work, stretched_work, runs);
  list_first_pages(runs, chain.threads(), first_pages);
  chain.each_task(runs.size(),
                  [&kernel, runs = runs.data()](size_t run) { attend_in_order(kernel, runs[run]); },
                  {.scattered = chain.schedule().keep_all<TaskExtent>(first_pages)});
  chain.each_task(parts.to_fold().size(),
                  [&kernel, wholes = parts.to_fold()](size_t index) { kernel.fold_chunks(wholes[index]); });
}

void multiply_all(const Kernels& kernel, std::span<const Product> products, ThreadPool* pool) {
  Chain chain(pool);
  multiply(chain, kernel, products);
  chain.finish();
}

}  // namespace moehub
