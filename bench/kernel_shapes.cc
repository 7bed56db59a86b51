// Times single kernels on any shapes, against the machine's measured limits. Weights come from memory, and
// each thread has its own. docs/internals/kernels.md has results.

#include <atomic>
#include <cstring>
#include <random>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "kernel_limits.h"
#include "kernels/kernels.h"
#include "kernels/pages.h"
#include "kernels/rows.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "model/weights.h"

namespace moehub {
namespace {

struct Options {
  std::vector<std::string> tables{"products", "experts", "steps"};
  std::vector<std::string> forms{"narrow", "wide", "8-bit", "4-bit"};
  std::vector<uint32_t> shapes{2560, 2560};
  std::vector<uint32_t> rows{1, 4, 12, 19, 48, 256};
  uint32_t routed_rows = 500;
  uint32_t threads = 1;
  uint32_t rounds = 5;
};

// Copies of one synthetic expert, far more than the caches hold.
class Experts {
 public:
  Experts(const std::string& form, uint32_t hidden, uint32_t width, uint32_t threads)
      : config(find_preset("full").value()) {
    config.hidden = hidden;
    config.expert_width = width;
    if (form == "wide") config.arithmetic = Arithmetic::kWide;
    if (form.ends_with("-bit")) config = with_four_bit_experts(config).value();
    if (form == "8-bit") {
      config.expert_bits = 8;
      config.expert_outliers = 0;
    }
    const ExpertWeights one = ExpertWeights::load(SyntheticWeights(config), 0, 0, 1).value();
    bytes_ = ExpertWeights::bytes_for(config, 1);
    count_ = (size_t{256 + 64 * threads} << 20) / bytes_ + 1;
    memory_ = allocate_huge_pages(count_ * bytes_);
    first_ = one.expert(0).at(memory_.get());
    for (size_t i = 0; i < count_; ++i)
      std::memcpy(memory_.get() + i * bytes_, one.expert(0).gate_up.data, bytes_);
  }

  const Kernels& kernel() const { return kernels(config.arithmetic); }
  Expert next() { return first_.at(memory_.get() + turn_++ % count_ * bytes_); }

  ModelConfig config;

 private:
  Pages memory_;
  Expert first_;
  size_t bytes_ = 0;
  size_t count_ = 0;
  std::atomic<size_t> turn_ = 0;
};

// One thread's rows at each step of an expert. They have heavy tails, as trained models' do.
struct Workspace {
  Workspace(const Experts& experts, size_t rows) {
    const ModelConfig& config = experts.config;
    gains.assign(config.hidden, 1 << config.ranges().gain_bits);
    residuals.reshape(rows, config.hidden);
    std::mt19937 random(rows);
    std::student_t_distribution<float> values(5);
    std::generate_n(residuals[0], rows * config.hidden,
                    [&] { return values(random) * (1 << config.ranges().value_bits); });
    inputs.reshape(rows, config.hidden, config.expert_outliers);
    gate_up.reshape(rows, 2 * size_t{config.expert_width});
    gated.reshape(rows, config.expert_width);
    activations.reshape(rows, config.expert_width, config.expert_outliers);
    outputs.reshape(rows, config.hidden);
    normalize(experts, rows);
  }

  void normalize(const Experts& experts, size_t rows) const {
    experts.kernel().normalize(residuals.view(0, rows), {gains.data(), 256}, gains.size(), inputs.data());
  }
  void swiglu(const Experts& experts, size_t rows) const {
    const uint32_t width = gate_up.width() / 2;
    experts.kernel().swiglu(gate_up.view(0, rows), width, gates_in_a_run(2 * width), {}, gated[0], width);
    experts.kernel().quantize_gated(gated.view(0, rows), width, activations.data());
  }
  Product first_product(const Expert& expert, size_t rows) {
    return {expert.gate_up, inputs.data(), rows, gate_up[0], gate_up.width()};
  }
  Product second_product(const Expert& expert, size_t rows) {
    return {expert.down, activations.data(), rows, outputs[0], outputs.width(), OutputKind::kExpert};
  }

  std::vector<int32_t> gains;
  Rows<int32_t> residuals;
  QuantizedRows inputs;
  Rows<int32_t> gate_up;
  mutable Rows<int32_t> gated;
  QuantizedRows activations;
  Rows<int32_t> outputs;
};

class Rig {
 public:
  Rig(const Options& options, const Limits& limits, Experts& experts)
      : options_(options), limits_(limits), experts_(experts) {
    for (uint32_t thread = 0; thread < options.threads; ++thread)
      spaces_.emplace_back(experts, std::max(std::ranges::max(options.rows), options.routed_rows));
  }

  // G multiply-adds a second, and their share of the nearer limit.
  std::string time_product(uint32_t rows) {
    const PackedMatrix matrix = experts_.next().gate_up;
    const double work = static_cast<double>(matrix.outputs) * matrix.inputs * rows;
    const double peak =
        matrix.form == MatrixForm::kFourBits ? limits_.four_bit_multiply_adds : limits_.multiply_adds;
    const double least_seconds = options_.threads * std::max(work / peak, matrix.bytes() / limits_.bytes);
    const size_t calls = 1 + 0.02 / least_seconds;
    const double seconds = median_seconds([&](Workspace& space) {
      Expert next = experts_.next();
      for (size_t call = 0; call < calls; ++call) {
        const Expert expert = std::exchange(next, experts_.next());
        experts_.kernel().multiply(space.first_product(expert, rows), next.gate_up.data);
      }
    });
    return fmt::format("{:.0f} ({:.0f}%)", options_.threads * calls * work / seconds / 1e9,
                       100 * calls * least_seconds / seconds);
  }

