#include "text/byte_pair_encoder.h"

#include <algorithm>
#include <climits>
#include <mutex>
#include <queue>

#include <oniguruma.h>
#include <utf8proc.h>
#include <boost/locale/encoding_utf.hpp>

#include "base/check.h"
#include "text/newer_letters.h"

namespace moehub {
namespace {

uint64_t pair_key(Token left, Token right) { return uint64_t{left} << 32 | right; }

const uint8_t* bytes_at(std::string_view text, size_t offset) {
  return reinterpret_cast<const uint8_t*>(text.data()) + offset;
}

// utf8proc_map() does all this, but sorts a run of accents in quadratic time.
std::string composed(std::string_view text) {
  constexpr auto kOptions = static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE);
  std::vector<int32_t> points;
  for (const char32_t point : boost::locale::conv::utf_to_utf<char32_t>(text.begin(), text.end())) {
    std::array<int32_t, 4> parts{};
    const auto count = utf8proc_decompose_char(point, parts.data(), parts.size(), kOptions, nullptr);
    MOEHUB_CHECK(count > 0 && count <= std::ssize(parts));
    points.insert(points.end(), parts.begin(), parts.begin() + count);
  }
  const auto accent_class = [](int32_t point) { return utf8proc_get_property(point)->combining_class; };
  for (auto run = points.begin(); (run = std::find_if(run, points.end(), accent_class)) != points.end();) {
    const auto end = std::find_if_not(run, points.end(), accent_class);
    std::ranges::stable_sort(std::exchange(run, end), end, {}, accent_class);
  }
  // utf8proc 2.8 swallows this Hangul vowel after a syllable.
  constexpr int32_t kLastVowel = 0x11a7;
  constexpr int32_t kStandIn = 0xd800;
  std::ranges::replace(points, kLastVowel, kStandIn);
  points.resize(utf8proc_normalize_utf32(points.data(), std::ssize(points), kOptions));
  std::ranges::replace(points, kStandIn, kLastVowel);
  return boost::locale::conv::utf_to_utf<char>(points.data(), points.data() + points.size());
}

// A mark that it does not know stays as it is, and nothing moves or joins across it.
std::string composed_as_unicode_9(std::string_view text) {
  std::string normal;
  auto piece = text.begin();
  for (auto next = text.begin(); next != text.end();) {
    const auto start = next;
    if (!is_newer_mark(boost::locale::utf::utf_traits<char>::decode(next, text.end()))) continue;
    normal.append(composed({piece, start})).append(start, next);
    piece = next;
  }
  return normal + composed({piece, text.end()});
}

}  // namespace

// Keeps a word's symbols in a linked list and their possible merges in a heap, since a word can be a
// megabyte.
class BytePairEncoder::WordMerger {
 public:
  explicit WordMerger(const BytePairEncoder& encoder) : encoder_(encoder) {}

  void encode(std::string_view word, std::vector<Token>& out) {
    if (const auto whole = encoder_.words_.find(std::string(word)); whole != encoder_.words_.end())
      return out.push_back(whole->second);
    symbols_.clear();
    for (const uint8_t byte : word) {
      const auto place = static_cast<int32_t>(symbols_.size());
      if (const auto token = encoder_.byte_tokens_[byte]) symbols_.push_back({*token, place - 1, place + 1});
    }
    for (int32_t place = 0; place < end(); ++place) offer(place);
    while (!offers_.empty()) {
      const auto [rank, place] = offers_.top();
      offers_.pop();
      if (const Merge* merge = merge_at(place); merge != nullptr && merge->rank == rank) join(place, *merge);
    }
    for (int32_t place = 0; place < end(); place = symbols_[place].next) out.push_back(symbols_[place].token);
  }

 private:
  struct Symbol {
    Token token;
    int32_t previous;
    int32_t next;
  };
  using Offer = std::pair<uint32_t, int32_t>;  // rank and place

  int32_t end() const { return static_cast<int32_t>(symbols_.size()); }

