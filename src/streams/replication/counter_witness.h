#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/sleep_meter.h"
#include "protocol/members.h"

namespace moehub {

// Where a witness keeps what it knows. No call blocks.
class WitnessDisk {
 public:
  virtual ~WitnessDisk() = default;
  // Empty until the file has been read or given up. It may be missing or damaged.
  virtual std::optional<Bytes> read() = 0;
  // False if an earlier write is still under way.
  virtual bool write(const Bytes& contents) = 0;
};

// A worker's memory of its coordinators. While the peers that could tell are away, it shows that a disk is an
// old snapshot, or that the group has gone on without it. A host's page proves a disk only beside witnesses
// that have run throughout: see Registration.
class CounterWitness final : public Actor {
 public:
  // Does nothing while there are no members.
  CounterWitness(GroupId group, std::vector<NodeId> members, WitnessDisk& disk, const Clock& clock,
                 Transport& transport);

  // One that has members keeps them, since its word must cover all the time for which it has run.
  void take_on(std::vector<NodeId> members);

  void on_message(const Envelope& envelope) override;
  Micros poll() override;
  // Within that time, which a restart of this worker cuts short.
  bool has_heard_current(NodeId member, Micros within = kWitnessLease) const;

 private:
  // These two are stored, so fields may only be appended.
  struct Known {
    NodeId member = 0;
    uint64_t counter = 0;
    bool left_out = false;
  };
  struct Memory {
    GroupId group = 0;
    std::vector<Known> known;
  };

  bool is_member(NodeId node) const;
  void remind(NodeId member, Micros again_after);
  // Returns when to do so next.
  Micros use_disk(Micros now);
  bool load();
  Bytes encoded() const;

  std::vector<NodeId> members_;
  WitnessDisk& disk_;
  const Clock& clock_;
  Transport& transport_;
  Memory memory_;
  std::optional<Bytes> on_disk_;            // empty until it has been read
  std::map<NodeId, Micros> current_after_;  // each was still running then
  mutable SleepMeter sleep_{clock_};
  std::map<NodeId, Micros> remind_at_;
  Micros use_disk_at_ = 0;
};

}  // namespace moehub
