#include "sim/recovery_drill.h"

#include "base/probe.h"
#include "coordinator/erasing/bar_settler.h"
#include "streams/erasure/bars.h"
#include "streams/replica.h"

namespace moehub {
namespace {

struct Survivor final : RecordListener, Actor {
  Survivor(SimLane& lane, const ReplicaOptions& options, const MemoryDisk& copied, uint64_t seed)
      : disk{.contents = copied.is_damaged() ? copied.salvaged() : copied.contents},
        store(disk, lane, seed),
        replica(options, lane, lane, store, *this, seed),
        clock(lane),
        settler(lane, lane, replica) {
    lane.add(*this);
    lane.add(replica);
  }

  // As a coordinator does, since a DELETE that the power cut ends leaves its bar on follow-ups.
  void on_message(const Envelope& envelope) override { settler.on_message(envelope, kHomeGroup); }
  Micros poll() override {
    for (const StreamId& id : std::exchange(to_open_again, {})) replica.open(id);
    settler.tick({.home = kHomeGroup});
    return clock.now() + 100 * kMillisecond;
  }

  void on_opened(const StreamId& id) override { opened.insert(id); }
  void on_open_failed(const StreamId& id, OpenFailure why) override {
    if (why == OpenFailure::kNoSuchStream) denied.insert(id);
    // The others are still starting, and a client would get a 503.
    if (why == OpenFailure::kNotInReach && erased.contains(id)) to_open_again.push_back(id);
    const Bars* bars = replica.bars();
    if (why != OpenFailure::kUnavailable || bars == nullptr) return;
    const auto tickets = bars->standing_since(clock.now());
    // No other group is here to give a verdict, so clients delete only the home group's streams.
    for (const DeleteTicket& ticket : tickets) MOEHUB_CHECK(ticket.group == kHomeGroup);
    if (!tickets.empty()) to_open_again.push_back(id);
  }
  void on_changed(const StreamId& /*id*/) override {}

  void on_restarted() override {}

  // Empty if nothing is.
  std::string what_is_missing(const StreamId& id, const Told& told) const {
    const std::optional<RecordView> record = replica.view(id);
    if (told.erased) return denied.contains(id) && !opened.contains(id) ? "" : "the erasure";
    if (!record) return "the acknowledged request";
    if (record->saved.size() < told.tokens) return fmt::format("delivered token {}", record->saved.size());
    if (told.ending != Finish::kNone && record->ending != told.ending) return "the ending";
    return {};
  }

  std::set<StreamId> erased;
  std::set<StreamId> opened;
  std::set<StreamId> denied;
  std::vector<StreamId> to_open_again;
  MemoryDisk disk;
  MemoryStore store;
  Replica replica;
  const Clock& clock;
  BarSettler settler;
};

}  // namespace

void run_recovery_drill(SimCluster& cluster, const std::map<StreamId, Told>& told) {
  MOEHUB_PROBE("sim.recovery_drill");
  Dice& dice = cluster.dice;
  SimNetwork network(dice.bits());
  network.run_for(cluster.network.now() - network.now());
  ReplicaOptions options{.newest_format = cluster.installed_format};
  for (const SimNode* node : cluster.coordinators) options.members.push_back(node->id);

  std::set<const SimNode*> wiped;
  while (wiped.size() + cluster.damaged_disks() < cluster.minority())
    wiped.insert(dice.pick(cluster.coordinators));
  std::deque<Survivor> survivors;
  for (const SimNode* node : cluster.coordinators) {
    const MemoryDisk empty;
    survivors.emplace_back(network.lane(Address::of(node->id)), options,
                           wiped.contains(node) ? empty : node->disk, dice.bits());
  }

  Survivor& asked = dice.pick(survivors);
  for (const auto& [id, said] : told) {
    if (said.erased) asked.erased.insert(id);
    asked.replica.open(id);
  }
  for (const auto& entry : told) {
    const auto missing = [&] { return asked.what_is_missing(entry.first, entry.second); };
    if (network.run_until([&] { return missing().empty(); })) continue;
    return cluster.violation(fmt::format("durability: stream {}: a power cut now would lose {}",
                                         entry.first.to_string(), missing()));
  }
}

}  // namespace moehub
