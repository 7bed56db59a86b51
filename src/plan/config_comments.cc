#include "plan/config_comments.h"

#include <algorithm>
#include <map>
#include <vector>

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>

#include "base/toml.h"

namespace moehub {
namespace {

struct Place {
  std::string table;
  std::string key;  // empty for the table's header

  auto operator<=>(const Place&) const = default;
};

// By line, from 1.
using Places = std::map<size_t, Place>;

void add_places(const toml::table& table, const std::string& name, Places& places) {
  for (const auto& [key, value] : table) {
    const auto add_inner = [&, kind = key.str()](const toml::table& inner) {
      std::string inner_name(kind);
      for (const char* naming : {"name", "path"}) {
        if (const auto* text = inner[naming].as_string()) inner_name += ' ' + text->get();
      }
      if (const auto* number = inner["number"].as_integer()) inner_name += fmt::format(" {}", number->get());
      places.emplace(inner.source().begin.line, Place{inner_name, ""});
      add_places(inner, inner_name, places);
    };
    if (value.is_table()) {
      add_inner(*value.as_table());
    } else if (value.is_array_of_tables()) {
      for (const toml::node& inner : *value.as_array()) add_inner(*inner.as_table());
    } else {
      for (size_t line = key.source().begin.line; line <= value.source().end.line; ++line)
        places.emplace(line, Place{name, std::string(key.str())});
    }
  }
}

Places places_in(std::string_view text) {
  Places places;
  try {
    add_places(toml::parse(text), "", places);
  } catch (const toml::parse_error&) {
    return {};
  }
  return places;
}

// The position after the string that begins at `start`.
size_t end_of_string(std::string_view text, size_t start) {
  const char quote = text[start];
  const std::string three(3, quote);
  const std::string closing = text.substr(start).starts_with(three) ? three : std::string(1, quote);
  size_t at = start + closing.size();
  while (at < text.size() && !text.substr(at).starts_with(closing))
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  return std::min(text.find_first_not_of(quote, at), text.size());
}

// By line. The parser does not keep them.
std::map<size_t, std::string> comments_in(std::string_view text) {
  std::map<size_t, std::string> comments;
  for (size_t at = 0, line = 1; at < text.size();) {
    size_t end = at + 1;
    if (text[at] == '"' || text[at] == '\'') end = end_of_string(text, at);
    if (text[at] == '#') {
      end = std::min(text.find_first_of("\r\n", at), text.size());
      comments[line] = text.substr(at, end - at);
    }
    line += std::ranges::count(text.substr(at, end - at), '\n');
    at = end;
  }
  return comments;
}

std::vector<std::string> lines_of(std::string_view text) {
  std::vector<std::string> lines;
  return boost::split(lines, text, boost::is_any_of("\n"));
}

// The one that it is beside or above, unless it ends a table with no empty line between.
std::pair<size_t, Place> place_of_comment(size_t line, const Places& places,
                                          const std::vector<std::string>& lines) {
  if (places.empty()) return {};
  const auto next = places.lower_bound(line);
  if (next == places.end()) return *places.rbegin();
  if (next == places.begin() || next->first == line || !next->second.key.empty()) return *next;
  for (size_t between = std::prev(next)->first + 1; between < line; ++between) {
    if (boost::trim_copy(lines[between - 1]).empty()) return *next;
  }
  return *std::prev(next);
}

}  // namespace

std::string with_comments_of(std::string_view replaced, std::string_view text) {
  const Places old_places = places_in(replaced);
  const std::vector<std::string> old_lines = lines_of(replaced);
  const std::vector<std::string> lines = lines_of(text);
  std::map<Place, size_t> line_of{{Place(), 1}};
  std::map<std::string, size_t> line_after;  // by table
  for (const auto& [line, place] : places_in(text)) {
    line_of.emplace(place, line);
    line_after[place.table] = line + 1;
  }

  std::map<size_t, std::string> above;
  std::map<size_t, std::string> beside;
  std::map<std::string, std::string> of_gone_tables;
  for (const auto& [old_line, comment] : comments_in(replaced)) {
    const auto [line, place] = place_of_comment(old_line, old_places, old_lines);
    const std::string alone =
        (line == old_line ? "# " + boost::trim_copy(old_lines[line - 1]) : comment) + '\n';
    const auto kept = line_of.find(place);
    if (!line_after.contains(place.table)) {
      of_gone_tables[place.table] += alone;
    } else if (line < old_line || kept == line_of.end()) {
      above[line_after[place.table]] += alone;
    } else if (line == old_line && !beside.contains(kept->second) &&
               lines[kept->second - 1].size() + comment.size() < kMaxLineBytes) {
      beside[kept->second] = ' ' + comment;
    } else {
      above[kept->second] += comment + '\n';
    }
  }
  for (const auto& [table, comments] : of_gone_tables)
    above[lines.size()] += fmt::format("\n# Of {:?}, which is gone:\n{}", table, comments);

  std::string out;
  for (size_t line = 1; line < lines.size(); ++line)
    out += above[line] + lines[line - 1] + beside[line] + '\n';
  return out + above[lines.size()];
}

}  // namespace moehub
