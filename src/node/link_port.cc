#include "node/link_port.h"

#include <cmath>
#include <thread>

#include "node/link_setup.h"

namespace moehub {

void bind_as(const NodeConfig& node, NetworkOptions& options) {
  options.host = node.bound_link().host;
  options.port = node.bound_link().port;
  // Peers tell a replaced machine from its successor by this, and both may listen on 0.0.0.0.
  if (node.bound_link() != node.link) options.identity.address = node.link.host;
}

Result<std::unique_ptr<Network>> open_link_port(const NodeSpec& spec, NetworkOptions options) {
  const Result<std::string> secret = read_secret(spec.config.secret_file);
  if (!secret) return tl::unexpected(secret.error());
  options.secret = *secret;
  bind_as(spec.self(), options);
  options.delay = std::llround(spec.config.rtt_ms * kMillisecond / 2);
  // A killed predecessor can hold the port for a moment after its lock has gone.
  for (int tries = 0;; ++tries) {
    Result<std::unique_ptr<Network>> network = Network::listen(options);
    if (network || tries == 20) return network;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace moehub
