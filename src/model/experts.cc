#include "model/experts.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/wiping.h"
#include "kernels/packed_outputs.h"
#include "kernels/parallel_kernels.h"

namespace moehub {
namespace {

// Consecutive visits to the same expert.
struct Group {
  Expert expert;
  uint32_t first;
  uint32_t count;
};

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
  std::vector<ScheduledProduct> products;
  Rows<int32_t> gated;
  Rows<int32_t> outputs;
  // In version 4 a team packs the outputs instead.
  Rows<uint8_t> packed_outputs;
  std::vector<uint8_t*> packed_rows;  // by visit
  std::vector<uint32_t> summed_rows;
  QuantizedRows activations;
};

void plan_shared(const Expert& expert, const ExpertRows& rows, ExpertScratch& scratch) {
  scratch.experts.push_back(expert.gate_up.data);
  scratch.visits.resize(rows.count);
  for (uint32_t row = 0; row < rows.count; ++row) scratch.visits[row] = {row, 0, 1 << kWeightBits};
}

// A counting sort by expert, after the visits that are planned already.
void plan_routed(const ExpertWeights& weights, const ExpertRows& rows, ExpertScratch& scratch) {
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
    for (const Choice& choice : rows.choices_of(row)) {
      if (const uint32_t index = choice.expert - first; index < held)
        scratch.visits[scratch.starts[index]++] = {row, scratch.ordinals[index], choice.weight};
    }
  }
}

// Some experts' visits, planned in the chain's scratch.
class Visits {
 public:
  Visits(Chain& chain, const Expert* shared, ExpertShards shards, const ExpertRows& rows)
      : chain_(chain),
        kernel_(kernels(rows.config.arithmetic)),
        rows_(rows),
        like_(shared ? *shared : shards[0]->expert(shards[0]->first_expert())),
        plan_(chain.scratch<ExpertScratch>()) {
    plan_.experts.clear();
    plan_.visits.clear();
    if (shared) plan_shared(*shared, rows, plan_);
    for (const ExpertWeights* shard : shards) plan_routed(*shard, rows, plan_);
  }

  bool pay_to_share() const {
    const size_t experts = plan_.experts.size();
    return !plan_.visits.empty() && !are_small() &&
           pays_to_share(3 * like_.down.bytes() * experts, plan_.visits.size() / experts, chain_.pool());
  }

  // Into the totals, at once.
  void add_alone() {
    chain_.finish();
    if (plan_.visits.empty()) return;
    if (are_small())
      return kernel_.run_small_experts(
          {like_.gate_up.inputs, plan_.experts, plan_.visits, rows_.inputs, rows_.totals});
    group();
    run_in_turn();
  }

  // Only if there is one expert, which all rows visit with the whole weight.
  void share_onto_totals() { share(rows_.totals, {Delivery::kAdded}); }

  // Gives each output a place of its own, for share_outputs().
  void place_outputs() {
    const size_t count = plan_.visits.size();
    plan_.last_visits.assign(rows_.count, kNoVisit);
    plan_.earlier_visits.resize(count);
    for (uint32_t i = 0; i < count; ++i)
      plan_.earlier_visits[i] = std::exchange(plan_.last_visits[plan_.visits[i].row], i);
    if (!rows_.config.is_whole_row()) return plan_.outputs.reshape(count, like_.down.outputs);
    plan_.packed_outputs.reshape(count, round_up(hidden_bytes(rows_.config), 2 * kCacheLine));
    plan_.packed_rows.resize(count);
    for (uint32_t i = 0; i < count; ++i) plan_.packed_rows[i] = plan_.packed_outputs[i];
  }
  // If the row has just one output, and that is packed, it goes straight to `place`.
  bool redirect_only_output(size_t row, uint8_t* place) {
    const uint32_t visit = plan_.last_visits[row];
    if (!rows_.config.is_whole_row() || visit == kNoVisit || plan_.earlier_visits[visit] != kNoVisit)
      return false;
    plan_.packed_rows[visit] = place;
    return true;
  }

