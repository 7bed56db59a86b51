#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "streams/ledger/usage.h"
#include "streams/replica.h"

namespace moehub {

// The control lane's side of protocol/usage.h. It also brings the counts of earlier releases and removed
// groups into the ledger.
class UsageDesk final : public Actor {
 public:
  UsageDesk(Replica& replica, const Clock& clock, Transport& transport, std::vector<OldUsage> old_files);

  void on_message(const Envelope& envelope) override;
  Micros poll() override;

 private:
  struct Asked {
    Address from;
    bool hurried = false;
    Micros give_up_at = kNever;
  };

  void on_query(Address from, const UsageQuery& query);
  void answer(uint64_t number, const std::optional<UsageReading>& reading);
  void read();
  void import_next();

  Replica& replica_;
  const Clock& clock_;
  Transport& transport_;
  // In order. None may keep a part of the replica, since a salvage makes those anew.
  std::vector<std::function<void(Replica&, Usage::SaveDone)>> to_import_;
  bool busy_ = false;  // with an import or a reading
  Micros began_at_ = 0;
  std::map<uint64_t, Asked> asked_;
  uint64_t numbers_ = 0;
  std::vector<uint64_t> unread_;
  std::optional<UsageReading> last_;
};

}  // namespace moehub
