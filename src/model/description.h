#pragma once

// A model folder but for its weights: the configuration, the manifest and the tokenizer's files.

#include <filesystem>
#include <map>
#include <string>

#include "model/manifest.h"

namespace moehub {

constexpr const char* kConfigFile = "config.json";
constexpr const char* kManifestFile = "manifest.json";
constexpr const char* kTokenizerFile = "tokenizer.model";

// Contents by name.
using SmallFiles = std::map<std::string, std::string>;

// Its files have been checked against each other.
struct ModelDescription {
  ModelConfig config;
  Manifest manifest;
  uint64_t fingerprint = 0;
  SmallFiles files;
};

Result<ModelDescription> read_description(const std::filesystem::path& dir);
// The same, as if `dir` held `files`.
Result<ModelDescription> describe_files(const std::filesystem::path& dir, const SmallFiles& files);
// Leaves the tokenizer unread.
Result<uint64_t> read_fingerprint(const std::filesystem::path& dir);

// Of a TensorSpec's group.
inline std::string weight_file_name(const std::string& group) { return group + ".safetensors"; }
// A manifest can list any name, such as one that leads out of the folder.
inline bool is_weight_file_name(const std::string& name) {
  return name.ends_with(weight_file_name("")) &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.") == std::string::npos;
}

}  // namespace moehub
