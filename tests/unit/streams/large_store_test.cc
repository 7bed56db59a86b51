#include "streams/ledger/ledger_exchange.h"
#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class LargeStore : public GroupFixture {
 protected:
  static constexpr uint64_t kRecords = 3000;
  static constexpr uint64_t kErased = 600;

  LargeStore() {
    for (uint64_t first = 0; first < kRecords; first += 100) finish(first, first + 100);
    for (uint64_t number = 0; number < kErased; ++number) a_->erase(0, id(number), [](auto) {});
    wait();
    network_.on_send = [this](Address, const Envelope& envelope) {
      envelope.handle<RecordChanges>(
          [&](const RecordChanges& page) { listed_ += page.summaries.size() + page.erasures.size(); });
      envelope.handle<RowChanges>([&](const RowChanges& page) { listed_ += page.rows.size(); });
      fetches_ += envelope.kind == FetchRecords::kKind;
    };
  }

  static StreamId id(uint64_t number) { return {2, number}; }

  void finish(uint64_t first, uint64_t end) {
    for (uint64_t number = first; number < end; ++number)
      a_->create(id(number), make_request(a_->wall(), 1), false);
    wait(kSecond / 2);
    for (uint64_t number = first; number < end; ++number) a_->append(id(number), 0, 7, Finish::kLength);
    wait(kSecond / 2);
    for (uint64_t number = first; number < end; ++number) a_->close(id(number));
  }

  size_t listed_ = 0;
  size_t fetches_ = 0;
};

TEST_F(LargeStore, ARestartListsOnlyWhatChangedMeanwhile) {
  c_.crash();
  finish(kRecords, kRecords + 5);
  a_->erase(0, id(kRecords / 2), [](auto) {});
  wait();
  c_.start();
  wait();
  EXPECT_TRUE(c_->health().current);
  EXPECT_EQ(c_->health().finished_records, kRecords - kErased + 4);
  EXPECT_TRUE(c_->is_erased(id(kRecords / 2)));
  EXPECT_LT(listed_, kRecords / 4);
}

TEST_F(LargeStore, OneOldRecordOrErasureThatIsMissingIsFound) {
  std::map<std::string, Bytes> disk = c_.disk.contents;
  for (const KeyKind kind : {KeyKind::kEnded, KeyKind::kFinished, KeyKind::kOrigin})
    ASSERT_EQ(disk.erase(key_of(kind, id(kErased))), 1);
  ASSERT_EQ(disk.erase(key_of(Erasure{id(0)})), 1);
  restart(c_, disk);
  ASSERT_TRUE(network_.run_until([&] { return c_.replica().health().current; }));
  EXPECT_TRUE(c_->holds(id(kErased)));
  EXPECT_TRUE(c_->is_erased(id(0)));
}

TEST_F(LargeStore, AnEmptyDiskIsFilledInBulkBeforeItIsCurrent) {
  wipe(c_);
  ASSERT_TRUE(network_.run_until([&] { return c_.replica().health().current; }));
  EXPECT_EQ(c_->health().finished_records, kRecords - kErased);
  EXPECT_TRUE(c_->is_erased(id(kErased - 1)));
  EXPECT_LT(fetches_, kRecords / 64);
}

TEST_F(LargeStore, AStartFindsAnErasedRecordAndAFoldedChargeThatCameBack) {
  const auto old = c_.disk.contents;
  a_->erase(0, id(kErased), [](auto) {});
  const RowKey charge = (*a_->ledger().rows().rows_of(RowKind::kUsage).begin()).key;
  a_->ledger().save({{{charge.kind, charge.name}, charge.serial + 1}}, [](bool) {});
  wait();
  const size_t rows = c_->ledger().rows().size();
  for (const auto& member : members_) member->crash();
  c_.disk.contents.insert(old.begin(), old.end());
  c_.start();
  wait();
  EXPECT_EQ(c_->health().finished_records, kRecords - kErased - 1);
  EXPECT_EQ(c_->ledger().rows().size(), rows);
}

}  // namespace
}  // namespace moehub
