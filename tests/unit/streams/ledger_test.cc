#include "streams/ledger/ledger_exchange.h"
#include "streams/ledger/usage_rows.h"
#include "unit/streams/group_fixture.h"
#include "unit/streams/restored_disk.h"

namespace moehub {
namespace {

LedgerRow row_named(std::string name, uint64_t version = 1) {
  return {.key = {RowKind::kKeyFact, std::move(name)}, .version = version};
}

LedgerRow part_of(std::string name, uint64_t serial) {
  return {.key = {RowKind::kKeyFact, std::move(name), serial}};
}

class Ledgers : public GroupFixture {
 protected:
  bool save(SimMember& member, std::vector<LedgerRow> rows) {
    std::optional<bool> saved;
    member->ledger().save(std::move(rows), [&](bool outcome) { saved = outcome; });
    EXPECT_TRUE(network_.run_until([&] { return saved.has_value(); }));
    return saved.value();
  }

  bool read(SimMember& member) {
    std::optional<MemberSet> read;
    member->ledger().read([&](MemberSet members) { read = members; });
    EXPECT_TRUE(network_.run_until([&] { return read.has_value(); }));
    return read.value() != 0;
  }

  static bool has(SimMember& member, const LedgerRow& row) {
    return member->ledger().rows().find(row.key) == row;
  }

  const LedgerRow row_ = row_named("ana");
};

TEST(LedgerRows, MergeToTheSameRowInAnyOrder) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    std::vector<LedgerRow> rows(4);
    for (LedgerRow& row : rows) {
      row = {.version = random() % 2, .value = Bytes(random() % 2, 1)};
      for (size_t left = random() % 3; left > 0; --left) row.counts.push_back(random() % 3);
    }
    const auto merged = [&] {
      LedgerRow all;
      for (const LedgerRow& row : rows) merge_into(all, row);
      return all;
    };
    LedgerRow first = merged();
    std::ranges::shuffle(rows, random);
    ASSERT_EQ(merged(), first);
    for (const LedgerRow& row : rows) ASSERT_FALSE(merge_into(first, row));
  }
}

TEST_F(Ledgers, ASavedRowIsReadAfterItsSaverHasLostItsDisk) {
  c_.crash();
  ASSERT_TRUE(save(a_, {row_}));
  a_.crash();
  restart(b_);
  c_.start();
  ASSERT_TRUE(read(c_));
  EXPECT_TRUE(has(c_, row_));
}

TEST_F(Ledgers, NothingIsSavedOrReadWithoutAMajority) {
  b_.crash();
  c_.crash();
  const Micros alone_since = network_.now();
  EXPECT_FALSE(save(a_, {row_}));
  EXPECT_FALSE(read(a_));
  EXPECT_LE(a_->ledger().heard_as_of(), alone_since);
  EXPECT_LE(a_->ledger().complete_as_of(), alone_since);

  b_.start();
  wait();
  EXPECT_GT(a_->ledger().complete_as_of(), network_.now() - kSecond / 2);
}

TEST_F(Ledgers, AWipedOrOldDiskMakesNoMajorityWithAMemberThatMissedARow) {
  for (const DiskContents& disk : {DiskContents{}, a_.disk.contents}) {
    const LedgerRow row = row_named(std::to_string(disk.size()));
    ASSERT_TRUE(save(a_, {row_named("so that its peers see it write", disk.size())}));
    wait();
    c_.crash();
    ASSERT_TRUE(save(a_, {row}));
    b_.crash();
    restart(a_, disk);
    c_.start();
    wait();
    for (SimMember* member : {&a_, &c_}) {
      EXPECT_FALSE(read(*member));
      EXPECT_EQ((*member)->ledger().complete_as_of(), 0);
      EXPECT_GT((*member)->ledger().heard_as_of(), 0);
    }
    b_.start();
    ASSERT_TRUE(read(a_));
    EXPECT_TRUE(has(a_, row));
  }
}

