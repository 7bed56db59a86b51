#pragma once

#include <gmock/gmock.h>

#include "unit/streams/sim_group.h"

namespace moehub {

// Three members, for telling one failure at a time as a script.
class GroupFixture : public testing::Test {
 protected:
  static constexpr StreamId kId{1, 1};
  static constexpr uint32_t kMaxTokens = 100;

  explicit GroupFixture(ReplicaOptions options = {})
      : members_(make_members(network_, 3, std::move(options))) {
    for (const auto& member : members_) member->start();
    wait();
  }

  void wait(Micros duration = 2 * kSecond) { network_.run_for(duration); }

  void create(SimMember& member, const StreamId& id = kId, bool keyed = false) {
    member->create(id, make_request(member->wall(), kMaxTokens), keyed);
    ASSERT_TRUE(network_.run_until([&] { return member.replica().view(id).has_value(); }));
  }

  // Empty if it opened.
  std::optional<OpenFailure> open(SimMember& member, const StreamId& id = kId) {
    member.failures.erase(id);
    member->close(id);
    member->open(id);
    EXPECT_TRUE(
        network_.run_until([&] { return member.replica().view(id) || member.failures.contains(id); }));
    return member.failures.contains(id) ? std::optional(member.failures[id]) : std::nullopt;
  }

  // Appends from the saved tokens up to `length`, and gives them time to be saved.
  void drive(SimMember& member, uint32_t length, const StreamId& id = kId) {
    for (uint32_t index = saved(member, id); index < length; ++index) {
      member->append(id, index, true_token(id, index),
                     index + 1 == kMaxTokens ? Finish::kLength : Finish::kNone);
    }
    wait(20 * kMillisecond);
  }

  void cancel(SimMember& member) {
    member->end(kId, Finish::kCancelled);
    wait();
  }

  void restart(SimMember& member, const std::map<std::string, Bytes>& disk) {
    member.crash();
    member.disk.contents = disk;
    member.start();
  }
  void restart(SimMember& member) { restart(member, member.disk.contents); }
  void wipe(SimMember& member) { restart(member, {}); }

  // Loses every message from one member to another, but for the heartbeats.
  static void mute(SimMember& from, const SimMember& to) {
    for (MessageKind kind = TokenRuns::kKind; kind <= RecordChanges::kKind; ++kind)
      from.muted.emplace(to.node, kind);
    from.muted.emplace(to.node, Ballots::kKind);
  }

  static size_t saved(const SimMember& member, const StreamId& id = kId) {
    return member.replica().view(id).value().saved.size();
  }
  static Finish ending(const SimMember& member) { return member.replica().view(kId).value().ending; }

  SimNetwork network_;
  std::vector<std::unique_ptr<SimMember>> members_;
  SimMember& a_ = *members_[0];
  SimMember& b_ = *members_[1];
  SimMember& c_ = *members_[2];
};

}  // namespace moehub
