#include "coordinator/coordinator.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/beat.h"
#include "coordinator/erasing/erasure_questions.h"
#include "coordinator/hosting/kept_streams.h"
#include "coordinator/upkeep/loss_commands.h"
#include "plan/cost_model.h"
#include "protocol/groups.h"

namespace moehub {
namespace {

constexpr Micros kAssessmentInterval = 100 * kMillisecond;
// Longer than coordinators differ in noticing that workers have died.
constexpr Micros kOutdonePatience = kSecond;

StreamOptions stream_options(const ClusterConfig& config, const ModelConfig& model, NodeId self,
                             uint64_t model_fingerprint, uint64_t takeover, uint32_t newest_format) {
  StreamOptions options{.settings = config.settings,
                        .model_fingerprint = model_fingerprint,
                        .takeover = takeover,
                        .newest_format = newest_format};
  const GroupId group = options.group = config.find(self)->group;
  for (const NodeConfig* member : config.coordinators(group)) options.members.push_back(member->id());
  options.models = {{model_fingerprint, model}};
  options.positions_per_second = std::max<uint64_t>(1, positions_within(kSecond, config, model, group));
  options.max_prompt_positions = prompt_backlog_limit(config, model, group);
  return options;
}

}  // namespace

Coordinator::Coordinator(const ClusterConfig& config, const ModelConfig& model, uint64_t model_fingerprint,
                         const Clock& clock, Transport& transport, Store& store, Membership& membership,
                         uint64_t seed, uint64_t takeover, uint32_t newest_format)
    : clock_(clock),
      transport_(transport),
      membership_(membership),
      api_lanes_(config.settings.api_lanes),
      streams_(
          stream_options(config, model, transport.self().node(), model_fingerprint, takeover, newest_format),
          clock, transport, store, seed),
      census_(membership.gossiper(), streams_.replica(), clock, transport, seed),
      introductions_(membership.gossiper(), streams_.replica(), clock, transport),
      usage_heir_(membership.gossiper().census(), streams_.replica(), clock, transport),
      erasure_recall_(streams_.replica(), clock, transport) {
  membership.keep_links_to(std::bind_front(&StreamService::has_session_with, &streams_));
  streams_.set_workers(membership.groups(), coverage_);
}

void Coordinator::on_message(const Envelope& envelope) {
  streams_.on_message(envelope);
  introductions_.on_message(envelope);
  usage_heir_.on_message(envelope);
  erasure_recall_.on_message(envelope);
  answer_about_erasures(envelope, streams_.options().members, streams_.replica(), transport_);
  vouch_for_kept_streams(envelope, streams_.replica(), streams_.hosts().groups(), transport_);
  envelope.handle<AdminCommand>([&](const AdminCommand& command) {
    if (command.action == AdminAction::kForgetGroup) return census_.forget(envelope.from, command);
    if (const auto reply = answer_about_loss(command, streams_.options().members, streams_.replica()))
      transport_.send(envelope.from, *reply);
  });
}

void Coordinator::on_link_down(Address peer) { streams_.on_link_down(peer); }

Micros Coordinator::poll() {
  if (clock_.now() >= next_assessment_ || covered_ != membership_.missing_coverage().empty() ||
      coverage_ != membership_.coverage() || draining_ != membership_.draining() ||
      lags_ == membership_.lag().empty()) {
    assess();
  }
  return std::min(streams_.poll(), next_assessment_);
}

template <typename Message>
void Coordinator::tell_api_lanes(const Message& message) {
  for (uint32_t lane = 0; lane < api_lanes_; ++lane)
    transport_.send(Address::of(transport_.self().node(), kFirstApiLane + lane), message);
}

// With a wrong or unchecked clock it serves nothing itself, but they still pass requests on to other groups.
void Coordinator::correct_api_lanes_clocks(const ReplicaHealth& records, Micros checked_offset) {
  if (!streams_.replica().known_wall()) {
    const ClockCorrection& by_others = membership_.gossiper().clock_check();
    if (!correction_.holds_for(clock_) && by_others.holds_for(clock_))
      tell_api_lanes(correction_ = by_others);
    return;
  }
  if (correction_.holds_for(clock_) && !correction_.wall_offset && !records.clock_far_off) return;
  correction_ = {.checked_offset = checked_offset};
  if (records.clock_far_off) correction_.wall_offset = streams_.replica().wall() - clock_.now();
  tell_api_lanes(correction_);
}

// That others compute another model is no reason to go on serving, if a peer can serve this group's too.
bool Coordinator::relies_on_other_groups(bool peer_has_workers) {
  outdone_since_ = peer_has_workers && !covered_ ? std::min(outdone_since_, clock_.now()) : kNever;
  if (outdone_since_ > clock_.now() - kOutdonePatience) return streams_.others_compute();
  return streams_.hosts().others_compute(streams_.options().model_fingerprint);
}

void Coordinator::assess() {
  next_assessment_ = next_beat(clock_.now(), kAssessmentInterval);
  covered_ = membership_.missing_coverage().empty();
  draining_ = membership_.draining();
  lags_ = !membership_.lag().empty();
  // Read first, so that a clock which jumps after the next line does not pass for checked.
  const Micros checked_offset = clock_.wall() - clock_.now();
  const ReplicaHealth records = streams_.replica().health();
  coverage_ = membership_.coverage();
  GroupTable groups = membership_.groups();
  census_.update(groups);
  const std::string why_unwelcome = introductions_.update(groups);
  usage_heir_.update(groups.home);
  erasure_recall_.update(groups);
  const bool peer_has_workers = groups.find(groups.home)->computes();
  streams_.set_workers(std::move(groups), coverage_);
  const bool has_workers = relies_on_other_groups(peer_has_workers) || covered_;
  Condition condition =
      assess_condition(records, has_workers ? "" : membership_.missing_coverage(), draining_,
                       membership_.peers_seem_to_serve() || !covered_, membership_.lag());
  if (condition.health.serving && !why_unwelcome.empty())
    condition.health = {false, condition.hindrance = why_unwelcome};
  const GroupTable& table = streams_.hosts().groups();
  const Closure& closure = streams_.closure();
  if (condition.health.serving && !closure.is_open() &&
      !std::ranges::find(table.groups, table.home, &GroupNews::group)->standby)
    condition.health = {false, closure.is_forgotten() ? kHoldsForgottenStreams : kClosedInService};
  if (const std::string& replaced = membership_.gossiper().why_replaced(); !replaced.empty())
    condition = {.health = {false, replaced}, .broken = true, .hindrance = replaced};
  condition.may_lack_models = streams_.hosts().groups().lacks_a_group();
  streams_.set_condition(condition);
  membership_.gossiper().set_group_time(streams_.replica().known_wall());
  correct_api_lanes_clocks(records, checked_offset);

  CoordinatorState state = streams_.state();
  state.caught_up = !records.catching_up && records.store_error.empty();
  state.current = records.current;
  state.disk_suspect = records.disk_suspect;
  state.disk_fault = records.store_error.empty() ? records.damage : records.store_error;
  state.disk_damaged = !records.damage.empty();
  state.damaged_wall = records.damaged_wall;
  state.store_format = records.format;
  membership_.set_state(state);
  membership_.set_scheduling(streams_.scheduling());

  if (condition.health == announced_) return;
  announced_ = condition.health;
  if (announced_.lags) {
    spdlog::warn("handing streams over: {}", announced_.reason);
  } else if (announced_.serving) {
    spdlog::info("serving");
  } else {
    spdlog::warn("not serving: {}", announced_.reason);
  }
  membership_.set_health(announced_);
  tell_api_lanes(announced_);
}

}  // namespace moehub
