#include "streams/rocks/inspection.h"

#include <cstring>

#include <fmt/format.h>
#include <rocksdb/convenience.h>
#include <rocksdb/file_checksum.h>
#include <rocksdb/wal_filter.h>

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;
using rocksdb::WALRecoveryMode;

// Notices writes that are missing between one log and the next.
class GapFinder final : public rocksdb::WalFilter {
 public:
  const char* Name() const override { return "GapFinder"; }

  void ColumnFamilyLogNumberMap(const std::map<uint32_t, uint64_t>& first_logs,
                                const std::map<std::string, uint32_t>& /*names*/) override {
    first_log_ = first_logs.at(0);
  }

  WalProcessingOption LogRecordFound(unsigned long long log, const std::string& /*file*/,
                                     const rocksdb::WriteBatch& batch, rocksdb::WriteBatch* /*replacement*/,
                                     bool* /*replaced*/) override {
    if (log >= first_log_) {
      uint64_t sequence = 0;  // a batch begins with it
      std::memcpy(&sequence, batch.Data().data(), sizeof sequence);
      found |= next_ != 0 && sequence > next_;
      next_ = sequence + batch.Count();
    }
    return WalProcessingOption::kContinueProcessing;
  }

  bool found = false;

 private:
  uint64_t first_log_ = 0;
  uint64_t next_ = 0;
};

// What a start in one of RocksDB's recovery modes would find.
struct Replay {
  Replay(const fs::path& folder, WALRecoveryMode mode) {
    GapFinder gaps;
    rocksdb::Options options = store_options();
    options.wal_recovery_mode = mode;
    options.wal_filter = &gaps;
    Database db;
    status = open_read_only(options, folder, db);
    if (!status.ok()) return;
    has_gap = gaps.found;
    sequence = db->GetLatestSequenceNumber();
    db->GetLiveFilesMetaData(&tables);
  }

  Status status;
  bool has_gap = false;
  uint64_t sequence = 0;
  std::vector<rocksdb::LiveFileMetaData> tables;
};

std::vector<std::string> names_ending_in(const fs::path& folder, std::string_view extension) {
  std::vector<std::string> names;
  rocksdb::Env::Default()->GetChildren(folder, &names).PermitUncheckedError();
  std::erase_if(names, [&](const std::string& name) { return !name.ends_with(extension); });
  return names;
}

// RocksDB does not say which of its logs, but there is seldom more than one.
Status log_damaged(const fs::path& folder) {
  const std::vector<std::string> logs = names_ending_in(folder, ".log");
  if (logs.empty()) return Status::Corruption("its *.log file is missing");
  return Status::Corruption(fmt::format("{} has lost writes that had been synced", fmt::join(logs, " or ")));
}

// RocksDB blames the manifest for any table that it cannot open.
Status naming_the_table(const fs::path& folder, const Status& failure) {
  if (!is_damage(failure)) return failure;
  for (const std::string& name : names_ending_in(folder, ".sst")) {
    const Status status = rocksdb::VerifySstFileChecksum(store_options(), {}, folder / name);
    if (is_damage(status)) return Status::Corruption(name, status.ToString());
  }
  return failure;
}

bool is_new(const fs::path& folder, const Witness& witness) {
  return !witness.sequence() && std::ranges::all_of(std::array{"CURRENT", ".log", ".sst"}, [&](auto ending) {
    return names_ending_in(folder, ending).empty();
  });
}

}  // namespace

Status inspect(const fs::path& folder, const Witness& witness, bool with_tables) {
  if (!names_ending_in(folder, kSalvageFlag).empty()) return Status::Corruption("a salvage was interrupted");
  if (is_new(folder, witness)) return Status::OK();
  if (Status status = check_catalogue(folder, witness); !status.ok()) return status;

  const std::optional<uint64_t> synced = witness.sequence();
  Replay replay(folder, WALRecoveryMode::kTolerateCorruptedTailRecords);
  if (replay.status.IsCorruption()) {
    // A power cut can leave a last write that has its full length but not its bytes.
    replay = Replay(folder, WALRecoveryMode::kPointInTimeRecovery);
    if (!replay.status.ok()) return naming_the_table(folder, replay.status);
    if (!synced || !can_skip_bad_records(folder) ||
        Replay(folder, WALRecoveryMode::kSkipAnyCorruptedRecords).sequence > replay.sequence)
      return log_damaged(folder);
  }
  if (!replay.status.ok()) return naming_the_table(folder, replay.status);
  if (replay.has_gap || replay.sequence < synced.value_or(0)) return log_damaged(folder);
  if (!with_tables) return Status::OK();
  for (const rocksdb::LiveFileMetaData& table : replay.tables) {
    if (Status status = check_table(table); !status.ok()) return status;
  }
  return Status::OK();
}

Status check_table(const rocksdb::LiveFileMetaData& table) {
  const std::string path = fs::path(table.directory) / table.relative_filename;
  // Format 1 has checksums only for each block.
  if (table.file_checksum.empty()) return rocksdb::VerifySstFileChecksum(store_options(), {}, path);

  std::unique_ptr<rocksdb::SequentialFile> file;
  if (Status status = rocksdb::Env::Default()->NewSequentialFile(path, &file, {}); !status.ok())
    return status;
  const auto checksum = rocksdb::GetFileChecksumGenCrc32cFactory()->CreateFileChecksumGenerator({});
  std::string buffer(256 << 10, 0);
  rocksdb::Slice piece;
  do {
    if (Status status = file->Read(buffer.size(), &piece, buffer.data()); !status.ok()) return status;
    checksum->Update(piece.data(), piece.size());
  } while (!piece.empty());
  checksum->Finalize();
  // So that the next check sees what the disk holds.
  file->InvalidateCache(0, 0).PermitUncheckedError();
  if (checksum->GetChecksum() == table.file_checksum) return Status::OK();
  return Status::Corruption(table.relative_filename + " is not as it was written");
}

Status check_catalogue(const fs::path& folder, const Witness& witness) {
  if (Status status = witness.check_manifest(); !status.ok()) return status;
  std::vector<std::string> families;
  const Status listed = rocksdb::DB::ListColumnFamilies(store_options(), folder, &families);
  return is_damage(listed) ? Status::Corruption("CURRENT or the MANIFEST that it names", listed.ToString())
                           : listed;
}

}  // namespace moehub::rocks
