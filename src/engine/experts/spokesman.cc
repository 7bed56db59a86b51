#include "engine/experts/spokesman.h"

#include "base/probe.h"
#include "engine/tuning/rounds.h"

namespace moehub {

void Spokesman::on_promise(Address runner, const OwnNextCalls& own, Micros now) {
  rendezvous_.advance(own.front, now);
  rendezvous_.on_promise(runner, own.next.tick, now);
  load_.hear(runner, own.next, now + kTeamMemory * rendezvous_.patience());
  next_look_ = 0;
}

void Spokesman::pass_on(Address silent_server, std::span<const Address> runners, Micros now) {
  if (now < next_news_) return;
  MOEHUB_PROBE("engine.silence_passed_on");
  next_news_ = now + rendezvous_.patience();
  for (const Address runner : runners) transport_.send(runner, ServerIsSilent{silent_server});
}

Micros Spokesman::poll(std::span<const Address> servers, Micros now) {
  if (now < next_look_) return next_look_;
  auto [first, last] = rendezvous_.promised();
  if (first != told_.tick) rendezvous_.release();
  // Servers are holding the first tick, as soon as some runner has gone on.
  next_look_ = first < last ? rendezvous_.wait_for_runners(first, now) : kNever;
  if (next_look_ == now || first == told_.tick) return next_look_;
  MOEHUB_PROBE("engine.spoke_for_a_team");
  told_ = {told_.span, first, load_.needs_team(now), load_.sum(now), rendezvous_.steward(first)};
  for (const Address server : servers) repeat_to(server);
  return next_look_;
}

}  // namespace moehub
