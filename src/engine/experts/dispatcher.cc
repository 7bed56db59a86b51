#include "engine/experts/dispatcher.h"

#include <ranges>

#include "base/check.h"
#include "base/probe.h"
#include "base/zones.h"
#include "engine/audit/samples.h"
#include "engine/tuning/waits.h"
#include "protocol/ballast.h"

namespace moehub {
namespace {

// Far below the most that a message may be, since a link queues several.
constexpr size_t kMostReplyBytes = kMaxMessageBytes / 16;

}  // namespace

Dispatcher::Dispatcher(const EngineContext& context)
    : context_(context),
      in_step_(context.layout.in_step),
      lost_call_us_(context.tuning.large_experts ? waits::kLargeCallLost : waits::kLeastUntilLost),
      reply_sizes_(reply_sizes(context.config, context.layout)),
      most_call_rows_(std::max<size_t>(1, kMostReplyBytes / partial_bytes(context.config))),
      holders_(context, lost_call_us_),
      destinations_(context, holders_),
      lockstep_(context, holders_),
      steward_(context, holders_),
      next_call_(context.first_serial()) {
  if (in_step_ && context.transport.self().lane() == kControlLane) context.delays.measure_toll();
}

void Dispatcher::dispatch(LayerExchange& exchange) {
  MOEHUB_CHECK(exchange.calls_open == 0);
  const TimedZone zone(Zone::kPacking);
  const Micros now = exchange.began = context_.clock.now();
  if (in_step_) exchange.tick = lockstep_.take_tick(exchange);
  visits_.clear();
  for (uint32_t row = 0; row < exchange.batch->rows(); ++row) {
    for (const Choice& choice : exchange.batch->choices(row)) visits_.push_back({row, choice});
  }
  send(deal(exchange, visits_, now), now);
  budget_.earn(exchange.calls_open);
  if (!in_step_) return;
  lockstep_.poll(now);
  if (exchange.tick != kNoTick) steward_.after_dispatch(exchange.layer);
}

Dispatcher::Calls Dispatcher::deal(LayerExchange& exchange, std::span<const ExpertChoice> visits,
                                   Micros now) {
  holders_.follow_delays(now);
  destinations_.choose(exchange.layer, exchange.tick, now);
  Calls calls;
  for (const ExpertChoice& visit : visits) {
    const Address server = destinations_.of(visit);
    auto call = std::ranges::find_if(calls, [&](const Call& it) {
      return it.server == server && (it.rows.size() < most_call_rows_ || it.rows.back() == visit.row);
    });
    if (call == calls.end()) {
      if (spare_calls_.empty()) spare_calls_.emplace_back();
      calls.splice(calls.end(), spare_calls_, call = spare_calls_.begin());
      call->id = ++next_call_;
      call->exchange = &exchange;
      call->server = server;
    }
    MOEHUB_CHECK(call->rows.empty() || call->rows.back() <= visit.row);
    call->visits.push_back(visit);
    if (call->rows.empty() || call->rows.back() != visit.row) call->rows.push_back(visit.row);
  }
  return calls;
}

void Dispatcher::send(Calls calls, Micros now) {
  for (Call& call : calls) {
    ++call.exchange->calls_open;
    if (!call.server) continue;
    message_.call = call.id;
    message_.layer = call.exchange->layer;
    message_.tick = call.exchange->tick;
    message_.choices = call.visits;
    for (uint32_t index = 0; ExpertChoice & visit : message_.choices)
      visit.row = index += visit.row != call.rows[index];
    message_.inputs.clear();
    for (const uint32_t row : call.rows) {
      const ByteView input = call.exchange->batch->expert_input(row);
      message_.inputs.insert(message_.inputs.end(), input.begin(), input.end());
    }
    Server& server = holders_.servers[call.server];
    ++server.calls;
    server.silence.expect(now);
    call.sent_at = now;
    ++call.tries;
    // Nobody would tell us if the hub's link to the server broke.
    if (server.via) call.may_be_lost = true;
    send_via(context_.transport, server.via, call.server, message_);
  }
  calls_.splice(calls_.end(), calls);
}

void Dispatcher::close(Calls::iterator call) {
  MOEHUB_CHECK(call->exchange->calls_open > 0);
  MOEHUB_CHECK(!call->server || holders_.servers[call->server].calls > 0);
  --call->exchange->calls_open;
  if (call->server) --holders_.servers[call->server].calls;
  call->visits.clear();
  call->rows.clear();
  call->tries = 0;
  call->may_be_lost = false;
  spare_calls_.splice(spare_calls_.begin(), calls_, call);
}

void Dispatcher::deal_again_if(const auto& is_due, Micros now) {
  Calls all;
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto call = next++;
    if (!is_due(*call)) continue;
    Calls parts = deal(*call->exchange, call->visits, now);
    // Then whichever reply comes first will do.
    if (parts.size() == 1) parts.front().id = call->id;
    for (Call& part : parts) part.tries = call->tries;
    all.splice(all.end(), parts);
    close(call);
  }
  send(std::move(all), now);
}

