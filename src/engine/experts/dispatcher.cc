#include "engine/experts/dispatcher.h"

#include <tuple>

#include "base/probe.h"
#include "engine/tuning.h"

namespace moehub {

Dispatcher::Dispatcher(const EngineContext& context)
    : context_(context),
      patience_us_(Tuning(context.config).patience_us),
      least_silence_us_(Tuning(context.config).least_silence_us),
      shards_of_layer_(context.config.layers),
      holders_(context.layout.part_count()),
      random_(context.seed),
      next_call_(std::mt19937_64(context.seed)() >> 1) {
  for (PartId part = context.layout.spans.size(); part < context.layout.part_count(); ++part) {
    const Shard& shard = context.layout.shard(part);
    for (uint32_t i = 0; i < shard.layer_count; ++i) shards_of_layer_[shard.first_layer + i].push_back(part);
  }
}

void Dispatcher::dispatch(Batch& batch, uint32_t rows, uint32_t layer, uint32_t& calls_open) {
  const Micros now = context_.clock.now();
  for (const PartId part : shards_of_layer_[layer]) {
    const Shard& shard = context_.layout.shard(part);
    Call& call = spare_call();
    ExpertCall& message = call.message;
    for (uint32_t row = 0; row < rows; ++row) {
      const size_t choices_before = message.choices.size();
      for (const Choice& choice : batch.choices(row)) {
        if (choice.expert - shard.first_expert >= shard.expert_count) continue;
        message.choices.push_back({static_cast<uint32_t>(call.batch_rows.size()), choice});
      }
      if (message.choices.size() == choices_before) continue;
      const ByteView input = batch.expert_input(row);
      message.inputs.insert(message.inputs.end(), input.begin(), input.end());
      call.batch_rows.push_back(row);
    }
    if (call.batch_rows.empty()) continue;
    message.call = ++next_call_;
    message.shard = part;
    message.layer = layer;
    call.batch = &batch;
    call.calls_open = &calls_open;
    ++calls_open;
    budget_.earn();
    send(call, now);
  }
}

void Dispatcher::on_roster(const Roster& roster) {
  for (auto& holders : holders_) holders.clear();
  for (const auto parts : {&Holder::parts, &Holder::leaving}) {
    const auto staying = holders_;
    for (const Holder& holder : roster.holders) {
      for (const PartId part : holder.*parts) {
        if (part >= holders_.size() || context_.layout.is_span(part) || !staying[part].empty()) continue;
        holders_[part].push_back(Address::of(holder.node));
        servers_[Address::of(holder.node)].speed = std::max(holder.speed, 1U);
      }
    }
  }
  for (Call& call : calls_) {
    if (!call.batch) continue;
    const auto& holders = holders_[call.message.shard];
    if (std::ranges::find(holders, call.server) == holders.end()) send(call, context_.clock.now());
  }
}

void Dispatcher::on_reply(Address from, const ExpertReply& reply) {
  const auto server = servers_.find(from);
  if (server == servers_.end()) return;
  const Micros now = context_.clock.now();
  const auto call =
      std::ranges::find_if(calls_, [&](auto& it) { return it.batch && it.message.call == reply.call; });
  const size_t size = partial_bytes(context_.config);
  const bool answered = call != calls_.end() && reply.partials.size() == size * call->batch_rows.size();
  if (answered) {
    for (size_t i = 0; i < call->batch_rows.size(); ++i) {
      call->batch->add_partial(call->batch_rows[i], reply.partials.subspan(i * size, size));
    }
    if (call->server) --servers_[call->server].calls;
    --*call->calls_open;
    call->batch = nullptr;
  }

  Server& state = server->second;
  const Micros silence = state.silence.heard(now, state.calls > 0);
  // The longer it was away, the longer before we lean on it again.
  if (std::exchange(state.silent, false)) state.shunned_until = now + std::min(2 * silence, patience_us_);
  if (call != calls_.end() && !answered) {
    MOEHUB_PROBE("engine.expert_refused");
    shun(from, now);
  }
}

void Dispatcher::on_link_down(Address peer) {
  if (servers_.contains(peer)) shun(peer, context_.clock.now());
}

Micros Dispatcher::poll(Micros now) {
  Micros next = watch_servers(now);
  for (Call& call : calls_) {
    if (!call.batch || !call.server) continue;
    const auto lost_at = [&] { return call.sent_at + (patience_us_ << std::min(call.tries - 1, 3U)); };
    if (now >= lost_at()) {
      MOEHUB_PROBE("engine.expert_call_lost");
      send(call, now);
    }
    next = std::min(next, lost_at());
  }
  return next;
}

Dispatcher::Call& Dispatcher::spare_call() {
  const auto found = std::ranges::find(calls_, nullptr, &Call::batch);
  Call& call = found == calls_.end() ? calls_.emplace_back() : *found;
  call.message.choices.clear();
  call.message.inputs.clear();
  call.batch_rows.clear();
  call.server = {};
  call.tries = 0;
  return call;
}

Address Dispatcher::choose_server(PartId shard, Micros now) {
  Address best;
  std::tuple<bool, bool, uint64_t> best_rank;
  for (const Address address : holders_[shard]) {
    Server& server = servers_[address];
    if (server.silent && now >= server.shunned_until) {
      context_.transport.send(address, ExpertCall{});
      server.shunned_until = now + patience_us_;
    }
    // The random share spreads the many runners, which cannot see each other's calls.
    const uint64_t load = (uint64_t{server.calls} * 1024 + random_() % 1024) * 100 / server.speed;
    const std::tuple rank(server.silent, now < server.shunned_until, load);
    if (!best || rank < best_rank) std::tie(best, best_rank) = std::tie(address, rank);
  }
  return best;
}

void Dispatcher::send(Call& call, Micros now) {
  if (call.server) --servers_[call.server].calls;
  call.server = choose_server(call.message.shard, now);
  if (!call.server) return;
  Server& server = servers_[call.server];
  ++server.calls;
  server.silence.expect(now);
  call.sent_at = now;
  ++call.tries;
  context_.transport.send(call.server, call.message);
}

// Moves its calls to holders that are not silent too.
void Dispatcher::shun(Address address, Micros now) {
  servers_[address].silent = true;
  servers_[address].shunned_until = now + patience_us_;
  for (Call& call : calls_) {
    if (!call.batch || call.server != address) continue;
    if (std::ranges::all_of(holders_[call.message.shard], [&](Address it) { return servers_[it].silent; }))
      continue;
    MOEHUB_PROBE("engine.expert_call_hedged");
    budget_.spend();
    send(call, now);
  }
}

Micros Dispatcher::watch_servers(Micros now) {
  if (servers_.empty()) return kNever;
  Micros total_limit = 0;
  for (const auto& [address, server] : servers_) total_limit += server.silence.limit();
  // A server that is always slow must not pass for normal, so it is also judged by the others.
  const Micros most_limit = 2 * total_limit / static_cast<Micros>(servers_.size());
  const auto due = [&](const Server& server) {
    if (server.silent || server.calls == 0) return kNever;
    const Micros limit = std::max(least_silence_us_, std::min(server.silence.limit(), most_limit));
    return server.silence.reaches(budget_.stretch(limit));
  };
  for (const auto& [address, server] : servers_) {
    if (now >= due(server)) shun(address, now);
  }
  Micros next = kNever;
  for (const auto& [address, server] : servers_) next = std::min(next, due(server));
  return next;
}

}  // namespace moehub
