#include "load/chaos_scenarios.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

#include "load/chaos_gateway.h"
#include "load/file_damage.h"
#include "load/run_clock.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

// By then whatever was saved before an outage has reached its readers.
constexpr Micros kInFlight = kSecond;

void linger(ChaosStage& stage, Micros least_ms, Micros most_ms) {
  sleep_for(std::uniform_int_distribution(least_ms, most_ms)(stage.random) * kMillisecond);
}

// Mostly a moment, and sometimes long enough for the node to be written off.
void linger_absent(ChaosStage& stage) { linger(stage, 20, stage.random() % 8 == 0 ? 1800 : 400); }

NodeList pick(ChaosStage& stage, NodeList nodes, size_t count = 1) {
  std::ranges::shuffle(nodes, stage.random);
  nodes.resize(std::min(count, nodes.size()));
  return nodes;
}

// More tokens than could have been in flight, so some were made after the call.
void await_tokens(ChaosStage& stage, std::string_view what) {
  const uint64_t enough = stage.load.tokens + 70ULL * stage.load.users_heard;
  stage.cluster.await(what, [&] { return stage.load.tokens > enough; });
}

void calm_down(ChaosStage& stage) {
  stage.cluster.await_calm();
  await_tokens(stage, "tokens from a whole cluster");
  stage.cluster.await_calm();
}

void hold_outage(ChaosStage& stage, Outage::Kind kind) {
  const Micros begin = run_time();
  linger(stage, 300, 1600);
  stage.outages.push_back({kind, begin, run_time(), begin + kInFlight, ChaosCluster::kStruckGroup});
}

void kill_and_restart(ChaosStage& stage, const NodeList& nodes) {
  stage.cluster.kill(nodes);
  linger_absent(stage);
  stage.cluster.restart(nodes);
}

void freeze_and_wake(ChaosStage& stage, const NodeList& nodes) {
  ChaosCluster::freeze(nodes);
  linger_absent(stage);
  ChaosCluster::wake(nodes);
}

void kill_worker(ChaosStage& stage) { kill_and_restart(stage, pick(stage, stage.cluster.workers())); }
void freeze_worker(ChaosStage& stage) { freeze_and_wake(stage, pick(stage, stage.cluster.workers())); }
void kill_coordinator(ChaosStage& stage) {
  kill_and_restart(stage, pick(stage, stage.cluster.coordinators()));
}
void freeze_coordinator(ChaosStage& stage) {
  freeze_and_wake(stage, pick(stage, stage.cluster.coordinators()));
}
void kill_several(ChaosStage& stage) { kill_and_restart(stage, pick(stage, stage.cluster.everyone(), 3)); }
void freeze_several(ChaosStage& stage) { freeze_and_wake(stage, pick(stage, stage.cluster.everyone(), 3)); }

void kill_all(ChaosStage& stage) {
  kill_and_restart(stage, stage.cluster.everyone());
  await_tokens(stage, "tokens after every node restarted");
}

void kill_all_twice(ChaosStage& stage) {
  stage.cluster.restart(stage.cluster.everyone());
  linger(stage, 20, 700);
  kill_all(stage);
}

// A majority dies, and service must return with only one of them.
void lose_majority(ChaosStage& stage) {
  calm_down(stage);
  const NodeList& coordinators = stage.cluster.coordinators();
  NodeList victims = pick(stage, coordinators, coordinators.size() / 2 + 1);
  stage.cluster.kill(victims);
  hold_outage(stage, Outage::Kind::kNoMajority);
  stage.cluster.restart({victims.back()});
  victims.pop_back();
  await_tokens(stage, "tokens from a bare majority");
  stage.cluster.restart(victims);
}

void lose_layer(ChaosStage& stage) {
  calm_down(stage);
  const uint32_t layer = stage.random() % stage.model.config.layers;
  const NodeList victims = stage.cluster.holders_of(layer);
  stage.cluster.kill(victims);
  hold_outage(stage, Outage::Kind::kNoLayer);
  // It was no outage if another worker took the layer on meanwhile, or another group has it.
  const NodeList holders = stage.cluster.holders_of(layer);
  if (stage.cluster.groups() > 1 ||
      std::ranges::any_of(holders, [](const LocalNode* node) { return node->process.alive(); })) {
    stage.outages.pop_back();
  }
  stage.cluster.restart(victims);
  await_tokens(stage, "tokens after a layer came back");
}

