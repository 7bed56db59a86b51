#pragma once

#include <cstdint>
#include <random>

#include "engine/cache/checkpoint_disk.h"
#include "engine/executor.h"
#include "engine/tuning/model_tuning.h"
#include "model/config.h"
#include "plan/layout.h"
#include "plan/settings.h"
#include "protocol/link_delays.h"

namespace moehub {

class SampleTray;
class ThreadPool;
class ScriptedGuesses;

// The threads and the disk that a lane's engine may use. Without an executor the lane computes.
struct EngineMachine {
  ThreadPool* pool = nullptr;
  Executor* executor = nullptr;
  // Both or neither. The executor has one thread.
  CheckpointDisk* disk = nullptr;
  Executor* disk_executor = nullptr;
  ScriptedGuesses* guesses = nullptr;     // only in tests
  Executor* referral_executor = nullptr;  // for an audit's third opinion, which waits for weights
};

// What the engine's actors on one lane share. All of it outlives them.
struct EngineContext {
  const ModelConfig& config;
  const Layout& layout;
  const Settings& settings;
  const Clock& clock;
  Transport& transport;
  LinkDelays& delays;
  EngineMachine machine;
  uint64_t seed = 0;  // differs between lanes and between boots
  uint64_t model_fingerprint = 0;
  uint32_t hubs = 1;              // the hub lanes of all the group's coordinators
  SampleTray* samples = nullptr;  // or its work is not audited
  Tuning tuning{config, layout};

  Address control_lane() const { return Address::of(transport.self().node()); }
  // For a count that must not meet the numbers of an earlier boot.
  uint64_t first_serial() const { return std::mt19937_64(seed)() >> 1; }
};

}  // namespace moehub
