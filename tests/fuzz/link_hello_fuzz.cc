// Any hello is refused in one line, or comes from a node of a near protocol version and, in this group, the
// same model.

#include "base/check.h"
#include "net/identity.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const moehub::Identity self{
      .name = "c0", .model_fingerprint = 7, .group = 0, .layout = "spans", .coordinators = "c0"};
  const auto hello = moehub::check_hello({data, size}, self);
  if (hello) {
    MOEHUB_CHECK(hello->identity.oldest_protocol_version <= self.protocol_version);
    if (hello->identity.group.value_or(0) == 0 && !hello->identity.layout.empty())
      MOEHUB_CHECK(hello->identity.model_fingerprint == self.model_fingerprint);
  } else {
    MOEHUB_CHECK(hello.error().message.find('\n') == std::string::npos);
  }
  return 0;
}
