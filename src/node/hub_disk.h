#pragma once

#include "node/assembly.h"
#include "node/checkpoint_folder.h"
#include "node/thread_executor.h"

namespace moehub {

// Where a hub lane keeps blocks in the per-layer layout, and the thread that writes them. Destroy it before
// the lane's actors, since its jobs are theirs.
class HubDisk final : private Actor {
 public:
  HubDisk(const NodeSpec& spec, LaneHost& lane)
      : folder_(folder_of(spec, lane.self().lane()), checkpoint_reserve(spec.config.settings),
                [] { return true; }),
        thread_(lane, "checkpoints", 1) {
    lane.add(*this);
  }

  // Nothing else would erase the rows of lanes that an earlier cluster file had.
  static void remove_folders_from(Lane first, const NodeSpec& spec) {
    std::error_code ignored;
    for (Lane lane = first; lane < kFirstApiLane; ++lane)
      std::filesystem::remove_all(folder_of(spec, lane), ignored);
  }

  EngineMachine machine_with(ThreadPool* pool) { return {pool, nullptr, &folder_, &thread_}; }

 private:
  static std::filesystem::path folder_of(const NodeSpec& spec, Lane lane) {
    return std::filesystem::path(spec.self().data_dir) / ("checkpoints-" + std::to_string(lane));
  }

  void on_message(const Envelope& /*envelope*/) override {}
  Micros poll() override { return kNever; }
  void drop_buffers() override { thread_.pool().wipe_threads(); }

  CheckpointFolder folder_;
  ThreadExecutor thread_;
};

}  // namespace moehub
