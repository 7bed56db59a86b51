#include "groups/lookout.h"

#include <algorithm>

#include "groups/chooser.h"
#include "groups/gossiper.h"
#include "protocol/gateway.h"
#include "protocol/time_limits.h"

namespace moehub {
namespace {

constexpr size_t kInformants = 3;
constexpr Micros kInformantSilence = 3 * kGossipInterval;
constexpr Micros kLookElsewhereAfter = kSecond;
// Within the time that `moehub status` and `moehub drain` allow for a reply.
constexpr Micros kStatusLimit = 1500 * kMillisecond;
constexpr Micros kCommandLimit = 4 * kSecond;
constexpr const char* kNobodyAnswers = "no coordinator answers this gateway";
constexpr const char* kTimeUnknown =
    "this gateway's clock is far from a coordinator's, and it reaches no majority that could tell it the "
    "time";

// Without one it would take effect however long it had waited for a frozen coordinator.
bool needs_ticket(const std::optional<AdminCommand>& command) {
  return command && command->action == AdminAction::kDeclareLost && command->ticket.empty();
}

}  // namespace

GroupTable gateway_table_of(const ClusterConfig& config) {
  GroupTable table = table_of(config, config.groups().front());
  table.gateway = true;
  return table;
}

Lookout::Lookout(const ClusterConfig& config, const Clock& clock, Transport& transport, uint64_t seed)
    : clock_(clock),
      transport_(transport),
      delays_(clock, transport),
      distances_(delays_, transport, seed, std::bind_front(&Lookout::is_informant, this)),
      api_lanes_(config.settings.api_lanes),
      cursor_(seed >> 1) {
  reconfigure(config);
}

void Lookout::reconfigure(const ClusterConfig& config) {
  config_ = config;
  listed_ = gateway_table_of(config);
  if (!told_.groups.empty()) publish_table();
  choose_informants();
  next_round_ = 0;
}

void Lookout::choose_informants() {
  std::vector<NodeId> all;
  for (const NodeConfig& node : config_.nodes) {
    if (node.role == Role::kCoordinator) all.push_back(node.id());
  }
  std::vector<Informant> earlier = std::exchange(informants_, {});
  for (size_t i = 0; i < std::min(kInformants, all.size()); ++i) {
    const NodeId node = all[(cursor_ + i) % all.size()];
    const auto kept = std::ranges::find(earlier, node, &Informant::node);
    informants_.push_back(kept == earlier.end() ? Informant{node} : std::exchange(*kept, {}));
  }
  for (const Informant& left : earlier) {
    if (left.node != 0) transport_.hang_up(Address::of(left.node));
  }
  served_at_ = clock_.now();
}

template <typename Message>
void Lookout::tell_api_lanes(const Message& message) {
  for (uint32_t lane = 0; lane < api_lanes_; ++lane)
    transport_.send(Address::of(transport_.self().node(), kFirstApiLane + lane), message);
}

template <typename Reply>
void Lookout::pass_back(Reply& reply) {
  const auto errand = errands_.extract(reply.query);
  if (!errand) return;
  reply.query = errand.mapped().query;
  transport_.send(errand.mapped().asker, reply);
}

void Lookout::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  delays_.on_message(envelope);
  envelope.handle<NewsForGateway>([&](NewsForGateway& news) { on_news(from.node(), news); });
  envelope.handle<AnswersOpen>([&](const AnswersOpen& open) { lanes_with_answers_[from.lane()] = open.any; });
  envelope.handle<StatusQuery>([&](const StatusQuery& query) {
    errands_[++last_errand_] = {from, query.query, clock_.now() + kStatusLimit};
  });
  envelope.handle<AdminCommand>([&](const AdminCommand& command) {
    errands_[++last_errand_] = {from, command.query, clock_.now() + kCommandLimit, command};
  });
  envelope.handle<StatusReply>([&](StatusReply& reply) { pass_back(reply); });
  envelope.handle<AdminReply>([&](AdminReply& reply) {
    const auto found = errands_.find(reply.query);
    if (found == errands_.end() || !needs_ticket(found->second.command) ||
        reply.outcome != AdminOutcome::kDone)
      return pass_back(reply);
    found->second.command->ticket = std::move(reply.message);
    found->second.sent_to = 0;
  });
}

