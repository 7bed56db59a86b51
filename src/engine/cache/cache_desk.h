#pragma once

#include <functional>

#include "engine/cache/mirror.h"

namespace moehub {

// A runner's caches, and every message about them.
class CacheDesk {
 public:
  using AddLoad = std::function<void(Located&)>;

  CacheDesk(const EngineContext& context, Holdings& holdings, AddLoad add_load);

  void on_message(const Envelope& envelope);
  void on_link_down(Address peer) { mirror_.on_link_down(peer); }
  Micros poll(Micros now);
  void drop_buffers() { mirror_.drop_buffers(); }

  CacheTable& table() { return table_; }
  Checkpoints& checkpoints() { return checkpoints_; }
  Mirror& mirror() { return mirror_; }

 private:
  EngineContext context_;
  AddLoad add_load_;
  Checkpoints checkpoints_;
  CacheTable table_;
  Mirror mirror_;
  MirrorRows mirror_rows_;
};

}  // namespace moehub
