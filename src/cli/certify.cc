#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "admin/certificates.h"
#include "cli/command.h"

namespace moehub {
namespace {

struct CertifyArguments {
  std::string config;
  std::vector<std::string> names;
  int days = kCertificateDays;
};

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<CertifyArguments>();
  app.add_option("--config", arguments->config, "The cluster file, in the folder that `moehub init` wrote")
      ->envname("MOEHUB_CONFIG")
      ->required();
  app.add_option(
      "--also", arguments->names,
      "Host names or addresses besides the coordinators', such as a gateway's; give them every time");
  app.add_option("--days", arguments->days, "How long it is valid; Apple's systems accept at most 824")
      ->capture_default_str()
      ->check(CLI::Range(1, kCertificateDays));
  return [=] {
    return read_cluster_config(arguments->config).and_then([&](const ClusterConfig& config) {
      return issue_certificate(config, arguments->names, arguments->days).map([&] {
        fmt::print("Wrote {} and {}. Push them; a coordinator reads them when it starts.\n",
                   config.tls_certificate, config.tls_key);
      });
    });
  };
}

const Command kCertify("certify",
                       "Issue the API's certificate again, for the coordinators now in the cluster file",
                       declare);

}  // namespace
}  // namespace moehub
