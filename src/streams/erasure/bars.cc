#include "streams/erasure/bars.h"

#include <algorithm>

#include "base/tagged.h"

namespace moehub {
namespace {

// The versions of a bar's row, whose value is its ticket.
constexpr uint64_t kStanding = 0;
constexpr uint64_t kSpared = 1;
constexpr uint64_t kDoomed = 2;

}  // namespace

RowKey key_of_verdict(const DeleteTicket& ticket) {
  return {RowKind::kDeletion, "", static_cast<uint64_t>(ticket.lapses_wall), {ticket.number, 0}};
}

// Clocks that were once far ahead must not make every later bar lapse at once.
LedgerRow Bars::row_of(const DeleteTicket& ticket) const {
  const auto serial = static_cast<uint64_t>(std::max(ticket.lapses_wall, forgotten_before()));
  return {.key = {RowKind::kDeletion, "", serial, {ticket.number, 1}}, .value = tagged::encode(ticket)};
}

void Bars::load() {
  for (const LedgerRow& row : ledger_.rows_of(RowKind::kDeletion)) note(row);
  ledger_.watch(RowKind::kDeletion, [this](const LedgerRow* before, const LedgerRow* after, auto) {
    if (before != nullptr) forget(*before);
    if (after != nullptr) note(*after);
  });
}

void Bars::note(const LedgerRow& row) {
  DeleteTicket ticket;
  if (row.value.empty() || !tagged::decode(row.value, ticket)) return;
  if (row.version == kStanding) standing_[row.key] = {ticket, clock_.now()};
  if (row.version == kDoomed) doomed_.emplace(ticket.owner, ticket.stream);
}

void Bars::forget(const LedgerRow& row) {
  standing_.erase(row.key);
  if (DeleteTicket ticket; row.version == kDoomed && !row.value.empty() && tagged::decode(row.value, ticket))
    doomed_.extract({ticket.owner, ticket.stream});
}

uint64_t Bars::raise(const DeleteTicket& ticket) { return ledger_.save({row_of(ticket)}); }

void Bars::lift(const DeleteTicket& ticket, bool has_erased) {
  std::vector<RowKey> keys{row_of(ticket).key};
  for (const auto& [key, bar] : standing_) {
    if (bar.ticket.number == ticket.number) keys.push_back(key);
  }
  for (const RowKey& key : keys) ledger_.merge({key, has_erased ? kDoomed : kSpared, tagged::encode(ticket)});
}

bool Bars::is_barred(OwnerId owner, const StreamId& source) const {
  return std::ranges::any_of(standing_, [&](const auto& entry) {
    return entry.second.ticket.owner == owner && entry.second.ticket.stream == source;
  });
}

bool Bars::hold_up(const Record& record) const {
  if (standing_.empty() || !is_untouched(record.progress)) return false;
  const Request& request = record.origin.request;
  return std::ranges::any_of(request.sources,
                             [&](const StreamId& source) { return is_barred(request.owner, source); });
}

std::vector<DeleteTicket> Bars::standing_since(Micros time) const {
  std::vector<DeleteTicket> tickets;
  for (const auto& [key, bar] : standing_) {
    if (bar.seen_at <= time) tickets.push_back(bar.ticket);
  }
  return tickets;
}

Micros Bars::forgotten_before() const {
  return static_cast<Micros>(ledger_.find({RowKind::kDeletion}).value_or(LedgerRow{.version = 1}).version);
}

void Bars::forget_lapsed(Micros wall) {
  auto rows = ledger_.rows_from({RowKind::kDeletion, "", 1});
  const auto first = rows.begin();
  if (first != rows.end() && static_cast<Micros>((*first).key.serial) < wall)
    ledger_.merge({{RowKind::kDeletion}, static_cast<uint64_t>(wall)});
}

}  // namespace moehub
