#include "admin/measured_plan.h"

#include <algorithm>
#include <cstring>

#include <fmt/format.h>

#include "kernels/pages.h"
#include "kernels/parallel_kernels.h"
#include "kernels/rows.h"
#include "plan/cost_model.h"
#include "plan/planner.h"

namespace moehub {
namespace {

// The cost model is not sharper than this.
constexpr double kClearGain = 1.1;

template <typename T>
T median(std::vector<T> values) {
  const auto middle = values.begin() + values.size() / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// The usual time of a product with `rows` rows, over `length` or a few products.
double product_us(const Kernels& kernel, const PackedMatrix& matrix, size_t rows, Micros length,
                  ThreadPool& pool) {
  constexpr size_t kLeastProducts = 7;
  QuantizedRows inputs;
  inputs.reshape(rows, matrix.inputs);
  Rows<int32_t> outputs;
  outputs.reshape(rows, matrix.outputs);
  const Product product{matrix, inputs.data(), rows, outputs[0], outputs.width()};
  const SystemClock clock;
  std::vector<Micros> times;
  for (const Micros end = clock.now() + length; times.size() < kLeastProducts || clock.now() < end;) {
    const Micros started = clock.now();
    multiply_all(kernel, {&product, 1}, &pool);
    times.push_back(std::max<Micros>(clock.now() - started, 1));
  }
  return median(std::move(times));
}

// With large experts a worker's speed is its rate of reading, and the planner then gives every span an equal
// share of the quick and the slow ones.
std::vector<std::string> settings_from(const ClusterConfig& config, const ModelConfig& model,
                                       const std::map<NodeId, WorkerRates>& workers) {
  const bool sets_speeds = has_large_experts(model);
  const auto usual = [&](const auto& value_of) {
    std::vector<int64_t> values;
    values.reserve(workers.size());
    for (const auto& [id, rates] : workers) values.push_back(value_of(id, rates));
    return median(std::move(values));
  };
  const auto usual_core = [&](uint32_t CoreRates::* rate) {
    return std::max<int64_t>(1, usual([&](NodeId id, const WorkerRates& it) {
                               return int64_t{it.cores.*rate} * 100 /
                                      (sets_speeds ? 100 : config.find(id)->speed);
                             }));
  };
  const auto usual_link = [&](auto field) {
    return usual([&](NodeId, const WorkerRates& it) { return it.links.*field; });
  };
  const int64_t reading = usual_core(&CoreRates::bytes_per_us);
  std::vector<std::string> settings{
      fmt::format("core_bytes_per_us={}", reading),
      fmt::format("core_multiply_adds_per_us={}", usual_core(&CoreRates::multiply_adds_per_us)),
      fmt::format("network_round_trip_us={}", usual_link(&LinkRates::round_trip_us)),
      fmt::format("network_spread_us={}", usual_link(&LinkRates::spread_us)),
      fmt::format("network_mbit_s={}", std::max<int64_t>(usual_link(&LinkRates::mbit_s), 1))};
  for (const NodeConfig& node : config.nodes) {
    const auto found = workers.find(node.id());
    if (!sets_speeds || found == workers.end()) continue;
    const int64_t speed = int64_t{found->second.cores.bytes_per_us} * 100 / reading;
    settings.push_back(fmt::format("{}.speed={}", node.name, std::clamp<int64_t>(speed, 10, 1000)));
  }
  return settings;
}

}  // namespace

CoreRates measure_cores(const NodeConfig& node, const ModelConfig& model) {
  constexpr uint32_t kInputs = 2560;
  constexpr uint32_t kManyRows = 96;
  const auto outputs_in = [](uint64_t bytes) {
    return static_cast<uint32_t>(round_up(bytes / kInputs + 1, PackedMatrix::kPanelOutputs));
  };
  // Far larger than the processor's caches.
  const uint32_t outputs = outputs_in(std::min<uint64_t>(node.memory / 4, 1 << 30));
  const MatrixForm form = matrix_form(model.arithmetic);
  const Pages weights = allocate_huge_pages(PackedMatrix::bytes_for(outputs, kInputs, form));
  const PackedMatrix all{weights.get(), outputs, kInputs, form};
  std::memset(weights.get(), 1, all.bytes());
  const PackedMatrix some = all.slice(0, outputs_in(uint64_t{node.threads} << 22));
  ThreadPool pool(node.threads);
  const Kernels& kernel = kernels(model.arithmetic);
  // The reading decides where large experts go, and on shared hosts it wanders from moment to moment.
  const double reading_us = product_us(kernel, all, 1, has_large_experts(model) ? 2 * kSecond : 0, pool);
  const double arithmetic_us = product_us(kernel, some, kManyRows, 0, pool);
  return {static_cast<uint32_t>(all.bytes() / reading_us / node.threads),
          static_cast<uint32_t>(kManyRows * some.bytes() / arithmetic_us / node.threads)};
}

Finding judge_cut(const ClusterConfig& config, const ModelConfig& model,
                  const std::map<NodeId, WorkerRates>& workers, const std::string& cluster_file,
                  const std::string& key_prefix) {
  std::vector<std::string> measured = settings_from(config, model, workers);
  ClusterConfig present = config;
  const Result<> applied = apply_overrides(present, measured);
  ClusterConfig best = present;
  best.cut = {};
  best.settings.hub_lanes = 0;
  if (const auto planned = applied.and_then([&] { return settle_layout(best, model); }); !planned)
    return {Finding::Level::kWarning, "layout", planned.error().message};

  const double gain = planned_gain(present, best, model);
  if (gain < kClearGain)
    return {Finding::Level::kOk, "layout", "no other is clearly faster on these machines"};
  measured.push_back(fmt::format("{}layout={}", key_prefix, layout_name(best.cut.kind)));
  measured.push_back(fmt::format("{}spans={}", key_prefix, best.cut.spans));
  measured.push_back(fmt::format("{}shards_per_layer={}", key_prefix, best.cut.shards_per_layer));
  measured.push_back(fmt::format("{}hub_lanes={}", key_prefix, best.settings.hub_lanes));
  return {
      Finding::Level::kWarning, "layout",
      fmt::format("another should be {:.1f} times as fast on these machines. While no node runs, change the "
                  "file once and give it to every host: moehub plan --config {} --write --set {}",
                  gain, cluster_file, fmt::join(measured, " --set "))};
}

}  // namespace moehub
