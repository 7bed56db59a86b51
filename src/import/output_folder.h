#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"
#include "model/config.h"
#include "text/tokenizer.h"

namespace moehub {

// What an import is about to add to a folder, which need not exist yet.
class OutputFolder {
 public:
  OutputFolder(std::filesystem::path dir, const ModelConfig& config, const TextFiles& text);

  // Fails if its disk is known to be too small.
  Result<> check_room() const;
  // Removes the import's files and folders that were not there before.
  void undo() const;

 private:
  std::filesystem::path dir_;
  std::filesystem::path existing_;            // the folder itself, or its nearest ancestor that exists
  std::vector<std::filesystem::path> added_;  // each before its parent
  uint64_t added_bytes_ = 0;
};

}  // namespace moehub
