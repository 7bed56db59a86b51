// Carries plans out on made-up hosts, cuts them short anywhere, and checks what runs after every action.

#include <random>

#include <gtest/gtest.h>

#include "admin/deploy/our_hosts.h"
#include "admin/deploy/steps.h"
#include "admin/deployment.h"
#include "model/presets.h"
#include "node/link_setup.h"

namespace moehub::deploy {
namespace {

using Kind = Step::Kind;

const std::string kLast = "0.14.0";
const std::string kThis = "0.15.0";

Goal goal_for(uint32_t groups, const std::string& prefix = "") {
  Deployment deployment{
      .model = "/model", .machine_memory = uint64_t{4} << 30, .groups = groups, .spares = 1};
  for (uint32_t i = 0; i < 4 * groups + 1; ++i)
    deployment.hosts.push_back({prefix + "host" + std::to_string(i)});
  const std::string text = format_cluster_config(design_deployment(deployment, *find_preset("tiny")).value());
  Goal goal{.config = parse_cluster_config(text, kClusterFileOnHosts).value(),
            .gateways = {prefix + "host0", prefix + "door"}};
  for (const std::string& name : goal.secrets()) goal.files[name] = prefix + name;
  goal.files[kClusterFileName] = text;
  goal.package = {.version = kLast, .program_hash = kLast};
  goal.models["/model"].copy = goal.models["/other"].copy = {.fingerprint = 1};
  return goal;
}

class World {
 public:
  explicit World(const Goal& goal) : goal_(goal) {
    std::set<std::string> names(goal.gateways.begin(), goal.gateways.end());
    for (const NodeConfig& node : goal.config.nodes) names.insert(node.link.host);
    for (const std::string& name : names) survey.hosts.push_back({.destination = name, .names = {name}});
  }

  // False if it has been cut short, after so many actions on hosts.
  bool deploy(const Wishes& wishes, size_t actions = SIZE_MAX) {
    const Survey before = survey;
    return follow(plan_steps(goal_, before, wishes).value(), actions);
  }

  bool follow(const Plan& plan, size_t actions) {
    for (const Step& step : plan.steps) {
      for (const HostUpdate& update : step.updates) {
        if (actions-- == 0) return false;
        apply(update);
      }
      for (const Unit& unit : step.units) {
        if (actions-- == 0) return false;
        apply(step.kind, unit);
      }
    }
    return true;
  }

  HostState& host(const std::string& name) {
    return *std::ranges::find(survey.hosts, name, &HostState::destination);
  }

  // Empty if it does not run.
  std::string version_of(const NodeConfig& node) {
    HostState& its = host(node.link.host);
    const auto unit = its.units.find("moehub@" + node.name);
    return unit == its.units.end() || !unit->second.runs
               ? ""
               : unit->second.replaced_version.value_or(its.version);
  }

  Survey survey;
  std::map<std::string, int> starts;
  std::function<void(Kind, const Unit&)> before_action = [](Kind, const Unit&) {};

 private:
  void apply(const HostUpdate& update) {
    HostState& its = host(update.host->destination);
    if (update.package && goal_.package) {
      for (auto& [name, unit] : its.units) {
        if (unit.runs && !unit.replaced_version) unit.replaced_version = its.version;
      }
      its.version = goal_.package->version;
      its.program_hash = goal_.package->program_hash;
    }
    for (const std::string& folder : update.models) its.models[folder] = goal_.models.at(folder).copy;
    for (const std::string& name : update.files) its.folder.hashes[name] = sha256_of(goal_.files.at(name));
    for (const std::string& name : update.removed_files) its.folder.hashes.erase(name);
    if (std::ranges::count(update.files, kClusterFileName) > 0) its.folder.config = goal_.config;
  }

  void apply(Kind kind, const Unit& unit) {
    before_action(kind, unit);
    HostState& its = host(unit.host->destination);
    if (kind == Kind::kHalt) its.units[unit.service()] = {};
    if (kind == Kind::kDisable) its.units.erase(unit.service());
    if (kind != Kind::kStart && kind != Kind::kRoll) return;
    its.units[unit.service()] = {.runs = true, .started_with = its.folder};
    ++starts[unit.name()];
  }