void Lookout::on_news(NodeId from, NewsForGateway& news) {
  check_clock(from, news);
  note_groups(news);
  const auto informant = std::ranges::find(informants_, from, &Informant::node);
  if (informant == informants_.end()) return;
  *informant = {from, clock_.now(), news.health, news.table.key_holders};
  if (news.health.serving) served_at_ = clock_.now();
  if (best_informant() != &*informant) return;
  told_ = std::move(news.table);
  told_at_ = clock_.now();
  publish_table();
}

void Lookout::note_groups(const NewsForGateway& news) {
  census_.merge(news.census);
  if (news.census_age >= 0) whole_at_ = std::max(whole_at_, news.asked_at - news.census_age);
  for (const GroupNews& row : news.table.groups) {
    if (row.age < 0 || !row.fresh() || row.coordinators.empty()) continue;
    const Sighting sighting{row, news.asked_at - row.age};
    Sighting& latest = sightings_.try_emplace(row.group, sighting).first->second;
    if (sighting.seen_at > latest.seen_at) latest = sighting;
  }
}

// The coordinator that it follows may have another cluster file, or be cut off from a group.
void Lookout::publish_table() {
  table_ = told_;
  table_.gateway = true;
  table_.draining = false;
  table_.whole_at = whole_at_;
  table_.groups = listed_.groups;
  if (const Informant* best = best_informant()) table_.key_holders = best->key_holders;
  if (listed_.find(table_.home) == nullptr) table_.home = listed_.home;
  census_.complete(table_);
  for (GroupNews& row : table_.groups) {
    if (const GroupNews* told = told_.find(row.group)) {
      row.fill_from(*told);
      for (const CoordinatorLoad& one : told->coordinators) {
        if (row.coordinators.empty() && row.fresh()) table_.unlisted_coordinators.push_back(one.node);
      }
    }
    const auto sighting = sightings_.find(row.group);
    if (sighting == sightings_.end()) continue;
    const Micros age = clock_.now() - sighting->second.seen_at;
    if (age >= kNewsLife || is_well_told(row.group)) continue;
    const std::optional<KeysHeld> keys = row.keys;
    row.fill_from(sighting->second.news);
    row.age = age;
    if (row.keys != keys) row.keys.reset();
  }
  census_.list_unaware_groups(table_);
  distances_.fill_in(table_);
  tell_api_lanes(table_);
}

bool Lookout::is_well_told(GroupId group) const {
  const GroupNews* told = told_.find(group);
  return told != nullptr && told->age < kNewsLife / 2 && !told->coordinators.empty();
}

void Lookout::ask_unheard_groups(Micros now) {
  ++rounds_;
  for (const GroupNews& row : listed_.groups) {
    const NodeId node = row.coordinators[rounds_ % row.coordinators.size()].node;
    if (!is_well_told(row.group) && !is_informant(node))
      transport_.send(Address::of(node), AskForNews{now, file_, own_key_naming()});
  }
}

// A coordinator goes on serving for a moment after its clock has jumped, so only a majority of a group can
// overrule this machine's.
void Lookout::check_clock(NodeId from, const NewsForGateway& news) {
  objections_.erase(from);
  const Micros now = clock_.now();
  const Micros delay = now - news.asked_at;
  const auto sender = std::ranges::find(config_.nodes, from, &NodeConfig::id);
  if (!news.health.serving || news.doubts_wall || sender == config_.nodes.end()) return;
  // News that was held up tells an old time, which is good enough only to confirm this machine's.
  const bool is_prompt = delay < kInformantSilence;
  const Micros own_offset = clock_.wall() - now;
  const Micros tolerance = config_.settings.max_clock_skew + (is_prompt ? delay : 0);
  if (std::abs(now + own_offset - news.wall) <= tolerance && (is_prompt || delay < tolerance))
    return tell_api_lanes(correction_ = {.checked_offset = own_offset});
  if (!is_prompt) return;

  const Micros wall_offset = news.wall - now;
  objections_[from] = {now, wall_offset};
  objected_since_ = std::min(objected_since_, now);
  const std::vector<const NodeConfig*> group = config_.coordinators(sender->group);
  size_t agreeing = 0;
  for (const NodeConfig* member : group) {
    const auto objection = objections_.find(member->id());
    agreeing += objection != objections_.end() && now - objection->second.heard_at < kInformantSilence &&
                std::abs(objection->second.wall_offset - wall_offset) <= tolerance;
    if (from == followed_ && !is_informant(member->id()))
      transport_.send(Address::of(member->id()), AskForNews{now, file_, own_key_naming()});
  }
  if (agreeing > group.size() / 2) tell_api_lanes(correction_ = {wall_offset, own_offset});
}

