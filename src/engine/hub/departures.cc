#include "engine/hub/departures.h"

#include <algorithm>

#include "base/check.h"
#include "engine/tuning/passes.h"

namespace moehub {

Departures::Departures(const EngineContext& context, Send send) : send_(std::move(send)) {
  const Tuning& tuning = context.tuning;
  // One for each span and one on the wire, from all hubs together.
  batches_per_route_ = (context.layout.spans.size() + context.hubs) / context.hubs;
  if (tuning.remote_experts) batches_per_route_ = kRemoteDecodingPasses;
  // The runners put equal groups together from a batch of each hub.
  if (tuning.gathers) batches_per_route_ = context.layout.spans.size();
  // In a single stage the runner gathers them, and may still get them into the present round.
  few_streams_wait_ = !tuning.gathers || batches_per_route_ > 1;
  if (!tuning.heavy && !tuning.remote_experts) light_batches_ = std::max(1U, kLightBatches / context.hubs);
  // One more than the hub's own runner takes would wait there for a whole pass, again and again.
  if (tuning.runs_at_hubs && !tuning.heavy) most_batches_ = kRemoteDecodingPasses;
  most_streams_ = tuning.heavy || tuning.remote_experts ? kMostHeavyRows : kFullBatch;
  // A batch stays together while it has permits, and the runner should be free to group its streams.
  if (tuning.gathers && runners_draw(context.layout)) most_streams_ = 1;
}

void Departures::add(const HubStream& stream) {
  if (!last_used_ || last_used_->first != stream.route)
    last_used_ = &*platforms_.try_emplace(stream.route).first;
  Platform& platform = last_used_->second;
  platform.last_left_at.push_back(stream.sent_at);
  platform.waiting.push_back(Ticket::of(stream));
}

void Departures::note_sent(const Route& route, uint32_t streams) {
  Platform& platform = platforms_[route];
  platform.away += streams;
  platform.batches_away += streams > 0;
}

void Departures::note_back(const Route& route, uint32_t streams) {
  Platform& platform = platforms_.at(route);
  MOEHUB_CHECK(platform.away >= streams && platform.batches_away > 0);
  platform.away -= streams;
  --platform.batches_away;
}

std::vector<Ticket> Departures::take_all() {
  std::vector<Ticket> all;
  for (auto& [route, platform] : platforms_) {
    all.insert(all.end(), platform.waiting.begin(), platform.waiting.end());
    platform.waiting.clear();
    platform.last_left_at.clear();
  }
  return all;
}

size_t Departures::next_batch(const Platform& platform, size_t all_streams) const {
  const size_t waiting = platform.waiting.size();
  if (waiting == 0 || platform.batches_away >= most_batches_) return 0;
  const size_t share = (2 * light_batches_ * platform.streams() + all_streams) / (2 * all_streams);
  const size_t usual =
      std::clamp<size_t>(platform.streams() / std::max<size_t>(batches_per_route_, share), 1, most_streams_);
  if (2 * waiting < usual && few_streams_wait_) return 0;
  return waiting /
         std::clamp<size_t>((waiting + usual / 2) / usual, 1, most_batches_ - platform.batches_away);
}

Micros Departures::poll(Micros period, size_t streams_in_laps, Micros now) {
  Micros next = kNever;
  size_t all_streams = 0;
  for (const auto& [route, platform] : platforms_) all_streams += platform.streams();
  for (;;) {
    std::pair<const Route, Platform>* oldest = nullptr;
    for (auto& entry : platforms_) {
      if (next_batch(entry.second, all_streams) > 0 &&
          (!oldest || entry.second.last_left_at.front() < oldest->second.last_left_at.front()))
        oldest = &entry;
    }
    if (oldest && period > 0 && now < next_turn_) next = next_turn_;
    if (!oldest || next != kNever) break;
    Platform& platform = oldest->second;
    const auto count = static_cast<Micros>(next_batch(platform, all_streams));
    // Turns that went unused are made up for, but only the latest.
    next_turn_ = std::clamp(next_turn_, now - period / 4, now) +
                 period * count / static_cast<Micros>(all_streams + streams_in_laps);
    leaving_.assign(platform.waiting.begin(), platform.waiting.begin() + count);
    platform.waiting.erase(platform.waiting.begin(), platform.waiting.begin() + count);
    platform.last_left_at.erase(platform.last_left_at.begin(), platform.last_left_at.begin() + count);
    send_(oldest->first, leaving_);
  }
  last_used_ = nullptr;
  std::erase_if(platforms_,
                [](const auto& entry) { return entry.second.waiting.empty() && entry.second.away == 0; });
  return next;
}

}  // namespace moehub
