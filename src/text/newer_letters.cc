#include "text/newer_letters.h"

#include <algorithm>
#include <span>

#include <boost/locale/utf.hpp>

namespace moehub {
namespace {

struct Run {
  char32_t first;
  char32_t last;
};

// The code points that \p{L} and \p{N} match in `tokenizers` 0.23 and that Unicode 14 leaves unassigned.
constexpr Run kLetters[] = {
    {0x1c89, 0x1c8a},   {0xa7cb, 0xa7cd},   {0xa7da, 0xa7dc},   {0x105c0, 0x105f3}, {0x10d4a, 0x10d65},
    {0x10d6f, 0x10d85}, {0x10ec2, 0x10ec4}, {0x1123f, 0x11240}, {0x11380, 0x11389}, {0x1138b, 0x1138b},
    {0x1138e, 0x1138e}, {0x11390, 0x113b5}, {0x113b7, 0x113b7}, {0x113d1, 0x113d1}, {0x113d3, 0x113d3},
    {0x11bc0, 0x11be0}, {0x11f02, 0x11f02}, {0x11f04, 0x11f10}, {0x11f12, 0x11f33}, {0x1342f, 0x1342f},
    {0x13441, 0x13446}, {0x13460, 0x143fa}, {0x16100, 0x1611d}, {0x16d40, 0x16d6c}, {0x18cff, 0x18cff},
    {0x1b132, 0x1b132}, {0x1b155, 0x1b155}, {0x1df25, 0x1df2a}, {0x1e030, 0x1e06d}, {0x1e4d0, 0x1e4eb},
    {0x1e5d0, 0x1e5ed}, {0x1e5f0, 0x1e5f0}, {0x2b739, 0x2b739}, {0x2ebf0, 0x2ee5d}, {0x31350, 0x323af}};
constexpr Run kDigits[] = {{0x10d40, 0x10d49}, {0x116d0, 0x116e3}, {0x11bf0, 0x11bf9}, {0x11f50, 0x11f59},
                           {0x16130, 0x16139}, {0x16d70, 0x16d79}, {0x1ccf0, 0x1ccf9}, {0x1d2c0, 0x1d2d3},
                           {0x1e4f0, 0x1e4f9}, {0x1e5f1, 0x1e5fa}};

bool is_in(std::span<const Run> runs, char32_t point) {
  const auto run = std::ranges::lower_bound(runs, point, {}, &Run::last);
  return run != runs.end() && run->first <= point;
}

}  // namespace

std::string with_older_letters(std::string_view text) {
  using Utf8 = boost::locale::utf::utf_traits<char>;
  std::string older(text);
  for (auto next = older.begin(); next != older.end();) {
    const auto start = next;
    const char32_t point = Utf8::decode(next, older.end());
    if (point < kLetters[0].first) continue;
    if (is_in(kLetters, point)) Utf8::encode(point < 0x10000 ? 0x4e00 : 0x20000, start);
    if (is_in(kDigits, point)) Utf8::encode(0x1d7ce, start);
  }
  return older;
}

}  // namespace moehub
