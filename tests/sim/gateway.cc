#include "sim/gateway.h"

#include "base/probe.h"
#include "protocol/gateway.h"

namespace moehub {

SimGateway::SimGateway(SimCluster& cluster, std::function<void(const Envelope&)> deliver)
    : cluster_(cluster),
      deliver_(std::move(deliver)),
      lane_(cluster.network.lane(Address::of(kGatewayNode, kFirstApiLane))),
      lookout_(cluster.scenario.config_of(kHomeGroup), lane_, cluster.network.lane(Address::of(kGatewayNode)),
               cluster.dice.bits()),
      relay_(gateway_table_of(cluster.scenario.config_of(kHomeGroup)), lane_, lane_, *this,
             cluster.dice.bits()) {
  cluster.network.lane(Address::of(kGatewayNode)).add(lookout_);
  lane_.add(own_group_only_);
  cluster.observers.emplace_back([&cluster](Address to, const Envelope& envelope) {
    const NodeId from = envelope.from.node();
    const bool allowed =
        gateway_may_send(envelope.kind) || (from == kGatewayNode && needs_clients_key(envelope.kind));
    if ((from == kGatewayNode || from == kApiGatewayNode) && to.node() != from && !allowed)
      cluster.violation("gateway: it sent a message that its secret does not allow");
  });
}

void SimGateway::begin(StreamOrder request) {
  const Trip trip(std::move(request));
  relay_.begin_round(trips_[trip.reader()] = trip);
  lane_.wake();
}

void SimGateway::detach(ReaderId reader) {
  lengths_.erase(reader);
  relay_.detach(trips_.at(reader));
}

template <typename Message>
void SimGateway::pass_on(const Message& message) {
  Bytes body;
  encode_message(message, body);
  deliver_({lane_.self(), Message::kKind, body});
}

void SimGateway::on_moved(ReaderId /*reader*/, const StreamId& /*id*/) {
  cluster_.violation("gateway: a stream left the only group");
}

void SimGateway::on_opened(Opened opened, Micros /*as_of*/) {
  if (!lengths_.emplace(opened.reader, 0).second) cluster_.violation("gateway: an answer began twice");
  pass_on(opened);
}

void SimGateway::on_delivered(const Delivered& delivered, Micros /*as_of*/) {
  const auto length = lengths_.find(delivered.reader);
  if (length == lengths_.end() || length->second != delivered.first_index)
    return cluster_.violation("gateway: tokens were repeated or left out");
  length->second += delivered.tokens.size();
  pass_on(delivered);
}

void SimGateway::on_ended(const Ended& ended, Micros /*as_of*/) {
  if (lengths_.erase(ended.reader) > 0) MOEHUB_PROBE("sim.answer_through_gateway");
  pass_on(ended);
}

void SimGateway::on_refused(const Refused& refused) {
  const bool has_cause = refused.why == Refusal::kStalled || refused.why == Refusal::kNotFound;
  if (lengths_.erase(refused.reader) > 0 && !has_cause)
    cluster_.violation("gateway: an open answer was given up: " + refused.message);
  pass_on(refused);
}

}  // namespace moehub
