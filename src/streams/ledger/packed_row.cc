#include "streams/ledger/packed_row.h"

#include <xxhash.h>
#include <protozero/varint.hpp>

namespace moehub {

PackedRow::PackedRow(const LedgerRow& row)
    : serial_(row.key.serial),
      id_(row.key.id),
      name_bytes_(row.key.name.size()),
      kind_(row.key.kind),
      rest_(row.key.name.begin(), row.key.name.end()) {
  const auto add = [this](uint64_t number) { protozero::write_varint(std::back_inserter(rest_), number); };
  add(row.version);
  add(row.value.size());
  rest_.insert(rest_.end(), row.value.begin(), row.value.end());
  for (const uint64_t count : row.counts) add(count);
}

uint64_t PackedRow::hash() const {
  const std::array<uint64_t, 5> fixed{serial_, id_.high, id_.low, name_bytes_, static_cast<uint64_t>(kind_)};
  return XXH3_64bits_withSeed(rest_.data(), rest_.size(), XXH3_64bits(fixed.data(), sizeof fixed));
}

LedgerRow PackedRow::unpack() const {
  const char* next = rest_.data() + name_bytes_;
  const char* end = rest_.data() + rest_.size();
  LedgerRow row{{kind_, {rest_.data(), next}, serial_, id_}, protozero::decode_varint(&next, end)};
  const size_t value_bytes = protozero::decode_varint(&next, end);
  row.value.assign(next, next + value_bytes);
  next += value_bytes;
  row.counts.reserve(end - next);
  while (next != end) row.counts.push_back(protozero::decode_varint(&next, end));
  return row;
}

}  // namespace moehub
