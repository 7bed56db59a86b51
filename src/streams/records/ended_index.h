#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <queue>
#include <vector>

#include "streams/records/bucket_sums.h"
#include "streams/records/id_index.h"
#include "streams/store/disk_format.h"

namespace moehub {

// A few words for each finished record, in order of id, of change and of expiry. Nothing is contiguous,
// because growing a vector or hash table of an hour's streams would stop the lane for milliseconds.
class EndedIndex {
 public:
  struct Item {
    EndedEntry entry;
    uint64_t change = 0;
  };

  EndedIndex() = default;
  EndedIndex(EndedIndex&&) noexcept = default;
  EndedIndex& operator=(EndedIndex&&) = default;

  std::optional<Item> find(const StreamId& id) const;
  // The id must be new. Counts as a change.
  void add(const StreamId& id, const EndedEntry& entry);
  // The same for a start, which must then call finish_loading() before anything else.
  void load(const StreamId& id, const EndedEntry& entry);
  void finish_loading() { by_id_.finish_loading(); }
  void erase(const StreamId& id);
  std::optional<StreamId> first_expired(Micros wall) const;
  // In order of change. `visit` may add and erase, and is not called for what it adds.
  void for_each(const std::function<void(const StreamId&, const EndedEntry&)>& visit) const;
  size_t size() const { return size_; }

  uint64_t head() const { return forgotten_ + changes_.size(); }
  const BucketSums& sums() const { return sums_; }
  // Appends about `limit` of the endings that a peer with those sums may lack. `after` is 0 or an earlier
  // result, and the result is head() once none is left.
  uint64_t list(uint64_t after, size_t limit, std::span<const BucketSum> held,
                std::vector<RecordSummary>& summaries) const;

 private:
  struct Rare {
    KeyMark key;
    Micros retention_to_time = 0;
    std::vector<StreamId> sources;
    bool operator==(const Rare&) const = default;
  };
  struct Packed {
    StreamId id;
    Micros created_wall = 0;
    Micros expires_wall = 0;
    Micros last_expiry_wall = 0;
    OwnerId owner = 0;
    std::unique_ptr<const Rare> rare;
    uint32_t length = 0;
    Finish reason = Finish::kNone;
    bool is_erased = false;

    EndedEntry entry() const;
    RecordSummary summary() const;
  };

  // A peer that lacks most endings first gets them in order of stored key, so that both disks work in
  // sequence. This is a result of list() meanwhile, and no change is so high.
  struct Sweep {
    uint64_t next_digest : 32;
    uint64_t first_head : 31;  // its low bits; later changes are listed afterwards
    uint64_t is_sweep : 1;
  };
  using Expiry = std::pair<Micros, uint64_t>;  // and the change

  void append(const StreamId& id, const EndedEntry& entry);
  std::optional<uint64_t> change_of(const StreamId& id) const;
  uint64_t sweep(Sweep from, size_t limit, const BucketSums::Buckets& same,
                 std::vector<RecordSummary>& summaries) const;
  bool is_erased(uint64_t change) const {
    return change <= forgotten_ || changes_[place_of(change)].is_erased;
  }
  uint64_t change_with(uint32_t low_half) const {
    return forgotten_ + static_cast<uint32_t>(low_half - forgotten_);
  }
  size_t place_of(uint64_t change) const { return change - forgotten_ - 1; }

  std::deque<Packed> changes_;
  uint64_t forgotten_ = 0;
  size_t size_ = 0;
  IdIndex by_id_;  // with the low half of each change
  // An erased record leaves it once it would be first.
  std::priority_queue<Expiry, std::deque<Expiry>, std::greater<>> by_expiry_;
  BucketSums sums_;
};

}  // namespace moehub
