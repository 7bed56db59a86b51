#include "admin/measured_plan.h"

#include <algorithm>
#include <cstring>

#include <fmt/format.h>

#include "kernels/pages.h"
#include "kernels/parallel_kernels.h"
#include "kernels/rows.h"
#include "plan/planner.h"

namespace moehub {
namespace {

// The cost model is not sharper than this, and workers measure differently.
constexpr double kClearGain = 1.1;

// The median of a few products of `rows` rows with `outputs` rows of weights.
double product_us(const Kernels& kernel, const PackedMatrix& matrix, size_t rows, ThreadPool& pool) {
  QuantizedRows inputs;
  inputs.reshape(rows, matrix.inputs);
  Rows<int32_t> outputs;
  outputs.reshape(rows, matrix.outputs);
  const Product product{matrix, inputs.data(), rows, outputs[0], outputs.width()};
  const SystemClock clock;
  std::array<Micros, 7> times{};
  for (Micros& time : times) {
    const Micros started = clock.now();
    multiply_all(kernel, {&product, 1}, &pool);
    time = std::max<Micros>(clock.now() - started, 1);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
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
  const Pages weights = allocate_huge_pages(PackedMatrix::bytes_for(outputs, kInputs));
  const PackedMatrix all{weights.get(), outputs, kInputs};
  std::memset(weights.get(), 1, all.bytes());
  const PackedMatrix some = all.slice(0, outputs_in(uint64_t{node.threads} << 22));
  ThreadPool pool(node.threads);
  const Kernels& kernel = kernels(model.arithmetic);
  return {all.bytes() / product_us(kernel, all, 1, pool) / node.threads,
          1.0 * kManyRows * some.bytes() / product_us(kernel, some, kManyRows, pool) / node.threads};
}

Finding judge_cut(const ClusterConfig& config, const ModelConfig& model, const NodeConfig& worker,
                  const CoreRates& cores, const LinkRates& links) {
  const auto at_usual_speed = [&](double rate) { return std::max(1.0, rate * 100 / worker.speed); };
  std::vector<std::string> measured{
      fmt::format("core_bytes_per_us={:.0f}", at_usual_speed(cores.bytes_per_us)),
      fmt::format("core_multiply_adds_per_us={:.0f}", at_usual_speed(cores.multiply_adds_per_us)),
      fmt::format("network_round_trip_us={}", links.round_trip_us),
      fmt::format("network_spread_us={}", links.spread_us),
      fmt::format("network_mbit_s={}", std::max(links.mbit_s, 1U))};
  ClusterConfig present = config;
  const Result<> applied = apply_overrides(present, measured);
  ClusterConfig best = present;
  best.cut = {};
  best.settings.hub_lanes = 0;
  if (const auto planned = applied.and_then([&] { return settle_layout(best, model); }); !planned)
    return {Finding::Level::kWarning, "layout", planned.error().message};

  const double gain = planned_token_us(present, model) / planned_token_us(best, model);
  if (gain < kClearGain)
    return {Finding::Level::kOk, "layout", "no other is clearly faster on these machines"};
  measured.push_back(fmt::format("layout={}", layout_name(best.cut.kind)));
  measured.push_back(fmt::format("spans={}", best.cut.spans));
  measured.push_back(fmt::format("shards_per_layer={}", best.cut.shards_per_layer));
  measured.push_back(fmt::format("hub_lanes={}", best.settings.hub_lanes));
  return {
      Finding::Level::kWarning, "layout",
      fmt::format("another should be {:.1f} times as fast on these machines. While no node runs, change the "
                  "file once and give it to every host: moehub plan --config cluster.toml --write --set {}",
                  gain, fmt::join(measured, " --set "))};
}

}  // namespace moehub
