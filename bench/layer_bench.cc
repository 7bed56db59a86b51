// Times one worker's share of a layer of the real job, on teams of several sizes.

#include <numeric>
#include <random>
#include <thread>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/quantile.h"
#include "kernel_limits.h"
#include "kernels/put_off.h"
#include "kernels/topology.h"
#include "model/batch.h"
#include "model/presets.h"
#include "model/synthetic.h"

namespace moehub {
namespace {

using std::chrono::microseconds;

struct Options {
  std::string preset = "full";
  uint32_t expert_bits = 8;
  std::vector<size_t> threads{1, 8, 15, 30};
  uint32_t layers = 8;
  uint32_t streams = 27;
  uint32_t prompt_rows = 13;
  uint32_t context = 2000;
  uint32_t experts = 9;
  uint32_t visits = 160;
  uint32_t wire_us = 150;
  double put_off = 0;
  double seconds = 2;
};

enum Stage : uint8_t { kAttention, kShared, kRouted, kCombine, kStages };

class Share {
 public:
  Share(const ModelConfig& config, const Options& options) : config_(config), options_(options) {
    const SyntheticWeights source(config);
    const HeadWeights head = HeadWeights::load(source).value();
    for (uint32_t layer = 0; layer < config.layers; ++layer) {
      layers_.push_back(LayerWeights::load(source, layer).value());
      experts_.push_back(ExpertWeights::load(source, layer, 0, options.experts, options.experts).value());
    }
    hidden_.resize(rows() * hidden_bytes(config));
    for (Token token = 0; token < rows(); ++token) head.embed(token, &hidden_[token * hidden_bytes(config)]);
    for (uint32_t stream = 0; stream <= options.streams; ++stream) {
      SpanCache& cache =
          caches_.emplace_back(config, 0, config.layers, options.context + options.prompt_rows + 1);
      MOEHUB_CHECK(cache.import_rows(0, options.context, true,
                                     seal(Bytes(options.context * cache.row_bytes(true), 1))));
    }
  }

  void report(size_t threads) {
    const Limits limits = measure_limits(active_isa(), threads);
    ThreadPool pool(threads);
    Batch batch(config_, &pool);
    ExpertBatch served(config_, &pool, {config_, true});
    run_pass(batch, served);
    const double unshared = unshared_multiply_adds(pool);
    const std::jthread host =
        options_.put_off > 0 ? put_off_at_random(pool, options_.put_off, microseconds(3000)) : std::jthread();
    stage_seconds_ = {};
    layer_seconds_.clear();
    for (double spent = 0; spent < options_.seconds;)
      spent += seconds_taken([&] { run_pass(batch, served); });

    const double to_mean_ms = 1e3 / layer_seconds_.size();
    const double mean = std::reduce(stage_seconds_.begin(), stage_seconds_.end()) * to_mean_ms;
    fmt::print("| {} |", threads);
    for (const double seconds : stage_seconds_) fmt::print(" {:.3f} |", seconds * to_mean_ms);
    fmt::print(
        " {:.3f} | {:.2f} | {:.0f}% of {:.0f} G/s | {:.0f}% of {:.0f} G/s | {:.0f}% of {:.0f} GB/s |\n", mean,
        1e3 * quantile(layer_seconds_, 0.99), 1e5 * multiply_adds() / unshared / mean, unshared / 1e9,
        1e5 * multiply_adds() / limits.multiply_adds / mean, limits.multiply_adds / 1e9,
        1e5 * bytes() / limits.bytes / mean, limits.bytes / 1e9);
  }

 private:
  size_t rows() const { return options_.streams + options_.prompt_rows; }
  double mean_of_layers(const auto& amount) const {
    double sum = 0;
    for (uint32_t layer = 0; layer < config_.layers; ++layer) sum += amount(LayerShape(config_, layer));
    return sum / config_.layers;
  }
  double multiply_adds() const {
    const double attention = mean_of_layers(
        [&](const LayerShape& layer) { return layer.weights() + layer.multiply_adds(options_.context); });
    return rows() * (attention + 1.0 * config_.experts * config_.hidden) +
           1.0 * (rows() + options_.visits) * config_.expert_weights();
  }
  double bytes() const {
    return 1.0 * LayerWeights::bytes_for(config_, 0, config_.layers) / config_.layers +
           ExpertWeights::bytes_for(config_, options_.experts) +
           caches_.size() *
               mean_of_layers([&](const LayerShape& layer) { return layer.bytes_read(options_.context); });
  }

  // A second, if each thread takes whole experts' products with the mean rows, and never waits for another.
  double unshared_multiply_adds(ThreadPool& pool) const {
    const Kernels& kernel = kernels(config_.arithmetic);
    const size_t count = (options_.visits + rows()) / (options_.experts + 1) + 1;
    std::vector<double> rates(pool.threads());
    std::atomic<size_t> next = 0;
    pool.run(rates.size(), [&](size_t thread) {
      QuantizedRows inputs;
      Rows<int32_t> values;
      inputs.reshape(count, config_.hidden, config_.expert_outliers);
      values.reshape(count, std::max(config_.hidden, 2 * config_.expert_width));
      for (size_t row = 0; row < count; ++row)
        kernel.expand(&hidden_[row % rows() * hidden_bytes(config_)], config_.hidden, values[row]);
      kernel.quantize_attended(values.view(0, count), config_.hidden, inputs.data());
      double seconds = 0;
      while (seconds < options_.seconds / 4) {
        const size_t index = next++;
        const PackedMatrix matrix =
            experts_[index / options_.experts % experts_.size()].expert(index % options_.experts).gate_up;
        const Product product{matrix, inputs.data(), count, values[0], values.width()};
        seconds += seconds_taken([&] { kernel.multiply(product, matrix.data); });
        rates[thread] += 1.0 * count * matrix.inputs * matrix.outputs;
      }
      rates[thread] /= seconds;
    });
    return std::reduce(rates.begin(), rates.end());
  }

