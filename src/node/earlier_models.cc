#include "node/earlier_models.h"

#include <cstdlib>

#include <fmt/format.h>
#include <xxhash.h>

namespace moehub {

// The notes are empty folders, tokenizers/DIGEST/FINGERPRINT, so there is no content to be damaged.
std::set<uint64_t> note_tokenizer(const std::filesystem::path& data_dir, const ModelFolder& model) {
  uint64_t digest = model.config.eos_token;
  // 0.7.0 left these out, so its notes on imported models cannot be trusted, and are not found.
  if (model.tokenizer->is_from_checkpoint()) {
    const std::vector<Token>& ends = model.config.other_end_tokens;
    digest = XXH3_64bits_withSeed(ends.data(), ends.size() * sizeof(Token), digest);
  }
  for (Token token = 0; token < model.tokenizer->size(); ++token) {
    const std::string_view bytes = model.tokenizer->bytes_of(token);
    digest = XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest);
  }
  const std::filesystem::path notes = data_dir / "tokenizers" / fmt::format("{:016x}", digest);
  std::error_code ignored;
  std::filesystem::create_directories(notes / fmt::format("{:016x}", model.fingerprint), ignored);
  std::set<uint64_t> fingerprints;
  for (const auto& note : std::filesystem::directory_iterator(notes, ignored))
    fingerprints.insert(std::strtoull(note.path().filename().c_str(), nullptr, 16));
  return fingerprints;
}

}  // namespace moehub
