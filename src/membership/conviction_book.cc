#include "membership/conviction_book.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/groups.h"

namespace moehub {
namespace {

// While it waits for its group's time, or for its disk.
constexpr Micros kRetry = 100 * kMillisecond;
// Since the last roll call.
constexpr Micros kUntilUnasked = 10 * kRollCallInterval;

bool has(const Convictions& convictions, const Conviction& one) {
  return std::ranges::any_of(convictions.all, [&](const Conviction& it) { return it.is_same_as(one); });
}

}  // namespace

ConvictionBook::ConvictionBook(const ClusterConfig& config, const ConvictionHost& host,
                               std::function<void()> drain, const Clock& clock, Transport& transport,
                               uint64_t boot, GroupWall group_wall)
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
      // An earlier release saved them without a checksum.
      kept_{.all = host.saved, .is_unsaved = !host.saved.empty()},
      has_news_(is_coordinator_ && !host.saved.empty()) {}

void ConvictionBook::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  envelope.handle<RollCall>([&](const RollCall& call) { on_roll_call(from, call); });
  if (envelope.kind == Gossip::kKind && !kept_.all.empty()) transport_.send(from, kept_);
  envelope.handle<TokensChecked>([&](const TokensChecked& checked) {
    from.node() == self_.node() ? tell_peers(checked) : tell_hubs(checked);
  });
  envelope.handle<Confession>([&](const Confession& confession) { on_confession(confession); });
  if (from == self_) return;
  envelope.handle<Convictions>([&](const Convictions& heard) {
    keep(heard);
    if (heard.wants_answer) return transport_.send(from, kept_);
    if (!heard.is_unsaved &&
        std::ranges::all_of(own_.all, [&](const Conviction& it) { return has(heard, it); }))
      have_saved_.insert(from.node());
  });
}

void ConvictionBook::on_roll_call(Address from, const RollCall& call) {
  caller_ = from.node();
  unasked_at_ = clock_.now() + kUntilUnasked;
  if (is_coordinator_) {
    if (!kept_.all.empty()) transport_.send(from, kept_);
  } else if (call.era != CacheEra::after(kept_.all).number) {
    transport_.send(from, Convictions{kept_.all, /*wants_answer=*/true});
  }
  if (!own_.all.empty() && !have_saved_.contains(caller_)) transport_.send(from, own_);
}

void ConvictionBook::on_confession(const Confession& confession) {
  const Conviction conviction{self_.node(),     boot_ ^ confession.sample,
                              confession.rival, confession.work,
                              started_wall_,    clock_.wall()};
  if (has(own_, conviction)) return;
  own_.all.push_back(conviction);
  have_saved_.clear();
  if (conviction.is_proved()) {
    MOEHUB_PROBE("audit.confessed");
    spdlog::error("this machine has miscomputed {}: stopping once the coordinators know", conviction.work);
    tell_hubs(confession);
    drain_();
  }
  keep(own_);
}

void ConvictionBook::keep(const Convictions& heard) {
  bool has_changed = false;
  for (const Conviction& conviction : heard.all) {
    const auto known = std::ranges::find_if(kept_.all, std::bind_front(&Conviction::is_same_as, &conviction));
    if (!is_coordinator_ && known != kept_.all.end()) continue;
    if (known == kept_.all.end()) {
      kept_.all.emplace_back(conviction).is_dated = false;
    } else if (conviction.heard_wall > known->heard_wall) {
      known->heard_wall = conviction.heard_wall;
    } else {
      continue;
    }
    has_changed = true;
  }
  if (!date() && !has_changed) return;
  kept_.is_unsaved = !host_.save(kept_);
  has_news_ = is_coordinator_;
}

// Streams that are made later are not checked, so no single clock may decide that time.
bool ConvictionBook::date() {
  const std::optional<Micros> wall = is_all_dated() ? std::nullopt : group_wall_();
  if (!wall) return false;
  for (Conviction& conviction : kept_.all) {
    if (!std::exchange(conviction.is_dated, true))
      conviction.heard_wall = std::max(conviction.heard_wall, *wall);
  }
  return true;
}

void ConvictionBook::tell_hubs(const auto& message) {
  for (Lane lane = 0; is_coordinator_ && lane < config_.settings.hub_lanes; ++lane)
    transport_.send(Address::of(self_.node(), kFirstHubLane + lane), message);
}

void ConvictionBook::tell_peers(const TokensChecked& checked) {
  for (const NodeConfig* peer : config_.coordinators(config_.find(self_.node())->group)) {
    if (peer->id() != self_.node()) transport_.send(Address::of(peer->id()), checked);
  }
}

// A spare's group is that of its callers.
std::vector<const NodeConfig*> ConvictionBook::own_coordinators() const {
  const NodeConfig* member = config_.find(is_coordinator_ ? self_.node() : caller_);
  return member ? config_.coordinators(member->group) : std::vector<const NodeConfig*>();
}

// Nobody calls the roll of a spare that has been dismissed, though its rows may still be in use.
Micros ConvictionBook::confess_unasked() {
  if (is_coordinator_ || own_.all.empty() || most_have_saved()) return kNever;
  if (clock_.now() < unasked_at_) return unasked_at_;
  for (const NodeConfig* it : own_coordinators()) {
    if (!have_saved_.contains(it->id())) transport_.send(Address::of(it->id()), own_);
  }
  return unasked_at_ = clock_.now() + kUntilUnasked;
}

bool ConvictionBook::most_have_saved() const {
  const std::vector<const NodeConfig*> all = own_coordinators();
  if (all.empty()) return !have_saved_.empty();
  const auto has_saved = [this](const NodeConfig* it) {
    return it->id() == self_.node() ? !kept_.is_unsaved : have_saved_.contains(it->id());
  };
  return 2 * std::ranges::count_if(all, has_saved) > std::ssize(all);
}

Micros ConvictionBook::poll() {
  if (!is_all_dated()) keep({});
  if (kept_.is_unsaved && clock_.now() >= save_at_) {
    save_at_ = clock_.now() + kRetry;
    kept_.is_unsaved = !host_.save(kept_);
  }
  if (std::exchange(has_news_, false)) {
    tell_hubs(kept_);
    transport_.send(self_, kept_);
  }
  const auto proved = std::ranges::find_if(own_.all, &Conviction::is_proved);
  if (proved != own_.all.end() && most_have_saved()) host_.stop(*proved);
  return std::min({confess_unasked(), is_all_dated() ? kNever : clock_.now() + kRetry,
                   kept_.is_unsaved ? save_at_ : kNever});
}

}  // namespace moehub
