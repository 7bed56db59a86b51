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

using Disturbance = std::function<void(const LoadRun& plain)>;

void under_plain_clients(ChaosStage& stage, double keyed_share, const Disturbance& disturb) {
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

  disturb(plain);
  await_answers(stage, plain, kPlainUsers, "plain clients' answers after all came back");

  const Figures figures = plain.finish();
  if (figures.failed > 0) {
    throw ChaosFailure(fmt::format("{} plain clients of the gateway lost their answers, such as by {}",
                                   figures.failed, figures.failures.begin()->first));
  }
  const Result<> judged = verify_history(plain.take_history(), stage.model, SIZE_MAX).and_then(judge);
  if (!judged) throw ChaosFailure(judged.error().message);
}

// `hold` returns when the victims may come back.
void strike_under_plain_clients(ChaosStage& stage, const NodeList& victims, double keyed_share,
                                const Disturbance& hold) {
  under_plain_clients(stage, keyed_share, [&](const LoadRun& plain) {
    const int signal = std::array{SIGKILL, SIGTERM, SIGSTOP}[stage.random() % 3];
    signal == SIGSTOP ? ChaosCluster::freeze(victims) : stage.cluster.kill(victims, signal);
    hold(plain);
    signal == SIGSTOP ? ChaosCluster::wake(victims) : stage.cluster.restart(victims);
  });
}

void roll(ChaosStage& stage, const NodeList& nodes) {
  under_plain_clients(stage, 0.5, [&](const LoadRun& plain) {
    for (LocalNode* node : nodes) {
      if (!stage.cluster.runs_other_program(*node) && !stage.cluster.may_go_back()) continue;
      stage.cluster.restart_with_other_program(*node);
      await_answers(stage, plain, kPlainUsers, "plain clients' answers during an upgrade");
    }
  });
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

void lose_site_behind_gateway(ChaosStage& stage) {
  const std::vector<NodeList>& sites = stage.cluster.sites();
  strike_under_plain_clients(stage, sites[stage.random() % sites.size()], 0.5, [&](const LoadRun& plain) {
    await_answers(stage, plain, 4 * kPlainUsers, "plain clients' answers without a site");
  });
}

void roll_behind_gateway(ChaosStage& stage) {
  NodeList nodes = stage.cluster.everyone();
  // One coordinator is left to finish_upgrade, so that faults until then can meet a group of both programs.
  std::erase(nodes, stage.cluster.coordinators().back());
  std::ranges::shuffle(nodes, stage.random);
  // It may stop part-way, so that later faults meet both programs.
  nodes.resize(1 + stage.random() % nodes.size());
  // One coordinator first goes there and back, so that even a short run does that.
  const NodeList& coordinators = stage.cluster.coordinators();
  nodes.insert(nodes.begin(), 2, coordinators[stage.random() % coordinators.size()]);
  roll(stage, nodes);
}

void finish_upgrade(ChaosStage& stage) {
  ChaosCluster& cluster = stage.cluster;
  NodeList nodes = cluster.nodes_of_every_group();
  std::erase_if(nodes, [&](const LocalNode* node) { return !cluster.runs_other_program(*node); });
  std::ranges::shuffle(nodes, stage.random);
  roll(stage, nodes);
  cluster.upgrade_gateway();
}

void switch_group_behind_gateway(ChaosStage& stage) {
  under_plain_clients(stage, 0.5, [&](const LoadRun& plain) {
    stage.cluster.set_standby(true);
    await_answers(stage, plain, 2 * kPlainUsers, "plain clients' answers after a switch of groups");
    stage.cluster.set_standby(false);
  });
}

void kill_gateway(ChaosStage& stage) { stage.cluster.restart({&stage.cluster.gateway()}); }

}  // namespace moehub
