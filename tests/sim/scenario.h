#pragma once

#include <string>

#include "model/config.h"
#include "plan/cluster_config.h"
#include "sim/dice.h"
#include "support/sim_network.h"

namespace moehub {

constexpr Micros kShortRetention = 5 * kSecond;
// The most that a start adds to either.
constexpr Micros kMostSettingsChange = 15 * kSecond;

// The gateways know only this group, and only its coordinators' disks and clocks are harmed. Any others are
// its *neighbours*.
constexpr GroupId kHomeGroup = 0;

struct ScenarioOptions {
  uint32_t groups = 0;  // or as the seed decides
  bool has_room_to_spare = false;
  bool is_healthy = false;
  bool has_large_experts = false;  // or as the seed decides
  bool has_long_prompts = false;   // of thousands of tokens, beside short streams
  bool has_a_wide_team = false;    // with more runners than can do without a spokesman
};

// The cluster that one seed runs.
struct Scenario {
  ClusterConfig config;
  Layout layout;
  LinkDelay delay;
  Micros link_timeout = 0;
  Micros disk_latency = 0;
  uint32_t long_prompt_one_in = 0;
  uint32_t cancel_one_in = 0;
  uint32_t erase_one_in = 0;
  uint32_t conversation_one_in = 0;
  uint32_t api_call_one_in = 0;  // the rest speak protocol/reading.h themselves
  uint32_t most_users_in_a_burst = 0;
  bool is_healthy = false;  // it has crowds instead of faults
  bool has_large_experts = false;
  bool has_a_wide_team = false;
  bool has_flex_users = false;
  bool tight_memory = false;
  bool has_room_to_spare = false;  // in every group, for the streams of all
  bool small_workers = false;      // none can hold every expert
  bool short_deadline = false;
  bool short_retention = false;
  bool changing_settings = false;  // a coordinator may start with a longer deadline or retention
  bool large_requests = false;
  uint32_t broken_machines = 0;  // this many coordinators' hubs now and then make a wrong token
  uint32_t wrong_token_one_in = 0;

  static Scenario draw(Dice& dice, const ModelConfig& model, ScenarioOptions options);
  ClusterConfig config_of(GroupId group) const;
  // Roughly the time that a short answer takes. Faults and races are aimed within it.
  Micros answer_time() const;
  std::string describe() const;
};

}  // namespace moehub
