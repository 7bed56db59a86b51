#include "net/identity.h"

#include <fmt/core.h>

#include "protocol/supply.h"

namespace moehub {
namespace {

bool is_hub(Address address) { return address.lane() >= kFirstHubLane && address.lane() < kFirstApiLane; }

// A spare may work in any group, and a gateway has no layout.
bool may_compute_together(const Hello& hello, const Identity& self) {
  const Identity& peer = hello.identity;
  if (self.layout.empty() || peer.layout.empty() || (self.group && peer.group && peer.group != self.group))
    return false;
  const bool only_saves =
      self.is_coordinator && peer.is_coordinator && (self.lacks_workers || peer.lacks_workers);
  return !only_saves || is_hub(hello.from);
}

}  // namespace

Bytes encode_hello(const Hello& hello) {
  Bytes body;
  wire::encode(hello.identity.protocol_version, body);
  tagged::append(hello, body);
  return body;
}

Result<Hello> check_hello(ByteView body, const Identity& self) {
  uint32_t version = 0;
  const auto too_far_apart = [&] {
    return fail(fmt::format("it speaks protocol version {} and this node version {}, which are too far apart",
                            version, self.protocol_version));
  };
  if (wire::decode_prefix(body, version) && version < self.oldest_protocol_version) return too_far_apart();

  Hello hello;
  if (!tagged::decode(body, hello) || hello.from.node() != node_id_of(hello.identity.name))
    return version > self.protocol_version ? too_far_apart() : fail("its hello is malformed");
  const Identity& peer = hello.identity;
  if (self.protocol_version < peer.oldest_protocol_version) return too_far_apart();
  const auto differs = [&](const char* what, const std::string& theirs, const std::string& ours) {
    return fail(fmt::format("{:?} has {} {:?} and this node has {:?}", peer.name, what, theirs, ours));
  };
  if (peer.name == self.name) return fail(fmt::format("it is also called {:?}", peer.name));
  if (self.group && peer.group == self.group && peer.coordinators != self.coordinators)
    return differs("coordinator list", peer.coordinators, self.coordinators);
  if (hello.from.lane() == kSupplyLane && hello.to.lane() == kSupplyLane) return hello;
  if (self.awaits_model || peer.awaits_model)
    return fail(fmt::format("{:?} is still fetching its model", self.awaits_model ? self.name : peer.name));
  if (!may_compute_together(hello, self)) return hello;
  if (peer.model_fingerprint != self.model_fingerprint)
    return differs("model fingerprint", fmt::format("{:016x}", peer.model_fingerprint),
                   fmt::format("{:016x}", self.model_fingerprint));
  if (peer.layout != self.layout) return differs("layout", peer.layout, self.layout);
  return hello;
}

}  // namespace moehub
