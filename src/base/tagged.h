#pragma once

// The encoding of stored values and of most messages: an aggregate is a Protocol Buffers message whose tags
// are its fields' places, from 1. A reader skips tags that it does not know, and a field that was not written
// keeps its default. So fields may only be appended. docs/internals/store.md and docs/internals/wire.md have
// the rules.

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

// Two bytes make an element of any size, so a small message could otherwise fill the memory.
constexpr size_t kMostElements = 1 << 20;

// One field for each element, so it cannot itself be an element, or optional.
template <typename T>
concept Repeated = !Packed<T> && requires(T vector) { vector.emplace_back(); };

template <typename T>
concept IsAlwaysOneField = !Repeated<T> && !wire::Optional<T>;

void write_fields(protozero::pbf_writer& out, const auto& value);
Bytes encode(const auto& value);
bool read_fields(protozero::pbf_reader in, auto& value);

// An array of structs is like a struct whose fields are its elements.
template <typename T>
void for_each_field(T& value, const auto& visit) {
  if constexpr (wire::Sequence<T>) {
    for (size_t index = 0; auto& element : value) visit(element, index++);
  } else {
    boost::pfr::for_each_field(value, visit);
  }
}

bool may_be_empty(const auto& value) {
  bool may = true;
  for_each_field(value, [&]<typename Field>(const Field&, size_t) { may = may && !IsAlwaysOneField<Field>; });
  return may;
}

template <typename T>
void write_field(protozero::pbf_writer& out, protozero::pbf_tag_type tag, const T& field) {
  if constexpr (kIsFlat<T>) {
    Bytes flat;
    wire::encode(field, flat);
    write_field(out, tag, flat);
  } else if constexpr (std::is_floating_point_v<T>) {
    out.add_double(tag, field);
  } else if constexpr (wire::Scalar<T>) {
    out.add_uint64(tag, static_cast<uint64_t>(field));
  } else if constexpr (Packed<T>) {
    out.add_bytes(tag, reinterpret_cast<const char*>(field.data()), field.size() * sizeof *field.data());
  } else if constexpr (Repeated<T>) {
    static_assert(IsAlwaysOneField<typename T::value_type>, "wrap each element in a struct");
    for (const auto& element : field) write_field(out, tag, element);
  } else if constexpr (wire::Optional<T>) {
    if (field) write_field(out, tag, *field);
  } else if (may_be_empty(field)) {
    // A nested writer leaves an empty message out.
    write_field(out, tag, encode(field));
  } else {
    protozero::pbf_writer nested(out, tag);
    write_fields(nested, field);
  }
}

void write_fields(protozero::pbf_writer& out, const auto& value) {
  for_each_field(value, [&](const auto& field, size_t index) { write_field(out, index + 1, field); });
}

template <typename T>
bool read_field(protozero::pbf_reader& in, T& field) {
  if constexpr (std::is_floating_point_v<T>) {
    if (in.wire_type() != protozero::pbf_wire_type::fixed64) return false;
    field = static_cast<T>(in.get_double());
    return true;
  } else if constexpr (wire::Scalar<T>) {
    if (in.wire_type() != protozero::pbf_wire_type::varint) return false;
    field = static_cast<T>(in.get_uint64());
    return true;
  } else if constexpr (wire::Optional<T>) {
    return read_field(in, field ? *field : field.emplace());
  } else if constexpr (Repeated<T>) {
    return field.size() < kMostElements && read_field(in, field.emplace_back());
  } else {
    if (in.wire_type() != protozero::pbf_wire_type::length_delimited) return false;
    const protozero::data_view chars = in.get_view();
    const ByteView bytes(reinterpret_cast<const uint8_t*>(chars.data()), chars.size());
    if constexpr (kIsFlat<T>) {
      return wire::decode(bytes, field);
    } else if constexpr (std::is_same_v<T, ByteView>) {
      field = bytes;
      return true;
    } else if constexpr (Packed<T>) {
      if constexpr (requires { field.resize(0); }) field.resize(bytes.size() / sizeof *field.data());
      if (field.size() * sizeof *field.data() != bytes.size()) return false;
      if (!bytes.empty()) std::memcpy(field.data(), bytes.data(), bytes.size());
      return true;
    } else {
      return read_fields(protozero::pbf_reader(chars), field);
    }
  }
}

bool read_fields(protozero::pbf_reader in, auto& value) {
  while (in.next()) {
    std::optional<bool> read;
    for_each_field(value, [&, tag = in.tag()](auto& field, size_t index) {
      if (index + 1 == tag) read = read_field(in, field);
    });
    if (!read) in.skip();
    if (read == false) return false;
  }
  return true;
}

void append(const auto& value, Bytes& out) {
  static_assert(std::endian::native == std::endian::little);
  std::string encoded;
  protozero::pbf_writer writer(encoded);
  write_fields(writer, value);
  // Converting each char instead would take most of the time.
  const auto* bytes = reinterpret_cast<const uint8_t*>(encoded.data());
  out.insert(out.end(), bytes, bytes + encoded.size());
}

Bytes encode(const auto& value) {
  Bytes out;
  append(value, out);
  return out;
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
