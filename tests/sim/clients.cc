#include "sim/clients.h"

#include "model/hidden.h"
#include "protocol/steps.h"

#include "base/probe.h"
#include "protocol/gateway.h"
#include "protocol/records.h"
#include "sim/faults.h"

namespace moehub {
namespace {

// Two fill a reply to a fetch, and five an owner's share of memory.
constexpr size_t kLargeRequestBytes = 600'000;
// Once nothing is left of a stream, its key would rightly begin a second one.
constexpr Micros kLongestRetrying = 30 * kSecond;

Address api_lane_of(NodeId node) { return Address::of(node, kFirstApiLane); }

// By then a majority's clocks have all passed the expiry of a stream with no ending.
Micros surely_expired_at(const Request& request, const SimCluster& cluster) {
  if (cluster.scenario.changing_settings) return kNever;
  const Micros retention = std::min(request.retention, cluster.scenario.config.settings.retention);
  return request.deadline_wall + retention - SimNetwork::kWallAtStart + time_error(cluster);
}

}  // namespace

Clients::Clients(SimCluster& cluster) : cluster_(cluster), dice_(cluster.dice) {
  const auto open_front = [this](NodeId node) {
    const Address address = api_lane_of(node);
    cluster_.network.lane(address).add(fronts_.try_emplace(address, *this, address).first->second);
  };
  for (SimNode* node : cluster.coordinators) saved_lengths_.watch(node->disk);
  open_front(kRemoteFrontNode);
  api_gateways_control_.add(api_gateways_lookout_);
  open_api_lane(kApiGatewayNode, kHomeGroup, cluster.scenario.config.settings);
  cluster.on_coordinator_start = [this, open_front](SimNode& node) {
    open_front(node.id);
    open_api_lane(node.id, node.group, node.process->spec.config.settings);
    gatekeepers_.try_emplace(node.id, cluster_.network.lane(Address::of(node.id)),
                             node.process->control->actors());
  };
  cluster.on_coordinator_crash = [this](SimNode& node) {
    break_connections(api_lane_of(node.id), node.id, /*crashed=*/true);
    api_lanes_.erase(node.id);
    gatekeepers_.erase(node.id);
  };
  cluster.miscompute = [this](TokenMade& made) { miscompute(made); };
  cluster.observers.emplace_back([this](Address to, const Envelope& envelope) { on_sent(to, envelope); });
}

void Clients::on_sent(Address to, const Envelope& envelope) {
  envelope.handle<OnBehalf>(
      [&](const OnBehalf& wrapped) { on_sent(to, {envelope.from, wrapped.kind, wrapped.body}); });
  envelope.handle<Submit>([&](const Submit& submit) { note_attempt(to.node(), submit); });
  envelope.handle<Opened>(
      [this](const Opened& opened) { check_request(users_.at(opened.id), opened.request); });
  envelope.handle<Erase>([this](const Erase& erase) { note_erase_sent(erase); });
  envelope.handle<ListBegan>(
      [&](const ListBegan& began) { being_charged_[{envelope.from, began.reader}] = &users_.at(began.id); });
  envelope.handle<Ended>([&](const Ended& ended) {
    if (const auto charged = being_charged_.extract({to, ended.reader}))
      charged.mapped()->list_charged = true;
  });
  if (envelope.kind == DiskReports::kKind) note_reports(envelope);
  envelope.handle<StartStream>(
      [this](const StartStream& start) { users_.at(start.id).drivers.insert(start.driver); });
  envelope.handle<TokensMade>([this](const TokensMade& made) {
    for (const TokenMade& token : made.tokens) note_token_made(token);
  });
  envelope.handle<StartStream>(
      [this](const StartStream& start) { note_saved(start.id, start.tokens.size()); });
  envelope.handle<TokensSaved>([this](const TokensSaved& saved) {
    for (const auto& [id, count] : saved.streams) note_saved(id, count);
  });
  envelope.handle<BatchDone>([this](const BatchDone& done) {
    for (size_t index = 0; const Step& step : done.steps) {
      const size_t size = hidden_bytes(cluster_.workload.model());
      // Only the last row comes back, unless the stream is being checked.
      for (size_t rows = done.hidden.size() / done.steps.size() / size; rows-- > 0;) {
        check_hidden(step.id, step.stamp.driver, step.position + step.count - rows,
                     done.hidden.subspan(index++ * size, size));
      }
    }
  });
  note_causes_to_wait(to, envelope);
}

Clients::User& Clients::make_user(GroupId group) {
  const StreamId id = StreamId{dice_.bits(), dice_.bits()}.in_group(group);
  return users_[id] = {.id = id,
                       .sample = dice_.between(0, Workload::kFirstLongSample - 1),
                       .owner = 2,
                       .miscomputed = cluster_.has_spoiled_rows,
                       .may_end_from = cluster_.has_spoiled_rows ? cluster_.network.now() : kNever};
}

void Clients::add_user(bool of_leaving_owner) {
  const bool is_at_home = of_leaving_owner || cluster_.neighbours.empty() || !dice_.one_in(4);
  User& user = make_user(is_at_home ? kHomeGroup : dice_.pick(cluster_.neighbours)->group);
  const std::vector<Workload::Sample>& samples = cluster_.workload.samples();
  if (dice_.one_in(cluster_.scenario.long_prompt_one_in))
    user.sample = dice_.between(Workload::kFirstLongSample, samples.size() - 1);
  user.idempotent = dice_.one_in(2);
  user.dated = user.idempotent && !dice_.one_in(4);
  user.unstored = cluster_.scenario.short_retention && dice_.one_in(2);
  user.background = dice_.one_in(4);
  user.precedence = {cluster_.scenario.has_flex_users && dice_.one_in(2), dice_.pick({0, 0, -1, 1})};
  user.owner = dice_.pick({1U, 1U, 1U, 2U});
  user.large = cluster_.scenario.large_requests && user.owner == 1;
  const uint32_t length = samples[user.sample].answer.tokens.size();
  const auto soon = [&] {
    const Micros span = cluster_.scenario.answer_time();
    return dice_.one_in(5) ? dice_.duration(span, span + 10 * kSecond)
                           : dice_.duration(dice_.pick({Micros{10}, span / 10}), span);
  };

  if (!is_at_home) {
    MOEHUB_PROBE("sim.neighbours_user");
  } else if (!of_leaving_owner && dice_.one_in(cluster_.scenario.erase_one_in)) {
    plan_erasure(user, soon());
  } else if (of_leaving_owner || (cut_off_given_ && !user.large && dice_.one_in(2))) {
    give_to_leaving_owner(user);
  } else if (!user.large && dice_.one_in(cluster_.scenario.conversation_one_in)) {
    join_conversation(user);
  }
  Task task{.user = &user, .tries_left = dice_.between(0, 6)};
  if (dice_.one_in(3)) task.leave_at_token = dice_.between(0, length);
  connect(task);
  while (user.dated && dice_.one_in(2))
    later(dice_.duration(1, 4 * cluster_.scenario.delay.least), {.user = &user, .tries_left = 2});
  if (user.idempotent && dice_.one_in(3)) later(soon(), {.user = &user, .tries_left = 2});
  while (dice_.one_in(3)) later(soon(), {.user = &user, .verb = Verb::kResume, .tries_left = 3});
  while (dice_.one_in(cluster_.scenario.cancel_one_in))
    later(soon(), {.user = &user, .verb = Verb::kCancel, .tries_left = 2});
  if (dice_.one_in(cluster_.scenario.cancel_one_in))
    user.cancel_at_token = length - std::min(length, dice_.between(1, 6));
  while (cluster_.scenario.short_retention && !dice_.one_in(3)) {
    later(dice_.duration(kShortRetention, 8 * kShortRetention),
          {.user = &user,
           .verb = user.idempotent && !user.only_its_lane_repeats && dice_.one_in(2) ? Verb::kSubmit
                                                                                     : Verb::kResume});
  }
  if (dice_.one_in(10)) {
    later(soon(), {.user = &user, .verb = dice_.pick({Verb::kResume, Verb::kCancel}), .stranger = true});
  }
}

void Clients::audit() {
  history_.audited = true;
  while (!connections_.empty()) hang_up(connections_.begin()->first, Outcome::kLeft);
  for (auto& [id, user] : users_) {
    if (user.acknowledged) insist(user, Verb::kAudit, nullptr);
  }
  for (SimNode* coordinator : cluster_.coordinators) {
    if (coordinator->process) insist(make_user(), Verb::kSubmit, coordinator);
  }
}

void Clients::reuse_a_forgotten_key() {
  for (auto& [id, user] : users_) {
    if (!user.acknowledged || user.large || user.miscomputed || user.may_be_erased) continue;
    begin_second_life(user);
    user.idempotent = true;
    user.only_its_lane_repeats = false;
    user.began = cluster_.network.now();
    return insist(user, Verb::kSubmit, nullptr);
  }
}

void Clients::insist(User& user, Verb verb, SimNode* coordinator) {
  ++audits_left_;
  user.audit_pending = true;
  later(0, {.user = &user, .verb = verb, .insists = true, .coordinator = coordinator});
}

bool Clients::only_votes_are_awaited() const {
  const Scenario& scenario = cluster_.scenario;
  return std::ranges::all_of(users_, [&](const auto& entry) {
    const User& user = entry.second;
    // Its erasure says nothing of a retry since, so the 404 must be saved like that for an unknown id.
    // That holds too for one that an order's cut-off covers but that its list lacked.
    const bool erased_unclaimed = user.idempotent && history_.erasures.contains(user.id) &&
                                  (was_told_nothing(user) || user.owner == kLeavingOwner);
    return !user.audit_pending || user.cancel_sent || user.miscomputed || scenario.short_deadline ||
           scenario.short_retention || erased_unclaimed;
  });
}

void Clients::send_admin_command(SimNode& coordinator, AdminAction action, const SimNode& subject) {
  if (!coordinator.process) return;
  const Micros wall = coordinator.process->control->coordinator().streams().replica().wall();
  cluster_.network.lane(api_lane_of(coordinator.id))
      .send(Address::of(coordinator.id),
            AdminCommand{.action = action, .node = subject.name, .ticket = std::to_string(wall)});
}

void Clients::later(Micros delay, const Task& task) {
  cluster_.network.after(delay, [this, task] {
    if (task.insists || !history_.audited) connect(task);
  });
}

void Clients::connect(Task task) {
  User& user = *task.user;
  SimNode& coordinator =
      task.coordinator != nullptr ? *task.coordinator : cluster_.any_coordinator_of(user.id.group());
  const bool may_use_gateway = task.coordinator == nullptr && user.id.group() == kHomeGroup;
  if (task.verb == Verb::kSubmit && cluster_.scenario.short_retention &&
      cluster_.network.now() - user.began > kLongestRetrying) {
    task.verb = Verb::kResume;
  }
  if (dice_.one_in(cluster_.scenario.api_call_one_in)) {
    SimApiLane* api = api_lane_near(coordinator, may_use_gateway);
    return api == nullptr ? retry(task)
                          : call_api(*api, open_connection(task, coordinator, api->lane(), api));
  }
  const bool by_gateway = may_use_gateway && dice_.one_in(3);
  const bool remote = by_gateway || dice_.one_in(6);
  if (!coordinator.process && !remote) return retry(task);

  SimLane& lane = by_gateway ? gateway_.lane()
                             : cluster_.network.lane(api_lane_of(remote ? kRemoteFrontNode : coordinator.id));
  const ReaderId reader = open_connection(task, coordinator, lane, nullptr);
  const auto send = [&](const auto& request) {
    by_gateway ? gateway_.begin(request) : lane.send(Address::of(coordinator.id), request);
  };
  const OwnerId owner = task.stranger ? kStranger : user.owner;
  if (task.verb == Verb::kSubmit) {
    send(submit_of(user, reader));
    // A gateway's attempts are like those with a key, and only such users are excused what that can bring.
    if (by_gateway) user.only_its_lane_repeats |= !std::exchange(user.idempotent, true);
  } else if (task.verb == Verb::kCancel) {
    user.cancel_sent |= !task.stranger;
    send(Cancel{reader, user.id, owner});
  } else {
    const bool up_to_date = dice_.one_in(3);
    if (up_to_date) expect_up_to_date(connections_[reader]);
    send(Attach{reader, user.id, owner, up_to_date});
  }
}

ReaderId Clients::open_connection(const Task& task, SimNode& coordinator, SimLane& lane, SimApiLane* api) {
  User& user = *task.user;
  const ReaderId reader = ++last_reader_;
  const Micros now = cluster_.network.now();
  if (!task.stranger) user.began = std::min(user.began, now);
  if (!task.stranger && task.verb == Verb::kCancel) user.note_cause_to_end(now);
  const bool impatient = !task.insists && dice_.one_in(3);
  const NodeId node = lane.self().node();
  const bool by_gateway = node == kGatewayNode || node == kApiGatewayNode;
  connections_[reader] = {.task = task,
                          .exchange = {task.verb, user.sample, user.id, task.next_index, now},
                          .coordinator = &coordinator,
                          .lane = &lane,
                          .api = api,
                          .heard_at = now,
                          .patience = impatient ? dice_.duration(5 * kMillisecond, 2 * kSecond) : kNever,
                          .must_be_refused = must_be_erased(user),
                          .follows_denial = user.denied,
                          .denial_is_final = user.answered || (user.acknowledged && !may_begin_again(user))};
  connections_[reader].exchange.read_slowly = api != nullptr;
  watch(reader);
  cluster_.note("reader {}: verb {} for {} from {} at {}{}", reader, static_cast<int>(task.verb),
                user.id.to_string(), task.next_index, by_gateway ? "the gateway" : coordinator.name,
                api ? "'s API" : "");
  return reader;
}

Submit Clients::submit_of(User& user, ReaderId reader) {
  user.submitted = true;
  const Presentation presentation{
      .token_ids = true,
      .echoed =
          fmt::format(R"({{"instructions":"{}"}})", std::string(user.large ? kLargeRequestBytes : 0, 'x')),
      .created = user.dated ? static_cast<int64_t>(reader) : 0};
  Request request{cluster_.workload.samples()[user.sample].generation, user.owner, 1, user.background,
                  presentation.encode()};
  request.sources = user.sources;
  request.precedence = user.precedence;
  if (user.unstored) request.retention = kShortRetention;
  return {.reader = reader,
          .id = user.id,
          .request = std::move(request),
          .idempotent = user.idempotent,
          .key = {.digest = user.dated ? user.id.low : 0},
          .sent_wall = SimNetwork::kWallAtStart + cluster_.network.now() - 5 * kSmallSkew};
}

void Clients::expect_up_to_date(Connection& connection) {
  const auto told = told_.find(connection.task.user->id);
  if (told == told_.end()) return;
  connection.must_open_ended = told->second.ending != Finish::kNone;
  connection.must_open_at = told->second.tokens;
}

// A stream that got no further than being saved leaves no erasure, so its key is free as soon as it expires.
bool Clients::may_begin_again(const User& user) const {
  return user.idempotent && cluster_.scenario.short_deadline && was_told_nothing(user);
}

bool Clients::was_told_nothing(const User& user) const {
  const auto told = told_.find(user.id);
  return told == told_.end() || (told->second.tokens == 0 && told->second.ending == Finish::kNone);
}

void Clients::hang_up(ReaderId reader, Outcome outcome) {
  const Connection& connection = connections_.at(reader);
  if (connection.api != nullptr) {
    connection.api->hang_up(reader);
  } else if (connection.lane == &gateway_.lane()) {
    gateway_.detach(reader);
  } else {
    connection.lane->send(Address::of(connection.coordinator->id), Detach{reader});
  }
  finish(reader, outcome);
}

void Clients::break_connections(Address front, NodeId coordinator, bool crashed) {
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const auto& [reader, connection] = *entry++;
    if (connection.lane->self() == front && connection.coordinator->id == coordinator &&
        (crashed || connection.api == nullptr)) {
      finish(reader, Outcome::kBroken);
    }
  }
}

