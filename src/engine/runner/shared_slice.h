#pragma once

#include <vector>

#include "engine/cache/stream_cache.h"
#include "model/batch.h"
#include "protocol/crews.h"

namespace moehub {

// One runner's view of a slice that a crew shares: whose keys and values have come, and who gets its own.
// Only write_arrivals() may be called off the lane.
class SharedSlice {
 public:
  // `plan` has a part for this runner, and starts at the length of `cache`, which is busy. It borrows the
  // cache until give_back().
  SharedSlice(const EngineContext& context, SlicePlan plan, CachePtr cache);

  uint64_t id() const { return plan_.slice; }
  const CachePtr& cache() const { return cache_; }
  bool includes(Address runner) const { return part_of(runner) < plan_.parts.size(); }
  void add_own_rows_to(Batch& batch) const;

  // `own` is the batch's cache_rows() of this part and layer. The later parts are waiting for them.
  void send_on(uint32_t layer, SealedRows own, Micros now);
  // The earlier parts need them only for the next slice, so these can share the writes of the layer's calls.
  void send_back();
  void on_rows(Address from, const SliceRows& message);
  // Since send_on(): the layer can attend.
  bool has_earlier_rows() const;
  // The first hands the second whatever has come. False if that cannot be cache rows.
  void take_arrivals();
  [[nodiscard]] bool write_arrivals();

  // This runner's pass is over, so all the rest is awaited.
  void note_computed(Micros now);
  bool is_whole() const { return missing_ == 0; }
  bool is_given_up() const { return is_given_up_; }
  void give_up();
  void on_given_up() { is_given_up_ = true; }
  // Gives up if rows are overdue. Returns when to look again.
  Micros poll(Micros patience, Micros now);

  // Once no pass has it. True if the cache has gained the slice, whose export is then rows().
  bool give_back(bool keeps_rows);
  SealedRows rows() const { return {rows_, byte_parity(parity_of(parities_))}; }

 private:
  struct Arrival {
    uint32_t layer = 0;
    uint32_t part = 0;
  };

  uint32_t part_of(Address runner) const;
  uint32_t count() const { return starts_.back(); }
  std::span<uint8_t> rows_of(Arrival arrival, uint32_t kv_head);
  uint8_t& parity_for(Arrival arrival, uint32_t kv_head);
  void keep(Arrival arrival, SealedRows rows);
  void send_to(uint32_t first_part, uint32_t end_part);

  const EngineContext& context_;
  SlicePlan plan_;
  CachePtr cache_;
  SpanCache* storage_ = nullptr;
  uint32_t own_;
  std::vector<uint32_t> starts_;  // the rows before each part, and then all
  Bytes rows_;
  Bytes parities_;              // by layer, then KV head, then part
  std::vector<bool> has_come_;  // by layer, then part
  size_t missing_;
  std::vector<Arrival> arrived_;
  std::vector<Arrival> to_write_;
  SliceRows latest_;  // its own
  Micros waiting_since_ = kNever;
  bool is_computed_ = false;
  bool is_given_up_ = false;
};

}  // namespace moehub
