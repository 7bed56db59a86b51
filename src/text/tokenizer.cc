#include "text/tokenizer.h"

#include <algorithm>

#include <fmt/core.h>
#include <sentencepiece_processor.h>
#include <boost/algorithm/string/replace.hpp>

#include "base/check.h"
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

}  // namespace

Result<std::shared_ptr<const Tokenizer>> Tokenizer::load(std::string_view serialized) {
  Tokenizer tokenizer;
  tokenizer.processor_ = std::make_shared<sentencepiece::SentencePieceProcessor>();
  auto& processor = *tokenizer.processor_;
  if (const auto status = processor.LoadFromSerializedProto(serialized); !status.ok()) {
    return fail(fmt::format("is not a SentencePiece model ({})", status.message()));
  }
  for (int id = 0; id < processor.GetPieceSize(); ++id) {
    const std::string& bytes = tokenizer.token_bytes_.emplace_back(piece_bytes(processor, id));
    tokenizer.longest_token_bytes_ = std::max(tokenizer.longest_token_bytes_, bytes.size());
  }
  for (const uint8_t byte : kSpaceMark) {
    tokenizer.space_mark_tokens_.push_back(processor.PieceToId(fmt::format("<0x{:02X}>", byte)));
  }
  if (tokenizer.decode(tokenizer.encode(kRoundTripSample)) != kRoundTripSample) {
    return fail("alters text: it needs byte fallback, no normalization and no dummy prefix");
  }
  return std::make_shared<const Tokenizer>(std::move(tokenizer));
}

std::shared_ptr<const Tokenizer> Tokenizer::synthetic() {
  static const auto tokenizer = load(synthetic_tokenizer_model()).value();
  return tokenizer;
}

std::vector<Token> Tokenizer::encode(std::string_view text) const {
  std::vector<Token> tokens;
  while (true) {
    const size_t mark = text.find(kSpaceMark);
    const std::vector<int> ids = processor_->EncodeAsIds(text.substr(0, mark));
    tokens.insert(tokens.end(), ids.begin(), ids.end());
    if (mark == std::string_view::npos) return tokens;
    tokens.insert(tokens.end(), space_mark_tokens_.begin(), space_mark_tokens_.end());
    text.remove_prefix(mark + kSpaceMark.size());
  }
}

std::string Tokenizer::decode(std::span<const Token> tokens) const {
  std::string bytes;
  for (const Token token : tokens) {
    MOEHUB_CHECK(token < size());
    bytes += bytes_of(token);
  }
  std::string text;
  append_valid_utf8(bytes, /*more_may_follow=*/false, text);
  return text;
}

Token Tokenizer::eos_token() const { return processor_->eos_id(); }

}  // namespace moehub