void Clients::finish(ReaderId reader, Outcome outcome) {
  Connection connection = std::move(connections_.extract(reader).mapped());
  Task& task = connection.task;
  cluster_.note("reader {}: outcome {} at {} tokens", reader, static_cast<int>(outcome), connection.length);
  if (task.stranger) return;
  connection.exchange.outcome = outcome;
  connection.exchange.ended = cluster_.network.now();
  task.user->answered |= task.verb == Verb::kSubmit && !task.user->idempotent && outcome == Outcome::kRefused;
  task.user->denied |= outcome == Outcome::kNotFound && connection.denial_is_final &&
                       !history_.erasures.contains(task.user->id);
  history_.exchanges.push_back(std::move(connection.exchange));
  if (outcome != Outcome::kEnded && outcome != Outcome::kNotFound) return retry(task);
  if (!task.insists) return;
  if (task.verb != Verb::kAudit && task.user->acknowledged) {
    return later(0, {.user = task.user, .verb = Verb::kAudit, .insists = true});
  }
  task.user->audit_pending = false;
  --audits_left_;
}

void Clients::retry(Task task) {
  if (!task.insists && task.tries_left-- == 0) return;
  if (task.verb == Verb::kAudit) task.next_index = 0;
  const User& user = *task.user;
  if (task.verb == Verb::kSubmit && user.submitted && (!user.idempotent || user.only_its_lane_repeats)) {
    // Without an Idempotency-Key, asking again is asking for another stream.
    if (task.insists && !user.acknowledged) {
      task.user->audit_pending = false;
      task.user = &make_user();
      task.user->audit_pending = true;
    } else {
      task.verb = Verb::kResume;
    }
  } else if (task.verb == Verb::kSubmit && user.acknowledged) {
    task.verb = dice_.pick({Verb::kSubmit, Verb::kResume});
    if (task.verb == Verb::kSubmit) task.next_index = 0;
  }
  later(task.insists ? 200 * kMillisecond : dice_.duration(50, 3 * kSecond), task);
}

