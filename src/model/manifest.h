#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/config.h"
#include "model/safetensors.h"
#include "text/tokenizer.h"

namespace moehub {

// The contents of manifest.json: enough to check any one file of a model, and to name the model unread.
struct Manifest {
  uint32_t arithmetic_version = 1;
  std::string tokenizer_checksum;  // of tokenizer.model, which an imported model lacks
  // An imported model's tokenizer, chat format and sampling defaults: each file's checksum.
  std::map<std::string, std::string> text_files;
  TokenizerVersion tokenizer_version = TokenizerVersion::kFirst;
  bool weightless = false;
  std::map<std::string, FileRecord> files;
  // The checksum of a configuration and of `files`, set when the files came from that configuration's
  // formula. A change to either breaks it.
  std::string synthetic_seal;
  // The fingerprint that the folder was written with, so a check on this file and on config.json. Empty in a
  // folder from before 0.8.0, and in a weightless one, whose configuration may be edited.
  std::string written_fingerprint;

  void record_fingerprint(const ModelConfig& config);
  bool has_recorded(uint64_t fingerprint) const;
  void seal_as_synthetic(const ModelConfig& config);
  // Whether the weights follow from the configuration alone.
  bool is_synthetic(const ModelConfig& config) const;
  uint64_t fingerprint(const ModelConfig& config) const;
};

std::string manifest_to_json(const Manifest& manifest);
// Refuses another format or arithmetic version.
Result<Manifest> manifest_from_json(std::string_view text);
// Whether it is a manifest whose format or arithmetic this program does not know.
bool is_manifest_of_another_version(std::string_view text);

}  // namespace moehub
