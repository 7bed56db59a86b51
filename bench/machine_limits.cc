// Prints what the cores that it may use can do in a second, as JSON.

#include <fmt/core.h>

#include "base/parallel.h"
#include "kernel_limits.h"

int main() {
  const moehub::Isa isa = moehub::active_isa();
  const moehub::Limits limits = moehub::measure_limits(isa, moehub::available_cores());
  fmt::print(R"({{"isa": "{}", "multiply_adds": {:.0f}, "four_bit_multiply_adds": {:.0f}, "bytes": {:.0f}}})"
             "\n",
             moehub::isa_name(isa), limits.multiply_adds, limits.four_bit_multiply_adds, limits.bytes);
}
