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
  std::vector<uint32_t> last_visits;     // by row
  std::vector<uint32_t> earlier_visits;  // by visit: the one before it of the same row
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
  multiply_all(kernels(rows.config.arithmetic), scratch.products, rows.pool);
}

// Every expert's first matrix, then every expert's second, each shared by all the threads. Then they share
// the rows: `finish(first, end, add)` calls `add(row, total)` for each of its own.
void run_in_stages(ExpertScratch& scratch, const ExpertRows& rows, const auto& finish) {
  constexpr uint32_t kNone = UINT32_MAX;
  const Kernels& kernel = kernels(rows.config.arithmetic);
  const size_t count = scratch.visits.size();
  const PackedMatrix& down = scratch.groups[0].expert.down;
  scratch.activations.reshape(count, down.inputs, rows.inputs->outliers);
  scratch.last_visits.assign(rows.count, kNone);
  scratch.earlier_visits.resize(count);
  for (uint32_t i = 0; i < count; ++i)
    scratch.earlier_visits[i] = std::exchange(scratch.last_visits[scratch.visits[i].row], i);

  multiply_groups(&Expert::gate_up, scratch.inputs.data(), OutputKind::kValues, scratch, rows);
  share_row_step(count, 2 * down.inputs, rows.pool, [&](size_t first, size_t end) {
    kernel.swiglu(scratch.outputs.view(first, end - first), down.inputs, rows.config.gating,
                  &scratch.activations[first]);
  });
  multiply_groups(&Expert::down, scratch.activations.data(), OutputKind::kExpert, scratch, rows);
  const auto add = [&](size_t row, int32_t* total) {
    for (uint32_t i = scratch.last_visits[row]; i != kNone; i = scratch.earlier_visits[i])
      kernel.add_weighted(scratch.outputs[i], scratch.visits[i].weight, down.outputs, total);
  };
  share_row_step(rows.count, count * down.outputs / rows.count, rows.pool,
                 [&](size_t first, size_t end) { finish(first, end, add); });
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
    activations.reshape(count, expert.down.inputs, rows.inputs->outliers);
    kernel.multiply({expert.gate_up, &plan.inputs[first], count, outputs[0], outputs.width()},
                    small ? next.gate_up.data : expert.down.data);
    kernel.swiglu(outputs.view(0, count), expert.down.inputs, rows.config.gating, activations.data());
    kernel.multiply(
        {expert.down, activations.data(), count, outputs[0], outputs.width(), OutputKind::kExpert},
        small ? next.down.data : next.gate_up.data);
    // Before the outputs, since a claim waits for all earlier stores.
    index = std::exchange(after, claim());
    for (size_t i = 0; i < count; ++i) deliver(plan.visits[first + i], outputs[i]);
  }
}

size_t count_held(const ExpertWeights& weights, std::span<const Choice> choices) {
  return std::ranges::count_if(choices, [&](const Choice& choice) { return weights.holds(choice.expert); });
}

void plan_shared(const Expert& expert, const ExpertRows& rows, ExpertScratch& scratch) {
  scratch.experts.push_back(expert.gate_up.data);
  scratch.visits.resize(rows.count);
  for (uint32_t row = 0; row < rows.count; ++row) scratch.visits[row] = {row, 0, 1 << kWeightBits, 0};
}

// A counting sort by expert, after the visits that are planned already.
void plan_routed(const ExpertWeights& weights, uint32_t first_rank, const ExpertRows& rows,
                 ExpertScratch& scratch) {
  const uint32_t first = weights.first_expert();
  const uint32_t held = weights.count();
  scratch.starts.assign(held, 0);
  scratch.ordinals.resize(held);
  scratch.chosen.resize(held);
  for (const Choice& choice : rows.choices_of(0, rows.count)) {
    if (choice.expert - first < held) ++scratch.starts[choice.expert - first];
  }
  // In the order of their ids, so that threads keep to their own. A branch here could not be predicted.
  size_t chosen = 0;
  for (uint32_t index = 0; index < held; ++index) {
    scratch.chosen[chosen] = index;
    chosen += scratch.starts[index] > 0;
  }
  const uint32_t earlier = scratch.experts.size();
  scratch.experts.resize(earlier + chosen);
  uint32_t total = scratch.visits.size();
  for (uint32_t i = 0; i < chosen; ++i) {
    const uint32_t index = scratch.chosen[i];
    total += std::exchange(scratch.starts[index], total);
    scratch.ordinals[index] = earlier + i;
    scratch.experts[earlier + i] = weights.expert(first + index).gate_up.data;
  }
  scratch.visits.resize(total);
  for (uint32_t row = 0; row < rows.count; ++row) {
    uint32_t rank = first_rank;
    for (const Choice& choice : rows.choices_of(row)) {
      if (const uint32_t index = choice.expert - first; index < held)
        scratch.visits[scratch.starts[index]++] = {row, scratch.ordinals[index], choice.weight, rank++};
    }
  }
}

