#include "coordinator/upkeep/usage_heir.h"

#include <xxhash.h>

#include "coordinator/upkeep/removed_groups.h"
#include "streams/ledger/ledger_exchange.h"

namespace moehub {
namespace {

constexpr Micros kAskEachAgain = 2 * kSecond;
constexpr size_t kRowsPerAnswer = 256;

}  // namespace

void UsageHeir::on_message(const Envelope& envelope) {
  if (envelope.kind == Gossip::kKind) on_gossip(envelope.from);
  envelope.handle<AskRemovedUsage>([&](const AskRemovedUsage& question) { answer(envelope.from, question); });
  envelope.handle<RemovedUsageRows>([&](const RemovedUsageRows& told) { take(envelope.from, told); });
}

// Gossip has a link to it anyway.
void UsageHeir::on_gossip(Address from) {
  Micros& ask_at = ask_at_[from];
  if (clock_.now() < ask_at) return;
  ask_at = clock_.now() + kAskEachAgain;
  if (std::ranges::any_of(census_.facts(), [](const GroupFact& fact) { return fact.generation > 1; }))
    transport_.send(from, AskRemovedUsage{digest()});
}

void UsageHeir::answer(Address asker, const AskRemovedUsage& question) {
  if (question.digest == digest()) return;
  RemovedUsageRows told;
  for (LedgerRow row : replica_.ledger().rows().rows_from({RowKind::kRemovedUsage, question.from_name})) {
    told.more = told.rows.size() == kRowsPerAnswer;
    if (told.more) break;
    told.rows.push_back(std::move(row));
  }
  if (!told.rows.empty()) transport_.send(asker, told);
}

void UsageHeir::take(Address from, const RemovedUsageRows& told) {
  save_what_is_new(told.rows);
  if (told.more && !told.rows.empty())
    transport_.send(from, AskRemovedUsage{digest(), told.rows.back().key.name});
}

// Such a group holds no stream when it begins anew, and a new era could cost a running one unsaved tokens.
void UsageHeir::update(GroupId home) {
  const Micros removed_wall = census_.of(home).removed_wall;
  if (removed_wall == 0) return;
  const ReplicaHealth health = replica_.health();
  if (health.format != 0 && health.finished_records + health.records_in_memory == 0)
    save_what_is_new(rows_of_own_removal(removed_wall));
}

void UsageHeir::save_what_is_new(std::vector<LedgerRow> rows) {
  std::erase_if(rows, [this](const LedgerRow& row) {
    std::optional<LedgerRow> held = replica_.ledger().rows().find(row.key);
    return held && !merge_into(*held, row);
  });
  if (!rows.empty()) replica_.ledger().save(std::move(rows), [](bool) {});
}

uint64_t UsageHeir::digest() {
  const LedgerCopy& ledger = replica_.ledger().rows();
  const uint64_t change = ledger.last_change(RowKind::kRemovedUsage);
  if (std::exchange(digested_change_, change) == change) return digest_;
  Bytes bytes;
  for (const LedgerRow& row : ledger.rows_of(RowKind::kRemovedUsage)) wire::encode(row, bytes);
  return digest_ = XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace moehub
