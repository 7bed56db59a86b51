#include "sim/cluster.h"

#include <xxhash.h>

#include "streams/store/disk_format.h"

namespace moehub {
namespace {

constexpr Micros kTimeToMeetWitnesses = 3 * kSecond;

bool has_every_body(const std::map<std::string, Bytes>& disk) {
  return std::ranges::all_of(disk, [&](const auto& stored) {
    if (!stored.first.starts_with(key_of(KeyKind::kEnded))) return true;
    const StreamId id = id_in(stored.first).value_or(StreamId{});
    return disk.contains(key_of(KeyKind::kFinished, id)) && disk.contains(key_of(KeyKind::kOrigin, id));
  });
}

std::vector<SimNode*> those_of(GroupId group, std::vector<SimNode*> nodes) {
  std::erase_if(nodes, [group](const SimNode* node) { return node->group != group; });
  return nodes;
}

}  // namespace

void SimLoader::begin(PartId part) {
  part_ = part;
  ready_at_ = clock_.now() + dice_.duration(100, 50 * kMillisecond);
}

std::optional<Result<LoadedPart>> SimLoader::finish() {
  if (clock_.now() < ready_at_) return std::nullopt;
  if (dice_.one_in(200)) return fail("a simulated read error");
  return workload_.part(layout_, part_);
}

void TamperedLane::send_bytes(Address to, MessageKind kind, ByteView body) {
  TokensMade made;
  if (!Envelope{self(), kind, body}.read(made)) return lane_.send_bytes(to, kind, body);
  for (TokenMade& token : made.tokens) tamper_(token);
  lane_.send(to, made);
}

std::vector<NodeId> SimNode::witnesses_on_disk() const {
  const auto stored = disk.contents.find(key_of(KeyKind::kHeader));
  StoredHeader header;
  if (stored == disk.contents.end() || !decode_entry({stored->first, stored->second}, header)) return {};
  return header.standing.provenance.value_or(Provenance()).witnesses;
}

Micros SimNode::time_suspended_since(Micros time) const {
  Micros sum = 0;
  for (const auto& [from, to] : suspensions) sum += std::max(to, time) - std::max(from, time);
  return sum;
}

SimCluster::SimCluster(Workload& shared, uint64_t seed, ScenarioOptions options, bool verbose)
    : workload(shared),
      dice(seed),
      scenario(Scenario::draw(dice, shared.model(), options)),
      network(dice.bits()),
      boot_dice_(~seed),
      reboot_percent_(boot_dice_.pick({0, 0, 30, 100})),
      verbose_(verbose) {
  // The other seeds have the product's drafter.
  if (Dice(seed + 1).one_in(2)) {
    guesses_ = std::make_unique<KnownAnswers>(shared.model().vocabulary, seed);
    for (const Workload::Sample& sample : shared.samples())
      guesses_->add(sample.generation.prompt, sample.answer.tokens);
  }
  // The other seeds have one clock, as nodes on one host do.
  if (!Dice(seed + 2).one_in(4))
    network.head_start = [seed](NodeId node) { return Micros(Dice(seed + node).bits() % kSecond); };
  network.set_delay(scenario.delay);
  network.link_timeout = scenario.link_timeout;
  network.turn_time = dice.duration(5, 2 * scenario.delay.least);
  network.on_send = [this](Address to, const Envelope& envelope) {
    guess_checks_.observe(envelope, workload.model());
    round_checks_.observe(to, envelope);
    for (const auto& observe : observers) observe(to, envelope);
  };
  for (const NodeConfig& config : scenario.config.nodes) add_node(config);
  note("{} model, {}", shared.model().name, scenario.describe());
}

SimNode& SimCluster::add_node(const NodeConfig& config) {
  SimNode& node = nodes.emplace_back(SimNode{.name = config.name,
                                             .id = config.id(),
                                             .group = config.group,
                                             .is_coordinator = config.role == Role::kCoordinator});
  node.disk.min_latency = scenario.disk_latency / 4;
  node.disk.max_latency = scenario.disk_latency * dice.pick({1, 1, 3});
  (node.is_neighbour() ? neighbours : node.is_coordinator ? coordinators : workers).push_back(&node);
  return node;
}

void SimCluster::start(SimNode& node) {
  if (node.process) return;
  note("start {}", node.name);
  ++node.starts;
  node.process = std::make_unique<SimProcess>();
  SimProcess& process = *node.process;
  process.spec = {
      node.own_file.value_or(scenario.config), scenario.layout, workload.model(), 1, node.name, dice.bits()};
  process.spec.newest_format = installed_format;
  process.spec.tampering = node.tampering;
  process.spec.open_model = [this] { return workload.source(); };
  process.spec.convictions = node.convictions;
  process.spec.convictions.save = [&node](const Convictions& kept) {
    node.convictions.saved = kept.all;
    return true;
  };
  if (scenario.changing_settings && node.is_coordinator) {
    Settings& settings = process.spec.config.settings;
    for (Micros* setting : {&settings.deadline, &settings.retention})
      *setting += dice.one_in(2) ? kMostSettingsChange : 0;
    note("with a deadline of {} us and a retention of {} us", settings.deadline, settings.retention);
  }
  const auto host = [](SimLane& lane, const std::vector<Actor*>& actors) {
    for (Actor* actor : actors) lane.add(*actor);
  };
  SimLane& lane = network.lane(Address::of(node.id));
  if (!node.is_coordinator) {
    process.loader = std::make_unique<SimLoader>(workload, scenario.layout, lane, dice.bits());
    if (const size_t threads = dice.between(0, 3); threads > 0)
      process.executor = std::make_unique<SimExecutor>(network, lane, threads, 400);
    if (process.executor && scenario.layout.in_step) process.executor->let_jobs_time_themselves();
    process.disk_executor = std::make_unique<SimExecutor>(network, lane, 1, scenario.disk_latency);
    process.worker =
        std::make_unique<WorkerActors>(process.spec, lane, lane, *process.loader, node.witness_disk,
                                       EngineMachine{nullptr, process.executor.get(), &node.checkpoints,
                                                     process.disk_executor.get(), guesses_.get()});
    host(lane, process.worker->actors());
    return track_outage(Outage::Kind::kNoLayer, false);
  }
  process.store = std::make_unique<MemoryStore>(node.disk, lane, dice.bits());
  process.store->set_host_page(node.page);
  process.control = std::make_unique<ControlActors>(process.spec, lane, lane, *process.store);
  host(lane, process.control->actors());
  for (uint32_t index = 0; index < scenario.config.settings.hub_lanes; ++index) {
    SimLane& hub = network.lane(Address::of(node.id, kFirstHubLane + index));
    const HubWeights& weights = workload.hub_weights(scenario.layout);
    Transport* way_out = &hub;
    if (std::ranges::find(coordinators, &node) - coordinators.begin() < scenario.broken_machines)
      way_out = &process.tampered_lanes.emplace_back(hub, miscompute);
    EngineMachine machine{.guesses = guesses_.get()};
    if (weights.span) {
      machine.disk = &node.hub_checkpoints[index];
      machine.disk_executor =
          &process.hub_disk_executors.emplace_back(network, hub, 1, scenario.disk_latency);
    }
    host(hub, process.hubs.emplace_back(process.spec, hub, *way_out, weights, nullptr, machine).actors());
  }
  on_coordinator_start(node);
  const auto is_down = [](const SimNode* one) { return !one->process; };
  track_outage(Outage::Kind::kNoMajority,
               std::cmp_greater(std::ranges::count_if(coordinators, is_down), minority()));
}

void SimCluster::crash(SimNode& node) {
  if (!node.process) return;
  note("crash {}", node.name);
  refresh_disk_states();
  network.crash(node.id);
  round_checks_.note_crash(node.id);
  node.process.reset();
  node.paused = false;
  end_suspension(node);
  const auto is_down = [](const SimNode* one) { return !one->process; };
  if (!node.is_coordinator)
    return track_outage(Outage::Kind::kNoLayer, std::ranges::all_of(workers, is_down));
  if (boot_dice_.between(1, 100) <= reboot_percent_) reboot(node);
  on_coordinator_crash(node);
  track_outage(Outage::Kind::kNoMajority,
               std::cmp_greater(std::ranges::count_if(coordinators, is_down), minority()));
}

void SimCluster::reboot(SimNode& node) {
  crash(node);
  note("reboot {}", node.name);
  *node.page = {};
  node.is_proved = false;
  node.damaged_unseen_at = std::max(node.damaged_unseen_at, node.damage_only_the_page_sees_at);
}

void SimCluster::pause(SimNode& node) {
  if (!node.process || std::exchange(node.paused, true)) return;
  note("pause {}", node.name);
  network.pause(node.id);
}

void SimCluster::suspend(SimNode& node) {
  if (!node.process) return;
  note("suspend {}", node.name);
  node.paused = true;
  node.suspended_at = std::min(node.suspended_at, network.now());
  network.suspend(node.id);
}

void SimCluster::resume(SimNode& node) {
  if (!std::exchange(node.paused, false)) return;
  note("resume {}", node.name);
  node.resumed_at = network.now();
  end_suspension(node);
  network.resume(node.id);
}

// A clock that is only a little behind counts as right, and may date a request.
void SimCluster::end_suspension(SimNode& node) {
  const Micros lost = std::max<Micros>(0, network.now() - std::exchange(node.suspended_at, kNever));
  if (lost > 0) node.suspensions.emplace_back(network.now() - lost, network.now());
  if (node.is_coordinator && lost <= scenario.config.settings.max_clock_skew + kHoldTime)
    unnoticed_shifts += lost;
}

void SimCluster::add_worker() {
  NodeConfig config = *scenario.config.workers(0).front();
  config.name = config.machine = fmt::format("added{}", nodes.size());
  scenario.config.nodes.push_back(config);
  for (SimNode& node : nodes) push_file_to(node);
  start(add_node(config));
}

void SimCluster::push_file_to(SimNode& node) {
  if (!node.process) return;
  const ClusterConfig file = node.own_file.value_or(scenario.config);
  if (node.is_coordinator) {
    node.process->control->membership().reconfigure(file);
  } else {
    node.process->worker->reconfigure(file);
  }
  network.lane(Address::of(node.id)).wake();
}

SimNode& SimCluster::any_coordinator_of(GroupId group) {
  const std::vector<SimNode*> members = those_of(group, group == kHomeGroup ? coordinators : neighbours);
  return *dice.pick(members);
}

std::vector<SimNode*> SimCluster::workers_of(GroupId group) const { return those_of(group, workers); }

void SimCluster::refresh_disk_states() {
  for (SimNode* node : coordinators) {
    for (SimNode* worker : workers) {
      if (worker->process && worker->process->worker->witness().has_heard_current(
                                 node->id, kWitnessLease - kTimeToMeetWitnesses))
        worker->process->heard_current.insert(node->id);
    }
    if (!node->process) continue;
    const ReplicaHealth health = node->process->control->coordinator().streams().replica().health();
    if (health.damaged_wall != 0 && !node->ever_corrupted)
      violation(fmt::format("repair: {} took a whole disk for damaged: {}", node->name, health.damage));
    if (health.current && !node->disk.is_damaged()) {
      if (node->disk_damaged && !has_every_body(node->disk.contents))
        violation(
            fmt::format("repair: {} says that it has caught up, but lacks part of a record", node->name));
      node->disk_damaged = node->disk_new = false;
      node->damaged_unseen_at = node->damage_only_the_page_sees_at = 0;
      node->is_proved = true;
      node->lost_erasures.clear();
    }
  }
  if (std::ranges::none_of(coordinators, &SimNode::disk_damaged))
    disk_damaged_until = std::min(disk_damaged_until, network.now());
}

size_t SimCluster::damaged_disks() {
  refresh_disk_states();
  return std::ranges::count(coordinators, true, &SimNode::disk_damaged);
}

bool SimCluster::has_proved_majority() {
  refresh_disk_states();
  const auto counts = [&](const SimNode* node) {
    if (!node->process || !node->is_proved || node->disk_damaged) return false;
    const auto has_run_throughout = [&](NodeId id) {
      const SimNode& worker = this->node(id);
      return worker.process && worker.process->heard_current.contains(node->id);
    };
    const std::vector<NodeId> witnesses = node->witnesses_on_disk();
    return node->process->control->coordinator().streams().replica().health().current ||
           (!witnesses.empty() && std::ranges::all_of(witnesses, has_run_throughout));
  };
  return std::cmp_greater(std::ranges::count_if(coordinators, counts), minority());
}

void SimCluster::note_holdings() {
  for (const SimNode& node : nodes) {
    if (!node.process) continue;
    const auto describe = [&](const Holdings& holdings) {
      std::vector<std::string> parts;
      for (PartId part = 0; part < holdings.parts.size(); ++part) {
        if (holdings.holds(part))
          parts.push_back(fmt::format("{} ({} streams)", part, holdings.parts[part].streams));
      }
      note("{} has leased {} of {} bytes, and holds parts {}", node.name, holdings.cache_leased_bytes,
           holdings.cache_capacity_bytes, fmt::join(parts, ", "));
    };
    if (node.process->worker) describe(node.process->worker->holdings());
    for (const HubActors& hub : node.process->hubs) describe(hub.holdings());
  }
}

void SimCluster::note_answer(std::string_view bytes) {
  answers_hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), answers_hash_ + network.now());
}

void SimCluster::violation(std::string what) {
  note("VIOLATION {}", what);
  violations.push_back(std::move(what));
}

void SimCluster::track_outage(Outage::Kind kind, bool out) {
  const auto open =
      std::ranges::find_if(outages, [&](const Outage& one) { return one.kind == kind && one.end == kNever; });
  const auto group = kind == Outage::Kind::kNoMajority ? std::optional(kHomeGroup) : std::nullopt;
  if (out && open == outages.end()) outages.push_back({kind, network.now(), kNever, kNever, group});
  if (!out && open != outages.end()) open->end = network.now();
}

}  // namespace moehub
