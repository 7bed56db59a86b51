#pragma once

#include <filesystem>
#include <string>

#include <CLI/CLI.hpp>

#include "admin/deployment.h"
#include "base/files.h"
#include "model/model_folder.h"

namespace moehub {

// What `init` and `group add` are told about new hosts.
struct DeploymentOptions {
  Deployment deployment;
  std::string hosts_file;
  std::string memory;

  // This must outlive the parsing.
  void add_to(CLI::App& app) {
    app.option_defaults()->always_capture_default();
    app.add_option("--hosts", hosts_file, "A file with one `HOST [rack=NAME] [site=NAME]` a line")
        ->required();
    app.add_option("--model", deployment.model,
                   "The model folder. One host must have it at this path, and the others fetch it there")
        ->required();
    app.add_option("--memory", memory, "Each machine's memory, such as 32GiB")->required();
    app.add_option("--threads", deployment.threads, "That share a large batch, on each node")
        ->check(CLI::Range(1, 256));
    app.add_option("--coordinators", deployment.coordinators, "In each group")
        ->check(CLI::IsMember({1, 3, 5}));
    app.add_option("--groups", deployment.groups, "The hosts are shared out among them")
        ->check(CLI::Range(1, 1024));
    app.add_option("--data-dir", deployment.data_dir, "Each node gets a folder in it");
    app.add_option("--link-port", deployment.link_port, "A coordinator's; a worker's is the next")
        ->check(CLI::Range(1, 65534));
    app.add_option("--port", deployment.api_port, "The API's; a worker's metrics are on the next")
        ->check(CLI::Range(1, 65534));
    // Saves certificates, and 2 to 4 ms for each new connection. Off, since anybody on the way can then read
    // keys and prompts. Turn it on only where the network is itself encrypted. See journal/real-machines.md.
    app.add_flag("--plain-http", deployment.plain_http,
                 "No TLS: keys and prompts cross the network in the clear");
    app.add_option("--set", deployment.overrides, "Any key of the cluster file: layout=spans, w0.speed=50")
        ->type_name("KEY=VALUE");
  }

  Result<ClusterConfig> design() {
    deployment.model = (std::filesystem::absolute(deployment.model) / "").lexically_normal().parent_path();
    deployment.machine_memory = parse_byte_size(memory).value_or(0);
    if (deployment.machine_memory == 0) return fail("--memory must be a size such as 32GiB");
    return read_file(hosts_file, 1 << 20)
        .and_then(parse_hosts)
        .and_then([&](std::vector<Host> hosts) {
          deployment.hosts = std::move(hosts);
          return open_model(deployment.model);
        })
        .and_then([&](const ModelFolder& model) { return design_deployment(deployment, model.config); });
  }
};

}  // namespace moehub
