#include "engine/cache/cache_desk.h"

#include "base/probe.h"
#include "protocol/row_search.h"

namespace moehub {

CacheDesk::CacheDesk(const EngineContext& context, Holdings& holdings, AddLoad add_load)
    : context_(context),
      holdings_(holdings),
      add_load_(std::move(add_load)),
      store_(context.config, context.layout),
      claims_(context),
      disk_(context, store_, claims_),
      checkpoints_(context.config, disk_),
      table_(context, holdings, store_, claims_, disk_, checkpoints_),
      mirror_(context, table_),
      usher_(context.clock, context.transport) {}

void CacheDesk::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  const auto now = [this] { return context_.clock.now(); };
  if (envelope.read(mirror_rows_)) return mirror_.on_rows(from, mirror_rows_, now());
  envelope.handle<MirrorLength>([&](const MirrorLength& answer) { mirror_.on_length(from, answer, now()); });
  envelope.handle<Locate>([&](const Locate& question) {
    if (disk_.is_reading_labels(now())) return;  // the hub asks again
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
  envelope.handle<OfferRows>([&](const OfferRows& request) {
    RowsOffered answer{.question = request.question, .coming_blocks = usher_.blocks_in_line(request.names)};
    for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
      if (SpanOffer offer = table_.offer_to_requests(span, request.names, now()); !offer.anywhere.empty())
        answer.offers.push_back(std::move(offer));
    }
    context_.transport.send(from, answer);
  });
  envelope.handle<Unreserve>([&](const Unreserve& order) { table_.unreserve(order); });
  envelope.handle<RenewCaches>([&](const RenewCaches& renewal) {
    for (const CacheName& name : renewal.names) table_.renew(name, now());
  });
  envelope.handle<Release>([&](const Release& release) { table_.release(release, now()); });
  claims_.on_message(envelope);
  usher_.on_message(envelope);
}

CachePtr CacheDesk::open(const Step& step, PartId span, Rank rank) {
  const uint32_t end = step.position + step.count;
  CachePtr cache = table_.open({step.name(), span, step.capacity, end, step.stamp, step.outline, rank});
  return cache && cache->rows().can_reach(end) ? cache : nullptr;
}

// Only an attempt's first step, which has an outline, starts from kept blocks.
bool CacheDesk::take_kept_rows(StreamCache& cache, uint32_t position, const std::optional<Outline>& outline,
                               Micros now) {
  if (!outline || cache.can_step(position) || position % kBlockRows != 0) return true;
  const uint32_t count = position / kBlockRows;
  if (!cache.lease().can_start_after(count, false))
    return !disk_.can_be_read(now) || !cache.lease().can_start_after(count, true);
  MOEHUB_PROBE("engine.prefix_reused");
  cache.take_blocks(count);
  return true;
}

void CacheDesk::restore(const CachePtr& cache, uint32_t position, std::function<void()> then) {
  const uint32_t count = position / kBlockRows;
  std::vector<Pin> halves;
  for (Block* block : cache->lease().blocks().first(count)) {
    halves.emplace_back(block->halves[kFullLayers]);
    if (block->number >= cache->rows().shape().first_window_block(count))
      halves.emplace_back(block->halves[kWindowLayers]);
  }
  // So that it never has two windows in its room.
  cache->take_blocks(0);
  disk_.load(std::move(halves), [cache, count, then = std::move(then)] {
    if (cache->lease().can_start_after(count, false)) cache->take_blocks(count);
    then();
  });
}

void CacheDesk::keep_rows(const CachePtr& cache, const StepBatch& batch, const Step& step, uint32_t from,
                          SealedRows rows, Micros now) {
  const uint32_t end = from + rows.bytes.size() / cache->rows().shape().row_bytes(true);
  mirror_.add(cache, step, batch.route[batch.span], {from, end, true}, rows, now);
  checkpoints_.note_step(*cache, end - from, batch.is_inside_prompt || end < step.position + step.count, now);
}

// They complete no block, so the disk has nothing to do.
void CacheDesk::confirm_rows(const CachePtr& cache, const Hop& hop, const Step& step,
                             std::span<const Token> tokens, Micros now) {
  const RowBlock block{cache->rows().length(), step.position, true};
  if (!cache->confirm(tokens, step.position)) return;
  MOEHUB_PROBE("guess.rows_confirmed");
  if (!hop.mirrors.front()) return;
  confirmed_rows_.clear();
  mirror_.add(cache, step, hop, block, cache->rows().export_block(block, confirmed_rows_), now);
}

Micros CacheDesk::poll(Micros now) {
  claims_.poll(now);
  // The disk comes last, since the others give it work.
  const Micros next = std::min({table_.poll(now), mirror_.poll(now), usher_.poll(now), disk_.poll(now)});
  holdings_.checkpoint_bytes = disk_.bytes();
  return std::min(next, claims_.next_due());
}

}  // namespace moehub
