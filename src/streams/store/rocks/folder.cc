#include "streams/store/rocks/folder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/replace.hpp>

#include "streams/store/rocks/inspection.h"
#include "streams/store/rocks/salvage.h"

namespace moehub::rocks {
namespace {

constexpr uint64_t kScannedBytesPerSecond = 8 << 20;
constexpr Micros kRestBetweenScans = 5 * kSecond;
constexpr Micros kRestAfterReadError = kSecond;

std::string describe_damage(const std::filesystem::path& folder, const Status& status) {
  // RocksDB looks for a missing table under LevelDB's name too, and reports that.
  const std::string cause = boost::replace_all_copy(status.ToString(), ".ldb", ".sst");
  return fmt::format("{} {}: {}", folder.string(),
                     tells_of_read_error(cause) ? "cannot be read" : "is damaged", cause);
}

}  // namespace

Status Folder::use(const std::function<Status(rocksdb::DB&)>& work) {
  std::shared_lock lock(db_mutex_);
  while (!usable_) {
    lock.unlock();
    if (Status opened = open(); !opened.ok()) return opened;
    lock.lock();
  }
  Status status = work(*db_);
  note(status);
  return status;
}

Status Folder::write(uint64_t life, rocksdb::WriteBatch& batch, const std::function<void()>& on_synced) {
  return use([&](rocksdb::DB& db) {
    if (life != life_) return Status::OK();
    rocksdb::WriteOptions options;
    options.sync = true;
    const bool guarded = end_guarded_;
    if (guarded) place_.note_change();
    Status status = add_next_stamp(stamp_, batch);
    if (status.ok()) status = db.Write(options, &batch);
    if (status.ok() && guarded) status = witness_->note_synced(stamp_);
    if (status.ok()) place_.note_commit(stamp_.commits);
    if (status.ok() && guarded) status = witness_->sync();
    if (status.ok() && !guarded) status = place_.sync();
    if (status.ok()) {
      on_synced();
      if (!guarded) witness_->note_synced(stamp_).PermitUncheckedError();
      return status;
    }
    // RocksDB refuses all writes after a failed one. Whether anything was lost shows when it is opened again.
    close_soon();
    return status.IsCorruption() ? status : not_damage(status);
  });
}

Status Folder::compact() {
  return use([&](rocksdb::DB& db) {
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    options.canceled = &interrupted_;
    // Waiting for a stall to pass cannot be interrupted, and the stall may last until the next opening.
    options.allow_write_stall = true;
    Status status = db.CompactRange(options, nullptr, nullptr);
    // Until it is opened again, RocksDB now wants room for a compaction's input, however little of that is
    // kept.
    if (!status.ok()) close_soon();
    return status.IsCorruption() ? status : not_damage(status);
  });
}

Micros Folder::scan_a_file() {
  Micros rest = kRestBetweenScans;
  if (usable_) use([&](rocksdb::DB& db) { return check_next_file(db, rest); }).PermitUncheckedError();
  return tells_of_read_error(damage()) ? kRestAfterReadError : rest;
}

Status Folder::check_next_file(rocksdb::DB& db, Micros& rest) {
  // A file that RocksDB removed meanwhile would look like damage.
  if (!db.DisableFileDeletions().ok()) return Status::OK();
  std::vector<rocksdb::LiveFileMetaData> tables;
  db.GetLiveFilesMetaData(&tables);
  std::ranges::sort(tables, {}, &rocksdb::LiveFileMetaData::file_number);
  const auto next =
      std::ranges::upper_bound(tables, scanned_table_, {}, &rocksdb::LiveFileMetaData::file_number);
  const bool pass_over = next == tables.end() || next->file_number > last_table_of_pass_;
  Status status =
      pass_over ? check_catalogue(path_, *witness_) : guard_->check(path_ / next->relative_filename);
  db.EnableFileDeletions(false).PermitUncheckedError();
  if (!pass_over) {
    scanned_table_ = next->file_number;
    rest = static_cast<Micros>(next->size * kSecond / kScannedBytesPerSecond);
    return status;
  }
  scanned_table_ = 0;
  last_table_of_pass_ = tables.empty() ? 0 : tables.back().file_number;
  // The log is not read, but replaced from memory if it has lasted a whole pass.
  uint64_t log = 0;
  db.GetIntProperty(rocksdb::DB::Properties::kMinLogNumberToKeep, &log);
  rocksdb::FlushOptions at_once;
  at_once.allow_write_stall = true;
  if (std::exchange(log_at_last_pass_, log) == log) db.Flush(at_once).PermitUncheckedError();
  return status;
}

Status Folder::open() {
  const std::unique_lock lock(db_mutex_);
  if (usable_) return Status::OK();
  db_.reset();
  std::unique_lock damage_lock(damage_mutex_);
  if (salvage_wanted_) {
    damage_lock.unlock();
    if (Status salvaged = salvage(path_, options_for_disk()); !salvaged.ok()) return not_damage(salvaged);
    spdlog::info("salvaged what could be read of {}", path_.string());
    witness_.reset();
    damage_lock.lock();
    salvage_wanted_ = false;
    damage_.clear();
  }
  if (!damage_.empty()) return Status::Aborted("it is damaged");
  damage_lock.unlock();

  interrupted_ = false;
  Status status = open_if_whole();
  note(status);
  damage_lock.lock();
  usable_ = status.ok() && !salvage_wanted_;
  return status;
}

rocksdb::Options Folder::options_for_disk() const {
  std::error_code ignored;
  return store_options(
      std::max<uint64_t>(reserve_bytes_, std::filesystem::space(path_, ignored).capacity / 16));
}

Status Folder::inspect_files() {
  if (Status made = make_private_folder(path_); !made.ok()) return made;
  // Another process's writes would look like damage.
  rocksdb::Env& env = *rocksdb::Env::Default();
  rocksdb::FileLock* file_lock = nullptr;
  if (Status locked = env.LockFile(path_ / "LOCK", &file_lock); !locked.ok()) return locked;
  Status status = not_damage(finish_salvage(path_));
  // Both outlast a reopening: a full disk leads here twice a second, which is too often to read everything.
  if (status.ok() && (!witness_ || !witness_->read_error().ok())) {
    witness_ = std::make_shared<Witness>(path_);
    guard_ = std::make_shared<TableGuard>();
    guarded_env_ = rocksdb::NewCompositeEnv(guard_);
  }
  if (status.ok()) status = inspect(path_, *witness_, *guard_);
  env.UnlockFile(file_lock).PermitUncheckedError();
  return status;
}

Status Folder::open_if_whole() {
  Status status = inspect_files();
  if (!status.ok()) return status;
  rocksdb::Options options = options_for_disk();
  options.env = guarded_env_.get();
  options.listeners = {witness_};
  rocksdb::DB* opened = nullptr;
  status = rocksdb::DB::Open(options, path_, &opened);
  db_.reset(opened);
  if (status.ok()) status = read_stamp(*db_, stamp_);
  if (status.ok()) witness_->note_opened(*db_, stamp_);
  if (status.ok()) status = place_.read(stamp_.commits);
  return status.IsCorruption() ? status : not_damage(status);
}

void Folder::note(const Status& status) {
  if (!is_damage(status)) return;
  const std::lock_guard lock(damage_mutex_);
  if (damage_.empty()) damage_ = describe_damage(path_, status);
  close_soon();
}

std::string Folder::damage() const {
  const std::lock_guard lock(damage_mutex_);
  return salvage_wanted_ ? std::string() : damage_;
}

bool Folder::look_again() {
  if (!tells_of_read_error(damage())) return false;
  const std::unique_lock lock(db_mutex_);
  // A salvage may have had the lock.
  if (!tells_of_read_error(damage())) return false;
  usable_ = false;
  db_.reset();
  if (guard_) guard_->forget_tables();
  const Status status = inspect_files();
  if (!status.ok() && (!is_damage(status) || tells_of_read_error(status.ToString()))) return false;
  const std::lock_guard damage_lock(damage_mutex_);
  damage_ = status.ok() ? "" : describe_damage(path_, status);
  return true;
}

void Folder::ask_for_salvage() {
  const std::lock_guard lock(damage_mutex_);
  salvage_wanted_ = true;
  ++life_;
  close_soon();
}

void Folder::close_soon() {
  interrupt();
  usable_ = false;
}

}  // namespace moehub::rocks
