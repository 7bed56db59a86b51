#include "text/jinja/strings.h"

#include <algorithm>
#include <cstring>

#include <fmt/core.h>
#include <utf8proc.h>
#include <boost/locale/utf.hpp>

#include "text/jinja/control_marks.h"

namespace moehub::jinja {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

constexpr std::string_view kPythonSpaces =
    "\t\n\v\f\r\x1c\x1d\x1e\x1f \u0085\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008"
    "\u2009\u200a\u2028\u2029\u202f\u205f\u3000";

bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }

bool is_among(std::string_view character, std::string_view characters) {
  Budget::spend(1 + characters.size() / 256);
  return characters.find(character) != std::string_view::npos;
}

std::string_view without_any_of(std::string_view text, std::string_view characters, bool left, bool right) {
  for (std::string_view rest = text; left && !rest.empty() && is_among(take_character(rest), characters);)
    text = rest;
  while (right && !text.empty()) {
    size_t start = text.size() - 1;
    while (start > 0 && continues_character(text[start])) --start;
    if (!is_among(text.substr(start), characters)) break;
    text = text.substr(0, start);
  }
  return text;
}

std::vector<Value> words_of(std::string_view text, int64_t most_cuts) {
  std::vector<Value> words;
  while (!(text = without_spaces(text, true, false)).empty()) {
    std::string_view after = std::ssize(words) == most_cuts ? "" : text;
    for (std::string_view rest = after; !rest.empty() && !is_among(take_character(rest), kPythonSpaces);)
      after = rest;
    words.emplace_back(text.substr(0, text.size() - after.size()));
    text = after;
  }
  return words;
}

std::vector<Value> parts_of(std::string_view text, std::string_view separator, int64_t most_cuts) {
  if (separator.empty()) unsupported("an empty separator");
  std::vector<Value> parts;
  for (size_t cut = 0; std::ssize(parts) != most_cuts && (cut = find_text(text, separator)) != text.npos;) {
    parts.emplace_back(text.substr(0, cut));
    text.remove_prefix(cut + separator.size());
  }
  parts.emplace_back(text);
  return parts;
}

bool has_special_casing(char32_t point) {
  constexpr std::pair<char32_t, char32_t> kRanges[] = {
      {0xdf, 0xdf},   {0x130, 0x130}, {0x149, 0x149},   {0x1f0, 0x1f0},   {0x390, 0x390},  {0x3a3, 0x3a3},
      {0x3b0, 0x3b0}, {0x587, 0x587}, {0x1e96, 0x1e9a}, {0x1f50, 0x1ffc}, {0xfb00, 0xfb17}};
  return std::ranges::any_of(kRanges,
                             [&](auto range) { return range.first <= point && point <= range.second; });
}

}  // namespace

std::string_view take_character(std::string_view& text) {
  const size_t length = std::find_if_not(text.begin() + 1, text.end(), continues_character) - text.begin();
  return std::exchange(text, text.substr(length)).substr(0, length);
}

char32_t code_point_of(std::string_view character) {
  auto next = character.begin();
  return Utf8::decode(next, character.end());
}

int64_t count_characters(std::string_view text) {
  Budget::spend_on_bytes(text.size());
  return std::ranges::count_if(text, [](char byte) { return !continues_character(byte) && !is_mark(byte); });
}

std::vector<Value> characters_of(std::string_view text) {
  if (has_marks(text)) unsupported("the characters of a control token");
  std::vector<Value> characters;
  while (!text.empty()) characters.emplace_back(take_character(text));
  return characters;
}

std::string_view without_spaces(std::string_view text, bool left, bool right) {
  return without_any_of(text, kPythonSpaces, left, right);
}

std::string stripped(const std::string& text, const Value& characters, bool left, bool right) {
  const std::string unwanted =
      is_given(characters) ? searched_for("", characters.text()) : std::string(kPythonSpaces);
  std::string rest(without_any_of(text, unwanted, left, right));
  if (has_marks(text) && without_marks(rest) != without_any_of(without_marks(text), unwanted, left, right))
    unsupported("`strip` on a control token");
  return rest;
}

std::string searched_for(const std::string& wanted, const std::string& text) {
  Budget::spend_on_bytes(wanted.size() + text.size());
  return has_marks(wanted) ? text : without_marks(text);
}

size_t find_text(std::string_view text, std::string_view wanted) {
  const void* found = memmem(text.data(), text.size(), wanted.data(), wanted.size());
  return found != nullptr ? static_cast<const char*>(found) - text.data() : std::string_view::npos;
}

std::vector<Value> split(const std::string& text, const Value& separator, int64_t most_cuts) {
  const bool at_spaces = !is_given(separator);
  const auto cut = [&](const std::string& whole) {
    Budget::spend_on_bytes(whole.size());
    return at_spaces ? words_of(whole, most_cuts) : parts_of(whole, separator.text(), most_cuts);
  };
  std::vector<Value> parts = cut(text);
  if (!has_marks(text)) return parts;
  const auto cuts_a_token = [](const Value& part) {
    return std::ranges::count(part.text(), kControlBegins) != std::ranges::count(part.text(), kControlEnds);
  };
  if (std::ranges::any_of(parts, cuts_a_token) ||
      parts.size() != cut(searched_for(at_spaces ? "" : separator.text(), text)).size()) {
    unsupported("`split` or `replace` inside a control token");
  }
  return parts;
}

std::string joined(const std::vector<Value>& texts, std::string_view separator) {
  std::string whole;
  for (const Value& text : texts) {
    if (&text != texts.data()) append(whole, separator);
    append(whole, text.text());
  }
  return whole;
}

std::string in_case(std::string_view text, Case wanted) {
  if (has_marks(text)) unsupported("a change of case on a control token");
  Budget::spend(text.size() / 4);
  std::string changed;
  while (!text.empty()) {
    const char32_t point = code_point_of(take_character(text));
    if (has_special_casing(point))
      unsupported(fmt::format("a change of case on U+{:04X}", static_cast<uint32_t>(point)));
    const auto change = wanted == Case::kUpper                            ? utf8proc_toupper
                        : wanted == Case::kCapitalized && changed.empty() ? utf8proc_totitle
                                                                          : utf8proc_tolower;
    Utf8::encode(change(static_cast<int32_t>(point)), std::back_inserter(changed));
  }
  return changed;
}

}  // namespace moehub::jinja
