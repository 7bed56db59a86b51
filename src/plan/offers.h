#pragma once

// Which models a cluster file offers, and which of them gets a name that several have.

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

// Changes whenever a name may go to another model. It does not depend on where the folders lie.
uint64_t digest_of(const std::vector<Offer>& offers);

}  // namespace moehub
