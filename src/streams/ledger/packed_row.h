#pragma once

#include <string_view>
#include <tuple>

#include <absl/container/inlined_vector.h>

#include "protocol/ledger.h"

namespace moehub {

// A LedgerRow in a third of the memory, since there is one for every stream that is kept.
class PackedRow {
 public:
  // Ordered as RowKey is.
  using KeyView = std::tuple<RowKind, std::string_view, uint64_t, StreamId>;
  static KeyView view_of(const RowKey& key) { return {key.kind, key.name, key.serial, key.id}; }

  explicit PackedRow(const LedgerRow& row);

  KeyView key() const { return {kind_, {rest_.data(), name_bytes_}, serial_, id_}; }
  uint64_t serial() const { return serial_; }
  uint64_t hash() const;
  LedgerRow unpack() const;

  uint64_t change = 0;  // LedgerCopy's

 private:
  uint64_t serial_;
  StreamId id_;
  uint32_t name_bytes_;
  RowKind kind_;
  // The name, then as varints the version and the value's size, the value, and the counts. A charge fits
  // inline.
  absl::InlinedVector<char, 56> rest_;
};

}  // namespace moehub
