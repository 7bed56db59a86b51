#include "engine/runner/crew.h"

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/probe.h"
#include "engine/tuning/rounds.h"

namespace moehub {

Crew::Crew(const EngineContext& context) : context_(context), next_slice_(context.first_serial()) {}

bool Crew::has_asked_about(const QueuedStep& piece) const {
  return is_asking_ && ask_.step.name() == piece.cache->name() && ask_.step.position == piece.position &&
         ask_.step.stamp == piece.step().stamp;
}

void Crew::ask(const QueuedStep& piece, std::vector<Address> runners, uint32_t wanted) {
  if (ask_.step.name() != piece.cache->name()) dismiss();
  is_asking_ = true;
  ask_.hop = piece.open->batch.route.front();
  ask_.step = piece.step();
  ask_.step.position = piece.position;
  ask_.step.count = piece.rows();
  ask_.step.outline = piece.cache->whole_outline();
  ask_.most_rows_to_send = kMostRowsSentForOne * (piece.rows() + piece.rows_of_prompt_after());

  // Mirrors need the rows anyway. The others go in a fixed order, so that they may have kept a prefix.
  const Address self = context_.transport.self();
  std::erase(runners, self);
  std::ranges::sort(runners, {}, [&](Address it) {
    return std::tuple(std::ranges::count(ask_.hop.mirrors, it) == 0, it < self, it);
  });
  candidates_.clear();
  for (const Seat& old : std::exchange(seats_, std::vector<Seat>(std::max(wanted, aides())))) {
    if (std::ranges::count(runners, old.aide) > 0) {
      candidates_.push_back({old.aide});
    } else if (old.aide) {
      context_.transport.send(old.aide, Dismissal{ask_.step.name()});
    }
  }
  for (const bool insists : {false, true}) {
    for (const Address runner : runners) candidates_.push_back({runner, insists});
  }
  fill_seats();
}

void Crew::seat(Candidate candidate, uint32_t number) {
  seats_[number] = {candidate.runner, Aid::kNotYet};
  ask_.seat = number;
  ask_.insists = candidate.insists;
  context_.transport.send(candidate.runner, ask_);
}

void Crew::fill_seats() {
  const auto has_no_seat = [&](Candidate it) { return !has(it.runner); };
  for (uint32_t number = 0; number < seats_.size(); ++number) {
    if (seats_[number].aide) continue;
    const auto candidate = std::ranges::find_if(candidates_, has_no_seat);
    if (candidate == candidates_.end()) return;
    seat(*candidate, number);
    candidates_.erase(candidate);
  }
}

void Crew::on_offer(Address from, const AidOffer& offer) {
  const auto seat = std::ranges::find(seats_, from, &Seat::aide);
  if (seat == seats_.end() || offer.name != ask_.step.name()) return;
  if (offer.aid == Aid::kRefused) {
    *seat = {};
    if (is_asking_) fill_seats();
  } else if (is_asking_ && offer.position == ask_.step.position) {
    seat->aid = offer.aid;
  }
}

void Crew::on_link_down(Address peer) { on_offer(peer, {ask_.step.name()}); }

void Crew::dismiss() {
  for (const Seat& seat : std::exchange(seats_, {})) {
    if (seat.aide) context_.transport.send(seat.aide, Dismissal{ask_.step.name()});
  }
  ask_ = {};
  is_asking_ = false;
}

SlicePlan Crew::deal(const QueuedStep& rows) {
  MOEHUB_CHECK(has_asked_about(rows) && rows.rows() > 0);
  MOEHUB_PROBE("engine.slice_shared");
  is_asking_ = false;
  SlicePlan plan{++next_slice_, rows.cache->name(), rows.position};
  for (Seat& seat : seats_) {
    if (seat.aid != Aid::kReady) continue;
    seat.aid = Aid::kNotYet;
    if (plan.parts.size() + 1 < rows.rows()) plan.parts.push_back({seat.aide});
  }
  plan.parts.push_back({context_.transport.self()});
  for (uint32_t index = 0; SlicePart & part : plan.parts)
    part.rows = (rows.rows() + plan.parts.size() - ++index) / plan.parts.size();
  ByteView rest = rows.hidden;
  for (const SlicePart& part : plan.parts) {
    const ByteView hidden = rest.first(part.rows * hidden_bytes(context_.config));
    rest = rest.subspan(hidden.size());
    plan.hidden.assign(hidden.begin(), hidden.end());
    if (!rest.empty()) context_.transport.send(part.runner, plan);
  }
  MOEHUB_CHECK(rest.empty());
  return plan;
}

}  // namespace moehub
