#include "groups/gossiper.h"

#include <algorithm>

#include "base/beat.h"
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
                   .key_holders = key_holders_of(config),
                   .whole_at = 0};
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
  max_clock_skew_ = config.settings.max_clock_skew;
  const uint32_t placement = key_epoch_of(listed_.key_holders, digest_of(offers_of(config)));
  if (const uint32_t former = std::exchange(key_placement_, placement); former != 0 && former != placement)
    other_placement_at_ = clock_.now();
  // A request may queue before it is saved, and other_placement_at_ may lag by a few kNewsLife.
  settling_time_ = config.settings.queue_timeout + 4 * kNewsLife;
  past_key_holders_.insert(listed_.key_holders.begin(), listed_.key_holders.end());
  longest_life_ = std::max(longest_life_, config.settings.deadline + config.settings.retention);
  add_own_knowledge_to_census();
  peers_.clear();
  strangers_.clear();
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kCoordinator || node.id() == transport_.self().node()) continue;
    (node.group == home_ ? peers_ : strangers_).push_back(node.id());
  }
  for (Partner& partner : partners_) partner.until = 0;
  if (strangers_.empty()) replacement_ = {};
  if (had_strangers) tell_api_lanes();
  next_round_ = 0;
}

void Gossiper::add_own_knowledge_to_census() {
  for (const GroupNews& row : listed_.groups) {
    census_.merge(GroupFact{.group = row.group,
                            .generation = std::max<uint64_t>(census_.of(row.group).generation, 1),
                            .longest_life = longest_life_,
                            .was_given_keys = was_given_keys(row.group)});
  }
}

void Gossiper::on_ledger_read(Micros complete_as_of, uint64_t birth, uint64_t tenure, uint32_t store_format) {
  birth_ = birth;
  tenure_ = tenure;
  const bool has_new_format = std::exchange(store_format_, store_format) != store_format;
  ledger_read_at_ = complete_as_of;
  whole_at_ = std::max(whole_at_, complete_as_of);
  add_own_knowledge_to_census();
  if (has_new_format || whole_at_ > (whole_at_as_told_ == 0 ? 0 : whole_at_as_told_ + kGossipInterval / 2))
    tell_api_lanes();
}

Gossiper::OwnNews Gossiper::observe() const {
  OwnNews own = observe_();
  own.news.birth = birth_;
  own.news.tenure = tenure_;
  // Its number may be another group's by now.
  own.speaks_for_group &= !is_forgotten() || is_listed_elsewhere();
  own.news.store_format = std::max(own.news.store_format, store_format_);
  return own;
}

// Only the census tells apart the groups that have had one number.
bool Gossiper::was_given_keys(GroupId group) const {
  const GroupFact fact = census_.of(group);
  return fact.was_given_keys || std::ranges::count(listed_.key_holders, group) > 0 ||
         (fact.generation <= 1 && past_key_holders_.contains(group));
}

GroupTable Gossiper::table() const {
  GroupTable table = listed_;
  table.draining = own_.draining;
  table.whole_at = whole_at_;
  census_.complete(table);
  for (GroupNews& row : table.groups) {
    if (row.group == home_) {
      row.fill_from(observe().news);
      row.age = 0;
    } else if (const auto heard = heard_.find(row.group); heard != heard_.end()) {
      row.fill_from(heard->second.news);
      row.age = clock_.now() - heard->second.seen_at;
      if (row.coordinators.empty() && row.fresh()) {
        for (const CoordinatorLoad& one : heard->second.news.coordinators)
          table.unlisted_coordinators.push_back(one.node);
      }
    }
    row.keys = row.keys && row.fresh() ? unless_outdated(row.group, {*row.keys, clock_.now() - row.age})
                                       : keys_of_silent(row.group);
  }
  census_.list_unaware_groups(table);
  return table;
}

// News tells what a group held, not what it has been given since. That is the same to a search only while all
// place their keys alike.
std::optional<KeysHeld> Gossiper::unless_outdated(GroupId group, const LastKeys& told) const {
  const bool outdated =
      other_placement_at_ && told.seen_at < *other_placement_at_ + settling_time_ && was_given_keys(group);
  return outdated ? std::nullopt : std::optional(told.keys);
}

std::optional<KeysHeld> Gossiper::keys_of_silent(GroupId group) const {
  // What was last heard may be of an earlier group with its number.
  if (census_.of(group).generation > 1 && !was_given_keys(group)) return KeysHeld{};
  const auto last = last_keys_.find(group);
  const bool heard = last != last_keys_.end();
  if (clock_.now() - (heard ? last->second.seen_at : started_at_) > longest_life_in(group)) return KeysHeld{};
  if (heard) return unless_outdated(group, last->second);
  if (clock_.now() >= knows_past_key_holders_at_ && !was_given_keys(group)) return KeysHeld{};
  return std::nullopt;
}

