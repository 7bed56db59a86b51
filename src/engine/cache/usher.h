#pragma once

#include <map>
#include <vector>

#include "protocol/blocks.h"

namespace moehub {

// Lines up the prompts that begin alike, from all hubs, so that the first computes what they share and the
// others wait for it. It only advises: whatever goes wrong here, some rows are computed twice.
class Usher {
 public:
  Usher(const Clock& clock, Transport& transport) : clock_(clock), transport_(transport) {}

  void on_message(const Envelope& envelope);
  Micros poll(Micros now);
  // The most of these blocks that any prompt in line begins with.
  uint32_t blocks_in_line(const std::vector<BlockName>& names) const;

 private:
  struct Prompt {
    StreamId id;
    Address hub;
    bool may_be_put_off = false;
    int32_t priority = 0;
    OwnerId owner = 0;
    Micros came_at = 0;
    std::vector<BlockName> names;
    Micros heard_at = 0;
    Micros heard_before = 0;
    uint32_t done_blocks = 0;    // by it or another
    uint32_t coming_blocks = 0;  // as it was last told
    bool line_moves = false;
    bool is_under_way = false;
  };
  using Line = std::vector<Prompt>;  // oldest first

  void on_begun(Address from, PromptBegun& begun);
  void on_progress(Address from, const PromptProgress& progress);
  void remove(const StreamId& id);
  void tell(const Line& line, Prompt& prompt);
  Line* line_of(const StreamId& id);

  const Clock& clock_;
  Transport& transport_;
  std::map<BlockName, Line> lines_;  // by their first block
  std::map<StreamId, BlockName> first_blocks_;
  Micros next_sweep_ = 0;
};

}  // namespace moehub
