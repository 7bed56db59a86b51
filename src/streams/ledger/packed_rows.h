#pragma once

#include <deque>
#include <map>
#include <string_view>
#include <tuple>

#include <absl/container/inlined_vector.h>

#include "protocol/ledger.h"
#include "streams/records/bucket_sums.h"

namespace moehub {

// LedgerRows in 80 bytes each, since there is one for every stream that is kept. Each stays in its slot.
class PackedRows {
 public:
  using Slot = uint32_t;
  // Ordered as RowKey is.
  using KeyView = std::tuple<RowKind, std::string_view, uint64_t, StreamId>;
  static KeyView view_of(const RowKey& key) { return {key.kind, key.name, key.serial, key.id}; }

  Slot add(const LedgerRow& row);
  void replace(Slot slot, const LedgerRow& row);
  void remove(Slot slot);
  // Only before any has been removed. Gives them new slots in order of serial, and lists those in order of
  // key.
  std::vector<Slot> sort();

  KeyView key(Slot slot) const;
  uint64_t serial(Slot slot) const { return rows_[slot].serial; }
  const StreamId& id(Slot slot) const { return rows_[slot].id; }
  uint64_t change(Slot slot) const { return rows_[slot].change; }
  void set_change(Slot slot, uint64_t change) { rows_[slot].change = change; }
  LedgerRow unpack(Slot slot) const;
  void unpack_into(Slot slot, LedgerRow& row) const;
  const BucketSums& sums() const { return sums_; }

 private:
  using Name = std::tuple<RowKind, std::string>;
  struct Packed {
    uint64_t change = 0;  // LedgerCopy's
    uint64_t serial = 0;
    StreamId id;
    // As varints the name's number, the version and the value's size; the value; as varints the counts.
    absl::InlinedVector<char, 40> rest;
  };

  Packed pack(const LedgerRow& row);
  uint32_t number_of_name(const RowKey& key);
  uint64_t hash_of(const Packed& packed) const;

  std::deque<Packed> rows_;
  std::deque<Slot> free_;
  // None ever goes, since a part is deleted only by a row with its name.
  std::deque<Name> names_;
  std::map<Name, uint32_t, std::less<>> numbers_;
  BucketSums sums_;
};

}  // namespace moehub
