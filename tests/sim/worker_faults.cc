// Faults among the workers that leave the whole model within every coordinator's reach.

#include "base/probe.h"
#include "sim/faults.h"

namespace moehub {

void Faults::split_workers() {
  cut_between_workers();
  heal_links_later();
}

void Faults::drop_large_packets() {
  MOEHUB_PROBE("fault.large_packets_dropped");
  const SimNode& worker = *dice_.pick(cluster_.workers);
  cluster_.note("the port of {} drops large packets", worker.name);
  network_.drop_large_packets(worker.id);
  heal_links_later();
}

void Faults::cut_between_workers() {
  MOEHUB_PROBE("fault.cut_between_workers");
  const uint32_t one_in = dice_.between(1, 3);
  for (const SimNode* from : cluster_.workers) {
    for (const SimNode* to : cluster_.workers) {
      if (from == to || !dice_.one_in(one_in)) continue;
      cluster_.note("cut {} -> {}", from->name, to->name);
      network_.cut_one_way(from->id, to->id);
    }
  }
}

void Faults::hinder_workers() {
  MOEHUB_PROBE("sim.audited_with_hindered_workers");
  if (dice_.one_in(2)) return cut_between_workers();
  for (SimNode* worker : cluster_.workers) {
    if (dice_.one_in(2)) hang_disk_of(*worker);
  }
}

void Faults::stop_hindering_workers() {
  network_.heal();
  for (SimNode* worker : cluster_.workers) {
    if (worker->process) worker->process->disk_executor->set_hung(false);
  }
}

}  // namespace moehub
