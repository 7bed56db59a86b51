// The store's folder as operators place, copy and fill it.

#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <random>
#include <thread>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "streams/store/rocks/folder.h"
#include "streams/store/rocks/salvage.h"
#include "streams/store/store.h"
#include "support/temp_dir.h"

namespace {
constexpr const char* kCountOfTwo = "user.moehub.commits.2";
thread_local bool count_of_two_is_synced = false;
}  // namespace

// In place of the C library's.
extern "C" int fsync(int fd) {
  count_of_two_is_synced |= fgetxattr(fd, kCountOfTwo, nullptr, 0) == 0;
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class RocksFolder : public testing::Test {
 protected:
  RocksFolder() { spdlog::set_level(spdlog::level::off); }
  ~RocksFolder() override {
    if (mounted_) umount(path_.c_str());
  }

  bool mount_a_disk(int mib) {
    fs::create_directory(path_);
    return mounted_ = mount("tmpfs", path_.c_str(), "tmpfs", 0, fmt::format("size={}m", mib).c_str()) == 0;
  }

  static std::string key_of(uint64_t number) { return fmt::format("k{:016x}", number * 0x9E3779B97F4A7C15); }

  // Values that do not compress, under keys that are spread as ids are.
  void put(Folder& folder, size_t count, size_t bytes = 8) {
    rocksdb::WriteBatch batch;
    std::vector<uint64_t> value(bytes / 8);
    for (size_t entry = 0; entry < count; ++entry) {
      std::ranges::generate(value, std::ref(random_));
      ASSERT_TRUE(batch.Put(key_of(keys_++), {reinterpret_cast<const char*>(value.data()), bytes}).ok());
    }
    const Status written = folder.write(folder.life(), batch, [] {});
    ASSERT_TRUE(written.ok()) << written.ToString();
  }
  static bool is_busy(Folder& folder) {
    using Properties = rocksdb::DB::Properties;
    uint64_t jobs = 0;
    uint64_t errors = 0;
    const Status asked = folder.use([&](rocksdb::DB& db) {
      for (const std::string& name :
           {Properties::kNumImmutableMemTable, Properties::kNumRunningCompactions}) {
        if (jobs == 0) db.GetIntProperty(name, &jobs);
      }
      db.GetIntProperty(Properties::kBackgroundErrors, &errors);
      return Status::OK();
    });
    return asked.ok() && jobs > 0 && errors == 0;
  }
  // No faster than compactions go, as streams do.
  void fill(Folder& folder, int mib) {
    for (int quarter = 0; quarter < 4 * mib && !HasFatalFailure(); ++quarter) {
      put(folder, 64, 4096);
      while (is_busy(folder)) std::this_thread::sleep_for(1ms);
    }
  }
  static void erase(Folder& folder, size_t count) {
    rocksdb::WriteBatch batch;
    for (size_t number = 0; number < count; ++number) ASSERT_TRUE(batch.Delete(key_of(number)).ok());
    ASSERT_TRUE(folder.write(folder.life(), batch, [] {}).ok());
  }

  static size_t count_keys(Folder& folder) {
    size_t count = 0;
    const Status read = folder.use([&](rocksdb::DB& db) {
      const std::unique_ptr<rocksdb::Iterator> it(db.NewIterator({}));
      for (it->Seek("k"); it->Valid(); it->Next()) ++count;
      return it->status();
    });
    return read.ok() ? count : 0;
  }

  static uint64_t place_of(const fs::path& path) {
    Folder folder(path);
    EXPECT_GT(count_keys(folder), 0);
    return folder.place();
  }

  void write_and_close(size_t count) {
    Folder folder(path_);
    put(folder, count);
  }

  void expect_repair_in_place() {
    write_and_close(10);
    std::ofstream(path_ / "CURRENT") << "nonsense";
    Folder folder(path_);
    ASSERT_EQ(count_keys(folder), 0);
    folder.ask_for_salvage();
    EXPECT_EQ(count_keys(folder), 10);
  }

  TempDir dir_;
  const fs::path path_ = dir_.path() / "records";
  const fs::path other_ = dir_.path() / "other";
  bool mounted_ = false;
  std::mt19937_64 random_{1};
  size_t keys_ = 0;
};

TEST_F(RocksFolder, KeepsItsPlaceThroughWritesRestartsNewModesAndARenaming) {
  write_and_close(1);
  const uint64_t place = place_of(path_);
  {
    Folder folder(path_);
    put(folder, 1);
    ASSERT_TRUE(folder.compact().ok());
  }
  EXPECT_EQ(place_of(path_), place);
  std::this_thread::sleep_for(20ms);  // files' times are coarse
  for (const fs::path& file : fs::directory_iterator(path_)) fs::permissions(file, fs::perms::owner_all);
  EXPECT_EQ(place_of(path_), place);
  fs::rename(path_, other_);
  EXPECT_EQ(place_of(other_), place);
}

TEST_F(RocksFolder, ACopyHasAnotherPlaceEvenIfItOverwritesTheFiles) {
  write_and_close(1);
  const uint64_t place = place_of(path_);
  fs::copy(path_, other_);
  {
    Folder folder(path_);
    folder.guard_end_of_log(true);
    put(folder, 1);
  }
  EXPECT_EQ(place_of(path_), place);
  // Only the marker is left of what came since.
  for (const std::string& name : names_ending_in(path_, "")) {
    if (!name.ends_with(".place") && !fs::exists(other_ / name)) fs::remove(path_ / name);
  }
  fs::copy(other_, path_, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_NE(place_of(other_), place);
  EXPECT_NE(place_of(path_), place);
}

TEST_F(RocksFolder, ACopyThatIsPutBackShowsAfterAnyCommit) {
  write_and_close(1);
  for (const char* copy : {"cp -rT", "cp -aT"}) {
    const uint64_t place = place_of(path_);
    {
      Folder folder(path_);
      put(folder, 1);
      fs::remove_all(other_);
      ASSERT_EQ(std::system(fmt::format("{} {} {}", copy, path_.string(), other_.string()).c_str()), 0);
      std::this_thread::sleep_for(20ms);  // for a file system without extended attributes
      put(folder, 1);
    }
    ASSERT_EQ(std::system(fmt::format("{} {} {}", copy, other_.string(), path_.string()).c_str()), 0);
    const uint64_t new_place = place_of(path_);
    EXPECT_NE(new_place, place) << copy;
    EXPECT_EQ(place_of(path_), new_place) << copy;
  }
}

TEST_F(RocksFolder, ACopyFromJustBeforeAPowerCutShows) {
  count_of_two_is_synced = false;
  uint64_t place = 0;
  {
    Folder folder(path_);
    put(folder, 1);
    place = folder.place();
    fs::copy(path_, other_);
    put(folder, 1);
  }
  if (getxattr(path_.c_str(), kCountOfTwo, nullptr, 0) != 0) GTEST_SKIP() << "no extended attributes";
  // The power cut.
  if (!count_of_two_is_synced) removexattr(path_.c_str(), kCountOfTwo);
  fs::copy(other_, path_, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_NE(place_of(path_), place);
}

TEST_F(RocksFolder, AWriteThatTakesSecondsToReplayIsNoDamage) {
  constexpr size_t kKeys = 1'000'000;
  {
    Folder folder(path_);
    // As a crash before the next flush leaves it.
    ASSERT_TRUE(
        folder.use([](rocksdb::DB& db) { return db.SetOptions({{"write_buffer_size", "1G"}}); }).ok());
    put(folder, kKeys, 0);
  }
  Folder folder(path_);
  EXPECT_EQ(count_keys(folder), kKeys) << folder.damage();
}

TEST_F(RocksFolder, ANeedlessSalvageLosesNothing) {
  Folder folder(path_, 0);
  fill(folder, 8);
  ASSERT_TRUE(folder.compact().ok());
  fill(folder, 20);
  erase(folder, 100);
  folder.ask_for_salvage();
  EXPECT_EQ(count_keys(folder), keys_ - 100);
}

TEST_F(RocksFolder, ASalvageThatFailsCostsTheNextOneNothing) {
  struct NoRoomForTables : rocksdb::FileSystemWrapper {
    NoRoomForTables() : FileSystemWrapper(Default()) {}
    const char* Name() const override { return "NoRoomForTables"; }
    rocksdb::IOStatus NewWritableFile(const std::string& name, const rocksdb::FileOptions& options,
                                      std::unique_ptr<rocksdb::FSWritableFile>* file,
                                      rocksdb::IODebugContext* debug) override {
      return name.ends_with(".sst") ? rocksdb::IOStatus::NoSpace()
                                    : target()->NewWritableFile(name, options, file, debug);
    }
  };
  {
    Folder folder(path_);
    put(folder, 100, 4096);
    ASSERT_TRUE(folder.compact().ok());
  }
  const fs::path table = path_ / names_ending_in(path_, ".sst").at(0);
  std::fstream(table).seekp(static_cast<std::streamoff>(fs::file_size(table) / 2)) << "wrong";
  const auto full_disk = rocksdb::NewCompositeEnv(std::make_shared<NoRoomForTables>());
  rocksdb::Options options = store_options();
  options.env = full_disk.get();
  ASSERT_FALSE(salvage(path_, options).ok());

  Folder folder(path_);
  folder.ask_for_salvage();
  EXPECT_GT(count_keys(folder), 90);
}

TEST_F(RocksFolder, EachBadBlockCostsOnlyItsOwnKeys) {
  {
    Folder folder(path_);
    put(folder, 200, 4096);
    ASSERT_TRUE(folder.compact().ok());
  }
  const fs::path table = path_ / names_ending_in(path_, ".sst").at(0);
  for (const size_t percent : {10, 11, 50, 90})
    std::fstream(table).seekp(static_cast<std::streamoff>(fs::file_size(table) * percent / 100)) << 'x';
  Folder folder(path_);
  ASSERT_EQ(count_keys(folder), 0);
  folder.ask_for_salvage();
  EXPECT_GE(count_keys(folder), 190);
}

TEST_F(RocksFolder, AnOperatorsNumberedLogsAreNeitherReadNorRemoved) {
  write_and_close(10);
  for (const char* name : {"1.log", "2027.log"}) std::ofstream(path_ / name) << "notes";
  Folder folder(path_);
  EXPECT_EQ(count_keys(folder), 10) << folder.damage();
  folder.ask_for_salvage();
  EXPECT_EQ(count_keys(folder), 10) << folder.damage();
  for (const char* name : {"1.log", "2027.log"}) EXPECT_EQ(read_file(path_ / name).value_or(""), "notes");
}

TEST_F(RocksFolder, ALinkedFolderIsRepairedWhereItIs) {
  fs::create_directory(other_);
  fs::create_directory_symlink(other_, path_);
  expect_repair_in_place();
  EXPECT_TRUE(fs::is_symlink(path_));
}

TEST_F(RocksFolder, AMountPointIsRepairedWhereItIs) {
  if (!mount_a_disk(64)) GTEST_SKIP() << "this user cannot mount";
  expect_repair_in_place();
}

TEST_F(RocksFolder, ASalvageThatWasCutShortAmongItsFilesIsCompleted) {
  for (const char* stage : {"salvage-whole", "salvage-moving"}) {
    fs::remove_all(path_);
    write_and_close(10);
    fs::rename(path_, other_);
    fs::create_directory(path_);
    fs::rename(other_, path_ / stage);
    std::ofstream(path_ / kSalvageFlag).put('\n');
    if (std::string_view(stage) == "salvage-whole") {
      std::ofstream(path_ / "999999.log") << "of the old store";
    } else {
      fs::rename(path_ / stage / "CURRENT", path_ / "CURRENT");
    }
    Folder folder(path_);
    EXPECT_EQ(count_keys(folder), 10) << stage << folder.damage();
    EXPECT_FALSE(fs::exists(path_ / "999999.log"));
    EXPECT_FALSE(fs::exists(path_ / stage));
  }
}

TEST_F(RocksFolder, IsRewrittenInLessRoomThanItTakes) {
  if (!mount_a_disk(100)) GTEST_SKIP() << "this user cannot mount";
  Folder folder(path_, 8 << 20);
  fill(folder, 68);
  erase(folder, 1);
  const Status rewritten = folder.compact();
  EXPECT_TRUE(rewritten.ok()) << rewritten.ToString();
}

TEST_F(RocksFolder, ShrinksOnceAllIsErasedThoughARewriteHadNoRoom) {
  if (!mount_a_disk(64)) GTEST_SKIP() << "this user cannot mount";
  Folder folder(path_, 8 << 20);
  fill(folder, 20);
  ASSERT_TRUE(folder.compact().ok());
  std::ofstream(path_ / "ballast") << std::string(fs::space(path_).available - (3 << 20), 'x');
  erase(folder, 1);
  ASSERT_FALSE(folder.compact().ok());
  erase(folder, keys_);
  const Status rewritten = folder.compact();
  EXPECT_TRUE(rewritten.ok()) << rewritten.ToString();
  // RocksDB can report a compaction before its thread has removed the old files.
  for (int look = 0; look < 3000 && fs::space(path_).available <= 16 << 20; ++look)
    std::this_thread::sleep_for(10ms);
  EXPECT_GT(fs::space(path_).available, 16 << 20);
}

TEST_F(RocksFolder, TheScanDoesNotWaitForAStallToPass) {
  Folder folder(path_);
  rocksdb::FlushOptions at_once;
  at_once.allow_write_stall = true;
  // With no thread for compactions, these tables make RocksDB slow writes down for good.
  ASSERT_TRUE(folder.use([](rocksdb::DB&) { return Status::OK(); }).ok());
  rocksdb::Env& env = *rocksdb::Env::Default();
  const int threads = env.GetBackgroundThreads();
  env.SetBackgroundThreads(0);
  for (int tables = 0; tables < rocksdb::Options().level0_slowdown_writes_trigger; ++tables) {
    put(folder, 10);
    ASSERT_TRUE(folder.use([&](rocksdb::DB& db) { return db.Flush(at_once); }).ok());
  }
  put(folder, 1);
  auto scanned = std::async(std::launch::async, [&] {
    for (int files = 0; files < 100; ++files) folder.scan_a_file();
  });
  EXPECT_EQ(scanned.wait_for(30s), std::future_status::ready);
  env.SetBackgroundThreads(threads);
}

}  // namespace
}  // namespace moehub::rocks
