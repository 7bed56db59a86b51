#include "node/key_host.h"

#include <boost/endian/conversion.hpp>

#include "streams/erasure/erasure_log.h"
#include "streams/ledger/ledger_exchange.h"
#include "streams/ledger/usage.h"

namespace moehub {
namespace {

using boost::endian::load_big_u64;
using boost::endian::store_big_u64;

constexpr size_t kNumberBytes = sizeof(uint64_t);

// Stored. The name is the topic's byte and then the subject. Numbers are big-endian, so that rows merge as
// facts do.
LedgerRow row_of(const KeyFact& fact) {
  Bytes name(1 + kNumberBytes, static_cast<uint8_t>(fact.topic));
  store_big_u64(&name[1], fact.subject);
  LedgerRow row{{RowKind::kKeyFact, {name.begin(), name.end()}}, fact.stamp, Bytes(kNumberBytes)};
  store_big_u64(row.value.data(), fact.value);
  return row;
}

class LedgerKeyHost final : public KeyHost {
 public:
  LedgerKeyHost(Coordinator& coordinator, Membership& membership, const std::vector<OldUsage>& old_usage)
      : coordinator_(coordinator), membership_(membership) {
    for (const OldUsage& file : old_usage) {
      for (const auto& account : file.counts.owners) old_owners_.insert(account.owner);
    }
  }

  State state() const override {
    const ReplicaHealth health = coordinator_.replica().health();
    return {.ready = !health.catching_up && membership_.gossiper().why_replaced().empty(),
            .suspect = health.disk_suspect,
            .is_new = health.disk_new,
            .was_suspect = health.disk_suspect || health.recovered};
  }

  uint64_t version() const override { return ledger().rows().last_change(RowKind::kKeyFact); }

  std::vector<KeyFact> facts() override {
    std::vector<KeyFact> facts;
    for (const LedgerRow& row : ledger().rows().rows_of(RowKind::kKeyFact)) {
      const Bytes name(row.key.name.begin(), row.key.name.end());
      if (name.size() != 1 + kNumberBytes || row.value.size() != kNumberBytes) continue;
      facts.push_back({static_cast<KeyTopic>(name[0]), load_big_u64(&name[1]), row.version,
                       load_big_u64(row.value.data())});
      // For a restore from an earlier backup.
      if (facts.back().topic != KeyTopic::kDoubt && logged_.insert(facts.back()).second) log_ledger_row(row);
    }
    return facts;
  }

  void save(const std::vector<KeyFact>& facts, std::function<void(bool)> done) override {
    std::vector<LedgerRow> rows;
    std::ranges::transform(facts, std::back_inserter(rows), row_of);
    ledger().save(std::move(rows), std::move(done));
  }

  std::set<OwnerId> owners_of_streams() const override {
    std::set<OwnerId> owners = coordinator_.replica().usage().owners();
    owners.insert(old_owners_.begin(), old_owners_.end());
    return owners;
  }

  std::vector<GroupFact> census() const override { return membership_.gossiper().census().facts(); }
  bool has_read_census() const override { return membership_.gossiper().table().whole_at != 0; }

  void alarm_workers(Micros until) override { membership_.raise_key_alarm(until); }
  std::vector<WorkerWord> workers() const override { return membership_.workers_words(); }

 private:
  LedgerExchange& ledger() const { return coordinator_.replica().ledger(); }

  Coordinator& coordinator_;
  Membership& membership_;
  std::set<OwnerId> old_owners_;
  std::set<KeyFact> logged_;
};

// Stored. The name is the owner, and the counts are the group's time at which the debt is paid, and the debt.
class LedgerDebtBook final : public DebtBook {
 public:
  explicit LedgerDebtBook(Replica& replica) : replica_(replica) {}

  bool is_ready() const override {
    const ReplicaHealth health = replica_.health();
    return !health.catching_up && !health.time_unknown;
  }

  void save(const std::map<OwnerId, Micros>& debts) override {
    std::vector<LedgerRow> rows;
    for (const auto& [owner, debt] : debts) {
      const LedgerRow last = row_for(owner);
      rows.push_back(
          {.key = last.key,
           .version = last.version + 1,
           .counts = {static_cast<uint64_t>(replica_.wall() + debt), static_cast<uint64_t>(debt)}});
    }
    replica_.ledger().save(std::move(rows), [](bool) {});
  }

  Micros debt_of(OwnerId owner) const override {
    const LedgerRow row = row_for(owner);
    const Micros left = static_cast<Micros>(count_at(row, 0)) - replica_.wall();
    // The group's time may have been set back. After a long step the row's age is unknown.
    if (left <= 0 || left > 2 * kMostDebt) return 0;
    return std::min(left, static_cast<Micros>(count_at(row, 1)));
  }

 private:
  LedgerRow row_for(OwnerId owner) const {
    const RowKey key = key_of(RowKind::kKeyDebt, owner);
    return replica_.ledger().rows().find(key).value_or(LedgerRow{key});
  }

  Replica& replica_;
};

}  // namespace

std::unique_ptr<DebtBook> make_debt_book(Replica& replica) {
  return std::make_unique<LedgerDebtBook>(replica);
}

std::unique_ptr<KeyHost> make_key_host(Coordinator& coordinator, Membership& membership,
                                       const std::vector<OldUsage>& old_usage) {
  return std::make_unique<LedgerKeyHost>(coordinator, membership, old_usage);
}

}  // namespace moehub
