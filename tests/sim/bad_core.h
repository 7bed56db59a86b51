#pragma once

#include <map>

#include "sim/cluster.h"

namespace moehub {

// The rules of audits: no sound node is ever blamed. Optionally one node has a core that spoils one kind of
// work, and then that node is found, and no row or running stream keeps its errors.
class BadCore {
 public:
  BadCore(SimCluster& cluster, bool is_there);

  bool is_there() const { return node_ != nullptr; }
  bool is_convicted() const { return is_stopped_; }
  // After the faults have healed. Keeps the cluster busy until the node is found, and then mends it.
  void demand_conviction(const std::function<void()>& run_burst);

 private:
  void spoil(uint32_t batches, size_t rows, const std::function<ByteView(size_t)>& output_of);
  void on_sent(const Envelope& envelope);
  void replace_the_machine();
  bool has_witnesses() const;
  bool is_known_to_all() const;

  SimCluster& cluster_;
  Dice dice_;
  SimNode* node_ = nullptr;
  SampleKind kind_ = SampleKind::kLayer;
  uint32_t one_in_ = 0;  // or 0 if it spoils every row alike, so that only a third holder can tell
  bool is_mended_ = false;
  bool has_spoiled_ = false;  // lately
  bool is_stopped_ = false;
  bool is_disputed_ = false;
  // The saved tokens of each start in the new era.
  std::map<std::pair<StreamId, uint64_t /*driver*/>, bool> is_wrong_;
};

}  // namespace moehub
