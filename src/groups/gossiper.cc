#include "groups/gossiper.h"

#include <algorithm>

#include "base/probe.h"
#include "groups/chooser.h"
#include "plan/offers.h"

namespace moehub {
namespace {

constexpr size_t kPartners = 2;
constexpr Micros kPartnerSilence = 2 * kSecond;
// Partners change now and then, so that no unlucky choice splits the cluster for good. Each change costs a
// handshake.
constexpr Micros kShortestPartnership = 10 * kSecond;
constexpr Micros kForgetAfter = 60 * kSecond;

}  // namespace

std::vector<GroupId> key_holders_of(const ClusterConfig& config) {
  std::vector<GroupId> groups = config.groups();
  const auto is_standby = std::bind_front(&ClusterConfig::is_standby, &config);
  if (!std::ranges::all_of(groups, is_standby)) std::erase_if(groups, is_standby);
  return {groups.begin(), std::ranges::next(groups.begin(), config.settings.key_groups, groups.end())};
}

GroupTable table_of(const ClusterConfig& config, GroupId home) {
  GroupTable table{.home = home,
                   .silence_timeout = config.settings.silence_timeout,
                   .stall_timeout = config.settings.stall_timeout,
                   .key_holders = key_holders_of(config)};
  for (const GroupId group : config.groups()) {
    GroupNews& row = table.groups.emplace_back(GroupNews{.group = group});
    for (const NodeConfig* node : config.coordinators(group)) row.coordinators.push_back({node->id()});
  }
  return table;
}

Gossiper::Gossiper(const ClusterConfig& config, const Clock& clock, Transport& transport, LinkDelays& delays,
                   uint64_t seed, std::function<OwnNews()> observe, std::function<bool(NodeId)> has_other_use)
    : clock_(clock),
      transport_(transport),
      home_(config.find(transport.self().node())->group),
      api_lanes_(config.settings.api_lanes),
      observe_(std::move(observe)),
      has_other_use_(std::move(has_other_use)),
      random_(seed),
      distances_(delays, transport, seed, [this](NodeId node) {
        return is_partner(node) || std::ranges::count(peers_, node) > 0 || has_other_use_(node);
      }) {
  reconfigure(config);
}

void Gossiper::reconfigure(const ClusterConfig& config) {
  const bool had_strangers = !strangers_.empty();
  listed_ = table_of(config, home_);
  removed_.follow(config);
  const uint32_t placement = key_epoch_of(listed_.key_holders, digest_of(offers_of(config)));
  if (const uint32_t former = std::exchange(key_placement_, placement); former != 0 && former != placement)
    other_placement_at_ = clock_.now();
  // A request may queue before it is saved, and other_placement_at_ may lag by a few kNewsLife.
  settling_time_ = config.settings.queue_timeout + 4 * kNewsLife;
  past_key_holders_.insert(listed_.key_holders.begin(), listed_.key_holders.end());
  longest_life_ = std::max(longest_life_, config.settings.deadline + config.settings.retention);
  peers_.clear();
  strangers_.clear();
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kCoordinator || node.id() == transport_.self().node()) continue;
    (node.group == home_ ? peers_ : strangers_).push_back(node.id());
  }
  for (Partner& partner : partners_) partner.until = 0;
  if (had_strangers) tell_api_lanes();
  next_round_ = 0;
}