void Clients::on_message(const Envelope& envelope) {
  const auto heard = [this](ReaderId reader, bool is_news = true) -> Connection* {
    const auto found = connections_.find(reader);
    if (found == connections_.end()) return nullptr;
    // Word that a stream is being computed, or waits for others, counts only as far as that is true.
    note_cause_to_wait(found->second, is_news ? cluster_.network.now() : line_moved_until());
    found->second.rows_computed = 0;
    return &found->second;
  };
  envelope.handle<Opened>([&](const Opened& opened) {
    if (Connection* connection = heard(opened.reader)) on_opened(*connection, opened);
  });
  envelope.handle<Delivered>([&](const Delivered& delivered) {
    if (Connection* connection = heard(delivered.reader, !delivered.tokens.empty()))
      on_delivered(*connection, delivered);
  });
  envelope.handle<Ended>([&](const Ended& ended) {
    if (Connection* connection = heard(ended.reader)) on_ended(*connection, ended);
  });
  envelope.handle<EraseAnswer>([&](const EraseAnswer& answer) {
    on_deleted(answer);
    if (answer.follow_ups.empty()) on_erased(answer.reader);
  });
  envelope.handle<CutOff>([&](const CutOff& cut_off) { on_cut_off(cut_off); });
  envelope.handle<TooLate>([&](const TooLate& late) {
    if (heard(late.reader) != nullptr) on_refused({late.reader, Refusal::kUnavailable, "too late"});
  });
  envelope.handle<Refused>([&](const Refused& refused) {
    if (refused.why == Refusal::kNotFound) on_deleted({refused.reader});
    if (heard(refused.reader) != nullptr) on_refused(refused);
  });
}