// Of any of its experts.
std::set<Address> Dispatcher::holders_of(const Call& call) const {
  std::set<Address> all;
  for (const PartId shard : shards_of(call)) all.insert(holders_.of(shard).begin(), holders_.of(shard).end());
  return all;
}

std::vector<PartId> Dispatcher::shards_of(const Call& call) const {
  std::vector<PartId> shards = holders_.shards_in(call.exchange->layer);
  std::erase_if(shards, [&](PartId shard) {
    return std::ranges::none_of(call.visits, [&](const ExpertChoice& it) {
      return context_.layout.shard(shard).has(it.choice.expert);
    });
  });
  return shards;
}

bool Dispatcher::has_other_hope(const Call& call) {
  return std::ranges::any_of(holders_of(call), [&](Address it) { return !holders_.servers[it].silent; });
}

bool Dispatcher::is_stalled() {
  return std::ranges::any_of(
      calls_, [&](const Call& call) { return !call.server || holders_.servers[call.server].silent; });
}

void Dispatcher::seek_through(Address hub) {
  const Micros now = context_.clock.now();
  const auto is_long_silent = [&](Address address) {
    const Server& server = holders_.servers[address];
    return server.silent && now - server.silent_since >= waits::kLeastUntilLost;
  };
  std::set<Address> sought;
  for (const Call& call : calls_) {
    if (!call.server || !is_long_silent(call.server)) continue;
    if (std::set<Address> holders = holders_of(call); std::ranges::all_of(holders, is_long_silent))
      sought.merge(holders);
  }
  for (const Address server : sought) send_via(context_.transport, hub, server, ExpertCall{});
}

void Dispatcher::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  if (envelope.read(reply_)) return on_reply(from, {});
  envelope.handle<PassedOn>([&](const PassedOn& letter) {
    if (letter.opened().read(reply_)) on_reply(letter.from, from);
  });
  envelope.handle<NextCalls>([&](const NextCalls& next) {
    lockstep_.on_promise(from, next, context_.clock.now());
    if (next.steward == context_.transport.self()) steward_.take_turn();
  });
  lockstep_.on_message(envelope);
  envelope.handle<ServerIsSilent>([&](const ServerIsSilent& news) { on_news_of_silence(news.server); });
  envelope.handle<OwnerPlan>([&](OwnerPlan& plan) {
    destinations_.on_plan(std::move(plan));
    // In a wide team some workers have nothing else to write, and would measure their links by old writes.
    if (holders_.is_wide()) context_.transport.send(from, Ballast{});
  });
  envelope.handle<Roster>(
      [&](const Roster& roster) { on_roster(rosters_.add(from.node(), roster, context_.clock.now())); });
}

void Dispatcher::on_roster(const Roster& roster) {
  if (!holders_.on_roster(roster)) return;
  const auto lacks_a_holder = [&](const Call& call) {
    return std::ranges::any_of(shards_of(call), [&](PartId shard) {
      return std::ranges::count(holders_.of(shard), call.server) == 0;
    });
  };
  deal_again_if(lacks_a_holder, context_.clock.now());
}

void Dispatcher::on_reply(Address from, Address via) {
  const auto found = holders_.servers.find(from);
  if (found == holders_.servers.end()) return;
  const Micros now = context_.clock.now();
  const auto call = std::ranges::find(calls_, reply_.call, &Call::id);
  const bool is_awaited = call != calls_.end();
  const bool is_whole = is_awaited && reply_sizes_.split(reply_.partials, call->visits, partials_);
  if (is_whole) combine(call, from, now);
  if (is_awaited && !is_whole) call->may_be_lost = true;

  Server& server = found->second;
  const Micros silence = server.silence.heard(now, server.calls > 0);
  if (silence > 0) server.usual_silence.add(silence);
  // The longer it was away, the longer before we lean on it again.
  const bool was_silent = std::exchange(server.silent, false);
  if (was_silent) server.shunned_until = now + std::min(2 * silence, lost_call_us_);
  if (!via && !was_silent) server.via = {};
  if (was_silent && std::exchange(server.via, via) != via) {
    // It answers by another way, so what was sent on the old one may be lost.
    if (via) MOEHUB_PROBE("engine.expert_calls_diverted");
    const auto is_for_it = [&](const Call& it) {
      return it.server == from ||
             (it.server && holders_.servers[it.server].silent && holders_of(it).contains(from));
    };
    deal_again_if(is_for_it, now);
  }
  if (is_awaited && !is_whole) {
    MOEHUB_PROBE("engine.expert_refused");
    shun(from, now);
  }
}

