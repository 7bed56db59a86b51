#include "import/checkpoint.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/json_text.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using Format = Checkpoint::Format;

constexpr const char* kIndexFile = "model.safetensors.index.json";
constexpr const char* kOnlyShard = "model.safetensors";
constexpr const char* kAdapterFile = "adapter_config.json";
constexpr uint64_t kMaxHeaderBytes = 100'000'000;  // the format's own limit
constexpr size_t kMaxValues = 1 << 22;

const std::map<std::string, Format> kFormats = {
    {"BF16", Format::kBfloat16}, {"F16", Format::kFloat16}, {"F32", Format::kFloat32}};

uint64_t bytes_of(Format format) { return format == Format::kFloat32 ? 4 : 2; }

template <typename T>
Result<> read_into(const fs::path& path, uint64_t offset, std::span<T> out) {
  return read_file_range(path, offset, {reinterpret_cast<uint8_t*>(out.data()), out.size_bytes()});
}

float from_bfloat16(uint16_t bits) { return std::bit_cast<float>(uint32_t{bits} << 16); }

float from_float16(uint16_t bits) { return std::bit_cast<_Float16>(bits); }

Result<std::set<std::string>> shard_names(const fs::path& dir) try {
  std::error_code ignored;
  if (!fs::exists(dir / kIndexFile, ignored)) return std::set<std::string>{kOnlyShard};
  const Result<std::string> text = read_file(dir / kIndexFile);
  if (!text) return tl::unexpected(text.error());
  const auto index = parse_json_object(without_bom(*text), kMaxValues);
  if (!index) return fail(fmt::format("{} {}", (dir / kIndexFile).string(), index.error().message));
  std::set<std::string> names;
  for (const auto& shard : index->at("weight_map")) {
    const std::string name = shard;
    if (fs::path(name).filename() != name)
      return fail(fmt::format("{} names a shard outside its folder", (dir / kIndexFile).string()));
    names.insert(name);
  }
  // Copying one revision over another leaves both, and nothing says which is the newer.
  if (fs::exists(dir / kOnlyShard, ignored) && names != std::set<std::string>{kOnlyShard}) {
    return fail(fmt::format("{} has both {} and {}; remove the one that is left over", dir.string(),
                            kOnlyShard, kIndexFile));
  }
  return names;
} catch (const nlohmann::json::exception& error) {
  return fail(fmt::format("{} is damaged: {}", (dir / kIndexFile).string(), error.what()));
}

}  // namespace

Result<Checkpoint> Checkpoint::open(const fs::path& dir) {
  if (std::error_code ignored; fs::exists(dir / kAdapterFile, ignored)) {
    return fail(
        fmt::format("{} describes an adapter, which would be left out; merge it into the weights first",
                    (dir / kAdapterFile).string()));
  }
  const auto names = shard_names(dir);
  if (!names) return tl::unexpected(names.error());
  Checkpoint checkpoint;
  for (const std::string& name : *names) {
    if (const Result<> added = checkpoint.add_shard(dir / name); !added) return tl::unexpected(added.error());
  }
  return checkpoint;
}

Result<> Checkpoint::add_shard(const fs::path& path) try {
  const auto damaged = [&](std::string_view how) {
    return fail(fmt::format("{} {}; download it again", path.string(), how));
  };
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error) return fail(fmt::format("cannot read {}: {}", path.string(), error.message()));
  uint64_t length = 0;
  if (size < sizeof length || !read_into(path, 0, std::span(&length, 1)) ||
      length > std::min(size - sizeof length, kMaxHeaderBytes)) {
    return damaged("is not a safetensors file (a Git LFS pointer, perhaps)");
  }
  std::string header(length, ' ');
  if (Result<> read = read_into(path, sizeof length, std::span(header)); !read) return read;
  const auto index = parse_json_object(header, kMaxValues);
  if (!index) return damaged("has a header that " + index.error().message);

  const uint64_t start = sizeof length + length;
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  for (const auto& [name, entry] : index->items()) {
    if (name == "__metadata__") continue;
    const auto format = kFormats.find(entry.at("dtype"));
    if (format == kFormats.end()) {
      return fail(fmt::format("{} has {:.100} as {:.20}; only BF16, F16 and F32 can be imported",
                              path.string(), name, entry.at("dtype").dump()));
    }
    const uint64_t from = json_count(entry.at("data_offsets").at(0));
    const uint64_t to = json_count(entry.at("data_offsets").at(1));
    if (from > to || to > size - start) return damaged("is cut short");
    Tensor tensor{path, format->second, {}, start + from};
    uint64_t bytes = bytes_of(tensor.format);
    for (const auto& extent : entry.at("shape")) bytes *= tensor.shape.emplace_back(json_count(extent));
    if (bytes != to - from) return damaged(fmt::format("gives {:.100} the wrong length", name));
    ranges.emplace_back(from, to);
    if (!tensors_.emplace(name, std::move(tensor)).second)
      return fail(fmt::format("{} has {:.100}, and so does another shard", path.string(), name));
  }
  // The format has no checksum, so this is the only sign of bytes that were inserted or of a mangled header.
  std::ranges::sort(ranges);
  ranges.emplace_back(size - start, size - start);
  uint64_t covered = 0;
  for (const auto& [from, to] : ranges) {
    if (from < covered) return damaged("has tensors that overlap");
    if (from > covered) return damaged("has bytes that belong to no tensor");
    covered = to;
  }
  return {};
} catch (const nlohmann::json::exception& error) {
  return fail(fmt::format("{} is damaged: {}", path.string(), error.what()));
}

Result<> Checkpoint::read(const std::string& name, uint64_t first, std::span<float> out) const {
  const Tensor& tensor = tensors_.at(name);
  const uint64_t offset = tensor.offset + first * bytes_of(tensor.format);
  if (tensor.format == Format::kFloat32) {
    if (Result<> read = read_into(tensor.file, offset, out); !read) return read;
  } else {
    std::vector<uint16_t> halves(out.size());
    if (Result<> read = read_into(tensor.file, offset, std::span(halves)); !read) return read;
    std::ranges::transform(halves, out.begin(), [&](uint16_t bits) {
      return tensor.format == Format::kFloat16 ? from_float16(bits) : from_bfloat16(bits);
    });
  }
  if (std::ranges::all_of(out, [](float value) { return std::isfinite(value); })) return {};
  return fail(fmt::format("{} in {} has a value that is not finite", name, tensor.file.string()));
}

}  // namespace moehub
