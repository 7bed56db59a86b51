#pragma once

#include "kernels/fixed_point.h"
#include "model/tensor_source.h"

namespace moehub {

// A source of which some quick reads fail, as when the kernel has dropped their pages, and as many again
// give a wrong bit.
class ColdRows final : public TensorSource {
 public:
  ColdRows(const TensorSource& source, uint32_t one_in) : source_(source), one_in_(one_in) {}

  const ModelConfig& config() const override { return source_.config(); }
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override {
    return source_.read(tensor, out);
  }
  QuickRead quick_read(const TensorSpec& tensor) const override {
    return [read = source_.quick_read(tensor), one_in = one_in_](uint64_t offset, std::span<uint8_t> out) {
      const uint64_t fate = random_at(out.size(), offset) % one_in;
      if (fate == 0 || !read(offset, out)) return false;
      if (fate == 1) out.front() ^= 16;
      return true;
    };
  }

 private:
  const TensorSource& source_;
  uint32_t one_in_;
};

}  // namespace moehub
