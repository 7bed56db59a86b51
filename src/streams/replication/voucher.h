#pragma once

#include "streams/replication/opener.h"

namespace moehub {

// Tells a peer that is opening a record what this member can vouch for: that it is still kept, or that it is
// not here.
class Voucher {
 public:
  Voucher(ReplicaGroup& group, RecordTable& table, const Opener& opener, Denials& denials,
          const ReplicaOptions& options)
      : group_(group),
        table_(table),
        opener_(opener),
        denials_(denials),
        oldest_date_(options.max_clock_skew + options.open_timeout) {}

  void on_message(Seat from, const Envelope& envelope);

 private:
  void say_if_kept(Seat to, AskIfKept ask);
  void say_what_is_lacked(Seat to, const AskRecords& asks);

  ReplicaGroup& group_;
  RecordTable& table_;
  const Opener& opener_;
  Denials& denials_;
  const Micros oldest_date_;  // that an honest clock gives a request, before now
};

}  // namespace moehub
