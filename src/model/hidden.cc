#include "model/hidden.h"

#include <xxhash.h>

namespace moehub {

uint64_t hidden_checksum(ByteView hidden) { return XXH3_64bits(hidden.data(), hidden.size()); }

}  // namespace moehub
