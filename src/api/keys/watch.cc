#include "api/keys/watch.h"

#include <algorithm>

#include "base/beat.h"

namespace moehub {
namespace {

// While users wait.
constexpr Micros kHurriedRound = 20 * kMillisecond;
// Within what `moehub status` allows for a reply. It also keeps questions from piling up at a frozen node.
constexpr Micros kTimeToAnswer = kSecond;

}  // namespace

KeyWatch::KeyWatch(KnownFacts& known, const GroupTable& table, const Clock& clock, Transport& transport)
    : known_(known), clock_(clock), transport_(transport) {
  known_.complete_at = 0;
  reconfigure(table);
}

void KeyWatch::reconfigure(const GroupTable& table) {
  home_ = table.home;
  members_.clear();
  listed_.clear();
  for (const GroupNews& group : table.groups) {
    listed_.insert(group.group);
    if (table.gateway || group.group != home_) continue;
    for (const CoordinatorLoad& member : group.coordinators) members_.push_back(member.node);
  }
}

void KeyWatch::note_census(const std::vector<GroupFact>& census, bool is_read) {
  for (const GroupFact& fact : census) exists_[fact.group] = fact.exists();
  census_is_read_ = is_read;
}

// This node's file may be old, and a peer's answer may come before its census does.
std::set<GroupId> KeyWatch::all_groups() const {
  std::map<GroupId, bool> exists = exists_;
  for (const auto& [node, informant] : informants_) {
    for (const GroupId group : informant.groups) exists.try_emplace(group, true);
  }
  std::set<GroupId> groups = listed_;
  for (const auto& [group, it_exists] : exists) {
    if (it_exists) groups.insert(group);
  }
  return groups;
}

std::vector<ExhaustedGroup> KeyWatch::exhausted_groups() const {
  if (known_.complete_at != 0) return {};
  std::vector<ExhaustedGroup> groups;
  for (const auto& [group, as_of] : exhausted_at_) {
    if (as_of != 0) groups.push_back({group, age_of(as_of)});
  }
  for (const GroupId group : listed_) {
    if (!exists_.contains(group)) groups.push_back({group, kNever});
  }
  for (const auto& [group, it_exists] : exists_) {
    if (it_exists) groups.push_back({group, kNever});
  }
  return groups;
}

void KeyWatch::on_message(const Envelope& envelope) {
  const NodeId from = envelope.from.node();
  if (envelope.kind == NewsForGateway::kKind) ask(from);
  // Only an answer comes over a link that this node keeps open.
  const auto wants_answer = [&] { return first_field_in<bool>(envelope.body).value_or(true); };
  if (envelope.kind == Gossip::kKind && !wants_answer()) ask(from);
  envelope.handle<KeyFactsTold>([&](const KeyFactsTold& told) { hear(from, told); });
}

void KeyWatch::on_link_down(Address peer) {
  const auto informant = informants_.find(peer.node());
  if (informant != informants_.end()) informant->second.ask_again_at = 0;
}

void KeyWatch::ask(NodeId node) {
  Informant& informant = informants_[node];
  const Micros now = clock_.now();
  if (now < informant.ask_again_at) return;
  informant.ask_again_at = now + kTimeToAnswer;
  transport_.send(Address::of(node), AskKeyFacts{now, informant.version});
}

void KeyWatch::hear(NodeId from, const KeyFactsTold& told) {
  // It may have been meant for an earlier process, on a machine that has since rebooted.
  if (told.asked_at > clock_.now()) return;
  known_.merge(told.facts);
  informants_[from] = {told.version, told.asked_at, told.memory};
  if (told.complete_ago) note_complete(told.asked_at - *told.complete_ago);
  for (const auto& [group, age] : told.exhausted) {
    informants_[from].groups.push_back(group);
    exhausted_at_[group] = std::max(exhausted_at_[group], told.asked_at - age);
  }
  if (members_.empty()) return;
  const size_t majority = members_.size() / 2 + 1;
  intact_majority_at_ = std::max(intact_majority_at_,
                                 latest_when([&](const Tally& heard) { return heard.intact >= majority; }));
  const Micros any_majority_at = latest_when([&](const Tally& heard) { return heard.ready >= majority; });
  note_complete(std::max(intact_majority_at_, std::min(any_majority_at, missed_nothing_until_)));
  // A new or restored group cannot vouch, since others may know more. Once none does, there is no more to
  // know.
  exhausted_at_[home_] =
      std::max(exhausted_at_[home_], latest_when([&](const Tally& heard) {
                 return heard.fresh >= majority || (census_is_read_ && heard.with_all_of_group >= majority);
               }));
  Micros all_exhausted_at = exhausted_at_[home_];
  for (const GroupId group : all_groups())
    all_exhausted_at = std::min(all_exhausted_at, exhausted_at_[group]);
  note_complete(all_exhausted_at);
}

Micros KeyWatch::latest_when(const std::function<bool(const Tally&)>& enough) const {
  std::vector<Informant> answers;
  for (const NodeId member : members_) {
    const auto found = informants_.find(member);
    if (found != informants_.end() && found->second.memory != KeyMemory::kNone)
      answers.push_back(found->second);
  }
  std::ranges::sort(answers, std::greater(), &Informant::answered_as_of);
  Tally tally;
  for (const Informant& answer : answers) {
    ++tally.ready;
    tally.fresh += answer.memory == KeyMemory::kNew;
    tally.with_all_of_group += answer.memory >= KeyMemory::kOwnGroups;
    tally.intact += answer.memory == KeyMemory::kIntact;
    if (enough(tally)) return answer.answered_as_of;
  }
  return 0;
}

void KeyWatch::note_complete(Micros as_of) {
  const bool has_disk = !members_.empty();
  if (as_of >= started_at_ || !has_disk) known_.complete_at = std::max(known_.complete_at.load(), as_of);
}

Micros KeyWatch::poll() {
  const Micros now = clock_.now();
  if (now < next_round_) return next_round_;
  if (now >= awake_.since() + kTimeToAnswer) known_.asked_around_at = now;
  for (const NodeId member : members_) ask(member);
  const bool users_wait = known_.complete_at == 0 || age_of(known_.complete_at) >= kKeyLease;
  return next_round_ = users_wait ? now + kHurriedRound : next_beat(now, Awake::kPeriod);
}

}  // namespace moehub