void Clients::on_opened(Connection& connection, const Opened& opened) {
  User& user = *connection.task.user;
  if (connection.task.stranger) return cluster_.violation("ownership: a stranger read a stream");
  user.list_began |= connection.list != 0;
  if (connection.api == nullptr)
    check_created(user, Presentation::decode(opened.request.presentation).value().created);
  if (connection.must_be_refused && must_be_erased(user))
    cluster_.violation(fmt::format("erased: stream {} was read after its erasure", user.id.to_string()));
  if (connection.follows_denial && !has_hidden_erasure(user))
    cluster_.violation(fmt::format("expired: stream {} was read after a 404", user.id.to_string()));
  if (connection.api == nullptr && !opened.ended &&
      connection.exchange.started > surely_expired_at(opened.request, cluster_))
    cluster_.violation(fmt::format("expired: stream {} was read after its expiry", user.id.to_string()));
  if (opened.saved_tokens < connection.must_open_at && !user.may_be_forgotten &&
      !is_excused(user, Rule::kSaved))
    cluster_.violation(
        fmt::format("saved: a snapshot of stream {} lacked delivered tokens", user.id.to_string()));
  if (connection.must_open_ended && !opened.ended && !user.may_be_forgotten &&
      !is_excused(user, Rule::kOneEnding))
    cluster_.violation(
        fmt::format("one-ending: stream {} was said to run after it had ended", user.id.to_string()));
  connection.exchange.acknowledged = cluster_.network.now();
  user.acknowledged = true;
  told_.try_emplace(user.id);
  maybe_follow_up(user);
  maybe_drill(20);
}

