#pragma once

#include <cstdint>
#include <filesystem>
#include <set>

#include "model/model_folder.h"

namespace moehub {

// A stream that 0.7.0 or earlier saved names only its model's fingerprint. This notes in `data_dir` which
// tokenizer and end tokens `model` has, and returns the fingerprints of all the models noted there with the
// same. Whatever the disk loses only makes the set smaller.
std::set<uint64_t> note_tokenizer(const std::filesystem::path& data_dir, const ModelFolder& model);

}  // namespace moehub