TEST_F(Ledgers, FactsDoNotWaitBehindAFloodOfUsage) {
  constexpr size_t kFacts = 1200;
  constexpr size_t kUsageRows = 30'000;
  network_.set_delay({kMillisecond});
  for (SimMember* peer : {&b_, &c_}) {
    std::vector<LedgerRow> rows;
    rows.reserve(kUsageRows + kFacts);
    for (size_t owner = 0; owner < kUsageRows; ++owner) rows.push_back({key_of(RowKind::kUsage, owner)});
    for (size_t number = 0; number < kFacts; ++number) rows.push_back(row_named(std::to_string(number)));
    (*peer)->ledger().save(std::move(rows), [](bool) {});
    peer->muted.emplace(a_.node, SaveRows::kKind);
  }
  ASSERT_TRUE(network_.run_until([&] { return has(b_, row_named("0")) && has(c_, row_named("0")); }));
  const Micros flooded_at = network_.now();
  std::optional<size_t> rows_when_whole;
  a_->ledger().read([&](MemberSet) { rows_when_whole = a_->ledger().rows().size(); });

  MemberSet members_read = 0;
  a_->ledger().read_facts([&](MemberSet members) { members_read = members; });
  ASSERT_TRUE(network_.run_until([&] { return members_read != 0; }));
  for (size_t number = 0; number < kFacts; ++number) ASSERT_TRUE(has(a_, row_named(std::to_string(number))));
  EXPECT_GE(a_->ledger().heard_as_of(), flooded_at);
  EXPECT_GE(a_->ledger().complete_as_of(), flooded_at);
  EXPECT_LT(a_->ledger().rows().size(), kUsageRows / 4);
  ASSERT_TRUE(network_.run_until([&] { return rows_when_whole.has_value(); }));
  EXPECT_GE(rows_when_whole, kUsageRows + kFacts);
}

TEST_F(Ledgers, AMemberIsCurrentOnlyOnceItHasEveryRow) {
  std::vector<LedgerRow> rows(2000);
  for (size_t number = 0; number < rows.size(); ++number) rows[number] = row_named(std::to_string(number));
  ASSERT_TRUE(save(b_, rows));
  for (SimMember* peer : {&b_, &c_}) peer->muted.emplace(a_.node, RowChanges::kKind);
  wipe(a_);
  wait();
  EXPECT_FALSE(a_->health().current);

  for (SimMember* peer : {&b_, &c_}) peer->muted.clear();
  ASSERT_TRUE(network_.run_until([&] { return a_->health().current; }));
  b_.crash();
  c_.crash();
  restart(a_);
  wait();
  EXPECT_TRUE(std::ranges::all_of(rows, [&](const LedgerRow& row) { return has(a_, row); }));
}

TEST_F(Ledgers, ARowThatIsHeldAlreadyIsConfirmedAgain) {
  ASSERT_TRUE(save(a_, {row_}));
  wait();
  const uint64_t last_change = b_->ledger().rows().last_change(RowKind::kKeyFact);
  EXPECT_TRUE(save(b_, {row_}));
  EXPECT_EQ(b_->ledger().rows().last_change(RowKind::kKeyFact), last_change);
}

TEST_F(Ledgers, PartsThatHaveGoneDoNotComeBackFromAnOldCopy) {
  ASSERT_TRUE(save(a_, {part_of("ana", 4), part_of("ana", 5), part_of("bo", 4)}));
  wait();
  c_.crash();
  ASSERT_TRUE(save(a_, {row_named("ana", 5)}));
  c_.start();
  wait();
  for (const auto& member : members_) {
    restart(*member);
    wait();
    EXPECT_FALSE(has(*member, part_of("ana", 4)));
    EXPECT_TRUE(has(*member, part_of("ana", 5)));
    EXPECT_TRUE(has(*member, part_of("bo", 4)));
  }
}

TEST_F(Ledgers, ARestoreMergesTheBackupsRowsWithThoseThatAreLeft) {
  ASSERT_TRUE(save(a_, {row_, row_named("bo")}));
  wait();
  const DiskContents backup = a_.disk.contents;
  for (const auto& member : members_) member->crash();
  for (const auto& member : members_) wipe(*member);
  ASSERT_TRUE(save(a_, {row_named("bo", 2)}));
  wait();
  a_.crash();
  restore(a_, backup);
  a_.start();
  wait();
  EXPECT_TRUE(has(c_, row_));
  EXPECT_TRUE(has(a_, row_named("bo", 2)));
}

}  // namespace
}  // namespace moehub
