#pragma once

#include <functional>

#include "engine/cache/mirror.h"
#include "engine/cache/usher.h"

namespace moehub {

// A runner's caches, and every message about them. It must outlive each CachePtr.
class CacheDesk {
 public:
  using AddLoad = std::function<void(Located&)>;

  CacheDesk(const EngineContext& context, Holdings& holdings, AddLoad add_load);

  void on_message(const Envelope& envelope);
  void on_link_down(Address peer) { mirror_.on_link_down(peer); }
  Micros poll(Micros now);
  void hurry_mirrors() { mirror_.hurry(); }
  void drop_buffers() { mirror_.drop_buffers(); }

  CachePtr find(const CacheName& name, PartId span) const { return table_.find(name, span); }
  // The step's cache, with room for it, or null if the step must be refused. The caller notes the use.
  CachePtr open(const Step& step, PartId span, Rank rank = Rank::kPrimary);
  // After begin_step(). Gives the cache any kept rows that the step needs. False if they are on disk.
  bool take_kept_rows(StreamCache& cache, uint32_t position, const std::optional<Outline>& outline,
                      Micros now);
  // After that was false. A later poll() calls `then`, whether or not the rows could be read.
  void restore(const CachePtr& cache, uint32_t position, std::function<void()> then);
  // Passes on the `rows` that a step has just computed, from position `from`, to the mirrors and the disk.
  void keep_rows(const CachePtr& cache, const StepBatch& batch, const Step& step, uint32_t from,
                 SealedRows rows, Micros now);
  // After begin_step(). Keeps the guessed rows of `tokens`, which the step follows, and passes them on.
  void confirm_rows(const CachePtr& cache, const Hop& hop, const Step& step, std::span<const Token> tokens,
                    Micros now);

 private:
  EngineContext context_;
  Holdings& holdings_;
  AddLoad add_load_;
  BlockStore store_;
  Claims claims_;
  BlockDisk disk_;
  Checkpoints checkpoints_;
  CacheTable table_;
  Mirror mirror_;
  Usher usher_;
  MirrorRows mirror_rows_;
  Bytes confirmed_rows_;
};

}  // namespace moehub
