#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace moehub {

struct Host {
  std::string address;
  std::string rack;  // these may be empty; a rack's name begins with its site's
  std::string site;

  bool operator==(const Host&) const = default;
};

// One "HOST [rack=NAME] [site=NAME]" a line; "#" starts a comment.
Result<std::vector<Host>> parse_hosts(std::string_view text);

// Puts the hosts in order for groups of these sizes, with those left over last. Each group, and above all its
// first `coordinators`, is spread over the sites and then over the racks. Without any, the order stays.
std::vector<Host> spread_hosts(std::vector<Host> hosts, std::span<const uint32_t> sizes,
                               uint32_t coordinators);

}  // namespace moehub
