#include "engine/experts/rendezvous.h"

#include "base/probe.h"

namespace moehub {

Address Rendezvous::steward(Tick tick) const {
  return runners_.empty() ? Address{}
                          : std::next(runners_.begin(), layers_until(tick) % runners_.size())->first;
}

// A server that has just started learns how far the others are.
void Rendezvous::on_call(Tick tick) {
  const Tick round = span_.layer_count * kMostMicroBatches;
  if (tick > round) front_ = std::max(front_, tick - round);
}

void Rendezvous::on_promise(Address runner, Tick tick, Micros now) {
  if (tick == kNoTick) return forget(runner);
  (runners_[runner] = {tick}).silence.heard(now, holding_since_ != kNever);
}

Micros Rendezvous::hold(Tick tick, Micros now) {
  if (tick == kNoTick) return now;
  if (const Micros later = wait_for_runners(tick, now); later > now) return later;
  advance(tick, now);
  release();
  return now;
}

void Rendezvous::advance(Tick front, Micros now) {
  // A server that owns little is not called in every tick.
  if (const int64_t layers = layers_until(front) - layers_until(front_); layers > 0)
    patience_.add_layer((now - std::exchange(front_began_, now)) / layers);
  front_ = std::max(front_, front);
}

bool Rendezvous::is_awaited(const Runner& runner) const {
  return layers_until(runner.next) > last_layer_left_behind(span_, front_, true);
}

std::pair<Tick, Tick> Rendezvous::promised() const {
  Tick first = kNoTick;
  Tick last = kNoTick;
  for (const auto& [address, runner] : runners_) {
    if (!is_awaited(runner)) continue;
    first = first == kNoTick ? runner.next : std::min(first, runner.next);
    last = std::max(last, runner.next);
  }
  return {first, last};
}

Micros Rendezvous::wait_for_runners(Tick tick, Micros now) {
  holding_since_ = std::min(holding_since_, now);
  Micros next = kNever;
  const Micros goes_on_at = holding_since_ + patience_.longest_hold();
  for (auto entry = runners_.begin(); entry != runners_.end();) {
    auto& [address, runner] = *entry;
    const bool awaited = runner.next <= tick && is_awaited(runner);
    const Micros due = awaited ? std::min(gives_up_at(address, runner, now), goes_on_at) : kNever;
    if (now >= due) {
      MOEHUB_PROBE("engine.runner_left_behind");
      entry = runners_.erase(entry);
    } else {
      next = std::min(next, due);
      ++entry;
    }
  }
  return next == kNever ? now : next;
}

Micros Rendezvous::gives_up_at(Address address, Runner& runner, Micros now) {
  runner.silence.expect(now);
  return runner.silence.watch(patience_.us(), patience_.us(), now, [&] {
    MOEHUB_PROBE("engine.late_runner_asked");
    transport_.send(address, question_);
  });
}

}  // namespace moehub
