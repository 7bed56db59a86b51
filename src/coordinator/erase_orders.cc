#include "coordinator/erase_orders.h"

namespace moehub {

void carry_out(const Erase& erase, Address from, Replica& replica, Transport& transport) {
  const auto answer = [erase, from, &transport](EraseOutcome outcome) {
    if (!outcome.saved) {
      transport.send(from,
                     Refused{erase.reader, Refusal::kOutcomeUnknown,
                             "no majority of coordinators confirmed the erasure in time; send it again"});
    } else if (erase.all && erase.cut_off_wall == 0) {
      transport.send(from, CutOff{erase.reader, outcome.cut_off_wall});
    } else if (outcome.streams == 0 && !erase.all) {
      transport.send(from, Refused{erase.reader, Refusal::kNotFound});
    } else {
      transport.send(from, Ended{erase.reader, Finish::kCancelled, static_cast<uint32_t>(outcome.streams)});
    }
  };
  erase.all ? replica.erase_before(erase.owner, erase.cut_off_wall, answer)
            : replica.erase(erase.owner, erase.id, answer);
}

}  // namespace moehub