  const Goal& goal_;
};

void edit_file(Goal& goal, const std::string& assignment) {
  ASSERT_TRUE(apply_override(goal.config, assignment));
  goal.files[kClusterFileName] = format_cluster_config(goal.config);
}

TEST(DeploySteps, HoweverItIsCutShortEachNodeRestartsOnceAndInASafeOrder) {
  const std::array first_goals{goal_for(1), goal_for(2)};
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Goal goal = first_goals[random() % 2];
    const ClusterConfig& config = goal.config;
    World world(goal);
    while (!world.deploy({}, random() % 40)) continue;
    ASSERT_EQ(world.starts.size(), config.nodes.size() + goal.gateways.size());

    const bool upgrades = random() % 4 != 0;
    if (upgrades) goal.package = {.version = kThis, .program_hash = kThis};
    if (!upgrades || random() % 2 == 0) edit_file(goal, "stall_timeout_s=40");
    world.before_action = [&](Kind kind, const Unit& unit) {
      if (kind != Kind::kHalt && kind != Kind::kStart && kind != Kind::kRoll) return;
      const NodeConfig* node = config.find(unit.node);
      if (node == nullptr) {
        for (const NodeConfig& other : config.nodes)
          EXPECT_EQ(world.starts[other.name], 2) << "gateways go last";
        return;
      }
      EXPECT_EQ(kind, Kind::kRoll) << unit.node;
    };
    while (!world.deploy({}, random() % 60)) continue;
    for (const auto& [name, count] : world.starts) EXPECT_EQ(count, 2) << name;
    const Plan last = plan_steps(goal, world.survey, {}).value();
    for (const Step& step : last.steps) EXPECT_EQ(step.kind, Kind::kAwait);
  }
}

// An operator edits and deploys, while machines die, return, and come over from another cluster that serves.
class History {
 public:
  explicit History(uint32_t seed) : random_(seed) {
    world_.deploy({});
    const Goal theirs = goal_for(1, "their-");
    their_file_ = sha256_of(theirs.files.at(kClusterFileName));
    World other(theirs);
    other.deploy({});
    for (const HostState& host : other.survey.hosts) {
      world_.survey.hosts.push_back(host);
      theirs_.insert(host.destination);
    }
    for (const char* name : {"new0", "new1", "new2"}) world_.survey.hosts.push_back({name, {name}});
    world_.before_action = std::bind_front(&History::check_action, this);
  }

  void run() {
    for (int turn = 0; turn < 12; ++turn) {
      let_something_happen();
      if (random_() % 2 == 0) deploy({.all_at_once = random_() % 3 == 0}, random_() % 40);
    }
    dead_.clear();
    while (!deploy({.all_at_once = true}, SIZE_MAX)) ASSERT_LT(++refusals_, 20);
    for (const HostState& host : world_.survey.hosts) check_end(host);
    for (const NodeConfig& node : goal_.config.nodes) EXPECT_EQ(world_.version_of(node), kLast) << node.name;
  }

 private:
  bool is_listed(const std::string& host) const {
    return std::ranges::count(goal_.gateways, host) > 0 ||
           std::ranges::any_of(goal_.config.nodes, [&](const auto& node) { return node.link.host == host; });
  }

  void let_something_happen() {
    std::vector<NodeConfig>& nodes = goal_.config.nodes;
    const std::string host = world_.survey.hosts[random_() % world_.survey.hosts.size()].destination;
    NodeConfig& node = nodes[random_() % nodes.size()];
    switch (random_() % 8) {
      case 0:
        dead_.insert(host);
        break;
      case 1:
        dead_.clear();
        break;
      case 2:
        for (const std::string& name : goal_.secrets()) goal_.files[name] += "+";
        break;
      case 3:
        if (node.role == Role::kCoordinator) node.name += "x";
        break;
      case 4:
        if (node.link.host != "host0" && std::ranges::count(goal_.gateways, node.link.host) == 0)
          goal_.gateways = {"host0", "door", node.link.host};
        break;
      default:
        // One coordinator at most moves, as the manual asks.
        if (is_listed(host) || (node.role == Role::kCoordinator && std::exchange(has_moved_one_, true)))
          break;
        if (node.link.host != "host0") std::erase(goal_.gateways, node.link.host);
        node.link.host = host;
    }
    goal_.files[kClusterFileName] = format_cluster_config(goal_.config);
  }

