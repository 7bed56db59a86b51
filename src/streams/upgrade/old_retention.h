#pragma once

#include <functional>
#include <optional>

#include "streams/store/committer.h"

namespace moehub {

// Gives the records of store formats 1 and 2, which saved no retention, the same one on every member.
class OldRetentionAgreement {
 public:
  // Called before a value is stored, with the one that it replaces.
  using OnChange = std::function<void(std::optional<Micros> from, Micros to)>;

  OldRetentionAgreement(const ReplicaGroup& group, Committer& committer, OnChange on_change)
      : group_(group), committer_(committer), on_change_(std::move(on_change)) {}

  void load(const std::optional<OldRetention>& stored) { own_ = stored; }
  const std::optional<OldRetention>& own() const { return own_; }
  // Takes a peer's in place of its own if that comes first. False if the peer must do so, and until then be
  // ignored.
  bool reconcile(const OldRetention& theirs);
  void poll();

 private:
  void store(OldRetention old);

  const ReplicaGroup& group_;
  Committer& committer_;
  const OnChange on_change_;
  std::optional<OldRetention> own_;
};

// For a time that follows from the retention, unless it is not set.
inline void move_by(Micros change, Micros& wall) {
  if (wall != 0 && wall != kNever) wall += change;
}

}  // namespace moehub