void Lookout::on_link_down(Address peer) {
  const auto informant = std::ranges::find(informants_, peer.node(), &Informant::node);
  if (informant != informants_.end()) informant->heard_at = kNever;
}

bool Lookout::is_informant(NodeId node) const {
  return std::ranges::count(informants_, node, &Informant::node) > 0;
}

bool Lookout::is_fresh(const Informant& informant) const {
  return informant.heard_at != kNever && clock_.now() - informant.heard_at < kInformantSilence;
}

const Lookout::Informant* Lookout::best_informant() {
  const Informant& best = std::ranges::max_element(informants_, {}, [this](const Informant& one) {
    return std::tuple(is_fresh(one), one.health.serving, one.key_holders == listed_.key_holders,
                      !one.health.lags, one.node == followed_);
  })[0];
  followed_ = best.node;
  return is_fresh(best) ? &best : nullptr;
}

Health Lookout::health_from(const Informant* informant) const {
  if (draining_) return {false, "this gateway is stopping"};
  const auto serves_elsewhere = [this](const GroupNews& group) {
    return group.group != table_.home && group.fresh() && group.serving;
  };
  const bool any_serves =
      (informant != nullptr && informant->health.serving) ||
      (clock_.now() - told_at_ < kNewsLife && std::ranges::any_of(table_.groups, serves_elsewhere));
  if (!any_serves) return informant != nullptr ? informant->health : Health{false, kNobodyAnswers};
  return clock_.now() - objected_since_ < kHoldTime ? Health{true} : Health{false, kTimeUnknown};
}

// A command goes to its node's group.
NodeId Lookout::coordinator_for(const Errand& errand, const Informant* informant) const {
  if (informant == nullptr) return 0;
  const NodeConfig* subject = errand.command ? config_.find(errand.command->node) : nullptr;
  if (subject == nullptr || subject->spare || subject->group == table_.home) return informant->node;
  const auto group = std::ranges::find(table_.groups, subject->group, &GroupNews::group);
  if (group == table_.groups.end() || group->coordinators.empty()) return informant->node;
  return std::ranges::max_element(group->coordinators, {}, &CoordinatorLoad::serving)->node;
}

void Lookout::run_errands(const Informant* informant) {
  std::erase_if(errands_, [this](const auto& entry) {
    const Errand& errand = entry.second;
    if (clock_.now() < errand.deadline) return false;
    if (errand.command) {
      transport_.send(errand.asker, AdminReply{errand.query, AdminOutcome::kUnavailable, kNobodyAnswers});
    } else {
      transport_.send(errand.asker, StatusReply{errand.query});
    }
    return true;
  });
  for (auto& [number, errand] : errands_) {
    // The first copy of a command may still be carried out, after whatever the operator does next.
    if (errand.command && errand.sent_to != 0) continue;
    const NodeId to = coordinator_for(errand, informant);
    if (std::exchange(errand.sent_to, to) == to || to == 0) continue;
    if (errand.command) {
      AdminCommand step = *errand.command;
      step.query = number;
      if (needs_ticket(errand.command)) step.action = AdminAction::kGiveTicket;
      const Bytes command = encoded_message(step);
      transport_.send(Address::of(to), OnBehalf{errand.command->key, AdminCommand::kKind, command});
    } else {
      transport_.send(Address::of(to), StatusQuery{number});
    }
  }
}

Micros Lookout::poll() {
  const Micros now = clock_.now();
  if (now >= next_round_) {
    next_round_ = now + kGossipInterval;
    if (now - served_at_ > kLookElsewhereAfter) {
      cursor_ += kInformants;
      choose_informants();
    }
    for (const Informant& informant : informants_)
      transport_.send(Address::of(informant.node), AskForNews{now, file_, own_key_naming()});
    if (!told_.groups.empty()) ask_unheard_groups(now);
    distances_.survey(table_, now);
  }
  if (correction_.holds_for(clock_)) objected_since_ = kNever;
  const Informant* informant = best_informant();
  if (const Health health = health_from(informant); std::exchange(announced_, health) != health)
    tell_api_lanes(health);
  run_errands(informant);
  return std::min(next_round_, delays_.poll());
}

}  // namespace moehub
