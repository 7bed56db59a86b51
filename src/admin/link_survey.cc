#include "admin/link_survey.h"

#include <algorithm>

#include "base/quantile.h"
#include "protocol/ballast.h"
#include "protocol/delays.h"

namespace moehub {
namespace {

// With a pause after the small rounds, since the peers do not begin at quite the same time.
constexpr Micros kSmallRoundsUntil = LinkSurvey::kLength / 2;
constexpr Micros kHeavyRoundsFrom = LinkSurvey::kLength * 3 / 4;
constexpr Micros kRoundInterval = 2 * kMillisecond;
constexpr size_t kHeavyRoundBytes = 4 << 20;

}  // namespace

void LinkSurvey::on_echo(Micros sent_at, Micros now) {
  if (sent_at != round_began_ || echoes_due_ == 0) return;
  --echoes_due_;
  if (!round_is_heavy_) round_trips_.push_back(now - sent_at);
  if (round_is_heavy_ && echoes_due_ == 0) heavy_rounds_.push_back(now - sent_at);
}

Micros LinkSurvey::poll(Micros now) {
  // A slow link gets longer for its first heavy round.
  const Micros end = began_ + (heavy_rounds_.empty() ? 2 * kLength : kLength);
  if (now >= end || peers_.empty()) return kNever;
  if (echoes_due_ > 0) return end;
  if (now < round_began_ + kRoundInterval) return round_began_ + kRoundInterval;
  round_is_heavy_ = now >= began_ + kSmallRoundsUntil;
  if (round_is_heavy_ && now < began_ + kHeavyRoundsFrom) return began_ + kHeavyRoundsFrom;
  round_began_ = now;
  echoes_due_ = peers_.size();
  for (const Address peer : peers_) {
    if (round_is_heavy_) transport_.send(peer, Ballast{Bytes(kHeavyRoundBytes / peers_.size())});
    transport_.send(peer, Sounding{now});
  }
  return end;
}

std::optional<LinkRates> LinkSurvey::rates() const {
  if (round_trips_.empty() || heavy_rounds_.empty()) return {};
  const Micros median = quantile(round_trips_, 0.5);
  const Micros heavy = quantile(heavy_rounds_, 0.5);
  return LinkRates{median, quantile(round_trips_, 0.9) - median,
                   static_cast<uint32_t>(8 * kHeavyRoundBytes / std::max(heavy - median, heavy / 2 + 1))};
}

}  // namespace moehub
