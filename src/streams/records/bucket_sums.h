#pragma once

#include <array>
#include <bitset>
#include <span>
#include <vector>

#include <xxhash.h>

#include "protocol/records.h"

namespace moehub {

// Sums of the hashes of a set's items, in buckets by time, so that two members need to list only the buckets
// in which they differ. Those are few, since a member lacks mostly what is new.
class BucketSums {
 public:
  static constexpr size_t kBuckets = 2048;
  using Buckets = std::bitset<kBuckets>;

  static size_t bucket_of(Micros wall) { return static_cast<uint64_t>(wall) / kSecond % kBuckets; }

  void add(Micros wall, const auto& item) { sums_[bucket_of(wall)] += hash_of(item); }
  void remove(Micros wall, const auto& item) { sums_[bucket_of(wall)] -= hash_of(item); }

  // Leaves out the empty ones.
  std::vector<BucketSum> list() const {
    std::vector<BucketSum> listed;
    for (uint16_t bucket = 0; const uint64_t sum : sums_) {
      if (sum != 0) listed.push_back({bucket, sum});
      ++bucket;
    }
    return listed;
  }

  Buckets same_as(std::span<const BucketSum> theirs) const {
    Buckets same;
    for (const auto& [bucket, sum] : theirs) {
      if (bucket < kBuckets) same[bucket] = sum == sums_[bucket];
    }
    return same;
  }

 private:
  template <typename Item>
    requires std::is_trivially_copyable_v<Item>
  static uint64_t hash_of(const Item& item) {
    std::array<uint8_t, sizeof item> bytes{};
    wire::encode_at(item, bytes.data());
    return XXH3_64bits(bytes.data(), bytes.size());
  }

  std::array<uint64_t, kBuckets> sums_{};
};

}  // namespace moehub
