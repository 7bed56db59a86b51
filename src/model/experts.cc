#include "model/experts.h"

#include <algorithm>
#include <atomic>
#include <utility>
#include <vector>

#include "base/wiping.h"
#include "kernels/parallel_kernels.h"
#include "model/team_scratch.h"

namespace moehub {
namespace {

// Consecutive visits to the same expert.
struct Group {
  Expert expert;
  uint32_t first;
  uint32_t count;
};

// Groups that one thread starts with, and that others help with when theirs are done. A thread so meets much
// the same experts in every batch, and seldom waits for another's claim.
struct alignas(kCacheLine) Share {
  std::atomic<uint32_t> claimed = 0;
};

// Shared by all of a thread's batches, so that it stays in the processor's cache.
struct ExpertScratch {
  std::vector<uint32_t> chosen;
  std::vector<uint32_t> starts;  // by held expert
  std::vector<uint32_t> ordinals;
  std::vector<const uint8_t*> experts;
  std::vector<Visit> visits;
  std::vector<Group> groups;
  std::vector<QuantizedRow> inputs;
  std::vector<Product> products;
  Rows<int32_t> outputs;
  QuantizedRows activations;
};

ExpertScratch& thread_scratch() {
  thread_local ThreadScratch<ExpertScratch> scratch;
  return scratch;
}

void multiply_groups(PackedMatrix Expert::* matrix, const QuantizedRow* inputs, OutputKind output,
                     ExpertScratch& scratch, const ExpertRows& rows) {
  scratch.outputs.reshape(scratch.visits.size(), (scratch.groups[0].expert.*matrix).outputs);
  scratch.products.resize(scratch.groups.size());
  std::ranges::transform(scratch.groups, scratch.products.begin(), [&](const Group& group) {
    return Product{group.expert.*matrix,         inputs + group.first,    group.count,
                   scratch.outputs[group.first], scratch.outputs.width(), output};
  });
  multiply_all(kernels(rows.arithmetic), scratch.products, rows.pool);
}

// Calls `body(first, end)` for runs of [0, count), on the pool if they come to many values.
void share_runs(size_t count, size_t values, ThreadPool& pool, const auto& body) {
  constexpr size_t kValuesInATask = 16 << 10;
  const size_t tasks = std::clamp<size_t>(values / kValuesInATask, 1, std::min(pool.threads(), count));
  const auto task = [&](size_t index) { body(count * index / tasks, count * (index + 1) / tasks); };
  tasks == 1 ? task(0) : pool.run(tasks, std::cref(task));
}

// Every expert's first matrix, then every expert's second, each shared by all the threads.
void run_in_stages(ExpertScratch& scratch, const ExpertRows& rows) {
  const Kernels& kernel = kernels(rows.arithmetic);
  const size_t count = scratch.visits.size();
  const PackedMatrix& down = scratch.groups[0].expert.down;
  scratch.activations.reshape(count, down.inputs, rows.inputs.outliers());
  multiply_groups(&Expert::gate_up, scratch.inputs.data(), OutputKind::kValues, scratch, rows);
  share_runs(count, count * down.inputs, *rows.pool, [&](size_t first, size_t end) {
    kernel.swiglu(scratch.outputs.view(first, end - first), down.inputs, rows.gating,
                  &scratch.activations[first]);
  });
  multiply_groups(&Expert::down, scratch.activations.data(), OutputKind::kExpert, scratch, rows);
  share_runs(rows.count, count * down.outputs, *rows.pool, [&](size_t first, size_t end) {
    for (size_t i = 0; i < count; ++i) {
      const Visit& visit = scratch.visits[i];
      if (visit.row >= first && visit.row < end)
        kernel.add_weighted(scratch.outputs[i], visit.weight, down.outputs, rows.totals[visit.row]);
    }
  });
}

// Another thread has written them.
void prefetch_inputs(const ExpertScratch& plan, const Group& group) {
  constexpr uint32_t kMostRows = 6;
  for (size_t i = group.first; i < group.first + std::min(group.count, kMostRows); ++i) {
    __builtin_prefetch(plan.inputs[i].blocks);
    for (size_t offset = 0; offset < group.expert.gate_up.inputs; offset += kCacheLine)
      __builtin_prefetch(plan.inputs[i].values + offset);
  }
}

// One expert after another, so that all of its arithmetic overlaps with fetching the next. `claim` gives the
// indexes of this thread's groups, and `deliver` takes each visit's output.
void run_in_turn(const Kernels& kernel, const ExpertRows& rows, const ExpertScratch& plan, auto claim,
                 const auto& deliver) {
  Rows<int32_t>& outputs = thread_scratch().outputs;
  QuantizedRows& activations = thread_scratch().activations;
  for (size_t index = claim(), after = claim(); index < plan.groups.size();) {
    const auto& [expert, first, count] = plan.groups[index];
    const Group& next_group = plan.groups[after < plan.groups.size() ? after : index];
    const Expert& next = next_group.expert;
    // Reads run at most a matrix ahead, so a small one fetches the next expert's.
    const bool small = expert.down.bytes() < kPrefetchBytes;
    if (!small) prefetch_inputs(plan, next_group);
    outputs.reshape(count, std::max(expert.gate_up.outputs, expert.down.outputs));
    activations.reshape(count, expert.down.inputs, rows.inputs.outliers());
    kernel.multiply({expert.gate_up, &plan.inputs[first], count, outputs[0], outputs.width()},
                    small ? next.gate_up.data : expert.down.data);
    kernel.swiglu(outputs.view(0, count), expert.down.inputs, rows.gating, activations.data());
    kernel.multiply(
        {expert.down, activations.data(), count, outputs[0], outputs.width(), OutputKind::kExpert},
        small ? next.down.data : next.gate_up.data);
    // Before the outputs, since a claim waits for all earlier stores.
    index = std::exchange(after, claim());
    for (size_t i = 0; i < count; ++i) deliver(plan.visits[first + i], outputs[i]);
  }
}

size_t count_held(const ExpertWeights& weights, const Choice* choices, size_t count) {
  return std::count_if(choices, choices + count,
                       [&](const Choice& choice) { return weights.holds(choice.expert); });
}

void plan_shared(const Expert& expert, const ExpertRows& rows, ExpertScratch& scratch) {
  scratch.experts[0] = expert.gate_up.data;
  for (uint32_t row = 0; row < rows.count; ++row) scratch.visits[row] = {row, 0, 1 << kWeightBits, 0};
}

// A counting sort by expert. It follows the shared expert's visits, if `shared` is 1.
void plan_routed(const ExpertWeights& weights, uint32_t shared, const ExpertRows& rows,
                 ExpertScratch& scratch) {
  const uint32_t first = weights.first_expert();
  const uint32_t held = weights.count();
  scratch.starts.assign(held, 0);
  scratch.ordinals.resize(held);
  scratch.chosen.resize(held);
  for (const Choice& choice : std::span(rows.choices[0], rows.count * rows.choices.width())) {
    if (choice.expert - first < held) ++scratch.starts[choice.expert - first];
  }
  // In the order of their ids, so that threads keep to their own. A branch here could not be predicted.
  size_t chosen = 0;
  for (uint32_t index = 0; index < held; ++index) {
    scratch.chosen[chosen] = index;
    chosen += scratch.starts[index] > 0;
  }
  scratch.experts.resize(shared + chosen);
  uint32_t total = shared * rows.count;
  for (uint32_t i = 0; i < chosen; ++i) {
    const uint32_t index = scratch.chosen[i];
    total += std::exchange(scratch.starts[index], total);
    scratch.ordinals[index] = shared + i;
    scratch.experts[shared + i] = weights.expert(first + index).gate_up.data;
  }
  scratch.visits.resize(total);
  for (uint32_t row = 0; row < rows.count; ++row) {
    uint32_t rank = shared;
    for (const Choice& choice : std::span(rows.choices[row], rows.choices.width())) {
      if (const uint32_t index = choice.expert - first; index < held)
        scratch.visits[scratch.starts[index]++] = {row, scratch.ordinals[index], choice.weight, rank++};
    }
  }
}

ExpertScratch& plan_visits(const Expert* shared, const ExpertWeights* routed, const ExpertRows& rows) {
  ExpertScratch& scratch = thread_scratch();
  if (routed) {
    plan_routed(*routed, shared ? 1 : 0, rows, scratch);
  } else {
    scratch.experts.resize(shared ? 1 : 0);
    scratch.visits.resize(scratch.experts.size() * rows.count);
  }
  if (shared) plan_shared(*shared, rows, scratch);
  return scratch;
}

// All experts are shaped `like` this one.
ExpertScratch& group_visits(ExpertScratch& plan, const Expert& like, const ExpertRows& rows) {
  plan.groups.clear();
  plan.inputs.resize(plan.visits.size());
  for (uint32_t i = 0; i < plan.visits.size(); ++i) {
    const Visit& visit = plan.visits[i];
    if (visit.expert == plan.groups.size())
      plan.groups.push_back({like.at(plan.experts[visit.expert]), i, 0});
    ++plan.groups.back().count;
    plan.inputs[i] = rows.inputs[visit.row];
  }
  return plan;
}

void add_up(ExpertOutputs& outputs, size_t shared_count, const ExpertWeights& routed,
            const ExpertRows& rows) {
  const size_t tasks = std::min(rows.pool->threads(), rows.count);
  const auto add_some = [&](size_t task) {
    for (size_t row = rows.count * task / tasks; row < rows.count * (task + 1) / tasks; ++row)
      outputs.add_to(row, shared_count + count_held(routed, rows.choices[row], rows.choices.width()),
                     rows.totals[row]);
  };
  rows.pool->run(tasks, std::cref(add_some));
}

}  // namespace

void ExpertOutputs::add_to(size_t row, size_t count, int32_t* total) {
  const auto add_partial = kernels(arithmetic_).add_partial;
  for (size_t rank = 0; rank < count; ++rank) add_partial(at(row, rank), width_, total);
}

bool can_run_side_by_side(const ExpertWeights& routed, const ExpertRows& rows) {
  // Fewer would leave threads waiting for the last expert.
  constexpr size_t kLeastExpertsPerThread = 6;
  if (rows.pool == nullptr || is_large(routed.expert(routed.first_expert()).down)) return false;
  const size_t visits = count_held(routed, rows.choices[0], rows.count * rows.choices.width());
  // About as many as so many visits reach.
  const size_t experts = visits * routed.count() / (visits * 2 / 3 + routed.count());
  return std::min<size_t>(experts, routed.count()) >= kLeastExpertsPerThread * rows.pool->threads() &&
         pays_to_share(3 * routed.expert(routed.first_expert()).down.bytes() * experts, visits / experts,
                       rows.pool);
}

// Each thread makes the same plan, which is quicker than waiting for one and reading it from another core.
void run_side_by_side(const Expert* shared, const ExpertWeights& routed, const ExpertRows& rows,
                      ExpertOutputs& outputs) {
  const Kernels& kernel = kernels(rows.arithmetic);
  const size_t width = rows.totals.width();
  const size_t threads = rows.pool->threads();
  outputs.reshape(rows.arithmetic, rows.count, rows.choices.width(), width);
  thread_local std::vector<Share> thread_shares;
  if (thread_shares.size() != threads) thread_shares = std::vector<Share>(threads);
  const std::span<Share> shares = thread_shares;
  for (Share& share : shares) share.claimed.store(0, std::memory_order_relaxed);
  const auto take_experts = [&](size_t) {
    const ExpertScratch& plan =
        group_visits(plan_visits(shared, &routed, rows), routed.expert(routed.first_expert()), rows);
    const auto start_of = [&](size_t seat) { return plan.groups.size() * seat / threads; };
    const auto claim = [&, own = ThreadPool::seat(), emptied = size_t{0}]() mutable -> size_t {
      for (; emptied < threads; ++emptied) {
        const size_t seat = (own + emptied) % threads;
        if (const size_t index = start_of(seat) + shares[seat].claimed++; index < start_of(seat + 1))
          return index;
      }
      return SIZE_MAX;
    };
    const auto deliver = [&](const Visit& visit, const int32_t* output) {
      kernel.store_weighted(output, visit.weight, width, outputs.at(visit.row, visit.rank));
    };
    run_in_turn(kernel, rows, plan, claim, deliver);
  };
  rows.pool->run(threads, std::cref(take_experts));
}

void run_experts(const Expert* shared, const ExpertWeights* routed, const ExpertRows& rows) {
  if (routed && can_run_side_by_side(*routed, rows)) {
    thread_local ThreadScratch<ExpertOutputs> outputs;
    run_side_by_side(shared, *routed, rows, outputs);
    return add_up(outputs, shared ? 1 : 0, *routed, rows);
  }
  if (!shared && !routed) return;
  const Expert like = shared ? *shared : routed->expert(routed->first_expert());
  const TeamScratch team(thread_scratch(), rows.pool && is_large(like.down));
  ExpertScratch& plan = plan_visits(shared, routed, rows);
  if (plan.visits.empty()) return;
  const Kernels& kernel = kernels(rows.arithmetic);
  if (SmallExperts::suits(like.gate_up.inputs, like.down.inputs)) {
    return kernel.run_small_experts(
        {like.gate_up.inputs, plan.experts, plan.visits, rows.inputs.data(), rows.totals[0]});
  }
  const size_t groups = group_visits(plan, like, rows).groups.size();
  if (pays_to_share(3 * like.down.bytes() * groups, plan.visits.size() / groups, rows.pool))
    return run_in_stages(plan, rows);
  const auto deliver = [&](const Visit& visit, const int32_t* output) {
    kernel.add_weighted(output, visit.weight, rows.totals.width(), rows.totals[visit.row]);
  };
  size_t next = 0;
  run_in_turn(kernel, rows, plan, [&] { return next++; }, deliver);
}

}  // namespace moehub