GroupTable Gossiper::table() const {
  GroupTable table = listed_;
  table.draining = own_.draining;
  const auto fill = [&](const GroupNews& news, Micros age) {
    auto row = std::ranges::lower_bound(table.groups, news.group, {}, &GroupNews::group);
    if (row == table.groups.end() || row->group != news.group) row = table.groups.emplace(row);
    std::vector<CoordinatorLoad> coordinators = std::move(row->coordinators);
    for (CoordinatorLoad& listed : coordinators) {
      const auto told = std::ranges::find(news.coordinators, listed.node, &CoordinatorLoad::node);
      if (told != news.coordinators.end()) listed = *told;
    }
    *row = news;
    row->age = age;
    row->coordinators = std::move(coordinators);
  };
  for (const auto& [group, heard] : heard_) fill(heard.news, clock_.now() - heard.seen_at);
  fill(observe_().news, 0);
  removed_.take_out_of(table);
  for (GroupNews& row : table.groups) {
    row.keys = row.keys && row.fresh() ? unless_outdated(row.group, {*row.keys, clock_.now() - row.age})
                                       : keys_of_silent(row.group);
  }
  return table;
}

// News tells what a group held, not what it has been given since. That is the same to a search only while all
// place their keys alike.
std::optional<KeysHeld> Gossiper::unless_outdated(GroupId group, const LastKeys& told) const {
  const bool outdated = other_placement_at_ && told.seen_at < *other_placement_at_ + settling_time_ &&
                        past_key_holders_.contains(group);
  return outdated ? std::nullopt : std::optional(told.keys);
}

std::optional<KeysHeld> Gossiper::keys_of_silent(GroupId group) const {
  const auto last = last_keys_.find(group);
  const bool heard = last != last_keys_.end();
  if (clock_.now() - (heard ? last->second.seen_at : started_at_) > longest_life_) return KeysHeld{};
  if (heard) return unless_outdated(group, last->second);
  if (clock_.now() >= knows_past_key_holders_at_ && !past_key_holders_.contains(group)) return KeysHeld{};
  return std::nullopt;
}

void Gossiper::on_message(const Envelope& envelope) {
  envelope.handle<AreYouThere>([&](const AreYouThere& question) {
    const Health health = observe_().health;
    transport_.send(envelope.from, StillHere{question.asked_at, health.serving, health.lags});
  });
  envelope.handle<AskForNews>([&](const AskForNews& ask) {
    transport_.send(envelope.from, NewsForGateway{observe_().health, table(), ask.asked_at, clock_.wall()});
  });
  envelope.handle<PastKeyHolders>([&](const PastKeyHolders& noted) {
    past_key_holders_.insert(noted.groups.begin(), noted.groups.end());
    if (knows_past_key_holders_at_ == kNever)
      knows_past_key_holders_at_ = clock_.now() + (noted.disk_had_none ? kNewsLife : 0);
    tell_api_lanes();
  });
  envelope.handle<Gossip>([&](Gossip& told) {
    merge(told);
    if (told.wants_answer) return transport_.send(envelope.from, gossip(false));
    const auto partner = std::ranges::find(partners_, envelope.from.node(), &Partner::node);
    if (partner != partners_.end()) {
      partner->answered_at = clock_.now();
    } else if (std::ranges::count(peers_, envelope.from.node()) == 0) {
      hang_up(envelope.from.node());  // a former partner dialled back, to answer late
    }
  });
}

void Gossiper::merge(Gossip& gossip) {
  const Micros now = clock_.now();
  bool any_began_or_ceased_to_serve = false;
  for (GroupNews& news : gossip.groups) {
    if (news.group == home_ || news.age < 0 || !news.fresh()) continue;
    const auto [known, added] = heard_.try_emplace(news.group);
    const Micros seen_at = now - news.age;
    if (!added && seen_at <= known->second.seen_at) continue;
    any_began_or_ceased_to_serve |= news.serving != known->second.news.serving;
    if (news.keys) last_keys_[news.group] = {*news.keys, seen_at};
    known->second = {std::move(news), seen_at};
  }
  for (const auto& [group, keys, age] : gossip.last_keys) {
    if (age < 0) continue;
    // Only what is clearly newer, or time on the wire would keep it young.
    const auto [last, added] = last_keys_.try_emplace(group);
    if (added || now - age > last->second.seen_at + kNewsLife) last->second = {keys, now - age};
  }
  past_key_holders_.insert(gossip.past_key_holders.begin(), gossip.past_key_holders.end());
  note_other_placement(gossip.key_placement == key_placement_ ? gossip.other_placement_age : 0);
  // Otherwise new streams would follow the old news for a round after the status has changed.
  if (any_began_or_ceased_to_serve) tell_api_lanes();
}

