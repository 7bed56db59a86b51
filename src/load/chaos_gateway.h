#pragma once

#include "load/chaos_scenarios.h"

namespace moehub {

// Kills, freezes or drains a coordinator while clients that never resume use the gateway. None may notice.
void strike_behind_gateway(ChaosStage& stage);
void kill_gateway(ChaosStage& stage);

}  // namespace moehub
