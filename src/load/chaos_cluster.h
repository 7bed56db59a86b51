#pragma once

#include <csignal>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "load/local_nodes.h"

namespace moehub {

using NodeList = std::vector<LocalNode*>;

// Why a chaos run cannot go on. Scenarios are scripts of many steps that can each fail, so they throw it.
struct ChaosFailure : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A `moehub up` of our own, and what can be done to it. Its processes end with it. Methods throw
// ChaosFailure.
class ChaosCluster {
 public:
  // The nodes below are this group's. Other groups only serve, pass clients on to it and host its streams.
  static constexpr GroupId kStruckGroup = 0;

  ChaosCluster(const std::filesystem::path& dir, const std::vector<std::string>& up_arguments,
               std::filesystem::path other_program, Micros patience);
  ChaosCluster(const ChaosCluster&) = delete;
  ~ChaosCluster();

  const LocalNodes& local() const { return local_; }
  const NodeList& coordinators() const { return coordinators_; }
  const NodeList& workers() const { return workers_; }
  LocalNode& gateway() { return local_.nodes.back(); }
  NodeList everyone() const;
  size_t groups() const;
  // The nodes of every group by the sites, or else the racks, over which `up` was told to spread them.
  const std::vector<NodeList>& sites() const { return sites_; }
  const std::filesystem::path& other_program() const { return other_program_; }

  bool runs_other_program(const LocalNode& node) const { return node.argv[0] == other_program_; }
  // Once all of a group's coordinators have been upgraded, its store may be of a format that only they read.
  bool may_go_back() const;
  NodeList nodes_of_every_group();

  void kill(const NodeList& nodes, int signal = SIGKILL);
  void restart(const NodeList& nodes);
  // Lets the node drain, starts it with the program that it did not run, and waits until it is seen with
  // another version.
  void restart_with_other_program(LocalNode& node);
  void upgrade_gateway();
  // Edits the cluster file, and waits until every coordinator follows.
  void set_standby(bool standby);
  static void freeze(const NodeList& nodes);
  static void wake(const NodeList& nodes);
  // While on, every write to a file fails, as on a full disk.
  static void refuse_writes(const LocalNode& node, bool on);
  // False if the cluster refuses, as it should when that would remove a last copy.
  bool administer(const LocalNode& node, std::string_view action) const;
  // The workers with the layer's experts, by /status; those that are loading them too.
  NodeList holders_of(uint32_t layer) const;
  // The same for its attention caches. None if the coordinators keep those.
  NodeList cache_holders_of(uint32_t layer) const;

  void await(std::string_view what, const std::function<bool()>& condition) const;
  // Until every coordinator serves, has caught up and sees every node up.
  void await_calm() const;
  // Fails if a node has died that was not killed.
  void check_alive() const;

 private:
  void stop();
  std::filesystem::path cluster_file() const { return local_.dir / "cluster.toml"; }
  void find_sites();
  // As a coordinator of its group has it, or empty.
  std::string version_of(const LocalNode& node) const;
  NodeList holders_of(uint32_t layer, bool of_experts) const;

  std::filesystem::path other_program_;
  Micros patience_;
  ProcessHandle up_;
  LocalNodes local_;
  NodeList coordinators_;
  NodeList workers_;
  std::vector<NodeList> sites_;
  std::set<const LocalNode*> killed_;
};

}  // namespace moehub
