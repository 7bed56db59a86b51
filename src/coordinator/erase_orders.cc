#include "coordinator/erase_orders.h"

namespace moehub {
namespace {

using Step = Erase::Step;

void find_follow_ups(const Erase& erase, Address from, Replica& replica, Transport& transport) {
  const auto answer = [reader = erase.reader, from, &transport](std::optional<std::vector<StreamId>> ids) {
    if (ids) return transport.send(from, EraseAnswer{.reader = reader, .follow_ups = std::move(*ids)});
    transport.send(from,
                   Refused{reader, Refusal::kUnavailable, "no majority of coordinators answered in time"});
  };
  replica.find_follow_ups(
      {erase.owner, erase.sources, erase.step != Step::kFindFollowUps, erase.step == Step::kBarAgain},
      answer);
}

}  // namespace

void carry_out(const Erase& erase, Address from, Replica& replica, Transport& transport) {
  if (erase.step != Step::kErase && erase.sources.empty())
    return transport.send(from, EraseAnswer{erase.reader});
  if (erase.step != Step::kErase && erase.step != Step::kEraseFollowUps)
    return find_follow_ups(erase, from, replica, transport);
  const auto answer = [erase, from, &transport](EraseOutcome outcome) {
    if (!outcome.saved) {
      transport.send(from,
                     Refused{erase.reader, Refusal::kOutcomeUnknown,
                             "no majority of coordinators confirmed the erasure in time; send it again"});
    } else if (erase.all && erase.cut_off_wall == 0) {
      transport.send(from, CutOff{erase.reader, outcome.cut_off_wall});
    } else if (outcome.streams == 0 && !erase.all && erase.step == Step::kErase) {
      transport.send(from, Refused{erase.reader, Refusal::kNotFound});
    } else {
      transport.send(from, EraseAnswer{erase.reader, static_cast<uint32_t>(outcome.streams)});
    }
  };
  if (erase.step == Step::kEraseFollowUps)
    return replica.erase_follow_ups(erase.owner, erase.sources, answer);
  erase.all ? replica.erase_before(erase.owner, erase.cut_off_wall, answer)
            : replica.erase(erase.owner, erase.id, answer);
}

}  // namespace moehub
