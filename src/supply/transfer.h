#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <set>

#include "supply/canvass.h"
#include "supply/depot.h"
#include "supply/errands.h"
#include "supply/supply_fault.h"

namespace moehub {

// What the steps of a fetch share. All of it outlives them.
struct FetchContext {
  const Clock& clock;
  Transport& transport;
  Errands& errands;
  const std::atomic<bool>& is_busy;  // this node, with streams
  std::mt19937_64 random;
};

struct FetchProgress {
  uint64_t done_bytes = 0;
  uint64_t total_bytes = 0;

  bool operator==(const FetchProgress&) const = default;
};

// Brings some files of one model into a depot, from every node that has them.
//
// A file is fetched in passes, each of what its draft then lacks. All holders share the first. A later one
// goes to one holder, which is asked no more for that file if the pass mends nothing. So any intact copy of
// each tensor is found, whoever is damaged or lies.
class Transfer final : public Actor {
 public:
  Transfer(FetchContext& context, const std::vector<Neighbour>& neighbours, const Depot& depot,
           uint64_t fingerprint, std::vector<OfferedFile> files);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

  // Empty until it has ended and none of its errands is left. Only then may it be destroyed.
  std::optional<Supplied<>> outcome() const { return errands_ == 0 ? outcome_ : std::nullopt; }
  FetchProgress progress() const;

 private:
  struct Awaited {
    uint64_t bytes = 0;
    Micros asked_at = 0;
    NodeId holder = 0;
  };
  struct File {
    OfferedFile offered;
    uint32_t pass = 0;
    uint32_t errands = 0;
    uint64_t lacked_bytes = 0;  // as this pass began
    uint64_t received_bytes = 0;
    std::deque<ByteRange> unasked;
    std::map<uint64_t, Awaited> awaited;  // by offset
    NodeId sole_holder = 0;               // of a later pass
    std::set<NodeId> senders;             // in this pass
    std::set<NodeId> failed_holders;
    Micros unheld_since = kNever;
  };
  struct Request {
    File* file = nullptr;
    uint32_t pass = 0;
    ByteRange range;
    Micros sent_at = 0;
  };
  struct Holder {
    std::set<std::string> names;
    bool is_busy = false;
    std::map<uint64_t, Request> requests;  // by number
    uint64_t requested_bytes = 0;
    Micros waiting_since = 0;  // for any chunk
    Micros rests_until = 0;
  };

  void on_chunk(NodeId node, Holder& holder, Chunk& chunk);
  void take_back(NodeId node, const Request& request);
  void take_back_all(NodeId node, Holder& holder);
  void check(File& file);
  void begin_pass(File& file, const std::vector<ByteRange>& lacking);
  void find_holder(File& file);
  bool can_send(NodeId node, const File& file) const;
  bool has_room(const Holder& holder) const;
  bool ask(NodeId node, Holder& holder);
  void request(NodeId node, Holder& holder, File& file, ByteRange range);
  void give_up(SupplyFault fault);

  FetchContext& context_;
  const Depot& depot_;
  const uint64_t fingerprint_;
  Canvass canvass_;
  std::vector<File> files_;
  size_t next_file_ = 0;
  std::vector<File*> open_files_;
  std::map<NodeId, Holder> holders_;
  NodeId last_asked_ = 0;
  const uint64_t first_number_;  // random, since answers to an earlier transfer may still come
  uint64_t next_number_ = first_number_;
  uint64_t requested_bytes_ = 0;  // of holders that are not overdue
  uint64_t unwritten_bytes_ = 0;
  size_t errands_ = 0;
  std::optional<Supplied<>> outcome_;
};

}  // namespace moehub
