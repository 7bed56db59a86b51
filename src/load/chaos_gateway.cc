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

void await_answers(const ChaosStage& stage, const LoadRun& plain, uint32_t answers, std::string_view what) {
  const RunState& state = plain.state();
  const uint64_t enough = state.completed + answers;
  stage.cluster.await(what, [&] { return state.completed >= enough || state.failed > 0; });
}

// `hold` returns when the victims may come back.
void strike_under_plain_clients(ChaosStage& stage, const NodeList& victims, double keyed_share,
                                const std::function<void(const LoadRun&)>& hold) {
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
                 .max_tokens = kPlainAnswerTokens,
                 .idempotent_share = keyed_share},
                {.users = kPlainUsers, .out_of_step = true, .resume = false, .kept_answers = kEveryAnswer},
                run_time());
  cluster.await("plain clients' first tokens", [&] { return plain.under_way(); });

  const int signal = std::array{SIGKILL, SIGTERM, SIGSTOP}[stage.random() % 3];
  signal == SIGSTOP ? ChaosCluster::freeze(victims) : cluster.kill(victims, signal);
  hold(plain);
  signal == SIGSTOP ? ChaosCluster::wake(victims) : cluster.restart(victims);
  await_answers(stage, plain, kPlainUsers, "plain clients' answers after all came back");

  const Figures figures = plain.finish();
  if (figures.failed > 0) {
    throw ChaosFailure(fmt::format("{} plain clients of the gateway lost their answers, such as by {}",
                                   figures.failed, figures.failures.begin()->first));
  }
  const Result<> judged = verify_history(plain.take_history(), stage.model, SIZE_MAX).and_then(judge);
  if (!judged) throw ChaosFailure(judged.error().message);
}

}  // namespace

void strike_behind_gateway(ChaosStage& stage) {
  const NodeList& coordinators = stage.cluster.coordinators();
  strike_under_plain_clients(
      stage, {coordinators[stage.random() % coordinators.size()]}, 0, [&](const LoadRun& plain) {
        await_answers(stage, plain, kPlainUsers, "plain clients' answers without a coordinator");
      });
}

// Keys send some requests to the struck group. If those waited for its workers, every user would be stuck
// long before this many answers.
void lose_workers_behind_gateway(ChaosStage& stage) {
  strike_under_plain_clients(stage, stage.cluster.workers(), 0.5, [&](const LoadRun& plain) {
    await_answers(stage, plain, 4 * stage.cluster.groups() * kPlainUsers,
                  "plain clients' answers without a group's workers");
  });
}

void kill_gateway(ChaosStage& stage) { stage.cluster.restart({&stage.cluster.gateway()}); }

}  // namespace moehub
