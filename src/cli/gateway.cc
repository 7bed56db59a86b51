#include "node/gateway.h"

#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "node/link_setup.h"

namespace moehub {
namespace {

CommandAction declare(CLI::App& app) {
  const auto options = std::make_shared<GatewayOptions>();
  const auto listen = std::make_shared<std::string>(options->listen.to_string());
  const auto print_secret = std::make_shared<bool>();
  app.add_option("--config", options->cluster_file, "The cluster file")->envname("MOEHUB_CONFIG")->required();
  app.add_option("--listen", *listen, "HOST:PORT for clients")->capture_default_str();
  app.add_option(
      "--secret-file", options->secret_file,
      "The gateways' secret [gateway-secret beside the cluster's, or derived from that if it is newer]");
  app.add_option("--model", options->model,
                 "The top-level model's folder, which needs no weights [the cluster file's]");
  auto* certificate =
      app.add_option("--tls-certificate", options->tls_certificate, "For this host [the cluster file's]");
  auto* key = app.add_option("--tls-key", options->tls_key, "That certificate's key")->needs(certificate);
  certificate->needs(key);
  // Keeps the TLS key off this host. Off, since only loopback is safe without TLS. Turn it on beside a client
  // program. See journal/real-machines.md.
  app.add_flag("--plain-http", options->plain_http, "Serve without TLS, which is allowed only on loopback")
      ->excludes(certificate);
  // Lets a restart open the port again at once. Off, since the supervisor must then send SIGUSR2 and spare
  // the child. Turn it on with one that does, as deploy/ has. See
  // journal/bugs/known-27-gateway-restart-closes-port.md.
  app.add_flag(
      "--hand-over", options->hand_over,
      "Serve from a child process, so that on SIGUSR2 this one can end before the open answers have");
  app.add_flag("--print-secret", *print_secret, "Print the gateways' secret, and do not run");
  app.footer("SIGTERM frees the port and lets open answers finish, SIGINT stops at once.");
  return [=]() -> Result<> {
    if (*print_secret) {
      return read_cluster_config(options->cluster_file)
          .and_then(derive_gateway_secret)
          .map([](const std::string& secret) { fmt::print("{}\n", secret); });
    }
    const std::optional<Endpoint> endpoint = Endpoint::parse(*listen);
    if (!endpoint) return fail(fmt::format("--listen: {:?} is not HOST:PORT", *listen));
    options->listen = *endpoint;
    return run_gateway(*options);
  };
}

const Command kGateway("gateway",
                       "Give clients one address, and keep their answers going when a coordinator fails",
                       declare);

}  // namespace
}  // namespace moehub
