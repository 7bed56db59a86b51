#include "streams/store/rocks/salvage.h"

#include <unistd.h>

#include <cstdio>

#include "base/files.h"
#include "base/folders.h"
#include "streams/store/rocks/inspection.h"
#include "streams/store/rocks/isolation.h"
#include "streams/store/store.h"

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;

// The new store is a folder inside the old, whose name says how far it has got.
constexpr const char* kDraft = "salvage-draft";
constexpr const char* kWhole = "salvage-whole";    // the old files are to be removed
constexpr const char* kMoving = "salvage-moving";  // they are gone, and these are to take their place
// Links to the old files, for RocksDB's repair to change.
constexpr const char* kScratch = "salvage-scratch";

Status status_of(const Result<>& result) {
  return result ? Status::OK() : Status::IOError(result.error().message);
}

// Everything done in the folder so far is on disk before the new name is.
Status rename_stage(const fs::path& folder, const char* from, const char* to) {
  Status status = status_of(sync_folder(folder));
  if (status.ok() && std::rename((folder / from).c_str(), (folder / to).c_str()) != 0)
    status = failure_to("rename", folder / from);
  return status.ok() ? status_of(sync_folder(folder)) : status;
}

// But for the lock, which may be held.
Status remove_old_files(const fs::path& folder) {
  for (const std::string& name : names_ending_in(folder, "")) {
    if (name == kSalvageFlag || name == "LOCK") continue;
    std::error_code error;
    fs::remove_all(folder / name, error);
    if (error) return Status::IOError("cannot remove " + name, error.message());
  }
  return rename_stage(folder, kWhole, kMoving);
}

Status move_new_files_in(const fs::path& folder) {
  for (const std::string& name : names_ending_in(folder / kMoving, "")) {
    if (name != "LOCK" && std::rename((folder / kMoving / name).c_str(), (folder / name).c_str()) != 0)
      return failure_to("move", folder / kMoving / name);
  }
  std::error_code ignored;
  fs::remove(folder / kSalvageFlag, ignored);
  return rename_stage(folder, kMoving, kDraft);
}

Status unless_damage(const Status& status) { return is_damage(status) ? Status::OK() : status; }

struct Salvaged {
  std::string key;
  std::string value;
};

Status put_if_absent(rocksdb::DB& db, const rocksdb::Slice& key, const rocksdb::Slice& value) {
  rocksdb::PinnableSlice held;
  Status found = db.Get({}, db.DefaultColumnFamily(), key, &held);
  rocksdb::WriteOptions unlogged;
  unlogged.disableWAL = true;
  return found.IsNotFound() ? db.Put(unlogged, key, value) : found;
}

// By the tables' indexes, so no block is read.
uint64_t bytes_between(rocksdb::DB& db, const std::string& from, const std::string& to) {
  const rocksdb::Range range(from, to);
  uint64_t bytes = 0;
  if (from < to) db.GetApproximateSizes(&range, 1, &bytes).PermitUncheckedError();
  return bytes;
}

// The first place that is more than so many bytes after `from`, found bit by bit.
std::optional<std::string> place_after(rocksdb::DB& db, const std::string& from, uint64_t bytes) {
  constexpr size_t kLongestKey = 32;
  std::optional<std::string> after;
  std::string within(kLongestKey, '\0');
  for (size_t bit = 0; bit < 8 * kLongestKey; ++bit) {
    std::string tried = within;
    tried[bit / 8] = static_cast<char>(tried[bit / 8] | 0x80 >> bit % 8);
    if (bytes_between(db, from, tried) > bytes) {
      after = std::move(tried);
    } else {
      within = std::move(tried);
    }
  }
  return after;
}

// Sends entries from where `it` stands, until damage or until a key is not above `floor`. Returns the last.
std::string walk(rocksdb::Iterator& it, bool forward, const std::string& floor,
                 const IsolatedJob::Send& send) {
  std::string last;
  for (; it.Valid(); forward ? it.Next() : it.Prev()) {
    const Salvaged found{it.key().ToString(), it.value().ToString()};
    // Among misplaced blocks it could go round in circles.
    if (found.key <= floor || (!last.empty() && (forward ? found.key <= last : found.key >= last))) break;
    last = found.key;
    Bytes encoded;
    wire::encode(found, encoded);
    if (found.key != Stamp::kKey) send(encoded);
  }
  return last;
}

// Goes on after each bad block, in steps that grow with the length of the damage, and reads back from there.
Status read_around_damage(rocksdb::DB& db, const IsolatedJob::Send& send) {
  constexpr uint64_t kStepsPerDamagedLength = 8;
  using Iterator = std::unique_ptr<rocksdb::Iterator>;
  const Iterator from_end(db.NewIterator({}));
  from_end->SeekToLast();
  walk(*from_end, false, "", send);
  if (!unless_damage(from_end->status()).ok()) return from_end->status();
  std::string last_read;
  for (std::optional<std::string> start = ""; start;) {
    const Iterator back(db.NewIterator({}));
    back->SeekForPrev(*start);
    walk(*back, false, last_read, send);
    if (!unless_damage(back->status()).ok()) return back->status();
    const Iterator ahead(db.NewIterator({}));
    ahead->Seek(*start);
    last_read = std::max(last_read, walk(*ahead, true, last_read, send));
    if (!ahead->Valid() && !is_damage(ahead->status())) return ahead->status();
    const std::string from = std::max(*start, last_read);
    start = place_after(db, from, bytes_between(db, last_read, from) / kStepsPerDamagedLength);
  }
  return Status::OK();
}

