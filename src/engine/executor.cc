#include "engine/executor.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace moehub {

bool Job::interrupts(const Job& running) const {
  if (!takes_team || !running.takes_team || running.goes_first) return false;
  return goes_first || (is_urgent && running.is_urgent && running.ranking.yields_to(ranking.rank));
}

void JobQueue::add(Job& job) {
  job.is_done = false;
  std::deque<Job*>& waiting = kind_of(job).waiting;
  MOEHUB_CHECK(std::ranges::count(waiting, &job) == 0);
  waiting.insert(take_place_in(waiting, job.ranking.rank, &Job::ranking), &job);
  ++kind_of(job).unfinished;
}

Job* JobQueue::take_first(std::initializer_list<Kind*> kinds, const auto& suits) {
  for (Kind* kind : kinds) {
    const auto found = std::ranges::find_if(kind->waiting, suits);
    if (found == kind->waiting.end()) continue;
    Job* job = *found;
    kind->waiting.erase(found);
    team_takers_ += job->takes_team;
    return job;
  }
  return nullptr;
}

Job* JobQueue::take() {
  const auto is_free = [this](const Job* job) { return can_run(job); };
  return background_credit_ > 0 ? take_first({&first_, &background_, &urgent_}, is_free)
                                : take_first({&first_, &urgent_, &background_}, is_free);
}

Job* JobQueue::take_interrupting(const Job& running) {
  return take_first({&first_, &urgent_}, [&](const Job* job) { return job->interrupts(running); });
}

void JobQueue::give_back(Job& job, Micros took, bool is_done) {
  MOEHUB_CHECK(team_takers_ >= job.takes_team && kind_of(job).unfinished > 0);
  team_takers_ -= job.takes_team;
  // Neither credit nor debt outlasts a slice or two, so that shares hold over any short time.
  if (job.is_urgent && background_.unfinished > 0) {
    const Micros earned = took * share_ / (100 - share_);
    background_credit_ = std::min(background_credit_ + earned, 2 * earned);
  } else if (!job.is_urgent && urgent_.unfinished > 0) {
    background_credit_ = std::max(background_credit_ - took, -took);
  }
  if (is_done) {
    --kind_of(job).unfinished;
  } else {
    std::deque<Job*>& waiting = kind_of(job).waiting;
    auto place = waiting.begin();
    for (; place != waiting.end() && job.ranking.yields_to((*place)->ranking.rank); ++place)
      ++job.ranking.times_passed;
    waiting.insert(place, &job);
  }
}

bool JobQueue::can_take() const {
  return std::ranges::any_of(std::array{&first_, &urgent_, &background_}, [this](const Kind* kind) {
    return std::ranges::any_of(kind->waiting, [this](const Job* job) { return can_run(job); });
  });
}

}  // namespace moehub