void Dispatcher::combine(Calls::iterator call, Address from, Micros now) {
  const TimedZone zone(Zone::kCombining);
  LayerExchange& exchange = *call->exchange;
  add_and_sample_partials(context_, *exchange.batch, partials_);
  if (std::optional<TickReport>& report = reply_.report) {
    const bool is_timed = call->tries == 1 && from != context_.transport.self();
    lockstep_.on_report(exchange, *report,
                        is_timed ? std::optional(now - call->sent_at - report->held_us) : std::nullopt);
    if (holders_.is_wide()) {
      // Servers know only the spokesman, who names the stewards.
      report->names_steward = false;
      if (is_timed) context_.delays.add_sample(from, call->sent_at);
    }
    steward_.on_report(from, exchange.layer, *report);
  }
  close(call);
  if (in_step_ && exchange.calls_open == 0) lockstep_.combined(exchange, now);
}

void Dispatcher::on_link_down(Address peer) {
  lockstep_.on_link_down(peer);
  for (const auto& [address, server] : holders_.servers) {
    if (peer != (server.via ? server.via : address)) continue;
    for (Call& call : calls_) call.may_be_lost |= call.server == address;
    shun(address, context_.clock.now());
  }
}

// Large experts are waited for long, but only while the call may be with the best holder that there is.
Micros Dispatcher::repeat_at(const Call& call) {
  if (!call.server) return kNever;
  const auto after = [&](Micros wait) { return call.sent_at + waits::after_losses(wait, call.tries - 1); };
  if (!context_.tuning.large_experts || call.may_be_lost) return after(waits::kLeastUntilLost);
  const Server& server = holders_.servers[call.server];
  if (!server.silent || !has_other_hope(call)) return after(lost_call_us_);
  return std::max(server.silent_since, call.sent_at) + waits::kLeastUntilLost;
}

Micros Dispatcher::poll(Micros now) {
  steward_.poll(now);
  Micros next = in_step_ ? lockstep_.poll(now) : kNever;
  if (calls_.empty()) return next;
  // Nothing is dealt while all wait for a silent holder, and a laggard may have to stand in for it.
  if (is_stalled()) holders_.follow_delays(now);
  const auto is_lost = [&](const Call& call) {
    if (now < repeat_at(call)) return false;
    MOEHUB_PROBE("engine.expert_call_lost");
    return true;
  };
  deal_again_if(is_lost, now);
  next = std::min(next, watch_servers(now));
  for (const Call& call : calls_) next = std::min(next, repeat_at(call));
  return next;
}

void Dispatcher::drop_buffers() {
  spare_calls_.clear();
  for (Call& call : calls_) call.visits.shrink_to_fit();
  visits_ = std::vector<ExpertChoice>();
  message_ = {};
}

// Moves its calls to holders that are not silent too.
void Dispatcher::shun(Address address, Micros now) {
  holders_.shun(address, now);
  const auto can_move = [&](const Call& call) {
    if (call.server != address || !has_other_hope(call)) return false;
    MOEHUB_PROBE("engine.expert_call_hedged");
    budget_.spend();
    return true;
  };
  deal_again_if(can_move, now);
}

void Dispatcher::on_news_of_silence(Address address) {
  const auto found = holders_.servers.find(address);
  if (found == holders_.servers.end() || found->second.silent) return;
  Server& server = found->second;
  server.others_know = true;
  if (!server.silence.was_asked()) send_via(context_.transport, server.via, address, ExpertCall{});
  server.silence.note_asked(context_.clock.now());
}

void Dispatcher::give_up_on(Address address, Micros now) {
  const auto call = std::ranges::find(calls_, address, &Call::server);
  const bool is_news = in_step_ && call != calls_.end() && !holders_.servers[address].others_know;
  const PartId span = is_news ? context_.layout.span_of(call->exchange->layer) : 0;
  shun(address, now);
  if (is_news) lockstep_.tell_of_silence(span, address, now);
}

// In step a healthy server may hold a call for long, so it is asked. Otherwise the call is question enough.
Micros Dispatcher::watch_servers(Micros now) {
  Micros total_limit = 0;
  for (const auto& [address, server] : holders_.servers) total_limit += server.usual_silence.limit();
  // A server that is always slow must not pass for normal, so it is also judged by the others.
  const Micros most_limit = 2 * total_limit / std::max<Micros>(holders_.servers.size(), 1);
  const Micros patience = lockstep_.patience();
  Micros next = kNever;
  for (auto& [address, server] : holders_.servers) {
    if (server.silent || (server.calls == 0 && !server.silence.was_asked())) continue;
    const auto ask = [&, to = address, &asked = server] {
      asked.others_know = false;
      send_via(context_.transport, asked.via, to, ExpertCall{});
    };
    const Micros due =
        in_step_
            ? server.silence.watch(patience, budget_.stretch(patience), now, ask)
            : server.silence.reaches(budget_.stretch(std::min(server.usual_silence.limit(), most_limit)));
    if (now >= due) give_up_on(address, now);
    next = std::min(next, due);
  }
  return next;
}

}  // namespace moehub
