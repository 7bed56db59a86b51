#pragma once

#include <optional>

#include <spdlog/spdlog.h>

#include "protocol/membership.h"

namespace moehub {

// Whether this node is sending its streams elsewhere. Only the node itself keeps that, so a restart clears
// it.
class DrainState {
 public:
  // False if nothing changed.
  bool set(bool draining, Micros now) {
    if (stopping_ || draining == is_on()) return false;
    spdlog::info(draining ? "draining" : "back in service");
    since_ = draining ? std::optional(now) : std::nullopt;
    return true;
  }
  // The process is about to end, so no later set() changes anything.
  void make_final() { stopping_ = true; }

  bool is_on() const { return since_.has_value(); }
  // Every hub has had time to hear of it.
  bool notice_is_over(Micros now) const { return since_ && now >= *since_ + kLeavingNotice; }

 private:
  std::optional<Micros> since_;
  bool stopping_ = false;
};

}  // namespace moehub
