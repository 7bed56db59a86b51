#pragma once

// From what the hosts have and should have, to the steps between. It does no I/O.

#include <string>
#include <vector>

#include "admin/deploy/survey.h"

namespace moehub::deploy {

// A node or a gateway on a host.
struct Unit {
  const HostState* host = nullptr;
  std::string node;  // empty for a gateway

  std::string service() const { return node.empty() ? kGatewayUnit : std::string(kNodeUnitPrefix) + node; }
  std::string name() const { return node.empty() ? "the gateway on " + host->destination : node; }
  bool operator==(const Unit&) const = default;
};

struct HostUpdate {
  const HostState* host = nullptr;
  bool package = false;
  std::vector<std::string> models;
  std::vector<std::string> files;
  std::vector<std::string> removed_files;
};

struct Step {
  enum class Kind : uint8_t {
    kDrain,
    kUpdate,
    kDisable,
    kPreflight,
    kStart,  // or restart
    kHalt,
    kAwait,
    kRoll,  // drain, restart and await
  };

  Kind kind = Kind::kUpdate;
  std::vector<Unit> units;  // all at once
  std::string why;
  std::vector<HostUpdate> updates;
  bool checks_links = false;
  std::map<GroupId, uint64_t> fingerprints;  // of the models that these groups must run after it
};

struct Wishes {
  bool files_only = false;
  bool restart = false;      // even what has not changed
  bool all_at_once = false;  // rather than in turn
  bool has_skipped_hosts = false;
};

struct Plan {
  std::vector<Step> steps;
  std::vector<std::string> warnings;
  std::set<GroupId> short_groups;  // those of which a coordinator's host is not reached

  // Something that runs.
  bool interrupts() const;
};

// It points into `survey`.
Result<Plan> plan_steps(const Goal& goal, const Survey& survey, const Wishes& wishes);

std::string describe_step(const Step& step);

}  // namespace moehub::deploy
