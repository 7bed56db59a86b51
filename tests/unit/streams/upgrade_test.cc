// Stores of formats 1 and 2, put together here value by value. tests/cluster/old_stores has real ones.

#include "streams/upgrade/upgrade.h"

#include "streams/upgrade/old_values.h"
#include "unit/streams/group_fixture.h"
#include "unit/streams/restored_disk.h"

namespace moehub {
namespace {

constexpr Micros kRetention = 100 * kSecond;
constexpr OwnerId kOwner = 7;
constexpr uint64_t kOldModel = 70;
constexpr StreamId kRunning{2, 1};
constexpr StreamId kFinished{2, 2};
constexpr StreamId kUnstored{2, 3};
constexpr StreamId kExpired{2, 4};
constexpr StreamId kErased{2, 5};

Bytes bytes_in_turn(const auto&... values) {
  Bytes bytes;
  (wire::encode(values, bytes), ...);
  return bytes;
}

std::string key_at(old::KeyKind kind, const StreamId& id) { return key_of(static_cast<KeyKind>(kind), id); }

class Upgrade : public GroupFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  Upgrade() : GroupFixture({.retention = kRetention}) {
    for (const auto& member : members_) {
      member->crash();
      member->disk.contents[key_of(KeyKind::kVersion)] = bytes_in_turn(GetParam());
      put_unfinished(*member, kRunning);
      put_finished(*member, kFinished, began_);
      put_finished(*member, kUnstored, began_ - kRetention + kUnstoredRetention);
    }
    // c missed the ending of one stream, and the erasure of another.
    for (SimMember* member : {&a_, &b_}) {
      put_ended(*member, kExpired, began_ - 2 * kRetention, true);
      if (GetParam() == 2)
        member->disk.contents[key_at(old::KeyKind::kErased, kErased)] =
            bytes_in_turn(kErased, kOwner, deadline_ + member->options().max_clock_skew);
    }
    put_unfinished(c_, kExpired);
    if (GetParam() == 2) put_finished(c_, kErased, began_);
  }

  void put_origin(SimMember& member, const StreamId& id, Micros age = 3 * kRetention) {
    const old::Request request{.generation = {.prompt = {1, 2, 3}, .max_tokens = kMaxTokens},
                               .owner = kOwner,
                               .model_fingerprint = model_,
                               .presentation = presentation_,
                               .created_wall = began_ - age,
                               .deadline_wall = deadline_,
                               .retention = kNever};
    const std::vector<uint64_t> boots(3);
    member.disk.contents[key_at(old::KeyKind::kOrigin, id)] =
        GetParam() == 2 ? bytes_in_turn(UINT32_MAX, request, boots, false)
                        : bytes_in_turn(request.generation, request.owner, request.model_fingerprint, false,
                                        request.presentation, request.created_wall, deadline_, boots, false);
  }
  void put_unfinished(SimMember& member, const StreamId& id) {
    put_origin(member, id);
    member.disk.contents[key_at(old::KeyKind::kUnfinished, id)] =
        bytes_in_turn(old::Progress{.tokens = {8, 9}});
  }
  void put_ended(SimMember& member, const StreamId& id, Micros ended_wall, bool tombstone) {
    Bytes& entry = member.disk.contents[key_at(old::KeyKind::kEnded, id)];
    entry = bytes_in_turn(ended_wall, deadline_, uint32_t{2}, tombstone);
    if (GetParam() == 2) wire::encode(kOwner, entry);
  }
  void put_finished(SimMember& member, const StreamId& id, Micros ended_wall) {
    put_origin(member, id);
    put_ended(member, id, ended_wall, false);
    member.disk.contents[key_at(old::KeyKind::kFinished, id)] =
        bytes_in_turn(old::Progress{.tokens = {8, 9},
                                    .saved = 2,
                                    .ending = static_cast<uint8_t>(Finish::kCancelled),
                                    .expires_wall = ended_wall});
  }

  void start_all(Micros retention) {
    for (const auto& member : members_) {
      member->crash();
      member->options().retention = retention;
      member->start();
    }
  }
  void expect_readable(const std::set<StreamId>& readable) {
    for (const auto& member : members_) {
      EXPECT_EQ(member->restarts, 0);
      for (const StreamId& id : {kRunning, kFinished, kUnstored, kExpired, kErased}) {
        ASSERT_EQ(open(*member, id),
                  readable.contains(id) ? std::nullopt : std::optional(OpenFailure::kNoSuchStream))
            << id.low;
        if (readable.contains(id)) {
          EXPECT_THAT(member->replica().view(id)->saved, testing::ElementsAre(8, 9));
        }
        (*member)->close(id);
      }
    }
  }