void kill_two_holders(ChaosStage& stage) {
  stage.cluster.await_calm();
  const NodeList holders = stage.cluster.cache_holders_of(stage.random() % stage.model.config.layers);
  kill_and_restart(stage, pick(stage, holders.empty() ? stage.cluster.workers() : holders, 2));
}

void kill_all_workers(ChaosStage& stage) {
  kill_and_restart(stage, stage.cluster.workers());
  await_tokens(stage, "tokens after every worker restarted");
}

fs::path checkpoints_of(const LocalNode& worker) { return worker.data_dir / "checkpoints"; }
fs::path older_copy_of(const fs::path& folder) { return folder.string() + ".older"; }

void put_back_older_copy(const fs::path& folder) {
  fs::remove_all(folder);
  fs::rename(older_copy_of(folder), folder);
}

// Every worker is killed, since checkpoints are read only when no copy in memory is left.
void meddle_with_checkpoints(ChaosStage& stage, const std::function<void(const fs::path&)>& meddle) {
  stage.cluster.kill(stage.cluster.workers());
  for (const LocalNode* worker : stage.cluster.workers()) meddle(checkpoints_of(*worker));
  stage.cluster.restart(stage.cluster.workers());
  await_tokens(stage, "tokens from workers whose checkpoints were harmed");
}

void damage_checkpoints(ChaosStage& stage) {
  calm_down(stage);
  size_t harmed = 0;
  meddle_with_checkpoints(stage,
                          [&](const fs::path& folder) { harmed += harm_some_files(folder, stage.random); });
  fmt::print("{:21}{} checkpoints harmed\n", "", harmed);
}

void roll_back_checkpoints(ChaosStage& stage) {
  calm_down(stage);
  meddle_with_checkpoints(stage, [](const fs::path& folder) { fs::copy(folder, older_copy_of(folder)); });
  calm_down(stage);
  meddle_with_checkpoints(stage, put_back_older_copy);
}

void empty_disk(const LocalNode& node) {
  for (const fs::directory_entry& entry : fs::directory_iterator(node.data_dir)) fs::remove_all(entry);
}

// The promises assume that a majority keeps its disks, so disks are harmed one at a time, between calms.
void wipe_coordinator(ChaosStage& stage) {
  calm_down(stage);
  const NodeList victim = pick(stage, stage.cluster.coordinators());
  stage.cluster.kill(victim);
  empty_disk(*victim[0]);
  stage.cluster.restart(victim);
  stage.cluster.await_calm();
}

// The newest tokens are left on one disk alone, and that one is frozen while the other two meet.
void wipe_beside_laggard(ChaosStage& stage) {
  calm_down(stage);
  const NodeList nodes = pick(stage, stage.cluster.coordinators(), 3);
  const NodeList laggard = {nodes[0]};
  const NodeList wiped = {nodes[1]};
  const NodeList keeper = {nodes[2]};
  stage.cluster.kill(laggard);
  await_tokens(stage, "tokens without one coordinator");
  ChaosCluster::freeze(keeper);
  stage.cluster.kill(wiped);
  empty_disk(*wiped[0]);
  stage.cluster.restart({laggard[0], wiped[0]});
  linger(stage, 50, 2000);
  ChaosCluster::wake(keeper);
  stage.cluster.await_calm();
}

void roll_back_coordinator(ChaosStage& stage) {
  calm_down(stage);
  const NodeList victim = pick(stage, stage.cluster.coordinators());
  const fs::path& disk = victim[0]->data_dir;
  stage.cluster.kill(victim);
  fs::copy(disk, older_copy_of(disk), fs::copy_options::recursive);
  stage.cluster.restart(victim);
  calm_down(stage);
  stage.cluster.kill(victim);
  put_back_older_copy(disk);
  stage.cluster.restart(victim);
  stage.cluster.await_calm();
}

