// Faults beyond what docs/guarantees.md assumes, and the rules that each stream is then excused from. Every
// other stream, and every other rule, is still checked.

#include "base/probe.h"
#include "protocol/records.h"
#include "sim/clients.h"
#include "sim/faults.h"

namespace moehub {

// Long prompts are spared, since they share cached rows with other streams.
void Clients::miscompute(TokenMade& made) {
  User& user = users_.at(made.id);
  if (history_.audited || user.sample >= Workload::kFirstLongSample ||
      !dice_.one_in(cluster_.scenario.wrong_token_one_in))
    return;
  MOEHUB_PROBE("fault.wrong_token");
  cluster_.note("miscompute token {} of {}", made.index, made.id.to_string());
  user.miscomputed = true;
  user.note_cause_to_end(cluster_.network.now());
  const Token right = made.token;
  // A hub that made the end token would have ended the answer.
  while (made.token == right || made.token == cluster_.workload.model().eos_token)
    made.token = right ^ dice_.between(1, 7);
  // With another token in the end token's place, a hub would have said that the answer was too long.
  if (made.index + 1 == cluster_.workload.samples()[user.sample].generation.max_tokens)
    made.finish = Finish::kLength;
}

// A disk whose damage went unnoticed may have forgotten the tokens or the ending of any older stream that it
// speaks for.
void Clients::note_reports(const Envelope& envelope) {
  const SimNode& node = cluster_.node(envelope.from.node());
  if (node.damaged_unseen_at == 0) return;
  const ReplicaHealth health = node.process->control->coordinator().streams().replica().health();
  const auto is_in_reach = [&](NodeId peer) { return std::ranges::count(health.absent, peer) == 0; };
  const bool was_warned =
      node.starts == node.starts_before_damage + 1 && std::ranges::any_of(node.witnesses, is_in_reach);
  if (health.current || was_warned) return;
  DiskReports sent;
  MOEHUB_CHECK(decode_message(envelope.body.subspan(sizeof(uint64_t)), sent));
  for (const DiskReport& report : sent.reports) {
    User& user = users_.at(report.id);
    const bool vouches = report.trust == Trust::kSaves || (report.trust == Trust::kFull && user.idempotent);
    if (!vouches || user.began >= node.damaged_unseen_at) continue;
    const Micros age = cluster_.network.now() - user.began;
    const bool may_be_cut =
        user.cancel_sent || age >= cluster_.scenario.config.settings.deadline - time_error(cluster_);
    user.may_be_forgotten = true;
    user.may_end_twice |= may_be_cut;
  }
}

// A stream that has already been read to its end owes nothing to those disks.
void Clients::note_declared_loss() {
  was_loss_declared_ = true;
  for (auto& [id, user] : users_) user.waited_for_a_lost_disk |= user.audit_pending;
}

bool Clients::is_excused(const User& user, Rule rule) const {
  const bool may_have_two_versions =
      user.miscomputed && (cluster_.disk_was_damaged || user.waited_for_a_lost_disk);
  switch (rule) {
    case Rule::kReference:
      return user.miscomputed;
    case Rule::kUnchanged:
      return may_have_two_versions;
    case Rule::kSaved:
    case Rule::kOneEnding:
      return may_have_two_versions || user.may_end_twice;
    default:
      return false;
  }
}

// The first has expired, and an erasure that was ordered for it need not cover the second.
bool Clients::excuse_second_stream(User& user) {
  const Micros shortest_life =
      cluster_.scenario.config.settings.deadline + kShortRetention - time_error(cluster_);
  if (!cluster_.scenario.short_retention || !may_begin_again(user) ||
      cluster_.network.now() - user.began < shortest_life)
    return false;
  end_first_life(user);
  return true;
}

void Clients::note_attempt(NodeId coordinator, const Submit& submit) {
  const SimNode& node = cluster_.node(coordinator);
  const Settings& settings =
      node.process ? node.process->spec.config.settings : cluster_.scenario.config.settings;
  const int64_t attempt = Presentation::decode(submit.request.presentation).value().created;
  Micros& retention = users_.at(submit.id).retentions.try_emplace(attempt, kNever).first->second;
  retention = std::min({retention, settings.retention, submit.request.retention});
}

// The API refuses a key only until its stream's deadline plus its retention. The erasure that an expiry
// leaves does so for longer, which is demanded too unless a disk that may have held the stream was damaged.
void Clients::note_life(User& user, const Request& shown) {
  const Micros retention = user.retentions.at(Presentation::decode(shown.presentation).value().created);
  user.retention = std::min(user.retention, retention);
  const Micros taken_until =
      std::exchange(user.key_taken_until, std::max(user.key_taken_until, shown.deadline_wall + retention));
  if (taken_until != 0 && shown.created_wall >= taken_until && user.idempotent &&
      cluster_.disk_damaged_until >= user.began)
    begin_second_life(user);
}

void Clients::end_first_life(User& user) {
  MOEHUB_PROBE("sim.expired_key_began_again");
  user.erased_at = kNever;
  for (auto& [reader, owed] : erasing_) std::erase(owed, &user);
}

// A rollback that went unnoticed took its erasure from a disk, or that of its owner or one of its sources.
bool Clients::has_hidden_erasure(const User& user) const {
  const auto covers_it = [&](const Erasure& erasure) {
    if (erasure.cause == Erasure::Cause::kOwnerErased) return erasure.owner == user.owner;
    return erasure.id == user.id ||
           (erasure.with_follow_ups && std::ranges::count(user.sources, erasure.id) > 0);
  };
  const Micros began = user.sources.empty() ? user.began : users_.at(user.sources.back()).began;
  return std::ranges::any_of(cluster_.coordinators, [&](const SimNode* node) {
    return node->damaged_unseen_at != 0 && node->damaged_unseen_at >= began &&
           std::ranges::any_of(node->lost_erasures, covers_it);
  });
}

}  // namespace moehub
