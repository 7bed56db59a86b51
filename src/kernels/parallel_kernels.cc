#include "kernels/parallel_kernels.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/wiping.h"
#include "kernels/rows.h"

namespace moehub {
namespace {

// Work is counted in multiply-adds, and a byte from memory takes about as long as this many.
constexpr size_t kWorkPerByte = 8;
// A few microseconds, which is what handing work to a thread that is awake takes.
constexpr size_t kTaskWork = size_t{1} << 19;
constexpr size_t kLeastSharedWork = 4 * kTaskWork;
constexpr size_t kTasksPerThread = 4;
// With large matrices a task is this part of a thread's share of what is left, so all end together.
constexpr size_t kShrinkingParts = 3;

size_t work_of(const Product& product) { return product.matrix.bytes() * (kWorkPerByte + product.row_count); }

size_t work_of(const Attention& attention) {
  return 2 * attention.cache.tile_bytes() * attention.tiles() * (kWorkPerByte + 2 * attention.heads);
}

// 1 means that the caller should do it all.
template <typename Job>
size_t task_count(std::span<const Job> jobs, const ThreadPool* pool) {
  if (pool == nullptr || pool->threads() == 1) return 1;
  size_t work = 0;
  for (const Job& job : jobs) work += work_of(job);
  return work < kLeastSharedWork ? 1 : std::min(work / kTaskWork, pool->threads() * kTasksPerThread);
}

// Gives each task an equal run of the jobs.
template <typename Job>
void share_out(std::span<const Job> jobs, size_t tasks, ThreadPool& pool, const auto& run) {
  tasks = std::min(tasks, jobs.size());
  const auto task = [&](size_t index) {
    const size_t first = jobs.size() * index / tasks;
    run(jobs.subspan(first, jobs.size() * (index + 1) / tasks - first));
  };
  pool.run(tasks, std::cref(task));
}

void multiply_in_order(const Kernels& kernel, std::span<const Product> products) {
  const auto multiply = kernel.multiply;
  for (size_t i = 0; i + 1 < products.size(); ++i) multiply(products[i], products[i + 1].matrix.data);
  // Matrices are stored in the order of their use.
  const PackedMatrix& last = products.back().matrix;
  multiply(products.back(), last.data + last.bytes());
}

void attend_in_order(const Kernels& kernel, std::span<const Attention> attentions) {
  thread_local ThreadScratch<Rows<int32_t>> scratch;
  size_t most = 0;
  for (const Attention& attention : attentions) most = std::max(most, attention.scratch_values());
  scratch.reshape(1, most);
  kernel.attend(attentions, scratch[0]);
}

}  // namespace

void multiply_all(const Kernels& kernel, std::span<const Product> products, ThreadPool* pool) {
  if (products.empty()) return;
  const size_t tasks = task_count(products, pool);
  if (tasks == 1) {
    multiply_in_order(kernel, products);
    return;
  }
  // Each task is a run of panels with a share of the work.
  thread_local std::vector<Product> slices;
  thread_local std::vector<size_t> starts;
  slices.clear();
  starts.clear();
  size_t total = 0;
  for (const Product& product : products) total += work_of(product);
  size_t done = 0;
  size_t task_end = 0;
  const auto end_of_new_task = [&] {
    if (!is_large(products.front().matrix)) return std::max(total * starts.size() / tasks, done + 1);
    return done + std::max((total - done) / (kShrinkingParts * pool->threads()), kLeastSharedWork);
  };
  for (const Product& product : products) {
    const size_t panel_work = product.matrix.panel_bytes() * (kWorkPerByte + product.row_count);
    for (uint32_t first = 0; first < product.matrix.outputs;) {
      if (done >= task_end) {
        starts.push_back(slices.size());
        task_end = end_of_new_task();
      }
      const size_t wanted = task_end - done;
      Product& slice = slices.emplace_back(product);
      const size_t outputs = (wanted + panel_work - 1) / panel_work * PackedMatrix::kPanelOutputs;
      slice.matrix = product.matrix.slice(first, std::min<size_t>(outputs, product.matrix.outputs));
      slice.out += first;
      first += slice.matrix.outputs;
      done += work_of(slice);
    }
  }
  starts.push_back(slices.size());
  const auto task = [&kernel, slices = std::span(slices), starts = std::span(starts)](size_t index) {
    multiply_in_order(kernel, slices.subspan(starts[index], starts[index + 1] - starts[index]));
  };
  pool->run(starts.size() - 1, std::cref(task));
}

bool pays_to_share(size_t bytes, size_t rows, const ThreadPool* pool) {
  return pool != nullptr && pool->threads() > 1 && bytes * (kWorkPerByte + rows) >= kLeastSharedWork;
}

void attend_all(const Kernels& kernel, std::span<const Attention> attentions, ThreadPool* pool) {
  const size_t tasks = task_count(attentions, pool);
  if (tasks == 1) {
    attend_in_order(kernel, attentions);
    return;
  }
  share_out(attentions, tasks, *pool, [&](auto some) { attend_in_order(kernel, some); });
}

}  // namespace moehub
