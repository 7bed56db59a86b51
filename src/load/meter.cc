#include "load/meter.h"

#include "load/run_clock.h"

namespace moehub {
namespace {

// An answer that the measured time only grazed has no meaningful rate.
constexpr uint64_t kGapsForRate = 100;
constexpr double kHighestRate = 1000;
constexpr size_t kMaxFailureCauses = 20;

}  // namespace

void Meter::on_token(AnswerTiming& answer, Micros at) {
  state_.tokens.fetch_add(1, std::memory_order_relaxed);
  if (at >= state_.stop_at) return;
  if (at >= state_.measure_from) {
    ++figures_.tokens;
    ++step_at(at).tokens;
    if (answer.last_token_at != kNever) {
      add_gap(answer, at);
    } else if (answer.paced) {
      add_first_token_wait(answer, at, true);
    }
  }
  answer.last_token_at = at;
}

void Meter::on_answer_over(AnswerTiming& answer, Micros at, bool complete) {
  at = std::min<Micros>(at, state_.stop_at);
  if (!complete && answer.paced && at >= state_.measure_from) {
    if (answer.last_token_at < at) {
      add_gap(answer, at);
    } else if (answer.last_token_at == kNever) {
      add_first_token_wait(answer, at, false);
    }
  }
  if (answer.measured_time == 0) return;
  const double rate = static_cast<double>(answer.measured_gaps) / to_seconds(answer.measured_time);
  figures_.time_by_rate[static_cast<uint32_t>(std::min(rate, kHighestRate))] += answer.measured_time;
  const bool whole = complete && answer.asked_at >= state_.measure_from;
  if (whole || answer.measured_gaps >= kGapsForRate || answer.measured_time >= kSecond) {
    figures_.slowest_rate = std::min(figures_.slowest_rate, rate);
  }
}

void Meter::on_failure(const std::string& cause) {
  ++state_.failed;
  ++figures_.failed;
  const bool room = figures_.failures.size() < kMaxFailureCauses || figures_.failures.contains(cause);
  ++figures_.failures[room ? cause : "other causes"];
}

void Meter::on_fault(const FaultNotice& fault) {
  figures_.faults.push_back({.name = fault.name, .at = fault.at});
  fault_endpoint_ = fault.endpoint;
}

// A wait that was cut short counts only if it is the longest.
void Meter::add_first_token_wait(const AnswerTiming& answer, Micros at, bool arrived) {
  const auto add_to = [&, wait = at - answer.asked_at](Histogram& waits) {
    if (arrived || wait > waits.max) waits.add(wait);
  };
  add_to(figures_.first_token_waits);
  if (answer.mostly_cached) add_to(figures_.cached_first_token_waits);
}

void Meter::add_gap(AnswerTiming& answer, Micros at) {
  if (!answer.paced) return;
  const Micros gap = at - answer.last_token_at;
  ++answer.measured_gaps;
  answer.measured_time += gap;
  figures_.gaps.add(gap);
  step_at(at).gaps.add(gap);
  if (figures_.faults.empty()) return;

  FaultFigures& fault = figures_.faults.back();
  fault.longest_pause = std::max(fault.longest_pause, gap);
  if (at - gap > fault.at + kFaultWindow) return;
  fault.gaps.add(gap);
  if (fault_endpoint_ && answer.endpoint != *fault_endpoint_ && answer.broken_at < fault.at) {
    fault.bystander_gaps.add(gap);
  }
}

TimelineStep& Meter::step_at(Micros at) {
  return figures_.timeline.try_emplace(figures_.timeline.end(), at / kTimelineStep)->second;
}

}  // namespace moehub
