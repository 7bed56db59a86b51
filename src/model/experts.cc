#include "model/experts.h"

#include <algorithm>
#include <atomic>
#include <utility>
#include <vector>

#include "kernels/parallel_kernels.h"

namespace moehub {
namespace {

// One row's visit to one expert.
struct Visit {
  uint32_t row;
  int32_t weight;
};

// Consecutive visits to the same expert.
struct Group {
  Expert expert;
  uint32_t first;
  uint32_t count;
};

// Shared by all of a thread's batches, so that it stays in the processor's cache.
struct ExpertScratch {
  std::vector<uint32_t> starts;
  std::vector<Visit> visits;
  std::vector<Group> groups;
  std::vector<QuantizedRow> inputs;
  std::vector<Product> products;
  Rows<int32_t> outputs;
  QuantizedRows activations;
  std::vector<Rows<int32_t>> totals;  // of each thread but the first
};

ExpertScratch& thread_scratch() {
  thread_local ExpertScratch scratch;
  return scratch;
}

void multiply_groups(PackedMatrix Expert::* matrix, const QuantizedRow* inputs, ExpertScratch& scratch,
                     ThreadPool* pool) {
  scratch.outputs.reshape(scratch.visits.size(), (scratch.groups[0].expert.*matrix).outputs);
  scratch.products.resize(scratch.groups.size());
  std::ranges::transform(scratch.groups, scratch.products.begin(), [&](const Group& group) {
    return Product{group.expert.*matrix, inputs + group.first, group.count, scratch.outputs[group.first],
                   scratch.outputs.width()};
  });
  multiply_all(scratch.products, pool);
}

// Every expert's first matrix, then every expert's second: two rounds of the pool in all.
void run_in_stages(ExpertScratch& scratch, const ExpertRows& rows) {
  const Kernels& kernel = kernels();
  const size_t count = scratch.visits.size();
  const PackedMatrix& down = scratch.groups[0].expert.down;
  scratch.activations.reshape(count, down.inputs);
  multiply_groups(&Expert::gate_up, scratch.inputs.data(), scratch, rows.pool);
  for (size_t i = 0; i < count; ++i) kernel.swiglu(scratch.outputs[i], down.inputs, scratch.activations[i]);
  multiply_groups(&Expert::down, scratch.activations.data(), scratch, rows.pool);
  for (size_t i = 0; i < count; ++i) {
    const Visit& visit = scratch.visits[i];
    kernel.add_weighted(scratch.outputs[i], visit.weight, down.outputs, rows.totals[visit.row]);
  }
}

// One expert after another, so that all of its arithmetic overlaps with fetching the next. `claim` gives the
// indexes of this thread's groups.
void run_in_turn(const ExpertScratch& plan, const auto& claim, Rows<int32_t>& totals) {
  const Kernels& kernel = kernels();
  Rows<int32_t>& outputs = thread_scratch().outputs;
  QuantizedRows& activations = thread_scratch().activations;
  for (size_t index = claim(), after = 0; index < plan.groups.size(); index = after) {
    after = claim();
    const auto& [expert, first, count] = plan.groups[index];
    const Expert& next = plan.groups[after < plan.groups.size() ? after : index].expert;
    outputs.reshape(count, std::max(expert.gate_up.outputs, expert.down.outputs));
    activations.reshape(count, expert.down.inputs);
    kernel.multiply({expert.gate_up, &plan.inputs[first], count, outputs[0], outputs.width()},
                    next.gate_up.data);
    for (size_t i = 0; i < count; ++i) kernel.swiglu(outputs[i], expert.down.inputs, activations[i]);
    kernel.multiply({expert.down, activations.data(), count, outputs[0], outputs.width()}, next.down.data);
    for (size_t i = 0; i < count; ++i) {
      const Visit& visit = plan.visits[first + i];
      kernel.add_weighted(outputs[i], visit.weight, expert.down.outputs, totals[visit.row]);
    }
  }
}

// Each thread takes whole experts and keeps its own totals, so there is one round and nothing runs alone.
void run_side_by_side(ExpertScratch& scratch, const ExpertRows& rows) {
  const size_t width = rows.totals.width();
  scratch.totals.resize(rows.pool->threads() - 1);
  std::atomic<size_t> next = 0;
  rows.pool->run(rows.pool->threads(), [&](size_t task) {
    const bool adds_directly = task == scratch.totals.size();
    Rows<int32_t>& totals = adds_directly ? rows.totals : scratch.totals[task];
    if (!adds_directly) {
      totals.reshape(rows.count, width);
      std::fill_n(totals[0], rows.count * width, 0);
    }
    run_in_turn(scratch, [&] { return next++; }, totals);
  });
  for (const Rows<int32_t>& totals : scratch.totals)
    kernels().add_weighted(totals[0], 1 << kWeightBits, rows.count * width, rows.totals[0]);
}

void run_groups(ExpertScratch& scratch, const ExpertRows& rows) {
  const size_t count = scratch.visits.size();
  if (count == 0) return;
  const PackedMatrix& down = scratch.groups[0].expert.down;
  scratch.inputs.resize(count);
  for (size_t i = 0; i < count; ++i) scratch.inputs[i] = rows.inputs[scratch.visits[i].row];
  // Fewer would leave threads waiting for the last expert.
  constexpr size_t kLeastGroupsPerThread = 6;
  if (!pays_to_share(3 * down.bytes() * scratch.groups.size(), count / scratch.groups.size(), rows.pool)) {
    size_t next = 0;
    run_in_turn(scratch, [&] { return next++; }, rows.totals);
  } else if (scratch.groups.size() >= kLeastGroupsPerThread * rows.pool->threads()) {
    run_side_by_side(scratch, rows);
  } else {
    run_in_stages(scratch, rows);
  }
}

}  // namespace

void run_shared_expert(const Expert& expert, size_t first, const ExpertRows& rows) {
  ExpertScratch& scratch = thread_scratch();
  scratch.visits.resize(rows.count);
  for (uint32_t row = 0; row < rows.count; ++row)
    scratch.visits[row] = {static_cast<uint32_t>(first + row), 1 << kWeightBits};
  scratch.groups.assign(1, {expert, 0, static_cast<uint32_t>(rows.count)});
  run_groups(scratch, rows);
}

void run_routed_experts(const ExpertWeights& weights, const Rows<Choice>& choices, const ExpertRows& rows) {
  ExpertScratch& scratch = thread_scratch();
  const auto for_each_held = [&](const auto& body) {
    for (uint32_t row = 0; row < rows.count; ++row) {
      for (const Choice& choice : std::span(choices[row], choices.width())) {
        if (weights.holds(choice.expert))
          body(row, choice, scratch.starts[choice.expert - weights.first_expert()]);
      }
    }
  };

  // A counting sort by expert, with experts in the order in which they first appear.
  scratch.starts.assign(weights.count(), 0);
  scratch.groups.clear();
  for_each_held([&](uint32_t, const Choice& choice, uint32_t& visits) {
    if (visits++ == 0) scratch.groups.push_back({weights.expert(choice.expert), choice.expert, 0});
  });
  uint32_t total = 0;
  for (Group& group : scratch.groups) {
    group.count = std::exchange(scratch.starts[group.first - weights.first_expert()], total);
    group.first = total;
    total += group.count;
  }
  scratch.visits.resize(total);
  for_each_held([&](uint32_t row, const Choice& choice, uint32_t& next) {
    scratch.visits[next++] = {row, choice.weight};
  });
  run_groups(scratch, rows);
}

}  // namespace moehub
