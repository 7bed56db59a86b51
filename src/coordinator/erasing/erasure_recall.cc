#include "coordinator/erasing/erasure_recall.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "streams/erasure/erasure_index.h"
#include "streams/ledger/ledger_exchange.h"

namespace moehub {
namespace {

constexpr size_t kErasuresPerAnswer = 1024;
constexpr Micros kAskAgain = 200 * kMillisecond;
constexpr Micros kAskForMore = 2 * kSecond;

bool is_shared(const Erasure& erasure) {
  return erasure.cause == Erasure::Cause::kOwnerErased || erasure.with_follow_ups;
}

}  // namespace

std::optional<Erasure> as_recalled(Erasure erasure, Micros behind, Micros restored_wall) {
  const auto own_time = [&](Micros wall) { return wall == kNever ? restored_wall : wall + behind; };
  // A later cut-off has taken the place of any earlier one.
  if (erasure.cause == Erasure::Cause::kOwnerErased)
    return Erasure::of_owner(erasure.owner, std::min(own_time(erasure.before_wall), restored_wall));
  const Micros made_wall = own_time(erasure.made_at());
  if (made_wall > restored_wall) return std::nullopt;
  // A group that came back empty may since have served the source's key again.
  erasure.follow_ups_before_wall = std::min(erasure.end_of_follow_ups(), made_wall);
  erasure.before_wall = std::min(erasure.before_wall, made_wall);
  erasure.made_wall = made_wall;
  erasure.of_unknown_id = false;
  return erasure;
}

// The restoring host's clock may have been slow. This member serves nothing while it waits, so the restore
// counts as lasting until then.
RestoredStreams ErasureRecall::restored_streams() const {
  RestoredStreams streams = restored_streams_in(replica_.ledger().rows(), transport_.self().node());
  if (streams.await_other_groups(replica_.wall()))
    streams.restored_wall = std::max(streams.restored_wall, replica_.known_wall().value_or(0));
  return streams;
}

void ErasureRecall::on_message(const Envelope& envelope) {
  envelope.handle<AskSharedErasures>(
      [&](const AskSharedErasures& question) { answer(envelope.from, question); });
  envelope.handle<SharedErasures>([&](const SharedErasures& told) { take(envelope.from.node(), told); });
}

// Even while it is restored itself, or two such groups would wait for each other.
void ErasureRecall::answer(Address asker, const AskSharedErasures& question) {
  const ErasureIndex* held = replica_.erasures();
  if (held == nullptr) return;
  const ReplicaHealth health = replica_.health();
  SharedErasures told{.question = question,
                      .through = {replica_.boots_mark()},
                      .wall = replica_.wall(),
                      .disk_intact = !health.catching_up && !health.disk_suspect,
                      .lost = health.lost};
  const uint64_t after = question.from.boots_mark == told.through.boots_mark ? question.from.after : 0;
  told.through.after = held->list(after, kErasuresPerAnswer, {}, told.erasures);
  told.more = told.through.after < held->head();
  std::erase_if(told.erasures, std::not_fn(is_shared));
  transport_.send(asker, told);
}

void ErasureRecall::take(NodeId from, const SharedErasures& told) {
  const auto found = witnesses_.find(from);
  if (found == witnesses_.end() || found->second.cursor != told.question.from ||
      replica_.erasures() == nullptr || !replica_.known_wall())
    return;
  // The least difference between the two groups' times that this round trip proves.
  const Micros behind =
      std::max(told.question.asked_wall - told.wall, std::min<Micros>(0, replica_.wall() - told.wall));
  const RestoredStreams streams = restored_streams();
  for (const Erasure& theirs : told.erasures) {
    if (const std::optional<Erasure> erasure = as_recalled(theirs, behind, streams.restored_wall))
      replica_.adopt(*erasure);
  }
  found->second = {told.through, !told.more, told.disk_intact};
  for (const NodeId lost : told.lost) witnesses_[lost].is_lost = true;
  if (told.more) ask(from);
}

void ErasureRecall::ask(NodeId coordinator) {
  transport_.send(Address::of(coordinator),
                  AskSharedErasures{witnesses_[coordinator].cursor, replica_.wall()});
}

// Unless most of its disks are intact, any one may hold the last copy of an erasure.
bool ErasureRecall::has_heard(const GroupNews& group) {
  size_t intact = 0;
  size_t unheard = 0;
  for (const CoordinatorLoad& coordinator : group.coordinators) {
    const Witness& witness = witnesses_[coordinator.node];
    intact += witness.has_told_all && witness.disk_intact;
    unheard += !witness.has_told_all && !witness.is_lost;
  }
  return unheard == 0 || 2 * intact > group.coordinators.size();
}

void ErasureRecall::update(const GroupTable& table) {
  const NodeId self = transport_.self().node();
  RestoredStreams streams = restored_streams();
  if (clock_.now() < ask_at_ || replica_.wall() >= streams.last_expiry_wall) return;
  const bool awaits = streams.await_other_groups(replica_.wall());
  ask_at_ = clock_.now() + (awaits ? kAskAgain : kAskForMore);
  std::vector<GroupId> awaited;
  for (const GroupNews& group : table.groups) {
    if (group.group == table.home) continue;
    if (!has_heard(group)) awaited.push_back(group.group);
    for (const CoordinatorLoad& coordinator : group.coordinators) ask(coordinator.node);
  }
  if (awaits && awaited.empty()) {
    streams.checked_wall = streams.restored_wall;
    replica_.ledger().save({row_of(self, streams)}, [](bool) {});
  } else if (awaits && std::exchange(logged_as_awaited_, awaited) != awaited) {
    spdlog::info("the restored streams wait for the erasures of group {}", fmt::join(awaited, ", "));
  }
}

}  // namespace moehub
