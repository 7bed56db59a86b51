#include "engine/experts/dispatcher.h"

#include <set>

#include "base/probe.h"
#include "engine/waits.h"
#include "plan/cost_model.h"
#include "plan/stage_costs.h"

namespace moehub {
namespace {

// Far below the most that a message may be, since a link queues several.
constexpr size_t kMostReplyBytes = kMaxMessageBytes / 16;
// In times to ask: longer than the rest between two rounds.
constexpr Micros kTeamMemory = 16;
constexpr double kWireSmoothing = 32;
constexpr double kWireMemoryPasses = 256;

}  // namespace

Dispatcher::Dispatcher(const EngineContext& context)
    : context_(context),
      in_step_(context.layout.in_step),
      lost_call_us_(has_large_experts(context.config) ? waits::kLargeCallLost : waits::kLeastUntilLost),
      time_to_ask_(time_to_ask(context.config)),
      most_call_rows_(std::max<size_t>(1, kMostReplyBytes / partial_bytes(context.config))),
      holders_(context, lost_call_us_),
      promises_(context),
      team_of_span_(context.layout.spans.size()),
      needed_until_(context.layout.spans.size()),
      next_call_(std::mt19937_64(context.seed)() >> 1) {}

void Dispatcher::dispatch(Combiner& combiner, uint32_t layer) {
  const Batch& batch = combiner.batch();
  const uint32_t rows = batch.rows();
  const Micros now = context_.clock.now();
  const PartId span = context_.layout.span_of(layer);
  const bool alone =
      can_go_alone(span) && (layer == context_.layout.spans[span].first_layer ? begins_alone(span, rows, now)
                                                                              : !promises_.has(&batch, span));
  const bool in_step = in_step_ && !alone;
  if (alone) promises_.withdraw(&batch, span);
  const Tick tick = in_step ? promises_.dispatch(&batch, span, layer) : kNoTick;
  for (const Slice& slice : in_step ? holders_.owned_slices(layer, now) : holders_.whole_shards(layer)) {
    for (uint32_t row = 0; row < rows;) {
      Call& call = fill_call(batch, row, slice);
      if (call.batch_rows.empty()) continue;
      call.message.call = ++next_call_;
      call.message.layer = layer;
      call.message.tick = tick;
      call.combiner = &combiner;
      ++combiner.calls_open;
      budget_.earn();
      const Address owner = alone ? context_.transport.self() : slice.owner;
      send(call, owner ? owner : holders_.choose(slice, in_step, now), now);
    }
  }
  if (in_step_) promises_.poll(now);
}

bool Dispatcher::is_stalled() {
  return std::ranges::any_of(calls_, [&](const Call& call) {
    return call.combiner && (!call.server || holders_.servers[call.server].silent);
  });
}

void Dispatcher::seek_through(Address hub) {
  const Micros now = context_.clock.now();
  const auto is_long_silent = [&](Address address) {
    const Server& server = holders_.servers[address];
    return server.silent && now - server.silent_since >= waits::kLeastUntilLost;
  };
  std::set<Address> sought;
  for (const Call& call : calls_) {
    const std::vector<Address>& holders = holders_.of(call.slice.shard);
    if (call.combiner && std::ranges::all_of(holders, is_long_silent))
      sought.insert(holders.begin(), holders.end());
  }
  for (const Address server : sought) send_via(context_.transport, hub, server, ExpertCall{});
}

bool Dispatcher::can_go_alone(PartId span) {
  return team_of_span_[span] > 0 && !holders_.servers[context_.transport.self()].silent;
}

// A runner that reads alone keeps its own server from the others' calls, so a team shares all or nothing.
bool Dispatcher::begins_alone(PartId span, uint32_t rows, Micros now) {
  const bool needs_team = !is_quicker_alone(span, rows);
  promises_.set_needs_team(span, needs_team);
  return !needs_team && now >= needed_until_[span];
}

void Dispatcher::on_promise(Address from, const NextCalls& next) {
  if (next.needs_team && next.span < needed_until_.size() && from != context_.transport.self())
    needed_until_[next.span] = context_.clock.now() + kTeamMemory * time_to_ask_;
}

// A pass of few rows saves less by sharing reads than the exchange costs.
bool Dispatcher::is_quicker_alone(PartId span, uint32_t rows) {
  const uint32_t team = team_of_span_[span];
  const double expert_us = holders_.servers[context_.transport.self()].expert_ns / 1000.0;
  if (reads_saved_by_sharing(context_.config, rows, team) * expert_us >= exchange_us(wire_us_, 0, team))
    return false;
  MOEHUB_PROBE("engine.experts_read_alone");
  // It fades, so that a bad moment on the network is not believed for ever.
  wire_us_ -= wire_us_ / kWireMemoryPasses;
  return true;
}

Dispatcher::Call& Dispatcher::fill_call(const Batch& batch, uint32_t& row, const Slice& slice) {
  const auto spare = std::ranges::find(calls_, nullptr, &Call::combiner);
  Call& call = spare == calls_.end() ? calls_.emplace_back() : *spare;
  ExpertCall& message = call.message;
  message.shard = slice.shard;
  message.choices.clear();
  message.inputs.clear();
  call.slice = slice;
  call.batch_rows.clear();
  call.server = {};
  call.tries = 0;
  for (; row < batch.rows() && call.batch_rows.size() < most_call_rows_; ++row) {
    const size_t choices_before = message.choices.size();
    for (const Choice& choice : batch.choices(row)) {
      if (choice.expert - slice.first_expert >= slice.expert_count) continue;
      message.choices.push_back({static_cast<uint32_t>(call.batch_rows.size()), choice});
    }
    if (message.choices.size() == choices_before) continue;
    const ByteView input = batch.expert_input(row);
    message.inputs.insert(message.inputs.end(), input.begin(), input.end());
    call.batch_rows.push_back(row);
  }
  return call;
}

void Dispatcher::on_roster(const Roster& roster) {
  holders_.on_roster(roster);
  for (PartId span = 0; in_step_ && span < team_of_span_.size(); ++span) {
    const Span& layers = context_.layout.spans[span];
    std::vector<Address> team = holders_.of(layers);
    team_of_span_[span] = holders_.holds_all(context_.transport.self(), layers) ? team.size() : 0;
    promises_.set_servers(span, std::move(team));
  }
  for (Call& call : calls_) {
    if (call.combiner && std::ranges::count(holders_.of(call.slice.shard), call.server) == 0)
      send_elsewhere(call, context_.clock.now());
  }
}

void Dispatcher::on_reply(Address from, const ExpertReply& reply, Address via) {
  if (reply.asks) promises_.repeat_to(from);
  const auto found = holders_.servers.find(from);
  if (found == holders_.servers.end() || reply.asks) return;
  const Micros now = context_.clock.now();
  const auto call =
      std::ranges::find_if(calls_, [&](auto& it) { return it.combiner && it.message.call == reply.call; });
  const bool answered = call != calls_.end() &&
                        reply.partials.size() == partial_bytes(context_.config) * call->batch_rows.size();
  if (answered) combine(*call, reply, now);

  Server& server = found->second;
  server.expert_ns = reply.expert_ns;
  server.asked_at = 0;
  const Micros silence = server.silence.heard(now, server.calls > 0);
  // The longer it was away, the longer before we lean on it again.
  const bool was_silent = std::exchange(server.silent, false);
  if (was_silent) server.shunned_until = now + std::min(2 * silence, lost_call_us_);
  if (!via && !was_silent) server.via = {};
  if (was_silent && std::exchange(server.via, via) != via) resend_to(from, now);
  if (call != calls_.end() && !answered) {
    MOEHUB_PROBE("engine.expert_refused");
    shun(from, now);
  }
}

// It answers by another way, so what was sent on the old one may be lost.
void Dispatcher::resend_to(Address server, Micros now) {
  if (holders_.servers[server].via) MOEHUB_PROBE("engine.expert_calls_diverted");
  for (Call& call : calls_) {
    if (call.combiner && call.server && (call.server == server || holders_.servers[call.server].silent) &&
        std::ranges::count(holders_.of(call.slice.shard), server) > 0) {
      send(call, server, now);
    }
  }
}

void Dispatcher::combine(Call& call, const ExpertReply& reply, Micros now) {
  Combiner& combiner = *std::exchange(call.combiner, nullptr);
  combiner.add(call.batch_rows, reply.partials);
  --combiner.calls_open;
  if (call.server) --holders_.servers[call.server].calls;
  if (!in_step_) return;
  promises_.on_front(context_.layout.span_of(call.message.layer), reply.front);
  if (combiner.calls_open == 0) promises_.combined(&combiner.batch(), now - call.sent_at, now);
  if (call.tries > 1 || call.server == context_.transport.self()) return;
  // Clipped, so that a stall does not pass for a slow network.
  const double wire = std::clamp<double>(now - call.sent_at - reply.held_us, 0, 4 * wire_us_ + kMillisecond);
  wire_us_ += (wire - wire_us_) / kWireSmoothing;
}

void Dispatcher::on_link_down(Address peer) {
  for (const auto& [address, server] : holders_.servers) {
    if (peer != (server.via ? server.via : address)) continue;
    for (Call& call : calls_) call.link_broke |= call.server == address;
    shun(address, context_.clock.now());
  }
}

// Large experts are waited for long, but only while the call may be with the best holder that there is.
Micros Dispatcher::repeat_at(const Call& call) {
  const auto after = [&](Micros wait) { return call.sent_at + (wait << std::min(call.tries - 1, 3U)); };
  if (lost_call_us_ == waits::kLeastUntilLost || call.link_broke) return after(waits::kLeastUntilLost);
  const Server& server = holders_.servers[call.server];
  const auto is_silent = [&](Address it) { return holders_.servers[it].silent; };
  if (!server.silent || std::ranges::all_of(holders_.of(call.slice.shard), is_silent))
    return after(lost_call_us_);
  return std::max(server.silent_since, call.sent_at) + waits::kLeastUntilLost;
}

Micros Dispatcher::poll(Micros now) {
  Micros next = std::min(watch_servers(now), in_step_ ? promises_.poll(now) : kNever);
  for (Call& call : calls_) {
    if (!call.combiner || !call.server) continue;
    if (now >= repeat_at(call)) {
      MOEHUB_PROBE("engine.expert_call_lost");
      send_elsewhere(call, now);
    }
    next = std::min(next, repeat_at(call));
  }
  return next;
}

void Dispatcher::drop_buffers() {
  std::erase_if(calls_, [](const Call& call) { return !call.combiner; });
  for (Call& call : calls_) call.message = ExpertCall(call.message);
}

void Dispatcher::send(Call& call, Address server, Micros now) {
  if (call.server) --holders_.servers[call.server].calls;
  call.server = server;
  if (!server) return;
  Server& state = holders_.servers[server];
  ++state.calls;
  state.silence.expect(now);
  call.sent_at = now;
  call.link_broke = false;
  ++call.tries;
  send_via(context_.transport, state.via, server, call.message);
}

void Dispatcher::send_elsewhere(Call& call, Micros now) {
  send(call, holders_.choose(call.slice, in_step_, now), now);
}

// Moves its calls to holders that are not silent too.
void Dispatcher::shun(Address address, Micros now) {
  holders_.shun(address, now);
  const auto is_silent = [&](Address it) { return holders_.servers[it].silent; };
  for (Call& call : calls_) {
    if (!call.combiner || call.server != address) continue;
    if (std::ranges::all_of(holders_.of(call.slice.shard), is_silent)) continue;
    MOEHUB_PROBE("engine.expert_call_hedged");
    budget_.spend();
    send_elsewhere(call, now);
  }
}

// In step, a healthy server may hold a call for long, so it is asked before it is doubted.
Micros Dispatcher::watch_servers(Micros now) {
  if (holders_.servers.empty()) return kNever;
  Micros total_limit = 0;
  for (const auto& [address, server] : holders_.servers) total_limit += server.silence.limit();
  // A server that is always slow must not pass for normal, so it is also judged by the others.
  const Micros most_limit = 2 * total_limit / static_cast<Micros>(holders_.servers.size());
  const auto due = [&](const Server& server) {
    if (server.silent || server.calls == 0) return kNever;
    if (in_step_ && server.asked_at == 0) return server.silence.reaches(time_to_ask_);
    const Micros limit = budget_.stretch(std::min(server.silence.limit(), most_limit));
    return std::max(server.silence.reaches(limit), server.asked_at + time_to_ask_);
  };
  for (auto& [address, server] : holders_.servers) {
    if (now < due(server)) continue;
    if (in_step_ && server.asked_at == 0) {
      send_via(context_.transport, server.via, address, ExpertCall{});
      server.asked_at = now;
    } else {
      shun(address, now);
    }
  }
  Micros next = kNever;
  for (const auto& [address, server] : holders_.servers) next = std::min(next, due(server));
  return next;
}

}  // namespace moehub
