#include "api/server.h"

#include <nlohmann/json.hpp>

namespace moehub {
namespace {

ApiError error_of(const AdminReply& reply) {
  if (reply.outcome == AdminOutcome::kUnknownNode) return {404, "node_not_found", reply.message};
  if (reply.outcome == AdminOutcome::kRefused) return {409, "refused", reply.message};
  return {503, "unavailable", reply.message};
}

}  // namespace

ApiServer::ApiServer(std::shared_ptr<Front> front, const Clock& clock, Transport& transport,
                     Surroundings surroundings)
    : front_(std::move(front)),
      clock_(clock),
      transport_(transport),
      surroundings_(std::move(surroundings)),
      readers_(*front_, clock, transport, surroundings_.offload) {}

void ApiServer::shut_down() {
  shut_down_ = true;
  release_held_calls();
  readers_.fail_all(kStopping);
  readers_.poll();
}

void ApiServer::within_limits(const Reading& reading, std::vector<StreamId> streams, uint32_t prompts,
                              std::function<void(std::vector<KeyLimits::Slot>)> then, Precedence precedence,
                              SlotLines::FindStreams find) {
  const bool names_stream = reading.id != StreamId{};
  readers_.slot_lines().take(
      reading, precedence, std::move(streams), prompts,
      [this, names_stream, exchange = reading.exchange,
       then = std::move(then)](ApiResult<std::vector<KeyLimits::Slot>> slots) {
        if (slots) return then(std::move(*slots));
        slots.error().resumable = names_stream;
        front_->send_error(*exchange, slots.error());
      },
      std::move(find));
}

Micros ApiServer::poll() {
  const Micros held_due = release_held_calls();
  return std::min({held_due, zones_.poll(), readers_.poll()});
}

void ApiServer::on_message(const Envelope& envelope) {
  readers_.on_message(envelope);
  usage_.on_message(envelope);
  zones_.on_message(envelope);
  envelope.handle<Health>([this](const Health& health) {
    problem_ = health.reason.empty() ? "this node cannot serve" : health.reason;
    if (health.serving && !health.lags) problem_.clear();
  });
  envelope.handle<StatusReply>([this](const StatusReply& reply) {
    for (const auto& then : std::exchange(awaiting_status_, {})) then(reply.json);
    send_status_query();
  });
  envelope.handle<KeyFactsSaved>([this](const KeyFactsSaved& reply) {
    if (const auto query = key_queries_.extract(reply.query)) query.mapped()(reply);
  });
  envelope.handle<StreamList>([this](StreamList& list) {
    if (const auto query = stream_queries_.extract(list.query)) query.mapped()(std::move(list));
  });
  envelope.handle<ClosureReply>([this](const ClosureReply& reply) { on_closure_reply(reply); });
  envelope.handle<AdminReply>([this](const AdminReply& reply) {
    const auto query = admin_queries_.extract(reply.query);
    if (!query) return;
    if (reply.outcome != AdminOutcome::kDone) return front_->send_error(*query.mapped(), error_of(reply));
    query.mapped()->respond({.body = json_text({{"message", reply.message}})});
  });
}

}  // namespace moehub
