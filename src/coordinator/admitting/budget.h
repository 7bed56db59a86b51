#pragma once

// The scheduling policy, as pure functions. As the time of a decoding step reaches its target, flex work
// gives way and no more than `planned_streams` are let in. Then prompts give way, while streams slow down to
// `kept_tokens_per_s`. The target falls while too many gaps are late. journal/one-budget.md has the reasons
// for each number.

#include <span>
#include <vector>

#include "plan/settings.h"
#include "protocol/scheduling.h"

namespace moehub {

struct Policy {
  const Settings& settings;
  PromptSizes prompts;
};

// One coordinator's part of the budget.
struct BudgetShare {
  uint32_t streams = 0;
  uint32_t flex_streams = 0;
  std::vector<Allowance> hubs;
};

HubLoad sum_of(std::span<const HubLoad> hubs);

// The group's budget one kSchedulingPeriod later.
Budget next_budget(const Policy& policy, Budget budget, std::span<const MemberLoad> members);

// For the member at index `self`, whose load is the sum of `hubs`.
BudgetShare share_of(const Policy& policy, const Budget& budget, std::span<const MemberLoad> members,
                     size_t self, std::span<const HubLoad> hubs);

SchedulingState state_of(const Policy& policy, const Budget& budget, std::span<const MemberLoad> members);

}  // namespace moehub