// As a coordinator sends it, since an API lane does not show all of it.
void Clients::check_request(User& user, const Request& shown) {
  note_life(user, shown);
  if (std::exchange(user.cached_tokens, shown.cached_tokens).value_or(shown.cached_tokens) !=
      shown.cached_tokens)
    note_other_attempt(user, "cached tokens");
  if (shown.generation != cluster_.workload.samples()[user.sample].generation)
    cluster_.violation("saved: a stream's request changed");
}

void Clients::check_created(User& user, int64_t created) {
  if (std::exchange(user.shown, created).value_or(created) != created) note_other_attempt(user, "times");
}

void Clients::note_other_attempt(User& user, const char* what) {
  if (user.may_be_forgotten || excuse_second_stream(user)) return;
  cluster_.violation(fmt::format("created: stream {} showed two attempts' {}", user.id.to_string(), what));
}

void Clients::on_delivered(Connection& connection, const Delivered& delivered) {
  Task& task = connection.task;
  User& user = *task.user;
  uint32_t index = delivered.first_index;
  const std::vector<Token>& reference = cluster_.workload.samples()[user.sample].answer.tokens;
  for (const Token token : delivered.tokens) {
    if ((index >= reference.size() || token != reference[index]) && !is_excused(user, Rule::kReference))
      cluster_.violation(fmt::format("reference: stream {}: wrong token {}", user.id.to_string(), index));
    // As the API does, skip what the client has already.
    if (index >= connection.exchange.from) {
      connection.exchange.tokens.push_back({index, token, cluster_.network.now()});
      task.next_index = index + 1;
    }
    connection.length = ++index;
  }
  if (Told& told = told_[user.id]; index > told.tokens) {
    told.tokens = index;
    last_news_at_ = cluster_.network.now();
  }
  maybe_drill(150);
  if (index > user.cancel_at_token) {
    user.cancel_at_token = UINT32_MAX;
    later(0, {.user = &user, .verb = Verb::kCancel, .tries_left = 2});
  }
  if (index > task.leave_at_token) {
    task.leave_at_token = UINT32_MAX;
    hang_up(delivered.reader, Outcome::kLeft);
  }
}

