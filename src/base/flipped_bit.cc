#include "base/flipped_bit.h"

#include <sysexits.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

#include <fmt/core.h>

namespace moehub {
namespace {

FlipHandler& current_handler() {
  static FlipHandler handler = stop_for_flipped_bit;
  return handler;
}

}  // namespace

void report_flipped_bit(std::string_view where) { current_handler()(where); }

void stop_for_flipped_bit(std::string_view where) {
  fmt::print(stderr, "moehub: a bit has flipped in {}: stopping at once; test this machine's memory\n",
             where);
  _exit(EX_OSERR);
}

FlipHandler handle_flipped_bits(FlipHandler handler) {
  return std::exchange(current_handler(), std::move(handler));
}

}  // namespace moehub
