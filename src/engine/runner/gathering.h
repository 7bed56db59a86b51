#pragma once

#include <deque>
#include <set>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "engine/context.h"
#include "engine/peers/usual_time.h"
#include "engine/runner/step_queue.h"

namespace moehub {

// With large experts a pass costs nearly the same whatever its size, so a runner's streams should go round in
// as many equal groups as there are spans. This says when a group is there, and how much of the line it is.
class Gathering {
 public:
  Gathering(const EngineContext& context, const StepQueue& queue);

  // `steps` are a pass's.
  void note_begun(std::span<const QueuedStep> steps, Micros now);
  void note_finished(std::span<const QueuedStep> steps, Micros layer_us, Micros now);
  // A hub has asked about a stream that has rows here, whose step may follow the others' by a round trip.
  void expect_a_move(Micros now);
  // Streams of an earlier pass are on their way back.
  bool expects_streams() const { return !expected_hubs_.empty(); }
  bool awaits_streams(Micros now) const {
    return queue_.drawing() > 0 || (expects_streams() && now < awaited_until_);
  }

  // How long after its last pass the team's next round should wait for this runner.
  Micros place_kept_until() const;

  // When a pass should begin at the latest, beside so many that are under way.
  Micros begin_at(size_t passes);
  // Whole batches from the front of the line: a group, and all who have already waited through a pass.
  uint32_t rows_to_take() const;

 private:
  void time_the_hubs(std::span<const QueuedStep> steps, Micros now);
  size_t group_size() const;
  bool awaits_hubs() const;

  const StepQueue& queue_;
  const std::deque<QueuedStep>& line_ = queue_.ready_steps(true);
  uint32_t spans_;
  bool is_in_step_;
  Micros least_wait_;
  uint64_t passes_ = 0;
  // The recent decoding streams. Shared, since a new cache could get the address of a freed one.
  boost::unordered_flat_map<CachePtr, uint64_t> last_pass_of_;
  std::set<Address> expected_hubs_;
  UsualTime come_round_;           // to the hubs and back
  bool has_awaited_hubs_ = false;  // since the last pass began
  Micros last_wait_ = 0;
  std::vector<CacheName> missed_;  // by that wait
  Micros finished_at_ = 0;
  Micros awaited_until_ = 0;
  Micros move_awaited_until_ = 0;
  Micros overdue_if_before_ = 0;  // the middle of the last pass
  Micros begun_at_ = 0;
  uint64_t gone_on_when_begun_ = 0;
  Micros layer_us_ = 4 * least_wait_;  // of the last pass
};

}  // namespace moehub
