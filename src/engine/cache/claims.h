#pragma once

#include <map>
#include <random>
#include <tuple>
#include <vector>

#include "engine/cache/block_store.h"
#include "engine/context.h"

namespace moehub {

// Keeps the blocks of streams that are not running here, for as long as the coordinators keep the streams.
// Rows can be turned back into text, so a claim that nobody vouches for lapses in time for an erasure, even
// on a runner that is cut off.
class Claims {
 public:
  explicit Claims(const EngineContext& context);

  // On `last` and all blocks before it. The stream was still kept at `kept_at`.
  void add(const BlockPtr& last, const Claimant& claimant, Micros kept_at);
  void on_message(const Envelope& envelope);
  void poll(Micros now);
  Micros next_due() const;
  // For the disk to take. After a restart a block has only the claim that its label names, so that should be
  // the one that will last longest.
  std::map<std::pair<PartId, BlockName>, Claimant>& new_labels() { return new_labels_; }

 private:
  using Key = std::tuple<PartId, BlockName, Claimant>;
  struct Claim {
    BlockPtr last;
    Micros kept_at = 0;
    uint32_t denials = 0;  // in a row
    bool is_on_label = false;
    Micros expires_wall = kNever;  // until a coordinator has told it
  };

  // Oldest first.
  auto claims_on(PartId span, const BlockName& name);
  void insert(const Claimant& claimant, Claim claim);
  void review_next_claims(Micros now);
  void ask(Micros now);
  void on_answer(const FoundKept& answer);
  void label_if_it_lasts_longest(const Key& key);

  EngineContext context_;
  std::map<Key, Claim> claims_;
  std::map<std::pair<PartId, BlockName>, Claimant> new_labels_;
  std::map<NodeId, Micros> coordinators_;  // when each last called the roll
  NodeId last_asked_ = 0;
  std::optional<Key> reviewed_to_;  // in this round
  size_t claims_in_round_ = 0;
  std::map<GroupId, std::vector<Key>> asked_;
  std::minstd_rand random_;
  uint64_t serial_;
  Micros asked_at_ = 0;
  Micros ask_again_at_ = 0;
  Micros review_at_ = 0;
  bool is_hurried_ = false;  // the next review follows this one's answers at once
};

}  // namespace moehub
