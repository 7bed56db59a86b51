#include "base/version.h"

namespace moehub {

std::string_view program_version() { return MOEHUB_VERSION; }

}  // namespace moehub
