#pragma once

#include <map>
#include <set>
#include <vector>

#include "streams/replication/standing.h"
#include "streams/time/group_clock.h"

namespace moehub {

// Keeps a snapshot that has taken its host's page along from passing for the disk that its member left.
//
// The disk names its witnesses. A start does nothing until one of them has its write counter, or so many
// peers that every majority has one, or until their leases must have run out. So a page proves the disk if
// all of its witnesses still vouch for the member, and know of no later start. See journal/proved-disks.md.
class Registration {
 public:
  // `standing` must outlive this, and have been resumed before start().
  Registration(Standing& standing, const Clock& clock, const GroupClock& time)
      : standing_(standing), clock_(clock), time_(time) {}

  void start();
  bool is_done() const { return is_done_; }
  void finish() { is_done_ = true; }
  bool has_outwaited_witnesses() const { return time_.time_seen_to_pass() - started_at_ >= kWitnessLease; }
  bool is_of_this_start(uint64_t counter) const { return counter > counter_at_start_; }

  // Call when a peer or a worker first says what it remembers. Returns the most that this disk has told it.
  uint64_t meet(NodeId node);
  // Not before that meeting is on disk, or the next start would take its own counter for another's.
  bool may_tell(NodeId node) const { return !unmet_on_disk_.contains(node); }
  void begin_commit();
  void end_commit() { unmet_on_disk_ = unmet_in_commit_; }

  bool has_heard(NodeId worker) const { return workers_.contains(worker); }
  std::vector<NodeId> workers() const;
  std::optional<Micros> last_sent_at(NodeId worker) const { return workers_.at(worker).sent_at; }
  // Returns whether that is one of the disk's witnesses, and has the counter of this start.
  bool hear(NodeId worker, const WriteCounter& kept);
  void on_link_down(NodeId node);
  bool is_vouched_for() const;
  // Brings the disk's witnesses up to date, and returns whether the standing has changed.
  // `peers_would_do` unless too many are declared lost to take a start's counter.
  bool review(bool is_current, bool peers_would_do);

 private:
  struct Worker {
    std::optional<Micros> heard_at;  // since its link last broke
    std::optional<Micros> sent_at;   // as in WriteCounter
    bool has_vouched = false;
  };

  Provenance& stored() const { return *standing_.provenance; }
  std::vector<NodeId> workers_in_touch() const;

  Standing& standing_;
  const Clock& clock_;
  const GroupClock& time_;
  uint64_t counter_at_start_ = 0;
  Micros started_at_ = 0;  // by a time that no jump of the clock hurries
  bool is_done_ = false;
  std::map<NodeId, Worker> workers_;
  std::set<NodeId> unmet_on_disk_;
  std::set<NodeId> unmet_in_commit_;
};

}  // namespace moehub
