#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "engine/cache/stream_cache.h"
#include "engine/context.h"

namespace moehub {

// Keeps a runner's caches on its own disk, so that they outlive the process. Each file has the rows from one
// checkpoint to the next, and of the window layers only those that a step at its end needs. A long stretch is
// cut into several files, and all but the last lack the window layers. Files are derived data: one that fails
// its checksum is dropped with all after it, and the hub computes those rows again. Without a disk it keeps
// nothing.
class Checkpoints {
 public:
  // Takes up what an earlier process left, now or as soon as the disk is ready.
  explicit Checkpoints(const EngineContext& context);

  // A step has added `rows` rows. If that passed a checkpoint it gets a file, unless the disk is full.
  void note_step(const StreamCache& cache, uint32_t rows, bool is_inside_prompt, Micros now);
  // Where the cache could be restored, ascending, or nowhere while the disk hangs. Counts as a use.
  std::vector<uint32_t> positions(const CacheName& cache, PartId span, Micros now);
  // Replaces the cache's rows with those before `position`, which is one of positions(), or with none if a
  // file is damaged or the disk is too slow. Either way a later poll() calls `then`. The cache must be busy
  // until then.
  void restore(const CachePtr& cache, uint32_t position, std::function<void()> then);
  void erase(const CacheName& cache, PartId span) { drop_after({cache, span}, 0); }
  // Erases those that have no cache and have not been used for a long time.
  void sweep(const std::function<bool(const CacheName&, PartId)>& has_cache, Micros now);
  // Returns when to be called again.
  Micros poll();

  bool empty() const { return kept_.empty(); }
  uint64_t bytes() const { return bytes_; }

 private:
  using Name = std::pair<CacheName, PartId>;
  struct File {
    uint32_t from = 0;
    uint32_t to = 0;
    uint64_t bytes = 0;
    bool has_windows = true;  // so a step can start at its end
  };
  struct Kept {
    std::vector<File> files;  // without gaps, from position 0
    Micros last_used = 0;
  };
  // The lane can take the rows out of these two, so that a disk that hangs keeps no user's text in memory.
  struct Unwritten {
    std::mutex mutex;
    Bytes contents;
    bool is_with_the_disk = false;
    bool left_old_file = false;
    Micros give_up_at = 0;
  };
  struct Restored {
    std::mutex mutex;
    CacheRows rows;
    uint32_t sound_to = 0;
    bool is_given_up = false;
  };
  struct Restore {
    Name name;
    std::shared_ptr<Restored> restored;
    CachePtr cache;
    std::function<void()> then;
    Micros give_up_at = 0;
  };
  struct DiskJob final : Job {
    std::function<void()> work;
    std::function<void()> then;  // on the lane

    bool run_slice() override {
      work();
      return true;
    }
  };

  static std::string file_name(const Name& name, const File& file);
  std::array<RowBlock, 2> blocks_of(const File& file) const;
  File file_for(PartId span, uint32_t from, uint32_t to, bool has_windows) const;
  std::optional<File> next_file(const StreamCache& cache, const File& last, uint32_t to) const;
  void write(const StreamCache& cache, const File& last, const File& file, Micros now);
  void save(const StreamCache& cache, uint32_t to, Micros now);
  uint64_t checksum(const Name& name, const File& file, ByteView body) const;
  bool import(const Name& name, const File& file, ByteView contents, CacheRows& rows) const;
  void load(const Name& name, const File& file, Restored& restored) const;
  Micros hangs_at() const;
  void take_up_disk();
  void drop_after(const Name& name, uint32_t position);
  void erase_files(std::vector<std::string> names);
  // Each returns when to be called again.
  Micros give_up_late_restores(Micros now);
  Micros give_up_late_writes(Micros now);
  Micros erase_files_again(Micros now);
  void on_disk_thread(std::function<void()> work, std::function<void()> then = {});

  EngineContext context_;
  CheckpointDisk* disk_ = nullptr;  // until it is ready
  uint32_t stride_;
  uint32_t file_rows_;
  std::vector<CacheRows> shapes_;  // by span, for the sizes of rows
  std::map<Name, Kept> kept_;
  uint64_t bytes_ = 0;
  uint64_t unwritten_bytes_ = 0;
  std::deque<Unwritten> unwritten_;  // oldest first
  size_t given_up_writes_ = 0;       // the first of those
  std::vector<std::string> undeleted_;
  Micros erase_again_at_ = 0;
  std::deque<DiskJob> jobs_;
  Micros first_job_since_ = 0;
  std::map<uint64_t, Restore> restores_;  // that steps wait for, oldest first
  uint64_t restores_begun_ = 0;
};

}  // namespace moehub