// Fails if it cannot open the folder.
template <rocksdb::WALRecoveryMode kMode>
Status read_entries(const fs::path& folder, const rocksdb::Options& strict, const IsolatedJob::Send& send) {
  rocksdb::Options options = strict;
  options.paranoid_checks = false;
  options.wal_recovery_mode = kMode;
  Database from;
  if (Status opened = open_read_only(options, folder, from); !opened.ok()) return opened;
  return read_around_damage(*from, send);
}

Status rebuild_manifest(const fs::path& folder, const rocksdb::Options& strict,
                        const IsolatedJob::Send& /*send*/) {
  // RepairDB would put the logs aside even if it failed to convert them, as on a full disk.
  WithoutLogs env(strict.env);
  rocksdb::Options options = strict;
  options.paranoid_checks = false;
  options.env = &env;
  return rocksdb::RepairDB(folder, options);
}

const IsolatedJob kReadPastDamage("read-past-damage",
                                  read_entries<rocksdb::WALRecoveryMode::kSkipAnyCorruptedRecords>);
const IsolatedJob kReadUpToDamage("read-up-to-damage",
                                  read_entries<rocksdb::WALRecoveryMode::kPointInTimeRecovery>);
const IsolatedJob kRebuildManifest("rebuild-manifest", rebuild_manifest);

// What a reader sent before it died is kept.
Status copy_readable(const fs::path& folder, rocksdb::DB& to) {
  const auto keep = [&](ByteView sent) {
    Salvaged found;
    return wire::decode(sent, found) ? not_damage(put_if_absent(to, found.key, found.value)) : Status::OK();
  };
  const Status copied = kReadPastDamage.run(folder, keep);
  return is_damage(copied) ? kReadUpToDamage.run(folder, keep) : copied;
}

Status link_into(const fs::path& scratch, const std::string& name) {
  return symlink(("../" + name).c_str(), (scratch / name).c_str()) == 0 ? Status::OK()
                                                                        : failure_to("link", scratch / name);
}

Status link_whole_tables_and_logs(const fs::path& folder, const fs::path& scratch) {
  Status status = make_private_folder(scratch);
  for (const std::string& table : names_ending_in(folder, ".sst")) {
    if (!status.ok()) break;
    const Status checked = check_table_alone(folder / table);
    status = checked.ok() ? link_into(scratch, table) : unless_damage(checked);
  }
  for (const std::string& log : names_ending_in(folder, ".log")) {
    if (status.ok()) status = link_into(scratch, log);
  }
  return status;
}

// This needs no manifest, but it gives up whole tables, and the logs if RocksDB cannot get through them.
Status copy_after_repair(const fs::path& folder, rocksdb::DB& to) {
  const fs::path scratch = folder / kScratch;
  if (Status linked = link_whole_tables_and_logs(folder, scratch); !linked.ok()) return linked;
  if (Status repaired = unless_damage(kRebuildManifest.run(scratch)); !repaired.ok()) return repaired;
  if (Status copied = copy_readable(scratch, to); !is_damage(copied)) return copied;
  std::error_code ignored;
  for (const std::string& log : names_ending_in(scratch, ".log")) fs::remove(scratch / log, ignored);
  return unless_damage(copy_readable(scratch, to));
}

Status fill_draft(const fs::path& folder, const rocksdb::Options& options) {
  rocksdb::DB* opened = nullptr;
  Status status = rocksdb::DB::Open(options, folder / kDraft, &opened);
  const Database draft(opened);
  if (status.ok()) status = put_if_absent(*draft, Store::kSalvagedKey, "");
  if (status.ok()) status = unless_damage(copy_readable(folder, *draft));
  if (status.ok()) status = copy_after_repair(folder, *draft);
  return status.ok() ? draft->Flush({}) : status;
}

}  // namespace

Status salvage(const fs::path& folder, const rocksdb::Options& options) {
  Status status = make_private_folder(folder);
  if (status.ok()) status = finish_salvage(folder);
  if (status.ok()) status = status_of(write_file_atomically(folder / kSalvageFlag, "", 0600));
  if (status.ok()) status = status_of(sync_folder(folder));
  if (status.ok()) status = fill_draft(folder, options);
  if (status.ok()) status = rename_stage(folder, kDraft, kWhole);
  const Status finished = finish_salvage(folder);
  return status.ok() ? finished : status;
}

Status finish_salvage(const fs::path& folder) {
  std::error_code ignored;
  Status status = fs::exists(folder / kWhole, ignored) ? remove_old_files(folder) : Status::OK();
  if (status.ok() && fs::exists(folder / kMoving, ignored)) status = move_new_files_in(folder);
  fs::remove_all(folder / kDraft, ignored);
  fs::remove_all(folder / kScratch, ignored);
  fs::remove_all(folder.string() + ".salvage", ignored);  // where 0.7.0 had its draft
  return status;
}

}  // namespace moehub::rocks
