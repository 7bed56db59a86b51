#include <algorithm>
#include <deque>
#include <list>

#include "base/spares.h"
#include "engine/actors.h"
#include "engine/experts/expert_job.h"
#include "engine/experts/pace_meter.h"
#include "engine/experts/rendezvous.h"

namespace moehub {
namespace {

constexpr size_t kMostJobRows = 1024;
// The threads go on to the next while the lane answers one. More would keep later calls from sharing a read.
constexpr size_t kMostJobs = 2;

// A pure function of each call. Each shard's calls are answered as soon as its experts are done.
class ExpertServer final : public Actor {
 public:
  ExpertServer(const EngineContext& context, Holdings& holdings)
      : context_(context),
        holdings_(holdings),
        // Small experts take less time than handing them over would.
        executor_(context.layout.in_step ? context.machine.executor : nullptr) {
    for (const Span& span : context.layout.spans)
      stages_.push_back({{span, time_to_ask(context.config), context.transport}});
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
    if (!is_servable(received.call)) return answer(received, {}, kNoTick);
    received.rows = received.call.choices.back().row + 1;
    Stage& stage = stages_[context_.layout.span_of(received.call.layer)];
    const bool repeated = std::ranges::any_of(stage.waiting, [&](const ReceivedCall& it) {
      return it.from == received.from && it.via == via && it.call.call == received.call.call;
    });
    if (repeated) return;
    stage.rendezvous.on_call(received.call.tick);
    stage.waiting.push_back(std::move(received));
  }

  const ExpertWeights* weights_of(const ExpertCall& call) const {
    if (context_.layout.is_span(call.shard) || !holdings_.holds(call.shard)) return nullptr;
    const auto& layers = holdings_.parts[call.shard].weights->experts;
    const uint32_t index = call.layer - context_.layout.shard(call.shard).first_layer;
    return index < layers.size() ? &layers[index] : nullptr;
  }

  // Every row has from one to experts_per_token choices, all of them held here.
  bool is_servable(const ExpertCall& call) const {
    const ExpertWeights* weights = weights_of(call);
    if (!weights) return false;
    uint32_t row = 0;
    uint32_t choices = 0;
    for (const ExpertChoice& next : call.choices) {
      if (choices > 0 && next.row == row + 1) std::tie(row, choices) = std::pair(next.row, 0U);
      if (next.row != row || ++choices > context_.config.experts_per_token) return false;
      if (!weights->holds(next.choice.expert)) return false;
    }
    return choices > 0 && call.inputs.size() == (row + 1) * expert_input_bytes(context_.config);
  }

  Micros serve(Stage& stage) {
    const Micros now = context_.clock.now();
    const auto first = std::ranges::min_element(stage.waiting, {}, [](auto& it) { return it.call.tick; });
    if (const ExpertWeights* weights = weights_of(first->call)) {
      if (const Micros later = stage.rendezvous.hold(first->call.tick, now); later > now) return later;
      start_job(stage.waiting, first->call.shard, *weights);
    } else {
      answer(*first, {}, kNoTick);
      stage.waiting.erase(first);
    }
    return stage.waiting.empty() ? kNever : 0;
  }

  void start_job(std::deque<ReceivedCall>& waiting, PartId shard, const ExpertWeights& weights) {
    if (spare_jobs_.empty()) spare_jobs_.emplace_back(context_);
    jobs_.splice(jobs_.end(), spare_jobs_, spare_jobs_.begin());
    ExpertJob& job = jobs_.back();
    job.weights = {holdings_.parts[shard].weights, &weights};
    size_t rows = 0;
    for (auto next = waiting.begin(); next != waiting.end() && rows < kMostJobRows;) {
      if (next->call.shard != shard || next->call.layer != weights.layer()) {
        ++next;
        continue;
      }
      rows += job.calls.emplace_back(std::move(*next)).rows;
      next = waiting.erase(next);
    }
    if (executor_) return executor_->start(job);
    job.is_done = job.run_slice();
  }

  void finish_jobs() {
    while (!jobs_.empty() && jobs_.front().is_done) {
      ExpertJob& job = jobs_.front();
      pace_.add_job(job.visits(), job.busy_us());
      const Tick front = stages_[context_.layout.span_of(job.weights->layer())].rendezvous.front();
      Holdings::Part& part = holdings_.parts[job.calls.front().call.shard];
      part.busy_us += job.busy_us();
      for (size_t row = 0; ReceivedCall & received : job.calls) {
        answer(received, job.partials(row, received.rows), front);
        row += received.rows;
        part.rows += received.rows;
        if (job.may_be_reused) spare_calls_.keep(std::move(received.call));
      }
      job.calls.clear();
      job.weights.reset();
      spare_jobs_.splice(spare_jobs_.begin(), jobs_, jobs_.begin());
      if (!job.may_be_reused) spare_jobs_.pop_front();
    }
  }

  void answer(const ReceivedCall& received, ByteView partials, Tick front) {
    const auto held_us = static_cast<uint32_t>(context_.clock.now() - received.arrived);
    send_via(context_.transport, received.via, received.from,
             ExpertReply{received.call.call, partials, front, pace_.expert_ns(), held_us});
  }

  EngineContext context_;
  Holdings& holdings_;
  Executor* executor_;
  std::vector<Stage> stages_;  // by span
  size_t next_stage_ = 0;
  std::list<ExpertJob> jobs_;  // oldest first
  std::list<ExpertJob> spare_jobs_;
  Spares<ExpertCall> spare_calls_;
  PaceMeter pace_;
};

}  // namespace

std::unique_ptr<Actor> make_expert_server(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<ExpertServer>(context, holdings);
}

}  // namespace moehub
