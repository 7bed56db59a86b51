#include "load/server_figures.h"

#include <future>
#include <set>

#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

constexpr size_t kSampledEndpoints = 9;

double number_in(const json& status, const char* key) {
  return status.contains(key) && status[key].is_number() ? status[key].get<double>() : 0;
}

StatusSample parse_sample(size_t endpoint, const json& status) {
  StatusSample sample{.endpoint = endpoint, .group = static_cast<uint32_t>(number_in(status, "group"))};
  sample.groups = status.value("groups", json::array()).size();
  sample.figures.layout = status.value("/layout/kind"_json_pointer, "");
  sample.figures.round_trips_per_token = number_in(status, "round_trips_per_token");
  sample.figures.round_trip_us = number_in(status, "round_trip_us");
  const json counters = status.value("counters", json::object()).flatten();
  for (const auto& [name, value] : counters.items()) {
    if (value.is_number()) sample.figures.counters[name] = value;
  }
  return sample;
}

bool covers_every_group(const std::vector<StatusSample>& samples) {
  std::set<uint32_t> groups;
  for (const StatusSample& sample : samples) groups.insert(sample.group);
  return !samples.empty() && groups.size() >= samples.front().groups;
}

}  // namespace

double ServerFigures::counter(const std::string& name) const {
  const auto found = counters.find(name);
  return found == counters.end() ? 0 : found->second;
}

double ServerFigures::ratio(const std::string& numerator, const std::string& denominator) const {
  return counter(denominator) > 0 ? counter(numerator) / counter(denominator) : 0;
}

void ServerFigures::merge(const ServerFigures& other) {
  if (layout.empty()) layout = other.layout;
  round_trips_per_token = std::max(round_trips_per_token, other.round_trips_per_token);
  round_trip_us = std::max(round_trip_us, other.round_trip_us);
  for (const auto& [name, value] : other.counters) counters[name] += value;
}

std::vector<StatusSample> sample_status(const Target& target) {
  std::vector<std::future<Result<json>>> replies(std::min(target.endpoints.size(), kSampledEndpoints));
  for (size_t i = 0; i < replies.size(); ++i) {
    replies[i] = std::async(std::launch::async, [&target, i] {
      return fetch_json(target, i, "/status", ClientMethod::kGet, kSecond);
    });
  }
  std::vector<StatusSample> samples;
  for (size_t i = 0; i < replies.size(); ++i) {
    if (const Result<json> status = replies[i].get()) samples.push_back(parse_sample(i, *status));
  }
  return samples;
}

ServerFigures status_difference(const std::vector<StatusSample>& before,
                                const std::vector<StatusSample>& after) {
  std::map<uint32_t, ServerFigures> by_group;
  for (const StatusSample& last : after) {
    const auto first = std::ranges::find(before, last.endpoint, &StatusSample::endpoint);
    if (first == before.end()) continue;
    ServerFigures change = last.figures;
    bool restarted = false;
    for (auto& [name, value] : change.counters) {
      value -= first->figures.counter(name);
      restarted |= value < 0;
    }
    if (restarted) change = last.figures;
    // A coordinator that restarted has seen less than its peers.
    ServerFigures& best = by_group[last.group];
    if (change.counter("/tokens") >= best.counter("/tokens")) best = std::move(change);
  }
  ServerFigures total;
  for (const auto& [group, figures] : by_group) total.merge(figures);
  return total;
}

uint64_t prompt_tokens_computed(const std::vector<StatusSample>& before,
                                const std::vector<StatusSample>& after) {
  if (!covers_every_group(before) || !covers_every_group(after)) return 0;
  return status_difference(before, after).counter("/prompt_tokens");
}

}  // namespace moehub
