#include "streams/store/rocks_store.h"

#include <sys/resource.h>

#include <csignal>
#include <semaphore>

#include <gmock/gmock.h>

#include "support/temp_dir.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RocksStoreTest : public testing::Test {
 protected:
  void open(uint64_t reserve_bytes = 0) {
    store_.reset();
    store_ = open_rocks_store(folder_, [this] { woken_.release(); }, reserve_bytes).value();
  }

  Result<> write(Store::Entries batch) {
    std::optional<Result<>> result;
    store_->write(std::move(batch), [&](Result<> outcome, Store::Entries failed) {
      result = std::move(outcome);
      handed_back_ = std::move(failed);
    });
    return await(result);
  }

  std::optional<Bytes> read(const std::string& key) {
    std::optional<Result<Store::Entries>> result;
    store_->read({key}, [&](Result<Store::Entries> found) { result = std::move(found); });
    return await(result).value().at(0).value;
  }

  std::vector<std::string> scan(const std::string& first, const std::string& end, size_t limit) {
    std::optional<Result<Store::Entries>> result;
    store_->scan(first, end, limit, [&](Result<Store::Entries> found) { result = std::move(found); });
    std::vector<std::string> keys;
    for (const Store::Entry& entry : await(result).value()) keys.push_back(entry.key);
    return keys;
  }

  template <typename T>
  const T& await(const std::optional<T>& result) {
    while (!result) {
      woken_.acquire();
      store_->poll();
    }
    return *result;
  }

  TempDir dir_;
  std::filesystem::path folder_ = dir_.path() / "data" / "streams";
  std::counting_semaphore<> woken_{0};
  std::unique_ptr<Store> store_;
  Store::Entries handed_back_;
};

TEST_F(RocksStoreTest, KeepsWritesAndErasuresInOrderAcrossARestart) {
  open();
  ASSERT_TRUE(write({{"a", Bytes{1}}, {"b", Bytes{2}}, {"c", Bytes{}}, {"d", Bytes{4}}}));
  ASSERT_TRUE(write({{"a"}, {"b"}, {"b", Bytes{5}}}));
  open();
  EXPECT_EQ(read("a"), std::nullopt);
  EXPECT_EQ(read("b"), Bytes{5});
  EXPECT_EQ(read("c"), Bytes{});
  EXPECT_THAT(scan("a", "d", 10), ElementsAre("b", "c"));
  EXPECT_THAT(scan("c", "z", 1), ElementsAre("c"));
}

TEST_F(RocksStoreTest, IsPrivateToItsOwnerAndToOneProcess) {
  open();
  EXPECT_EQ(std::filesystem::status(folder_).permissions(), std::filesystem::perms::owner_all);
  const auto second = open_rocks_store(folder_, [] {});
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr(folder_.string()));
}

TEST_F(RocksStoreTest, IsLowOnSpaceBelowItsReserve) {
  open(0);
  EXPECT_FALSE(store_->low_on_space());
  open(UINT64_MAX);
  EXPECT_TRUE(store_->low_on_space());
}

TEST_F(RocksStoreTest, WritesAgainOnceAFailureHasPassed) {
  open();
  ASSERT_TRUE(write({{"before", Bytes{1}}}));
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{64 << 10, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  const Bytes large(1 << 20, 7);
  const Result<> first = write({{"large", large}});
  const Result<> second = write(std::move(handed_back_));
  setrlimit(RLIMIT_FSIZE, &usual);
  ASSERT_FALSE(first);
  ASSERT_FALSE(second);
  EXPECT_THAT(first.error().message, HasSubstr("File too large"));

  ASSERT_TRUE(write(std::move(handed_back_)));
  EXPECT_EQ(read("before"), Bytes{1});
  EXPECT_EQ(read("large"), large);
}

}  // namespace
}  // namespace moehub
