// Real files, damaged at random. MOEHUB_SEEDS sets how often.

#include <fstream>
#include <map>
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "streams/rocks/folder.h"
#include "streams/store.h"
#include "support/temp_dir.h"

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;
using Contents = std::map<std::string, std::string>;

class RocksDamage : public testing::Test {
 protected:
  // Two tables and a log of more than one block.
  RocksDamage() {
    spdlog::set_level(spdlog::level::off);
    Folder folder(whole_);
    for (int commit = 0; commit < 60; ++commit) {
      rocksdb::WriteBatch batch;
      for (int entry = 0; entry < 5; ++entry) {
        const std::string key = fmt::format("k{}", random_());
        EXPECT_TRUE(batch.Put(key, written_[key] = std::string(500, static_cast<char>(commit))).ok());
      }
      EXPECT_TRUE(folder.write(0, batch, [] {}).ok());
      if (commit == 19 || commit == 39) {
        EXPECT_TRUE(folder.use([](rocksdb::DB& db) { return db.Flush({}); }).ok());
      }
    }
  }

  // Makes a fresh copy, and returns one of its files.
  fs::path copy_and_find(std::string_view part) {
    fs::remove_all(copy_);
    fs::copy(whole_, copy_);
    std::vector<fs::path> files;
    for (const fs::path& file : fs::directory_iterator(copy_)) {
      if (file.filename().string().find(part) != std::string::npos) files.push_back(file);
    }
    std::ranges::sort(files);
    return files.at(random_() % files.size());
  }

  void flip(const fs::path& file, size_t offset) {
    std::string bytes = read_file(file).value();
    bytes[offset] = static_cast<char>(bytes[offset] ^ 1 << random_() % 8);
    std::ofstream(file, std::ios::in | std::ios::binary) << bytes;
  }

  static std::optional<Contents> read_all(Folder& folder) {
    Contents contents;
    const Status status = folder.use([&](rocksdb::DB& db) {
      const std::unique_ptr<rocksdb::Iterator> it(db.NewIterator({}));
      for (it->SeekToFirst(); it->Valid(); it->Next())
        contents[it->key().ToString()] = it->value().ToString();
      return it->status();
    });
    return status.ok() ? std::optional(contents) : std::nullopt;
  }

  TempDir dir_;
  const fs::path whole_ = dir_.path() / "whole";
  const fs::path copy_ = dir_.path() / "copy";
  std::mt19937_64 random_{1};
  Contents written_;
};

TEST_F(RocksDamage, AFolderOpensWholeOrNamesTheFileAndCanBeSalvaged) {
  const char* seeds = std::getenv("MOEHUB_SEEDS");
  const std::array kinds{".log", ".sst", "MANIFEST", "CURRENT", "OPTIONS", "IDENTITY", "WITNESS"};
  for (size_t round = 0; round < (seeds == nullptr ? 70 : std::stoull(seeds)); ++round) {
    const fs::path file = copy_and_find(kinds[round % kinds.size()]);
    const size_t size = fs::file_size(file);
    // A table's footer and a log's last write are the least protected.
    const size_t offset = size - 1 - random_() % (random_() % 2 == 0 ? size : std::min<size_t>(size, 60));
    const uint64_t harm = random_() % 8;
    SCOPED_TRACE(fmt::format("harm {} to {} at {} of {}", harm, file.string(), offset, size));
    if (harm == 0) fs::remove(file);
    if (harm > 0 && harm <= 2) fs::resize_file(file, offset);
    if (harm > 2) flip(file, offset);

    Folder folder(copy_);
    if (const std::optional<Contents> contents = read_all(folder)) {
      ASSERT_TRUE(*contents == written_);
      continue;
    }
    ASSERT_THAT(folder.damage(), testing::HasSubstr(kinds[round % kinds.size()]));
    folder.ask_for_salvage();
    Contents left = read_all(folder).value();
    ASSERT_EQ(left.erase(Store::kSalvagedKey), 1);
    ASSERT_TRUE(std::ranges::includes(written_, left));
    // The other two of the three files that hold data.
    ASSERT_GE(left.size(), written_.size() * 2 / 3);
  }
}

