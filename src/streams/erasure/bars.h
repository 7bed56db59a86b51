#pragma once

#include <map>
#include <vector>

#include "protocol/deletion.h"
#include "streams/ledger/ledger.h"
#include "streams/records/record.h"

namespace moehub {

// The bars that DELETEs have put on new follow-ups, which are rows of the ledger. A bar stands until it is
// lifted. It keeps no copy out, so repair goes on, but it stops this member's vote.
class Bars {
 public:
  Bars(LedgerCopy& ledger, const Clock& clock) : ledger_(ledger), clock_(clock) {}

  // Call once the ledger has been read.
  void load();
  // Returns the commit that stores it. One that has been lifted stays so.
  uint64_t raise(const DeleteTicket& ticket);
  // Only if that DELETE can no longer erase, or else a majority has saved its erasure of the follow-ups.
  void lift(const DeleteTicket& ticket, bool has_erased);
  bool is_barred(OwnerId owner, const StreamId& source) const;
  bool is_doomed(OwnerId owner, const StreamId& source) const { return doomed_.contains({owner, source}); }
  // Whether this member must not help to acknowledge it.
  bool hold_up(const Record& record) const;
  // Those that this member has known of since this Clock::now().
  std::vector<DeleteTicket> standing_since(Micros time) const;

  // Bars and verdicts that lapse before this have gone.
  Micros forgotten_before() const;
  void forget_lapsed(Micros wall);

 private:
  struct Bar {
    DeleteTicket ticket;
    Micros seen_at = 0;
  };

  LedgerRow row_of(const DeleteTicket& ticket) const;
  void note(const LedgerRow& row);
  void forget(const LedgerRow& row);

  LedgerCopy& ledger_;
  const Clock& clock_;
  std::map<RowKey, Bar> standing_;
  absl::btree_multiset<std::pair<OwnerId, StreamId>> doomed_;
};

// The verdict's row lapses with the bars.
RowKey key_of_verdict(const DeleteTicket& ticket);

}  // namespace moehub
