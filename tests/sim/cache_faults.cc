// Faults that take away attention caches, and that harm the checkpoints which should replace them.

#include "base/probe.h"
#include "sim/faults.h"

namespace moehub {

void Faults::restart_together(const std::vector<SimNode*>& workers) {
  for (SimNode* worker : workers) cluster_.crash(*worker);
  undo_later([this, workers] {
    for (SimNode* worker : workers) cluster_.start(*worker);
  });
}

void Faults::crash_two_holders() {
  const PartId span = dice_.between(0, cluster_.scenario.layout.spans.size() - 1);
  std::vector<SimNode*> holders;
  std::ranges::copy_if(cluster_.workers, std::back_inserter(holders), [&](const SimNode* worker) {
    return worker->process && worker->process->worker->holdings().parts[span].streams > 0;
  });
  if (holders.size() < 2) return crash();
  if (holders.size() == 2) MOEHUB_PROBE("fault.both_holders_crashed");
  if (holders.size() > 2) MOEHUB_PROBE("fault.two_of_more_holders_crashed");
  while (holders.size() > 2) std::erase(holders, +dice_.pick(holders));
  restart_together(holders);
}

void Faults::restart_all_workers() {
  MOEHUB_PROBE("fault.all_workers_restarted");
  restart_together(cluster_.workers);
}

// Until the worker restarts or the cluster is healed. The others' restart makes streams want its checkpoints.
void Faults::hang_checkpoint_disk() {
  SimNode* worker = dice_.pick(cluster_.workers);
  hang_disk_of(*worker);
  std::vector<SimNode*> others = cluster_.workers;
  std::erase(others, worker);
  if (dice_.one_in(2)) restart_together(others);
}

// It offers its checkpoints before it can know that they will not come.
void Faults::restart_onto_a_hung_disk() {
  for (SimNode* worker : cluster_.workers) cluster_.crash(*worker);
  for (SimNode* worker : cluster_.workers) {
    cluster_.start(*worker);
    if (dice_.one_in(2)) hang_disk_of(*worker);
  }
}

void Faults::hang_disk_of(SimNode& worker) {
  if (!worker.process) return;
  MOEHUB_PROBE("fault.hung_checkpoint_disk");
  cluster_.note("hang the disk of {}", worker.name);
  worker.process->disk_executor->set_hung(true);
}

// Only a restart makes a worker read its files. Those that run on meanwhile still believe in what they wrote.
void Faults::harm_checkpoints() {
  const uint32_t one_in = dice_.pick({1, 2, 5});
  for (SimNode* worker : cluster_.workers) {
    if (dice_.one_in(4)) roll_back_checkpoints(*worker);
    for (const auto& [name, size] : worker->checkpoints.list()) {
      if (dice_.one_in(one_in)) harm_checkpoint(*worker, name);
    }
  }
  if (!dice_.one_in(4)) restart_together(cluster_.workers);
}

void Faults::roll_back_checkpoints(SimNode& worker) {
  if (worker.backups.empty()) return;
  MOEHUB_PROBE("fault.checkpoints_rolled_back");
  cluster_.note("roll back the checkpoints of {}", worker.name);
  cluster_.crash(worker);
  worker.checkpoints.files = dice_.pick(worker.backups);
  cluster_.start(worker);
}

void Faults::harm_checkpoint(SimNode& worker, const std::string& name) {
  cluster_.note("harm checkpoint {} of {}", name, worker.name);
  Bytes& contents = worker.checkpoints.files.at(name);
  // Another worker's has sound slots in the same places, but of other blocks.
  std::vector<const Bytes*> lookalikes;
  for (const SimNode* other : cluster_.workers) {
    const auto found = other->checkpoints.files.find(name);
    if (other != &worker && found != other->checkpoints.files.end()) lookalikes.push_back(&found->second);
  }
  if (!lookalikes.empty() && dice_.one_in(2)) {
    MOEHUB_PROBE("fault.checkpoint_swapped");
    contents = *dice_.pick(lookalikes);
  } else if (contents.empty() || dice_.one_in(4)) {
    MOEHUB_PROBE("fault.checkpoint_removed");
    worker.checkpoints.files.erase(name);
  } else if (dice_.one_in(3)) {
    MOEHUB_PROBE("fault.checkpoint_truncated");
    contents.resize(dice_.pick({0U, dice_.between(0, contents.size() - 1)}));
  } else {
    MOEHUB_PROBE("fault.checkpoint_flipped");
    for (size_t slots = contents.size() / 4096 + 1; slots > 0; --slots)
      dice_.pick(contents) ^= 1U << dice_.between(0, 7);
  }
}

}  // namespace moehub
