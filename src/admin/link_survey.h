#pragma once

#include <optional>
#include <vector>

#include "admin/soundings.h"

namespace moehub {

// Rounds of soundings to all peers at once: small ones for the round trip, then heavy ones for the rate.
class LinkSurvey {
 public:
  static constexpr Micros kLength = 2 * kSecond;

  LinkSurvey(Transport& transport, std::vector<Address> peers, Micros now)
      : transport_(transport), peers_(std::move(peers)), began_(now) {}

  void on_echo(Micros sent_at, Micros now);
  // kNever once it is over.
  Micros poll(Micros now);
  std::optional<LinkRates> rates() const;

 private:
  Transport& transport_;
  std::vector<Address> peers_;
  Micros began_;
  Micros round_began_ = 0;
  bool round_is_heavy_ = false;
  size_t echoes_due_ = 0;
  std::vector<Micros> round_trips_;
  std::vector<Micros> heavy_rounds_;
};

}  // namespace moehub