// The coordinator is stopped, or runs on undisturbed, or has a write fail or is killed straight afterwards.
void damage_store(ChaosStage& stage, FileHarm harm) {
  calm_down(stage);
  const NodeList victim = pick(stage, stage.cluster.coordinators());
  const uint64_t circumstance = stage.random() % 4;
  if (circumstance == 0) stage.cluster.kill(victim);
  const DamagedFile file(victim[0]->data_dir, harm, stage.random);
  fmt::print("{:21}{}: {}\n", "", victim[0]->name, file.description());
  if (circumstance <= 1) stage.cluster.restart(victim);
  if (circumstance == 2) {
    ChaosCluster::refuse_writes(*victim[0], true);
    linger(stage, 100, 300);
    ChaosCluster::refuse_writes(*victim[0], false);
  }
  stage.cluster.await(victim[0]->name + " to get rid of the damaged file",
                      [&] { return file.is_harmless(); });
  // A status can be half a second old.
  linger(stage, 600, 600);
  stage.cluster.await_calm();
}

void flip_bit(ChaosStage& stage) { damage_store(stage, FileHarm::kFlip); }
void truncate_file(ChaosStage& stage) { damage_store(stage, FileHarm::kTruncation); }
void overwrite_file(ChaosStage& stage) { damage_store(stage, FileHarm::kOverwriting); }

void fill_disk(ChaosStage& stage) {
  stage.cluster.await_calm();
  const LocalNode& victim = *pick(stage, stage.cluster.coordinators())[0];
  ChaosCluster::refuse_writes(victim, true);
  linger(stage, 100, 800);
  ChaosCluster::refuse_writes(victim, false);
  stage.cluster.await_calm();
}

void drain(ChaosStage& stage) {
  stage.cluster.await_calm();
  const LocalNode& victim = *pick(stage, stage.cluster.everyone())[0];
  if (stage.cluster.administer(victim, "drain")) linger(stage, 100, 800);
  stage.cluster.await(victim.name + " to be undrained",
                      [&] { return stage.cluster.administer(victim, "undrain"); });
}

void terminate(ChaosStage& stage) {
  stage.cluster.await_calm();
  const NodeList victim = pick(stage, stage.cluster.everyone());
  stage.cluster.kill(victim, SIGTERM);
  stage.cluster.restart(victim);
}

bool can_spare_a_coordinator(const ChaosCluster& cluster) { return cluster.coordinators().size() >= 3; }
bool has_groups(const ChaosCluster& cluster) { return cluster.groups() > 1; }
bool has_sites(const ChaosCluster& cluster) {
  return cluster.sites().size() >= 3 && can_spare_a_coordinator(cluster);
}
bool has_other_program(const ChaosCluster& cluster) {
  return !cluster.other_program().empty() && can_spare_a_coordinator(cluster);
}

constexpr auto kScenarios = std::to_array<ChaosScenario>({
    {"kill-worker", 22, kill_worker},
    {"freeze-worker", 18, freeze_worker},
    {"kill-coordinator", 14, kill_coordinator},
    {"freeze-coordinator", 14, freeze_coordinator},
    {"kill-several", 6, kill_several},
    {"freeze-several", 8, freeze_several},
    {"kill-all", 2, kill_all},
    {"kill-all-twice", 2, kill_all_twice},
    {"lose-majority", 2, lose_majority},
    {"lose-layer", 2, lose_layer},
    {"kill-two-holders", 4, kill_two_holders},
    {"kill-all-workers", 2, kill_all_workers},
    {"damage-checkpoints", 2, damage_checkpoints},
    {"roll-back-checkpoints", 1, roll_back_checkpoints},
    {"wipe-coordinator", 1, wipe_coordinator, can_spare_a_coordinator},
    {"wipe-beside-laggard", 2, wipe_beside_laggard, can_spare_a_coordinator},
    {"roll-back-coordinator", 1, roll_back_coordinator, can_spare_a_coordinator},
    {"flip-bit", 2, flip_bit, can_spare_a_coordinator},
    {"truncate-file", 2, truncate_file, can_spare_a_coordinator},
    {"overwrite-file", 2, overwrite_file, can_spare_a_coordinator},
    {"fill-disk", 2, fill_disk},
    {"drain", 2, drain},
    {"terminate", 2, terminate},
    {"behind-gateway", 6, strike_behind_gateway, can_spare_a_coordinator},
    {"lose-workers", 3, lose_workers_behind_gateway, has_groups},
    {"switch-group", 3, switch_group_behind_gateway, has_groups},
    {"lose-site", 6, lose_site_behind_gateway, has_sites},
    {"upgrade", 6, roll_behind_gateway, has_other_program},
    {"kill-gateway", 2, kill_gateway},
});

}  // namespace

std::span<const ChaosScenario> chaos_scenarios() { return kScenarios; }

}  // namespace moehub