  bool suspects(OwnerId owner, uint64_t model) {
    FindOutcome found;
    a_->find_keyed({.owner = owner, .unmarked = {.model_fingerprint = model}},
                   [&](const FindOutcome& done) { found = done; });
    wait();
    EXPECT_TRUE(found.answered);
    return found.may_be_unmarked;
  }

  static constexpr Micros kUnstoredRetention = 20 * kSecond;
  const Micros began_ = SimNetwork::kWallAtStart + network_.now();
  Micros deadline_ = began_ + 10 * kRetention;
  uint64_t model_ = kOldModel;
  std::string presentation_;
};

TEST_P(Upgrade, KeepsEachLifetimeWhateverTheSettingBecomes) {
  start_all(kRetention);
  wait();
  start_all(kSecond);
  wait();
  expect_readable({kRunning, kFinished, kUnstored});
  // What a peer is given has the same lifetime.
  wipe(b_);
  wait();
  start_all(100 * kRetention);
  wait(kUnstoredRetention);
  expect_readable({kRunning, kFinished});
  wait(kRetention);
  expect_readable({kRunning});
}

TEST_P(Upgrade, AMemberWhoseSalvageLosesTheOldRetentionTakesItsPeers) {
  start_all(kRetention);
  wait();
  c_.disk.bad_keys = {key_of(KeyKind::kOldRetention)};
  start_all(kSecond);
  wait();
  c_.restarts = 0;
  expect_readable({kRunning, kFinished, kUnstored});
}

TEST_P(Upgrade, CanBeInterruptedAtAnyMoment) {
  std::vector<std::map<std::string, Bytes>> old_disks;
  old_disks.reserve(members_.size());
  for (const auto& member : members_) old_disks.push_back(member->disk.contents);
  std::set<Bytes> versions_left;
  for (Micros lasts = 0; lasts < 12 * kMillisecond; lasts += 250) {
    for (size_t index = 0; index < members_.size(); ++index) restart(*members_[index], old_disks[index]);
    wait(lasts);
    start_all(kRetention);
    versions_left.insert(a_.disk.contents.at(key_of(KeyKind::kVersion)));
    wait(200 * kMillisecond);
    expect_readable({kRunning, kFinished, kUnstored});
  }
  EXPECT_THAT(versions_left, testing::ElementsAre(bytes_in_turn(GetParam()), bytes_in_turn(kFirstFormat)));
}

// The bytes that a member ends with, before it has heard a peer.
std::map<std::string, Bytes> converted(MemoryDisk disk,
                                       const std::function<void(MemoryDisk&)>& between_steps) {
  struct Stepped : Clock {
    Micros now() const override { return time; }
    Micros wall() const override { return time; }
    Micros time = 0;
  } clock;
  for (bool done = false; !done;) {
    MemoryStore store(disk, clock, 1);
    bool failed = false;
    recover(store, {kRetention}, [&](const Result<Recovered>& found) {
      done = found.has_value();
      failed = !done;
      EXPECT_EQ(found ? found->damage : "", "");
    });
    while (!done && !failed) {
      clock.time = store.due_at();
      store.poll();
      between_steps(disk);
    }
  }
  return disk.contents;
}

TEST_P(Upgrade, EndsTheSameIfTheDiskIsFullAfterEachWrite) {
  for (uint64_t n = 0; n < 600; ++n) put_finished(a_, {3, n}, began_);
  const auto undisturbed = converted(a_.disk, [](MemoryDisk& /*disk*/) {});
  EXPECT_EQ(std::ranges::count(undisturbed, 'w', [](const auto& entry) { return entry.first[0]; }), 603);
  for (const auto& [key, value] : undisturbed) EXPECT_FALSE(awaits_upgrade({key, value})) << key[0];

  auto last = a_.disk.contents;
  int writes = 0;
  int steps_until_room = 0;
  const auto fill = [&](MemoryDisk& disk) {
    if (std::exchange(last, disk.contents) != disk.contents) {
      ++writes;
      steps_until_room = 30;
    }
    disk.full = steps_until_room-- > 0;
  };
  EXPECT_EQ(converted(a_.disk, fill), undisturbed);
  EXPECT_GT(writes, 9);
}

TEST_P(Upgrade, AnOldEntryThatASalvageBringsBackReplacesNoNewOne) {
  auto old_entries = a_.disk.contents;
  start_all(kRetention);
  wait();
  ASSERT_EQ(open(a_, kRunning), std::nullopt);
  drive(a_, 6, kRunning);
  restart(a_);
  wait();
  for (const auto& member : members_) member->crash();
  a_.disk.contents.merge(old_entries);
  a_.disk.contents[Store::kSalvagedKey] = {};
  b_.disk.contents.clear();
  c_.disk.contents.clear();
  start_all(kRetention);
  wait();
  ASSERT_EQ(open(b_, kRunning), std::nullopt);
  EXPECT_EQ(saved(b_, kRunning), 6);
  for (const auto& [key, value] : a_.disk.contents) EXPECT_FALSE(awaits_upgrade({key, value})) << key[0];
}

TEST_P(Upgrade, AnUnreadableOldEntryIsDamageThatThePeersRepair) {
  a_.disk.contents.at(key_at(old::KeyKind::kOrigin, kFinished)).resize(9);
  start_all(kRetention);
  wait();
  EXPECT_EQ(std::exchange(a_.restarts, 0), 1);
  expect_readable({kRunning, kFinished, kUnstored});
}

TEST_P(Upgrade, SuspectsTheKeysOfAnOwnerWhoErasedUnderEveryModel) {
  for (int start = 0; start < 2; ++start) {
    start_all(kRetention);
    EXPECT_EQ(suspects(kOwner, kOldModel + 1), GetParam() == 2);
    EXPECT_EQ(suspects(kOwner, kOldModel), GetParam() == 2);
    EXPECT_FALSE(suspects(kOwner + 1, kOldModel + 1));
  }
}

TEST_P(Upgrade, SuspectsThemUnderEveryModelIfItsRecordsHaveTwo) {
  model_ = kOldModel + 1;
  for (const auto& member : members_) put_origin(*member, kRunning, kRetention);
  start_all(kRetention);
  EXPECT_EQ(suspects(kOwner, kOldModel + 1), GetParam() == 2);
  EXPECT_FALSE(suspects(kOwner + 1, kOldModel + 1));
}

TEST_P(Upgrade, SuspectsThemUnderEveryModelIfAllItsRecordsAreLater) {
  model_ = kOldModel + 1;
  deadline_ += kSecond;
  for (const auto& member : members_) {
    for (const StreamId& id : {kRunning, kFinished, kUnstored}) put_origin(*member, id);
  }
  start_all(kRetention);
  EXPECT_EQ(suspects(kOwner, kOldModel + 1), GetParam() == 2);
}

// Only the turn that has expired could have named kFinished. Without it, kRunning may as well have had the
// same text typed again, so a DELETE of kFinished must spare it. Erasing the owner takes it.
TEST_P(Upgrade, TracesAConversationOnlyAsFarAsATurnThatWasAlreadyGone) {
  const Bytes saved = bytes_in_turn(
      old::Presentation{.echoed = R"({"previous_response_id":"resp_)" + kExpired.to_string() + "\"}"});
  presentation_.assign(saved.begin(), saved.end());
  for (const auto& member : members_) put_origin(*member, kRunning);
  start_all(kRetention);
  wait();
  ASSERT_TRUE(a_->is_copied(kOwner, kExpired));
  EXPECT_FALSE(a_->is_copied(kOwner, kFinished));
  a_->erase_follow_ups(kOwner, {kFinished}, [](EraseOutcome) {});
  wait();
  EXPECT_TRUE(a_->holds(kRunning));
  a_->erase_before(kOwner, a_->wall() + kSecond, [](EraseOutcome) {});
  wait();
  EXPECT_FALSE(a_->holds(kRunning));
}

