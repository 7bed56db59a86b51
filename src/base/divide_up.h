#pragma once

#include <concepts>
#include <type_traits>

namespace moehub {

template <std::unsigned_integral Value, std::unsigned_integral Parts>
constexpr std::common_type_t<Value, Parts> divide_up(Value value, Parts parts) {
  return (value + parts - 1) / parts;
}

}  // namespace moehub
