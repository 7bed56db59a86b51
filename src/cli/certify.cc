#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "admin/certificates.h"
#include "admin/deployment.h"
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
      "Host names or addresses besides the coordinators' and those in gateways.txt; give them every time");
  app.add_option("--days", arguments->days, "How long it is valid; Apple's systems accept at most 824")
      ->capture_default_str()
      ->check(CLI::Range(1, kCertificateDays));
  return [=] {
    return read_cluster_config(arguments->config).and_then([&](const ClusterConfig& config) {
      return read_gateways(arguments->config)
          .map(hosts_in)
          .and_then([&](std::vector<std::string> names) {
            names.insert(names.end(), arguments->names.begin(), arguments->names.end());
            return issue_certificate(config, names, arguments->days);
          })
          .map([&] {
            fmt::print("Wrote {} and {}. `moehub deploy` puts them in force.\n", config.tls_certificate,
                       config.tls_key);
          });
    });
  };
}

const Command kCertify("certify",
                       "Issue the API's certificate again, for the present coordinators and gateways",
                       declare);

}  // namespace
}  // namespace moehub
