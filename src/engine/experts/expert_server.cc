#include <algorithm>
#include <deque>
#include <list>

#include "base/spares.h"
#include "engine/actors.h"
#include "engine/experts/cost_meter.h"
#include "engine/experts/expert_job.h"
#include "engine/experts/rendezvous.h"
#include "engine/tuning/rounds.h"

namespace moehub {
namespace {

constexpr size_t kMostJobRows = 1024;
// The threads go on to the next while the lane answers one. More would keep later calls from sharing a read.
constexpr size_t kMostJobs = 2;

// A pure function of each call. All the waiting calls of a tick share one job, and so one read of each
// expert.
class ExpertServer final : public Actor {
 public:
  ExpertServer(const EngineContext& context, Holdings& holdings)
      : context_(context),
        holdings_(holdings),
        // Small experts take less time than handing them over would.
        executor_(context.layout.in_step ? context.machine.executor : nullptr),
        shards_(shards_by_layer(context.layout)) {
    for (PartId span = 0; span < context.layout.spans.size(); ++span)
      stages_.push_back({{span, context.layout.spans[span], context.tuning.time_to_ask, context.transport}});
  }

  void on_message(const Envelope& envelope) override {
    if (envelope.kind == ExpertCall::kKind) return on_call(envelope, {});
    envelope.handle<PassedOn>([&](const PassedOn& letter) {
      if (letter.kind == ExpertCall::kKind) on_call(letter.opened(), envelope.from);
    });
    envelope.handle<NextCalls>([&](const NextCalls& next) {
      if (next.span < stages_.size())
        stages_[next.span].rendezvous.on_promise(envelope.from, next.tick, context_.clock.now());
    });
  }

  void on_link_down(Address peer) override {
    for (Stage& stage : stages_) stage.rendezvous.forget(peer);
  }

  Micros poll() override {
    finish_jobs();
    Micros next = kNever;
    for (size_t turn = 0, first = next_stage_; turn < stages_.size() && jobs_.size() < kMostJobs; ++turn) {
      const size_t index = (first + turn) % stages_.size();
      if (stages_[index].waiting.empty()) continue;
      next = std::min(next, serve(stages_[index]));
      next_stage_ = index + 1;
    }
    finish_jobs();
    return next;
  }

  void drop_buffers() override {
    spare_calls_ = {};
    spare_jobs_.clear();
    for (ExpertJob& job : jobs_) job.may_be_reused = false;
    for (Stage& stage : stages_) {
      for (ReceivedCall& received : stage.waiting) received.call = ExpertCall(received.call);
    }
  }

 private:
  struct Stage {
    Rendezvous rendezvous;
    std::deque<ReceivedCall> waiting;
  };

  void on_call(const Envelope& envelope, Address via) {
    ReceivedCall received{envelope.from, spare_calls_.take(), context_.clock.now(), via};
    if (!envelope.read(received.call)) return;
    if (received.call.choices.empty() || received.call.layer >= shards_.size()) return answer(received);
    Stage& stage = stages_[context_.layout.span_of(received.call.layer)];
    const bool repeated = std::ranges::any_of(stage.waiting, [&](const ReceivedCall& it) {
      return it.from == received.from && it.via == via && it.call.call == received.call.call;
    });
    if (repeated) return;
    stage.rendezvous.on_call(received.call.tick);
    stage.waiting.push_back(std::move(received));
  }

  Micros serve(Stage& stage) {
    const Micros now = context_.clock.now();
    const auto first = std::ranges::min_element(stage.waiting, {}, [](auto& it) { return it.call.tick; });
    if (const Micros later = stage.rendezvous.hold(first->call.tick, now); later > now) return later;
    if (spare_jobs_.empty()) spare_jobs_.emplace_back(context_);
    jobs_.splice(jobs_.end(), spare_jobs_, spare_jobs_.begin());
    ExpertJob& job = jobs_.back();
    fill(job, first->call.layer, first->call.tick, stage.waiting);
    job.ready_at = now;
    if (executor_) {
      executor_->start(job);
    } else {
      job.is_done = job.run_slice();
    }
    return stage.waiting.empty() ? kNever : 0;
  }