  // Returns a function that later steps call with a row and a total, to add that row's weighted outputs.
  auto share_outputs() {
    const bool packs = rows_.config.is_whole_row();
    packs ? share(nullptr, {Delivery::kPacked}) : share(plan_.outputs[0], {});
    return [&plan = plan_, &kernel = kernel_, packs, width = like_.down.outputs](size_t row, int32_t* total) {
      for (uint32_t i = plan.last_visits[row]; i != kNoVisit; i = plan.earlier_visits[i]) {
        const int32_t weight = plan.visits[i].weight;
        packs ? add_packed_output(plan.packed_rows[i], weight, width, total)
              : kernel.add_weighted(plan.outputs[i], weight, width, total);
      }
    };
  }
  size_t output_values_in_a_row() const { return plan_.visits.size() * like_.down.outputs / rows_.count; }

 private:
  static constexpr uint32_t kNoVisit = UINT32_MAX;

  bool are_small() const { return SmallExperts::suits(like_.gate_up.inputs, like_.down.inputs); }
  void group();
  void run_in_turn();
  void share(int32_t* outputs, Delivery delivery);

  Chain& chain_;
  const Kernels& kernel_;
  const ExpertRows& rows_;
  Expert like_;
  ExpertScratch& plan_;
};

void Visits::group() {
  plan_.groups.clear();
  plan_.inputs.resize(plan_.visits.size());
  for (uint32_t i = 0; i < plan_.visits.size(); ++i) {
    const Visit& visit = plan_.visits[i];
    if (visit.expert == plan_.groups.size())
      plan_.groups.push_back({like_.at(plan_.experts[visit.expert]), i, 0});
    ++plan_.groups.back().count;
    plan_.inputs[i] = rows_.inputs[visit.row];
  }
}

// One expert after another, so that all of its arithmetic overlaps with fetching the next.
void Visits::run_in_turn() {
  Rows<int32_t>& outputs = plan_.outputs;
  QuantizedRows& activations = plan_.activations;
  // Reads run at most a matrix ahead, so a small one fetches the next expert's.
  const bool small = like_.down.bytes() < kPrefetchBytes;
  for (size_t index = 0; index < plan_.groups.size(); ++index) {
    const auto& [expert, first, count] = plan_.groups[index];
    const Expert& next = plan_.groups[std::min(index + 1, plan_.groups.size() - 1)].expert;
    outputs.reshape(count, std::max(expert.gate_up.outputs, expert.down.outputs));
    activations.reshape(count, expert.down.inputs, rows_.inputs->outliers);
    kernel_.multiply({expert.gate_up, &plan_.inputs[first], count, outputs[0], outputs.width()},
                     small ? next.gate_up.data : expert.down.data);
    kernel_.swiglu(outputs.view(0, count), expert.down.inputs, gates_in_a_run(expert.gate_up.outputs),
                   rows_.config.gating, outputs[0], outputs.width());
    kernel_.quantize_gated(outputs.view(0, count), expert.down.inputs, activations.data());
    kernel_.multiply(
        {expert.down, activations.data(), count, outputs[0], outputs.width(), OutputKind::kExpert},
        small ? next.down.data : next.gate_up.data);
    for (size_t i = 0; i < count; ++i) {
      const Visit& visit = plan_.visits[first + i];
      kernel_.add_weighted(outputs[i], visit.weight, rows_.config.hidden, rows_.total_of(visit.row));
    }
  }
}

