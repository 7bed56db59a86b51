#include "engine/head/head_holders.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/tuning/costs.h"
#include "engine/tuning/draws.h"
#include "engine/tuning/waits.h"

namespace moehub {

std::vector<HeadHolders::Slice> HeadHolders::deal(Micros now) {
  for (auto& [address, holder] : holders_) {
    if (!holder.is_doubted || now < holder.probe_at || !routes_.is_in_roster(address)) continue;
    holder.probe_at = now + waits::kUnsoundCheck;
    context_.transport.send(address, HeadCall{now});
  }
  std::vector<Slice> slices;
  for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
    const std::vector<Address> holders = best_holders_of(span);
    if (holders.empty()) return {};
    const IdRange ids = HeadShare::ids_of(context_.config, span, context_.layout.spans.size());
    std::vector<double> ends = speeds_of(holders);
    std::partial_sum(ends.begin(), ends.end(), ends.begin());
    for (size_t index = 0; index < holders.size(); ++index) {
      const IdRange some =
          ids.part(index == 0 ? 0 : ends[index - 1] / ends.back(), ends[index] / ends.back());
      if (some.count > 0) slices.push_back({span, some, holders[index]});
    }
  }
  return slices;
}

std::vector<Address> HeadHolders::best_holders_of(PartId span) {
  std::vector<Address> holders = holders_of(span);
  Trust best = Trust::kDoubted;
  for (const Address holder : holders) best = std::min(best, trust(holder, span));
  std::erase_if(holders, [&](Address holder) { return trust(holder, span) != best; });
  holders.resize(
      std::min(std::max<size_t>(kMostHeadSlices / context_.layout.spans.size(), 1), holders.size()));
  return holders;
}

std::vector<double> HeadHolders::speeds_of(std::span<const Address> holders) {
  std::vector<double> paces;
  for (const Address holder : holders) {
    if (const double pace = holders_[holder].logit_ps.mean(); pace > 0) paces.push_back(pace);
  }
  std::ranges::sort(paces);
  std::vector<double> speeds;
  for (const Address holder : holders) {
    const double pace = holders_[holder].logit_ps.mean();
    const double speed = pace > 0 ? paces[(paces.size() - 1) / 2] / pace : 1;
    const double steps = std::trunc(std::log(speed) / std::log(kHeadSpeedStep));
    speeds.push_back(std::pow(kHeadSpeedStep, std::clamp(steps, -kMostHeadSpeedSteps, kMostHeadSpeedSteps)));
  }
  return speeds;
}

Address HeadHolders::replacement(const Slice& slice, Micros now) {
  const std::vector<Address> holders = holders_of(slice.span);
  if (holders.empty()) return {};
  // Equals take turns, so doubted ones are all tried, and each hub begins with another.
  const Address chosen = std::ranges::min(holders, {}, [&](Address holder) {
    return std::tuple(holder == slice.holder, trust(holder, slice.span), holders_[holder].stood_in_at,
                      random_at(context_.seed, holder.node()));
  });
  holders_[chosen].stood_in_at = now;
  return chosen;
}

void HeadHolders::on_reply(Address holder, const HeadReply& reply) {
  holders_[holder].is_doubted = false;
  if (reply.logit_ps > 0) holders_[holder].logit_ps.add_at_most(kMostBelievedRise, reply.logit_ps);
}

HeadHolders::Trust HeadHolders::trust(Address holder, PartId span) {
  if (holders_[holder].is_doubted) return Trust::kDoubted;
  return routes_.is_fit(holder, span) ? Trust::kFit : Trust::kUnfit;
}

std::vector<Address> HeadHolders::holders_of(PartId span) const {
  std::vector<Address> holders = routes_.runners();
  std::erase_if(holders, [&](Address runner) { return routes_.is_gone(runner, span); });
  std::ranges::sort(holders);
  return holders;
}

}  // namespace moehub
