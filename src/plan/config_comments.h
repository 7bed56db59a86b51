#pragma once

#include <string>
#include <string_view>

namespace moehub {

// The parser recurses once for each level of a dotted key.
constexpr size_t kMaxLineBytes = 4096;

// Gives a cluster file that has no comments those of the file that it replaces, each by its key or table. One
// whose key is gone stays with its table, and one whose table is gone goes to the end.
std::string with_comments_of(std::string_view replaced, std::string_view text);

}  // namespace moehub
