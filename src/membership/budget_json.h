#pragma once

#include <cmath>

#include <nlohmann/json.hpp>

#include "protocol/scheduling.h"

namespace moehub {

// The status's `budget`, as journal/one-budget.md describes it.
inline nlohmann::ordered_json budget_json(const SchedulingState& state) {
  using Json = nlohmann::ordered_json;
  const HubLoad& hubs = state.group.hubs;
  const Budget& budget = state.budget;
  return {{"step_us", std::lround(budget.usual_step_us)},
          {"haste_percent", std::lround(100 * budget.haste)},
          {"clock_us", std::lround(budget.period_us)},
          {"max_streams", state.most_streams},
          {"max_prompt_rows",
           budget.prompt_rows < kUnlimitedRows ? Json(std::lround(budget.prompt_rows)) : Json()},
          {"max_flex_streams", state.most_flex_streams},
          {"streams", state.group.people.running},
          {"queued", state.group.people.queued},
          {"flex_decoding", hubs.flex_decoding},
          {"flex_paused", hubs.flex_paused},
          {"flex_queued", state.group.flex.queued + state.group.flex_at_lanes}};
}

}  // namespace moehub
