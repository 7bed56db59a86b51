#include "text/synthetic_vocabulary.h"

#include <array>
#include <bit>
#include <iterator>
#include <sstream>
#include <unordered_set>
#include <vector>

#include <fmt/core.h>

#include "base/check.h"

namespace moehub {
namespace {

constexpr uint32_t kReservedPieces = 3 + 256;
constexpr const char* kSpace = "\u2581";  // SentencePiece's spelling of a space

constexpr const char* kSymbols = "é è à ç ñ ö ü ß ° € £ – — ‘ ’ “ ” … 's 't ... -- ** ## :// 00 000 20 19";
constexpr const char* kEndings =
    "ing tion sion ment ness able ity ive ous ful less ally ize ise ter der ver ers est ent ant ence ance "
    "ure "
    "ate age ght ould ies ial pro con com pre per ble ple ser user system";
constexpr const char* kWords =
    "the of and to in is that it for was on are as with they be at this have from or one had by but not what "
    "all were we when your can there an each which she do how their if will up other about out many then "
    "them "
    "these so some her would make like into time has two more write see number no way could people my than "
    "first been who its now find long down day did get come made may part over new after also only work know "
    "year most very give our just name good think where help through much before right too any same tell "
    "does "
    "three want well small large such because why here must need different again point world between should "
    "last never start while might next those both during without under early high low every second change "
    "hello please question answer explain summary report data market price cost growth revenue quarter risk "
    "customer company product sales rate value model system result analysis forecast trend table assistant";
constexpr const char* kOnsets =
    "b c d f g h j k l m n p r s t v w y br ch cl cr dr fl fr gr pl pr sh sp st th tr wh";
constexpr const char* kVowels = "a e i o u ea ou";
constexpr const char* kCodas = "n r t s l d m p ng st nd ck nt ll ss th rt sh ch g x";

std::vector<std::string> split_words(const char* text) {
  std::istringstream words(text);
  return {std::istream_iterator<std::string>(words), {}};
}

std::string capitalized(std::string word) {
  word[0] += 'A' - 'a';
  return word;
}

// The most useful first, since the list is cut off where the vocabulary is full.
std::vector<std::string> candidate_pieces() {
  std::vector<std::string> pieces = {kSpace, fmt::format("{0}{0}", kSpace),
                                     fmt::format("{0}{0}{0}{0}", kSpace)};
  const auto add_alone_and_after_space = [&pieces](const std::string& piece) {
    pieces.insert(pieces.end(), {piece, kSpace + piece});
  };
  for (char character = '!'; character <= '~'; ++character) add_alone_and_after_space({character});
  for (const std::string& symbol : split_words(kSymbols)) pieces.push_back(symbol);
  for (const std::string& ending : split_words(kEndings)) add_alone_and_after_space(ending);
  for (const std::string& word : split_words(kWords)) {
    pieces.push_back(kSpace + word);
    add_alone_and_after_space(capitalized(word));
  }
  std::vector<std::string> open_syllables;
  for (const std::string& vowel : split_words(kVowels)) {
    for (const std::string& coda : split_words(kCodas)) add_alone_and_after_space(vowel + coda);
    for (const std::string& onset : split_words(kOnsets)) open_syllables.push_back(onset + vowel);
  }
  for (const std::string& syllable : open_syllables) add_alone_and_after_space(syllable);
  for (const std::string& coda : split_words(kCodas)) {
    for (const std::string& syllable : open_syllables) {
      pieces.push_back(fmt::format("{}{}{}", kSpace, syllable, coda));
    }
  }
  return pieces;
}

// Debian ships neither SentencePiece's schema nor its generated classes, so these write the few fields
// needed.
std::string varint(uint32_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}

std::string integer_field(uint32_t number, uint32_t value) { return varint(number << 3) + varint(value); }

std::string float_field(uint32_t number, float value) {
  const auto bytes = std::bit_cast<std::array<char, 4>>(value);
  return varint(number << 3 | 5) + std::string(bytes.begin(), bytes.end());
}

std::string bytes_field(uint32_t number, const std::string& bytes) {
  return varint(number << 3 | 2) + varint(bytes.size()) + bytes;
}

// Names and numbers from sentencepiece_model.proto.
enum ModelField { kPieces = 1, kTrainerSpec = 2, kNormalizerSpec = 3 };
enum PieceField { kPiece = 1, kScore = 2, kType = 3 };
enum TrainerField { kVocabSize = 4, kByteFallback = 35 };
enum NormalizerField { kName = 1, kAddDummyPrefix = 3, kRemoveExtraWhitespaces = 4 };
enum PieceType { kNormal = 1, kUnknown = 2, kControl = 3, kByte = 6 };

// Equal whole scores make the unigram search choose the fewest tokens, with no rounding.
std::string piece_field(const std::string& piece, PieceType type) {
  return bytes_field(kPieces,
                     bytes_field(kPiece, piece) + float_field(kScore, -1) + integer_field(kType, type));
}

}  // namespace

std::string synthetic_tokenizer_model(uint32_t vocabulary) {
  std::string model =
      piece_field("<unk>", kUnknown) + piece_field("<s>", kControl) + piece_field("</s>", kControl);
  for (int byte = 0; byte < 256; ++byte) model += piece_field(fmt::format("<0x{:02X}>", byte), kByte);
  std::unordered_set<std::string> taken;
  for (const std::string& piece : candidate_pieces()) {
    if (kReservedPieces + taken.size() == kSyntheticVocabulary) break;
    if (taken.insert(piece).second) model += piece_field(piece, kNormal);
  }
  MOEHUB_CHECK(kReservedPieces + taken.size() == kSyntheticVocabulary);
  for (uint32_t id = kSyntheticVocabulary; id < vocabulary; ++id)
    model += piece_field(fmt::format("q{}", id), kNormal);
  model += bytes_field(kTrainerSpec, integer_field(kVocabSize, vocabulary) + integer_field(kByteFallback, 1));
  model += bytes_field(kNormalizerSpec, bytes_field(kName, "identity") + integer_field(kAddDummyPrefix, 0) +
                                            integer_field(kRemoveExtraWhitespaces, 0));
  return model;
}

}  // namespace moehub
