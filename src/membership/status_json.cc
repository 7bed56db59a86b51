#include "membership/status_json.h"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/byte_text.h"
#include "membership/budget_json.h"
#include "membership/conviction_news.h"
#include "membership/diagnosis.h"
#include "plan/config_keys.h"
#include "plan/cost_model.h"

namespace moehub {
namespace {

using Json = nlohmann::ordered_json;

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

std::string fingerprint_of(const auto& told) { return fmt::format("{:016x}", told.model_fingerprint); }

std::vector<PartId> parts_to_load(const Member& member) {
  std::vector<PartId> parts = member.live ? member.report.worker.assigned : std::vector<PartId>();
  std::erase_if(parts, [&](PartId part) { return holds(member.report.worker.loaded, part); });
  return parts;
}

// The state, then its detail.
std::pair<const char*, std::string> state_of(const Member& member) {
  const NodeReport& report = member.report;
  if (!member.live && !member.refusal.empty()) return {"down", "refused: " + member.refusal};
  if (!member.live) return {"down", member.heard ? "" : "not heard from yet"};
  if (!report.worker.fault.empty()) return {"failed", report.worker.fault};
  if (!report.coordinator.disk_fault.empty()) return {"failed", report.coordinator.disk_fault};
  if (report.draining) return {report.drained ? "drained" : "draining", ""};
  if (!member.is_worker())
    return report.coordinator.caught_up ? std::pair("up", report.coordinator.hindrance)
                                        : std::pair("loading", std::string("catching up"));
  if (report.worker.plan == 0) return {"loading", "waiting for an assignment"};
  const size_t all = report.worker.assigned.size();
  const size_t left = parts_to_load(member).size();
  if (left > 0) return {"loading", fmt::format("{} of {} parts loaded", all - left, all)};
  return {"up", all == 0 ? "has room for no part" : ""};
}

// While layers are missing, any worker may be the one that brings them back. It can still be drained.
bool is_safe_to_stop(const Member& member, const GroupView& view) {
  const bool may_restore_service =
      member.is_worker() && member.live && !member.report.draining && !view.missing_parts().empty();
  return !may_restore_service && view.why_needed(member).empty();
}

Json node_json(const Member& member, const GroupView& view, const Ledger& ledger) {
  const Holder holder = view.holder(member.id) ? *view.holder(member.id) : Holder{};
  std::vector<PartId> served = holder.parts;
  served.insert(served.end(), holder.leaving.begin(), holder.leaving.end());
  const NodeReport report = member.live ? member.report : NodeReport{};
  uint32_t streams = report.coordinator.streams;
  for (const PartUse& use : report.worker.load.parts) streams += use.streams;
  const Ledger::Recent recent = ledger.recent(member.id);
  auto [state, detail] = state_of(member);
  if (const NodeFacts& facts = report.facts; facts.bytes_to_fetch > 0) {
    detail += fmt::format("{}fetched {} of {}", detail.empty() ? "" : "; ", format_bytes(facts.fetched_bytes),
                          format_bytes(facts.bytes_to_fetch));
  }
  // Also while it is down, as it stays after too many flips.
  const NodeFacts& last_told = member.report.facts;
  return {{"name", member.config.name},
          {"role", role_name(member.config.role)},
          {"machine", member.config.machine_name()},
          {"site", text_or_null(member.config.site)},
          {"url", member.config.api.port != 0 ? Json(view.config().url_of(member.config)) : Json()},
          {"spare", member.config.spare},
          {"state", state},
          {"detail", detail},
          {"draining", report.draining},
          {"drained", report.drained},
          {"caught_up", report.coordinator.current},
          {"knows_every_stream", report.coordinator.keys.has_value()},
          {"version", text_or_null(report.facts.version)},
          {"model_fingerprint", member.live ? Json(fingerprint_of(report.facts)) : Json()},
          {"refused", member.live ? Json() : text_or_null(member.refusal)},
          {"awaits_restart", report.facts.awaits_restart},
          {"config_error", text_or_null(report.facts.config_error)},
          {"parts", holder.parts},
          {"leaving", holder.leaving},
          {"loading", parts_to_load(member)},
          {"fetched_bytes", report.facts.fetched_bytes},
          {"bytes_to_fetch", report.facts.bytes_to_fetch},
          {"layers", layers_of(view.layout(), served)},
          {"round_trip_us", member.live ? member.round_trip() : 0},
          {"clock_offset_us", member.live ? member.clock_offset() : 0},
          {"load", std::round(ledger.busy_share(member.id) * 1000) / 1000},
          {"streams", streams},
          {"cache_bytes", report.worker.load.cache_bytes},
          {"cache_capacity_bytes", report.worker.load.cache_capacity_bytes},
          {"step_us", recent.steps >= 1 ? std::llround(recent.step_us / recent.steps) : 0},
          {"disk_damaged", report.coordinator.disk_damaged},
          {"disk_damaged_at", report.coordinator.damaged_wall / kSecond},
          {"flipped_bits", member.heard ? Json(last_told.flipped_bits) : Json()},
          {"flipped_bit_at", member.heard ? Json(last_told.flipped_wall / kSecond) : Json()},
          {"miscomputed_at", miscomputed_at(member, view) / kSecond},
          {"safe_to_stop", is_safe_to_stop(member, view)}};
}

Json parts_json(const GroupView& view) {
  const Layout& layout = view.layout();
  Json parts = Json::array();
  for (PartId part = 0; part < layout.part_count(); ++part) {
    Json experts;
    if (!layout.is_span(part)) {
      const Shard& shard = layout.shard(part);
      experts = {shard.first_expert, shard.first_expert + shard.expert_count - 1};
    } else if (layout.shards.empty()) {
      experts = {0, view.model().experts - 1};
    }
    parts.push_back({{"id", part},
                     {"kind", layout.is_span(part) ? "span" : "shard"},
                     {"layers", layers_of(layout, {part}).front()},
                     {"experts", experts},
                     {"holders", Json::array()},
                     {"copies", view.copies()[part]}});
  }
  for (const Member& member : view.members()) {
    const Holder* holder = view.holder(member.id);
    if (!holder) continue;
    for (const auto* list : {&holder->parts, &holder->leaving}) {
      for (const PartId part : *list) parts[part]["holders"].push_back(member.config.name);
    }
  }
  return parts;
}

const char* state_of(const GroupNews& news) {
  if (!news.fresh()) return "silent";
  if (!news.serving) return "not serving";
  return news.full ? "full" : "serving";
}

Json groups_json(const ClusterConfig& config, const GroupTable& table) {
  Json groups = Json::array();
  for (const GroupNews& row : table.groups) {
    Json urls = Json::array();
    for (const NodeConfig* node : config.coordinators(row.group)) urls.push_back(config.url_of(*node));
    const GroupNews news = row.fresh() ? row : GroupNews{.nodes = row.nodes};
    groups.push_back({{"group", row.group},
                      {"coordinators", urls},
                      {"workers", config.workers(row.group).size()},
                      {"state", state_of(row)},
                      {"model_fingerprint", row.fresh() ? Json(fingerprint_of(news)) : Json()},
                      {"computes", news.computes()},
                      {"store_format", news.store_format},
                      {"standby", config.is_standby(row.group)},
                      {"nodes", news.nodes},
                      {"nodes_up", news.nodes_up},
                      {"min_copies", news.min_copies},
                      {"streams", news.streams()},
                      {"tokens_per_second", news.tokens_per_second}});
  }
  return groups;
}

Json counters_json(const Ledger::Totals& totals) {
  Json spans = Json::array();
  for (const Ledger::SpanTimes& span : totals.spans) {
    spans.push_back({{"steps", span.steps}, {"queue_us", span.queue_us}, {"compute_us", span.compute_us}});
  }
  return {{"tokens", totals.hubs.tokens},
          {"prompt_tokens", totals.hubs.prompt_tokens},
          {"reused_prompt_tokens", totals.hubs.reused_prompt_tokens},
          {"guessed_tokens", totals.hubs.guessed_tokens},
          {"accepted_tokens", totals.hubs.accepted_tokens},
          {"replays", totals.hubs.replays},
          {"link_bytes", totals.link_bytes},
          {"hedged_steps", totals.hedged_steps},
          {"timed_steps", totals.hubs.timed_steps},
          {"step_us", totals.hubs.step_us},
          {"wire_us", totals.wire_us},
          {"sample_us", totals.hubs.sample_us},
          {"paced_us", totals.hubs.paced_us},
          {"timed_saves", totals.timed_saves},
          {"save_us", totals.save_us},
          {"spans", spans}};
}

// Means for one token. Null if none was made.
Json token_time_json(const Ledger& ledger) {
  const Ledger::Totals& now = ledger.totals();
  const Ledger::Totals& earlier = ledger.earlier_totals();
  const uint64_t steps = now.hubs.timed_steps - earlier.hubs.timed_steps;
  if (steps == 0) return {};
  const auto mean = [steps](uint64_t total, uint64_t before) { return (total - before) / steps; };
  Json spans = Json::array();
  for (size_t i = 0; i < now.spans.size(); ++i) {
    spans.push_back({{"queue_us", mean(now.spans[i].queue_us, earlier.spans[i].queue_us)},
                     {"compute_us", mean(now.spans[i].compute_us, earlier.spans[i].compute_us)}});
  }
  return {{"seconds", Ledger::kTokenTimeWindow / kSecond},
          {"gap_us", ledger.mean_gap()},
          {"wire_us", mean(now.wire_us, earlier.wire_us)},
          {"spans", spans},
          {"sample_us", mean(now.hubs.sample_us, earlier.hubs.sample_us)},
          {"paced_us", mean(now.hubs.paced_us, earlier.hubs.paced_us)},
          {"save_us",
           (now.save_us - earlier.save_us) / std::max<uint64_t>(1, now.timed_saves - earlier.timed_saves)}};
}

Json unfinished_json(const CoordinatorState& state) {
  if (!state.knows_unfinished) return {};
  Json counts = Json::object();
  for (const UnfinishedStreams& one : state.unfinished) counts[fingerprint_of(one)] = one.count;
  return counts;
}

Json settings_json(const Settings& settings) {
  Json values = Json::object();
  for (const ConfigKey<Settings>& key : setting_keys()) values[key.name] = Json::parse(key.write(settings));
  return values;
}

}  // namespace

std::string status_json(const GroupView& view, const Ledger& ledger, const Health& health,
                        const GroupTable& groups, const SchedulingState& scheduling,
                        const std::vector<GatewayFile>& gateways) {
  const std::vector<Straggler> stragglers = find_stragglers(view, ledger);
  Json slow = Json::array();
  for (const Straggler& straggler : stragglers) {
    slow.push_back({{"node", straggler.member->config.name}, {"reason", straggler.reason}});
  }
  Json nodes = Json::array();
  Json safe_to_stop = Json::array();
  uint32_t running = 0;
  uint32_t waiting = 0;
  uint32_t guests = 0;
  uint32_t away = 0;
  for (const Member& member : view.members()) {
    Json& node = nodes.emplace_back(node_json(member, view, ledger));
    node["slow"] = std::ranges::count(stragglers, &member, &Straggler::member) > 0;
    if (!member.live) continue;
    if (node["safe_to_stop"]) safe_to_stop.push_back(member.config.name);
    running += member.report.hubs.running_streams;
    waiting += member.report.hubs.waiting_streams;
    guests += member.report.coordinator.hosting.guests;
    away += member.report.coordinator.hosting.streams_away;
  }
  std::vector<std::string> pending = find_pending_changes(view);
  Json gateway_rows = Json::array();
  for (const auto& [name, error, in_service, models_of_lists] : gateways) {
    Json models = Json::array();
    for (const uint64_t model : models_of_lists) models.push_back(fmt::format("{:016x}", model));
    gateway_rows.push_back({{"name", name},
                            {"config_error", text_or_null(error)},
                            {"in_service", in_service},
                            {"models_of_lists", models}});
    if (!error.empty()) {
      pending.push_back(fmt::format("the cluster file is ignored by the gateway {}: {}", name, error));
    } else if (in_service != view.config().groups_in_service()) {
      pending.push_back(
          fmt::format("the cluster file of the gateway {} has other groups in service than that of {}", name,
                      view.self().config.name));
    }
  }
  Json spare_names = Json::array();
  for (const NodeConfig* spare : view.config().spares()) spare_names.push_back(spare->name);
  const Layout& layout = view.layout();
  const Json status{
      {"version", 1},
      {"coordinator", view.self().config.name},
      {"caught_up", view.self().report.coordinator.current},
      {"store_format", view.self().report.coordinator.store_format},
      {"group", view.group()},
      {"model", view.model().name},
      {"model_fingerprint", fingerprint_of(view.self().report.facts)},
      {"proposer", view.proposer() ? Json(view.proposer()->config.name) : Json()},
      {"health", {{"serving", health.serving}, {"lagging", health.lags}, {"reason", health.reason}}},
      {"layout",
       {{"kind", layout_name(layout.kind)},
        {"layers", view.model().layers},
        {"experts", view.model().experts},
        {"spans", layout.spans.size()},
        {"shards", layout.shards.size()}}},
      {"round_trips_per_token", round_trips_per_token(layout, view.model())},
      {"round_trip_us", median_round_trip(view)},
      {"running_streams", running},
      {"waiting_streams", waiting},
      {"guest_streams", guests},
      {"streams_away", away},
      {"unfinished_streams", unfinished_json(view.self().report.coordinator)},
      {"queued_requests", scheduling.queued_here},
      {"budget", view.config().settings.kept_tokens_per_s > 0 ? budget_json(scheduling) : Json()},
      {"nodes", nodes},
      {"parts", parts_json(view)},
      {"coverage",
       {{"complete", view.missing_parts().empty()},
        {"min_copies", std::ranges::min(view.copies())},
        {"missing", view.missing_parts()}}},
      {"slow", slow},
      {"at_risk", find_risks(view)},
      {"pending_changes", pending},
      {"gateways", gateway_rows},
      {"settings", settings_json(view.config().settings)},
      {"safe_to_stop", safe_to_stop},
      {"groups", groups_json(view.config(), groups)},
      {"spares", view.config().spares().size()},
      {"spare_names", spare_names},
      {"token_time", token_time_json(ledger)},
      {"counters", counters_json(ledger.totals())}};
  // A fault may quote a path that is not UTF-8.
  return status.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace moehub
