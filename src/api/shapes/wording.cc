#include "api/shapes/wording.h"

#include <iterator>

#include <fmt/format.h>

namespace moehub {
namespace {

// U+0085, U+2028 and U+2029 are legal in JSON, but clients that split with Python's splitlines() would cut an
// event in two at them.
constexpr std::pair<std::string_view, std::string_view> kLineBreakEscapes[] = {
    {"\u0085", "\\u0085"}, {"\u2028", "\\u2028"}, {"\u2029", "\\u2029"}};

}  // namespace

void append_number(uint64_t number, std::string& out) {
  const fmt::format_int digits(number);
  out.append(digits.data(), digits.size());
}

void append_json_string(std::string_view text, std::string& out) {
  out += '"';
  for (const char byte : text) {
    if (byte == '"' || byte == '\\') {
      out += '\\';
      out += byte;
    } else if (byte == '\n') {
      out += "\\n";
    } else if (static_cast<uint8_t>(byte) < ' ') {
      fmt::format_to(std::back_inserter(out), "\\u{:04x}", static_cast<int>(byte));
    } else {
      out += byte;
      if (static_cast<uint8_t>(byte) < 0x80) continue;
      for (const auto& [raw, escaped] : kLineBreakEscapes) {
        if (out.ends_with(raw)) out.replace(out.size() - raw.size(), raw.size(), escaped);
      }
    }
  }
  out += '"';
}

std::string_view name_of(Finish finish) {
  switch (finish) {
    case Finish::kStop:
      return "stop";
    case Finish::kLength:
      return "length";
    case Finish::kCancelled:
      return "cancelled";
    case Finish::kDeadline:
      return "deadline_exceeded";
    default:
      return "diverged";
  }
}

ApiError error_of(Finish finish, const StreamId& id) {
  const auto error = [&](int status, const char* message) {
    return ApiError{.status = status, .code = std::string(name_of(finish)), .message = message, .stream = id};
  };
  if (finish == Finish::kCancelled) return error(409, "the stream was cancelled");
  if (finish == Finish::kDeadline) return error(504, "the stream was still unfinished at its deadline");
  return error(500, "the stream was stopped because two machines computed different tokens");
}

}  // namespace moehub
