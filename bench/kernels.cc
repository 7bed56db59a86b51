// Times the batched path on one core against that core's measured limits. journal/kernels.md has results.

#include <deque>
#include <random>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "base/check.h"
#include "kernel_limits.h"
#include "model/layers.h"
#include "model/presets.h"
#include "model/reference.h"
#include "model/self_test.h"
#include "model/synthetic.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

constexpr Sampling kUsual{.seed = 1, .temperature = 52429, .top_p = 62259};

struct Options {
  std::vector<std::string> presets{"fernhollow", "medium", "full"};
  std::vector<uint32_t> decode_rows{1, 4, 8, 32, 128};
  std::vector<uint32_t> prompt_rows{32, 128};
  uint32_t layers = 0;
  uint32_t streams = 400;
  uint32_t context = 2000;
  uint32_t threads = 1;
  double seconds = 0.5;
  bool with_reference = false;
};

// What some batches had to do at the very least.
struct Work {
  double rows = 0;
  double multiply_adds = 0;
  double bytes = 0;
};

class Rig {
 public:
  Rig(const ModelConfig& config, const Options& options, const Limits& limits)
      : options_(options),
        limits_(limits),
        source_(config),
        model_(WholeModel::load(source_).value()),
        pool_(options.threads),
        batch_(config, &pool_) {
    // Every stream gets a copy of one real history, in memory of its own.
    const uint32_t capacity = options.context + ring_slack(config);
    caches_.emplace_back(config, 0, config.layers, capacity);
    for (uint32_t first = 0; first + kPiece <= capacity; first += kPiece) {
      batch_.clear();
      add_random_rows(caches_[0], first, kPiece);
      model_.run_layers(batch_);
    }
    while (caches_.size() < options.streams) {
      caches_.emplace_back(config, 0, config.layers, capacity).copy_from(caches_[0], capacity);
    }
  }

  void time_decoding(uint32_t rows) {
    time_layers(fmt::format("decode, {} rows", rows), [&](Work& work) {
      for (uint32_t row = 0; row < rows; ++row) add_step(options_.context, 1, work);
    });
  }

  // Pieces from all along a prompt half as long as the context.
  void time_prompts(uint32_t rows) {
    time_layers(fmt::format("prompt, {} rows", rows),
                [&](Work& work) { add_step(random_() % (options_.context / 2), rows, work); });
  }

  void time_sampling_and_copying() {
    Sampler sampler;
    for (const size_t rows : {1, 8}) {
      std::vector<Sampler::Draw> draws(rows);
      for (uint32_t row = 0; row < rows; ++row)
        draws[row] = {batch_.hidden(row % batch_.rows()), kUsual, row};
      std::vector<Token> tokens(rows);
      report(fmt::format("head and sampling, {} rows", rows), rows,
             [&] { sampler.next_tokens(model_.head, draws, tokens); });
    }
    Bytes row;
    const SealedRows sealed = caches_[0].export_rows(0, 1, true, row);
    report("importing a cache row", 1, [&] {
      const uint32_t position = random_() % options_.context;
      MOEHUB_CHECK(next_cache().import_rows(position, position + 1, true, sealed));
    });
    report("making, copying into and freeing a cache", 1, [&] {
      SpanCache(config(), 0, config().layers, options_.context).copy_from(next_cache(), options_.context);
    });
  }

  void time_the_reference() {
    const ReferenceModel reference(source_);
    ReferenceStream stream(reference);
    while (stream.length() < options_.context) MOEHUB_CHECK(stream.feed(random_token()));
    report("the reference", 1, [&] { MOEHUB_CHECK(stream.feed(*stream.next_token(kUsual))); });
  }

 private:
  static constexpr uint32_t kPiece = 137;

  const ModelConfig& config() const { return model_.config; }
  Token random_token() { return random_() % config().vocabulary; }
  SpanCache& next_cache() { return caches_[turn_++ % caches_.size()]; }

  void add_random_rows(SpanCache& cache, uint32_t first, uint32_t count) {
    std::vector<Token> tokens(count);
    for (Token& token : tokens) token = random_token();
    model_.add_tokens(batch_, cache, first, tokens);
  }

  void add_step(uint32_t first, uint32_t count, Work& work) {
    add_random_rows(next_cache(), first, count);
    for (uint32_t layer = 0; layer < config().layers; ++layer) {
      const uint32_t reach = config().attends_to_all(layer) ? config().context_limit : config().window;
      work.multiply_adds +=
          2.0 * count * std::min(first + count / 2, reach) * config().query_heads * config().head_size;
      work.bytes += (std::min(first, reach) + count) * config().kv_heads * head_row_bytes(config());
    }
  }

