#include "coordinator/erasing/bar_settler.h"

#include "base/probe.h"
#include "protocol/time_limits.h"
#include "streams/erasure/bars.h"
#include "streams/erasure/verdicts.h"

namespace moehub {
namespace {

// For the rest of a search, and the verdict after it. A DELETE that takes longer may have to be sent again.
constexpr Micros kTimeForADelete = 2 * kHoldTime;
constexpr Micros kAskPeriod = 500 * kMillisecond;

}  // namespace

void BarSettler::on_message(const Envelope& envelope, GroupId home) {
  envelope.handle<AskVerdict>([&](const AskVerdict& ask) {
    if (ask.ticket.group != home) return;
    decide(replica_.ledger(), ask.ticket, DeleteVerdict::kSpare,
           [this, from = envelope.from, ask](std::optional<DeleteVerdict> verdict) {
             if (verdict) transport_.send(from, VerdictGiven{ask.ticket, verdict == DeleteVerdict::kErase});
           });
  });
  envelope.handle<VerdictGiven>([&](const VerdictGiven& verdict) { on_verdict(verdict); });
}

void BarSettler::on_verdict(const VerdictGiven& verdict) {
  const auto lift = [this, verdict] {
    if (Bars* bars = replica_.bars()) bars->lift(verdict.ticket, verdict.erases);
  };
  if (!verdict.erases) {
    MOEHUB_PROBE("records.abandoned_delete_undone");
    return lift();
  }
  MOEHUB_PROBE("records.abandoned_delete_finished");
  const auto lift_if_saved = [lift](EraseOutcome outcome) {
    if (outcome.saved) lift();
  };
  const DeleteTicket& ticket = verdict.ticket;
  replica_.erase_follow_ups(ticket.owner, {ticket.stream}, lift_if_saved, ticket.lapses_wall);
}

void BarSettler::tick(const GroupTable& table) {
  const Micros now = clock_.now();
  const Bars* bars = replica_.bars();
  if (bars == nullptr || now < ask_at_) return;
  ask_at_ = now + kAskPeriod;
  ++turn_;
  for (const DeleteTicket& ticket : bars->standing_since(now - kTimeForADelete)) {
    const auto deciders = std::ranges::find(table.groups, ticket.group, &GroupNews::group);
    if (ticket.group == table.home) {
      transport_.send(transport_.self(), AskVerdict{ticket});
    } else if (deciders != table.groups.end() && !deciders->coordinators.empty()) {
      transport_.send(Address::of(deciders->coordinators[turn_ % deciders->coordinators.size()].node),
                      AskVerdict{ticket});
    }
  }
}

}  // namespace moehub
