#include "engine/experts/expert_job.h"

#include "base/zones.h"
#include "engine/audit/samples.h"
#include "engine/experts/ticks.h"

namespace moehub {

bool ExpertJob::can_serve(const ExpertCall& call) const {
  uint32_t row = 0;
  uint32_t choices = 0;
  for (const ExpertChoice& next : call.choices) {
    if (choices > 0 && next.row == row + 1) std::tie(row, choices) = std::pair(next.row, 0U);
    if (next.row != row || ++choices > context_.config.experts_per_token) return false;
    if (std::ranges::none_of(shards, [&](auto& it) { return it.weights->holds(next.choice.expert); }))
      return false;
  }
  return choices > 0 && call.inputs.size() == (row + 1) * expert_input_bytes(context_.config);
}

bool ExpertJob::run_slice() {
  if (calls.empty()) return true;
  TimedZone zone(Zone::kExperts, {calls.front().call.layer, 0, micro_batch_of(calls.front().call.tick)});
  began_ = context_.clock.now();
  batch_.clear();
  rows_of_.assign(context_.config.experts, 0);
  for (const ReceivedCall& received : calls) add_rows(received.call);
  zone.work.rows = batch_.rows();
  weights_.clear();
  for (const HeldShard& shard : shards) weights_.push_back(shard.weights.get());
  batch_.run(weights_);
  sample_experts(context_, calls.front().call.layer, batch_);
  busy_us_ = context_.clock.now() - began_;
  return true;
}

void ExpertJob::add_rows(const ExpertCall& call) {
  const size_t size = expert_input_bytes(context_.config);
  for (auto next = call.choices.begin(); next != call.choices.end();) {
    const uint32_t row = next->row;
    row_choices_.clear();
    for (; next != call.choices.end() && next->row == row; ++next) {
      row_choices_.push_back(next->choice);
      ++rows_of_[next->choice.expert];
    }
    batch_.add_row(ByteView(call.inputs).subspan(row * size, size), row_choices_);
  }
}

}  // namespace moehub
