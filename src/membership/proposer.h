#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "membership/group_view.h"
#include "membership/ledger.h"
#include "plan/placement.h"

namespace moehub {

// Decides who holds what, while it is this coordinator's turn. It saves nothing: a new proposer starts from
// the workers' reports. Two at once are safe, because a worker follows the higher number, and drops a part
// only when others keep it under that same number.
class Proposer {
 public:
  Proposer(const GroupView& view, const Ledger& ledger, Clock& clock, Transport& transport);

  // After each change of the view, and with `resend` at each roll call.
  void step(bool resend);
  void on_claim_refused();
  // It needs a spare and has asked them all, so its peers should try those that it may not reach.
  bool seeks_spare() const;

 private:
  // Absent workers keep their place for restore_after, so that a restart moves nothing.
  bool counts(const Member& member) const;
  // It keeps dying while it loads, or its load hangs. It is given parts, but they are not counted on.
  bool is_stuck(const Member& member) const;
  // It has been absent, draining, failed or stuck for restore_after.
  bool needs_stand_in(const Member& member) const;
  bool dismissed(const Member& member) const;
  std::vector<PartId> intended_parts(const Member& member) const;
  bool will_keep(const Member& member, PartId part) const;
  // The copies of a part that the group must have without a spare. On a single machine, each worker counts.
  size_t own_copies_required() const;
  // On how many other machines a part must stay, before `member` may drop it.
  size_t keepers_needed(const Member& member) const;
  // On how many machines the staying workers besides `member` satisfy `keeps`.
  template <typename Keeps>
  size_t others_that(const Member& member, Keeps keeps) const;

  void time_the_outage();
  void time_the_calm(bool settled);
  std::vector<WorkerSeat> current_seats();
  // Takes out the seats that the group must learn to do without.
  std::vector<WorkerSeat> set_aside(std::vector<WorkerSeat>& seats, int surplus_spares) const;
  void complete(std::vector<WorkerSeat>& seats, const std::vector<WorkerSeat>& aside) const;
  void improve(std::vector<WorkerSeat>& seats, bool settled);
  void adopt(const std::vector<WorkerSeat>& seats);
  void send_assignments(bool resend);
  int spares_wanted() const;
  void claim_next_spare();
  void claim_for_the_proposer();
  void dismiss_a_spare();

  const GroupView& view_;
  const Ledger& ledger_;
  Clock& clock_;
  Transport& transport_;
  const Micros load_patience_;

  uint64_t plan_ = 0;  // 0 while another coordinator proposes
  bool renumber_ = false;
  Micros part_missing_since_ = kNever;
  bool is_last_resort_ = false;
  Micros calm_since_ = kNever;
  std::optional<NodeId> giving_up_second_copies_;
  std::map<NodeId, Assignment> targets_;  // `plan` is the number last sent, or 0
  std::vector<WorkerSeat> improved_;      // the last result of improve(), if it was free to move parts
  std::vector<double> measured_loads_;
  Micros measured_at_ = 0;
  Micros next_rebalance_ = 0;
  size_t claims_made_ = 0;
  size_t claims_when_content_ = 0;
  Micros next_claim_ = 0;
};

}  // namespace moehub
