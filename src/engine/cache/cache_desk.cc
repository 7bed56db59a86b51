#include "engine/cache/cache_desk.h"

namespace moehub {

CacheDesk::CacheDesk(const EngineContext& context, Holdings& holdings, AddLoad add_load)
    : context_(context),
      add_load_(std::move(add_load)),
      checkpoints_(context),
      table_(context, holdings, checkpoints_),
      mirror_(context, table_) {}

void CacheDesk::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  const auto now = [this] { return context_.clock.now(); };
  if (envelope.read(mirror_rows_)) return mirror_.on_rows(from, mirror_rows_, now());
  envelope.handle<MirrorLength>([&](const MirrorLength& answer) { mirror_.on_length(from, answer, now()); });
  envelope.handle<Locate>([&](const Locate& question) {
    Located answer = table_.locate(question, now());
    add_load_(answer);
    context_.transport.send(from, answer);
  });
  envelope.handle<Reserve>([&](const Reserve& request) {
    context_.transport.send(
        from, Reserved{request.name.stream, request.attempt, request.span, table_.reserve(request, now())});
  });
  envelope.handle<HoldPrefixes>([&](const HoldPrefixes& request) {
    context_.transport.send(from, table_.hold_prefixes(request, now()));
  });
  envelope.handle<Unreserve>([&](const Unreserve& order) { table_.unreserve(order); });
  envelope.handle<RenewCaches>([&](const RenewCaches& renewal) {
    for (const CacheName& name : renewal.names) table_.renew(name, now());
  });
  envelope.handle<Release>([&](const Release& release) { table_.release(release, now()); });
}

bool CacheDesk::take_kept_rows(StreamCache& cache, uint32_t position, const std::optional<Outline>& outline,
                               Micros now) {
  if (outline) {
    table_.take_prefix(cache, {*outline, position}, now);
    table_.keep_prefix(cache, {*outline, position}, now);
  }
  return cache.can_step(position) ||
         !std::ranges::binary_search(checkpoints_.positions(cache.name(), cache.span(), now), position);
}

void CacheDesk::keep_rows(const CachePtr& cache, const StepBatch& batch, const Step& step, uint32_t from,
                          ByteView rows, Micros now) {
  const uint32_t end = from + rows.size() / cache->rows().row_bytes(true);
  mirror_.add(cache, step.stamp, batch.route[batch.span], {from, end, true}, rows, now);
  checkpoints_.note_step(*cache, end - from, batch.is_inside_prompt, now);
}

Micros CacheDesk::poll(Micros now) {
  return std::min({checkpoints_.poll(), table_.sweep(now), mirror_.poll(now)});
}

}  // namespace moehub