  // As the command does, but for ssh. False unless it came to its end.
  bool deploy(const Wishes& wishes, size_t actions) {
    wishes_ = wishes;
    Survey survey;
    for (const HostState& host : world_.survey.hosts) {
      if (!is_listed(host.destination)) continue;
      dead_.contains(host.destination) ? void(survey.missed[host.destination]) : survey.hosts.push_back(host);
    }
    const OurHosts ours(goal_, survey, former_);
    const auto strangers = ours.take_out_strangers(survey);
    for (const auto& [name, why] : strangers) {
      EXPECT_TRUE(theirs_.contains(name)) << name << " is taken for another cluster's";
      world_.host(name).units.clear();
    }
    if (!strangers.empty()) return false;
    ours.note_former_hosts(survey, former_);
    for (const auto& [name, secrets] : former_) {
      if (!dead_.contains(name) && ours.has(world_.host(name))) survey.hosts.push_back(world_.host(name));
    }
    const Result<Plan> plan = plan_steps(goal_, survey, wishes);
    if (!plan) return false;
    for (const Step& step : plan->steps) {
      for (const HostUpdate& update : step.updates) check_update(update);
    }
    return world_.follow(*plan, actions);
  }

  bool serves_them(const HostState& host) const {
    return !host.units.empty() && host.folder.hashes.at(kClusterFileName) == their_file_;
  }

  void check_update(const HostUpdate& update) const {
    const std::string& host = update.host->destination;
    EXPECT_FALSE(serves_them(*update.host)) << host;
    EXPECT_TRUE(is_listed(host) || update.files.empty()) << host << " is sent " << update.files.front();
  }

  void check_action(Kind kind, const Unit& unit) {
    EXPECT_FALSE(serves_them(*unit.host)) << unit.name();
    const NodeConfig* node = goal_.config.find(unit.node);
    if (node == nullptr) return;
    const bool is_running = !dead_.contains(node->link.host) && !world_.version_of(*node).empty();
    EXPECT_FALSE(kind == Kind::kDrain && is_running) << "the drain falls on the new " << node->name;
    if (node->link.host != unit.host->destination || wishes_.all_at_once) return;
    EXPECT_FALSE(is_running && (kind == Kind::kHalt || kind == Kind::kStart || kind == Kind::kDisable))
        << node->name << " stops without a drain";
  }

  void check_end(const HostState& host) const {
    SCOPED_TRACE(host.destination);
    if (serves_them(host)) return;
    const bool runs_a_node = std::ranges::any_of(
        host.units, [](const auto& unit) { return unit.first.starts_with(kNodeUnitPrefix); });
    EXPECT_TRUE(is_listed(host.destination) || !runs_a_node);
    if (former_.contains(host.destination)) {
      EXPECT_TRUE(host.units.empty());
    }
    for (const auto& [service, unit] : host.units) {
      if (service == kGatewayUnit) continue;
      EXPECT_EQ(coordinator_list(unit.started_with.config.value(), 0), coordinator_list(goal_.config, 0))
          << service;
      EXPECT_EQ(unit.started_with.hashes.at("secret"), sha256_of(goal_.files.at("secret"))) << service;
    }
  }

  std::mt19937 random_;
  Goal goal_ = goal_for(1);
  World world_{goal_};
  FormerHosts former_;
  Wishes wishes_;
  std::set<std::string> theirs_;  // at first
  std::string their_file_;
  std::set<std::string> dead_;
  bool has_moved_one_ = false;
  int refusals_ = 0;
};

TEST(DeploySteps, AfterAnyHistoryItReachesItsGoalAndHasTouchedOnlyItsOwnHosts) {
  for (uint32_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History(seed).run();
  }
}

// Hosts have anything at the new path: nothing, a retired model, a damaged folder, or some of the weights.
TEST(DeploySteps, AChangeOfModelIsPlannedExactlyIfItsNodesCanOnlyRunTheWantedOne) {
  const std::set<std::string> weights{"a", "b", "c"};
  uint32_t planned = 0;
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    Goal goal = goal_for(1);
    goal.models.erase("/other");
    World world(goal);
    world.deploy({});
    edit_file(goal, "model=/other");
    goal.models["/other"].copy = {2, weights};
    bool has_another = false;
    std::set<std::string> at_nodes;
    for (HostState& host : world.survey.hosts) {
      if (random() % 3 == 0) continue;
      const bool is_another = random() % 12 == 0;
      has_another |= is_another;
      ModelCopy& copy = host.models["/other"] = {is_another ? 1 : 2, weights};
      if (!is_another && random() % 8 == 0) copy = {};
      std::ranges::copy_if(weights, std::inserter(copy.present_weights, copy.present_weights.end()),
                           [&](const std::string&) { return random() % 2 == 0; });
      if (host.destination != "door")
        at_nodes.insert(copy.present_weights.begin(), copy.present_weights.end());
    }
    EXPECT_EQ(plan_steps(goal, world.survey, {.files_only = true}).has_value(), !has_another) << seed;
    const Result<Plan> plan = plan_steps(goal, world.survey, {.all_at_once = true});
    ASSERT_EQ(plan.has_value(), !has_another && at_nodes == weights) << seed;
    if (!plan) continue;
    ++planned;
    const std::map<GroupId, uint64_t> wanted{{0, 2}};
    EXPECT_EQ(std::ranges::count(plan->steps, wanted, &Step::fingerprints), 1) << seed;
  }
  EXPECT_GT(planned, 50);
}

