#pragma once

// A cancel outlasts a majority of the disks in the coordinators' logs. A restore puts those lines in the
// ledger, from where they reach whichever member still holds the stream. That ends it at the logged length,
// or at its own if that is greater.

#include <map>
#include <utility>
#include <vector>

#include "streams/ledger/ledger.h"
#include "streams/records/record.h"

namespace moehub {

void log_cancel(const Record& ended, Micros wall);
// Call before a member goes on without a majority of intact disks.
void log_loss_of_most_disks(GroupId group, Micros wall);
// Of all logged rows, less the cancels from before such a loss of their group. Their streams may have run on
// since, and delivered tokens that no disk has any more.
std::vector<LedgerRow> without_undone_cancels(std::vector<LedgerRow> rows);

class LoggedCancels {
 public:
  explicit LoggedCancels(LedgerCopy& ledger) : ledger_(ledger) {}

  // Call right after the ledger has been loaded.
  void load();
  // Sets its `cancelled_at`, and returns whether that changed.
  bool apply_to(const StreamId& id, RecordOrigin& origin) const;
  // The streams whose cancels have come since the last call.
  std::vector<StreamId> take_news() { return std::exchange(news_, {}); }
  void forget_before(Micros wall);

 private:
  struct Cancel {
    Micros created_wall = 0;
    uint32_t length = 0;
  };

  void on_change(const LedgerRow* before, const LedgerRow* after);

  LedgerCopy& ledger_;
  std::map<std::pair<StreamId, uint64_t>, Cancel> cancels_;  // by their rows' ids and serials
  std::vector<StreamId> news_;
};

}  // namespace moehub
