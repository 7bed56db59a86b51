#include "engine/experts/expert_job.h"

namespace moehub {

bool ExpertJob::run_slice() {
  const Micros started = context_.clock.now();
  batch_.clear();
  visits_.assign(weights->count(), 0);
  for (const ReceivedCall& received : calls) add_rows(received.call);
  batch_.run(*weights);
  busy_us_ = context_.clock.now() - started;
  return true;
}

void ExpertJob::add_rows(const ExpertCall& call) {
  const size_t size = expert_input_bytes(context_.config);
  for (auto next = call.choices.begin(); next != call.choices.end();) {
    const uint32_t row = next->row;
    row_choices_.clear();
    for (; next != call.choices.end() && next->row == row; ++next) {
      row_choices_.push_back(next->choice);
      ++visits_[next->choice.expert - weights->first_expert()];
    }
    batch_.add_row(ByteView(call.inputs).subspan(row * size, size), row_choices_);
  }
}

}  // namespace moehub
