#pragma once

#include <cstdint>
#include <filesystem>
#include <set>

#include "model/model_folder.h"

namespace moehub {

// A saved answer is token ids, which another tokenizer would turn into other text. This notes in `data_dir`
// which tokenizer `model` has, and returns the fingerprints of all the models noted there with the same one.
// Whatever the disk loses only makes the set smaller.
std::set<uint64_t> note_tokenizer(const std::filesystem::path& data_dir, const ModelFolder& model);

}  // namespace moehub
