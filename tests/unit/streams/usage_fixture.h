#pragma once

#include "streams/ledger/usage.h"
#include "unit/streams/group_fixture.h"

namespace moehub {

constexpr uint64_t kPrompt = 3;
constexpr Micros kDeadline = 20 * kSecond;
constexpr Micros kRetention = 10 * kSecond;
// For every stream to expire and be folded.
constexpr Micros kLongAfter = 80 * kSecond;

inline UsageCounts counts_of(uint64_t requests, uint64_t tokens) {
  return {requests, requests * kPrompt, tokens};
}

class Usages : public GroupFixture {
 protected:
  Usages()
      : GroupFixture({.retention = kRetention,
                      .longest_deadline = kDeadline,
                      .longest_delay = 2 * kSecond,
                      .max_clock_skew = 2 * kSecond}) {}

  static Request request_at(SimMember& member, OwnerId owner = 0) {
    Request request = make_request(member->wall(), kMaxTokens);
    request.owner = owner;
    request.deadline_wall = request.created_wall + kDeadline;
    return request;
  }

  void begin(SimMember& member, const Request& request, uint32_t length, const StreamId& id = kId,
             bool keyed = false) {
    member->create(id, request, keyed);
    ASSERT_TRUE(network_.run_until([&] { return member.replica().view(id).has_value(); }));
    member->claim(id);
    drive(member, length, id);
  }
  void begin(SimMember& member, uint32_t length, const StreamId& id = kId, bool keyed = false) {
    begin(member, request_at(member), length, id, keyed);
  }

  std::optional<UsageSums> try_reading(SimMember& member) {
    bool done = false;
    std::optional<UsageSums> sums;
    member->usage().read([&](const std::optional<UsageReading>& reading) {
      done = true;
      if (!reading) return;
      sums.emplace();
      for (const OwnersUsage& usage : reading->owners) (*sums)[usage.owner] = usage.counts;
    });
    EXPECT_TRUE(network_.run_until([&] { return done; }));
    return sums;
  }
  UsageCounts read(SimMember& member) { return try_reading(member).value()[0]; }

  void erase(SimMember& member, const StreamId& id = kId) {
    std::optional<bool> saved;
    member->erase(0, id, [&](EraseOutcome outcome) { saved = outcome.saved; });
    ASSERT_TRUE(network_.run_until([&] { return saved.has_value(); }));
    ASSERT_TRUE(*saved);
  }

  void cut_off(SimMember& member) {
    for (const auto& peer : members_) {
      mute(member, *peer);
      mute(*peer, member);
    }
  }
  void lose_every_disk() {
    for (const auto& member : members_) {
      if (member->is_up()) member->crash();
    }
    for (const auto& member : members_) wipe(*member);
  }

  void import(SimMember& member, OldUsage old) {
    std::optional<bool> saved;
    member->usage().import(std::move(old), [&](bool outcome) { saved = outcome; });
    ASSERT_TRUE(network_.run_until([&] { return saved.has_value(); }));
    ASSERT_TRUE(*saved);
  }

  static Charge keyed_charge(const StreamId& id, Micros era, Micros wall) {
    return {.account = {0, era},
            .id = id,
            .fold_wall = wall + kDeadline + kRetention,
            .created_wall = wall,
            .expires_wall = wall + kRetention,
            .spread = kDeadline,
            .counts = counts_of(1, 12)};
  }
  void save(const LedgerRow& row) {
    a_->ledger().save({row}, [](bool) {});
  }

  static size_t usage_rows(SimMember& member) {
    return std::ranges::distance(member->ledger().rows().rows_of(RowKind::kUsage));
  }
};

}  // namespace moehub
