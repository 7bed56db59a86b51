#include "load/figures.h"

namespace moehub {

void Figures::merge(const Figures& other) {
  begin = std::min(begin, other.begin);
  end = std::max(end, other.end);
  for (const auto count :
       {&Figures::users, &Figures::tokens, &Figures::requests, &Figures::completed, &Figures::failed,
        &Figures::refusals, &Figures::resumes, &Figures::sent_prompt_tokens, &Figures::least_prompt_tokens,
        &Figures::checked_answers, &Figures::violations}) {
    this->*count += other.*count;
  }
  gaps.merge(other.gaps);
  first_token_waits.merge(other.first_token_waits);
  cached_first_token_waits.merge(other.cached_first_token_waits);
  slowest_rate = std::min(slowest_rate, other.slowest_rate);
  for (const auto& [rate, time] : other.time_by_rate) time_by_rate[rate] += time;
  for (const auto& [cause, count] : other.failures) failures[cause] += count;
  for (const auto& [number, step] : other.timeline) {
    timeline[number].tokens += step.tokens;
    timeline[number].gaps.merge(step.gaps);
  }
  for (const FaultFigures& fault : other.faults) {
    const auto same = std::ranges::find(faults, fault.at, &FaultFigures::at);
    if (same == faults.end()) {
      faults.push_back(fault);
      continue;
    }
    same->longest_pause = std::max(same->longest_pause, fault.longest_pause);
    same->gaps.merge(fault.gaps);
    same->bystander_gaps.merge(fault.bystander_gaps);
  }
  std::ranges::sort(faults, {}, &FaultFigures::at);
}

}  // namespace moehub
