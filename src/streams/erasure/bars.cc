#include "streams/erasure/bars.h"

#include <algorithm>

#include "base/tagged.h"

namespace moehub {
namespace {

// A bar's row holds its ticket, and nothing in this version.
constexpr uint64_t kLifted = 1;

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
    if (before != nullptr) standing_.erase(before->key);
    if (after != nullptr) note(*after);
  });
}

void Bars::note(const LedgerRow& row) {
  if (DeleteTicket ticket; !row.value.empty() && tagged::decode(row.value, ticket))
    standing_[row.key] = {ticket, clock_.now()};
}

uint64_t Bars::raise(const DeleteTicket& ticket) { return ledger_.save({row_of(ticket)}); }

void Bars::lift(const DeleteTicket& ticket) {
  std::vector<RowKey> keys{row_of(ticket).key};
  for (const auto& [key, bar] : standing_) {
    if (bar.ticket.number == ticket.number) keys.push_back(key);
  }
  for (const RowKey& key : keys) ledger_.merge({key, kLifted});
}

bool Bars::hold_up(const Record& record) const {
  if (standing_.empty() || !is_untouched(record.progress)) return false;
  const Request& request = record.origin.request;
  return std::ranges::any_of(standing_, [&](const auto& entry) {
    const DeleteTicket& ticket = entry.second.ticket;
    return ticket.owner == request.owner && std::ranges::count(request.sources, ticket.stream) > 0;
  });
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
