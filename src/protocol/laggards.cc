#include "protocol/laggards.h"

#include <set>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kWatchRenewal = 500 * kMillisecond;

}  // namespace

void Laggards::set_holders(const std::vector<std::vector<Address>>& holders) {
  std::set<Address> all;
  for (const std::vector<Address>& of_part : holders) all.insert(of_part.begin(), of_part.end());
  peers_.assign(all.begin(), all.end());
  std::vector<std::vector<Verdict>> parts(holders.size());
  for (size_t part = 0; part < holders.size(); ++part) {
    for (const Address holder : holders[part]) {
      const uint32_t peer = std::ranges::lower_bound(peers_, holder) - peers_.begin();
      parts[part].push_back({holder, peer, lags(part, holder)});
    }
  }
  parts_ = std::move(parts);
  watch_again_at_ = 0;
  judge_all();
}

void Laggards::watch(Micros now) {
  if (now < watch_again_at_) return;
  watch_again_at_ = now + kWatchRenewal;
  for (const Address peer : peers_) delays_.watch(peer, now);
}

bool Laggards::judge(Micros unfelt_us) {
  unfelt_us_ = unfelt_us;
  return judged_version_ != delays_.version() && judge_all();
}

bool Laggards::lags(size_t part, Address holder) const {
  return part < parts_.size() &&
         std::ranges::any_of(parts_[part], [&](const Verdict& it) { return it.lags && it.holder == holder; });
}

Micros Laggards::quickest(const std::vector<Verdict>& holders, Measure measure) const {
  Micros least = kNever;
  for (const Verdict& it : holders) {
    if (readings_[it.peer].is_known) least = std::min(least, (readings_[it.peer].*measure)());
  }
  return least;
}

// The latest samples can keep a holder from being called a laggard, but only steady ones can clear it.
bool Laggards::judge_all() {
  judged_version_ = delays_.version();
  readings_.clear();
  for (const Address peer : peers_) {
    Reading& reading = readings_.emplace_back(delays_.read(peer));
    // When all links slow down, one's echoes come first, and the others must not seem quick until theirs do.
    reading.lately = std::max(reading.lately, delays_.awaited_for(peer));
  }
  // Nobody is held to less, or a holder on this very machine would get all the work.
  const Micros usual = delays_.usual(peers_, &Reading::as_a_rule).value_or(0);
  const Micros usual_at_worst = delays_.usual(peers_, &Reading::at_worst).value_or(0);
  bool changed = false;
  for (std::vector<Verdict>& holders : parts_) {
    const Micros lasting = std::max(usual, quickest(holders, &Reading::lasting));
    const Micros at_worst = std::max(usual_at_worst, quickest(holders, &Reading::at_worst));
    for (Verdict& verdict : holders) {
      const Reading& reading = readings_[verdict.peer];
      if (!reading.is_known) continue;
      const bool lags = verdict.lags ? is_far_slower(reading.steady, lasting, true, unfelt_us_)
                                     : is_far_slower(reading.at_best(), at_worst, false, unfelt_us_);
      if (std::exchange(verdict.lags, lags) == lags) continue;
      if (lags) MOEHUB_PROBE("delays.holder_lags");
      changed = true;
    }
  }
  return changed;
}

}  // namespace moehub
