#include <algorithm>
#include <cstring>
#include <map>
#include <optional>

#include "engine/actors.h"
#include "engine/head/head_job.h"
#include "engine/tuning/draws.h"

namespace moehub {
namespace {

// A hub that asks later than this sends its rows again.
constexpr Micros kTableLife = 2 * kSecond;
constexpr size_t kMostKeptBuffers = 8;

// Answers hubs' questions about the logits of its spans' ids. Calls that wait together share one product.
class HeadServer final : public Actor {
 public:
  HeadServer(const EngineContext& context, Holdings& holdings) : context_(context), holdings_(holdings) {}

  void on_message(const Envelope& envelope) override {
    envelope.handle<HeadCall>(
        [&](HeadCall& call) { on_call({envelope.from, context_.clock.now(), std::move(call)}); });
  }

  Micros poll() override {
    if (job_ && job_->is_done) {
      finish(*job_);
      job_.reset();
    }
    if (!job_ && !waiting_.empty()) start_job();
    return sweep();
  }

  void drop_buffers() override { buffers_.clear(); }

 private:
  struct TableName {
    Address hub;
    uint64_t batch = 0;
    Token first = 0;
    uint32_t count = 0;
    auto operator<=>(const TableName&) const = default;
  };
  using Tables = std::map<TableName, std::shared_ptr<LogitTable>>;

  void on_call(HeadRequest request) {
    const HeadCall& call = request.call;
    const auto still_open = tables_.lower_bound({request.hub, call.oldest_batch});
    for (auto old = tables_.lower_bound({request.hub}); old != still_open;) old = retire(old);

    const TableName name{request.hub, call.batch, call.ids.first, call.ids.count};
    if (const auto found = tables_.find(name); found != tables_.end()) request.table = found->second;
    if (!can_answer(request)) return reply(request, 0);
    if (!request.table) tables_[name] = add_table(request);
    request.call.inputs = {};
    request.table->used_at = request.arrived;
    request.answers.resize(call.questions.size());
    if (request.table->is_computed && call.questions.size() * call.ids.count <= kMostLogitsOnTheLane) {
      std::vector<HeadRequest> alone;
      alone.push_back(std::move(request));
      return run_on_lane(std::move(alone), nullptr);
    }
    const bool is_repeated = std::ranges::any_of(waiting_, [&](const HeadRequest& other) {
      return other.table == request.table && other.call.exchange == call.exchange;
    });
    if (!is_repeated) waiting_.push_back(std::move(request));
  }

  bool can_answer(const HeadRequest& request) const {
    const HeadCall& call = request.call;
    const size_t rows = request.table ? request.table->rows.size() : call.steerings.size();
    const auto is_sound = [&](const RowQuestion& it) { return it.row < rows && it.question.is_sound(); };
    if (call.questions.empty() || call.questions.size() > rows ||
        !std::ranges::all_of(call.questions, is_sound))
      return false;
    if (request.table) return true;
    const auto suits = [&](const std::optional<Steering>& it) { return !it || it->suits(call.ids); };
    return holdings_.holds(call.span) && holdings_.parts[call.span].weights->head.ids().contains(call.ids) &&
           call.ids.first % IdRange::kUnit == 0 && call.ids.count > 0 && rows <= kMostHeadRows &&
           call.inputs.size() == rows * head_input_bytes(context_.config) &&
           std::ranges::all_of(call.steerings, suits);
  }

  std::shared_ptr<LogitTable> add_table(HeadRequest& request) {
    const size_t rows = request.call.steerings.size();
    const size_t row_bytes = head_input_bytes(context_.config);
    request.weights = holdings_.parts[request.call.span].weights;
    request.inputs.reshape(rows, context_.config.hidden);
    for (size_t row = 0; row < rows; ++row)
      std::memcpy(request.inputs[row].values, &request.call.inputs[row * row_bytes], row_bytes);
    request.table = std::make_shared<LogitTable>();
    request.table->rows.resize(rows);
    const auto alike = std::ranges::find_if(waiting_, [&](const HeadRequest& other) {
      return other.weights && other.call.ids == request.call.ids;
    });
    request.table->logits = alike != waiting_.end() ? alike->table->logits : free_buffer();
    return request.table;
  }

  std::shared_ptr<Rows<int32_t>> free_buffer() {
    for (const auto& buffer : buffers_) {
      if (buffer.use_count() == 1) return buffer;
    }
    if (buffers_.size() == kMostKeptBuffers) buffers_.pop_back();
    return buffers_.emplace_back(std::make_shared<Rows<int32_t>>());
  }

  Tables::iterator retire(Tables::iterator entry) {
    // After a pause there may be many calls that other holders have long since answered.
    std::erase_if(waiting_, [&](const HeadRequest& request) { return request.table == entry->second; });
    return tables_.erase(entry);
  }

  Micros sweep() {
    if (tables_.empty()) return kNever;
    const Micros now = context_.clock.now();
    if (now < sweep_at_) return sweep_at_;
    for (auto entry = tables_.begin(); entry != tables_.end();) {
      const bool is_idle = entry->second.use_count() == 1 && now >= entry->second->used_at + kTableLife;
      entry = is_idle ? retire(entry) : std::next(entry);
    }
    return sweep_at_ = now + kTableLife / 2;
  }

  void start_job() {
    const EngineMachine& machine = context_.machine;
    if (machine.executor == nullptr) return run_on_lane(std::exchange(waiting_, {}), machine.pool);
    machine.executor->start(job_.emplace(context_, machine.pool, std::exchange(waiting_, {})));
  }

  void run_on_lane(std::vector<HeadRequest> requests, ThreadPool* pool) {
    HeadJob job(context_, pool, std::move(requests));
    job.run_slice();
    finish(job);
  }

  void finish(HeadJob& job) {
    for (HeadRequest& request : job.requests) {
      for (size_t index = 0; const auto& [row, question] : request.call.questions)
        request.table->sampling.note_answer(context_, row, question, request.answers[index++]);
      request.table->is_computed = true;
      request.table->used_at = context_.clock.now();
      if (request.weights) holdings_.parts[request.call.span].busy_us += job.busy_us() / job.requests.size();
      reply(request, request.weights ? job.logit_ps() : 0);
    }
  }

  void reply(HeadRequest& request, uint32_t logit_ps) {
    const HeadCall& call = request.call;
    const auto held_us = static_cast<uint32_t>(context_.clock.now() - request.arrived);
    context_.transport.send(request.hub, HeadReply{call.asked_at, call.batch, call.exchange, call.ids,
                                                   held_us, logit_ps, std::move(request.answers)});
  }

  EngineContext context_;
  Holdings& holdings_;
  Tables tables_;
  std::vector<HeadRequest> waiting_;
  std::optional<HeadJob> job_;
  std::vector<std::shared_ptr<Rows<int32_t>>> buffers_;
  Micros sweep_at_ = 0;
};

}  // namespace

std::unique_ptr<Actor> make_head_server(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<HeadServer>(context, holdings);
}

}  // namespace moehub
