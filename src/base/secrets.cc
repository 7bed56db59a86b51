#include "base/secrets.h"

#include <vector>

#include <fmt/ranges.h>
#include <openssl/rand.h>

#include "base/check.h"

namespace moehub {

void fill_with_secret_bytes(std::span<uint8_t> out) { MOEHUB_CHECK(RAND_bytes(out.data(), out.size()) == 1); }

std::string secret_hex(size_t bytes) {
  std::vector<uint8_t> secret(bytes);
  fill_with_secret_bytes(secret);
  return fmt::format("{:02x}", fmt::join(secret, ""));
}

}  // namespace moehub
