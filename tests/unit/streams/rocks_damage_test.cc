// Real files, damaged at random. MOEHUB_SEEDS sets how often.

#include <csignal>
#include <fstream>
#include <map>
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "streams/store/rocks/folder.h"
#include "streams/store/rocks/isolation.h"
#include "streams/store/rocks_store.h"
#include "support/temp_dir.h"

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;
using Contents = std::map<std::string, std::string>;

class RocksDamage : public testing::Test {
 protected:
  RocksDamage() {
    spdlog::set_level(spdlog::level::off);
    fill(whole_);
  }

  // Two tables of one size and layout, and a log of more than one block. Their keys interleave, as ids do.
  void fill(const fs::path& path) {
    Folder folder(path);
    for (int commits = 1; commits <= 60; ++commits) {
      commit(folder);
      if (commits == 20 || commits == 40) flush(folder);
    }
  }

  void commit(Folder& folder) {
    rocksdb::WriteBatch batch;
    for (int entry = 0; entry < 5; ++entry) {
      const std::string key = fmt::format("k{:02}{:02}", written_.size() % 100, written_.size() / 100);
      EXPECT_TRUE(batch.Put(key, written_[key] = std::string(500, static_cast<char>(random_()))).ok());
    }
    EXPECT_TRUE(folder.write(0, batch, [] {}).ok());
  }

  static void flush(Folder& folder) {
    EXPECT_TRUE(folder.use([](rocksdb::DB& db) { return db.Flush({}); }).ok());
  }

  static std::vector<fs::path> files_in(const fs::path& folder, std::string_view part) {
    std::vector<fs::path> files;
    for (const fs::path& file : fs::directory_iterator(folder)) {
      if (file.filename().string().find(part) != std::string::npos) files.push_back(file);
    }
    std::ranges::sort(files);
    return files;
  }

  static void write_over(const fs::path& file, std::string_view bytes) {
    std::ofstream(file, std::ios::in | std::ios::binary) << bytes;
  }

  // Makes a fresh copy, and returns one of its files.
  fs::path copy_and_find(std::string_view part) {
    fs::remove_all(copy_);
    fs::copy(whole_, copy_);
    const std::vector<fs::path> files = files_in(copy_, part);
    return files.at(random_() % files.size());
  }

  void flip(const fs::path& file, size_t offset) {
    std::string bytes = read_file(file).value();
    bytes[offset] = static_cast<char>(bytes[offset] ^ 1 << random_() % 8);
    write_over(file, bytes);
  }

  static std::optional<Contents> read_all(Folder& folder) {
    Contents contents;
    const Status status = folder.use([&](rocksdb::DB& db) {
      const std::unique_ptr<rocksdb::Iterator> it(db.NewIterator({}));
      for (it->Seek(Store::kSalvagedKey); it->Valid(); it->Next())
        contents[it->key().ToString()] = it->value().ToString();
      return it->status();
    });
    return status.ok() ? std::optional(contents) : std::nullopt;
  }

  // By default, what two of the three files with data hold.
  void expect_salvage(Folder& folder, std::string_view named, size_t at_least = 200) const {
    ASSERT_FALSE(read_all(folder));
    ASSERT_NE(folder.damage(), "");
    EXPECT_THAT(folder.damage(), testing::HasSubstr(std::string(named)));
    folder.ask_for_salvage();
    Contents left = read_all(folder).value();
    ASSERT_EQ(left.erase(Store::kSalvagedKey), 1);
    EXPECT_TRUE(std::ranges::includes(written_, left));
    EXPECT_GE(left.size(), at_least);
  }

  void expect_whole_or_salvage(std::string_view named, size_t at_least = 200) const {
    Folder folder(copy_);
    if (read_all(folder) != written_) expect_salvage(folder, named, at_least);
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
    const uint64_t harm = random_() % 10;
    SCOPED_TRACE(fmt::format("harm {} to {} at {} of {}", harm, file.string(), offset, size));
    if (harm == 0) fs::remove(file);
    if (harm > 0 && harm <= 2) fs::resize_file(file, offset);
    if (harm > 2 && harm <= 7) flip(file, offset);
    if (harm > 7) {
      const std::vector<fs::path> alike = files_in(whole_, harm == 8 ? file.extension().string() : "");
      const std::string stray = read_file(alike[random_() % alike.size()]).value();
      write_over(file, stray.substr(0, offset));
    }
    expect_whole_or_salvage(kinds[round % kinds.size()]);
  }
}

// A manifest and a log have the same framing, so the checksums of one pass in the other.
TEST_F(RocksDamage, AWriteThatLandsInAnotherFileCanBeSalvaged) {
  const std::vector<fs::path> files = files_in(whole_, "");
  for (const fs::path& source : files) {
    const std::string stray = read_file(source).value().substr(0, 4096);
    for (const fs::path& target : files) {
      SCOPED_TRACE(fmt::format("{} in {}", source.string(), target.string()));
      write_over(copy_and_find(target.filename().string()), stray);
      expect_whole_or_salvage("");
    }
  }
}

TEST_F(RocksDamage, ATableThatHoldsAnotherIsNamedAndSalvaged) {
  for (const bool older_over_newer : {true, false}) {
    copy_and_find(".sst");
    std::vector<fs::path> tables = files_in(copy_, ".sst");
    if (!older_over_newer) std::ranges::reverse(tables);
    fs::copy_file(tables[0], tables[1], fs::copy_options::overwrite_existing);
    Folder folder(copy_);
    expect_salvage(folder, tables[1].filename().string());
  }
}

