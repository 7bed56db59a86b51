#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>

namespace moehub {

// Fills `out` with the bytes from `offset` on, or returns false. It never waits for a disk. Thread-safe.
using QuickRead = std::function<bool(uint64_t offset, std::span<uint8_t> out)>;

// Reads what the kernel has cached of a file, counting from `start`, and has it fetch what was missing for
// the next time. Empty if the file cannot be opened, or cannot be read in that way.
QuickRead quick_read_of(const std::filesystem::path& path, uint64_t start);

}  // namespace moehub
