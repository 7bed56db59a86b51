#include "streams/rocks/salvage.h"

#include <fcntl.h>

#include <cstdio>

#include "base/descriptor.h"
#include "base/files.h"
#include "streams/rocks/inspection.h"
#include "streams/rocks/isolation.h"
#include "streams/store.h"

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;

fs::path draft_of(const fs::path& folder) { return folder.string() + ".salvage"; }

Status failure_to(std::string_view verb, const fs::path& path) {
  return Status::IOError(fail_to(verb, path).value().message);
}

Status sync_folder(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  return opened && fsync(opened.get()) == 0 ? Status::OK() : failure_to("sync", folder);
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

// Reads from both ends, so one bad block costs only the keys in its range. Fails if it cannot open the
// folder.
template <rocksdb::WALRecoveryMode kMode>
Status read_entries(const fs::path& folder, const rocksdb::Options& strict, const IsolatedJob::Send& send) {
  rocksdb::Options options = strict;
  options.paranoid_checks = false;
  options.wal_recovery_mode = kMode;
  Database from;
  if (Status opened = open_read_only(options, folder, from); !opened.ok()) return opened;
  for (const bool forward : {true, false}) {
    const std::unique_ptr<rocksdb::Iterator> it(from->NewIterator({}));
    std::optional<std::string> last;
    for (forward ? it->SeekToFirst() : it->SeekToLast(); it->Valid(); forward ? it->Next() : it->Prev()) {
      const Salvaged found{it->key().ToString(), it->value().ToString()};
      // Among misplaced blocks it could go round in circles.
      if (last && (forward ? found.key <= *last : found.key >= *last)) break;
      last = found.key;
      Bytes encoded;
      wire::encode(found, encoded);
      if (found.key != Stamp::kKey) send(encoded);
    }
    if (!it->Valid() && !is_damage(it->status())) return it->status();
  }
  return Status::OK();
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

// This needs no manifest, but it gives up whole tables, and the logs if RocksDB cannot get through them.
Status copy_after_repair(const fs::path& folder, rocksdb::DB& to) {
  std::error_code ignored;
  for (const std::string& table : names_ending_in(folder, ".sst")) {
    Status checked = check_table_alone(folder / table);
    if (!unless_damage(checked).ok()) return checked;
    if (!checked.ok()) fs::remove(folder / table, ignored);
  }
  if (Status repaired = unless_damage(kRebuildManifest.run(folder)); !repaired.ok()) return repaired;
  if (Status copied = copy_readable(folder, to); !is_damage(copied)) return copied;
  for (const std::string& log : names_ending_in(folder, ".log")) fs::remove(folder / log, ignored);
  return unless_damage(copy_readable(folder, to));
}

Status fill_draft(const fs::path& folder) {
  rocksdb::DB* opened = nullptr;
  Status status = rocksdb::DB::Open(store_options(), draft_of(folder), &opened);
  const Database draft(opened);
  if (status.ok()) status = put_if_absent(*draft, Store::kSalvagedKey, "");
  if (status.ok()) status = unless_damage(copy_readable(folder, *draft));
  if (status.ok()) status = copy_after_repair(folder, *draft);
  return status.ok() ? draft->Flush({}) : status;
}

}  // namespace

Status salvage(const fs::path& folder) {
  const fs::path draft = draft_of(folder);
  clean_up_after_salvage(folder);
  for (const fs::path& path : {folder, draft}) {
    if (Status made = make_private_folder(path); !made.ok()) return made;
  }
  if (const Result<> flagged = write_file_atomically(folder / kSalvageFlag, "", 0600); !flagged)
    return Status::IOError(flagged.error().message);
  Status status = sync_folder(folder);
  if (status.ok()) status = fill_draft(folder);
  if (status.ok() && renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, folder.c_str(), RENAME_EXCHANGE) != 0)
    status = failure_to("replace", folder);
  if (status.ok()) status = sync_folder(folder.parent_path());
  clean_up_after_salvage(folder);
  return status;
}

void clean_up_after_salvage(const fs::path& folder) {
  std::error_code ignored;
  fs::remove_all(draft_of(folder), ignored);
}

}  // namespace moehub::rocks
