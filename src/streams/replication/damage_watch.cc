#include "streams/replication/damage_watch.h"

namespace moehub {
namespace {

// Peers that have found the same have said so long before.
constexpr Micros kPatience = 3 * kSecond;
constexpr Micros kNewsLasts = 500 * kMillisecond;

}  // namespace

void DamageWatch::hear(NodeId peer, const MemberStatus& status, Micros now) {
  sound_at_.erase(peer);
  if (std::ranges::is_permutation(status.members, members_) && status.can_write &&
      (status.disk_intact || status.disk_seems_intact))
    sound_at_[peer] = now;
}

bool DamageWatch::may_salvage(Micros now) const {
  if (loss_accepted_) return true;
  if (members_.size() == 1) return false;
  if (!may_pass_) return true;
  const size_t sound =
      std::ranges::count_if(sound_at_, [&](const auto& peer) { return now - peer.second <= kNewsLasts; });
  return now - found_at_ >= kPatience && sound >= std::min(members_.size() / 2 + 1, members_.size() - 1);
}

const char* DamageWatch::outlook() const {
  if (may_pass_) {
    return members_.size() == 1
               ? "trying again; if it lasts, restore a backup or run `moehub declare-lost`"
               : "trying again; if it lasts, it is repaired once most coordinators' disks are "
                 "sound, or after `moehub declare-lost` with this one's name";
  }
  return members_.size() == 1 ? "restore a backup, or give up what is lost with `moehub declare-lost`"
                              : "repairing it from the other coordinators";
}

}  // namespace moehub
