#pragma once

// How a message becomes bytes. Neighbouring releases serve together, so docs/internals/wire.md limits how one
// may change.

#include <concepts>

#include "base/tagged.h"

namespace moehub {

template <typename T, typename... Listed>
concept OneOf = (std::same_as<T, Listed> || ...);

// What every token or layer sends is flat: its fields in turn, in the wire encoding. The rest is tagged.
template <typename Message>
concept FlatMessage =
    OneOf<Message, struct StepBatch, struct BatchDone, struct MirrorRows, struct SliceRows, struct ExpertCall,
          struct ExpertReply, struct NextCalls, struct OwnerPlan, struct PassOn, struct PassedOn,
          struct HeadCall, struct HeadReply, struct TokensMade, struct TokensSaved, struct TokenRuns,
          struct DiskReports, struct Delivered>;

// Appends to `out`.
template <typename Message>
void encode_message(const Message& message, Bytes& out) {
  if constexpr (FlatMessage<Message>) {
    wire::encode(message, out);
  } else {
    tagged::append(message, out);
  }
}

Bytes encoded_message(const auto& message) {
  Bytes body;
  encode_message(message, body);
  return body;
}

// Fields that a later release has appended are skipped, and those that an earlier one lacks get their
// defaults. A flat message's storage is reused.
template <typename Message>
[[nodiscard]] bool decode_message(ByteView body, Message& message) {
  if constexpr (FlatMessage<Message>) {
    return wire::decode_common_fields(body, message);
  } else {
    return tagged::decode(body, message);
  }
}

// Reads no more of a tagged message than its first field.
template <typename Field>
std::optional<Field> first_field_in(ByteView body) {
  struct Start {
    std::optional<Field> first;
  } start;
  return tagged::decode(body, start) ? start.first : std::nullopt;
}

}  // namespace moehub
