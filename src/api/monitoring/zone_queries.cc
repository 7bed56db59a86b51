#include "api/monitoring/zone_queries.h"

#include <nlohmann/json.hpp>

namespace moehub {

void ZoneQueries::ask(NodeId worker, Micros since, Done done) {
  constexpr Micros kPatience = 2 * kSecond;
  open_[++last_query_] = {clock_.now() + kPatience, std::move(done)};
  transport_.send(Address::of(worker), ZoneQuery{last_query_, since});
}

void ZoneQueries::on_message(const Envelope& envelope) {
  envelope.handle<ZoneReport>([this](ZoneReport& report) {
    if (const auto query = open_.extract(report.query)) query.mapped().done(std::move(report));
  });
}

Micros ZoneQueries::poll() {
  while (!open_.empty()) {
    if (const Micros deadline = open_.begin()->second.deadline; clock_.now() < deadline) return deadline;
    open_.extract(open_.begin()).mapped().done(std::nullopt);
  }
  return kNever;
}

std::string zones_json(const ZoneReport& report) {
  nlohmann::json totals = nlohmann::json::object();
  for (size_t zone = 0; zone < std::min(report.totals.size(), kZoneCount); ++zone)
    totals[zone_name(static_cast<Zone>(zone))] = report.totals[zone];
  nlohmann::json events = nlohmann::json::array();
  for (const ZoneEvent& it : report.events) {
    if (static_cast<size_t>(it.zone) < kZoneCount)
      events.push_back({zone_name(it.zone), it.began, it.length_us, it.layer, it.micro_batch, it.rows});
  }
  return nlohmann::json{
      {"now_us", report.now}, {"wall_us", report.wall}, {"totals_us", totals}, {"events", std::move(events)}}
      .dump();
}

}  // namespace moehub
