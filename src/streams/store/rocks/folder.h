#pragma once

#include <atomic>
#include <functional>
#include <shared_mutex>

#include "base/clock.h"
#include "streams/store/rocks/place.h"
#include "streams/store/rocks/table_guard.h"
#include "streams/store/rocks/witness.h"

namespace moehub::rocks {

// The database, and its life through failed writes and damage. Any thread may call, and calls block.
class Folder {
 public:
  // Upkeep fits into `reserve_bytes` of free space, or a sixteenth of the disk if that is more.
  explicit Folder(std::filesystem::path path, uint64_t reserve_bytes = kUsualRoomBytes)
      : path_(std::move(path)), reserve_bytes_(reserve_bytes) {}

  // Runs `work` on the database, which is first inspected and opened if it is not open.
  Status use(const std::function<Status(rocksdb::DB&)>& work);
  // One thread only. Does nothing if that life is over. Calls `on_synced` as early as it can. After a failure
  // the next call opens the database again.
  Status write(uint64_t life, rocksdb::WriteBatch& batch, const std::function<void()>& on_synced);
  // As Store::guard_end_of_log().
  void guard_end_of_log(bool guarded) { end_guarded_ = guarded; }
  // Rewrites every file, which leaves out all that has been erased.
  Status compact();
  // Checks the next file, and says how long to rest.
  Micros scan_a_file();

  // What is damaged, or empty. While it is not, every call fails.
  std::string damage() const;
  // Forgets damage that was a read error, if the folder now proves whole. Returns whether damage() changed.
  bool look_again();
  // The next call salvages the folder first. This one does not block.
  void ask_for_salvage();
  // Counts those requests.
  uint64_t life() const { return life_; }
  // As Store::place().
  uint64_t place() const { return place_.hash(); }
  // Ends a compaction that is running.
  void interrupt() { interrupted_ = true; }
  const std::filesystem::path& path() const { return path_; }

 private:
  Status open();
  rocksdb::Options options_for_disk() const;
  Status inspect_files();
  Status open_if_whole();
  Status check_next_file(rocksdb::DB& db, Micros& rest);
  void note(const Status& status);
  void close_soon();

  const std::filesystem::path path_;
  const uint64_t reserve_bytes_;
  std::shared_mutex db_mutex_;  // exclusive for opening
  std::shared_ptr<Witness> witness_;
  std::shared_ptr<TableGuard> guard_;
  std::unique_ptr<rocksdb::Env> guarded_env_;
  Database db_;
  Stamp stamp_;
  std::atomic<uint64_t> life_ = 0;
  Place place_{path_};
  std::atomic<bool> end_guarded_ = false;
  std::atomic<bool> usable_ = false;
  std::atomic<bool> interrupted_ = false;

  mutable std::mutex damage_mutex_;
  std::string damage_;
  bool salvage_wanted_ = false;

  // The scan's, which only one thread runs.
  uint64_t scanned_table_ = 0;
  uint64_t last_table_of_pass_ = 0;
  uint64_t log_at_last_pass_ = 0;
};

}  // namespace moehub::rocks
