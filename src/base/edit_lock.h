#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "base/result.h"

namespace moehub {

enum class IfMissing : uint8_t { kFail, kCreate };

// Waits for other commands that read, change and replace this file, and keeps them waiting while the result
// lives. A file that it creates is empty and private.
Result<Descriptor> lock_for_editing(const std::filesystem::path& file, IfMissing missing = IfMissing::kFail);

}  // namespace moehub
