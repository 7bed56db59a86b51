#include "engine/runner/aide.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/tuning/rounds.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

// But for the windows, which cost little to send.
uint32_t rows_at_hand(const StreamCache& cache) {
  return std::max(cache.rows().length(), cache.rows().lease().blocks_in_memory() * kBlockRows);
}

}  // namespace

void Aide::on_ask(Address lead, const AskForAid& ask, Micros now) {
  const Step& step = ask.step;
  const auto refuse = [&] { context_.transport.send(lead, AidOffer{step.name()}); };
  const bool has_other_seat = seat_ && (seat_->lead != lead || seat_->cache->name() != step.name());
  if (has_other_seat && (!ask.insists || ask.seat >= seat_->number || put_off_)) return refuse();
  if (has_other_seat && seat_->told == Aid::kReady) {
    put_off_ = {lead, ask};
    return;
  }
  const auto mirror = std::ranges::find(ask.hop.mirrors, context_.transport.self());
  const Rank rank = mirror == ask.hop.mirrors.begin() ? Rank::kMirror : Rank::kSpare;
  const CachePtr cache = caches_.open(step, 0, rank);
  if (!cache || step.stamp < cache->newest()) return refuse();
  if (mirror == ask.hop.mirrors.end() &&
      uint64_t{rows_at_hand(*cache)} + ask.most_rows_to_send < step.position) {
    context_.transport.send(context_.transport.self(), Release{step.name(), step.stamp});
    return refuse();
  }
  if (has_other_seat) {
    MOEHUB_PROBE("engine.aide_changed_crews");
    resign();
  }
  cache->note_use(step.stamp, now);
  seat_ = {lead, cache, step.stamp, ask.seat, mirror != ask.hop.mirrors.end(), now, step.position};
  if (cache->is_busy() || cache->rows().length() >= step.position) return;
  cache->begin_step();
  caches_.take_kept_rows(*cache, step.position, step.outline, now);
  cache->end_step();
  if (const uint32_t length = cache->rows().length(); length < step.position)
    context_.transport.send(lead,
                            MirrorLength{step.name(), 0, step.stamp, rank == Rank::kSpare, false, length});
}

// A copy whose catch-up was cut short may have the length, but not the windows.
bool Aide::can_begin_at(uint32_t position) const {
  const StreamCache& cache = *seat_->cache;
  return !slice && !cache.is_retired() && !cache.is_busy() && cache.rows().length() == position &&
         cache.can_step(position);
}

void Aide::on_plan(Address lead, SlicePlan plan) {
  uint64_t rows = 0;
  for (const SlicePart& part : plan.parts) rows += part.rows > 0 ? part.rows : UINT32_MAX;
  const auto own = std::ranges::find(plan.parts, context_.transport.self(), &SlicePart::runner);
  const bool is_well_formed = rows <= ring_slack(context_.config) && own != plan.parts.end() &&
                              plan.hidden.size() == own->rows * hidden_bytes(context_.config);
  if (!is_well_formed || !seat_ || seat_->lead != lead || seat_->cache->name() != plan.name ||
      !can_begin_at(plan.position) || !seat_->cache->rows().can_reach(plan.position + rows))
    return context_.transport.send(lead, SliceGivenUp{plan.slice});
  seat_->position.reset();
  seat_->told = Aid::kNotYet;
  seat_->cache->begin_step();
  slice.emplace(context_, std::move(plan), seat_->cache);
  for (const auto& [from, early] : std::exchange(early_rows_, {})) {
    if (early.slice == slice->id()) slice->on_rows(from, early);
  }
}

void Aide::on_early_rows(Address from, const SliceRows& rows) {
  if (!seat_) return;
  if (early_rows_.size() == 2 * kLargestCrew) early_rows_.pop_front();
  early_rows_.emplace_back(from, rows);
}

void Aide::end_slice(Micros now) {
  const CachePtr cache = slice->cache();
  slice->give_back(true);
  slice.reset();
  if (seat_) seat_->asked_at = now;
  queue_.end_step(cache, now);
}

void Aide::on_dismissal(Address lead, const CacheName& name) {
  if (put_off_ && put_off_->first == lead) put_off_.reset();
  if (seat_ && seat_->lead == lead && seat_->cache->name() == name) leave();
}

void Aide::on_link_down(Address peer) {
  if (seat_ && seat_->lead == peer) leave();
}

void Aide::resign() {
  context_.transport.send(seat_->lead, AidOffer{seat_->cache->name()});
  leave();
}

// No hub knows of a copy that is not on the route. A slice that is under way keeps its pages.
void Aide::leave() {
  if (!seat_->is_mirror)
    context_.transport.send(context_.transport.self(), Release{seat_->cache->name(), seat_->stamp});
  seat_.reset();
  early_rows_.clear();
}

Micros Aide::poll(Aid at_best, Micros now) {
  if (put_off_ && !(seat_ && seat_->told == Aid::kReady)) {
    const auto [lead, ask] = *std::exchange(put_off_, {});
    on_ask(lead, ask, now);
  }
  if (!seat_) return kNever;
  const Micros lapses_at = slice ? kNever : seat_->asked_at + waits::kSeatLife;
  if (at_best == Aid::kRefused || seat_->cache->is_retired() || now >= lapses_at) {
    resign();
    return now;
  }
  if (const std::optional<uint32_t> position = seat_->position) {
    const Aid aid = can_begin_at(*position) ? at_best : Aid::kNotYet;
    if (std::exchange(seat_->told, aid) != aid)
      context_.transport.send(seat_->lead, AidOffer{seat_->cache->name(), *position, aid});
  }
  return lapses_at;
}

}  // namespace moehub
