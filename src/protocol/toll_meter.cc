#include "protocol/toll_meter.h"

#include <algorithm>
#include <span>
#include <vector>

#include "base/quantile.h"
#include "protocol/steady_delay.h"

namespace moehub {
namespace {

// Messages that are handled this close together came in one write.
constexpr Micros kOneWrite = 50;
// The sums cover this many writes, or this long if that is fewer.
constexpr double kWritesRemembered = 2048;
constexpr double kTimeRemembered = 4 * kSecond;
// So that an outage, however long, is no verdict on the links.
constexpr double kSpikesForgiven = 3;
constexpr Micros kLongestSpike = 250 * kMillisecond;
// A layer waits for a call and a reply on each link, but in a wide group most links have neither.
constexpr size_t kWritesOfALink = 2;
constexpr size_t kMostWritesAwaited = 32;
constexpr Micros kLinkMemory = kSecond;
constexpr Micros kReadingLife = 50 * kMillisecond;

}  // namespace

void TollMeter::add(Address peer, Micros round_trip_us, size_t bytes, Micros now) {
  bytes_ += bytes;
  Link& link = links_[peer];
  if (now < link.times.back() + kOneWrite) return;
  fade(now);
  ++writes_;
  for (auto* values : {&link.samples, &link.times}) std::shift_left(values->begin(), values->end(), 1);
  link.samples.back() = round_trip_us;
  link.times.back() = now;
  if (link.times.front() == 0) return;

  const std::span<const Micros> samples = link.samples;
  const Micros usual =
      std::max(std::ranges::min(samples.first(kNeighbours)), std::ranges::min(samples.last(kNeighbours)));
  const Micros spike = samples[kNeighbours] - usual;
  const Micros ended_at = link.times[kNeighbours];
  // Waits that overlap cost a layer only once.
  if (spike < kLeastFeltDelay || std::abs(ended_at - stalled_until_) < spike / 2) return;
  stalled_until_ = ended_at;
  ++spikes_;
  spikes_us_ += std::min(spike, kLongestSpike);
}

void TollMeter::fade(Micros now) {
  const double lost =
      std::max(1 / kWritesRemembered, (now - std::exchange(faded_at_, now)) / kTimeRemembered);
  for (double* sum : {&writes_, &bytes_, &spikes_, &spikes_us_}) *sum *= std::max(0.0, 1 - lost);
}

Toll TollMeter::read(Micros now) {
  if (now < read_at_ + kReadingLife) return toll_;
  read_at_ = now;
  std::erase_if(links_, [&](const auto& it) { return it.second.times.back() + kLinkMemory < now; });
  std::vector<Micros> round_trips;
  for (const auto& [peer, link] : links_) {
    if (link.times.front() != 0) round_trips.push_back(std::ranges::min(link.samples));
  }
  if (round_trips.empty()) return toll_ = {};
  const double believed_us = spikes_ > kSpikesForgiven ? spikes_us_ * (1 - kSpikesForgiven / spikes_) : 0;
  const double awaited = std::min(kWritesOfALink * round_trips.size(), kMostWritesAwaited);
  return toll_ = {.round_trip_us = static_cast<uint32_t>(std::max<Micros>(quantile(round_trips, 0.5), 1)),
                  .stalls_us = static_cast<uint32_t>(awaited * believed_us / writes_),
                  .write_bytes = static_cast<uint32_t>(bytes_ / writes_)};
}

}  // namespace moehub
