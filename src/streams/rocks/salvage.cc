#include "streams/rocks/salvage.h"

#include <fcntl.h>

#include <cstdio>

#include "base/descriptor.h"
#include "base/files.h"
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

// Two databases are open at once.
rocksdb::Options salvage_options() {
  rocksdb::Options options = store_options();
  options.max_open_files /= 2;
  return options;
}

rocksdb::Options forgiving_options() {
  rocksdb::Options options = salvage_options();
  options.paranoid_checks = false;
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kSkipAnyCorruptedRecords;
  return options;
}

Status put_if_absent(rocksdb::DB& db, const rocksdb::Slice& key, const rocksdb::Slice& value) {
  rocksdb::PinnableSlice held;
  Status found = db.Get({}, db.DefaultColumnFamily(), key, &held);
  rocksdb::WriteOptions unlogged;
  unlogged.disableWAL = true;
  return found.IsNotFound() ? db.Put(unlogged, key, value) : found;
}

// Reads from both ends, so one bad block costs only the keys in its range. Fails if it cannot open the
// folder.
Status copy_readable(const fs::path& folder, rocksdb::DB& to) {
  Database from;
  rocksdb::Options options = forgiving_options();
  if (!can_skip_bad_records(folder))
    options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  if (Status opened = open_read_only(options, folder, from); !opened.ok()) return opened;
  for (const bool forward : {true, false}) {
    const std::unique_ptr<rocksdb::Iterator> it(from->NewIterator({}));
    for (forward ? it->SeekToFirst() : it->SeekToLast(); it->Valid(); forward ? it->Next() : it->Prev()) {
      if (Status put = put_if_absent(to, it->key(), it->value()); !put.ok()) return not_damage(put);
    }
    if (!is_damage(it->status())) return it->status();
  }
  return Status::OK();
}

// RepairDB aborts the process at a log record that has a good checksum but is no write. Opening checks first.
class WithoutLogs final : public rocksdb::EnvWrapper {
 public:
  WithoutLogs() : EnvWrapper(rocksdb::Env::Default()) {}

  Status GetChildren(const std::string& folder, std::vector<std::string>* names) override {
    Status status = EnvWrapper::GetChildren(folder, names);
    std::erase_if(*names, [](const std::string& name) { return name.ends_with(".log"); });
    return status;
  }
};

// This needs no manifest, but it gives up whole tables, and the logs if one holds such a record.
Status copy_after_repair(const fs::path& folder, rocksdb::DB& to) {
  WithoutLogs env;
  rocksdb::Options options = forgiving_options();
  options.env = &env;
  if (Status repaired = unless_damage(rocksdb::RepairDB(folder, options)); !repaired.ok()) return repaired;
  if (Status copied = copy_readable(folder, to); !is_damage(copied)) return copied;
  std::error_code ignored;
  for (const fs::path& file : fs::directory_iterator(folder, ignored)) {
    if (file.extension() == ".log") fs::remove(file, ignored);
  }
  return unless_damage(copy_readable(folder, to));
}

Status fill_draft(const fs::path& folder) {
  rocksdb::DB* opened = nullptr;
  Status status = rocksdb::DB::Open(salvage_options(), draft_of(folder), &opened);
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