// A manifest and a log have the same framing, so the checksums of one pass in the other.
TEST_F(RocksDamage, AWriteThatLandsInAnotherFileCanBeSalvaged) {
  const std::array kinds{".log", ".sst", "MANIFEST", "CURRENT", "WITNESS"};
  for (const std::string_view source : kinds) {
    const std::string stray = read_file(copy_and_find(source)).value().substr(0, 4096);
    for (const std::string_view target : kinds) {
      if (source == target) continue;
      SCOPED_TRACE(fmt::format("{} in {}", source, target));
      std::ofstream(copy_and_find(target), std::ios::in | std::ios::binary) << stray;
      Folder folder(copy_);
      if (read_all(folder) == written_) continue;
      ASSERT_NE(folder.damage(), "");
      folder.ask_for_salvage();
      Contents left = read_all(folder).value();
      ASSERT_EQ(left.erase(Store::kSalvagedKey), 1);
      EXPECT_TRUE(std::ranges::includes(written_, left));
      EXPECT_GE(left.size(), written_.size() * 2 / 3);
    }
  }
}

TEST_F(RocksDamage, ALogRecordThatIsNoWriteDoesNotAbortASalvage) {
  // A good checksum, and then what reads as the start of a transaction, as some records of a manifest do.
  using namespace std::string_view_literals;
  std::ofstream(copy_and_find(".log"), std::ios::in | std::ios::binary)
      << "\xf7\x5d\xc7\x2b\x0e\x00\x01xxxxxxxxxxxx\tx"sv;
  Folder folder(copy_);
  ASSERT_EQ(read_all(folder), std::nullopt);
  folder.ask_for_salvage();
  EXPECT_GT(read_all(folder).value().size(), written_.size() * 2 / 3);
}

TEST_F(RocksDamage, AHeaderThatLooksRecycledDoesNotHangASalvage) {
  constexpr int kTypeOffset = 6;
  std::ofstream(copy_and_find(".log"), std::ios::in | std::ios::binary).seekp(kTypeOffset).put(5);
  Folder folder(copy_);
  ASSERT_FALSE(read_all(folder));
  folder.ask_for_salvage();
  Contents left = read_all(folder).value();
  ASSERT_EQ(left.erase(Store::kSalvagedKey), 1);
  EXPECT_TRUE(std::ranges::includes(written_, left));
}

TEST_F(RocksDamage, RefusingChangesNothing) {
  const fs::path log = copy_and_find(".log");
  const std::string whole = read_file(log).value();
  flip(log, whole.size() / 5);
  for (int starts = 0; starts < 2; ++starts) {
    Folder folder(copy_);
    EXPECT_EQ(read_all(folder), std::nullopt);
  }
  std::ofstream(log, std::ios::binary) << whole;
  Folder folder(copy_);
  EXPECT_TRUE(read_all(folder) == written_);
}

TEST_F(RocksDamage, ATornLastWriteIsNoDamage) {
  for (const size_t length : {3, 40, 4000}) {
    const fs::path log = copy_and_find(".log");
    // The header of the first write, and then other bytes than it promises.
    std::string torn = read_file(log).value().substr(0, 7) + std::string(4000, 'x');
    std::ofstream(log, std::ios::app | std::ios::binary) << torn.substr(0, length);
    Folder folder(copy_);
    EXPECT_TRUE(read_all(folder) == written_) << folder.damage();
  }
}

TEST_F(RocksDamage, TheScanFindsWhatNobodyReads) {
  for (const char* kind : {".sst", "MANIFEST", "CURRENT"}) {
    copy_and_find(kind);
    Folder folder(copy_);
    const auto scan = [&] {
      for (int files = 0; files < 10; ++files) folder.scan_a_file();
    };
    ASSERT_TRUE(read_all(folder));
    scan();
    ASSERT_EQ(folder.damage(), "");
    for (const fs::path& file : fs::directory_iterator(copy_)) {
      if (file.string().find(kind) != std::string::npos) flip(file, fs::file_size(file) / 2);
    }
    scan();
    EXPECT_THAT(folder.damage(), testing::HasSubstr(kind));
  }
}

}  // namespace
}  // namespace moehub::rocks