void Gossiper::note_other_placement(Micros age) {
  if (age == kNever || age < 0) return;
  const Micros at = clock_.now() - age;
  // Only what is clearly newer, or time on the wire would keep it young.
  if (other_placement_at_ && at <= *other_placement_at_ + kNewsLife) return;
  MOEHUB_PROBE("groups.other_key_placement");
  other_placement_at_ = at;
  next_round_ = 0;
}

Gossip Gossiper::gossip(bool wants_answer) const {
  Gossip gossip{.wants_answer = wants_answer, .key_placement = key_placement_};
  if (other_placement_at_) gossip.other_placement_age = clock_.now() - *other_placement_at_;
  if (own_.speaks_for_group) gossip.groups.emplace_back(own_.news).age = 0;
  for (const auto& [group, heard] : heard_) {
    const Micros age = clock_.now() - heard.seen_at;
    if (age < kNewsLife) gossip.groups.emplace_back(heard.news).age = age;
  }
  for (const auto& [group, last] : last_keys_)
    gossip.last_keys.push_back({group, last.keys, clock_.now() - last.seen_at});
  gossip.past_key_holders.assign(past_key_holders_.begin(), past_key_holders_.end());
  return gossip;
}

Micros Gossiper::poll() {
  if (strangers_.empty() && heard_.empty()) return kNever;
  const Micros now = clock_.now();
  if (now < next_round_) return next_round_;
  next_round_ = now + kGossipInterval;
  own_ = observe_();
  if (own_.news.keys) last_keys_[home_] = {*own_.news.keys, now};
  std::erase_if(heard_, [&](const auto& entry) {
    // A silent group that the file does not list has been removed, and nothing should wait for it.
    const bool listed = std::ranges::count(listed_.groups, entry.first, &GroupNews::group) > 0;
    return now - entry.second.seen_at > (listed ? kForgetAfter : kNewsLife);
  });
  renew_partners(now);
  distances_.survey(listed_, now);
  const Gossip asking = gossip(true);
  for (const Partner& partner : partners_) transport_.send(Address::of(partner.node), asking);
  if (!peers_.empty()) transport_.send(Address::of(peers_[rounds_++ % peers_.size()]), gossip(false));
  tell_api_lanes();
  return next_round_;
}

bool Gossiper::is_partner(NodeId node) const {
  return std::ranges::count(partners_, node, &Partner::node) > 0;
}

void Gossiper::hang_up(NodeId node) {
  if (!has_other_use_(node)) transport_.hang_up(Address::of(node));
}

void Gossiper::renew_partners(Micros now) {
  std::erase_if(partners_, [&](const Partner& partner) {
    const bool silent = now - partner.answered_at > kPartnerSilence;
    if (!silent && now < partner.until) return false;
    if (silent) MOEHUB_PROBE("groups.partner_silent");
    hang_up(partner.node);
    return true;
  });
  while (partners_.size() < std::min(kPartners, strangers_.size())) {
    const NodeId node = strangers_[random_() % strangers_.size()];
    if (is_partner(node)) continue;
    const Micros term = kShortestPartnership + static_cast<Micros>(random_() % (2 * kShortestPartnership));
    partners_.push_back({node, now, now + term});
  }
}

GroupTable Gossiper::table_with_distances() const {
  GroupTable current = table();
  distances_.fill_in(current);
  return current;
}

void Gossiper::tell_api_lanes() {
  const GroupTable current = table_with_distances();
  for (uint32_t lane = 0; lane < api_lanes_; ++lane) {
    transport_.send(Address::of(transport_.self().node(), kFirstApiLane + lane), current);
  }
}

}  // namespace moehub
