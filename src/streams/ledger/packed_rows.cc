#include "streams/ledger/packed_rows.h"

#include <boost/algorithm/apply_permutation.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <protozero/varint.hpp>

namespace moehub {
namespace {

using Scratch = absl::InlinedVector<char, 256>;

// The name's number, and what follows it.
std::pair<uint32_t, std::string_view> split(const auto& rest) {
  const char* next = rest.data();
  const char* end = next + rest.size();
  const uint32_t number = protozero::decode_varint(&next, end);
  return {number, {next, end}};
}

}  // namespace

PackedRows::Slot PackedRows::add(const LedgerRow& row) {
  Slot slot = rows_.size();
  if (free_.empty()) {
    rows_.push_back(pack(row));
  } else {
    slot = free_.front();
    free_.pop_front();
    rows_[slot] = pack(row);
  }
  sums_.add(row.key.serial, hash_of(rows_[slot]));
  return slot;
}

void PackedRows::replace(Slot slot, const LedgerRow& row) {
  Packed& packed = rows_[slot];
  sums_.remove(packed.serial, hash_of(packed));
  packed = pack(row);
  sums_.add(packed.serial, hash_of(packed));
}

void PackedRows::remove(Slot slot) {
  Packed& packed = rows_[slot];
  sums_.remove(packed.serial, hash_of(packed));
  packed.rest.clear();
  free_.push_back(slot);
}

std::vector<PackedRows::Slot> PackedRows::sort() {
  using Dated = std::pair<uint64_t, Slot>;
  std::vector<Dated> dated;
  dated.reserve(rows_.size());
  for (const Packed& packed : rows_) dated.emplace_back(packed.serial, dated.size());
  boost::sort::pdqsort_branchless(dated.begin(), dated.end(), [this](const Dated& left, const Dated& right) {
    return left.first != right.first ? left.first < right.first : id(left.second) < id(right.second);
  });
  std::vector<Slot> slots(dated.size());
  std::ranges::transform(dated, slots.begin(), &Dated::second);
  boost::algorithm::apply_permutation(rows_, slots);

  std::vector<std::vector<Slot>> by_name(names_.size());
  for (Slot slot = 0; const Packed& packed : rows_) by_name[split(packed.rest).first].push_back(slot++);
  auto next = slots.begin();
  for (const auto& [name, number] : numbers_) next = std::ranges::copy(by_name[number], next).out;
  return slots;
}

PackedRows::KeyView PackedRows::key(Slot slot) const {
  const Packed& packed = rows_[slot];
  const auto& [kind, name] = names_[split(packed.rest).first];
  return {kind, name, packed.serial, packed.id};
}

LedgerRow PackedRows::unpack(Slot slot) const {
  LedgerRow row;
  unpack_into(slot, row);
  return row;
}

void PackedRows::unpack_into(Slot slot, LedgerRow& row) const {
  std::tie(row.key.kind, row.key.name, row.key.serial, row.key.id) = key(slot);
  const std::string_view body = split(rows_[slot].rest).second;
  const char* next = body.data();
  const char* end = next + body.size();
  row.version = protozero::decode_varint(&next, end);
  const size_t value_bytes = protozero::decode_varint(&next, end);
  row.value.assign(next, next + value_bytes);
  next += value_bytes;
  row.counts.clear();
  row.counts.reserve(end - next);
  while (next != end) row.counts.push_back(protozero::decode_varint(&next, end));
}

PackedRows::Packed PackedRows::pack(const LedgerRow& row) {
  Scratch rest((3 + row.counts.size()) * protozero::max_varint_length + row.value.size());
  char* end = rest.data();
  const auto add = [&](uint64_t number) { end += protozero::add_varint_to_buffer(end, number); };
  add(number_of_name(row.key));
  add(row.version);
  add(row.value.size());
  end = std::ranges::copy(row.value, end).out;
  for (const uint64_t count : row.counts) add(count);
  return {.serial = row.key.serial, .id = row.key.id, .rest = {rest.data(), end}};
}

uint32_t PackedRows::number_of_name(const RowKey& key) {
  const auto known = numbers_.find(std::tie(key.kind, key.name));
  if (known != numbers_.end()) return known->second;
  const uint32_t number = names_.size();
  numbers_.emplace(names_.emplace_back(key.kind, key.name), number);
  return number;
}

// Members of different releases compare its sums, so it must not change.
uint64_t PackedRows::hash_of(const Packed& packed) const {
  const auto [number, body] = split(packed.rest);
  const auto& [kind, name] = names_[number];
  Scratch bytes(name.size() + body.size());
  std::ranges::copy(body, std::ranges::copy(name, bytes.data()).out);
  const std::array<uint64_t, 5> fixed{packed.serial, packed.id.high, packed.id.low, name.size(),
                                      static_cast<uint64_t>(kind)};
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits(fixed.data(), sizeof fixed));
}

}  // namespace moehub
