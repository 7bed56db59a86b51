// Users who come through an API lane's Readers, and what only they can ask for or be wronged by.

#include "base/probe.h"
#include "groups/gossiper.h"
#include "protocol/gateway.h"
#include "sim/clients.h"
#include "sim/faults.h"

namespace moehub {
namespace {

using Form = Reading::Form;
using Route = ApiCall::Route;

// What docs/guarantees.md allows a reader that is behind.
constexpr Micros kReadAfterErasure = 2 * kSecond;

}  // namespace

void Clients::open_api_lane(NodeId node, GroupId group, const Settings& settings) {
  const ClusterConfig config = cluster_.scenario.config_of(group);
  const ApiOptions options{
      .listen = {.limits = HttpLimits::from(settings)},
      .groups = node == kApiGatewayNode ? gateway_table_of(config) : table_of(config, group)};
  api_lanes_[node] = std::make_unique<SimApiLane>(
      cluster_, cluster_.network.lane(Address::of(node, kFirstApiLane)), options, *this);
}

bool Clients::api_lanes_idle() const {
  return std::ranges::all_of(api_lanes_, [](const auto& entry) { return entry.second->idle(); });
}

// Null if that node is down.
SimApiLane* Clients::api_lane_near(const SimNode& coordinator, bool may_be_gateway) {
  const auto found = api_lanes_.find(may_be_gateway && dice_.one_in(2) ? kApiGatewayNode : coordinator.id);
  return found == api_lanes_.end() ? nullptr : found->second.get();
}

Submission Clients::submission_of(User& user, ReaderId reader, bool streamed) {
  Submit submit = submit_of(user, reader);
  // The lane may send it more than once, like a user with a key.
  user.only_its_lane_repeats |= !std::exchange(user.idempotent, true);
  return {.id = submit.id,
          .request = std::move(submit.request),
          .idempotent = submit.idempotent,
          .streamed = streamed,
          .key = submit.key};
}

void Clients::call_api(SimApiLane& api, ReaderId reader) {
  Connection& connection = connections_.at(reader);
  const Task& task = connection.task;
  User& user = *task.user;
  ApiCall call{.readers = {reader}, .owner = task.stranger ? kStranger : user.owner, .id = user.id};
  // A response that is not stored has no snapshot, and the audit must see how a stream ends.
  const auto other_form = [&](bool may_be_snapshot, Form otherwise) {
    return task.insists || !dice_.one_in(3)    ? Form::kEvents
           : may_be_snapshot && !user.unstored ? Form::kSnapshot
                                               : otherwise;
  };
  if (task.verb == Verb::kSubmit) {
    call.route = Route::kSubmit;
    call.form = other_form(user.background, Form::kWhole);
    call.order.choices.push_back(submission_of(user, reader, call.form == Form::kEvents));
  } else if (task.verb == Verb::kCancel) {
    user.cancel_sent |= !task.stranger;
    call.route = Route::kCancel;
    call.as_response = dice_.one_in(4);
    call.form = call.as_response ? Form::kWhole : Form::kEnding;
  } else {
    call.form = other_form(true, Form::kEvents);
    call.from = call.form == Form::kEvents ? task.next_index : 0;
    call.as_response = !task.insists && dice_.one_in(user.large ? 2 : 10);
    if (call.form == Form::kSnapshot) expect_up_to_date(connection);
  }
  connection.silent_until_the_end = call.form == Form::kWhole || call.as_response;
  api.call(std::move(call));
}

// One request with several choices. Only a retry with its key sends one again, and then by itself.
void Clients::add_list() {
  SimNode& coordinator = *dice_.pick(cluster_.coordinators);
  SimApiLane* api = api_lane_near(coordinator, true);
  if (api == nullptr) return;
  MOEHUB_PROBE("sim.list_asked_for");
  const bool keyed = dice_.one_in(2);
  const bool streamed = !dice_.one_in(3);
  ApiCall call{.route = Route::kSubmit, .owner = dice_.between(1, 2)};
  for (uint32_t choices = dice_.between(2, 5); choices > 0; --choices) {
    User& user = make_user();
    user.owner = call.owner;
    user.idempotent = user.dated = keyed;
    user.erased_if_refused = user.may_be_erased = !keyed;
    const ReaderId reader =
        open_connection({.user = &user, .tries_left = keyed ? 2U : 0U}, coordinator, api->lane(), api);
    call.readers.push_back(reader);
    connections_.at(reader).list = call.readers.front();
    connections_.at(reader).silent_until_the_end = !streamed;
    call.order.choices.push_back(submission_of(user, reader, streamed));
    if (dice_.one_in(cluster_.scenario.cancel_one_in))
      later(dice_.duration(1, cluster_.scenario.answer_time()), {.user = &user, .verb = Verb::kCancel});
  }
  api->call(std::move(call));
}

// A lane takes back the choices of a list that it has refused, but never those of one that has begun.
void Clients::note_erase_sent(const Erase& erase) {
  const auto user = users_.find(erase.id);
  if (user == users_.end() || !user->second.erased_if_refused) return;
  history_.erasures.emplace(erase.id, cluster_.network.now());
  if (user->second.list_began)
    cluster_.violation(
        fmt::format("saved: choice {} was erased though its list began", erase.id.to_string()));
}

void Clients::on_created(ReaderId reader, int64_t created) {
  const auto found = connections_.find(reader);
  if (found == connections_.end() || found->second.task.stranger) return;
  const Connection& connection = found->second;
  User& user = *connection.task.user;
  check_created(user, created);
  if (!must_be_erased(user)) return;
  // No clock shows a machine the time for which it was suspended.
  const bool is_own = connection.lane->self().node() == connection.coordinator->id;
  const Micros asleep = is_own ? connection.coordinator->time_suspended_since(user.erased_at) : 0;
  const bool began_before = connection.exchange.started <= user.erased_at;
  if (cluster_.network.now() - user.erased_at - (began_before ? asleep : 0) > kReadAfterErasure)
    cluster_.violation(
        fmt::format("erased: stream {} was written long after its erasure", user.id.to_string()));
}

}  // namespace moehub