TEST_P(Upgrade, LeavesAnOwnersStreamsErasable) {
  start_all(kRetention);
  wait();
  start_all(kRetention);
  wait();
  a_->erase_before(kOwner, a_->wall(), [](EraseOutcome /*outcome*/) {});
  wait();
  expect_readable({});
}

TEST_P(Upgrade, AMemberThatComesLateWithAShorterRetentionTakesTheOthers) {
  for (SimMember* member : {&a_, &b_}) member->start();
  wait();
  c_.options().retention = kSecond;
  c_.start();
  wait();
  expect_readable({kRunning, kFinished, kUnstored});
  restart(c_);
  wait();
  expect_readable({kRunning, kFinished, kUnstored});
}

TEST_P(Upgrade, AMemberThatComesLateWithALongerRetentionBringsNothingBack) {
  for (SimMember* member : {&a_, &b_}) member->start();
  wait(13 * kRetention);
  c_.options().retention = 100 * kRetention;
  c_.start();
  wait();
  expect_readable({});
}

TEST_P(Upgrade, MembersThatStartTogetherTakeTheLongestRetention) {
  a_.options().retention = b_.options().retention = kSecond;
  for (SimMember* member : {&a_, &c_}) member->start();
  wait();
  b_.start();
  wait();
  expect_readable({kRunning, kFinished, kUnstored});
}

