// moehub_sim: runs seeds in child processes, so that a crash or a hang is pinned on its seed.

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <random>

#include "base/check.h"
#include "base/parallel.h"
#include "base/probe.h"
#include "sim/simulation.h"

namespace moehub {
namespace {

// Of processor time, so that a busy or suspended machine is not taken for a hang.
constexpr itimerval kHangLimit{.it_value = {.tv_sec = 120}};
constexpr uint64_t kSeedsPerCore = 250;
constexpr uint64_t kReplayedOneIn = 64;

struct Options {
  uint64_t first = std::random_device()();
  unsigned jobs = available_cores();
  uint64_t seeds = 0;
  uint64_t max_failures = 10;
  SimOptions sim;
};

// In memory that the children share.
struct Progress {
  std::atomic<uint64_t> taken;
  std::atomic<uint64_t> finished;
  std::atomic<uint64_t> failures;
  std::atomic<uint64_t> traces;  // their hashes' sum, which a change of no behaviour leaves alone
};
struct ChildReport {
  uint64_t seed;
  uint32_t size;
  std::array<uint8_t, 32 << 10> probes;
};
struct ProbeCount {
  std::string name;
  uint64_t count = 0;
};

template <typename T>
T& shared_zeroed() {
  void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  MOEHUB_CHECK(memory != MAP_FAILED);
  return *static_cast<T*>(memory);
}

std::string flags_of(const SimOptions& sim) {
  std::string flags = sim.scenario.groups > 0 ? fmt::format("--groups {} ", sim.scenario.groups) : "";
  for (const auto& [is_set, flag] : {std::pair(sim.bad_core, "--bad-core "),
                                     {sim.changing_groups, "--changing-groups "},
                                     {sim.scenario.is_healthy, "--healthy "},
                                     {sim.scenario.has_large_experts, "--large-experts "},
                                     {sim.long_faults, "--long-faults "},
                                     {sim.scenario.has_long_prompts, "--long-prompts "},
                                     {sim.scenario.has_room_to_spare, "--pauses "},
                                     {sim.scenario.has_a_wide_team, "--wide-teams "}}) {
    if (is_set) flags += flag;
  }
  return flags;
}

void report_failure(const Options& options, Progress& progress, uint64_t seed, const std::string& what) {
  ++progress.failures;
  fmt::print("FAILED moehub_sim {}--replay {}: {}\n", flags_of(options.sim), seed, what);
  MOEHUB_CHECK(std::fflush(stdout) == 0);
}

[[noreturn]] void run_child(const Options& options, Workloads& workloads, Progress& progress,
                            ChildReport& report) {
  for (uint64_t index = 0;
       progress.failures < options.max_failures && (index = progress.taken++) < options.seeds;) {
    report.seed = options.first + index;
    MOEHUB_CHECK(setitimer(ITIMER_PROF, &kHangLimit, nullptr) == 0);
    const Verdict verdict = simulate(workloads, report.seed, options.sim);
    if (!verdict.violations.empty()) {
      report_failure(options, progress, report.seed, verdict.violations.front());
    } else if (index % kReplayedOneIn == 0 &&
               simulate(workloads, report.seed, options.sim).trace_hash != verdict.trace_hash) {
      report_failure(options, progress, report.seed, "determinism: a second run differed");
    }
    progress.traces += verdict.trace_hash;
    ++progress.finished;
  }
  std::vector<ProbeCount> probes;
  for (const auto& [name, count] : probe_counts()) probes.push_back({name, count});
  Bytes bytes;
  wire::encode(probes, bytes);
  MOEHUB_CHECK(bytes.size() <= report.probes.size());
  std::ranges::copy(bytes, report.probes.begin());
  report.size = bytes.size();
  _exit(0);
}

int run_seeds(const Options& options, Workloads& workloads) {
  const auto began = std::chrono::steady_clock::now();
  auto& progress = shared_zeroed<Progress>();
  std::map<pid_t, ChildReport*> children;
  const auto start_child = [&](ChildReport& report) {
    const pid_t child = fork();
    MOEHUB_CHECK(child >= 0);
    if (child == 0) run_child(options, workloads, progress, report);
    children[child] = &report;
  };
  for (unsigned job = 0; job < options.jobs; ++job) start_child(shared_zeroed<ChildReport>());

  std::map<std::string, uint64_t> totals;
  while (!children.empty()) {
    int status = 0;
    ChildReport& report = *children.extract(wait(&status)).mapped();
    std::vector<ProbeCount> probes;
    if (status == 0 && wire::decode(ByteView(report.probes).first(report.size), probes)) {
      for (const auto& [name, count] : probes) totals[name] += count;
      continue;
    }
    report_failure(options, progress, report.seed, WTERMSIG(status) == SIGPROF ? "hang" : "crash");
    start_child(report);
  }

  for (const auto& [name, count] : totals) fmt::print("{:>12} {}\n", count, name);
  fmt::print("traces {:016x}\n", progress.traces.load());
  fmt::print("{} seeds from {} in {:.1f} s on {} cores: {} failed\n", progress.finished.load(), options.first,
             std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count(), options.jobs,
             progress.failures.load());
  return progress.failures == 0 ? 0 : 1;
}

int replay(uint64_t seed, Workloads& workloads, SimOptions options) {
  const Verdict verdict = simulate(workloads, seed, options);
  for (const auto& [name, count] : probe_counts()) fmt::print("{:>12} {}\n", count, name);
  fmt::print("trace {:016x}: {} violations\n", verdict.trace_hash, verdict.violations.size());
  return verdict.violations.empty() ? 0 : 1;
}

int run(int argc, char** argv) {
  Options options;
  std::optional<uint64_t> replayed;
  CLI::App app("Runs the real cluster logic under simulated faults, and checks its promises.");
  app.add_option("--seeds", options.seeds,
                 fmt::format("How many seeds to run; default {} a core", kSeedsPerCore));
  app.add_option("--first", options.first, "The first seed; default a fresh one");
  app.add_option("--jobs", options.jobs, "Processes; default one a core")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failures, "Stop after this many")->capture_default_str();
  app.add_option("--replay", replayed, "Run this one seed, and print what happens");
  app.add_flag("--long-faults", options.sim.long_faults,
               "Also suspend machines, jump monotonic clocks and use a key twice");
  app.add_flag("--large-experts", options.sim.scenario.has_large_experts,
               "Schedule every seed as for large experts; default one in six");
  app.add_flag("--long-prompts", options.sim.scenario.has_long_prompts,
               "Also send prompts of thousands of tokens, which are read in slices");
  app.add_flag("--wide-teams", options.sim.scenario.has_a_wide_team,
               "Have over 20 workers keep in step, with large experts");
  app.add_flag("--bad-core", options.sim.bad_core, "Also give one node a core that miscomputes");
  app.add_flag("--changing-groups", options.sim.changing_groups,
               "Instead add, switch and remove groups, with a cluster file for each node");
  app.add_flag("--healthy", options.sim.scenario.is_healthy,
               "Instead send crowds to a cluster without faults, where no stream may stall");
  CLI::Option* groups = app.add_option("--groups", options.sim.scenario.groups,
                                       "Give every cluster this many; default as the seed decides");
  app.add_flag("--pauses", options.sim.scenario.has_room_to_spare,
               "Give the groups room to spare, and limit the pauses when one loses its workers or a host")
      ->needs(groups);
  CLI11_PARSE(app, argc, argv);
  options.sim.verbose = replayed.has_value();
  if (options.seeds == 0) options.seeds = kSeedsPerCore * options.jobs;

  spdlog::set_pattern("            %v");
  spdlog::set_level(replayed ? spdlog::level::info : spdlog::level::off);
  options.sim.scenario.has_large_experts |= options.sim.scenario.has_a_wide_team;
  Workloads workloads;
  if (options.sim.scenario.has_long_prompts) workloads.long_prompts.emplace(Workload::with_long_prompts());
  return replayed ? replay(*replayed, workloads, options.sim) : run_seeds(options, workloads);
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): an exception should end the run
  return moehub::run(argc, argv);
}
