#pragma once

#include "load/chaos_scenarios.h"

namespace moehub {

// Kills, freezes or drains a coordinator while clients that never resume use the gateway. None may notice.
void strike_behind_gateway(ChaosStage& stage);
// The same while every worker of one group is dead or frozen.
void lose_workers_behind_gateway(ChaosStage& stage);
// The same for every node of a site or rack.
void lose_site_behind_gateway(ChaosStage& stage);
// Nor may they notice an upgrade or its undoing, or a group that goes on standby and returns.
void roll_behind_gateway(ChaosStage& stage);
// Rolls every node that still runs the other program, and the gateway last.
void finish_upgrade(ChaosStage& stage);
void switch_group_behind_gateway(ChaosStage& stage);
void kill_gateway(ChaosStage& stage);

}  // namespace moehub
