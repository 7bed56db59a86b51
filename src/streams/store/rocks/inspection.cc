#include "streams/store/rocks/inspection.h"

#include <algorithm>
#include <cstring>

#include <fmt/format.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/wal_filter.h>

#include "base/parallel.h"
#include "streams/store/rocks/isolation.h"

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;
using rocksdb::WALRecoveryMode;

constexpr unsigned kTablesReadAtOnce = 8;

// Counts the commits in the logs, and notices writes that are missing between them.
class CommitCounter final : public rocksdb::WalFilter {
 public:
  const char* Name() const override { return "CommitCounter"; }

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
      has_gap |= next_ != 0 && sequence > next_;
      next_ = sequence + batch.Count();
      if (batch.Count() > 0) ++commits;
    }
    return WalProcessingOption::kContinueProcessing;
  }

  bool has_gap = false;
  uint64_t commits = 0;

 private:
  uint64_t first_log_ = 0;
  uint64_t next_ = 0;
};

struct ListedTable {
  std::string name;
  std::string checksum;  // format 1 has none
};

struct Findings {
  Stamp stamp;
  bool ends_torn = false;
  uint64_t logged_commits = 0;
  std::vector<ListedTable> tables;
};

// What a start in one of RocksDB's recovery modes would find.
struct Replay {
  Replay(const fs::path& folder, rocksdb::Options options, WALRecoveryMode mode) {
    CommitCounter counter;
    options.wal_recovery_mode = mode;
    options.wal_filter = &counter;
    Database db;
    status = open_read_only(options, folder, db);
    if (status.ok()) status = read_stamp(*db, found.stamp);
    if (!status.ok()) return;
    has_gap = counter.has_gap;
    found.logged_commits = counter.commits;
    sequence = db->GetLatestSequenceNumber();
    std::vector<rocksdb::LiveFileMetaData> tables;
    db->GetLiveFilesMetaData(&tables);
    for (const auto& table : tables) found.tables.push_back({table.relative_filename, table.file_checksum});
  }

  Status status;
  bool has_gap = false;
  uint64_t sequence = 0;
  Findings found;
};

// RocksDB does not say which of its logs, but there is seldom more than one.
Status log_damaged(const fs::path& folder) {
  const std::vector<std::string> logs = names_ending_in(folder, ".log");
  if (logs.empty()) return Status::Corruption("its *.log file is missing");
  return Status::Corruption(fmt::format("{} has lost writes that had been synced", fmt::join(logs, " or ")));
}

Status replay_logs(const fs::path& folder, const rocksdb::Options& options, const IsolatedJob::Send& send) {
  WithoutLogs env(options.env);
  rocksdb::Options tables_only = options;
  tables_only.env = &env;
  const Replay flushed(folder, tables_only, WALRecoveryMode::kPointInTimeRecovery);
  if (!flushed.status.ok()) return flushed.status;
  Replay replay(folder, options, WALRecoveryMode::kTolerateCorruptedTailRecords);
  if (replay.status.IsCorruption()) {
    // A power cut can leave a last write that has its full length but not its bytes.
    replay = Replay(folder, options, WALRecoveryMode::kPointInTimeRecovery);
    replay.found.ends_torn = true;
    if (replay.status.IsCorruption() ||
        Replay(folder, options, WALRecoveryMode::kSkipAnyCorruptedRecords).sequence > replay.sequence)
      return log_damaged(folder);
  }
  if (!replay.status.ok()) return replay.status;
  const Stamp& first = flushed.found.stamp;
  const Stamp& last = replay.found.stamp;
  // Format 1 has no stamps.
  const bool adds_up = last.store == 0 || last.commits == first.commits + replay.found.logged_commits;
  if (replay.has_gap || !follows(last, first) || !adds_up) return log_damaged(folder);
  Bytes findings;
  wire::encode(replay.found, findings);
  send(findings);
  return Status::OK();
}