// Those versions let a key begin a second stream once the first had expired.
TEST_P(Upgrade, AMemberThatKnowsOnlyAKeysFirstStreamLeavesTheSecond) {
  for (SimMember* member : {&a_, &b_}) {
    for (const StreamId& id : {kRunning, kFinished, kUnstored}) put_origin(*member, id, kRetention / 2);
  }
  c_.disk.contents.erase(key_at(old::KeyKind::kUnfinished, kRunning));
  for (const StreamId& id : {kRunning, kFinished}) put_finished(c_, id, began_ - 2 * kRetention);
  for (const old::KeyKind kind : {old::KeyKind::kFinished, old::KeyKind::kOrigin})
    c_.disk.contents.erase(key_at(kind, kUnstored));
  put_ended(c_, kUnstored, began_ - 2 * kRetention, true);
  for (int starts = 0; starts < 2; ++starts) {
    start_all(kRetention);
    wait();
    expect_readable({kRunning, kFinished, kUnstored});
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, Upgrade, testing::Values(1, 2));

// A backup from before the upgrade, restored after the setting has been changed.
class OldBackup : public Upgrade {
 protected:
  OldBackup() : backup_(a_.disk.contents) {
    start_all(kRetention);
    wait();
  }

  void restore_a(Micros retention, std::initializer_list<SimMember*> lost) {
    for (const auto& member : members_) {
      member->crash();
      member->options().retention = retention;
    }
    for (SimMember* member : lost) member->disk.contents.clear();
    restore(a_, backup_);
  }

  const DiskContents backup_;
};

TEST_P(OldBackup, TakesTheRetentionThatThePeersAgreedOn) {
  restore_a(kSecond, {&a_});
  restore(a_, backup_);  // as after an interruption
  for (int starts = 0; starts < 2; ++starts) {
    start_all(kSecond);
    wait();
    expect_readable({kRunning, kFinished, kUnstored});
  }
  wait(kRetention);
  expect_readable({kRunning});
}

TEST_P(OldBackup, BringsNoExpiredStreamBackToItsOwnDisk) {
  wait(13 * kRetention);
  restore_a(100 * kRetention, {});
  start_all(100 * kRetention);
  wait();
  expect_readable({});
}

TEST_P(OldBackup, BringsNoExpiredStreamBackToAnEmptyDisk) {
  wait(13 * kRetention);
  restore_a(100 * kRetention, {&a_});
  start_all(100 * kRetention);
  wait();
  expect_readable({});
}

TEST_P(OldBackup, WaitsForThePeerThatMayKnowTheRetention) {
  restore_a(kSecond, {&a_, &b_});
  a_.start();
  b_.start();
  wait(5 * kSecond);
  EXPECT_THAT(a_->health().store_error, testing::HasSubstr("--accept-loss"));
  c_.start();
  wait();
  expect_readable({kRunning, kFinished, kUnstored});
}

TEST_P(OldBackup, TakesTodaysRetentionIfNoDiskIsLeft) {
  restore_a(10 * kRetention, {&a_, &b_, &c_});
  start_all(10 * kRetention);
  wait(2 * kRetention);
  expect_readable({kRunning, kFinished, kUnstored});
}

TEST_P(OldBackup, GoesOnWithoutAPeerWhenTold) {
  restore_a(kRetention, {&a_, &b_});
  a_.start();
  b_.start();
  wait();
  EXPECT_FALSE(a_->may_leave_disks_out());
  EXPECT_FALSE(a_->declare_lost(a_.node, false));
  EXPECT_TRUE(a_->declare_lost(a_.node, true));
  wait();
  EXPECT_TRUE(a_->health().has_majority);
}

INSTANTIATE_TEST_SUITE_P(Formats, OldBackup, testing::Values(1, 2));

}  // namespace
}  // namespace moehub
