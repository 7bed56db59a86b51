#include "import/checkpoint.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/json_text.h"
#include "model/config.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using Format = Checkpoint::Format;

constexpr const char* kIndexFile = "model.safetensors.index.json";
constexpr const char* kOnlyShard = "model.safetensors";
constexpr const char* kAdapterFile = "adapter_config.json";
constexpr const char* kOtherTemplates = "additional_chat_templates";
constexpr uint64_t kMaxHeaderBytes = 100'000'000;  // the format's own limit
constexpr size_t kMaxValues = 1 << 22;

constexpr uint64_t kFloat8Block = 128;
constexpr uint64_t kMxfp4Block = 32;
constexpr const char* kFormatsRead =
    "only BF16, F16 and F32 can be imported, or FP8 and MXFP4 with their scales";

const std::map<std::string, Format> kFormats = {{"BF16", Format::kBfloat16},
                                                {"F16", Format::kFloat16},
                                                {"F32", Format::kFloat32},
                                                {"F8_E4M3", Format::kFloat8},
                                                {"U8", Format::kBytes}};

bool is_quantized(Format format) { return format >= Format::kFloat8; }

uint64_t bytes_of(Format format) { return is_quantized(format) ? 1 : format == Format::kFloat32 ? 4 : 2; }

uint64_t float8_blocks(uint64_t extent) { return (extent + kFloat8Block - 1) / kFloat8Block; }

template <typename T>
Result<> read_into(const fs::path& path, uint64_t offset, std::span<T> out) {
  return read_file_range(path, offset, {reinterpret_cast<uint8_t*>(out.data()), out.size_bytes()});
}

float from_bfloat16(uint16_t bits) { return std::bit_cast<float>(uint32_t{bits} << 16); }

float from_float16(uint16_t bits) { return std::bit_cast<_Float16>(bits); }

// E4M3 is a 16-bit float with the top bit of its exponent left out, and no infinity.
float from_float8(uint8_t bits) {
  if ((bits & 0x7f) == 0x7f) return NAN;
  return 256 * from_float16((bits & 0x80) << 8 | (bits & 0x7f) << 7);
}

template <typename Stored>
Result<> read_decoded(const Checkpoint::Tensor& tensor, uint64_t first, std::span<float> out,
                      const auto& decode) {
  std::vector<Stored> stored(out.size());
  return read_into(tensor.file, tensor.offset + first * sizeof(Stored), std::span(stored)).map([&] {
    std::ranges::transform(stored, out.begin(), decode);
  });
}

Result<> read_floats(const Checkpoint::Tensor& tensor, uint64_t first, std::span<float> out) {
  if (tensor.format == Format::kFloat32)
    return read_into(tensor.file, tensor.offset + first * sizeof(float), out);
  if (tensor.format == Format::kFloat16) return read_decoded<uint16_t>(tensor, first, out, from_float16);
  return read_decoded<uint16_t>(tensor, first, out, from_bfloat16);
}

Result<> read_float8(const Checkpoint::Tensor& tensor, uint64_t first, std::span<float> out) {
  const uint64_t columns = tensor.shape.back();
  const uint64_t rows = tensor.shape[tensor.shape.size() - 2];
  const auto scales_before = [&](uint64_t element) {
    const uint64_t row = element / columns;
    return (row / rows * float8_blocks(rows) + row % rows / kFloat8Block) * float8_blocks(columns);
  };
  const uint64_t first_scale = scales_before(first);
  std::vector<float> scales(scales_before(first + out.size() - 1) + float8_blocks(columns) - first_scale);
  return read_floats(*tensor.scales, first_scale, scales)
      .and_then([&] { return read_decoded<uint8_t>(tensor, first, out, from_float8); })
      .map([&] {
        for (size_t start = 0; start < out.size(); start += columns) {
          const float* of_row = &scales[scales_before(first + start) - first_scale];
          for (size_t i = 0; i < columns; ++i) out[start + i] *= of_row[i / kFloat8Block];
        }
      });
}

Result<> read_mxfp4(const Checkpoint::Tensor& tensor, uint64_t first, std::span<float> out) {
  // The codes count halves.
  const auto half_of = [](uint8_t exponent) {
    return exponent == 0xff ? NAN : std::ldexp(1.0F, exponent - 128);
  };
  std::vector<float> halves(out.size() / kMxfp4Block);
  std::vector<uint8_t> pairs(out.size() / 2);
  return read_decoded<uint8_t>(*tensor.scales, first / kMxfp4Block, halves, half_of)
      .and_then([&] { return read_into(tensor.file, tensor.offset + first / 2, std::span(pairs)); })
      .map([&] {
        for (size_t i = 0; i < out.size(); ++i)
          out[i] =
              halves[i / kMxfp4Block] * static_cast<float>(kMxfp4Codes[pairs[i / 2] >> (i % 2 * 4) & 15]);
      });
}

