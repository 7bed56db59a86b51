#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/config.h"
#include "model/tensor_source.h"
#include "text/tokenizer.h"

namespace moehub {

// An opened model folder (docs/reference/model-folder.md). Cheap to copy, and thread-safe.
struct ModelFolder {
  ModelConfig config;
  // Covers the configuration, tokenizer, weights and arithmetic version. A weightless folder has the same
  // one as the folder with those weights written out.
  uint64_t fingerprint = 0;
  std::shared_ptr<const Tokenizer> tokenizer;
  // Opens a file only when asked for a tensor in it, and verifies every byte that it returns.
  std::shared_ptr<const TensorSource> weights;
  // The folder has no weight files, and `weights` computes them.
  bool weightless = false;
  // What importing its checkpoint again would mend. Each follows the folder's name in a sentence.
  std::vector<std::string_view> flaws;
};

// Reads the configuration, manifest and tokenizer, but no weights: milliseconds for any model.
Result<ModelFolder> open_model(const std::filesystem::path& dir);

// Reads every tensor, on every core. The error names the first damaged file.
Result<> verify_weights(const ModelFolder& model);

struct WriteOptions {
  bool with_weights = true;
  // Called after each weight file, from one thread at a time.
  std::function<void(uint64_t bytes_done, uint64_t bytes_total)> progress;
};

// Writes the synthetic model for `config` on every core. Refuses a folder that holds anything but this same
// model, whole or in part. The manifest comes last, so a folder whose writing was cut short does not open.
Result<> write_model(const ModelConfig& config, const std::filesystem::path& dir,
                     const WriteOptions& options = {});

// The same for a trained model. `weights` is asked for each file's tensors in order, by one thread.
Result<> write_imported_model(const TensorSource& weights, const TextFiles& text,
                              const std::filesystem::path& dir, const WriteOptions& options = {});

}  // namespace moehub
