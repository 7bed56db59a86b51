// Clients retry through any failure, so the audit shows only that service returns. These have no need to.

#include "base/probe.h"
#include "sim/clients.h"

namespace moehub {

void Clients::demand_to_ride_through(const std::function<void()>& inflict, Micros longest_pause) {
  MOEHUB_PROBE("sim.rode_through_a_loss");
  SimNetwork& network = cluster_.network;
  const size_t earlier_exchanges = history_.exchanges.size();
  for (uint32_t users = dice_.between(1, 6); users > 0; --users) {
    User& user = make_user();
    user.sample = dice_.between(Workload::kFirstLongSample, cluster_.workload.samples().size() - 1);
    insist(user, Verb::kSubmit, nullptr);
  }
  network.run_for(dice_.duration(1, 4) * cluster_.scenario.answer_time() / dice_.between(1, 20));
  inflict();
  if (!network.run_until([this] { return audits_done(); }, 20 * longest_pause))
    return cluster_.violation("pause: a stream did not finish after a loss");

  for (const Exchange& exchange : std::span(history_.exchanges).subspan(earlier_exchanges)) {
    const std::string id = exchange.stream.value_or(StreamId{}).to_string();
    if (exchange.outcome != Outcome::kEnded)
      return cluster_.violation(fmt::format("pause: stream {} failed its reader after a loss", id));
    Micros last = exchange.started;
    for (const ReceivedToken& token : exchange.tokens) {
      if (const Micros pause = token.at - std::exchange(last, token.at);
          pause > longest_pause && !exchange.read_slowly)
        return cluster_.violation(
            fmt::format("pause: stream {} waited {} us for token {}", id, pause, token.index));
    }
  }
}

}  // namespace moehub
