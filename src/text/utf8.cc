#include "text/utf8.h"

#include <boost/locale/utf.hpp>

namespace moehub {
namespace {

// Calls take(offset, text) for each character of the decoded text. Returns how many bytes it consumed.
size_t for_each_character(std::string_view bytes, bool more_may_follow, const auto& take) {
  namespace utf = boost::locale::utf;
  auto start = bytes.begin();
  while (start != bytes.end()) {
    auto next = start;
    const utf::code_point character = utf::utf_traits<char>::decode(next, bytes.end());
    if (character == utf::incomplete && more_may_follow) break;
    const bool valid = character != utf::incomplete && character != utf::illegal;
    take(static_cast<size_t>(start - bytes.begin()), valid ? std::string_view(start, next) : "\uFFFD");
    start = valid ? next : start + 1;
  }
  return start - bytes.begin();
}

}  // namespace

size_t append_valid_utf8(std::string_view bytes, bool more_may_follow, std::string& out) {
  return for_each_character(bytes, more_may_follow, [&](size_t, std::string_view text) { out += text; });
}

size_t CharacterCounter::add(std::string_view piece) {
  const size_t piece_start = unfinished_.size();
  size_t before = characters_;
  unfinished_ += piece;
  const size_t consumed =
      for_each_character(unfinished_, /*more_may_follow=*/true, [&](size_t offset, std::string_view) {
        ++characters_;
        if (offset < piece_start) ++before;
      });
  unfinished_.erase(0, consumed);
  return consumed < piece_start ? before + 1 : before;
}

void CharacterCounter::end_text() {
  characters_ += unfinished_.size();
  unfinished_.clear();
}

}  // namespace moehub
