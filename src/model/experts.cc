#include "model/experts.h"

#include <algorithm>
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
  multiply_groups(&Expert::gate_up, scratch.inputs.data(), scratch, rows.pool);
  for (size_t i = 0; i < count; ++i) kernel.swiglu(scratch.outputs[i], down.inputs, scratch.activations[i]);
  multiply_groups(&Expert::down, scratch.activations.data(), scratch, rows.pool);
  for (size_t i = 0; i < count; ++i) {
    const Visit& visit = scratch.visits[i];
    kernel.add_weighted(scratch.outputs[i], visit.weight, down.outputs, rows.totals[visit.row]);
  }
}

// One expert after another, so that all of its arithmetic overlaps with fetching the next.
void run_in_turn(ExpertScratch& scratch, const ExpertRows& rows) {
  const Kernels& kernel = kernels();
  Rows<int32_t>& outputs = scratch.outputs;
  for (size_t index = 0; index < scratch.groups.size(); ++index) {
    const auto& [expert, first, count] = scratch.groups[index];
    const Expert& next = scratch.groups[std::min(index + 1, scratch.groups.size() - 1)].expert;
    outputs.reshape(count, std::max(expert.gate_up.outputs, expert.down.outputs));
    kernel.multiply({expert.gate_up, &scratch.inputs[first], count, outputs[0], outputs.width()},
                    next.gate_up.data);
    for (size_t i = 0; i < count; ++i) kernel.swiglu(outputs[i], expert.down.inputs, scratch.activations[i]);
    kernel.multiply({expert.down, scratch.activations.data(), count, outputs[0], outputs.width()},
                    next.down.data);
    for (size_t i = 0; i < count; ++i) {
      const Visit& visit = scratch.visits[first + i];
      kernel.add_weighted(outputs[i], visit.weight, expert.down.outputs, rows.totals[visit.row]);
    }
  }
}

void run_groups(ExpertScratch& scratch, const ExpertRows& rows) {
  const size_t count = scratch.visits.size();
  if (count == 0) return;
  const PackedMatrix& down = scratch.groups[0].expert.down;
  scratch.inputs.resize(count);
  for (size_t i = 0; i < count; ++i) scratch.inputs[i] = rows.inputs[scratch.visits[i].row];
  scratch.activations.reshape(count, down.inputs);
  if (pays_to_share(down.bytes() * scratch.groups.size(), count / scratch.groups.size(), rows.pool)) {
    run_in_stages(scratch, rows);
  } else {
    run_in_turn(scratch, rows);
  }
}

}  // namespace

void run_shared_expert(const Expert& expert, const ExpertRows& rows) {
  ExpertScratch& scratch = thread_scratch();
  scratch.visits.resize(rows.count);
  for (uint32_t row = 0; row < rows.count; ++row) scratch.visits[row] = {row, 1 << kWeightBits};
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