ExpertScratch& plan_visits(const Expert* shared, ExpertShards shards, const ExpertRows& rows) {
  ExpertScratch& scratch = thread_scratch();
  scratch.experts.clear();
  scratch.visits.clear();
  if (shared) plan_shared(*shared, rows, scratch);
  for (const ExpertWeights* shard : shards) plan_routed(*shard, shared ? 1 : 0, rows, scratch);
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

void add_side_by_side(const Expert* shared, const ExpertWeights& routed, const ExpertRows& rows) {
  thread_local ThreadScratch<ExpertOutputs> thread_outputs;
  ExpertOutputs& outputs = thread_outputs;
  run_side_by_side(shared, routed, rows, outputs);
  share_evenly(rows.count, rows.pool->threads(), *rows.pool, [&](size_t first, size_t end) {
    for (size_t row = first; row < end; ++row)
      outputs.add_to(row, (shared ? 1 : 0) + count_held(routed, rows.choices_of(row)), rows.total_of(row));
  });
}

// Some experts' visits, planned in this thread's scratch.
class Visits {
 public:
  Visits(const Expert* shared, ExpertShards shards, const ExpertRows& rows)
      : rows_(rows),
        like_(shared ? *shared : shards[0]->expert(shards[0]->first_expert())),
        team_(thread_scratch(), rows.pool && is_large(like_.down)),
        plan_(plan_visits(shared, shards, rows)) {}

  bool pay_to_share() const {
    const size_t experts = plan_.experts.size();
    return !plan_.visits.empty() && !are_small() &&
           pays_to_share(3 * like_.down.bytes() * experts, plan_.visits.size() / experts, rows_.pool);
  }
  void share(const auto& finish) { run_in_stages(group_visits(plan_, like_, rows_), rows_, finish); }

  void add_alone() {
    if (plan_.visits.empty()) return;
    const Kernels& kernel = kernels(rows_.config.arithmetic);
    if (are_small())
      return kernel.run_small_experts(
          {like_.gate_up.inputs, plan_.experts, plan_.visits, rows_.inputs, rows_.totals});
    const auto deliver = [&](const Visit& visit, const int32_t* output) {
      kernel.add_weighted(output, visit.weight, rows_.config.hidden, rows_.total_of(visit.row));
    };
    size_t next = 0;
    run_in_turn(kernel, rows_, group_visits(plan_, like_, rows_), [&] { return next++; }, deliver);
  }

 private:
  bool are_small() const { return SmallExperts::suits(like_.gate_up.inputs, like_.down.inputs); }

  const ExpertRows& rows_;
  Expert like_;
  TeamScratch<ExpertScratch> team_;
  ExpertScratch& plan_;
};

}  // namespace

void ExpertOutputs::add_to(size_t row, size_t count, int32_t* total) {
  const auto add_partial = kernels(arithmetic_).add_partial;
  for (size_t rank = 0; rank < count; ++rank) add_partial(at(row, rank), width_, total);
}

bool can_run_side_by_side(const ExpertWeights& routed, const ExpertRows& rows) {
  // Fewer would leave threads waiting for the last expert.
  constexpr size_t kLeastExpertsPerThread = 6;
  if (rows.pool == nullptr || is_large(routed.expert(routed.first_expert()).down)) return false;
  const size_t visits = count_held(routed, rows.choices_of(0, rows.count));
  // About as many as so many visits reach.
  const size_t experts = visits * routed.count() / (visits * 2 / 3 + routed.count());
  return std::min<size_t>(experts, routed.count()) >= kLeastExpertsPerThread * rows.pool->threads() &&
         pays_to_share(3 * routed.expert(routed.first_expert()).down.bytes() * experts, visits / experts,
                       rows.pool);
}

// Each thread makes the same plan, which is quicker than waiting for one and reading it from another core.
void run_side_by_side(const Expert* shared, const ExpertWeights& routed, const ExpertRows& rows,
                      ExpertOutputs& outputs) {
  const Kernels& kernel = kernels(rows.config.arithmetic);
  const size_t width = rows.config.hidden;
  const size_t threads = rows.pool->threads();
  outputs.reshape(rows.config.arithmetic, rows.count, rows.config.experts_per_token, width);
  thread_local std::vector<Share> thread_shares;
  if (thread_shares.size() != threads) thread_shares = std::vector<Share>(threads);
  const std::span<Share> shares = thread_shares;
  for (Share& share : shares) share.claimed.store(0, std::memory_order_relaxed);
  const auto take_experts = [&](size_t own) {
    const ExpertScratch& plan = group_visits(plan_visits(shared, std::array{&routed}, rows),
                                             routed.expert(routed.first_expert()), rows);
    const auto start_of = [&](size_t seat) { return plan.groups.size() * seat / threads; };
    const auto claim = [&, emptied = size_t{0}]() mutable -> size_t {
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
  if (routed && can_run_side_by_side(*routed, rows)) return add_side_by_side(shared, *routed, rows);
  if (!shared && !routed) return;
  Visits visits(shared, {&routed, routed ? 1U : 0U}, rows);
  if (!visits.pay_to_share()) return visits.add_alone();
  visits.share([&](size_t first, size_t end, const auto& add) {
    for (size_t row = first; row < end; ++row) add(row, rows.total_of(row));
  });
}

void sum_experts(ExpertShards shards, const ExpertRows& rows, const size_t* starts, uint8_t* partials) {
  const auto store = [&](size_t row, const int32_t* total) {
    store_partial(rows.config, total, {partials + starts[row], partials + starts[row + 1]});
  };
  const uint32_t width = rows.config.hidden;
  Visits visits(nullptr, shards, rows);
  if (!visits.pay_to_share()) {
    std::fill_n(rows.totals, rows.count * width, 0);
    visits.add_alone();
    for (size_t row = 0; row < rows.count; ++row) store(row, rows.total_of(row));
    return;
  }
  visits.share([&](size_t first, size_t end, const auto& add) {
    // Unlike the rows' totals, it stays in the processor's cache.
    thread_local ThreadScratch<Rows<int32_t>> total;
    total.reshape(1, width);
    for (size_t row = first; row < end; ++row) {
      std::fill_n(total[0], width, 0);
      add(row, total[0]);
      store(row, total[0]);
    }
  });
}

}  // namespace moehub
