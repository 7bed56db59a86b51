#include "net/identity.h"

#include <fmt/core.h>

namespace moehub {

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
