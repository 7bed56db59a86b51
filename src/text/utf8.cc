#include "text/utf8.h"

#include <boost/locale/utf.hpp>

namespace moehub {

size_t append_valid_utf8(std::string_view bytes, bool more_may_follow, std::string& out) {
  namespace utf = boost::locale::utf;
  auto start = bytes.begin();
  while (start != bytes.end()) {
    auto next = start;
    const utf::code_point character = utf::utf_traits<char>::decode(next, bytes.end());
    if (character == utf::incomplete && more_may_follow) break;
    if (character == utf::incomplete || character == utf::illegal) {
      out += "\uFFFD";
      ++start;
    } else {
      out.append(start, next);
      start = next;
    }
  }
  return start - bytes.begin();
}

}  // namespace moehub
