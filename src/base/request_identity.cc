#include "base/request_identity.h"

#include <array>

namespace moehub {
namespace {

// How many fields of each part are hashed whatever their values. These numbers must never change.
template <typename Part>
constexpr size_t kFirstFields = 0;
template <>
constexpr size_t kFirstFields<Generation> = 6;
template <>
constexpr size_t kFirstFields<Sampling> = 4;
template <>
constexpr size_t kFirstFields<Extras> = 8;

Bytes bytes_of(const auto& value) {
  Bytes bytes;
  wire::encode(value, bytes);
  return bytes;
}

struct HashedBytes {
  Bytes& first;
  Bytes later;

  void finish() { first.insert(first.end(), later.begin(), later.end()); }

  template <typename Part>
  void add(const Part& part) {
    if constexpr (kFirstFields<Part> == 0) {
      wire::encode(part, first);
    } else {
      [&]<size_t... Places>(std::index_sequence<Places...>) {
        (add_field<Places>(part), ...);
      }(std::make_index_sequence<boost::pfr::tuple_size_v<Part>>());
    }
  }

  void add(const wire::Added<Extras>& extras) {
    if (!extras) return;
    wire::encode(wire::Added<Extras>::kMark, first);
    add(*extras);
  }

  template <size_t Place, typename Part>
  void add_field(const Part& part) {
    const auto& field = boost::pfr::get<Place>(part);
    if constexpr (Place < kFirstFields<Part>) {
      add(field);
    } else if (const Part unset{}; bytes_of(field) != bytes_of(boost::pfr::get<Place>(unset))) {
      // The parts' counts differ, and so name them.
      wire::encode(std::array<uint8_t, 2>{kFirstFields<Part>, Place}, later);
      wire::encode(field, later);
    }
  }
};

}  // namespace

void append_identity(const Generation& generation, Bytes& out) {
  HashedBytes identity{out};
  identity.add(generation);
  identity.finish();
}

void append_identity(const Request& request, Bytes& out) {
  HashedBytes identity{out};
  const auto add = [&](const auto&... fields) { (identity.add(fields), ...); };
  add(request.generation, request.owner, request.model_fingerprint, request.background, request.presentation,
      request.created_wall, request.deadline_wall);
  if (request.retention != kNever) add(request.retention);
  identity.finish();
}

}  // namespace moehub
