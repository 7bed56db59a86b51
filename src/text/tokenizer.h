#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/ids.h"
#include "base/result.h"
#include "text/token_limits.h"

namespace moehub {

class ChatTemplate;
struct TokenIndex;

// The contents of those of kTextFileNames that a checkpoint has.
using TextFiles = std::map<std::string, std::string>;
constexpr const char* kTextFileNames[] = {"tokenizer.json", "tokenizer_config.json", "generation_config.json",
                                          "chat_template.jinja", "special_tokens_map.json"};
// An import only checks it.
constexpr const char* kAddedTokensFile = "added_tokens.json";

// The rules by which a checkpoint's files are read. A model folder keeps those that it was imported with.
enum class TokenizerVersion : uint8_t {
  kFirst = 1,   // only a token's own flag makes it a control token, and NFC is Unicode 15's
  kSecond = 2,  // a template gets only the start, end, padding and unknown tokens
  kThird = 3,
  kNewest = kThird,
};

// Those of a checkpoint's files that `transformers` reads. Refuses a generation setting or an added token
// that would be ignored.
Result<TextFiles> text_files_to_import(TextFiles files);

// A model's vocabulary, with the chat format and sampling settings that come with it. Immutable, so
// thread-safe.
class Tokenizer {
 public:
  // From a tokenizer.model file: SentencePiece with byte fallback. Refuses one that alters what it encodes.
  static Result<std::shared_ptr<const Tokenizer>> load(std::string_view serialized);
  // The one that `moehub synth` writes, without a folder.
  static std::shared_ptr<const Tokenizer> synthetic();
  // Byte-level BPE. Refuses, by file and setting, whatever we would not do as `transformers` does.
  // `may_lack_special_tokens` is for a folder from before 0.8.0, which did not keep special_tokens_map.json.
  static Result<std::shared_ptr<const Tokenizer>> from_checkpoint(
      const TextFiles& files, const TokenLimits& limits, TokenizerVersion version = TokenizerVersion::kNewest,
      bool may_lack_special_tokens = false);

  // `text` is valid UTF-8. Adds no start or end token, and no text can yield a control token.
  std::vector<Token> encode(std::string_view text) const { return encode_(text); }
  // Valid UTF-8: bytes that form no character become U+FFFD. Every token must be below size().
  std::string decode(std::span<const Token> tokens) const;

  // What one token adds to a text: maybe part of a character, or nothing for a control token or an unused id.
  std::string_view bytes_of(Token token) const { return token_bytes_[token]; }
  const std::map<Token, std::string>& control_tokens() const { return control_tokens_; }
  // A text of n bytes has at least n / longest_token_bytes() tokens.
  size_t longest_token_bytes() const { return longest_token_bytes_; }
  // The first call makes it, which takes a moment for a large vocabulary.
  const TokenIndex& index() const;
  uint32_t size() const { return token_bytes_.size(); }
  Token eos_token() const { return eos_token_; }

  bool is_from_checkpoint() const { return default_settings_ != nullptr; }
  // The oldest version that reads its files as the newest does.
  TokenizerVersion version_needed() const { return version_needed_; }
  // What the newest version makes of the same files, but with no template if it refuses that. Null if this
  // one is the same.
  const Tokenizer* by_newest_rules() const { return by_newest_rules_.get(); }
  // Null unless it is from a checkpoint that has one.
  const ChatTemplate* chat_template() const { return chat_template_.get(); }
  // An object with the sampling fields that stand in for those that a request leaves out.
  const nlohmann::json& default_settings() const;

 private:
  struct LazyIndex {
    std::once_flag made;
    std::shared_ptr<const TokenIndex> index;
  };

  Tokenizer() = default;
  void set_token_bytes(std::vector<std::string> token_bytes);

  std::function<std::vector<Token>(std::string_view)> encode_;
  std::vector<std::string> token_bytes_;
  std::map<Token, std::string> control_tokens_;
  std::shared_ptr<LazyIndex> index_;
  size_t longest_token_bytes_ = 1;
  Token eos_token_ = 0;
  TokenizerVersion version_needed_ = TokenizerVersion::kFirst;
  std::shared_ptr<const Tokenizer> by_newest_rules_;
  std::shared_ptr<const ChatTemplate> chat_template_;
  std::shared_ptr<const nlohmann::json> default_settings_;
};

}  // namespace moehub