// Every expert's first matrix with its SwiGLU, then the quantizing, then every second matrix. Each expert has
// gates of its own, so a thread that is early goes on with those that are ready.
void Visits::share(int32_t* outputs, Delivery delivery) {
  group();
  const uint32_t width = like_.down.inputs;
  Rows<int32_t>& gated = plan_.gated;
  gated.reshape(plan_.visits.size(), width);
  plan_.activations.reshape(plan_.visits.size(), width, rows_.inputs->outliers);
  Gate* const inputs_are_ready = chain_.begin_stages();
  Schedule& schedule = chain_.schedule();
  plan_.products.clear();
  for (const auto& [expert, first, count] : plan_.groups) {
    plan_.products.push_back({{expert.gate_up, &plan_.inputs[first], count, gated[first], width},
                              inputs_are_ready,
                              schedule.add_gate(),
                              {Delivery::kGated, &rows_.config.gating}});
  }
  add_product_stage(chain_, kernel_, plan_.products);

  Gate* const done = schedule.add_gate();
  for (size_t i = 0; i < plan_.groups.size(); ++i) {
    const auto& [expert, first, count] = plan_.groups[i];
    const size_t tasks = chain_.tasks_for_rows(count, width);
    const QuantizedRow* const activations = &plan_.activations[first];
    Gate* const activated = schedule.add_gate();
    schedule.add({tasks, 8 * count / tasks, plan_.products[i].opens, activated},
                 [quantize = kernel_.quantize_gated, in = gated.view(first, count), width, tasks,
                  activations](size_t task) {
                   const size_t row = in.count * task / tasks;
                   const RowsView some{in[row], in.count * (task + 1) / tasks - row, in.stride};
                   quantize(some, width, activations + row);
                 });
    const size_t stride = expert.down.outputs;
    if (delivery.form == Delivery::kPacked) delivery.packed_rows = &plan_.packed_rows[first];
    plan_.products[i] = {{expert.down, activations, count, outputs ? outputs + first * stride : nullptr,
                          stride, OutputKind::kExpert},
                         activated,
                         done,
                         delivery};
  }
  chain_.end_stage();
  add_product_stage(chain_, kernel_, plan_.products);
  chain_.end_stages(done);
}

}  // namespace

void run_experts(Chain& chain, const Expert* shared, const ExpertWeights* routed, const ExpertRows& rows) {
  if (!shared && !routed) return;
  Visits visits(chain, shared, {&routed, routed ? 1U : 0U}, rows);
  if (!visits.pay_to_share()) return visits.add_alone();
  if (!routed) return visits.share_onto_totals();
  visits.place_outputs();
  const auto add = visits.share_outputs();
  chain.each_row(rows.count, visits.output_values_in_a_row(), [rows, add](size_t first, size_t end) {
    for (size_t row = first; row < end; ++row) add(row, rows.total_of(row));
  });
}

void sum_experts(Chain& chain, ExpertShards shards, const ExpertRows& rows, const size_t* starts,
                 uint8_t* partials) {
  const auto store = [&config = rows.config, starts, partials](size_t row, const int32_t* total) {
    store_partial(config, total, {partials + starts[row], partials + starts[row + 1]});
  };
  const uint32_t width = rows.config.hidden;
  Visits visits(chain, nullptr, shards, rows);
  if (!visits.pay_to_share()) {
    std::fill_n(rows.totals, rows.count * width, 0);
    visits.add_alone();
    for (size_t row = 0; row < rows.count; ++row) store(row, rows.total_of(row));
    return;
  }
  visits.place_outputs();
  std::vector<uint32_t>& summed = chain.scratch<ExpertScratch>().summed_rows;
  summed.clear();
  for (uint32_t row = 0; row < rows.count; ++row) {
    const bool is_sum = starts[row + 1] - starts[row] == partial_bytes(rows.config);
    if (is_sum || !visits.redirect_only_output(row, partials + starts[row])) summed.push_back(row);
  }
  const auto add = visits.share_outputs();
  if (summed.empty()) return;
  chain.each_row(summed.size(), 2 * width, [=, summed = summed.data()](size_t first, size_t end) {
    // Unlike the rows' totals, it stays in the processor's cache.
    thread_local ThreadScratch<Rows<int32_t>> total;
    total.reshape(1, width);
    for (const uint32_t row : std::span(summed + first, summed + end)) {
      std::fill_n(total[0], width, 0);
      add(row, total[0]);
      store(row, total[0]);
    }
  });
}

}  // namespace moehub
