#include <algorithm>
#include <deque>

#include "base/spares.h"
#include "engine/actors.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

constexpr size_t kMostBatchRows = 512;

// A pure function of each call. Calls for one layer share a batch, and so a pass over the weights.
class ExpertServer final : public Actor {
 public:
  ExpertServer(const EngineContext& context, Holdings& holdings)
      : context_(context), holdings_(holdings), batch_(context.config, context.pool) {}

  void on_message(const Envelope& envelope) override {
    if (envelope.kind != ExpertCall::kKind) return;
    Waiting waiting{envelope.from, spare_.take()};
    if (!envelope.read(waiting.call)) return;
    const bool repeated = std::ranges::any_of(waiting_, [&](const Waiting& it) {
      return it.from == waiting.from && it.call.call == waiting.call.call;
    });
    if (!repeated) waiting_.push_back(std::move(waiting));
  }

  Micros poll() override {
    if (waiting_.empty()) return kNever;
    const PartId shard = waiting_.front().call.shard;
    const uint32_t layer = waiting_.front().call.layer;
    const ExpertWeights* weights = weights_of(shard, layer);
    batch_.clear();
    for (auto waiting = waiting_.begin(); waiting != waiting_.end() && batch_.rows() < kMostBatchRows;) {
      if (waiting->call.shard != shard || waiting->call.layer != layer) {
        ++waiting;
        continue;
      }
      const size_t first_row = batch_.rows();
      if (weights && is_servable(waiting->call, *weights)) add_rows(waiting->call);
      answers_.push_back({waiting->from, waiting->call.call, first_row, batch_.rows() - first_row});
      spare_.keep(std::move(waiting->call));
      waiting = waiting_.erase(waiting);
    }
    if (weights) run(*weights, holdings_.parts[shard]);
    answer();
    return waiting_.empty() ? kNever : 0;
  }

 private:
  struct Waiting {
    Address from;
    ExpertCall call;
  };
  struct Answer {
    Address to;
    uint64_t call = 0;
    size_t first_row = 0;
    size_t rows = 0;
  };

  const ExpertWeights* weights_of(PartId shard, uint32_t layer) const {
    if (context_.layout.is_span(shard) || !holdings_.holds(shard)) return nullptr;
    const auto& layers = holdings_.parts[shard].weights->experts;
    const uint32_t index = layer - context_.layout.shard(shard).first_layer;
    return index < layers.size() ? &layers[index] : nullptr;
  }

  // Every row has from one to experts_per_token choices, all of them held here.
  bool is_servable(const ExpertCall& call, const ExpertWeights& weights) const {
    uint32_t row = 0;
    uint32_t choices = 0;
    for (const ExpertChoice& next : call.choices) {
      if (choices > 0 && next.row == row + 1) std::tie(row, choices) = std::pair(next.row, 0U);
      if (next.row != row || ++choices > context_.config.experts_per_token) return false;
      if (!weights.holds(next.choice.expert)) return false;
    }
    return choices > 0 && call.inputs.size() == (row + 1) * expert_input_bytes(context_.config);
  }

  void add_rows(const ExpertCall& call) {
    const size_t size = expert_input_bytes(context_.config);
    for (auto next = call.choices.begin(); next != call.choices.end();) {
      const uint32_t row = next->row;
      row_choices_.clear();
      for (; next != call.choices.end() && next->row == row; ++next) row_choices_.push_back(next->choice);
      batch_.add_row(ByteView(call.inputs).subspan(row * size, size), row_choices_);
    }
  }

  void run(const ExpertWeights& weights, Holdings::Part& part) {
    if (batch_.rows() == 0) return;
    const Micros started = context_.clock.now();
    batch_.run(weights);
    part.busy_us += context_.clock.now() - started;
    part.rows += batch_.rows();
  }

  void answer() {
    for (const Answer& answer : answers_) {
      ExpertReply reply{answer.call};
      if (answer.rows > 0) {
        reply.partials = {batch_.partial(answer.first_row).data(),
                          answer.rows * partial_bytes(context_.config)};
      }
      context_.transport.send(answer.to, reply);
    }
    answers_.clear();
  }

  EngineContext context_;
  Holdings& holdings_;
  ExpertBatch batch_;
  std::deque<Waiting> waiting_;
  Spares<ExpertCall> spare_;
  std::vector<Answer> answers_;
  std::vector<Choice> row_choices_;
};

}  // namespace

std::unique_ptr<Actor> make_expert_server(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<ExpertServer>(context, holdings);
}

}  // namespace moehub