void Clients::on_ended(Connection& connection, const Ended& ended) {
  User& user = *connection.task.user;
  if (connection.task.stranger) return cluster_.violation("ownership: a stranger cancelled a stream");
  const Micros age = cluster_.network.now() - user.began;
  if ((ended.finish == Finish::kCancelled && !user.cancel_sent && !is_excused(user, Rule::kUnchanged)) ||
      (ended.finish == Finish::kDeadline &&
       age < cluster_.scenario.config.settings.deadline - time_error(cluster_))) {
    cluster_.violation(fmt::format("one-ending: stream {} was ended without cause", user.id.to_string()));
  }
  Told& told = told_[user.id];
  const bool contradicts =
      ended.length < told.tokens ||
      (told.ending != Finish::kNone && (told.ending != ended.finish || told.tokens != ended.length));
  if (contradicts && !is_excused(user, Rule::kOneEnding)) {
    cluster_.violation(fmt::format("one-ending: stream {} ended at {} tokens, against what was said before",
                                   user.id.to_string(), ended.length));
  }
  if (told.ending == Finish::kNone) last_news_at_ = cluster_.network.now();
  told = {ended.length, ended.finish};
  if (ended.finish == Finish::kCancelled) MOEHUB_PROBE("sim.ended_by_cancel");
  if (ended.finish == Finish::kDiverged) MOEHUB_PROBE("sim.ended_by_divergence");
  if (ended.finish == Finish::kDeadline) MOEHUB_PROBE("sim.ended_by_deadline");
  if (connection.task.verb == Verb::kCancel) {
    if (ended.finish != Finish::kCancelled) MOEHUB_PROBE("sim.cancel_came_too_late");
    connection.exchange.acknowledged = cluster_.network.now();
    user.acknowledged = true;
  }
  connection.exchange.finish = ended.finish;
  maybe_drill(20);
  finish(ended.reader, Outcome::kEnded);
}

