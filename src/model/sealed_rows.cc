#include "model/sealed_rows.h"

#include <spdlog/spdlog.h>

namespace moehub {

std::optional<SealedRows> accept_rows(ByteView rows, std::optional<uint8_t> parity) {
  const SealedRows found = seal(rows);
  if (parity == found.parity) return found;
  spdlog::warn("refused cache rows that changed on their way here: test the memory of this group's machines");
  return std::nullopt;
}

}  // namespace moehub
