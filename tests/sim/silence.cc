// The rules that a live node neither leaves its client waiting without cause, nor gives it up without one.
// The limits are those of journal/request-stages.md.

#include "protocol/experts.h"
#include "protocol/key_search.h"
#include "protocol/steps.h"
#include "protocol/time_limits.h"
#include "sim/clients.h"

namespace moehub {
namespace {

// For a lane's sweeps, and the way to the client.
constexpr Micros kSlack = kSecond;

}  // namespace

Micros Clients::longest_silence(const Connection& connection) const {
  const NodeId node = connection.lane->self().node();
  // A reader whose stream expires under it waits for a majority to say so.
  if (connection.exchange.acknowledged != kNever) {
    return cluster_.scenario.config.settings.stall_timeout + kHoldTime + kSlack +
           (node == kApiGatewayNode ? cluster_.api_gateway_delay : 0);
  }
  // A gateway may wait at each coordinator in turn.
  const bool by_gateway = node == kGatewayNode || node == kApiGatewayNode;
  const Micros round = (by_gateway ? std::ssize(cluster_.coordinators) + 1 : 1) * (kLongestHoldUp + kSlack);
  if (connection.api == nullptr) return round;
  // An API lane sends a list's choices again, and a background request that has no key. Before any round, it
  // may wait for the time and for a key's slots.
  const User& user = *connection.task.user;
  const bool has_rounds =
      connection.list != 0 || (connection.task.verb == Verb::kSubmit && user.background && !user.dated);
  return has_rounds || connection.met_a_detour ? 3 * round : round + 2 * kHoldTime;
}

void Clients::watch(ReaderId reader) {
  const auto found = connections_.find(reader);
  if (found == connections_.end()) return;
  Connection& connection = found->second;
  if (connection.stalled) connection.heard_at = cluster_.network.now();
  const Micros limit = longest_silence(connection);
  const Micros left = connection.heard_at + std::min(connection.patience, limit) - cluster_.network.now();
  // Its limit falls once it is open.
  if (left > 0) return cluster_.network.after(std::min(left, kSlack), [this, reader] { watch(reader); });
  const SimNode& coordinator = *connection.coordinator;
  const NodeId node = connection.lane->self().node();
  const bool could_speak =
      node == kGatewayNode ||
      (node == kApiGatewayNode && cluster_.api_gateway_frozen_until < connection.heard_at) ||
      (node == coordinator.id && !coordinator.paused && coordinator.resumed_at < connection.heard_at);
  hang_up(reader, could_speak && connection.patience >= limit ? Outcome::kSilent : Outcome::kLeft);
}

void Clients::check_cause_of_stall(const Refused& refused) {
  if (refused.why != Refusal::kStalled || !cluster_.scenario.is_healthy) return;
  cluster_.violation(fmt::format(
      "no-false-stall: stream {} stalled in a healthy cluster, {} us after it last computed",
      connections_.at(refused.reader).task.user->id.to_string(), cluster_.network.now() - computed_at_));
}

// The choices of a list share one answer, and wait for each other.
void Clients::note_cause_to_wait(Connection& connection, Micros at) {
  connection.heard_at = std::max(connection.heard_at, at);
  if (connection.list == 0) return;
  for (auto choice = connections_.lower_bound(connection.list);
       choice != connections_.end() && choice->second.list == connection.list; ++choice)
    choice->second.heard_at = std::max(choice->second.heard_at, at);
}

void Clients::on_client_stalled(ReaderId reader, bool stalled) {
  const auto found = connections_.find(reader);
  if (found == connections_.end()) return;
  found->second.stalled = stalled;
  note_cause_to_wait(found->second, cluster_.network.now());
}

void Clients::note_causes_to_wait(Address to, const Envelope& envelope) {
  note_detour(to, envelope);
  if (envelope.kind == TokensMade::kKind || envelope.kind == RowsComputed::kKind ||
      envelope.kind == BatchDone::kKind)
    note_computing();
  envelope.handle<ExpertReply>([this](const ExpertReply& reply) {
    if (!reply.partials.empty()) layer_computed_at_ = cluster_.network.now();
  });
  envelope.handle<TokensMade>([this](const TokensMade& made) {
    for (const TokenMade& token : made.tokens) note_unseen_progress(token.id, computed_at_);
  });
  envelope.handle<StreamsInLine>([this](const StreamsInLine& line) {
    for (const StreamId& id : line.ids) note_unseen_progress(id, line_moved_until());
  });
  envelope.handle<RowsComputed>([&](const RowsComputed& rows) { note_rows(envelope.from.node(), rows); });
}

// A coordinator sends its own lane's request back if that is late. While it lags, the lane tries its peers.
void Clients::note_detour(Address to, const Envelope& envelope) {
  const NodeId from = envelope.from.node();
  const bool is_sent_back = envelope.kind == TooLate::kKind && to.node() == from;
  const bool is_passed_on = (envelope.kind == Submit::kKind || envelope.kind == Attach::kKind ||
                             envelope.kind == FindKeyed::kKind) &&
                            to.node() != from && from != kApiGatewayNode;
  if (!is_sent_back && !is_passed_on) return;
  for (auto& [reader, connection] : connections_)
    connection.met_a_detour |= connection.lane->self() == (is_sent_back ? to : envelope.from);
}

// An API lane keeps an unsaved flex request in line while others are computed, until its deadline.
void Clients::note_computing() {
  computed_at_ = cluster_.network.now();
  const Scenario& scenario = cluster_.scenario;
  if (!scenario.has_flex_users) return;
  const Micros deadline =
      scenario.config.settings.deadline + (scenario.changing_settings ? kMostSettingsChange : 0);
  for (auto& [reader, connection] : connections_) {
    const Exchange& exchange = connection.exchange;
    if (connection.api != nullptr && connection.task.user->precedence.flex &&
        exchange.verb == Verb::kSubmit && exchange.acknowledged == kNever &&
        computed_at_ - exchange.started < deadline)
      note_cause_to_wait(connection, computed_at_);
  }
}

// A hub looks at its lines only now and then. A line also moves while a piece gets through its layers, though
// the piece may then be lost.
Micros Clients::line_moved_until() const {
  return std::min(cluster_.network.now(), std::max(computed_at_, layer_computed_at_) + kSlack);
}

void Clients::note_unseen_progress(const StreamId& id, Micros at) {
  for (auto& [reader, connection] : connections_) {
    if (connection.silent_until_the_end && connection.task.user->id == id) note_cause_to_wait(connection, at);
  }
}

// Getting further into a prompt or a replay is progress too, for the readers on that coordinator, or on a
// guest's keeper.
void Clients::note_rows(NodeId coordinator, const RowsComputed& rows) {
  const bool is_guest = cluster_.node(coordinator).group != rows.id.group();
  for (auto& [reader, connection] : connections_) {
    const Task& task = connection.task;
    if ((connection.coordinator->id != coordinator && !is_guest) || task.user->id != rows.id ||
        task.verb == Verb::kCancel || rows.end <= connection.rows_computed) {
      continue;
    }
    connection.rows_computed = rows.end;
    note_cause_to_wait(connection, cluster_.network.now());
  }
}

}  // namespace moehub
