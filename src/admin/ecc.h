#pragma once

#include <cstdint>
#include <filesystem>

namespace moehub {

// Whether a machine's memory corrects a flipped bit.
enum class Ecc : uint8_t { kUnknown, kAbsent, kPresent };

// From the kernel's EDAC drivers, or else from the firmware's tables, which only root can read. A virtual
// machine's tables are made up. `sys` is where sysfs is mounted.
Ecc find_ecc(const std::filesystem::path& sys, bool is_virtual);
Ecc ecc_of_this_machine();

}  // namespace moehub
