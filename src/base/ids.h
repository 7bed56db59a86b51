#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace moehub {

using Token = uint32_t;
using GroupId = uint16_t;
// The holder of an API key. 0 is the one user of a keyless cluster.
using OwnerId = uint64_t;

// 28 bits of the name's hash, never 0, so that editing the cluster file renumbers nobody.
using NodeId = uint32_t;
NodeId node_id_of(std::string_view name);

// A lane is one thread of a node, with its own actors and links. A worker has only the control lane.
using Lane = uint8_t;
constexpr Lane kControlLane = 0;
constexpr Lane kFirstHubLane = 1;
constexpr Lane kFirstApiLane = 9;
constexpr Lane kLaneLimit = 16;

// One lane of one node. The default value is nobody.
struct Address {
  uint32_t bits = 0;

  static constexpr Address of(NodeId node, Lane lane = kControlLane) { return {node * kLaneLimit + lane}; }
  constexpr NodeId node() const { return bits / kLaneLimit; }
  constexpr Lane lane() const { return bits % kLaneLimit; }
  constexpr explicit operator bool() const { return bits != 0; }
  auto operator<=>(const Address&) const = default;
};

// 16 bits of group, then 112 random or hashed bits. One id always means one request, hence one answer.
struct StreamId {
  uint64_t high = 0;
  uint64_t low = 0;

  constexpr GroupId group() const { return high >> 48; }
  constexpr StreamId in_group(GroupId group) const {
    return {(high << 16 >> 16) | uint64_t{group} << 48, low};
  }
  // 32 hexadecimal digits.
  std::string to_string() const;
  static std::optional<StreamId> parse(std::string_view text);
  auto operator<=>(const StreamId&) const = default;
};

}  // namespace moehub

template <>
struct std::hash<moehub::Address> {
  size_t operator()(moehub::Address address) const noexcept { return address.bits; }
};

template <>
struct std::hash<moehub::StreamId> {
  size_t operator()(const moehub::StreamId& id) const noexcept { return id.high ^ id.low; }
};
