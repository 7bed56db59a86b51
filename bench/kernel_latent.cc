// Times latent attention and its selection against the machine's measured limits, and then whole tokens of
// the preset `latent`. Cache rows come from memory. docs/reference/latent-attention.md has results.

#include <deque>
#include <random>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "kernel_limits.h"
#include "kernels/latent_rows.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

struct Options {
  std::vector<std::string> tables{"attention", "selection", "tokens"};
  std::vector<uint32_t> contexts{2000, 32000};
  uint32_t heads = 16;
  uint32_t index_heads = 8;
  uint32_t index_count = 512;
  uint32_t experts = 32;
  uint32_t threads = 1;
  uint32_t rounds = 5;
};

// The rows of a batch.
struct Mix {
  const char* name;
  uint32_t streams;
  uint32_t rows_each;
};

constexpr uint32_t kMostRows = 64;

double median(std::vector<double> all) {
  std::ranges::sort(all);
  return all[all.size() / 2];
}

latent::Quantized random_vector(std::mt19937& random, size_t size, int32_t limit) {
  std::normal_distribution<float> normal(0, 1 << kWholeRowRanges.value_bits);
  latent::Values values(size);
  for (int32_t& value : values) value = normal(random);
  return whole_row::quantize_mixed(values, limit);
}

// As many streams as far exceed the processor's caches, but no fewer than `least`.
std::deque<SpanCache> random_caches(const ModelConfig& config, uint32_t context, size_t least) {
  constexpr size_t kBytes = 512 << 20;
  constexpr size_t kDistinctRows = 4001;
  std::mt19937 random(1);
  const LatentShape widest{static_cast<uint16_t>(config.latent.cached),
                           static_cast<uint16_t>(config.head_size), true};
  Rows<uint8_t> rows;
  rows.reshape(kDistinctRows, widest.row_bytes());
  for (size_t row = 0; row < kDistinctRows; ++row) {
    write_latent_row({random_vector(random, widest.latent, whole_row::kByteLimit),
                      random_vector(random, widest.rotated, latent::kRotatedLimit),
                      random_vector(random, latent::kIndexSize, whole_row::kByteLimit)},
                     rows[row]);
  }
  std::deque<SpanCache> caches;
  while (caches.size() < std::max(least, kBytes / (widest.row_bytes() * context * config.layers))) {
    SpanCache& cache = caches.emplace_back(config, 0, config.layers, context + kMostRows);
    for (uint32_t layer = 0; layer < config.layers; ++layer) {
      for (uint32_t position = 0; position < cache.capacity(); ++position)
        cache.latents(layer).write(position, rows[random() % kDistinctRows]);
    }
  }
  return caches;
}

latent::RowQueries random_queries(const ModelConfig& config, std::mt19937& random) {
  latent::RowQueries queries;
  queries.folded.reshape(config.query_heads, config.latent.cached);
  queries.rotated.reshape(config.query_heads, 2 * config.head_size);
  for (uint32_t head = 0; head < config.query_heads; ++head) {
    queries.folded.set(head, random_vector(random, config.latent.cached, whole_row::kByteLimit));
    queries.rotated.set(head, random_vector(random, config.head_size, latent::kRotatedLimit));
  }
  queries.index.reshape(config.index.heads, latent::kIndexSize);
  for (uint32_t head = 0; head < config.index.heads; ++head) {
    queries.index.set(head, random_vector(random, latent::kIndexSize, whole_row::kByteLimit));
    queries.index_weights.push_back(static_cast<int32_t>(random() % 2047) - 1023);
  }
  return queries;
}

// The longer of a batch's arithmetic and its reading, in which each stream reads a position once.
double least_seconds(const ModelConfig& config, const Limits& limits, Mix mix, uint32_t context,
                     bool selects) {
  const double rows = mix.streams * mix.rows_each;
  const double attended = selects ? std::min(context, config.index.count) : context;
  const double ranked = selects ? context : 0;
  const double scores = attended * config.query_heads;
  const double eight_bits = scores * config.latent.cached + ranked * config.index.heads * latent::kIndexSize;
  const double sixteen_bits = scores * (config.latent.cached + config.head_size);
  const double bytes = std::min<double>(attended * mix.rows_each, context) *
                           (config.latent.cached + 2 * config.head_size + 2) +
                       ranked * LatentShape::kIndexKeyBytes;
  return std::max(
      rows * (eight_bits / limits.multiply_adds + sixteen_bits / limits.sixteen_bit_multiply_adds),
      mix.streams * bytes / limits.bytes);
}