  void count_weights(Work& work) const {
    std::vector<bool> chosen(config().experts);
    for (size_t row = 0; row < batch_.rows(); ++row) {
      for (const Choice& choice : batch_.choices(row)) chosen[choice.expert] = true;
    }
    work.bytes += dense_bytes_ + expert_bytes_ * std::count(chosen.begin(), chosen.end(), true);
    work.multiply_adds += batch_.rows() * (dense_bytes_ + expert_bytes_ * config().experts_per_token);
  }

  void time_layers(const std::string& name, const auto& fill_batch) {
    Work work;
    double seconds = 0;
    while (seconds < options_.seconds) {
      batch_.clear();
      fill_batch(work);
      work.rows += batch_.rows();
      for (uint32_t layer = 0; layer < config().layers; ++layer) {
        seconds += seconds_taken([&] { model_.run_layer(batch_, layer); });
        count_weights(work);
      }
    }
    fmt::print("| {} | {} | {:.1f} | {:.0f}% | {:.0f}% |\n", config().name, name, 1e6 * seconds / work.rows,
               100 * work.multiply_adds / seconds / limits_.multiply_adds,
               100 * work.bytes / seconds / limits_.bytes);
  }

  void report(const std::string& name, size_t rows, const auto& call) const {
    double seconds = 0;
    size_t calls = 0;
    for (; seconds < options_.seconds / 5; ++calls) seconds += seconds_taken(call);
    fmt::print("| {} | {} | {:.1f} | | |\n", config().name, name, 1e6 * seconds / calls / rows);
  }

  const Options& options_;
  Limits limits_;
  SyntheticWeights source_;
  WholeModel model_;
  ThreadPool pool_;
  Batch batch_;
  double dense_bytes_ = LayerWeights::bytes_for(config());
  double expert_bytes_ = ExpertWeights::bytes_for(config(), 1);
  std::deque<SpanCache> caches_;
  size_t turn_ = 0;
  std::mt19937 random_{1};
};

void run(const Options& options) {
  const Limits limits = measure_limits(active_isa(), options.threads);
  fmt::print("{}, {} thread(s): at most {:.0f} G multiply-adds/s and {:.1f} GB/s from memory\n\n",
             isa_name(active_isa()), options.threads, limits.multiply_adds / 1e9, limits.bytes / 1e9);
  fmt::print(
      "| Model | Work | us a token or cache | Of the multiply-add limit | Of the memory limit "
      "|\n|---|---|---|---|---|\n");
  for (const std::string& preset : options.presets) {
    ModelConfig config = find_preset(preset).value();
    if (options.layers != 0 || preset == "full") {
      config.layers = std::max(options.layers, 1U);
      config.name += fmt::format(", {} layer(s)", config.layers);
    }
    Rig rig(config, options, limits);
    for (const uint32_t rows : options.decode_rows) rig.time_decoding(rows);
    for (const uint32_t rows : options.prompt_rows) rig.time_prompts(rows);
    rig.time_sampling_and_copying();
    if (options.with_reference) rig.time_the_reference();
  }
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) try {
  moehub::Options options;
  CLI::App app("Times the model's kernels. MOEHUB_ISA chooses the instruction set.");
  app.option_defaults()->always_capture_default();
  app.add_option("--presets", options.presets)->check(CLI::IsMember(moehub::preset_names()));
  app.add_option("--decode-rows", options.decode_rows, "Streams in a batch")->check(CLI::Range(1, 256));
  app.add_option("--prompt-rows", options.prompt_rows, "Tokens in a piece")->check(CLI::Range(1, 128));
  app.add_option("--layers", options.layers, "Only the first so many (default: all, but one of full)")
      ->check(CLI::Range(1, 48));
  app.add_option("--streams", options.streams, "Streams that take turns")->check(CLI::PositiveNumber);
  app.add_option("--context", options.context)->check(CLI::Range(2, 32000));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  app.add_option("--seconds", options.seconds, "For each line")->check(CLI::PositiveNumber);
  app.add_flag("--reference", options.with_reference, "Time the plain reference too");
  CLI11_PARSE(app, argc, argv);
  if (const auto passed = moehub::arithmetic_self_test(); !passed)
    throw std::runtime_error(passed.error().message);
  moehub::run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
