#pragma once

#include <string>

#include "base/result.h"
#include "plan/cluster_config.h"

namespace moehub {

// What is empty comes from the cluster file.
struct GatewayOptions {
  std::string cluster_file;
  Endpoint listen{.port = 8080};
  std::string secret_file;  // holds the gateways' secret
  std::string model;
  std::string tls_certificate;
  std::string tls_key;
  bool plain_http = false;  // although the coordinators use TLS; only on loopback
  bool hand_over = false;   // on SIGUSR2, the process that was started ends as soon as the port is free
};

// Runs API lanes that have no coordinator of their own, until a signal stops them.
Result<> run_gateway(const GatewayOptions& options);

}  // namespace moehub
