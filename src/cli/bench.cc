#include "load/bench.h"

#include <fstream>
#include <memory>
#include <random>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "load/run_clock.h"

namespace moehub {
namespace {

struct BenchArguments {
  BenchOptions options;
  std::vector<std::string> traffic_kinds;
  uint32_t burst_size = 300;
  std::optional<std::string> json;
  std::vector<std::filesystem::path> merge;
  bool quiet = false;
};

template <typename Time>
CLI::Option* add_seconds(CLI::App& app, const char* name, Time& time, const char* help, double least = 0) {
  return app
      .add_option_function<double>(
          name, [&time](double seconds) { time = from_seconds(seconds); }, help)
      ->check(CLI::Range(least, 1e10).description(""))
      ->type_name("SECONDS");
}

void declare_cluster(CLI::App& app, BenchOptions& options) {
  CLI::Option* dir = app.add_option("--dir", options.dir, "The folder of a running `moehub up`");
  app.add_flag("--gateway", options.through_gateway, "Send everything through that cluster's gateway")
      ->needs(dir);
  app.add_option("--url", options.urls, "A coordinator's or a gateway's address; repeat it for each")
      ->delimiter(',')
      ->excludes(dir);
  app.add_option("--api-key", options.api_keys, "Repeat it to share the users among keys")
      ->envname("MOEHUB_API_KEY");
  app.add_option("--ca-file", options.ca_file, "The certificate to trust for https")
      ->check(CLI::ExistingFile);
  app.add_option("--model", options.model, "The model folder, for the reference");
  app.add_option("--fault", options.faults, "SECOND:kill|freeze|wake|restart|term:NODE; repeatable")
      ->needs(dir);
  app.add_option("--slow-worker", options.slow_worker, "Freeze this node for 5 ms, a tenth of the time")
      ->needs(dir);
}

void declare_load(CLI::App& app, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  TrafficMix& traffic = options.traffic;
  ClientOptions& clients = options.clients;
  const CLI::Validator count = CLI::Range(1, 1'000'000).description("");
  traffic.seed = std::random_device()();
  app.add_option("--users", clients.users, "Users who ask back to back [400]")->check(count);
  add_seconds(app, "--seconds", options.duration, "How long to measure [30]", 0.01);
  CLI::Option* requests =
      app.add_option("--requests", clients.requests, "Make this many requests and measure all of them")
          ->check(CLI::PositiveNumber.description(""));
  app.add_option("--prompt-tokens", traffic.prompt_tokens, "A prompt's length, within 10% [1000]")
      ->check(count);
  app.add_option("--max-tokens", traffic.max_tokens, "An answer's length [2000]")->check(count);
  app.add_option("--temperature", traffic.temperature, "[0.8]");
  app.add_option("--top-p", traffic.top_p, "[0.95]");
  app.add_option("--seed", traffic.seed, "Repeats a run's requests [fresh]");
  app.add_option("--workload", options.workload, "Replay these /v1/completions bodies, one a line");
  app.add_option("--traffic", arguments.traffic_kinds, "Kinds of uneven traffic, which combine")
      ->delimiter(',')
      ->check(CLI::IsMember({"steady", "burst", "heavy-tail", "hot", "follow-up", "flaky", "overload",
                             "conversations", "agents", "keyed", "schemas"}));
  add_seconds(app, "--pause", traffic.pause, "The median before a conversation's turn; half for agents [2]");
  app.add_option("--burst-size", arguments.burst_size, "Visitors in each burst [300]")->check(count);
  add_seconds(app, "--burst-every", clients.burst_period, "The time between bursts [5]", 1);
  add_seconds(app, "--hot-every", traffic.hot_period, "The time between changes of the hot set [10]", 0.01);
  app.add_option("--visitors", clients.visitors_per_second,
                 "One-time clients a second, arriving at random [0]")
      ->check(CLI::Range(0.0, 1e6).description(""));
  app.add_option("--visitor-tokens", clients.visitor_max_tokens, "A visitor's answer's length [100]")
      ->check(count);
  add_seconds(app, "--ramp", options.ramp, "Users start evenly over this time [12.5 ms each, at most 10]");
  add_seconds(app, "--warmup", options.warm_up, "Unmeasured time once every user has a token [3]");
  add_seconds(app, "--measure-at", options.measure_at, "Begin measuring at this Unix time")
      ->excludes(requests);
  app.add_option("--threads", clients.threads, "[one for 200 users, at most 4]")->check(CLI::Range(1, 64));
  app.add_flag("!--no-resume", clients.resume, "Count a broken stream as failed");
  add_seconds(app, "--patience", clients.patience, "A stream with no new token for this long fails [120]",
              0.01);
  add_seconds(app, "--silence-limit", clients.silence_limit, "With no error either, that is a violation [60]",
              0.01);
  add_seconds(app, "--frozen-after", options.frozen_after, "Silence before a coordinator is doubted [0.25]",
              0.01);
}

void declare_output(CLI::App& app, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  app.add_option_function<size_t>(
         "--check", [&options](size_t count) { options.check = count; },
         "Answers to compare with the reference [16, given a model]")
      ->transform([](const std::string& text) { return text == "all" ? std::to_string(kEveryAnswer) : text; })
      ->type_name("N|all");
  app.add_option("--history", options.history,
                 "Read every stream again, and record it all for `moehub check`");
  app.add_option_function<std::string>(
         "--json", [&arguments](const std::string& file) { arguments.json = file; },
         "Write the report as JSON: to FILE, or instead of the table")
      ->expected(0, 1)
      ->type_name("[FILE]");
  app.add_option("--merge", arguments.merge, "Send no load, but add up these --json files");
  app.add_flag("--quiet", arguments.quiet, "Show no progress");
}

BenchOptions with_traffic_kinds(const BenchArguments& arguments) {
  BenchOptions options = arguments.options;
  const auto has = [&](const char* kind) { return std::ranges::count(arguments.traffic_kinds, kind) > 0; };
  options.traffic.heavy_tail = has("heavy-tail");
  options.traffic.hot = has("hot");
  options.traffic.follow_up = has("follow-up");
  options.traffic.flaky = has("flaky");
  options.traffic.schemas = has("schemas");
  options.traffic.idempotent_share = has("keyed") ? 1 : 0;
  options.traffic.conversations = has("conversations");
  options.traffic.agents = has("agents");
  if (has("burst")) options.clients.burst_size = arguments.burst_size;
  if (has("overload")) options.clients.excess_users = 2 * options.clients.users;
  options.clients.users += options.clients.excess_users;
  options.progress = !arguments.quiet;
  return options;
}

Result<> print_report(const BenchReport& report, const std::optional<std::string>& json) {
  const bool json_only = json && json->empty();
  fmt::print("{}", json_only ? report_json(report) : report_table(report));
  if (json && !json_only && !(std::ofstream(*json) << report_json(report) << std::flush)) {
    return fail(fmt::format("cannot write {}", *json));
  }
  const Figures& figures = report.figures;
  if (figures.failed > 0 || figures.violations > 0) {
    return fail(fmt::format("{} failed streams and {} violations", figures.failed, figures.violations));
  }
  return figures.tokens > 0 ? Result<>() : fail("no token arrived in the measured time");
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  declare_cluster(app, arguments->options);
  declare_load(app, *arguments);
  declare_output(app, *arguments);
  return [arguments] {
    return (arguments->merge.empty() ? run_bench(with_traffic_kinds(*arguments))
                                     : merge_reports(arguments->merge))
        .and_then([&](const BenchReport& report) { return print_report(report, arguments->json); });
  };
}

const Command kBench("bench", "Sends load to a cluster, measures what clients see and checks the answers",
                     declare);

}  // namespace
}  // namespace moehub
