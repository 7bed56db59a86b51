#pragma once

// The cost model for large experts, whose reading sets the pace. A span and its shards are a stage, and the
// workers that hold them its team. A team takes one batch through a layer at a time, and reads each expert
// once.

#include <cstdint>
#include <vector>

#include "model/config.h"
#include "plan/cost_model.h"

namespace moehub {

// How many of a layer's experts a batch reads.
double experts_reached(const ModelConfig& model, double rows);
// How many experts fewer a worker reads if `team` workers with `rows` each share them out.
double reads_saved_by_sharing(const ModelConfig& model, double rows, double team);
// What a layer's dispatch and combine take in a team, given the usual round trip and its spread.
double exchange_us(double round_trip_us, double spread_us, double team);

Prediction predict_in_stages(const ClusterConfig& config, const ModelConfig& model, const Layout& layout,
                             const std::vector<WorkerSeat>& seats, uint32_t streams);

}  // namespace moehub
