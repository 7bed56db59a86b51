// What holds up a gateway's answers, so that their streams can end or be erased meanwhile.

#include "base/probe.h"
#include "sim/faults.h"

namespace moehub {

void Faults::freeze_gateway() {
  MOEHUB_PROBE("fault.gateway_frozen");
  cluster_.note("freeze the gateway");
  cluster_.api_gateway_frozen_until = kNever;
  network_.pause(kApiGatewayNode);
  after(dice_.duration(kSecond / 10, 6 * kShortRetention), [this] { thaw_gateway(); });
}

void Faults::thaw_gateway() {
  if (cluster_.api_gateway_frozen_until != kNever) return;
  cluster_.note("thaw the gateway");
  cluster_.api_gateway_frozen_until = network_.now();
  network_.resume(kApiGatewayNode);
  network_.set_wall_error(kApiGatewayNode, 0);
}

// Little by little, as a queue fills, so that no coordinator falls silent.
void Faults::clog_gateways_links() {
  MOEHUB_PROBE("fault.gateways_links_clogged");
  cluster_.note("clog the gateway's links");
  const auto set_delay = [this](LinkDelay delay) {
    cluster_.api_gateway_delay = std::max(cluster_.api_gateway_delay, delay.least);
    for (const SimNode* node : cluster_.coordinators) network_.set_delay(node->id, kApiGatewayNode, delay);
  };
  constexpr Micros kStep = kSecond / 10;
  const uint32_t steps = dice_.between(1, 8);
  for (uint32_t step = 1; step <= steps; ++step) after(step * kStep, [=] { set_delay({5 * step * kStep}); });
  after(steps * kStep + dice_.duration(kStep, 5 * kSecond),
        [=, this] { set_delay(cluster_.scenario.delay); });
}

}  // namespace moehub
