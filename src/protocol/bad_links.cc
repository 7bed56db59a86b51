#include "protocol/bad_links.h"

#include <vector>

#include <fmt/core.h>

#include "base/probe.h"
#include "base/quantile.h"

namespace moehub {
namespace {

// By then a change that all links share shows in every worker's figure.
constexpr Micros kTimeToConvict = 750 * kMillisecond;
constexpr Micros kLeastFeltToll = 500;
// For stalls only. Those on the way out show only while a worker has much to send.
constexpr Probation::Terms kTerms{.relapse = 10 * kSecond, .first = 8 * kSecond, .longest = 64 * kSecond};

}  // namespace

void BadLinks::judge(std::span<const Address> workers, Micros layer_us, Micros now) {
  std::vector<Micros> tolls;
  std::vector<uint32_t> stalls;
  std::vector<uint32_t> sizes;
  for (const Address worker : workers) {
    const Toll toll = delays_.toll_of(worker);
    if (toll.us() == 0) continue;
    tolls.push_back(toll.us());
    stalls.push_back(toll.stalls_us);
    sizes.push_back(toll.write_bytes);
  }
  // So at most about a quarter are left out, which costs about a fifth of a layer.
  usual_us_ = quantile(std::move(tolls), 0.75);
  // Stalls that all have differ more by chance than round trips do.
  const Micros unfelt_us =
      std::max(unfelt_delay(layer_us, 1), kLeastFeltToll) + quantile(std::move(stalls), 0.5) / 2;
  const double usual_bytes = std::max(quantile(std::move(sizes), 0.5), 1U);
  bool is_any_in_doubt = false;
  for (const Address worker : workers) {
    const Toll toll = delays_.toll_of(worker);
    // Large writes, as for a prompt, take longer on a sound link too.
    const double its_due = usual_us_ * std::max(1.0, toll.write_bytes / usual_bytes);
    const double allowance = (its_due / 4 + unfelt_us) / (has(worker) ? 2 : 1);
    const bool seems_bad = toll.us() > its_due + allowance;
    if (!seems_bad && !suspects_.contains(worker)) continue;
    Suspect& suspect = suspects_[worker];
    // A worker with few writes is slow to forget losses that all had, so a toll that is fading proves
    // nothing.
    if (suspect.since == kNever || toll.us() < suspect.first_toll_us * 4 / 5) {
      suspect.since = kNever;
      suspect.first_toll_us = toll.us();
    }
    if (seems_bad) {
      suspect.toll_us = toll.us();
      suspect.stalls = toll.stalls_us > (toll.us() - usual_us_) / 2;
    }
    follow(suspect, seems_bad, now);
    is_any_in_doubt |= seems_bad;
  }
  // Tolls come with echoes, and an idle group would be judged by its last ones for good.
  if (!is_any_in_doubt) return;
  for (const Address worker : workers) delays_.watch(worker, now);
}

std::string BadLinks::fault_of(Address worker) const {
  if (!has(worker)) return {};
  const Suspect& suspect = suspects_.at(worker);
  return fmt::format("its links {}, which adds {:.1f} ms to a layer, against {:.1f} ms for most workers",
                     suspect.stalls ? "lose or delay packets" : "have a long round trip",
                     suspect.toll_us / 1000.0, usual_us_ / 1000.0);
}

void BadLinks::follow(Suspect& suspect, bool seems_bad, Micros now) {
  suspect.since = seems_bad ? std::min(suspect.since, now) : kNever;
  if (!suspect.is_bad && now - suspect.since >= kTimeToConvict) {
    MOEHUB_PROBE("delays.bad_links_avoided");
    if (suspect.stalls) suspect.probation.begin(kTerms, now);
  } else if (suspect.is_bad && !seems_bad && suspect.probation.is_over(now)) {
    suspect.probation.note_return(now);
  } else {
    return;
  }
  suspect.is_bad = !suspect.is_bad;
}

}  // namespace moehub
