#include "load/history_file.h"

#include <algorithm>
#include <array>
#include <fstream>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "load/json_lines.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr int kHistoryVersion = 1;
constexpr std::array kVerbs = {"submit", "resume", "cancel", "audit"};
constexpr std::array kOutcomes = {"left", "broken", "ended", "refused", "not_found", "silent"};
constexpr std::array kFinishes = {"none", "stop", "length", "cancelled", "deadline", "diverged"};
constexpr std::array kOutages = {"no_majority", "no_layer"};

const char* name_of(auto value, const auto& names) { return names.at(static_cast<size_t>(value)); }

template <typename Enum>
bool parse_name(const json& name, const auto& names, Enum& value) {
  const auto found = std::ranges::find(names, name.get<std::string>());
  value = static_cast<Enum>(found - names.begin());
  return found != names.end();
}

json time_or_null(Micros time) { return time == kNever ? json() : json(time); }
Micros time_or_never(const json& time) { return time.is_null() ? kNever : time.get<Micros>(); }

// Tokens are three flat lists, with times as steps from the one before, to keep long histories small.
json exchange_line(const Exchange& exchange) {
  json indexes = json::array();
  json tokens = json::array();
  json waits = json::array();
  Micros last = exchange.started;
  for (const ReceivedToken& received : exchange.tokens) {
    indexes.push_back(received.index);
    tokens.push_back(received.token);
    waits.push_back(received.at - std::exchange(last, received.at));
  }
  return {{"verb", name_of(exchange.verb, kVerbs)},
          {"request", exchange.request},
          {"stream", exchange.stream ? json(exchange.stream->to_string()) : json()},
          {"from", exchange.from},
          {"started", exchange.started},
          {"acknowledged", time_or_null(exchange.acknowledged)},
          {"ended", exchange.ended},
          {"outcome", name_of(exchange.outcome, kOutcomes)},
          {"finish", name_of(exchange.finish, kFinishes)},
          {"read_slowly", exchange.read_slowly},
          {"indexes", std::move(indexes)},
          {"tokens", std::move(tokens)},
          {"waits", std::move(waits)}};
}

Result<> add_exchange(const json& line, size_t first_request, History& history) {
  Exchange exchange{.request = line.at("request"),
                    .from = line.at("from"),
                    .started = line.at("started"),
                    .acknowledged = time_or_never(line.at("acknowledged")),
                    .ended = line.at("ended"),
                    .read_slowly = line.at("read_slowly")};
  if (exchange.request >= history.requests.size() - first_request) return fail("its request is missing");
  exchange.request += first_request;
  if (!parse_name(line.at("verb"), kVerbs, exchange.verb) ||
      !parse_name(line.at("outcome"), kOutcomes, exchange.outcome) ||
      !parse_name(line.at("finish"), kFinishes, exchange.finish)) {
    return fail("its verb, outcome or finish is unknown");
  }
  if (const json& stream = line.at("stream"); !stream.is_null()) {
    exchange.stream = StreamId::parse(stream.get<std::string>());
    if (!exchange.stream) return fail("its stream is not an id");
  }
  const json& indexes = line.at("indexes");
  const json& tokens = line.at("tokens");
  const json& waits = line.at("waits");
  if (indexes.size() != tokens.size() || waits.size() != tokens.size())
    return fail("its lists differ in length");
  auto at = static_cast<uint64_t>(exchange.started);
  for (size_t i = 0; i < tokens.size(); ++i) {
    at += waits.at(i).get<uint64_t>();
    exchange.tokens.push_back({indexes.at(i), tokens.at(i), static_cast<Micros>(at)});
  }
  history.exchanges.push_back(std::move(exchange));
  return {};
}

Result<> add_outage(const json& line, History& history) {
  Outage& outage = history.outages.emplace_back();
  outage.begin = line.at("begin");
  outage.end = line.at("end");
  outage.quiet_from = time_or_never(line.at("quiet_from"));
  if (!line.value("group", json()).is_null()) outage.group = line["group"].get<GroupId>();
  if (!parse_name(line.at("outage"), kOutages, outage.kind)) return fail("its kind of outage is unknown");
  return {};
}

}  // namespace

Result<> write_history(const History& history, const std::filesystem::path& path) {
  std::ofstream file(path);
  // It holds prompts and answers.
  std::error_code ignored;
  if (is_regular_file(path, ignored)) {
    permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write, ignored);
  }
  file << json{{"moehub_history", kHistoryVersion},
               {"lines", history.requests.size() + history.outages.size() + history.exchanges.size()},
               {"retention", time_or_null(history.retention)},
               {"audited", history.audited}}
       << '\n';
  for (const std::string& body : history.requests) file << json{{"body", body}} << '\n';
  for (const Outage& outage : history.outages) {
    file << json{{"outage", name_of(outage.kind, kOutages)},
                 {"begin", outage.begin},
                 {"end", outage.end},
                 {"quiet_from", time_or_null(outage.quiet_from)},
                 {"group", outage.group ? json(*outage.group) : json()}}
         << '\n';
  }
  for (const Exchange& exchange : history.exchanges) file << exchange_line(exchange) << '\n';
  file.close();
  if (!file) return fail(fmt::format("{}: {}", path.string(), std::generic_category().message(errno)));
  return {};
}

Result<> read_history(const std::filesystem::path& path, History& history) {
  const size_t first_request = history.requests.size();
  const bool first_file = history.exchanges.empty();
  std::optional<int64_t> lines_left;
  Result<> read = read_json_lines(path, [&](const json& line) -> Result<> {
    if (!lines_left) {
      if (line.value("moehub_history", 0) != kHistoryVersion) {
        return fail(fmt::format("it does not begin a history of version {}", kHistoryVersion));
      }
      lines_left = line.at("lines").get<uint32_t>();
      history.retention = std::min(history.retention, time_or_never(line.at("retention")));
      history.audited = line.at("audited").get<bool>() && (first_file || history.audited);
      return {};
    }
    --*lines_left;
    if (line.contains("outage")) return add_outage(line, history);
    if (!line.contains("body")) return add_exchange(line, first_request, history);
    history.requests.push_back(line.at("body"));
    return {};
  });
  if (read && lines_left != 0) return fail(path.string() + " is not whole: it has lost or gained lines");
  return read;
}

}  // namespace moehub
