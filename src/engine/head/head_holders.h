#pragma once

#include <map>
#include <span>
#include <vector>

#include "engine/hub/route_table.h"
#include "engine/peers/usual_time.h"
#include "protocol/head.h"

namespace moehub {

// What a hub knows of the head's holders, and which of them it asks for which ids.
class HeadHolders {
 public:
  struct Slice {
    PartId span = 0;
    IdRange ids;
    Address holder;
  };

  HeadHolders(const EngineContext& context, const RouteTable& routes) : context_(context), routes_(routes) {}

  // The whole vocabulary, by rising ids, or nothing if some have no holder. Probes the doubted ones.
  std::vector<Slice> deal(Micros now);
  // Who should take it over. That is its own holder if there is no other, and nobody if that has gone too.
  Address replacement(const Slice& slice, Micros now);
  bool has_gone(const Slice& slice) const { return routes_.is_gone(slice.holder, slice.span); }

  void on_reply(Address holder, const HeadReply& reply);
  // It is passed over until it answers again.
  void doubt(Address holder) { holders_[holder].is_doubted = true; }

 private:
  struct Holder {
    UsualTime logit_ps;
    bool is_doubted = false;
    Micros probe_at = 0;
    Micros stood_in_at = 0;
  };
  enum class Trust : uint8_t { kFit, kUnfit, kDoubted };

  Trust trust(Address holder, PartId span);
  std::vector<Address> holders_of(PartId span) const;
  std::vector<Address> best_holders_of(PartId span);
  // The usual speed is 1.
  std::vector<double> speeds_of(std::span<const Address> holders);

  EngineContext context_;
  const RouteTable& routes_;
  std::map<Address, Holder> holders_;
};

}  // namespace moehub
