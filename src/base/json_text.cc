#include "base/json_text.h"

#include <iterator>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

// A first pass that builds nothing. The library's own callback parser takes quadratic time on lists of
// objects.
class LimitChecker final : public json::json_sax_t {
 public:
  LimitChecker(size_t max_values, int free_levels) : max_values_(max_values), depth_(-free_levels) {}
  const std::string& complaint() const { return complaint_; }

  bool null() override { return count(); }
  bool boolean(bool) override { return count(); }
  bool number_integer(int64_t) override { return count(); }
  bool number_unsigned(uint64_t) override { return count(); }
  bool number_float(double, const std::string&) override { return count(); }
  bool string(std::string&) override { return count(); }
  bool binary(json::binary_t&) override { return count(); }
  bool key(std::string&) override { return true; }
  bool start_object(size_t) override { return descend(); }
  bool start_array(size_t) override { return descend(); }
  bool end_object() override { return ascend(); }
  bool end_array() override { return ascend(); }
  bool parse_error(size_t position, const std::string&, const json::exception& error) override {
    if (std::string_view(error.what()).find("- invalid string: surrogate") != std::string_view::npos) {
      return refuse(fmt::format(
          "has an unpaired surrogate escape, as when text is cut in the middle of an emoji (at byte {})",
          position));
    }
    return refuse(fmt::format("is not valid JSON in UTF-8 (at byte {})", position));
  }

 private:
  bool count() {
    return ++values_ <= max_values_ || refuse(fmt::format("has more than {} values", max_values_));
  }
  bool descend() {
    return ++depth_ <= kMaxJsonDepth ? count()
                                     : refuse(fmt::format("nests more than {} levels deep", kMaxJsonDepth));
  }
  bool ascend() {
    --depth_;
    return true;
  }
  bool refuse(std::string complaint) {
    complaint_ = std::move(complaint);
    return false;
  }

  size_t max_values_;
  size_t values_ = 0;
  int depth_;
  std::string complaint_;
};

// U+0085, U+2028 and U+2029 are legal in JSON, but clients that split with Python's splitlines() would cut an
// event in two at them.
constexpr std::pair<std::string_view, std::string_view> kLineBreakEscapes[] = {
    {"\u0085", "\\u0085"}, {"\u2028", "\\u2028"}, {"\u2029", "\\u2029"}};

Result<json> parse_checked(std::string_view text, LimitChecker checker) {
  // The library would take a NUL for the end of the text.
  if (const size_t nul = text.find('\0'); nul != std::string_view::npos) {
    return fail(fmt::format("is not valid JSON in UTF-8 (NUL at byte {})", nul + 1));
  }
  if (!json::sax_parse(text, &checker)) return fail(checker.complaint());
  json value = json::parse(text);
  if (!value.is_object()) return fail("must be a JSON object");
  return value;
}

}  // namespace

Result<json> parse_json_object(std::string_view text, size_t max_values) {
  return parse_checked(text, {max_values, /*free_levels=*/0});
}

Result<json> parse_json_line(std::string_view line) {
  // One of its fields may be a request's whole body.
  Result<json> value = parse_checked(line, {SIZE_MAX, /*free_levels=*/1});
  if (!value)
    return fail(value.error().message + "; write one whole object on each line, with no list around them");
  return value;
}

uint64_t json_count(const json& value) {
  if (!value.is_number_unsigned())
    throw json::type_error::create(302, "a count must be a whole number", &value);
  return value;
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

}  // namespace moehub
