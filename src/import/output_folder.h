#pragma once

#include <filesystem>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"
#include "model/config.h"
#include "text/tokenizer.h"

namespace moehub {

// The folder of an import, and what the import adds to it.
class OutputFolder {
 public:
  explicit OutputFolder(std::filesystem::path dir) : dir_(std::move(dir)) {}

  // Creates it, and keeps other imports out while this object lives. Fails if the model would replace files
  // that no import has left there, or if the disk is known to be too small. Removes a killed import's drafts.
  Result<> prepare(const ModelConfig& config, const TextFiles& text);
  // Removes the import's files and folders that were not there before.
  void undo() const;

 private:
  Result<> create_and_lock();
  Result<> take_stock(const ModelConfig& config, const TextFiles& text);
  Result<> check_room() const;

  std::filesystem::path dir_;
  Descriptor lock_;
  bool is_locked_ = false;
  std::vector<std::filesystem::path> added_;  // each after its parent
  uint64_t added_bytes_ = 0;
};

}  // namespace moehub