Status read_catalogue(const fs::path& folder, const rocksdb::Options& options,
                      const IsolatedJob::Send& /*send*/) {
  std::vector<std::string> families;
  return rocksdb::DB::ListColumnFamilies(options, folder, &families);
}

Status read_table(const fs::path& table, const rocksdb::Options& options, const IsolatedJob::Send& /*send*/) {
  rocksdb::SstFileReader reader(options);
  if (Status opened = reader.Open(table); !opened.ok()) return opened;
  const std::string written_as = fmt::format("{:06}.sst", reader.GetTableProperties()->orig_file_number);
  return table.filename() == written_as ? reader.VerifyChecksum()
                                        : Status::Corruption("it holds " + written_as);
}

const IsolatedJob kReplayLogs("replay-logs", replay_logs);
const IsolatedJob kReadCatalogue("read-catalogue", read_catalogue);
const IsolatedJob kReadTable("read-table", read_table);

// RocksDB blames the manifest for any table that it cannot open.
Status naming_the_table(const fs::path& folder, const Status& failure) {
  if (!is_damage(failure)) return failure;
  for (const std::string& name : names_ending_in(folder, ".sst")) {
    if (Status status = check_table_alone(folder / name); is_damage(status)) return status;
  }
  return failure;
}

Status admit_all(const fs::path& folder, const std::vector<ListedTable>& tables, TableGuard& guard) {
  for (const auto& [name, checksum] : tables) {
    if (Status status = checksum.empty() ? check_table_alone(folder / name) : Status::OK(); !status.ok())
      return status;
  }
  std::vector<Status> admitted(tables.size());
  const auto admit = [&](size_t table) {
    admitted[table] = guard.admit(folder / tables[table].name, tables[table].checksum);
    return Result<>();
  };
  std::ignore = run_in_parallel(tables.size(), admit, kTablesReadAtOnce);
  const auto failed = std::ranges::find_if_not(admitted, &Status::ok);
  return failed == admitted.end() ? Status::OK() : *failed;
}

bool is_new(const fs::path& folder, const Witness& witness) {
  return !witness.stamp() && std::ranges::all_of(std::array{"CURRENT", ".log", ".sst"}, [&](auto ending) {
    return names_ending_in(folder, ending).empty();
  });
}

}  // namespace

Status inspect(const fs::path& folder, const Witness& witness, TableGuard& guard) {
  if (!names_ending_in(folder, kSalvageFlag).empty()) return Status::Corruption("a salvage was interrupted");
  if (!witness.read_error().ok()) return witness.read_error();
  if (is_new(folder, witness)) return Status::OK();
  if (Status status = check_catalogue(folder, witness); !status.ok()) return status;

  Findings found;
  const Status replayed = kReplayLogs.run(folder, [&](ByteView sent) {
    return wire::decode(sent, found) ? Status::OK() : Status::Corruption("its tables cannot be listed");
  });
  if (!replayed.ok()) return naming_the_table(folder, replayed);
  const std::optional<Stamp> synced = witness.stamp();
  if (synced ? !follows(found.stamp, *synced) : found.ends_torn) return log_damaged(folder);
  if (!synced && found.stamp.store != 0 && found.logged_commits == 0)
    return Status::Corruption("WITNESS is missing or damaged, and no *.log file holds a write");
  return admit_all(folder, found.tables, guard);
}

Status check_table_alone(const fs::path& table) {
  const Status read = kReadTable.run(table);
  return is_damage(read) ? Status::Corruption(table.filename().string(), read.getState()) : read;
}

Status check_catalogue(const fs::path& folder, const Witness& witness) {
  if (Status status = witness.check_manifest(); !status.ok()) return status;
  const Status listed = kReadCatalogue.run(folder);
  return is_damage(listed) ? Status::Corruption("CURRENT or the MANIFEST that it names", listed.getState())
                           : listed;
}

}  // namespace moehub::rocks
