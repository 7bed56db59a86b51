#pragma once

#include <fmt/format.h>

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim/guess_checks.h"
#include "sim/round_checks.h"
#include "sim/scenario.h"
#include "sim/workload.h"
#include "support/known_answers.h"
#include "support/memory_store.h"
#include "support/memory_witness_disk.h"
#include "support/sim_executor.h"

namespace moehub {

// Hands over a part's weights after a while, and now and then fails to.
class SimLoader final : public PartLoader {
 public:
  SimLoader(Workload& workload, const Layout& layout, const Clock& clock, uint64_t seed)
      : workload_(workload), layout_(layout), clock_(clock), dice_(seed) {}

  void begin(PartId part) override;
  std::optional<Result<LoadedPart>> finish() override;
  void discard(LoadedPart /*weights*/) override {}

 private:
  Workload& workload_;
  const Layout& layout_;
  const Clock& clock_;
  Dice dice_;
  PartId part_ = 0;
  Micros ready_at_ = 0;
};

// A hub lane's way out, on which a token may be changed as a faulty core or memory would change it.
class TamperedLane final : public Transport {
 public:
  TamperedLane(SimLane& lane, const std::function<void(TokenMade&)>& tamper) : lane_(lane), tamper_(tamper) {}

  Address self() const override { return lane_.self(); }
  void send_bytes(Address to, MessageKind kind, ByteView body) override;

 private:
  SimLane& lane_;
  const std::function<void(TokenMade&)>& tamper_;
};

// All that a crash destroys.
struct SimProcess {
  NodeSpec spec;
  std::unique_ptr<MemoryStore> store;
  std::unique_ptr<ControlActors> control;
  std::deque<TamperedLane> tampered_lanes;
  std::deque<SimExecutor> hub_disk_executors;
  std::deque<HubActors> hubs;
  std::unique_ptr<SimLoader> loader;
  std::unique_ptr<SimExecutor> executor;
  std::unique_ptr<SimExecutor> disk_executor;
  std::unique_ptr<WorkerActors> worker;
  std::set<NodeId> heard_current;  // kept here too, so that a witness which forgets excuses nothing
};

struct SimNode {
  std::string name;
  NodeId id = 0;
  GroupId group = kHomeGroup;
  bool is_coordinator = false;
  std::optional<ClusterConfig> own_file;  // or it has the scenario's
  MemoryDisk disk;
  std::shared_ptr<HostPage> page = std::make_shared<HostPage>();
  // It has been current since its host's boot, and its disk has come to no harm since.
  bool is_proved = false;
  MemoryWitnessDisk witness_disk;
  ConvictionHost convictions;
  Tampering tampering;
  MemoryCheckpointDisk checkpoints;
  std::map<uint32_t, MemoryCheckpointDisk> hub_checkpoints;  // in the per-layer layout
  std::vector<std::map<std::string, Bytes>> backups;         // of `disk`, or of a worker's `checkpoints`
  // Wiped or rolled back, and not yet current again. The promises allow a minority of such disks.
  bool disk_damaged = false;
  bool ever_corrupted = false;
  // It has never been current, so nobody can tell its disk from a wiped one.
  bool disk_new = true;
  // When it was last damaged in a way that some majority cannot notice, or 0.
  Micros damaged_unseen_at = 0;
  Micros damage_only_the_page_sees_at = 0;  // likewise, but it counts only after a reboot
  std::vector<Erasure> lost_erasures;       // since it was last current
  // The peers that remember more than its replaced disk holds. Its own commits soon catch up with what they
  // remember, so this holds only for the start after the damage.
  std::set<NodeId> witnesses;
  uint32_t starts_before_damage = 0;
  std::unique_ptr<SimProcess> process;  // null while it is down
  uint32_t starts = 0;
  bool paused = false;
  Micros suspended_at = kNever;
  std::vector<std::pair<Micros, Micros>> suspensions;  // from and to
  Micros resumed_at = 0;

  Micros time_suspended_since(Micros time) const;
  // The workers whose word would prove its disk.
  std::vector<NodeId> witnesses_on_disk() const;
  bool is_home_coordinator() const { return is_coordinator && group == kHomeGroup; }
  bool is_neighbour() const { return is_coordinator && group != kHomeGroup; }
};

// The product's own actors, as node/assembly.h builds them, on simulated links, clocks and disks.
class SimCluster {
 public:
  SimCluster(Workload& workload, uint64_t seed, ScenarioOptions options, bool verbose);

  // Each but reboot() does nothing to a node that is in that state already.
  void start(SimNode& node);
  void crash(SimNode& node);
  void reboot(SimNode& node);
  void pause(SimNode& node);
  void suspend(SimNode& node);
  void resume(SimNode& node);
  void add_worker();
  // Lets a running node read its cluster file again.
  void push_file_to(SimNode& node);

  SimNode& node(NodeId id) { return *std::ranges::find(nodes, id, &SimNode::id); }
  SimNode& any_coordinator_of(GroupId group);
  std::vector<SimNode*> workers_of(GroupId group) const;

  // Notes which have been made good, and checks what their coordinators say of them.
  void refresh_disk_states();
  // Counts the disks that are still damaged.
  size_t damaged_disks();
  // Of the home group's running coordinators. Such a group needs no operator.
  bool has_proved_majority();
  size_t minority() const { return coordinators.size() / 2; }

  template <typename... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    if (!verbose_) return;
    fmt::print("{:11.6f} {}\n", static_cast<double>(network.now()) / kSecond,
               fmt::format(format, std::forward<Args>(args)...));
  }
  void note_holdings();
  // Bytes that an API lane gives a client.
  void note_answer(std::string_view bytes);
  // Equal for two runs of one seed.
  uint64_t trace_hash() const { return network.trace_hash() ^ answers_hash_; }
  void violation(std::string what);

  Workload& workload;
  Dice dice;
  Scenario scenario;
  SimNetwork network;
  uint32_t installed_format = kNewestFormat;  // of the program that starts from now on
  std::deque<SimNode> nodes;
  std::vector<SimNode*> coordinators;  // of the home group
  std::vector<SimNode*> neighbours;    // the other groups' coordinators
  std::vector<SimNode*> workers;       // of all groups
  std::function<void(SimNode&)> on_coordinator_start;
  std::function<void(SimNode&)> on_coordinator_crash;
  std::function<void(TokenMade&)> miscompute;  // sees each token of a broken machine
  std::vector<std::function<void(Address to, const Envelope&)>> observers;  // of every message sent
  bool has_spoiled_rows = false;                                            // that a new stream may meet
  bool disk_was_damaged = false;
  Micros disk_damaged_until = 0;  // kNever while one is
  Micros slow_peer_delay = 0;     // the longest so far; by that much its peers' clocks look slow to it
  Micros unnoticed_shifts = 0;   // short suspensions, and the second of each jump that passes for a slow turn
  Micros api_gateway_delay = 0;  // the longest so far
  Micros api_gateway_frozen_until = 0;
  std::vector<Outage> outages;
  std::vector<std::string> violations;

 private:
  SimNode& add_node(const NodeConfig& config);
  void end_suspension(SimNode& node);
  void track_outage(Outage::Kind kind, bool out);

  std::unique_ptr<KnownAnswers> guesses_;
  GuessChecks guess_checks_{std::bind_front(&SimCluster::violation, this)};
  RoundChecks round_checks_{scenario, std::bind_front(&SimCluster::violation, this)};
  Dice boot_dice_;
  const uint32_t reboot_percent_;  // of the coordinators' crashes
  const bool verbose_;
  uint64_t answers_hash_ = 0;
};

}  // namespace moehub