void Clients::on_refused(const Refused& refused) {
  cluster_.note("reader {}: {}", refused.reader, refused.message);
  check_cause_of_stall(refused);
  finish(refused.reader, refused.why == Refusal::kNotFound ? Outcome::kNotFound : Outcome::kRefused);
}

void Clients::note_saved(const StreamId& id, uint32_t tokens) {
  User& user = users_.at(id);
  user.tokens_saved = std::max(user.tokens_saved, tokens);
}

void Clients::note_token_made(const TokenMade& made) {
  MOEHUB_PROBE("sim.tokens_made");
  User& user = users_.at(made.id);
  if (made.finish != Finish::kNone) user.note_cause_to_end(cluster_.network.now());
  // Nobody may be reading a background stream, yet others rightly wait for its room. Each index counts once.
  if (user.background && !user.audit_pending && made.index >= user.tokens_made)
    last_news_at_ = cluster_.network.now();
  user.tokens_made = std::max(user.tokens_made, made.index + 1);
  // The ledger relies on this, to bound what a disk that went back can hide.
  if (user.tokens_made > user.tokens_saved + kRunAhead) {
    cluster_.violation(fmt::format("usage: {} has {} tokens, of which only {} are saved", made.id.to_string(),
                                   user.tokens_made, user.tokens_saved));
  }
}

// A wrong hidden state seldom changes the very next token, so look at the state itself.
void Clients::check_hidden(const StreamId& id, uint64_t driver, uint32_t end, ByteView last_hidden) {
  if (id.high == 0) return;  // a hub's trial of a resting runner, with random tokens
  const User& user = users_.at(id);
  if (user.misled_drivers.contains(driver)) return;
  const Workload::Sample& sample = cluster_.workload.samples()[user.sample];
  if (end < sample.generation.prompt.size() || is_excused(user, Rule::kReference)) return;
  const size_t index = end - sample.generation.prompt.size();
  if (index < sample.checksums.size() && hidden_checksum(last_hidden) == sample.checksums[index]) return;
  cluster_.violation(fmt::format("reference: stream {}: the hidden state for index {} is not the reference's",
                                 id.to_string(), index));
}

void Clients::maybe_drill(uint32_t one_in) {
  if (drills_left_ == 0 || cluster_.scenario.short_retention || !dice_.one_in(one_in)) return;
  --drills_left_;
  std::map<StreamId, Told> owed;
  for (auto [id, told] : told_) {
    const User& user = users_.at(id);
    if (id.group() != kHomeGroup) continue;
    if (user.may_end_twice) told = {};
    // The drill wipes disks.
    told.erased = must_be_erased(user);
    if (!user.miscomputed && told.erased == history_.erasures.contains(id)) owed[id] = told;
  }
  run_recovery_drill(cluster_, owed);
}

void Clients::check() {
  while (!connections_.empty()) hang_up(connections_.begin()->first, Outcome::kLeft);
  report_violations(history_);
}

Micros Clients::kept_until(const User& user) const {
  const Settings& settings = cluster_.scenario.config.settings;
  const Micros retention = user.retention == kNever ? settings.retention : user.retention;
  return std::min(user.may_end_from, user.began + settings.deadline) + retention - time_error(cluster_);
}

void Clients::report_violations(History& history) {
  for (const auto& [id, user] : users_) {
    if (user.began != kNever) history.kept_until[id] = kept_until(user);
  }
  history.outages = cluster_.outages;
  const auto reference = [this](uint32_t sample) { return &cluster_.workload.samples()[sample].answer; };
  for (const Violation& violation : check_history(history, reference)) {
    const auto user = users_.find(violation.stream);
    if (user != users_.end() && is_excused(user->second, violation.rule)) {
      MOEHUB_PROBE("sim.violation_excused");
    } else {
      cluster_.violation(violation.to_string());
    }
  }
}

}  // namespace moehub
