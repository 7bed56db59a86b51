#pragma once

// Safetensors files whose header also holds a checksum of each tensor. One checksum of the header then
// vouches for the whole file, while a reader hashes only the tensors that it reads.

#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "model/tensor_source.h"

namespace moehub {

// What the manifest says of one file.
struct FileRecord {
  uint64_t bytes = 0;
  std::string header_checksum;
};

uint64_t total_bytes(std::span<const TensorSpec> tensors);

Result<FileRecord> write_safetensors(const std::filesystem::path& path, std::span<const TensorSpec> tensors,
                                     const TensorSource& source);

struct ByteRange {
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

// The tensors that fail their checksums, or the whole file if its size or header is not as expected.
std::vector<ByteRange> find_damage(const std::filesystem::path& path, const FileRecord& expected);

enum class FileOrigin : uint8_t {
  kThisModel,     // it has the expected header, whatever has happened to the rest
  kAnotherModel,  // another header, which the rest bears out
  kUnknown,
};
FileOrigin origin_of(const std::filesystem::path& path, const FileRecord& expected);

// A verified header. It keeps no descriptor open, since a node may read thousands of files. Thread-safe.
class SafetensorsFile {
 public:
  static Result<SafetensorsFile> open(const std::filesystem::path& path, const FileRecord& expected);

  // As TensorSource::read_with_parity().
  Result<uint8_t> read(const TensorSpec& tensor, std::span<uint8_t> out) const;
  QuickRead quick_read(const TensorSpec& tensor) const;

 private:
  struct Entry {
    std::string type;
    std::string shape;  // as JSON
    uint64_t offset = 0;
    std::string checksum;
  };

  std::filesystem::path path_;
  std::map<std::string, Entry> entries_;
};

}  // namespace moehub
