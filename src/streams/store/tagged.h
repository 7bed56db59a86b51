#pragma once

// The encoding of stored values: an aggregate is a Protocol Buffers message whose tags are its fields'
// places, from 1. A reader skips tags that it does not know, and a field that was not stored keeps its
// default. So fields may only be appended. docs/store.md has the rules, and stored_values_test.cc pins the
// released fields.

#include <bit>
#include <cstring>
#include <string>

#include <boost/pfr/core.hpp>
#include <protozero/exception.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "base/wire.h"

namespace moehub::tagged {

// Such a type is one field of bytes in the wire encoding. That is quicker, but the type can never change.
template <typename T>
constexpr bool kIsFlat = false;

// Text, bytes or tokens: one field, with the numbers little-endian at their full width.
template <typename T>
concept Packed = wire::Sequence<T> && wire::Scalar<typename T::value_type>;

void write_fields(protozero::pbf_writer& out, const auto& value);
bool read_fields(protozero::pbf_reader in, auto& value);

template <typename T>
void write_field(protozero::pbf_writer& out, protozero::pbf_tag_type tag, const T& field) {
  if constexpr (kIsFlat<T>) {
    Bytes flat;
    wire::encode(field, flat);
    write_field(out, tag, flat);
  } else if constexpr (wire::Scalar<T>) {
    static_assert(!std::is_floating_point_v<T>, "stored numbers are in fixed point");
    out.add_uint64(tag, static_cast<uint64_t>(field));
  } else if constexpr (Packed<T>) {
    out.add_bytes(tag, reinterpret_cast<const char*>(field.data()), field.size() * sizeof *field.data());
  } else if constexpr (wire::Sequence<T>) {
    static_assert(!wire::Optional<typename T::value_type>, "an empty element would leave no trace");
    for (const auto& element : field) write_field(out, tag, element);
  } else if constexpr (wire::Optional<T>) {
    if (field) write_field(out, tag, *field);
  } else {
    protozero::pbf_writer nested(out, tag);
    write_fields(nested, field);
  }
}

void write_fields(protozero::pbf_writer& out, const auto& value) {
  boost::pfr::for_each_field(value,
                             [&](const auto& field, size_t index) { write_field(out, index + 1, field); });
}

template <typename T>
bool read_field(protozero::pbf_reader& in, T& field) {
  if constexpr (wire::Scalar<T>) {
    if (in.wire_type() != protozero::pbf_wire_type::varint) return false;
    field = static_cast<T>(in.get_uint64());
    return true;
  } else if constexpr (wire::Optional<T>) {
    return read_field(in, field ? *field : field.emplace());
  } else if constexpr (wire::Sequence<T> && !Packed<T>) {
    return read_field(in, field.emplace_back());
  } else {
    if (in.wire_type() != protozero::pbf_wire_type::length_delimited) return false;
    const protozero::data_view bytes = in.get_view();
    if constexpr (kIsFlat<T>) {
      return wire::decode({reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()}, field);
    } else if constexpr (Packed<T>) {
      if constexpr (requires { field.resize(0); }) field.resize(bytes.size() / sizeof *field.data());
      if (field.size() * sizeof *field.data() != bytes.size()) return false;
      if (!bytes.empty()) std::memcpy(field.data(), bytes.data(), bytes.size());
      return true;
    } else {
      return read_fields(protozero::pbf_reader(bytes), field);
    }
  }
}

bool read_fields(protozero::pbf_reader in, auto& value) {
  while (in.next()) {
    std::optional<bool> read;
    boost::pfr::for_each_field(value, [&, tag = in.tag()](auto& field, size_t index) {
      if (index + 1 == tag) read = read_field(in, field);
    });
    if (!read) in.skip();
    if (read == false) return false;
  }
  return true;
}

Bytes encode(const auto& value) {
  static_assert(std::endian::native == std::endian::little);
  std::string encoded;
  protozero::pbf_writer out(encoded);
  write_fields(out, value);
  // Converting each char instead would take most of the time.
  const auto* bytes = reinterpret_cast<const uint8_t*>(encoded.data());
  return {bytes, bytes + encoded.size()};
}

// False unless `in` is such a value. Enums are not range-checked.
template <typename T>
[[nodiscard]] bool decode(ByteView in, T& value) {
  value = T{};
  try {
    return read_fields(protozero::pbf_reader(reinterpret_cast<const char*>(in.data()), in.size()), value);
  } catch (const protozero::exception&) {
    return false;
  }
}

}  // namespace moehub::tagged