  void fill(ExpertJob& job, uint32_t layer, Tick tick, std::deque<ReceivedCall>& waiting) {
    for (const PartId part : shards_[layer]) {
      if (const std::shared_ptr<const PartWeights>& held = holdings_.parts[part].weights)
        job.shards.push_back({part, {held, &held->experts[layer - context_.layout.shard(part).first_layer]}});
    }
    size_t rows = 0;
    for (auto next = waiting.begin(); next != waiting.end() && rows < kMostJobRows;) {
      if (next->call.layer != layer || next->call.tick != tick) {
        ++next;
        continue;
      }
      if (job.can_serve(next->call)) {
        rows += job.calls.emplace_back(std::move(*next)).rows();
      } else {
        answer(*next);
      }
      next = waiting.erase(next);
    }
    // Replies leave in this order, and the runner with the most rows needs longest for its next layer.
    std::ranges::stable_sort(job.calls, std::greater(), &ReceivedCall::rows);
  }

  void finish_jobs() {
    while (!jobs_.empty() && jobs_.front().is_done) {
      ExpertJob& job = jobs_.front();
      if (!job.calls.empty()) answer_all(job);
      job.calls.clear();
      job.shards.clear();
      spare_jobs_.splice(spare_jobs_.begin(), jobs_, jobs_.begin());
      if (!job.may_be_reused) spare_jobs_.pop_front();
    }
  }

  void answer_all(ExpertJob& job) {
    note_work(job);
    const Rendezvous& rendezvous = stages_[context_.layout.span_of(job.calls.front().call.layer)].rendezvous;
    const Address steward = rendezvous.steward(job.calls.front().call.tick);
    const Micros now = context_.clock.now();
    ExpertReply reply;
    if (context_.layout.in_step)
      reply.report = {
          .front = rendezvous.front(), .late_ns = late_ns_, .costs = meter_.costs(), .experts = uses_};
    for (size_t row = 0; ReceivedCall & received : job.calls) {
      reply.call = received.call.call;
      reply.partials = job.partials(row, received.rows());
      row += received.rows();
      if (reply.report) {
        reply.report->names_steward = received.from == steward;
        reply.report->held_us = now - received.arrived;
      }
      send_via(context_.transport, received.via, received.from, reply);
      if (job.may_be_reused) spare_calls_.keep(std::move(received.call));
    }
  }

  void note_work(const ExpertJob& job) {
    size_t all_rows = 0;
    for (const ReceivedCall& received : job.calls) all_rows += received.call.choices.size();
    uses_.clear();
    for (const auto& [part, weights] : job.shards) {
      size_t rows = 0;
      for (const uint32_t expert : context_.layout.shard(part).experts()) {
        rows += job.rows_of(expert);
        if (context_.layout.in_step && job.rows_of(expert) > 0)
          uses_.emplace_back(expert, job.rows_of(expert));
      }
      holdings_.parts[part].rows += rows;
      holdings_.parts[part].busy_us += job.busy_us() * rows / all_rows;
    }
    if (!context_.layout.in_step) return;
    meter_.add_job(uses_.size(), all_rows, job.busy_us());
    // The plan of owners already allows for the time of the job before.
    const Micros late_us = job.began() - std::max(job.ready_at, last_job_ended_);
    late_ns_ += (1000 * std::clamp<Micros>(late_us, 0, kSecond) - late_ns_) / kLatenessSmoothing;
    last_job_ended_ = job.began() + job.busy_us();
  }

  // To a probe, or to a call that cannot be served.
  void answer(const ReceivedCall& received) {
    send_via(context_.transport, received.via, received.from, ExpertReply{received.call.call});
  }

  EngineContext context_;
  Holdings& holdings_;
  Executor* executor_;
  std::vector<std::vector<PartId>> shards_;  // by layer
  std::vector<Stage> stages_;                // by span
  size_t next_stage_ = 0;
  std::list<ExpertJob> jobs_;  // oldest first
  std::list<ExpertJob> spare_jobs_;
  Spares<ExpertCall> spare_calls_;
  std::vector<ExpertUse> uses_;  // of the last job
  CostMeter meter_;
  uint32_t late_ns_ = 0;
  Micros last_job_ended_ = 0;
};

}  // namespace

std::unique_ptr<Actor> make_expert_server(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<ExpertServer>(context, holdings);
}

}  // namespace moehub
