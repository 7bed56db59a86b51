#include "engine/standby.h"

#include "base/probe.h"

namespace moehub {

bool Standby::Primary::owes() {
  for (auto* steps : {&decoding, &pieces}) {
    while (!steps->empty() && !steps->front().cache->waiting_with(steps->front().stamp)) steps->pop_front();
  }
  return !decoding.empty() || !pieces.empty();
}

void Standby::hold(const CachePtr& cache, const Step& step, Micros now) {
  Primary& primary = primaries_[step.route[step.span].primary];
  (step.decoding ? primary.decoding : primary.pieces).push_back({cache, step.stamp, now});
  primary.silence.expect(now);
  budget_.earn();
}

void Standby::heard_from(Address primary, Micros now) {
  const auto found = primaries_.find(primary);
  if (found == primaries_.end()) return;
  // With no steps of our own to go by, a busy copy's queue would look like lost steps.
  const auto learn = [&](const std::deque<Held>& steps, Micros& usual) {
    if (!steps.empty() && !steps.front().cache->waiting_with(steps.front().stamp))
      blend(now - steps.front().since, usual);
  };
  if (tuning_.one_busy_copy) {
    learn(found->second.decoding, usual_step_us_);
    learn(found->second.pieces, usual_piece_us_);
  }
  found->second.silence.heard(now, found->second.owes());
}

Micros Standby::poll(Micros now) {
  // A primary that is always slow must not pass for normal, so it is also judged by the best of them.
  Micros best_limit = kNever / 2;
  for (const auto& [address, primary] : primaries_)
    best_limit = std::min(best_limit, primary.silence.limit());

  // A hedge joins our own queue, so it cannot win against a silence shorter than that.
  const Micros least =
      std::max(tuning_.least_silence_us, std::min(2 * usual_step_us_, tuning_.patience_us / 20));

  Micros next = kNever;
  for (auto& [address, primary] : primaries_) {
    const Micros limit = std::max(least, std::min(primary.silence.limit(), 2 * best_limit));
    while (primary.owes()) {
      auto& steps = primary.decoding.empty() ? primary.pieces : primary.decoding;
      // A step that never reached a lively primary is noticed by its age.
      const Micros lost_at = steps.front().since +
                             (primary.decoding.empty() ? 5 * tuning_.patience_us + limit + 4 * usual_piece_us_
                                                       : std::max(16 * limit, 4 * usual_step_us_));
      // A piece costs many rows to repeat, and nobody sees it come a little late.
      const Micros silence = budget_.stretch(limit) * (primary.decoding.empty() ? 4 : 1);
      const Micros due = std::min(primary.silence.reaches(silence), lost_at);
      if (now < due) {
        next = std::min(next, due);
        break;
      }
      take_over_oldest(steps);
    }
  }
  return next;
}

void Standby::take_over_oldest(std::deque<Held>& steps) {
  MOEHUB_PROBE("engine.step_hedged");
  const Held held = std::move(steps.front());
  steps.pop_front();
  budget_.spend();
  held.cache->waiting_with(held.stamp)->held = false;
  on_taken_over_(held.cache);
}

}  // namespace moehub
