#include "model/safetensors.h"

#include <array>
#include <cstring>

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

Result<std::string> read_header(const std::filesystem::path& path, const FileRecord& expected) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error) return fail(fmt::format("cannot read {}: {}", path.string(), error.message()));
  if (size != expected.bytes)
    return damaged(path, fmt::format("it has {} bytes, not {}", size, expected.bytes));

  uint64_t length = 0;
  if (auto read = read_file_range(path, 0, writable_bytes(&length, kLengthBytes)); !read) {
    return tl::unexpected(read.error());
  }
  if (length > std::min(size - kLengthBytes, kMaxHeaderBytes)) return damaged(path, "its header is too long");
  std::string header(length, ' ');
  if (auto read = read_file_range(path, kLengthBytes, writable_bytes(header.data(), length)); !read) {
    return tl::unexpected(read.error());
  }
  if (checksum_of(header) != expected.header_checksum) return damaged(path, "its header fails its checksum");
  return header;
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

Result<SafetensorsFile> SafetensorsFile::open(const std::filesystem::path& path, const FileRecord& expected) {
  const Result<std::string> header = read_header(path, expected);
  if (!header) return tl::unexpected(header.error());
  const Result<json> index = parse_json_object(*header, kMaxHeaderBytes);
  if (!index) return damaged(path, "its header " + index.error().message);

  SafetensorsFile file;
  file.path_ = path;
  try {
    for (const auto& [name, entry] : index->items()) {
      if (name == kMetadata) continue;
      file.entries_[name] = {
          .type = entry.at("dtype"),
          .shape = entry.at("shape").dump(),
          .offset = kLengthBytes + header->size() + json_count(entry.at("data_offsets").at(0)),
          .checksum = index->at(kMetadata).at(checksum_key(name))};
    }
  } catch (const json::exception& error) {
    return damaged(path, error.what());
  }
  return file;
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
