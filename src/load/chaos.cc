#include "load/chaos.h"

#include <cstdlib>

#include <fmt/format.h>

#include "load/chaos_gateway.h"
#include "load/chaos_scenarios.h"
#include "load/history_file.h"
#include "load/load_run.h"
#include "load/run_clock.h"
#include "load/verify.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

// Short enough that parking, stall errors and drains all happen between faults.
const std::array kQuickSettings = {"--set=stall_timeout_s=5", "--set=reader_grace_s=0.5",
                                   "--set=drain_time_s=1"};

template <typename... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  fmt::print("{}\n", fmt::format(format, std::forward<Args>(args)...));
  std::fflush(stdout);
}

// Each kind once, so that a short run has them all, and then by weight.
Result<std::vector<ChaosScenario>> draw_faults(const ChaosOptions& options, const ChaosCluster& cluster) {
  std::vector<ChaosScenario> kinds;
  std::vector<double> weights;
  for (const ChaosScenario& kind : chaos_scenarios()) {
    const bool wanted =
        options.only.empty() || std::ranges::find(options.only, kind.name) != options.only.end();
    if (!wanted || !kind.fits(cluster)) continue;
    kinds.push_back(kind);
    weights.push_back(kind.weight);
  }
  if (kinds.empty())
    return fail("those faults need three coordinators, two groups, three sites or racks, or --other-program");
  std::mt19937_64 random(options.seed);
  std::discrete_distribution<size_t> by_weight(weights.begin(), weights.end());
  std::vector<ChaosScenario> faults = kinds;
  while (faults.size() < options.faults) faults.push_back(kinds[by_weight(random)]);
  std::ranges::shuffle(faults, random);
  faults.resize(options.faults);
  return faults;
}

LoadRun start_load(const ChaosOptions& options, const LocalNodes& local, const ModelConfig& model) {
  const TrafficMix traffic{.seed = options.seed,
                           .model_id = local.model_id,
                           .vocabulary = model.vocabulary,
                           .context_limit = model.context_limit,
                           .prompt_tokens = options.prompt_tokens,
                           .max_tokens = std::min(options.max_tokens, model.context_limit - 1),
                           .flaky = true,
                           .longest_absence = 2 * kSecond,
                           .idempotent_share = 0.3,
                           .background_share = 0.2,
                           .distinct = options.distinct};
  const ClientOptions clients{.users = options.users,
                              .threads = options.users > 100 ? 4U : 1U,
                              .ramp = kSecond,
                              .out_of_step = true,
                              .visitors_per_second = 10,  // so that every outage meets new requests
                              .visitor_max_tokens = 20,
                              .patience = options.patience_s * kSecond,
                              .silence_limit = options.patience_s * kSecond / 4,
                              .kept_answers = kEveryAnswer};
  Target target = local.target;
  target.endpoints.push_back(local.gateway.value());
  return {target, traffic, clients, run_time()};
}

Result<> inflict(const std::vector<ChaosScenario>& faults, ChaosStage& stage, const LoadRun& load) {
  const Micros began = run_time();
  try {
    stage.cluster.await("every user's first token", [&] { return load.under_way(); });
    for (size_t i = 0; i < faults.size() && stage.load.failed == 0 && !interrupted(); ++i) {
      say("{:6.1f} s  {:>4}/{}  {:<22}{} tokens so far", to_seconds(run_time() - began), i + 1, faults.size(),
          faults[i].name, stage.load.tokens.load());
      faults[i].play(stage);
      sleep_for(static_cast<Micros>(stage.random() % 200) * kMillisecond);
    }
    if (std::ranges::count(faults, &roll_behind_gateway, &ChaosScenario::play) > 0 && stage.load.failed == 0)
      finish_upgrade(stage);
    stage.cluster.await_calm();
  } catch (const ChaosFailure& failure) {
    return fail(failure.what());
  }
  return interrupted() ? fail("interrupted") : Result<>();
}

Result<> run_in(const fs::path& dir, const ChaosOptions& options) {
  std::vector<std::string> arguments(kQuickSettings.begin(), kQuickSettings.end());
  arguments.insert(arguments.end(), options.up_arguments.begin(), options.up_arguments.end());
  std::optional<ChaosCluster> cluster(std::in_place, dir, arguments, options.other_program,
                                      options.patience_s * kSecond);
  const Result<ModelFolder> model = open_model(cluster->local().model);
  if (!model) return tl::unexpected(model.error());
  const Result<std::vector<ChaosScenario>> faults = draw_faults(options, *cluster);
  if (!faults) return tl::unexpected(faults.error());

  LoadRun load = start_load(options, cluster->local(), model->config);
  ChaosStage stage{*cluster, load.state(), *model, std::mt19937_64(options.seed)};
  Result<> outcome = inflict(*faults, stage, load);
  const Figures figures = load.finish();
  if (outcome) {
    say("Healed; reading every stream again");
    load.audit();
    cluster->check_alive();
  }
  cluster.reset();

  History history = load.take_history();
  history.outages = stage.outages;
  const Result<Verdict> verdict = verify_history(history, *model, interrupted() ? 0 : SIZE_MAX);
  if (!verdict) return tl::unexpected(verdict.error());
  say("{} streams, {} tokens, {} resumes, {} outages, longest pause {:.1f} s", verdict->streams,
      figures.tokens, figures.resumes, history.outages.size(), to_seconds(figures.gaps.max));
  say("{} answers compared with the reference, {} failed streams, {} violations", verdict->checked_answers,
      figures.failed, verdict->violations.size());
  for (const auto& [cause, count] : figures.failures) say("  {} x {}", count, cause);
  if (const Result<> judged = judge(*verdict); outcome) outcome = judged;
  if (outcome && figures.failed > 0) outcome = fail("streams failed");
  if (!outcome || !options.history.empty()) {
    const Result<> written =
        write_history(history, options.history.empty() ? dir / "history.jsonl" : options.history);
    if (outcome) outcome = written;
  }
  return outcome;
}

// Disks are wiped in it, so it must be ours alone.
Result<fs::path> make_folder(const fs::path& wanted) {
  if (wanted.empty()) {
    std::string pattern = fs::temp_directory_path() / "moehub-chaos-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) return fail("cannot make a folder like " + pattern);
    return pattern;
  }
  fs::create_directories(wanted);
  if (!fs::is_empty(wanted)) return fail(fmt::format("--dir {} is not empty", wanted.string()));
  return fs::absolute(wanted);
}

}  // namespace

std::vector<std::string> chaos_fault_names() {
  std::vector<std::string> names;
  for (const ChaosScenario& kind : chaos_scenarios()) names.emplace_back(kind.name);
  return names;
}

Result<> run_chaos(const ChaosOptions& options) {
  interrupted();
  const Result<fs::path> dir = make_folder(options.dir);
  if (!dir) return tl::unexpected(dir.error());
  say("Seed {}, in {}", options.seed, dir->string());
  Result<> outcome;
  try {
    outcome = run_in(*dir, options);
  } catch (const ChaosFailure& failure) {
    outcome = fail(failure.what());
  }
  if (!outcome) {
    return fail(
        fmt::format("{} (seed {}; logs are in {})", outcome.error().message, options.seed, dir->string()));
  }
  if (options.dir.empty()) fs::remove_all(*dir);
  return {};
}

}  // namespace moehub
