#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/quick_read.h"
#include "base/result.h"
#include "model/config.h"

namespace moehub {

enum class TensorType : uint8_t { kInt8, kInt16, kInt32, kUint8 };

struct TensorSpec {
  std::string name;
  TensorType type = TensorType::kInt8;
  std::vector<uint32_t> shape;
  // Tensors that are always read together share a group, and a group is one file.
  std::string group;
};

// Where weights come from: a model folder's files, or the synthetic formula. Thread-safe.
class TensorSource {
 public:
  virtual ~TensorSource() = default;
  virtual const ModelConfig& config() const = 0;
  // Fills `out`, which has exactly the tensor's size, row-major. The error names the damaged file.
  virtual Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const = 0;
  // Also returns the bytes' byte_parity(). A source that serves takes it before it verifies them, or as it
  // makes them, so that no flip can become part of it.
  virtual Result<uint8_t> read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const {
    return read(tensor, out).map([&] { return byte_parity(parity_of(out)); });
  }
  // Reads whole elements of a tensor, unverified, and may outlive the source. Empty if that is not possible.
  virtual QuickRead quick_read(const TensorSpec& /*tensor*/) const { return {}; }
};

}  // namespace moehub