// Compaction zeroes sequence numbers, and then RocksDB accepts two copies of a table until it iterates.
TEST_F(RocksDamage, ACompactedTableInPlaceOfAnotherDoesNotAbortASalvage) {
  copy_and_find(".sst");
  {
    Folder folder(copy_);
    ASSERT_TRUE(folder.compact().ok());
    commit(folder);
    flush(folder);
  }
  const std::vector<fs::path> tables = files_in(copy_, ".sst");
  fs::copy_file(tables.front(), tables.back(), fs::copy_options::overwrite_existing);
  Folder folder(copy_);
  expect_salvage(folder, "", 300);
}

// Each block has a good checksum, and lies where the other table's index expects one.
TEST_F(RocksDamage, AnotherTablesBlocksAreNeitherReadNorCompacted) {
  for (const bool compacts : {false, true}) {
    copy_and_find(".sst");
    const std::vector<fs::path> tables = files_in(copy_, ".sst");
    Folder folder(copy_);
    ASSERT_TRUE(folder.use([](rocksdb::DB&) { return Status::OK(); }).ok());
    write_over(tables[1], read_file(tables[0]).value());
    if (compacts) {
      EXPECT_FALSE(folder.compact().ok());
    }
    expect_salvage(folder, tables[1].filename().string());
  }
}

TEST_F(RocksDamage, AnEarlierLogIsNoticedWithoutTheWitness) {
  const std::string earlier = read_file(copy_and_find(".log")).value();
  {
    Folder folder(copy_);
    commit(folder);
    flush(folder);
    commit(folder);
  }
  std::ofstream(files_in(copy_, ".log").back(), std::ios::binary) << earlier;
  fs::remove(copy_ / "WITNESS");
  Folder folder(copy_);
  expect_salvage(folder, ".log", 305);
}

TEST_F(RocksDamage, ALogThatWentWithTheWitnessIsMissed) {
  for (const bool emptied : {false, true}) {
    for (const fs::path& file : {copy_and_find(".log"), copy_ / "WITNESS"}) {
      fs::resize_file(file, 0);
      if (!emptied) fs::remove(file);
    }
    Folder folder(copy_);
    expect_salvage(folder, "WITNESS");
  }
}

// The two stores have files of the same names, sizes and sequence numbers.
TEST_F(RocksDamage, AnotherStoresFileIsNoticed) {
  const fs::path other = dir_.path() / "other";
  written_.clear();
  fill(other);
  for (const char* kind : {".log", ".sst", "MANIFEST"}) {
    const fs::path file = copy_and_find(kind);
    fs::copy_file(other / file.filename(), file, fs::copy_options::overwrite_existing);
    Folder folder(copy_);
    ASSERT_FALSE(read_all(folder)) << kind;
    EXPECT_THAT(folder.damage(), testing::HasSubstr(std::string(kind) == ".sst" ? "table file" : kind));
    folder.ask_for_salvage();
    EXPECT_TRUE(read_all(folder));
  }
}

const IsolatedJob kAbort("abort",
                         [](const fs::path& file, const rocksdb::Options& options,
                            const IsolatedJob::Send& send) -> Status {
                           std::string contents;
                           rocksdb::ReadFileToString(options.env, file, &contents).PermitUncheckedError();
                           send(Bytes{7});
                           std::abort();
                         });

TEST_F(RocksDamage, AReaderThatDiesIsDamageAndWhatItSentCounts) {
  Bytes sent;
  const Status status = kAbort.run(whole_ / "CURRENT", [&](ByteView bytes) {
    sent.assign(bytes.begin(), bytes.end());
    return Status::OK();
  });
  EXPECT_TRUE(is_damage(status));
  EXPECT_THAT(status.ToString(), testing::HasSubstr("crashed after it opened CURRENT"));
  EXPECT_EQ(sent, Bytes{7});
}

template <int Signal>
Status read_until_killed(const fs::path& file, const rocksdb::Options& options,
                         const IsolatedJob::Send& /*send*/) {
  std::string contents;
  Status read = rocksdb::ReadFileToString(options.env, file, &contents);
  std::raise(Signal);
  return read;
}

const IsolatedJob kKilled("killed", read_until_killed<SIGKILL>);
const IsolatedJob kTerminated("terminated", read_until_killed<SIGTERM>);

TEST_F(RocksDamage, AReaderThatIsKilledSaysNothingOfTheFile) {
  for (const IsolatedJob* job : {&kKilled, &kTerminated}) {
    const Status status = job->run(whole_ / "CURRENT");
    EXPECT_FALSE(status.ok());
    EXPECT_FALSE(is_damage(status));
  }
}

TEST_F(RocksDamage, ALogRecordThatIsNoWriteDoesNotAbortASalvage) {
  // A good checksum, and then what reads as the start of a transaction, as some records of a manifest do.
  using namespace std::string_view_literals;
  write_over(copy_and_find(".log"), "\xf7\x5d\xc7\x2b\x0e\x00\x01xxxxxxxxxxxx\tx"sv);
  Folder folder(copy_);
  expect_salvage(folder, ".log");
}

TEST_F(RocksDamage, AHeaderThatLooksRecycledDoesNotHangASalvage) {
  constexpr int kTypeOffset = 6;
  std::ofstream(copy_and_find(".log"), std::ios::in | std::ios::binary).seekp(kTypeOffset).put(5);
  Folder folder(copy_);
  expect_salvage(folder, ".log");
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
    for (const fs::path& file : files_in(copy_, kind)) flip(file, fs::file_size(file) / 2);
    scan();
    EXPECT_THAT(folder.damage(), testing::HasSubstr(kind));
  }
}

}  // namespace
}  // namespace moehub::rocks
