#include <algorithm>
#include <deque>

#include "base/spares.h"
#include "engine/actors.h"
#include "engine/experts/pace_meter.h"
#include "engine/experts/rendezvous.h"

namespace moehub {
namespace {

constexpr size_t kMostBatchRows = 1024;

// A pure function of each call. Calls for one layer share a batch, and so a pass over the weights.
class ExpertServer final : public Actor {
 public:
  ExpertServer(const EngineContext& context, Holdings& holdings)
      : context_(context), holdings_(holdings), batch_(context.config, context.machine.pool) {
    for (const Span& span : context.layout.spans)
      stages_.push_back({{span, time_to_ask(context.config), context.transport}});
  }

  void on_message(const Envelope& envelope) override {
    if (envelope.kind == ExpertCall::kKind) return on_call(envelope);
    envelope.handle<NextCalls>([&](const NextCalls& next) {
      if (next.span < stages_.size())
        stages_[next.span].rendezvous.on_promise(envelope.from, next.tick, context_.clock.now());
    });
  }

  void on_link_down(Address peer) override {
    for (Stage& stage : stages_) stage.rendezvous.forget(peer);
  }

  Micros poll() override {
    Micros next = kNever;
    for (Stage& stage : stages_) {
      if (!stage.waiting.empty()) next = std::min(next, serve(stage));
    }
    return next;
  }

 private:
  struct Waiting {
    Address from;
    ExpertCall call;
    Micros arrived = 0;
  };
  struct Stage {
    Rendezvous rendezvous;
    std::deque<Waiting> waiting;
  };
  struct Answer {
    Address to;
    uint64_t call = 0;
    Micros arrived = 0;
    size_t first_row = 0;
    size_t rows = 0;
  };

  void on_call(const Envelope& envelope) {
    Waiting waiting{envelope.from, spare_.take(), context_.clock.now()};
    if (!envelope.read(waiting.call)) return;
    if (!is_servable(waiting.call))
      return answer({waiting.from, waiting.call.call, waiting.arrived}, kNoTick);
    Stage& stage = stages_[context_.layout.span_of(waiting.call.layer)];
    const bool repeated = std::ranges::any_of(stage.waiting, [&](const Waiting& it) {
      return it.from == waiting.from && it.call.call == waiting.call.call;
    });
    if (repeated) return;
    stage.rendezvous.on_call(waiting.call.tick);
    stage.waiting.push_back(std::move(waiting));
  }

  Micros serve(Stage& stage) {
    const Micros now = context_.clock.now();
    const ExpertCall& first =
        std::ranges::min_element(stage.waiting, {}, [](const Waiting& it) { return it.call.tick; })->call;
    if (const Micros later = stage.rendezvous.hold(first.tick, now); later > now) return later;
    const PartId shard = first.shard;
    const ExpertWeights* weights = weights_of(first);
    take_calls(stage.waiting, shard, first.layer, weights != nullptr);
    if (weights) run(*weights, holdings_.parts[shard]);
    for (const Answer& each : answers_) answer(each, stage.rendezvous.front());
    answers_.clear();
    return stage.waiting.empty() ? kNever : 0;
  }

  void take_calls(std::deque<Waiting>& calls, PartId shard, uint32_t layer, bool held) {
    batch_.clear();
    visits_.assign(context_.layout.shard(shard).expert_count, 0);
    for (auto waiting = calls.begin(); waiting != calls.end() && batch_.rows() < kMostBatchRows;) {
      if (waiting->call.shard != shard || waiting->call.layer != layer) {
        ++waiting;
        continue;
      }
      const size_t first_row = batch_.rows();
      if (held) add_rows(waiting->call);
      answers_.push_back(
          {waiting->from, waiting->call.call, waiting->arrived, first_row, batch_.rows() - first_row});
      spare_.keep(std::move(waiting->call));
      waiting = calls.erase(waiting);
    }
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

  void add_rows(const ExpertCall& call) {
    const size_t size = expert_input_bytes(context_.config);
    const uint32_t first_expert = context_.layout.shard(call.shard).first_expert;
    for (auto next = call.choices.begin(); next != call.choices.end();) {
      const uint32_t row = next->row;
      row_choices_.clear();
      for (; next != call.choices.end() && next->row == row; ++next) {
        row_choices_.push_back(next->choice);
        ++visits_[next->choice.expert - first_expert];
      }
      batch_.add_row(ByteView(call.inputs).subspan(row * size, size), row_choices_);
    }
  }

  void run(const ExpertWeights& weights, Holdings::Part& part) {
    const Micros started = context_.clock.now();
    batch_.run(weights);
    const Micros took = context_.clock.now() - started;
    pace_.add_job(visits_, took);
    part.busy_us += took;
    part.rows += batch_.rows();
  }

  void answer(const Answer& answer, Tick front) {
    ExpertReply reply{.call = answer.call,
                      .front = front,
                      .expert_ns = pace_.expert_ns(),
                      .held_us = static_cast<uint32_t>(context_.clock.now() - answer.arrived)};
    if (answer.rows > 0)
      reply.partials = {batch_.partial(answer.first_row).data(),
                        answer.rows * partial_bytes(context_.config)};
    context_.transport.send(answer.to, reply);
  }

  EngineContext context_;
  Holdings& holdings_;
  std::vector<Stage> stages_;  // by span
  ExpertBatch batch_;
  std::vector<uint32_t> visits_;  // of the batch's rows to each of its shard's experts
  PaceMeter pace_;
  Spares<ExpertCall> spare_;
  std::vector<Answer> answers_;
  std::vector<Choice> row_choices_;
};

}  // namespace

std::unique_ptr<Actor> make_expert_server(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<ExpertServer>(context, holdings);
}

}  // namespace moehub
