#include "coordinator/erasing/erase_orders.h"

#include "base/probe.h"
#include "coordinator/upkeep/reboot_advice.h"
#include "streams/erasure/bars.h"
#include "streams/erasure/copy_marks.h"
#include "streams/erasure/verdicts.h"
#include "streams/ledger/ledger_exchange.h"

namespace moehub {
namespace {

using Step = Erase::Step;

constexpr const char* kNoMajority = "no majority of coordinators answered in time";
constexpr const char* kNotConfirmed =
    "no majority of coordinators confirmed the erasure in time; send it again";
constexpr const char* kNoLongerValid =
    "it was held up for so long that its id may now be another stream's; send it again";

void give_ticket(const Erase& erase, Address from, GroupId home, Replica& replica, Transport& transport) {
  const auto ticket = replica.ticket_for(erase.owner, erase.id, home);
  if (ticket) return transport.send(from, EraseAnswer{.reader = erase.reader, .ticket = *ticket});
  transport.send(from, Refused{erase.reader, Refusal::kUnavailable, ticket.error().message});
}

void lift_bar(const Erase& erase, Replica& replica) {
  if (Bars* bars = replica.bars(); bars != nullptr && erase.ticket)
    bars->lift(*erase.ticket, erase.step == Step::kEraseFollowUps);
}

// A group that asks for a mark later reads the bar.
void excuse(const Erase& erase, const ExcuseQuery& query, Address from, Replica& replica,
            Transport& transport) {
  replica.ledger().read([erase, query, from, &replica, &transport](MemberSet read) {
    const Bars* bars = replica.bars();
    if (read == 0 || bars == nullptr)
      return transport.send(
          from, Refused{erase.reader, Refusal::kUnavailable, with_reboot_advice(kNoMajority, replica)});
    const bool lasts =
        bars->is_barred(erase.owner, query.stream) || bars->is_doomed(erase.owner, query.stream);
    const bool excuses = (lasts || !query.is_barred) && !replica.copy_marks()->may_have_gone_elsewhere(query);
    transport.send(from, EraseAnswer{.reader = erase.reader, .excusing = excuses});
  });
}

void find_follow_ups(const Erase& erase, Address from, GroupId home, Replica& replica, Transport& transport) {
  const StreamId& source = erase.sources.front();
  const Micros created_wall = replica.created_wall_of(source).value_or(0);
  const Micros valid_until_wall = source.group() == home ? replica.end_of_validity_for(source) : kNever;
  const auto answer = [reader = erase.reader, from, created_wall, valid_until_wall, &replica,
                       &transport](std::optional<std::vector<StreamId>> ids) {
    if (ids)
      return transport.send(from, EraseAnswer{.reader = reader,
                                              .follow_ups = std::move(*ids),
                                              .created_wall = created_wall,
                                              .valid_until_wall = valid_until_wall});
    transport.send(from, Refused{reader, Refusal::kUnavailable, with_reboot_advice(kNoMajority, replica)});
  };
  replica.find_follow_ups({.owner = erase.owner,
                           .sources = erase.sources,
                           .ticket = erase.ticket,
                           .created_wall = erase.excuse ? erase.excuse->created_wall : created_wall},
                          answer);
}

Micros end_of_cover(const Erase& erase) {
  return erase.covers_before_wall == kNever && erase.ticket ? erase.ticket->lapses_wall
                                                            : erase.covers_before_wall;
}

void save_erasure(const Erase& erase, Micros valid_until_wall, Address from, Replica& replica,
                  Transport& transport) {
  const Micros created_wall = replica.created_wall_of(erase.id).value_or(0);
  const auto answer = [erase, from, created_wall, &replica, &transport](EraseOutcome outcome) {
    if (outcome.limit) {
      transport.send(from, Refused{erase.reader, Refusal::kUnavailable, *outcome.limit});
    } else if (!outcome.saved) {
      transport.send(
          from, Refused{erase.reader, Refusal::kOutcomeUnknown, with_reboot_advice(kNotConfirmed, replica)});
    } else if (erase.all && erase.cut_off_wall == 0) {
      transport.send(from, CutOff{erase.reader, outcome.cut_off_wall});
    } else if (outcome.streams == 0 && !erase.all && erase.step == Step::kErase &&
               erase.valid_until_wall == kNever) {
      transport.send(from, Refused{erase.reader, Refusal::kNotFound});
    } else {
      if (erase.step == Step::kEraseFollowUps) lift_bar(erase, replica);
      transport.send(from, EraseAnswer{.reader = erase.reader,
                                       .erased = static_cast<uint32_t>(outcome.streams),
                                       .created_wall = created_wall,
                                       .covers_before_wall = outcome.covers_before_wall});
    }
  };
  if (erase.step == Step::kEraseFollowUps)
    return replica.erase_follow_ups(erase.owner, erase.sources, answer, end_of_cover(erase));
  erase.all ? replica.erase_before(erase.owner, erase.cut_off_wall, answer)
            : replica.erase(erase.owner, erase.id, answer, valid_until_wall);
}

void erase_if_still_barred(const Erase& erase, const DeleteTicket& ticket, Micros valid_until_wall,
                           Address from, GroupId home, Replica& replica, Transport& transport) {
  const auto go_on = [erase, valid_until_wall, from, &replica,
                      &transport](std::optional<DeleteVerdict> verdict) {
    if (verdict == DeleteVerdict::kErase)
      return save_erasure(erase, valid_until_wall, from, replica, transport);
    if (!verdict)
      return transport.send(
          from, Refused{erase.reader, Refusal::kOutcomeUnknown, with_reboot_advice(kNotConfirmed, replica)});
    MOEHUB_PROBE("readers.delete_came_too_late");
    transport.send(from,
                   Refused{erase.reader, Refusal::kUnavailable,
                           "it was held up until new follow-up turns were allowed again; send it again"});
  };
  if (ticket.group != home) return go_on(DeleteVerdict::kSpare);
  decide(replica.ledger(), ticket, DeleteVerdict::kErase, go_on);
}

}  // namespace

void carry_out(const Erase& erase, Address from, GroupId home, Replica& replica, Transport& transport) {
  if (erase.ticket && erase.ticket->owner != erase.owner)
    return transport.send(from, Refused{erase.reader, Refusal::kUnavailable, "the ticket is another key's"});
  if (erase.step == Step::kTakeDate)
    return transport.send(
        from, EraseAnswer{.reader = erase.reader, .valid_until_wall = replica.end_of_validity_for(erase.id)});
  if (erase.valid_until_wall <= replica.wall()) {
    MOEHUB_PROBE("readers.delete_no_longer_valid");
    return transport.send(from, Refused{erase.reader, Refusal::kUnavailable, kNoLongerValid});
  }
  if (erase.step == Step::kTakeTicket) return give_ticket(erase, from, home, replica, transport);
  if (erase.step == Step::kExcuse && erase.excuse)
    return excuse(erase, *erase.excuse, from, replica, transport);
  if (erase.step == Step::kLiftBar) lift_bar(erase, replica);
  if (erase.step != Step::kErase && erase.sources.empty())
    return transport.send(from, EraseAnswer{erase.reader});
  if (erase.step != Step::kErase && erase.step != Step::kEraseFollowUps)
    return find_follow_ups(erase, from, home, replica, transport);
  // Fixed now, since this member may be frozen while it waits for a verdict.
  const Micros valid_until_wall =
      erase.valid_until_wall == kNever ? replica.end_of_validity_for(erase.id) : erase.valid_until_wall;
  if (erase.step == Step::kErase && erase.ticket)
    return erase_if_still_barred(erase, *erase.ticket, valid_until_wall, from, home, replica, transport);
  save_erasure(erase, valid_until_wall, from, replica, transport);
}

}  // namespace moehub