  // Milliseconds for a layer, whose rows each visit 4 of 128 experts of uneven popularity.
  std::string time_experts() {
    std::mt19937 random(1);
    std::lognormal_distribution<double> popularity(0, 0.7);
    std::discrete_distribution<size_t> choose(128, 0, 1, [&](double) { return popularity(random); });
    std::vector<size_t> visits(128);
    for (uint32_t visit = 0; visit < 4 * options_.routed_rows; ++visit) ++visits[choose(random)];
    std::erase(visits, 0);
    const double seconds = median_seconds([&](Workspace& space) {
      const Kernels& kernel = experts_.kernel();
      Expert next = experts_.next();
      for (size_t i = 0; i < visits.size(); ++i) {
        const size_t rows =
            std::min<size_t>(visits[(i + (&space - spaces_.data())) % visits.size()], options_.routed_rows);
        const Expert expert = std::exchange(next, experts_.next());
        kernel.multiply(space.first_product(expert, rows), expert.down.data);
        space.swiglu(experts_, rows);
        kernel.multiply(space.second_product(expert, rows), next.gate_up.data);
      }
    });
    return fmt::format("{:.3g}", 1e3 * seconds / options_.threads);
  }

  // Nanoseconds a value.
  std::string time_steps() {
    constexpr size_t kCalls = 200;
    const size_t rows = std::min(options_.routed_rows, 16U);
    const auto time = [&](auto step, uint32_t width) {
      const double seconds = median_seconds([&](Workspace& space) {
        for (size_t call = 0; call < kCalls; ++call) (space.*step)(experts_, rows);
      });
      return 1e9 * seconds / kCalls / rows / width;
    };
    for (Workspace& space : spaces_)
      experts_.kernel().multiply(space.first_product(experts_.next(), rows), nullptr);
    return fmt::format("{:.2f} | {:.2f}", time(&Workspace::normalize, experts_.config.hidden),
                       time(&Workspace::swiglu, experts_.config.expert_width));
  }

 private:
  double median_seconds(const std::function<void(Workspace&)>& task) {
    return moehub::median_seconds(options_.rounds, options_.threads,
                                  [&](size_t thread) { task(spaces_[thread]); });
  }

  const Options& options_;
  Limits limits_;
  Experts& experts_;
  std::vector<Workspace> spaces_;
};

void run(const Options& options) {
  const Limits limits = measure_limits(active_isa(), options.threads);
  fmt::print("{}, {} thread(s): at most {:.0f} G multiply-adds/s, {:.0f} with 4 bits, and {:.1f} GB/s\n\n",
             isa_name(active_isa()), options.threads, limits.multiply_adds / 1e9,
             limits.four_bit_multiply_adds / 1e9, limits.bytes / 1e9);
  const auto wants = [&](const char* table) { return std::ranges::count(options.tables, table) > 0; };
  const std::vector<uint32_t> row_counts = wants("products") ? options.rows : std::vector<uint32_t>();
  fmt::print("| Expert |");
  for (const uint32_t rows : row_counts) fmt::print(" {} rows, G/s |", rows);
  fmt::print("{}{}\n", wants("experts") ? " A layer, ms |" : "",
             wants("steps") ? " Norm, ns | SwiGLU, ns |" : "");
  for (size_t shape = 0; shape + 1 < options.shapes.size(); shape += 2) {
    const uint32_t hidden = options.shapes[shape];
    const uint32_t width = options.shapes[shape + 1];
    for (const std::string& form : options.forms) {
      Experts experts(form, hidden, width, options.threads);
      Rig rig(options, limits, experts);
      fmt::print("| {} x {}, {} |", hidden, width, form);
      for (const uint32_t rows : row_counts) fmt::print(" {} |", rig.time_product(rows));
      if (wants("experts")) fmt::print(" {} |", rig.time_experts());
      if (wants("steps")) fmt::print(" {} |", rig.time_steps());
      fmt::print("\n");
    }
  }
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) try {
  moehub::Options options;
  CLI::App app("Times single kernels. MOEHUB_ISA chooses the instruction set.");
  app.option_defaults()->always_capture_default();
  app.add_option("--tables", options.tables)->check(CLI::IsMember(options.tables));
  app.add_option("--forms", options.forms, "The last two are version 4's")
      ->check(CLI::IsMember(options.forms));
  app.add_option("--shapes", options.shapes, "Pairs of a hidden size and an expert's width")
      ->check(CLI::Range(64, 32768));
  app.add_option("--rows", options.rows, "Of a product")->check(CLI::Range(1, 4096));
  app.add_option("--routed-rows", options.routed_rows, "Of a layer")->check(CLI::Range(1, 4096));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  app.add_option("--rounds", options.rounds, "For each median")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  if (std::ranges::any_of(options.shapes, [](uint32_t size) { return size % 64 != 0; }))
    throw std::runtime_error("--shapes takes multiples of 64");
  moehub::run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
