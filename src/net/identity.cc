#include "net/identity.h"

#include <fmt/core.h>

namespace moehub {

Result<Hello> check_hello(ByteView body, const Identity& self) {
  ByteView front = body;
  uint32_t version = 0;
  if (wire::decode_prefix(front, version) && version != self.protocol_version)
    return fail(fmt::format("it speaks protocol version {} and this node version {}", version,
                            self.protocol_version));

  Hello hello;
  if (!wire::decode(body, hello) || hello.from.node() != node_id_of(hello.identity.name))
    return fail("its hello is malformed");
  const Identity& peer = hello.identity;
  const auto differs = [&](const char* what, const std::string& theirs, const std::string& ours) {
    return fail(fmt::format("{:?} has {} {:?} and this node has {:?}", peer.name, what, theirs, ours));
  };
  if (peer.name == self.name) return fail(fmt::format("it is also called {:?}", peer.name));
  if (peer.model_fingerprint != self.model_fingerprint)
    return differs("model fingerprint", fmt::format("{:016x}", peer.model_fingerprint),
                   fmt::format("{:016x}", self.model_fingerprint));
  if (self.group && peer.group == self.group && peer.coordinators != self.coordinators)
    return differs("coordinator list", peer.coordinators, self.coordinators);
  // A spare may work in any group, and a gateway has no layout.
  const bool share_parts = (!self.group || !peer.group || peer.group == self.group) && !self.layout.empty() &&
                           !peer.layout.empty();
  if (share_parts && peer.layout != self.layout) return differs("layout", peer.layout, self.layout);
  return hello;
}

}  // namespace moehub
