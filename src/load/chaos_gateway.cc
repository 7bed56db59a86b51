#include "load/chaos_gateway.h"

#include <array>

#include <fmt/format.h>

#include "load/load_run.h"
#include "load/run_clock.h"
#include "load/verify.h"

namespace moehub {
namespace {

constexpr uint32_t kPlainUsers = 12;
constexpr uint32_t kPlainAnswerTokens = 100;

void await_answers(const ChaosStage& stage, const LoadRun& plain, std::string_view what) {
  const RunState& state = plain.state();
  const uint64_t enough = state.completed + kPlainUsers;
  stage.cluster.await(what, [&] { return state.completed >= enough || state.failed > 0; });
}

}  // namespace

void strike_behind_gateway(ChaosStage& stage) {
  ChaosCluster& cluster = stage.cluster;
  cluster.await_calm();
  const LocalNodes& local = cluster.local();
  Target target = local.target;
  target.endpoints = {local.gateway.value()};
  LoadRun plain(target,
                {.seed = stage.random(),
                 .model_id = local.model_id,
                 .vocabulary = stage.model.config.vocabulary,
                 .context_limit = stage.model.config.context_limit,
                 .prompt_tokens = 20,
                 .max_tokens = kPlainAnswerTokens},
                {.users = kPlainUsers, .out_of_step = true, .resume = false, .kept_answers = kEveryAnswer},
                run_time());
  cluster.await("plain clients' first tokens", [&] { return plain.under_way(); });

  const NodeList victim{cluster.coordinators()[stage.random() % cluster.coordinators().size()]};
  const int signal = std::array{SIGKILL, SIGTERM, SIGSTOP}[stage.random() % 3];
  signal == SIGSTOP ? ChaosCluster::freeze(victim) : cluster.kill(victim, signal);
  await_answers(stage, plain, "plain clients' answers without a coordinator");
  signal == SIGSTOP ? ChaosCluster::wake(victim) : cluster.restart(victim);
  await_answers(stage, plain, "plain clients' answers after it came back");

  const Figures figures = plain.finish();
  if (figures.failed > 0) {
    throw ChaosFailure(fmt::format("{} plain clients of the gateway lost their answers, such as by {}",
                                   figures.failed, figures.failures.begin()->first));
  }
  const Result<> judged = verify_history(plain.take_history(), stage.model, SIZE_MAX).and_then(judge);
  if (!judged) throw ChaosFailure(judged.error().message);
}

void kill_gateway(ChaosStage& stage) { stage.cluster.restart({&stage.cluster.gateway()}); }

}  // namespace moehub
