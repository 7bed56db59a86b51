#pragma once

// Which models a cluster file offers, and which of them gets a name that several have.

#include <map>
#include <string>
#include <vector>

#include "plan/cluster_config.h"

namespace moehub {

struct Offer {
  enum class Use : uint8_t {
    kServed,
    kStandby,   // only standby groups have workers for it
    kOnlyRead,  // none has, so it only words saved streams
  };

  std::string folder;
  Use use = Use::kServed;
  std::vector<std::string> aliases;

  bool operator==(const Offer&) const = default;
};

// Each folder once, by falling claim to a name: by use, then the top-level model, then by lowest group.
std::vector<Offer> offers_of(const ClusterConfig& config);

// By folder, the `name` in its config.json.
using OwnNames = std::map<std::string, std::string>;

struct NameMap {
  std::map<std::string, std::string> folders;  // by name
  std::string default_folder;                  // for requests that name no model

  bool leads_to(const std::string& folder) const;
  bool operator==(const NameMap&) const = default;
};

// While the top-level model is out of service, the default model is the one that has this name of its.
std::string top_level_name(const ClusterConfig& config, const OwnNames& own);

// The one rule for where names lead, for nodes and commands alike; docs/operating/several-models.md states
// it. `own` must have the top-level model, and every one with workers.
NameMap names_in(const ClusterConfig& config, const OwnNames& own);

// Changes whenever a name may go to another model. It does not depend on where the folders lie.
uint64_t digest_of(const std::vector<Offer>& offers);

}  // namespace moehub
