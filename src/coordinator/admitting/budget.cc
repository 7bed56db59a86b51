#include "coordinator/admitting/budget.h"

#include <algorithm>
#include <cmath>

namespace moehub {
namespace {

constexpr float kPeriodUs = kSchedulingPeriod;
// On quiet hosts the p99 gap is about 1.8 times the mean.
constexpr float kTargetOfBeat = 0.68;
// The clock is a little quick, so that late steps and smoothing leave the pace kept.
constexpr float kClockOfBeat = 0.85;
// Where steps miss that target by themselves, prompts and flex work may still lengthen them so much.
constexpr float kPromptsStretch = 0.4;
constexpr float kFlexStretch = 0.125;
// More flex streams than this may only double a step, and so a first token's time, or take it to a third of
// the target, which nearly fills the workers.
constexpr float kFlexPerPerson = 1;
// A stream cannot be sent away again, so those past the plan are kept out while prompts can still give way.
constexpr float kAdmissionOfTarget = 0.95;
constexpr float kClearMiss = 1.1;

// How far the p99 gap is from the mean depends on the hosts, so the beat is cut until only so many are late.
constexpr float kLatePart = 0.01;
constexpr float kMostHaste = 0.4;

// The part of an error that is corrected in each period. Its effect shows about three periods later.
constexpr float kRowsGain = 0.4;
constexpr float kClockGain = 0.15;
constexpr float kFlexGain = 0.1;
constexpr float kHasteGain = 0.1;

// A piece is away for longer than a step, and an answer is often twice as long as its prompt.
constexpr float kRowsPerFlexStream = 2;
// What a stream costs shows only after its prompt, so only so many more are let in than are decoding.
constexpr float kLeastNewcomers = 16;
constexpr uint32_t kFlexNewcomers = 32;

// Percentages of a busy runner's time. More prompts than the last are a backlog.
constexpr float kBacklogShare = 66;
constexpr float kMostShare = 90;
constexpr float kUsualPrompts = 8;

MemberLoad sum_of(std::span<const MemberLoad> members) {
  MemberLoad group;
  std::vector<HubLoad> hubs;
  for (const MemberLoad& member : members) {
    hubs.push_back(member.hubs);
    group.flex_at_lanes += member.flex_at_lanes;
    for (const auto tier : {&MemberLoad::people, &MemberLoad::flex}) {
      (group.*tier).running += (member.*tier).running;
      (group.*tier).queued += (member.*tier).queued;
    }
  }
  group.hubs = moehub::sum_of(hubs);
  return group;
}

uint32_t whole(float count) { return count >= 1 ? static_cast<uint32_t>(std::min(count, 1e9F)) : 0; }

float beat_us(const Settings& settings) { return static_cast<float>(kSecond) / settings.kept_tokens_per_s; }

float aimed_beat_us(const Policy& policy, const Budget& budget) {
  return (1 - budget.haste) * beat_us(policy.settings);
}

// A step that is mostly wire says nothing about how full the workers are.
float target_us(const Policy& policy, const Budget& budget, const HubLoad& load) {
  return std::max(kTargetOfBeat * aimed_beat_us(policy, budget), 1.5F * load.wire_us);
}

// 1 up to `planned_streams`, which are owed their prompts at any pace, and 0 from a quarter more.
float owed_part(const Settings& settings, const HubLoad& load) {
  return std::clamp(5 - 4.0F * load.decoding / settings.planned_streams, 0.0F, 1.0F);
}

// Above 0 while steps have time to spare.
float slack_of(const Policy& policy, const Budget& budget, const HubLoad& load, float stretch) {
  const float target = std::max(target_us(policy, budget, load),
                                budget.bare.step_us * (1 + stretch) * owed_part(policy.settings, load));
  return std::max(1 - load.step_us / target, -1.0F);
}

uint32_t peoples_prompts(const HubLoad& load) {
  return load.prompts[kShortPrompts].streams + load.prompts[kLongPrompts].streams;
}

// Where steps alone about miss the target, many prompts get up to half of the time.
float slack_for_prompts(const Policy& policy, const Budget& budget, const HubLoad& load) {
  const float missed = std::clamp(4 * budget.bare.step_us / target_us(policy, budget, load) - 3, 0.0F, 1.0F);
  const float prompts = peoples_prompts(load);
  return slack_of(policy, budget, load,
                  std::min(kPromptsStretch + 2 * missed * prompts / load.decoding, 1.0F));
}

// Slow steps bring news less often than once a period.
float news_in(const HubLoad& load) { return kPeriodUs / std::max<float>(kPeriodUs, load.step_us); }

bool holds_people_back(const HubLoad& load) {
  return load.prompts[kShortPrompts].is_held || load.prompts[kLongPrompts].is_held;
}

float peoples_rows(const HubLoad& load) {
  return load.prompts[kShortPrompts].rows_away + load.prompts[kLongPrompts].rows_away;
}

// Not those that wait for cache room, which paused flex streams may hold.
uint32_t people_at_work(const HubLoad& load) {
  return std::max<uint32_t>(load.decoding + peoples_prompts(load), peoples_rows(load) > 0);
}

// The usual few short prompts count as part of the bare step, since a rest would double their time.
bool waits_in_a_rest(const Policy& policy, const HubLoad& load, size_t kind) {
  if (kind == kFlexPrompts) return true;
  return !policy.prompts.ride_along && (kind == kLongPrompts || load.prompts[kind].streams > kUsualPrompts);
}

bool is_bare(const Policy& policy, const BareStep& bare, const HubLoad& load) {
  for (size_t kind = 0; kind < kPromptKinds; ++kind) {
    const bool counts =
        waits_in_a_rest(policy, load, kind) || (bare.resting_us == 0 && !policy.prompts.ride_along);
    if (counts && load.prompts[kind].rows_away > 0) return false;
  }
  return load.flex_decoding == 0;
}

float next_haste(const Budget& budget, const HubLoad& load) {
  if (load.decoding == 0) return 0;
  // No haste would have hidden a stall of all streams.
  const float excess = std::min((load.late_gaps - kLatePart * load.gaps) / load.decoding, 0.1F);
  return std::clamp(budget.haste + kHasteGain * excess, 0.0F, kMostHaste);
}

BareStep next_bare_step(const Policy& policy, const Budget& budget, const HubLoad& load) {
  if (load.decoding == 0) return {};
  BareStep bare = budget.bare;
  const float step = load.step_us;
  const bool flex_runs = load.flex_decoding > 0 || load.prompts[kFlexPrompts].rows_away > 0;
  bare.quiet_us = is_bare(policy, bare, load) ? bare.quiet_us + kPeriodUs : 0;
  if (bare.quiet_us > std::max(2 * step, kPeriodUs))
    return {.step_us = step, .decoding = load.decoding, .quiet_us = bare.quiet_us};

  bare.step_us = std::min(bare.step_us, budget.usual_step_us);
  bare.age_us += kPeriodUs;
  const float longest_rest = std::max<float>(kSecond, 10 * step);
  if (bare.resting_us >= longest_rest) return {.step_us = bare.step_us, .decoding = load.decoding};
  const bool load_differs = 4 * std::abs(1.0F * load.decoding - bare.decoding) > bare.decoding;
  const bool is_outdated = bare.decoding == 0 || bare.age_us > (load_differs ? 1 : 8) * longest_rest;
  const bool sets_target = (flex_runs || holds_people_back(load)) && owed_part(policy.settings, load) > 0 &&
                           budget.usual_step_us > kClearMiss * target_us(policy, budget, load);
  const bool matters = sets_target || load.flex_decoding > 2 * kFlexPerPerson * load.decoding;
  if (bare.resting_us > 0 || (is_outdated && matters)) bare.resting_us += kPeriodUs;
  return bare;
}

float next_flex_streams(const Policy& policy, const Budget& budget, const MemberLoad& group) {
  const HubLoad& load = group.hubs;
  float slack = slack_of(policy, budget, load, kFlexStretch);
  if (budget.bare.step_us > 0 && load.flex_decoding > kFlexPerPerson * load.decoding) {
    const float most_us = std::max(2 * budget.bare.step_us, target_us(policy, budget, load) / 3);
    slack = std::clamp(1 - load.step_us / most_us, -1.0F, slack);
  }
  // Time that a clock takes from people is not spare, nor is any while they are kept out.
  const bool is_full = group.people.queued > 0 && group.people.running >= policy.settings.planned_streams;
  if (budget.period_us > 0 || is_full) slack = -1;
  if (budget.bare.resting_us > 0) slack = std::min(slack, 0.0F);
  // With no step to time, people's prompts may be using everything.
  if (load.step_us == 0 && people_at_work(load) > 0) return 0;
  const float streams =
      budget.flex_streams + kFlexGain * news_in(load) * slack * (budget.flex_streams + load.decoding + 4);
  const float used =
      std::max<float>(group.flex.running, load.prompts[kFlexPrompts].rows_away / kRowsPerFlexStream);
  return std::clamp(streams, 0.0F, 1.25F * used + 1 + load.decoding / 8.0F);
}

float next_prompt_rows(const Policy& policy, const Budget& budget, const HubLoad& load) {
  if (load.decoding == 0 || policy.prompts.ride_along) return kUnlimitedRows;
  float slack = slack_for_prompts(policy, budget, load);
  // That much would be spare without flex streams, which are giving way.
  slack += (1 - slack) * load.flex_decoding / (load.flex_decoding + load.decoding);
  const float used = peoples_rows(load);
  const float most =
      slack < 0 ? 1.25F * used + policy.prompts.piece_rows : 2 * (used + policy.prompts.window_rows);
  const float rows = std::min(budget.prompt_rows, most) * (1 + kRowsGain * news_in(load) * slack);
  return std::max(rows, policy.prompts.piece_rows / 2.0F);
}

// Streams that run as fast as they can fill the workers, whatever their number. So they run to a clock while
// the planned streams' short prompts need that time. For a crowd it would only leave workers idle.
float next_period_us(const Policy& policy, const Budget& budget, const HubLoad& load) {
  if (load.decoding == 0 || owed_part(policy.settings, load) == 0 ||
      budget.usual_step_us > 2 * beat_us(policy.settings))
    return 0;
  const float beat = aimed_beat_us(policy, budget);
  const float slack = slack_for_prompts(policy, budget, load);
  if (load.prompts[kShortPrompts].is_held) {
    if (slack >= 0 || load.flex_decoding > 0) return budget.period_us;
    return std::min(kClockOfBeat * beat,
                    std::max<float>(budget.period_us, load.step_us) * (1 - kClockGain * slack));
  }
  const float period = budget.period_us * (1 - kClockGain * std::max(slack, 0.1F));
  return period < std::min(budget.usual_step_us, kTargetOfBeat * beat) ? 0 : period;
}

// Long prompts would keep their places for long, and short ones out. So a few do not count.
uint32_t uncounted_prompts(const HubLoad& load) {
  return std::min<uint32_t>(load.prompts[kLongPrompts].streams, kLeastNewcomers);
}

// At any pace. Those prompts will decode too, so a small plan has room for fewer.
uint32_t owed_streams(const Settings& settings, const HubLoad& load) {
  return settings.planned_streams + std::min(uncounted_prompts(load), settings.planned_streams / 8);
}

uint32_t next_streams(const Policy& policy, const Budget& budget, const HubLoad& load) {
  if (load.step_us == 0) return 0;
  const float at_pace = (load.decoding + load.flex_decoding) * kAdmissionOfTarget *
                        target_us(policy, budget, load) / std::max(budget.usual_step_us, budget.period_us);
  const float newcomers = kLeastNewcomers + std::min(budget.prompts_done, 32 + load.decoding / 32.0F);
  const float uncounted = uncounted_prompts(load);
  return whole(std::min(at_pace, load.decoding + newcomers) + (at_pace > load.decoding ? uncounted : 0));
}

// An equal part of `total`, but what some do not want goes to those that want more.
template <typename Taker>
uint32_t part_of(uint32_t total, std::span<const Taker> takers, size_t self, const auto& want_of) {
  std::vector<std::pair<uint32_t, size_t>> wants;
  uint64_t wanted = 0;
  for (const Taker& taker : takers) wanted += wants.emplace_back(want_of(taker), wants.size()).first;
  if (wanted <= total) return wants[self].first + (total - wanted) / wants.size();
  std::ranges::sort(wants);
  for (size_t left = wants.size(); const auto& [want, index] : wants) {
    const auto part = std::min<uint32_t>(want, total / left--);
    if (index == self) return part;
    total -= part;
  }
  return 0;
}

uint32_t streams_of(uint32_t owed, uint32_t budget, std::span<const MemberLoad> members, size_t self,
                    const TierLoad& group) {
  const TierLoad& own = members[self].people;
  const uint32_t fair = part_of(budget, members, self,
                                [](const MemberLoad& one) { return one.people.running + one.people.queued; });
  const uint32_t free = part_of(budget - std::min(budget, group.running), members, self,
                                [](const MemberLoad& one) { return one.people.queued; });
  // A nearly idle member does not wait for a full one's long answers to end.
  const uint32_t streams = std::min(fair, std::max(own.running + free, budget / 32 + 1));
  // Nor does a planned stream wait for the peers to hear of it.
  const uint32_t unplanned = owed - std::min(owed, group.running);
  return unplanned > 0 && group.queued == own.queued
             ? std::max(streams, own.running + std::min(unplanned, 4U))
             : streams;
}

// For each hub that has such prompts.
std::array<float, kPromptKinds> rows_of(const Policy& policy, const Budget& budget, const HubLoad& load,
                                        float flex_rows) {
  const float least = policy.prompts.piece_rows / 2.0F;
  const float for_long =
      std::max({budget.prompt_rows - load.prompts[kShortPrompts].rows_away, budget.prompt_rows / 4, least});
  // Where the pace is out of reach anyway, a lone prompt is not slowed for it.
  const bool is_slow =
      std::max(budget.usual_step_us, budget.bare.step_us * (1 + kPromptsStretch)) > beat_us(policy.settings);
  std::array rows{std::max<float>(budget.prompt_rows, is_slow ? policy.prompts.window_rows : 0), for_long,
                  flex_rows};
  for (size_t kind = 0; kind < kPromptKinds; ++kind) {
    const bool rests = budget.bare.resting_us > 0 && waits_in_a_rest(policy, load, kind);
    rows[kind] = rests ? 0 : rows[kind] / std::max(1U, load.prompts[kind].hubs);
  }
  return rows;
}

// A backlog gets more while streams have the time, and no prompt need spare the flex steps on its runner.
uint8_t prompt_share_of(const Policy& policy, const Budget& budget, const HubLoad& load) {
  if (policy.prompts.ride_along && load.decoding > 0) return kUsualPromptShare;
  const bool has_backlog = load.prompts[kLongPrompts].streams > 0 || peoples_prompts(load) > kUsualPrompts;
  const bool has_time = budget.usual_step_us * policy.settings.kept_tokens_per_s < kSecond;
  const float flex_part = load.flex_decoding / std::max(1.0F, 1.0F * load.flex_decoding + load.decoding);
  return whole(std::lerp(has_backlog && has_time ? kBacklogShare : kUsualPromptShare, kMostShare, flex_part));
}

bool flex_fills_the_plan(const Settings& settings, const HubLoad& load) {
  return people_at_work(load) == 0 || settings.kept_tokens_per_s == 0;
}

}  // namespace

// The step is a harmonic mean, so that one hub with slow links does not hold back the whole group.
HubLoad sum_of(std::span<const HubLoad> hubs) {
  HubLoad sum;
  float timed = 0;
  float steps_per_us = 0;
  for (const HubLoad& hub : hubs) {
    sum.decoding += hub.decoding;
    sum.flex_decoding += hub.flex_decoding;
    sum.flex_paused += hub.flex_paused;
    sum.prompts_done += hub.prompts_done;
    for (size_t kind = 0; kind < kPromptKinds; ++kind) {
      PromptLoad& prompts = sum.prompts[kind];
      prompts.streams += hub.prompts[kind].streams;
      prompts.hubs += hub.prompts[kind].hubs;
      prompts.rows_away += hub.prompts[kind].rows_away;
      prompts.is_held |= hub.prompts[kind].is_held;
    }
    const float streams = hub.decoding + hub.flex_decoding;
    if (streams == 0 || hub.step_us == 0) continue;
    sum.wire_us = timed == 0 ? hub.wire_us : std::min(sum.wire_us, hub.wire_us);
    sum.gaps += hub.gaps;
    sum.late_gaps += hub.late_gaps;
    timed += streams;
    steps_per_us += streams / hub.step_us;
  }
  if (timed > 0) sum.step_us = whole(timed / steps_per_us);
  return sum;
}

Budget next_budget(const Policy& policy, Budget budget, std::span<const MemberLoad> members) {
  if (policy.settings.kept_tokens_per_s == 0) return {};
  const MemberLoad group = sum_of(members);
  const HubLoad& load = group.hubs;
  const bool is_first = budget.usual_step_us == 0 || load.step_us == 0;
  // One stall says nothing about the pace.
  const float step = is_first ? load.step_us : std::min<float>(load.step_us, 2 * budget.usual_step_us);
  budget.usual_step_us = std::lerp(budget.usual_step_us, step, is_first ? 1 : news_in(load) / 6);
  budget.prompts_done = budget.prompts_done * 0.9F + load.prompts_done;
  budget.haste = next_haste(budget, load);
  budget.bare = next_bare_step(policy, budget, load);
  budget.flex_streams = next_flex_streams(policy, budget, group);
  // Steps are quick during a rest, but not because there is time to spare.
  if (budget.bare.resting_us > 0) return budget;
  budget.prompt_rows = next_prompt_rows(policy, budget, load);
  budget.period_us = next_period_us(policy, budget, load);
  budget.streams = next_streams(policy, budget, load);
  return budget;
}

SchedulingState state_of(const Policy& policy, const Budget& budget, std::span<const MemberLoad> members) {
  const Settings& settings = policy.settings;
  const MemberLoad group = sum_of(members);
  SchedulingState state{group, budget, std::max(budget.streams, owed_streams(settings, group.hubs)),
                        whole(budget.flex_streams)};
  if (flex_fills_the_plan(settings, state.group.hubs)) {
    const uint32_t people = std::min(settings.planned_streams, people_at_work(state.group.hubs));
    state.most_flex_streams = std::max(state.most_flex_streams, settings.planned_streams - people);
  }
  return state;
}

BudgetShare share_of(const Policy& policy, const Budget& budget, std::span<const MemberLoad> members,
                     size_t self, std::span<const HubLoad> hubs) {
  const Settings& settings = policy.settings;
  const SchedulingState state = state_of(policy, budget, members);
  const MemberLoad& group = state.group;
  const bool keeps_pace = settings.kept_tokens_per_s > 0;
  const uint32_t flex = state.most_flex_streams;
  float flex_rows = kRowsPerFlexStream * whole(budget.flex_streams);
  if (flex_fills_the_plan(settings, group.hubs))
    flex_rows = std::max<float>(flex_rows, policy.prompts.window_rows * members.size() * hubs.size());

  const auto answers = [](const HubLoad& load) { return load.flex_decoding + load.flex_paused; };
  const uint32_t streams =
      streams_of(owed_streams(settings, group.hubs), state.most_streams, members, self, group.people);
  const auto wanted = [](const MemberLoad& one) { return one.flex.running + one.flex.queued; };
  // Spare places may be fewer than the members, and without a queue none could show that it wants one.
  const uint32_t flex_streams =
      std::max<uint32_t>(part_of(flex, members, self, wanted), wanted(group) < flex);
  BudgetShare share{std::min(keeps_pace ? streams : UINT32_MAX, settings.max_running_streams),
                    std::min({flex_streams, answers(members[self].hubs) + kFlexNewcomers,
                              settings.max_running_streams -
                                  std::min(settings.max_running_streams, members[self].people.running)})};
  if (group.people.queued > 0) share.flex_streams = 0;

  const uint32_t flex_decoding = part_of(budget.bare.resting_us > 0 ? 0 : flex, members, self,
                                         [&](const MemberLoad& one) { return answers(one.hubs); });
  for (size_t hub = 0; hub < hubs.size(); ++hub) {
    share.hubs.push_back({whole(budget.period_us), part_of(flex_decoding, hubs, hub, answers),
                          rows_of(policy, budget, group.hubs, flex_rows),
                          prompt_share_of(policy, budget, group.hubs)});
  }
  return share;
}

}  // namespace moehub
