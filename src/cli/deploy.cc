#include <unistd.h>

#include <iostream>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "admin/deploy/our_hosts.h"
#include "admin/deploy/rollout.h"
#include "admin/deployment.h"
#include "cli/command.h"

namespace moehub::deploy {
namespace {

struct DeployArguments {
  ClusterAddress address;
  std::string package;
  std::vector<std::string> ssh_options;
  std::set<std::string> skipped;
  Wishes wishes;
  bool dry_run = false;
  bool agreed = false;
  bool without_draining = false;
  uint32_t wait_s = 3700;  // outlasts a drain, by the default settings
};

void show_step(const Plan& plan, size_t index, bool in_full) {
  const std::string text = describe_step(plan.steps[index]);
  fmt::print("{:3}. {}\n", index + 1, in_full ? text : text.substr(0, text.find('\n')));
  std::fflush(stdout);
}

void show_plan(const Goal& goal, const Survey& survey, const Plan& plan) {
  for (const auto& [host, why] : survey.missed) fmt::print("Cannot deploy to {}: {}\n", host, why);
  for (const auto* warnings : {&goal.warnings, &survey.warnings, &plan.warnings}) {
    for (const std::string& warning : *warnings) fmt::print("Warning: {}\n", warning);
  }
  if (!plan.steps.empty()) {
    fmt::print("The plan:\n");
  } else if (survey.hosts.empty()) {
    fmt::print("There is no plan, since there is no host to deploy to.\n");
  } else {
    fmt::print("There is nothing to do{}.\n", survey.missed.empty() ? "" : " on the other hosts");
  }
  for (size_t index = 0; index < plan.steps.size(); ++index) show_step(plan, index, /*in_full=*/true);
}

// The answer may take long, and files from before an edit must not overwrite those that were sent since.
Result<> ask_to_go_on(const DeployArguments& arguments, const Goal& goal) {
  if (!isatty(STDIN_FILENO)) return fail("this plan stops or restarts something, so it needs --yes");
  fmt::print("Go on? [y/N] ");
  std::fflush(stdout);
  std::string answer;
  if (!std::getline(std::cin, answer) || (answer != "y" && answer != "yes"))
    return fail("nothing was changed");
  return read_goal(arguments.address.config, "").and_then([&](const Goal& now) -> Result<> {
    if (now.files == goal.files) return {};
    return fail("the cluster's files have changed since this plan was made; nothing was done");
  });
}

Result<> follow_plan(const DeployArguments& arguments, const Goal& goal, const Ssh& ssh, const Plan& plan,
                     std::map<std::string, std::string>& missed) {
  Rollout rollout{goal,
                  ssh,
                  arguments.address,
                  arguments.wait_s * kSecond,
                  !arguments.without_draining,
                  plan.short_groups};
  if (std::string key = key_from_secret(rollout.address); !key.empty())
    rollout.address.api_key = std::move(key);
  if (!plan.steps.empty()) fmt::print("Carrying it out:\n");
  for (size_t index = 0; index < plan.steps.size(); ++index) {
    show_step(plan, index, /*in_full=*/false);
    if (const Result<> done = rollout.carry_out(plan.steps[index], missed); !done)
      return fail(
          fmt::format("stopped at step {}: {}\nOnce that is mended, the same command goes on from there.",
                      index + 1, done.error().message));
  }
  return {};
}

Result<> deploy(DeployArguments arguments, const Goal& goal, FormerHosts former) {
  for (const std::string& host : arguments.skipped) {
    const auto has_node = [&](const NodeConfig& node) { return node.link.host == host; };
    arguments.wishes.has_skipped_hosts |= std::ranges::any_of(goal.config.nodes, has_node);
  }
  const Ssh ssh(arguments.ssh_options);
  Survey survey = survey_hosts(goal, arguments.skipped, ssh);
  const OurHosts ours(goal, survey, former);
  for (const auto& [host, why] : ours.take_out_strangers(survey)) {
    // It must not keep a revocation from the others.
    if (!arguments.wishes.files_only) return fail(fmt::format("cannot deploy to {}: {}", host, why));
    survey.missed[host] = why;
  }
  ours.note_former_hosts(survey, former);
  std::set<std::string> former_in_reach;
  if (!arguments.wishes.files_only)
    former_in_reach = add_former_hosts(goal, former, ours, arguments.skipped, ssh, survey);
  const Result<Plan> plan = plan_steps(goal, survey, arguments.wishes);
  if (!plan) return tl::unexpected(plan.error());
  show_plan(goal, survey, *plan);
  std::map<std::string, std::string> missed = survey.missed;
  Result<> done;
  if (!arguments.dry_run) {
    if (plan->interrupts() && !arguments.agreed) done = ask_to_go_on(arguments, goal);
    // Before the plan replaces the last files that name them.
    if (done) done = write_former_hosts(arguments.address.config, former);
    if (done) done = follow_plan(arguments, goal, ssh, *plan, missed);
    // Otherwise the plan has left them their secrets.
    if (done && missed.empty() && !arguments.wishes.has_skipped_hosts) {
      for (const std::string& host : former_in_reach) former.erase(host);
      done = write_former_hosts(arguments.address.config, former);
    }
  }
  for (const auto& [host, why] : missed) {
    if (!survey.missed.contains(host)) fmt::print("Cannot deploy to {}: {}\n", host, why);
    fmt::print("NOT UPDATED: {}\n", host);
  }
  for (const std::string& host : arguments.skipped) fmt::print("NOT UPDATED: {}\n", host);
  if (done && !missed.empty()) return fail("some hosts were missed; run this again once they answer");
  if (!done || arguments.dry_run || arguments.wishes.files_only) return done;
  fmt::print("Done.\n");
  for (const std::string& gateway : goal.gateways) {
    const auto is_moved = [&](const HostState& it) {
      return it.has_gateway_options && it.names.contains(host_in(gateway));
    };
    if (std::ranges::none_of(survey.hosts, is_moved))
      fmt::print("Clients call {}/v1\n", gateway_url(goal.config, gateway));
  }
  return {};
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<DeployArguments>();
  app.add_option("--config", arguments->address.config,
                 "The cluster file, in the folder that `moehub init` wrote")
      ->envname("MOEHUB_CONFIG")
      ->required();
  auto* package = app.add_option("--package", arguments->package,
                                 "The .deb to install on hosts that have another or none");
  app.add_flag("--dry-run", arguments->dry_run, "Only show the plan");
  app.add_flag("--yes", arguments->agreed, "Do not ask before stopping or restarting anything");
  auto* restart = app.add_flag("--restart", arguments->wishes.restart, "Also restart what has not changed");
  auto* at_once = app.add_flag("--all-at-once", arguments->wishes.all_at_once,
                               "Restart nodes together, not in turn. The service pauses");
  app.add_flag("--no-drain", arguments->without_draining,
               "Restart nodes in turn without asking the cluster whether it can spare them");
  app.add_flag("--files-only", arguments->wishes.files_only, "Copy the files, and start or stop nothing")
      ->excludes(package, restart, at_once);
  app.add_option("--skip", arguments->skipped, "Go on without this host; repeatable")->type_name("HOST");
  app.add_option("-o,--ssh-option", arguments->ssh_options, "As for ssh, such as User=ops; repeatable")
      ->type_name("KEY=VALUE");
  app.add_option("--wait", arguments->wait_s, "Seconds for a node to drain, to stop or to come up")
      ->capture_default_str();
  app.add_option("--api-key", arguments->address.api_key, "An admin's, if the cluster's secret is not here")
      ->envname("MOEHUB_API_KEY");
  app.footer("It logs in to each host with ssh, as root or as a user whose sudo needs no password.");
  return [=] {
    return read_goal(arguments->address.config, arguments->package).and_then([&](const Goal& goal) {
      return read_former_hosts(arguments->address.config).and_then([&](FormerHosts former) {
        return deploy(*arguments, goal, std::move(former));
      });
    });
  };
}

const Command kDeploy("deploy", "Make the hosts match the cluster file, over ssh", declare);

}  // namespace
}  // namespace moehub::deploy
