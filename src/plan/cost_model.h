#pragma once

// Predicts a layout's speed. Each thread is a server that takes whatever is waiting as its next batch, and
// the streams circulate among the servers.

#include <cstdint>
#include <string>
#include <vector>

#include "model/config.h"
#include "plan/cluster_config.h"
#include "plan/placement.h"

namespace moehub {

// One core of an AMD EPYC with AVX-512 VNNI, which is what speed = 100 means. Only ratios choose a layout.
// Fitted to the runs in journal/placement.md.
struct MachineCosts {
  double multiply_adds_per_us = 56'000;
  double large_multiply_adds_per_us = 300'000;  // in a model with large experts
  double memory_bytes_per_us = 10'000;
  double layer_row_us = 0.2;  // norms, softmax and routing for one row in one layer
  double message_us = 4;      // to read, wake for and write one batch on a link
  double message_row_us = 0.2;
  double sample_us = 28;       // embedding, sampling and reporting one token, without the head's matrix
  double prompt_rows = 0.5;    // for each token made
  double fan_out_wait = 0.15;  // the last of several replies is this much later for each doubling
  uint32_t context = 2000;     // of the average step
};
constexpr MachineCosts kMachineCosts;
// With the rates that `moehub preflight` has measured, and the planned context.
MachineCosts costs_of(const Settings& settings);

// An answer fills the last two thirds of its context.
uint32_t planned_prompt_rows(const Settings& settings, const ModelConfig& model);

struct Prediction {
  double token_us = 0;        // between two tokens of one stream
  double slow_token_us = 0;   // the slowest 1% of those, with prompts; 0 with small experts
  double first_token_us = 0;  // of a prompt of planned_prompt_rows()
  double wire_us = 0;         // of token_us, in flight
  double link_bytes_per_token = 0;
  uint32_t micro_batches = 1;
  std::string bottleneck;        // where a token spends the most time: "round trips", "workers" or "hubs"
  std::vector<NodeId> left_out;  // workers that would only hold the others up
};

// Reading the weights costs more than the arithmetic, and a pass is long enough to share among threads.
bool is_heavy(const ModelConfig& model);

double round_trips_per_token(const Layout& layout, const ModelConfig& model);

// Microseconds of arithmetic that one token needs from a part.
double part_work_us(const MachineCosts& costs, const Layout& layout, PartId part, const ModelConfig& model);

// The most positions for which the group's workers could compute in `time`, as pieces of prompts.
uint64_t positions_within(Micros time, const ClusterConfig& config, const ModelConfig& model, GroupId group);

// For `streams` at once in the group that `seats` are the workers of. Every part has a holder.
Prediction predict(const ClusterConfig& config, const ModelConfig& model, const Layout& layout,
                   const std::vector<WorkerSeat>& seats, uint32_t streams);

// Terms that plan/stage_costs.h shares.
double cores_of(const NodeConfig& node);
double cache_row_bytes(const ModelConfig& model);
double expert_read_bytes(const ModelConfig& model);
double head_weights(const ModelConfig& model);
// To draw a token with top_p. round_trips_per_token() counts only those of the layers.
double head_round_trips(const Layout& layout);
// How many of `things` are hit by `uses` even draws.
double touched(double things, double uses);
double dense_row_us(const MachineCosts& costs, const ModelConfig& model, const Span& span);
const char* bottleneck(double wire_us, double hubs_us, double workers_us);

// settings.hub_lanes, or else the default for this kind of layout and model.
uint32_t hub_lanes_for(const Settings& settings, LayoutKind kind, const ModelConfig& model);

}  // namespace moehub
