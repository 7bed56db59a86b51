#include "api/monitoring/usage_queries.h"

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/shapes/wording.h"
#include "base/json_text.h"

namespace moehub {
namespace {

struct CounterName {
  const char* field;
  const char* help;
};

// By UsageCounter.
constexpr std::array<CounterName, kUsageCounters> kCounterNames{{
    {"requests", "Requests that this coordinator's group began to compute."},
    {"prompt_tokens", "Their prompt tokens."},
    {"completion_tokens", "The tokens of their answers."},
    {"refused_tokens", "Prompt and answer tokens of lists that were refused, which the others leave out."},
    {"cached_tokens", "Those of the prompt tokens that were found in a cache."},
}};

auto shown_to(const Caller& caller, const UsageReading& reading) {
  return reading.owners |
         std::views::filter([sees_all = caller.holder().sees_all_usage(), own = caller.owner()](
                                const OwnersUsage& usage) { return sees_all || usage.owner == own; });
}

nlohmann::json keys_json(auto&& owners) {
  nlohmann::json keys = nlohmann::json::object();
  for (const OwnersUsage& usage : owners) {
    for (size_t counter = 0; counter < kUsageCounters; ++counter)
      keys[usage.name][kCounterNames[counter].field] = usage.counts[counter];
  }
  return keys;
}

nlohmann::json counts_json(Micros since_wall, auto&& owners) {
  return {{"since", since_wall / kSecond}, {"keys", keys_json(owners)}};
}

// Empty if a number is too large.
std::optional<RemovedGroup> removed_group_in(const nlohmann::json& given) {
  const uint64_t group = json_count(given.at("group"));
  const uint64_t since_s = json_count(given.at("since"));
  if (!std::in_range<GroupId>(group) || since_s > kNever / kSecond) return {};
  RemovedGroup removed{static_cast<GroupId>(group), static_cast<Micros>(since_s) * kSecond};
  for (const auto& [name, counts] : given.at("keys").items()) {
    OwnersUsage& usage = removed.owners.emplace_back(OwnersUsage{.name = name});
    for (size_t counter = 0; counter < kUsageCounters; ++counter)
      usage.counts[counter] = json_count(counts.at(kCounterNames[counter].field));
  }
  return removed;
}

}  // namespace

void UsageQueries::ask(bool hurried, Done done) {
  lines_[hurried].waiting.push_back(std::move(done));
  send_query(hurried);
}

void UsageQueries::send_query(bool hurried) {
  Line& line = lines_[hurried];
  if (!line.asked.empty() || line.waiting.empty()) return;
  line.asked.swap(line.waiting);
  transport_.send(Address::of(transport_.self().node()), UsageQuery{hurried});
}

void UsageQueries::on_message(const Envelope& envelope) {
  envelope.handle<Finished>([this](const Finished& finished) { on_finished(finished); });
  envelope.handle<UsageAnswer>([this](UsageAnswer& answer) {
    if (answer.reading) add_names(*answer.reading);
    for (const Done& done : std::exchange(lines_[answer.hurried].asked, {})) done(answer.reading);
    send_query(answer.hurried);
  });
}

void UsageQueries::on_finished(const Finished& finished) {
  const auto seconds = [](Micros time) { return fmt::format("{:.3f}", static_cast<double>(time) / kSecond); };
  const std::optional<Micros>& prompt = finished.prompt_took;
  spdlog::info(
      "finished stream={} key={:?} reason={} prompt_tokens={} completion_tokens={} seconds={} "
      "cached_tokens={} queue_s={} prompt_s={} decode_s={} longest_gap_s={} tier={} request_id={:?}",
      finished.id.to_string(), name_of(finished.owner), moehub::name_of(finished.finish),
      finished.prompt_tokens, finished.completion_tokens, seconds(finished.took), finished.cached_tokens,
      seconds(finished.queued_for), prompt ? seconds(*prompt) : "-",
      prompt ? seconds(finished.took - *prompt) : "-", seconds(finished.longest_gap),
      finished.flex ? "flex" : "default", finished.callers_id);
}

void UsageQueries::add_names(UsageReading& reading) {
  std::map<OwnerId, OwnersUsage> all;
  // Prometheus cannot see a counter's first step unless it has scraped the zero before it.
  for (const OwnerId owner : keyring_.owners()) all[owner].owner = owner;
  for (OwnersUsage& usage : std::exchange(reading.owners, {})) {
    if (usage.name.empty()) named_.erase(usage.owner);
    usage.name = name_of(usage.owner, usage.name);
    all[usage.owner] = std::move(usage);
  }
  for (auto& [owner, usage] : all) {
    if (usage.name.empty()) usage.name = keyring_.name_of(owner).value_or("");
    reading.owners.push_back(std::move(usage));
  }
}

std::string UsageQueries::name_of(OwnerId owner, const std::string& saved) {
  if (!saved.empty()) return saved;
  const std::optional<std::string> name = keyring_.name_of(owner);
  if (!name) return fmt::format("({:016x})", owner);
  if (named_.insert(owner).second)
    transport_.send(Address::of(transport_.self().node()), OwnerNamed{owner, *name});
  return *name;
}

nlohmann::json usage_json(const UsageReading& reading, const Caller& caller) {
  const KeyHolder holder = caller.holder();
  const auto is_shown = [&](const OwnersUsage& usage) {
    return holder.sees_all_usage() || usage.name == holder.name;
  };
  nlohmann::json shown = counts_json(reading.since_wall, shown_to(caller, reading));
  shown["only_own_key"] = !holder.sees_all_usage();
  nlohmann::json& removed = shown["removed_groups"] = nlohmann::json::array();
  for (const auto& [group, since_wall, owners] : reading.removed)
    removed.emplace_back(counts_json(since_wall, owners | std::views::filter(is_shown)))["group"] = group;
  std::map<OwnerId, std::string> names;
  for (const OwnersUsage& usage : shown_to(caller, reading)) names[usage.owner] = usage.name;
  nlohmann::json& parts = shown["before_removals"] = nlohmann::json::array();
  for (auto [removed_wall, owners] : reading.before_removals) {
    std::erase_if(owners, [&](const OwnersUsage& usage) { return !names.contains(usage.owner); });
    for (OwnersUsage& usage : owners) usage.name = names[usage.owner];
    parts.push_back({{"removed", removed_wall / kSecond}, {"keys", keys_json(owners)}});
  }
  return shown;
}

ApiResult<GroupsRemoved> parse_removed_groups(const std::string& body) {
  const auto malformed =
      refuse(400, "invalid_value", "the body must be a list like the `removed_groups` of GET /usage");
  try {
    GroupsRemoved removed;
    for (const nlohmann::json& given : nlohmann::json::parse(body).get<nlohmann::json::array_t>()) {
      std::optional<RemovedGroup> group = removed_group_in(given);
      if (!group) return malformed;
      removed.groups.push_back(std::move(*group));
    }
    return removed;
  } catch (const nlohmann::json::exception&) {
    return malformed;
  }
}

std::vector<MetricSample> usage_samples(const UsageReading& reading, const Caller& caller, GroupId group) {
  std::vector<MetricSample> samples;
  for (const OwnersUsage& usage : shown_to(caller, reading)) {
    for (size_t counter = 0; counter < kUsageCounters; ++counter) {
      samples.push_back({fmt::format("moehub_key_{}_total", kCounterNames[counter].field),
                         kCounterNames[counter].help,
                         static_cast<double>(usage.counts[counter]),
                         {{"group", std::to_string(group)}, {"key", usage.name}}});
    }
  }
  return samples;
}

}  // namespace moehub
