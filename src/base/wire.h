#pragma once

// The flat encoding, of hot messages and of what is hashed: an aggregate's fields in order, little-endian,
// with a 32-bit count before each string, vector and byte view, and a flag before each optional.

#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include <boost/pfr/core.hpp>

namespace moehub {

using Bytes = std::vector<uint8_t>;
// A decoded ByteView points into the input, and lives only as long as that does.
using ByteView = std::span<const uint8_t>;

namespace wire {

// A field that was added to a stored struct, just before a string or vector. It takes no bytes when it is
// empty, so what was stored without it still reads. Otherwise a mark that no count can equal comes first.
template <typename T>
struct Added : std::optional<T> {
  static constexpr uint32_t kMark = UINT32_MAX;
  using std::optional<T>::operator=;
  bool operator==(const Added&) const = default;
};

template <typename T>
concept AddedField = requires { T::kMark; };
template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;
template <typename T>
concept Sequence = requires(T sequence) { sequence.data(), sequence.size(); };
template <typename T>
concept Optional = requires(T optional) { optional.has_value(); };

// Calls take(data, size) for each run of the encoding's bytes, in order.
template <typename T>
void visit_bytes(const T& value, const auto& take) {
  if constexpr (Scalar<T>) {
    take(&value, sizeof value);
  } else if constexpr (Sequence<T>) {
    visit_bytes(static_cast<uint32_t>(value.size()), take);
    if constexpr (Scalar<typename T::value_type>) {
      if (value.size() > 0) take(value.data(), value.size() * sizeof(typename T::value_type));
    } else {
      for (const auto& element : value) visit_bytes(element, take);
    }
  } else if constexpr (AddedField<T>) {
    if (!value) return;
    visit_bytes(T::kMark, take);
    visit_bytes(*value, take);
  } else if constexpr (Optional<T>) {
    visit_bytes(value.has_value(), take);
    if (value) visit_bytes(*value, take);
  } else {
    boost::pfr::for_each_field(value, [&take](const auto& field) { visit_bytes(field, take); });
  }
}

template <typename T>
void encode_at(const T& value, uint8_t* out) {
  visit_bytes(value, [&out](const void* data, size_t size) {
    std::memcpy(out, data, size);
    out += size;
  });
}

// Appends to `out`, which grows once.
template <typename T>
__attribute__((flatten)) void encode(const T& value, Bytes& out) {
  size_t total = 0;
  visit_bytes(value, [&total](const void*, size_t size) { total += size; });
  out.resize(out.size() + total);
  encode_at(value, out.data() + out.size() - total);
}

// Consumes one value from the front of `in`, reusing the storage in `value`. Enums are not range-checked.
template <typename T>
[[nodiscard]] bool decode_prefix(ByteView& in, T& value) {
  const auto take = [&in](void* data, size_t size) {
    if (in.size() < size) return false;
    if (size > 0) std::memcpy(data, in.data(), size);
    in = in.subspan(size);
    return true;
  };
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!take(&byte, 1)) return false;
    value = byte != 0;
    return true;
  } else if constexpr (Scalar<T>) {
    return take(&value, sizeof value);
  } else if constexpr (Sequence<T>) {
    uint32_t count = 0;
    if (!take(&count, sizeof count) || count > in.size()) return false;
    if constexpr (std::is_same_v<T, ByteView>) {
      value = in.first(count);
      in = in.subspan(count);
      return true;
    } else {
      if constexpr (requires { value.resize(count); }) value.resize(count);
      if (value.size() != count) return false;
      if constexpr (Scalar<typename T::value_type>) {
        return take(value.data(), count * sizeof(typename T::value_type));
      } else {
        for (auto& element : value) {
          if (!decode_prefix(in, element)) return false;
        }
        return true;
      }
    }
  } else if constexpr (AddedField<T>) {
    value.reset();
    uint32_t mark = 0;
    ByteView rest = in;
    if (!decode_prefix(rest, mark) || mark != T::kMark) return true;
    in = rest;
    return decode_prefix(in, value.emplace());
  } else if constexpr (Optional<T>) {
    bool present = false;
    value.reset();
    return decode_prefix(in, present) && (!present || decode_prefix(in, value.emplace()));
  } else {
    bool ok = true;
    boost::pfr::for_each_field(value, [&](auto& field) { ok = ok && decode_prefix(in, field); });
    return ok;
  }
}

// False unless `in` is exactly one value.
template <typename T>
[[nodiscard]] __attribute__((flatten)) bool decode(ByteView in, T& value) {
  return decode_prefix(in, value) && in.empty();
}

// For an aggregate whose writer may know more fields at its end, or fewer, but knows the first.
template <typename T>
[[nodiscard]] __attribute__((flatten)) bool decode_common_fields(ByteView in, T& value) {
  const auto take = [&]<size_t Place> {
    if (Place == 0 || !in.empty()) return decode_prefix(in, boost::pfr::get<Place>(value));
    T unset{};
    boost::pfr::get<Place>(value) = std::move(boost::pfr::get<Place>(unset));
    return true;
  };
  return [&]<size_t... Places>(std::index_sequence<Places...>) {
    return (take.template operator()<Places>() && ...);
  }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
}

}  // namespace wire
}  // namespace moehub
