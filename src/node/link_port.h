#pragma once

#include "net/network.h"
#include "node/assembly.h"

namespace moehub {

void bind_as(const NodeConfig& node, NetworkOptions& options);
// Takes the secret, the address and the delay from the cluster file, and the rest from `options`.
Result<std::unique_ptr<Network>> open_link_port(const NodeSpec& spec, NetworkOptions options);

}  // namespace moehub
