#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/steps.h"
#include "sim/cluster.h"

namespace moehub {

// The rules of audits: no sound node is ever blamed. Optionally one or two nodes have a core that spoils one
// kind of work. Then they are found, no row or running stream of any group keeps their errors, and no right
// stream is ended.
class BadCore {
 public:
  BadCore(SimCluster& cluster, bool is_there);

  bool has_made_a_wrong_token() const { return has_made_a_wrong_token_; }
  // When a check of a stream's saved tokens last got further. It may begin again only a few times.
  Micros last_check_progress_at() const { return check_progress_at_; }
  // After the faults have healed. Keeps the cluster busy until the nodes are found, and then mends them.
  void demand_conviction(const std::function<void()>& run_burst);

 private:
  struct Core {
    SimNode& node;
    SampleKind kind = SampleKind::kLayer;
    uint32_t one_in = 0;  // or 0 if it spoils every row alike, so that only a third holder can tell
    bool never_errs_alike = false;
    bool awaits_a_conviction = false;  // and is sound until then
    Micros spoiled_at = -1;            // last, while it was not found
    uint32_t confessed_in_start = 0;
    bool is_stopped = false;
    bool is_mended = false;

    bool has_confessed() const { return node.process && node.starts == confessed_in_start; }
  };
  struct Start {
    const std::vector<Token>* right = nullptr;
    size_t saved_until = 0;                // a position
    std::optional<size_t> wrong_position;  // of its first wrong token
    uint64_t era = 0;
  };

  void add_core(Core core);
  void spoil(Core& core, uint32_t batches, size_t rows, const std::function<ByteView(size_t)>& output_of);
  void replace_the_machine(Core& core);
  void on_sent(Address to, const Envelope& envelope);
  void on_confession(NodeId from, const Confession& confession);
  void on_start(NodeId host, const StartStream& order);
  void on_token(const TokenMade& made);
  void on_step(const Step& step);
  void note_drawn(const Step& step, size_t rows, size_t guessed);
  size_t fewest_holders(const SimNode& node) const;
  bool is_known_to_all() const;
  void await_finding(Core& core, const std::function<void()>& run_burst);

  SimCluster& cluster_;
  Dice dice_;
  std::deque<Core> cores_;
  std::map<NodeId, uint64_t> eras_;          // as each coordinator has last told its hubs
  std::map<uint64_t, Micros> era_began_at_;  // anywhere
  std::set<std::tuple<StreamId, uint64_t /*era*/, size_t /*position*/>> drawn_;
  std::map<std::pair<StreamId, uint64_t /*driver*/>, Start> starts_;
  // How far each computation has come, by its driver and its cache's name.
  std::map<StreamId, std::map<std::pair<uint64_t, uint64_t>, uint32_t>> computations_;
  Micros check_progress_at_ = 0;
  bool has_made_a_wrong_token_ = false;
};

}  // namespace moehub