void Gossiper::on_message(const Envelope& envelope) {
  replacement_.on_message(envelope);
  envelope.handle<AreYouThere>([&](const AreYouThere& question) {
    const Health health = observe_().health;
    transport_.send(envelope.from, StillHere{question.asked_at, health.serving, health.lags});
  });
  envelope.handle<AskForNews>([&](const AskForNews& ask) {
    if (envelope.from.node() != transport_.self().node() && ask.key_naming != own_key_naming())
      note_other_placement(0);
    transport_.send(envelope.from, NewsForGateway{observe_().health, table(), ask.asked_at, group_time(),
                                                  census_.facts(), age_of(whole_at_), doubts_group_time_});
  });
  envelope.handle<PastKeyHolders>([&](const PastKeyHolders& noted) {
    past_key_holders_.insert(noted.groups.begin(), noted.groups.end());
    if (knows_past_key_holders_at_ == kNever)
      knows_past_key_holders_at_ = clock_.now() + (noted.disk_had_none ? kNewsLife : 0);
    tell_api_lanes();
  });
  envelope.handle<Gossip>([&](Gossip& told) {
    merge(told);
    if (told.wants_answer) return answer(envelope.from, told.asked_at);
    on_answer(told);
    const auto partner = std::ranges::find(partners_, envelope.from.node(), &Partner::node);
    if (partner != partners_.end()) {
      partner->answered_at = clock_.now();
    } else if (std::ranges::count(peers_, envelope.from.node()) == 0) {
      hang_up(envelope.from.node());  // a former partner dialled back, to answer late
    }
  });
}

void Gossiper::answer(Address asker, Micros asked_at) {
  Gossip answer = gossip(false);
  answer.asked_at = asked_at;
  answer.census_age = age_of(ledger_read_at_);
  answer.lacks_asker = is_forgotten() || std::ranges::count(strangers_, asker.node()) == 0;
  if (own_.health.serving && !doubts_group_time_) answer.wall = group_time();
  transport_.send(asker, answer);
}

// A coordinator whose own group has no majority still passes requests on, by another group's word.
void Gossiper::on_answer(const Gossip& answer) {
  const Micros now = clock_.now();
  // It may have been meant for an earlier process, on a machine that has since rebooted.
  if (answer.asked_at < started_at_ || answer.asked_at > now || answer.census_age < 0) return;
  whole_at_ = std::max(whole_at_, answer.asked_at - answer.census_age);
  const auto own = std::ranges::find(answer.census, home_, &GroupFact::group);
  if (!answer.lacks_asker && own != answer.census.end())
    listed_in_generation_ = std::max(listed_in_generation_, own->generation);
  const Micros wall = clock_.wall();
  if (now - answer.asked_at < kPartnerSilence && answer.wall >= wall - max_clock_skew_ &&
      answer.wall <= wall + max_clock_skew_)
    clock_check_.checked_offset = wall - now;
}

void Gossiper::merge(Gossip& gossip) {
  const Micros now = clock_.now();
  census_.merge(gossip.census);
  bool any_began_or_ceased_to_serve = false;
  for (GroupNews& news : gossip.groups) {
    if (news.group == home_ || news.age < 0 || !news.fresh()) continue;
    const auto [known, added] = heard_.try_emplace(news.group);
    const Micros seen_at = now - news.age;
    if (!added && seen_at <= known->second.seen_at) continue;
    census_.merge(GroupFact{.group = news.group});
    if (GroupFact fact = census_.of(news.group); fact.generation > 1 && fact.exists()) {
      fact.was_given_keys = news.keys && news.keys->any_digest;
      census_.merge(fact);
    }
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
  Gossip gossip{.wants_answer = wants_answer, .key_placement = key_placement_, .census = census_.facts()};
  if (wants_answer) gossip.asked_at = clock_.now();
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
  next_round_ = next_beat(now, kGossipInterval);
  own_ = observe();
  if (own_.news.keys) last_keys_[home_] = {*own_.news.keys, now};
  std::erase_if(heard_, [&](const auto& entry) { return now - entry.second.seen_at > kForgetAfter; });
  replacement_.update(table());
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
  whole_at_as_told_ = whole_at_;
  const GroupTable current = table_with_distances();
  for (uint32_t lane = 0; lane < api_lanes_; ++lane) {
    transport_.send(Address::of(transport_.self().node(), kFirstApiLane + lane), current);
  }
}

}  // namespace moehub
