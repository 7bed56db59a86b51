#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace moehub {

// The safetensors files of a Hugging Face checkpoint. Holds only their headers. Thread-safe.
class Checkpoint {
 public:
  enum class Format : uint8_t { kBfloat16, kFloat16, kFloat32, kFloat8, kBytes, kMxfp4 };

  struct Tensor {
    std::filesystem::path file;
    Format format = Format::kFloat32;
    std::vector<uint64_t> shape;
    uint64_t offset = 0;
    std::shared_ptr<const Tensor> scales;  // of FP8 or MXFP4
  };

  // Fails if a shard is missing or cut short.
  static Result<Checkpoint> open(const std::filesystem::path& dir);

  // A quantized tensor and its scales count as one, with the name and shape of its real numbers.
  const std::map<std::string, Tensor>& tensors() const { return tensors_; }
  // Fills `out` from element `first` of a tensor that has so many, by whole rows if it is quantized. Refuses
  // values that are not finite.
  Result<> read(const std::string& name, uint64_t first, std::span<float> out) const;

 private:
  Result<> add_shard(const std::filesystem::path& path);
  Result<> attach_scales();

  std::map<std::string, Tensor> tensors_;
};

}  // namespace moehub
