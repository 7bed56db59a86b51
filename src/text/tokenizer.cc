#include "text/tokenizer.h"

#include <algorithm>

#include <fmt/core.h>
#include <sentencepiece_processor.h>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "text/grammar/token_index.h"
#include "text/synthetic_vocabulary.h"
#include "text/utf8.h"

namespace moehub {
namespace {

// SentencePiece spells a space with this character, so a real one in a text would come back as a space.
constexpr std::string_view kSpaceMark = "\u2581";
constexpr std::string_view kRoundTripSample = "  Two  spaces,\ta tab,\r\n\uFB01 \u00A0\u2581 and \U0001F33F ";

std::string piece_bytes(const sentencepiece::SentencePieceProcessor& processor, int id) {
  if (processor.IsControl(id) || processor.IsUnknown(id)) return {};
  const std::string& piece = processor.IdToPiece(id);
  // The library has checked that byte pieces read <0xHH>.
  if (processor.IsByte(id)) return {static_cast<char>(std::stoi(piece.substr(3, 2), nullptr, 16))};
  return boost::replace_all_copy(piece, kSpaceMark, " ");
}

std::vector<Token> encode_pieces(const sentencepiece::SentencePieceProcessor& processor,
                                 std::string_view text) {
  std::vector<Token> tokens;
  while (true) {
    const size_t mark = text.find(kSpaceMark);
    const std::vector<int> ids = processor.EncodeAsIds(text.substr(0, mark));
    tokens.insert(tokens.end(), ids.begin(), ids.end());
    if (mark == std::string_view::npos) return tokens;
    for (const uint8_t byte : kSpaceMark)
      tokens.push_back(processor.PieceToId(fmt::format("<0x{:02X}>", byte)));
    text.remove_prefix(mark + kSpaceMark.size());
  }
}

}  // namespace

Result<std::shared_ptr<const Tokenizer>> Tokenizer::load(std::string_view serialized) {
  const auto processor = std::make_shared<sentencepiece::SentencePieceProcessor>();
  if (const auto status = processor->LoadFromSerializedProto(serialized); !status.ok()) {
    return fail(fmt::format("is not a SentencePiece model ({})", status.message()));
  }
  Tokenizer tokenizer;
  std::vector<std::string> token_bytes;
  for (int id = 0; id < processor->GetPieceSize(); ++id) {
    token_bytes.push_back(piece_bytes(*processor, id));
    if (token_bytes.back().empty()) tokenizer.control_tokens_[id] = processor->IdToPiece(id);
  }
  tokenizer.set_token_bytes(std::move(token_bytes));
  tokenizer.eos_token_ = processor->eos_id();
  tokenizer.encode_ = [processor](std::string_view text) { return encode_pieces(*processor, text); };
  if (tokenizer.decode(tokenizer.encode(kRoundTripSample)) != kRoundTripSample) {
    return fail("alters text: it needs byte fallback, no normalization and no dummy prefix");
  }
  return std::make_shared<const Tokenizer>(std::move(tokenizer));
}

std::shared_ptr<const Tokenizer> Tokenizer::synthetic() {
  static const auto tokenizer = load(synthetic_tokenizer_model()).value();
  return tokenizer;
}

void Tokenizer::set_token_bytes(std::vector<std::string> token_bytes) {
  token_bytes_ = std::move(token_bytes);
  index_ = std::make_shared<LazyIndex>();
  for (const std::string& bytes : token_bytes_) {
    longest_token_bytes_ = std::max(longest_token_bytes_, bytes.size());
  }
}

const TokenIndex& Tokenizer::index() const {
  std::call_once(index_->made, [this] { index_->index = std::make_shared<const TokenIndex>(token_bytes_); });
  return *index_->index;
}

std::string Tokenizer::decode(std::span<const Token> tokens) const {
  std::string bytes;
  for (const Token token : tokens) {
    MOEHUB_CHECK(token < size());
    bytes += bytes_of(token);
  }
  return valid_utf8(bytes);
}

const nlohmann::json& Tokenizer::default_settings() const {
  static const nlohmann::json kNone = nlohmann::json::object();
  return default_settings_ ? *default_settings_ : kNone;
}

}  // namespace moehub
