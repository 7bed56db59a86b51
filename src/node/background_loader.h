#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <vector>

#include "model/tensor_source.h"
#include "node/assembly.h"

namespace moehub {

// Loads a part on every core, logging its progress. It has threads only while it works.
class BackgroundLoader final : public PartLoader, private TensorSource {
 public:
  BackgroundLoader(std::shared_ptr<const TensorSource> source, const Layout& layout)
      : source_(std::move(source)), layout_(layout) {}
  // Abandons a load at its next tensor.
  ~BackgroundLoader() override;

  void begin(PartId part) override;
  std::optional<Result<LoadedPart>> finish() override;
  void discard(LoadedPart weights) override;

 private:
  const ModelConfig& config() const override { return source_->config(); }
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override;
  Result<LoadedPart> load(PartId part) const;

  const std::shared_ptr<const TensorSource> source_;
  const Layout& layout_;
  std::atomic<bool> stopping_ = false;
  std::future<Result<LoadedPart>> loading_;
  std::vector<std::future<void>> freeing_;
};

}  // namespace moehub
