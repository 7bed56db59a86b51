#include "model/safetensors.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/json_text.h"
#include "model/checksum.h"
#include "model/tensors.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr const char* kMetadata = "__metadata__";
constexpr uint64_t kLengthBytes = sizeof(uint64_t);
constexpr uint64_t kMaxHeaderBytes = 1 << 20;

const char* type_name(TensorType type) {
  return std::array{"I8", "I16", "I32", "U8"}[static_cast<size_t>(type)];
}

std::string checksum_key(const std::string& tensor) { return "xxh3." + tensor; }

std::span<uint8_t> writable_bytes(void* data, size_t size) { return {static_cast<uint8_t*>(data), size}; }

tl::unexpected<Error> damaged(const std::filesystem::path& path, std::string_view how) {
  return fail(fmt::format("{} is damaged: {}", path.string(), how));
}

Result<std::string> read_any_header(const std::filesystem::path& path) {
  uint64_t length = 0;
  return read_file_range(path, 0, writable_bytes(&length, kLengthBytes))
      .and_then([&]() -> Result<std::string> {
        if (length > kMaxHeaderBytes) return damaged(path, "its header is too long");
        std::string header(length, ' ');
        return read_file_range(path, kLengthBytes, writable_bytes(header.data(), length)).map([&] {
          return header;
        });
      });
}

Result<std::string> read_header(const std::filesystem::path& path, const FileRecord& expected) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error) return fail(fmt::format("cannot read {}: {}", path.string(), error.message()));
  if (size != expected.bytes)
    return damaged(path, fmt::format("it has {} bytes, not {}", size, expected.bytes));
  Result<std::string> header = read_any_header(path);
  if (header && checksum_of(*header) != expected.header_checksum)
    return damaged(path, "its header fails its checksum");
  return header;
}

struct StoredTensor {
  std::string name;
  std::string type;
  std::string shape;  // as JSON
  ByteRange range;
  std::string checksum;  // empty in a file that moehub has not written
};

// In the file's order.
Result<std::vector<StoredTensor>> tensors_in(const std::filesystem::path& path,
                                             const std::string& header) try {
  const Result<json> index = parse_json_object(header, kMaxHeaderBytes);
  if (!index) return damaged(path, "its header " + index.error().message);
  const json metadata = index->value(kMetadata, json::object());
  std::vector<StoredTensor> tensors;
  for (const auto& [name, entry] : index->items()) {
    if (name == kMetadata) continue;
    const uint64_t begin = json_count(entry.at("data_offsets").at(0));
    tensors.push_back(
        {name,
         entry.at("dtype"),
         entry.at("shape").dump(),
         {kLengthBytes + header.size() + begin, json_count(entry.at("data_offsets").at(1)) - begin},
         metadata.value(checksum_key(name), "")});
  }
  std::ranges::sort(tensors, {}, [](const StoredTensor& tensor) { return tensor.range.offset; });
  return tensors;
} catch (const json::exception& error) {
  return damaged(path, error.what());
}

bool is_intact(const std::filesystem::path& path, const StoredTensor& tensor) {
  std::vector<uint8_t> block(std::min<uint64_t>(tensor.range.bytes, 256 << 10));
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  for (uint64_t done = 0; done < tensor.range.bytes; done += block.size()) {
    block.resize(std::min<uint64_t>(block.size(), tensor.range.bytes - done));
    if (!read_file_range(path, tensor.range.offset + done, block)) return false;
    XXH3_64bits_update(&state, block.data(), block.size());
  }
  return checksum_text(XXH3_64bits_digest(&state)) == tensor.checksum;
}

}  // namespace

uint64_t total_bytes(std::span<const TensorSpec> tensors) {
  uint64_t bytes = 0;
  for (const TensorSpec& tensor : tensors) bytes += tensor_bytes(tensor);
  return bytes;
}