class DeployedCluster : public testing::Test {
 protected:
  DeployedCluster() { world_.deploy({}); }

  std::string plan(const Wishes& wishes = {}) {
    const Result<Plan> plan = plan_steps(goal_, world_.survey, wishes);
    if (!plan) return plan.error().message;
    std::string text;
    for (const Step& step : plan->steps) text += step.kind == Kind::kAwait ? "" : describe_step(step) + "\n";
    return text;
  }

  Goal goal_ = goal_for(1);
  World world_{goal_};
};

TEST_F(DeployedCluster, AnEditThatWasSentAndThenUndoneRestartsNothing) {
  const Goal original = goal_;
  edit_file(goal_, "model=/other");
  EXPECT_NE(plan().find("runs with another model"), std::string::npos);
  world_.deploy({.files_only = true});
  EXPECT_NE(plan().find("runs with another model"), std::string::npos);
  goal_ = original;
  EXPECT_EQ(plan(), "Update\n      door host0 host1 host2 host3 host4: cluster.toml\n");
}

TEST_F(DeployedCluster, AMachineUnderTwoNamesKeepsItsNodesAndItsSecret) {
  goal_.gateways.emplace_back("ops@alias");
  world_.host("host3").names.insert("alias");
  EXPECT_EQ(plan(), "Update\n      host3: keys.toml, cert.pem, key.pem\nStart the gateway on host3\n");
}

TEST_F(DeployedCluster, ANodeWhoseNewAddressDoesNotAnswerIsLeftRunning) {
  edit_file(goal_, "w2.link=typo:7001");
  world_.survey.missed["typo"] = "no such host";
  EXPECT_EQ(plan(), "Update\n      door host0 host1 host2 host4: cluster.toml\n");
}

TEST_F(DeployedCluster, AWorkerThatMovesIsDrainedAndStoppedBeforeItStartsAgain) {
  edit_file(goal_, "w2.link=door:7001");
  const std::string text = plan();
  EXPECT_TRUE(text.starts_with("Drain w2\n")) << text;
  EXPECT_LT(text.find("Stop and disable w2 on host3"), text.find("host3: remove")) << text;
  EXPECT_TRUE(text.ends_with("Start w2\nRestart the gateway on door (secret)\n")) << text;
}

TEST_F(DeployedCluster, WithASkippedHostItStillWaitsForAllTheOthers) {
  for (const char* skipped : {"host3", "host1"}) {
    Survey survey = world_.survey;
    std::erase_if(survey.hosts, [&](const HostState& host) { return host.destination == skipped; });
    const Plan plan = plan_steps(goal_, survey, {.has_skipped_hosts = true}).value();
    std::string text;
    for (const Step& step : plan.steps) text += describe_step(step) + "\n";
    for (const char* awaited : {"c0", "c2", "w1", "the gateway on door"})
      EXPECT_NE(text.find(awaited), std::string::npos) << text;
    EXPECT_EQ(plan.short_groups.size(), skipped == std::string("host1"));
  }
}

TEST_F(DeployedCluster, AReleaseBeforeTheLastDoesNotRoll) {
  goal_.package = {.version = "0.13.1", .program_hash = "0.13.1"};
  world_.deploy({.all_at_once = true});
  goal_.package = {.version = kThis, .program_hash = kThis};
  EXPECT_NE(plan().find("runs with another release"), std::string::npos);
}

TEST_F(DeployedCluster, GatewaysGoBackFirst) {
  goal_.package = {.version = kThis, .program_hash = kThis};
  world_.deploy({});
  goal_.package = {.version = kLast, .program_hash = kLast};
  const std::string text = plan();
  EXPECT_LT(text.rfind("Restart the gateway"), text.find("Drain and restart")) << text;
}

}  // namespace
}  // namespace moehub::deploy