  const Merge* merge_at(int32_t place) const {
    if (place < 0 || symbols_[place].next == end()) return nullptr;
    const Symbol& left = symbols_[place];
    const auto found = encoder_.merges_.find(pair_key(left.token, symbols_[left.next].token));
    return found == encoder_.merges_.end() ? nullptr : &found->second;
  }

  void offer(int32_t place) {
    if (const Merge* merge = merge_at(place)) offers_.emplace(merge->rank, place);
  }

  void join(int32_t place, const Merge& merge) {
    Symbol& left = symbols_[place];
    left.token = merge.token;
    left.next = std::exchange(symbols_[left.next].next, end());
    if (left.next != end()) symbols_[left.next].previous = place;
    offer(left.previous);
    offer(place);
  }

  const BytePairEncoder& encoder_;
  std::vector<Symbol> symbols_;
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers_;
};

bool BytePairEncoder::set_word_pattern(std::string_view pattern) {
  static std::once_flag initialized;
  std::call_once(initialized, [] {
    OnigEncoding encoding = ONIG_ENCODING_UTF8;
    onig_initialize(&encoding, 1);
    // Else a run of millions of spaces would fail to match.
    onig_set_retry_limit_in_match(ULONG_MAX);
  });
  OnigRegex regex = nullptr;
  if (onig_new(&regex, bytes_at(pattern, 0), bytes_at(pattern, pattern.size()), ONIG_OPTION_NONE,
               ONIG_ENCODING_UTF8, ONIG_SYNTAX_ONIGURUMA, nullptr) != ONIG_NORMAL) {
    return false;
  }
  word_pattern_.reset(regex, onig_free);
  return true;
}

void BytePairEncoder::add_merge(Token left, Token right, Token merged) {
  merges_[pair_key(left, right)] = {next_rank_++, merged};
}

void BytePairEncoder::add_literal(const std::string& text, Token token) {
  literals_[text] = token;
  literal_lengths_.insert(text.size());
  literal_starts_.set(static_cast<uint8_t>(text.front()));
}

std::vector<Token> BytePairEncoder::encode(std::string_view text) const {
  std::vector<Token> tokens;
  size_t start = 0;
  for (size_t at = 0; at < text.size(); at = std::max(at + 1, start)) {
    if (!literal_starts_[static_cast<uint8_t>(text[at])]) continue;
    for (const size_t length : literal_lengths_) {
      const auto literal = literals_.find(text.substr(at, length));
      if (literal == literals_.end()) continue;
      encode_words(text.substr(start, at - start), tokens);
      tokens.push_back(literal->second);
      start = at + literal->first.size();
      break;
    }
  }
  encode_words(text.substr(start), tokens);
  return tokens;
}

void BytePairEncoder::encode_words(std::string_view text, std::vector<Token>& out) const {
  if (text.empty()) return;
  std::string normal;
  if (nfc_ != Nfc::kNone)
    text = normal = nfc_ == Nfc::kUnicode9 ? composed_as_unicode_9(text) : composed(text);
  const std::string matched = with_older_letters(text);
  WordMerger merger(*this);
  size_t unmatched = 0;  // what lies between matches is a word too
  for (size_t at = 0; at < text.size();) {
    const int length =
        onig_match(word_pattern_.get(), bytes_at(matched, 0), bytes_at(matched, matched.size()),
                   bytes_at(matched, at), nullptr, ONIG_OPTION_NONE);
    MOEHUB_CHECK(length >= ONIG_MISMATCH);
    if (length <= 0) {
      at += ONIGENC_MBC_ENC_LEN(ONIG_ENCODING_UTF8, bytes_at(text, at));
      continue;
    }
    merger.encode(text.substr(unmatched, at - unmatched), out);
    merger.encode(text.substr(at, length), out);
    unmatched = at += length;
  }
  merger.encode(text.substr(unmatched), out);
}

}  // namespace moehub