Result<FileRecord> write_safetensors(const std::filesystem::path& path, std::span<const TensorSpec> tensors,
                                     const TensorSource& source) {
  json index;
  std::string contents;
  contents.reserve(total_bytes(tensors) + kMaxHeaderBytes);
  for (const TensorSpec& tensor : tensors) {
    const size_t offset = contents.size();
    contents.resize(offset + tensor_bytes(tensor));
    const std::span<uint8_t> values = writable_bytes(&contents[offset], contents.size() - offset);
    if (auto read = source.read(tensor, values); !read) return tl::unexpected(read.error());
    index[kMetadata][checksum_key(tensor.name)] = checksum_of(values);
    index[tensor.name] = {{"dtype", type_name(tensor.type)},
                          {"shape", tensor.shape},
                          {"data_offsets", {offset, contents.size()}}};
  }
  std::string header = index.dump();
  header.resize((header.size() + 7) / 8 * 8, ' ');
  const uint64_t length = header.size();
  contents.insert(0, std::string(reinterpret_cast<const char*>(&length), kLengthBytes) + header);
  return write_file_atomically(path, contents).map([&] {
    return FileRecord{contents.size(), checksum_of(header)};
  });
}

std::vector<ByteRange> find_damage(const std::filesystem::path& path, const FileRecord& expected) {
  const auto tensors = read_header(path, expected).and_then(std::bind_front(tensors_in, path));
  if (!tensors) return {{0, expected.bytes}};
  std::vector<ByteRange> damage;
  for (const StoredTensor& tensor : *tensors) {
    if (is_intact(path, tensor)) continue;
    if (damage.empty() || damage.back().offset + damage.back().bytes != tensor.range.offset)
      damage.push_back({tensor.range.offset, 0});
    damage.back().bytes += tensor.range.bytes;
  }
  return damage;
}

FileOrigin origin_of(const std::filesystem::path& path, const FileRecord& expected) {
  const Result<std::string> header = read_any_header(path);
  if (header && checksum_of(*header) == expected.header_checksum) return FileOrigin::kThisModel;
  const auto tensors = header.and_then(std::bind_front(tensors_in, path));
  if (!tensors) return FileOrigin::kUnknown;
  const auto lacks_checksum = [](const StoredTensor& tensor) { return tensor.checksum.empty(); };
  if (std::ranges::all_of(*tensors, lacks_checksum)) return FileOrigin::kAnotherModel;
  // A copy of it may be under way.
  std::error_code ignored;
  const uint64_t size = std::filesystem::file_size(path, ignored);
  const auto bears_out = [&](const StoredTensor& tensor) {
    return (size < expected.bytes && tensor.range.offset + tensor.range.bytes > size) ||
           is_intact(path, tensor);
  };
  return std::ranges::all_of(*tensors, bears_out) ? FileOrigin::kAnotherModel : FileOrigin::kUnknown;
}

Result<SafetensorsFile> SafetensorsFile::open(const std::filesystem::path& path, const FileRecord& expected) {
  return read_header(path, expected)
      .and_then(std::bind_front(tensors_in, path))
      .map([&](const std::vector<StoredTensor>& tensors) {
        SafetensorsFile file;
        file.path_ = path;
        for (const auto& [name, type, shape, range, checksum] : tensors)
          file.entries_[name] = {type, shape, range.offset, checksum};
        return file;
      });
}

Result<uint8_t> SafetensorsFile::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  const auto found = entries_.find(tensor.name);
  if (found == entries_.end()) return fail(fmt::format("{} has no tensor {}", path_.string(), tensor.name));
  const Entry& entry = found->second;
  const std::string shape = json(tensor.shape).dump();
  if (entry.type != type_name(tensor.type) || entry.shape != shape) {
    return fail(fmt::format("{} has {} as {} {}, but config.json makes it {} {}", path_.string(), tensor.name,
                            entry.type, entry.shape, type_name(tensor.type), shape));
  }
  if (auto read = read_file_range(path_, entry.offset, out); !read) return tl::unexpected(read.error());
  const uint8_t parity = byte_parity(parity_of(out));
  if (checksum_of(out) != entry.checksum) return damaged(path_, tensor.name + " fails its checksum");
  return parity;
}

QuickRead SafetensorsFile::quick_read(const TensorSpec& tensor) const {
  const auto found = entries_.find(tensor.name);
  return found == entries_.end() ? QuickRead() : quick_read_of(path_, found->second.offset);
}

}  // namespace moehub
