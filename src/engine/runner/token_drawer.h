#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "engine/cache/cache_desk.h"
#include "model/sampler.h"

namespace moehub {

// Sends hubs the batches that have passed their last span. First it draws the tokens that it has permits for,
// all that are waiting in one job, and makes the steps with which those streams go on.
class TokenDrawer final : private Job {
 public:
  // It may swap the batch for any other.
  using GoOn = std::function<void(StepBatch& next, Micros now)>;

  TokenDrawer(const EngineContext& context, Holdings& holdings, CacheDesk& caches, GoOn go_on);

  // False if the message is another's.
  bool take(const Envelope& envelope);
  // `batch` has only the steps that were run, and their outputs. It may be left empty.
  void add(StepBatch& batch, Micros now);
  void poll(Micros now);
  bool needs_a_poll() const { return drawing_.empty() && !waiting_.empty(); }

  uint32_t streams() const;
  // Its next token is being drawn here, or it has had its last.
  bool needs_no_hub(const StreamCache& cache) const;
  void add_serials_of(Address hub, std::vector<uint64_t>& serials) const;
  void drop_buffers() { must_drop_buffers_ = true; }

 private:
  struct Row {
    uint32_t step = 0;
    CachePtr cache;
    std::shared_ptr<HeldPermit> permit;
    std::vector<uint64_t> mask;
    // The permit's, when the step ended.
    uint32_t until = 0;
    GuessPrices prices;

    // The job's results.
    std::vector<uint32_t> entries;
    bool is_embedded = false;
    Guess next_guess;
  };
  struct Finished {
    StepBatch batch;
    Micros finished_at = 0;
    std::vector<Row> rows;
    Bytes embedded;  // for each of those
  };

  void change_permit(PermitChange& change);
  bool has_ended(const Permit& permit) const;
  void begin_job();
  bool run_slice() override;
  void accept_tokens(Row& row, const Guess& guess, size_t first_draw);
  void guess_next(Row& row) const;
  void hand_over(Finished& finished, Micros now);
  Step next_step(const Step& last, Permit& permit) const;
  void send_to_hub(StepBatch& batch, std::vector<DrawnToken> drawn);

  EngineContext context_;
  Holdings& holdings_;
  CacheDesk& caches_;
  GoOn go_on_;
  TokenLimits limits_;
  PartId last_span_;
  size_t row_bytes_;
  bool draws_on_lane_;
  bool must_drop_buffers_ = false;
  std::vector<Finished> waiting_;

  // The job's.
  std::vector<Finished> drawing_;
  std::shared_ptr<const DrawingWeights> weights_;
  Sampler sampler_;
  Micros busy_us_ = 0;
};

}  // namespace moehub
