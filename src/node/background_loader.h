#pragma once

#include <atomic>
#include <future>
#include <map>
#include <memory>
#include <vector>

#include "node/assembly.h"
#include "node/supplied_weights.h"

namespace moehub {

// Fetches what the folder lacks of a part and loads it on every core, logging its progress. It has threads
// only while it works.
class BackgroundLoader final : public PartLoader, private TensorSource {
 public:
  BackgroundLoader(std::shared_ptr<const SuppliedWeights> source, const Layout& layout,
                   uint32_t compute_threads)
      : source_(std::move(source)), layout_(layout), compute_threads_(compute_threads) {}
  // Abandons a load at its next tensor.
  ~BackgroundLoader() override;

  void begin(PartId part) override;
  std::optional<Result<LoadedPart>> finish() override;
  void discard(LoadedPart weights) override;

 private:
  const ModelConfig& config() const override { return source_->config(); }
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override;
  Result<uint8_t> read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const override;
  QuickRead quick_read(const TensorSpec& tensor) const override { return source_->quick_read(tensor); }
  Result<LoadedPart> load(PartId part, const std::set<PartId>& held) const;

  const std::shared_ptr<const SuppliedWeights> source_;
  const Layout& layout_;
  const uint32_t compute_threads_;
  std::atomic<bool> stopping_ = false;
  std::map<const PartWeights*, PartId> held_;
  PartId loading_part_ = 0;
  std::future<Result<LoadedPart>> loading_;
  std::vector<std::future<void>> freeing_;
};

}  // namespace moehub
