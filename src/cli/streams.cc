#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "admin/stream_report.h"
#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

using nlohmann::json;

struct StreamsArguments {
  std::string key;
  bool as_json = false;
  std::string id;
};

Result<> show(const std::vector<json>& answers, const StreamsArguments& arguments) {
  json list = merge_stream_lists(answers);
  const std::vector<std::string> errors = list.at("errors");
  if (errors.size() == answers.size())
    return fail(fmt::format("no coordinator listed its streams:\n  {}", fmt::join(errors, "\n  ")));
  if (!arguments.key.empty()) {
    std::erase_if(list["streams"].get_ref<json::array_t&>(),
                  [&](const json& stream) { return stream.at("key") != arguments.key; });
  }
  fmt::print("{}", arguments.as_json ? list.dump() + "\n" : describe_streams(list["streams"]));
  if (list["left_out"] != 0) fmt::print(stderr, "At least {} more are left out.\n", list["left_out"].dump());
  for (const std::string& error : errors)
    fmt::print(stderr, "Its streams may be missing, or show as parked: {}\n", error);
  return {};
}

CommandAction declare(CLI::App& app) {
  const auto address = add_cluster_options(app);
  const auto arguments = std::make_shared<StreamsArguments>();
  app.add_option("--key", arguments->key, "Only the streams of the key with this name");
  app.add_flag("--json", arguments->as_json, "For scripts");
  CLI::App* cancel = app.add_subcommand("cancel", "End any key's stream, as its owner could")->fallthrough();
  cancel->add_option("id", arguments->id, "As listed, or as its client was told")->required();
  return [=] {
    return ClusterClient::connect(*address).and_then([&](const ClusterClient& client) -> Result<> {
      if (!*cancel) {
        return client.ask_every_coordinator("/admin/streams").and_then([&](const auto& answers) {
          return show(answers, *arguments);
        });
      }
      return client.cancel_stream(arguments->id).map([](const json& ending) {
        fmt::print("{} has ended after {} tokens: {}\n", ending.value("id", ""), ending.value("length", 0),
                   ending.value("finish_reason", ""));
      });
    });
  };
}

const Command kStreams("streams", "List every key's running and waiting streams, or cancel one", declare);

}  // namespace
}  // namespace moehub