  // Every pass has the same rows, so every pass on every team must give the same bits.
  void run_pass(Batch& batch, ExpertBatch& served) {
    batch.clear();
    for (uint32_t stream = 0; stream <= options_.streams; ++stream) {
      batch.add_rows(&caches_[stream], options_.context, stream < options_.streams ? 1 : options_.prompt_rows,
                     hidden_.data() + stream * hidden_bytes(config_));
    }
    for (uint32_t layer = 0; layer < config_.layers; ++layer) run_layer(layer, batch, served);
    const uint64_t checksum = hidden_checksum({batch.hidden(0).data(), hidden_.size()});
    MOEHUB_CHECK(std::exchange(checksum_, checksum).value_or(checksum) == checksum);
  }

  // Each expert has a visit, and the busiest about three times the mean.
  std::vector<Choice> uneven_visits(uint32_t layer) const {
    std::mt19937 random(layer);
    std::vector<double> heat(options_.experts);
    for (double& it : heat) it = std::lognormal_distribution(0.0, 0.8)(random);
    std::discrete_distribution<uint16_t> draw(heat.begin(), heat.end());
    std::vector<Choice> visits(options_.visits);
    for (size_t i = 0; i < visits.size(); ++i)
      visits[i] = {i < heat.size() ? static_cast<uint16_t>(i) : draw(random), 1 << 10};
    return visits;
  }

  void run_layer(uint32_t layer, Batch& batch, ExpertBatch& served) {
    const auto time = [&, &total = layer_seconds_.emplace_back()](Stage stage, const auto& work) {
      const double seconds = seconds_taken(work);
      stage_seconds_[stage] += seconds;
      total += seconds;
    };
    const std::vector<Choice> visits = uneven_visits(layer);
    std::vector<Partial> partials;
    time(kAttention, [&] {
      layer > 0 ? batch.finish_and_attend(layers_[layer]) : batch.attend_and_route(layers_[layer]);
    });
    time(kShared, [&] { batch.add_shared_expert(layers_[layer]); });
    time(kRouted, [&] {
      served.clear();
      for (size_t i = 0; i < visits.size(); ++i)
        served.add_row(batch.expert_input(i % rows()), {&visits[i], 1});
      served.run(experts_[layer]);
    });
    const auto arrival = std::chrono::steady_clock::now() + microseconds(options_.wire_us);
    while (std::chrono::steady_clock::now() < arrival) {
    }
    time(kCombine, [&] {
      for (size_t first = 0; first < visits.size(); first += rows()) {
        partials.clear();
        for (uint32_t row = 0; row < std::min(rows(), visits.size() - first); ++row)
          partials.push_back({row, served.partial(first + row), visits[first + row].weight});
        batch.add_partials(partials);
      }
      if (layer + 1 == config_.layers) batch.finish_layer();
    });
  }

  ModelConfig config_;
  Options options_;
  std::vector<LayerWeights> layers_;
  std::vector<ExpertWeights> experts_;
  std::vector<SpanCache> caches_;  // the prompt's is the last
  Bytes hidden_;
  std::optional<uint64_t> checksum_;
  std::array<double, kStages> stage_seconds_{};
  std::vector<double> layer_seconds_;
};

void run(const Options& options) {
  ModelConfig config = find_preset(options.preset).value();
  if (options.expert_bits == 4) config = with_four_bit_experts(config).value();
  config.layers = options.layers;
  config.dense_layers = 0;
  // Weights are placed once, so only for the largest team.
  place_on_this_machine(std::ranges::max(options.threads));
  Share share(config, options);
  fmt::print("{} with {}-bit experts on {}, ms a layer\n\n", config.name, options.expert_bits,
             isa_name(active_isa()));
  fmt::print(
      "| Threads | Attention | Shared | Routed | Combine | All | p99 | Unshared products | Multiplying | "
      "Memory |\n");
  fmt::print("|-|-|-|-|-|-|-|-|-|-|\n");
  for (const size_t threads : options.threads) share.report(threads);
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) try {
  moehub::Options options;
  CLI::App app("Times a worker's share of a layer. MOEHUB_ISA chooses the instruction set.");
  app.option_defaults()->always_capture_default();
  app.add_option("--preset", options.preset)->check(CLI::IsMember(moehub::preset_names()));
  app.add_option("--expert-bits", options.expert_bits)->check(CLI::IsMember({4, 8}));
  app.add_option("--threads", options.threads, "A line for each")->check(CLI::Range(1, 256));
  app.add_option("--layers", options.layers, "Enough to overflow the processor's caches")
      ->check(CLI::Range(1, 48));
  app.add_option("--streams", options.streams, "Decoding rows")->check(CLI::Range(1, 256));
  app.add_option("--prompt-rows", options.prompt_rows)->check(CLI::Range(0, 128));
  app.add_option("--context", options.context)->check(CLI::Range(1, 32000));
  app.add_option("--experts", options.experts, "Routed experts that it owns")->check(CLI::Range(1, 16));
  app.add_option("--visits", options.visits, "Rows that come to them")->check(CLI::Range(1, 4096));
  app.add_option("--wire-us", options.wire_us, "The untimed wait for other owners' sums");
  app.add_option("--put-off", options.put_off,
                 "The share of the time for which each thread is stopped, 3 ms at a time")
      ->check(CLI::Range(0.0, 0.5));
  app.add_option("--seconds", options.seconds, "For each line")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  moehub::run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
