#include <gmock/gmock.h>

#include <random>

#include "streams/ledger/packed_rows.h"
#include "streams/records/ended_index.h"

namespace moehub {
namespace {

TEST(PackedRows, HaveTheSumsOfEarlierReleases) {
  PackedRows rows;
  rows.add({{RowKind::kUsage, "name", 5 * kSecond, {6, 7}}, 300, {8, 9}, {1, 0, UINT64_MAX}});
  EXPECT_THAT(rows.sums().list(), testing::ElementsAre(testing::FieldsAre(5, 0x4df32ccab167a0a)));
}

TEST(PackedRows, OfAnySizeComeBackWholeAndInOrderOfKey) {
  std::mt19937_64 random(1);
  std::map<RowKey, LedgerRow> expected;
  PackedRows rows;
  while (expected.size() < 5000) {
    LedgerRow row{{static_cast<RowKind>(random() % 3), std::string(random() % 3, static_cast<char>(random())),
                   random() % 4, StreamId{random() % 3, random()}},
                  random(),
                  Bytes(random() % 2 * (random() % 400), 0xff)};
    for (size_t left = random() % 24; left > 0; --left) row.counts.push_back(random() >> random() % 64);
    expected[row.key] = row;
    rows.add(row);
  }
  auto next = expected.begin();
  for (const PackedRows::Slot slot : rows.sort()) ASSERT_EQ(rows.unpack(slot), next++->second);
  EXPECT_EQ(next, expected.end());
}

TEST(EndedIndex, ListsEveryEndingOnceWhileOthersComeAndGo) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    EndedIndex index;
    std::vector<StreamId> held;
    const auto add = [&] {
      // Those with one high half often share their digest.
      index.add(held.emplace_back(StreamId{random() % 2 * random(), random()}), {.created_wall = kSecond});
    };
    for (int count = 0; count < 3000; ++count) add();
    std::map<StreamId, int> listed;
    for (uint64_t after = 0; after != index.head();) {
      std::swap(held[random() % held.size()], held.back());
      index.erase(held.back());
      ASSERT_FALSE(index.find(held.back()));
      held.pop_back();
      add();
      std::vector<RecordSummary> page;
      after = index.list(after, 1 + random() % 20, {}, page);
      for (const RecordSummary& summary : page) ++listed[summary.id];
    }
    for (const StreamId& id : held) {
      ASSERT_TRUE(index.find(id));
      ASSERT_EQ(listed[id], 1);
    }
  }
}

TEST(EndedIndex, ListsForAnEmptyPeerByTheFirstBytesOfTheStoredKeys) {
  std::mt19937_64 random(1);
  EndedIndex index;
  for (int count = 0; count < 500; ++count) index.add({random(), random()}, {});
  std::vector<RecordSummary> page;
  EXPECT_EQ(index.list(0, 500, {}, page), index.head());
  EXPECT_EQ(page.size(), 500);
  EXPECT_TRUE(std::ranges::is_sorted(
      page, {}, [](const RecordSummary& one) { return key_of(KeyKind::kOrigin, one.id).substr(0, 3); }));
}

}  // namespace
}  // namespace moehub
