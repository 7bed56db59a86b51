#pragma once

#include <cstdint>
#include <string>

namespace moehub {

constexpr uint32_t kSyntheticVocabulary = 4096;

// The contents of a synthetic model's tokenizer.model, always the same: <unk>, <s>, </s>, the 256 bytes, then
// single characters, common English words and syllables. Any ids past those are spelled "q4096" and so on.
std::string synthetic_tokenizer_model(uint32_t vocabulary = kSyntheticVocabulary);

}  // namespace moehub