// From a layer's folded queries to its weighted latents.
void time_attention(ModelConfig config, const Options& options, const Limits& limits, bool may_select,
                    ThreadPool& pool) {
  constexpr Mix kMixes[] = {
      {"decoding 8 streams", 8, 1}, {"4 rows of each", 8, 4}, {"a prompt", 1, kMostRows}};
  config.layers = 1;
  std::mt19937 random(2);
  std::vector<latent::RowQueries> queries(kMostRows);
  for (latent::RowQueries& own : queries) own = random_queries(config, random);
  std::vector<latent::Selection> selections(kMostRows);
  Rows<int32_t> out;
  out.reshape(kMostRows, size_t{config.query_heads} * config.latent.cached);
  fmt::print("\n| us a row, {} | Context | Median | Best |\n",
             may_select ? fmt::format("selecting {}", config.index.count) : "attending to all");
  for (const uint32_t context : options.contexts) {
    const std::deque<SpanCache> caches = random_caches(config, context, 16);
    size_t turn = 0;
    for (const Mix& mix : kMixes) {
      const bool selects = may_select && context > config.index.count;
      const auto attend = [&] {
        std::vector<latent::Row> rows;
        for (uint32_t i = 0; i < mix.streams * mix.rows_each; ++i) {
          turn += i % mix.rows_each == 0;
          rows.push_back({caches[turn % caches.size()].latents(0), context - 1 + i % mix.rows_each,
                          &queries[i], selects ? &selections[i] : nullptr, out[i]});
        }
        Chain chain(&pool);
        latent::select(chain, rows, config.index.count);
        latent::attend(chain, rows, config.latent.cached);
      };
      std::vector<double> all(options.rounds);
      for (double& one : all) one = seconds_taken(attend);
      const auto cell = [&](double seconds) {
        return fmt::format("{:.0f} ({:.0f}%)", 1e6 * seconds / mix.streams / mix.rows_each,
                           100 * least_seconds(config, limits, mix, context, selects) / seconds);
      };
      fmt::print("| {} | {} | {} | {} |\n", mix.name, context, cell(median(all)),
                 cell(std::ranges::min(all)));
    }
  }
}

// Through all layers. The contexts take turns.
void time_tokens(const ModelConfig& config, const Options& options, ThreadPool& pool) {
  constexpr Mix kMixes[] = {{"one stream", 1, 1}, {"8 streams", 8, 1}, {"a prompt", 1, kMostRows}};
  const WholeModel model = WholeModel::load(SyntheticWeights(config)).value();
  std::vector<std::deque<SpanCache>> caches;
  caches.reserve(options.contexts.size());
  for (const uint32_t context : options.contexts) caches.push_back(random_caches(config, context, 8));
  Batch batch(config, &pool);
  std::mt19937 random(3);
  fmt::print("\n| us a token, by context | {} | The last over the first |\n",
             fmt::join(options.contexts, " | "));
  for (const Mix& mix : kMixes) {
    std::vector<std::vector<double>> seconds(caches.size());
    for (size_t turn = 0; turn < options.rounds * caches.size(); ++turn) {
      const size_t own = turn % caches.size();
      batch.clear();
      for (size_t stream = turn * mix.streams; stream < (turn + 1) * mix.streams; ++stream) {
        std::vector<Token> tokens(mix.rows_each);
        for (Token& token : tokens) token = random() % config.vocabulary;
        model.add_tokens(batch, caches[own][stream % caches[own].size()], options.contexts[own] - 1, tokens);
      }
      seconds[own].push_back(seconds_taken([&] { model.run_layers(batch); }) / batch.rows());
    }
    std::vector<double> medians;
    medians.reserve(seconds.size());
    for (const std::vector<double>& all : seconds) medians.push_back(1e6 * median(all));
    fmt::print("| {} | {:.0f} | {:.2f} |\n", mix.name, fmt::join(medians, " | "),
               medians.back() / medians.front());
  }
}

void run(const Options& options) {
  const Limits limits = measure_limits(active_isa(), options.threads);
  fmt::print("{}, {} thread(s): at most {:.0f} G multiply-adds/s, {:.0f} with 16 bits, and {:.1f} GB/s\n",
             isa_name(active_isa()), options.threads, limits.multiply_adds / 1e9,
             limits.sixteen_bit_multiply_adds / 1e9, limits.bytes / 1e9);
  ModelConfig config = find_preset("latent").value();
  config.query_heads = options.heads;
  config.index.heads = options.index_heads;
  config.index.count = options.index_count;
  config.experts = options.experts;
  config.context_limit = config.window = std::ranges::max(options.contexts) + kMostRows;
  ThreadPool pool(options.threads);
  for (const std::string& table : options.tables)
    table == "tokens" ? time_tokens(config, options, pool)
                      : time_attention(config, options, limits, table == "selection", pool);
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) try {
  moehub::Options options;
  CLI::App app("Times latent attention. MOEHUB_ISA chooses the instruction set.");
  app.option_defaults()->always_capture_default();
  app.add_option("--tables", options.tables)->check(CLI::IsMember(options.tables));
  app.add_option("--contexts", options.contexts)->check(CLI::Range(1, 131072));
  app.add_option("--heads", options.heads)->check(CLI::Range(1, 128));
  app.add_option("--index-heads", options.index_heads)->check(CLI::Range(1, 64));
  app.add_option("--index-count", options.index_count, "Selected positions")->check(CLI::Range(1, 2048));
  app.add_option("--experts", options.experts,
                 "With the preset's 256, a batch's rows share fewer, and cost more")
      ->check(CLI::Range(8, 256));
  app.add_option("--threads", options.threads, "One team")->check(CLI::Range(1, 256));
  app.add_option("--rounds", options.rounds, "For each median")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  moehub::run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
