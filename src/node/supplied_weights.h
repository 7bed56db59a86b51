#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "model/model_folder.h"
#include "plan/layout.h"
#include "supply/fetcher.h"
#include "supply/files_in_use.h"

namespace moehub {

// A node's weights: from its own folder, which is completed and mended from other nodes.
class SuppliedWeights final : public TensorSource {
 public:
  // Blocks until the order has been carried out.
  using Fetch = std::function<Result<>(FetchOrder)>;

  SuppliedWeights(const ModelFolder& model, std::string folder, Fetch fetch)
      : model_(model), folder_(std::move(folder)), fetch_(std::move(fetch)) {}

  // Before a load, these fetch all the files that it would miss, at once.
  // The files of parts that no worker in this folder holds may give way to them.
  Result<> prepare_part(const Layout& layout, PartId part, const std::set<PartId>& held) const;
  Result<> prepare_hubs(const Layout& layout) const;

  const ModelConfig& config() const override { return model_.weights->config(); }
  // A tensor that cannot be read has its file fetched again.
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override;
  Result<uint8_t> read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const override;
  QuickRead quick_read(const TensorSpec& tensor) const override { return model_.weights->quick_read(tensor); }

 private:
  Result<> prepare(const std::set<std::string>& groups, const std::set<std::string>& unneeded) const;
  Result<> mend(const std::string& file) const;

  const ModelFolder model_;
  const std::string folder_;
  const Fetch fetch_;
  const FilesInUse in_use_{folder_};
  mutable std::mutex mutex_;
  mutable Result<> last_mending_;  // of this load, whose other threads then need not try
};

}  // namespace moehub