bool scales_float8(const Checkpoint::Tensor& scales, std::vector<uint64_t> shape) {
  if (shape.size() < 2 || is_quantized(scales.format)) return false;
  for (uint64_t& extent : std::span(shape).last(2)) extent = float8_blocks(extent);
  return scales.shape == shape;
}

bool scales_mxfp4(const Checkpoint::Tensor& scales, const std::vector<uint64_t>& shape) {
  std::vector<uint64_t> packed = scales.shape;
  packed.push_back(kMxfp4Block / 2);
  return scales.format == Format::kBytes && !scales.shape.empty() && packed == shape;
}

Result<std::set<std::string>> shard_names(const fs::path& dir) try {
  if (is_absent(dir / kIndexFile)) return std::set<std::string>{kOnlyShard};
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
  if (!is_absent(dir / kOnlyShard) && names != std::set<std::string>{kOnlyShard}) {
    return fail(fmt::format("{} has both {} and {}; remove the one that is left over", dir.string(),
                            kOnlyShard, kIndexFile));
  }
  return names;
} catch (const nlohmann::json::exception& error) {
  return fail(fmt::format("{} is damaged: {}", (dir / kIndexFile).string(), error.what()));
}

}  // namespace

Result<Checkpoint> Checkpoint::open(const fs::path& dir) {
  if (!is_absent(dir / kAdapterFile)) {
    return fail(
        fmt::format("{} describes an adapter, which would be left out; merge it into the weights first",
                    (dir / kAdapterFile).string()));
  }
  if (!is_absent(dir / kOtherTemplates) && !fs::is_empty(dir / kOtherTemplates)) {
    return fail(fmt::format(
        "{} has more chat templates, and only one is supported; merge them into chat_template.jinja",
        (dir / kOtherTemplates).string()));
  }
  const auto names = shard_names(dir);
  if (!names) return tl::unexpected(names.error());
  Checkpoint checkpoint;
  for (const std::string& name : *names) {
    if (const Result<> added = checkpoint.add_shard(dir / name); !added) return tl::unexpected(added.error());
  }
  return checkpoint.attach_scales().map([&] { return std::move(checkpoint); });
}

Result<> Checkpoint::attach_scales() {
  constexpr std::string_view kBlocks = "_blocks";
  std::map<std::string, Tensor> stored = std::move(tensors_);
  tensors_.clear();
  // In order of name, each tensor comes before its scales.
  while (!stored.empty()) {
    auto entry = stored.extract(stored.begin());
    std::string& name = entry.key();
    Tensor& tensor = entry.mapped();
    if (is_quantized(tensor.format)) {
      const bool packed = tensor.format == Format::kBytes && name.ends_with(kBlocks);
      if (packed) name.resize(name.size() - kBlocks.size());
      const auto scales = stored.extract(name + (packed ? "_scales" : "_scale_inv"));
      const bool fit = scales && (packed ? scales_mxfp4(scales.mapped(), tensor.shape)
                                         : tensor.format == Format::kFloat8 &&
                                               scales_float8(scales.mapped(), tensor.shape));
      if (!fit) {
        return fail(fmt::format("{} has {:.100} without scales that fit it; {}", tensor.file.string(), name,
                                kFormatsRead));
      }
      tensor.scales = std::make_shared<Tensor>(scales.mapped());
      if (packed) {
        tensor.format = Format::kMxfp4;
        tensor.shape.pop_back();
        tensor.shape.back() *= kMxfp4Block;
      }
    }
    if (const auto added = tensors_.insert(std::move(entry)); !added.inserted)
      return fail(fmt::format("the checkpoint has {:.100} both packed and unpacked", added.position->first));
  }
  return {};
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
      return fail(fmt::format("{} has {:.100} as {:.20}; {}", path.string(), name, entry.at("dtype").dump(),
                              kFormatsRead));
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
  const auto reader = tensor.format == Format::kFloat8  ? read_float8
                      : tensor.format == Format::kMxfp4 ? read_mxfp4
                                                        : read_floats;
  if (Result<> read = reader(tensor, first, out); !read) return read;
  if (std::ranges::all_of(out, [](float value) { return std::isfinite(value); })) return {};
  return fail(fmt::format("{} in {} has a value that is not finite", name, tensor.file.string()));
}

}  // namespace moehub
