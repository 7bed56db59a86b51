#include "membership/conviction_book.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/membership.h"

namespace moehub {
namespace {

bool has(const Convictions& convictions, const Conviction& one) {
  return std::ranges::any_of(convictions.all, [&](const Conviction& it) { return it.is_same_as(one); });
}

}  // namespace

ConvictionBook::ConvictionBook(const ClusterConfig& config, const ConvictionHost& host,
                               std::function<void()> drain, const Clock& clock, Transport& transport,
                               uint64_t boot, std::function<Micros()> group_wall)
    : config_(config),
      host_(host),
      drain_(std::move(drain)),
      group_wall_(std::move(group_wall)),
      clock_(clock),
      transport_(transport),
      self_(transport.self()),
      boot_(boot),
      started_wall_(clock.wall()),
      is_coordinator_(config.find(self_.node())->role == Role::kCoordinator),
      kept_{host.saved},
      has_news_(!host.saved.empty()) {}

void ConvictionBook::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  if (envelope.kind == RollCall::kKind) {
    caller_ = from.node();
    if (!kept_.all.empty()) transport_.send(from, kept_);
    if (!own_.all.empty() && !have_saved_.contains(caller_)) transport_.send(from, own_);
  }
  envelope.handle<Confession>([&](const Confession& confession) { on_confession(confession); });
  if (from == self_) return;
  envelope.handle<Convictions>([&](const Convictions& heard) {
    if (is_coordinator_) keep(heard);
    if (heard.wants_answer) return transport_.send(from, kept_);
    if (std::ranges::all_of(own_.all, [&](const Conviction& it) { return has(heard, it); }))
      have_saved_.insert(from.node());
  });
}

void ConvictionBook::on_confession(const Confession& confession) {
  const Conviction conviction{self_.node(),    boot_,         confession.rival,
                              confession.work, started_wall_, clock_.wall()};
  if (has(own_, conviction)) return;
  own_.all.push_back(conviction);
  have_saved_.clear();
  if (conviction.is_proved()) {
    MOEHUB_PROBE("audit.confessed");
    spdlog::error("this machine has miscomputed {}: stopping once the coordinators know", conviction.work);
    tell_hubs(confession);
    drain_();
  }
  if (!is_coordinator_) return;
  keep(own_);
  have_saved_.insert(self_.node());
}

void ConvictionBook::keep(const Convictions& heard) {
  const size_t before = kept_.all.size();
  for (const Conviction& conviction : heard.all) {
    if (has(kept_, conviction)) continue;
    // Only streams from before this time are checked, so one slow clock must not decide it.
    kept_.all.emplace_back(conviction).heard_wall =
        std::max({clock_.wall(), group_wall_(), conviction.found_wall});
  }
  if (kept_.all.size() == before) return;
  host_.save(kept_);
  has_news_ = true;
}

void ConvictionBook::tell_hubs(const auto& message) {
  for (Lane lane = 0; is_coordinator_ && lane < config_.settings.hub_lanes; ++lane)
    transport_.send(Address::of(self_.node(), kFirstHubLane + lane), message);
}

// A spare's group is that of its callers.
bool ConvictionBook::most_have_saved() const {
  const NodeConfig* member = config_.find(is_coordinator_ ? self_.node() : caller_);
  return !have_saved_.empty() &&
         (!member || 2 * have_saved_.size() > config_.coordinators(member->group).size());
}

Micros ConvictionBook::poll() {
  if (std::exchange(has_news_, false)) {
    tell_hubs(kept_);
    transport_.send(self_, kept_);
  }
  const auto proved = std::ranges::find_if(own_.all, &Conviction::is_proved);
  if (proved != own_.all.end() && most_have_saved()) host_.stop(*proved);
  return kNever;
}

}  // namespace moehub
