// A backup has a keyed stream. Then every disk is lost, and the empty group serves a retry of that key.

#include <regex>

#include "unit/streams/group_fixture.h"
#include "unit/streams/restore_log.h"
#include "unit/streams/restored_disk.h"

namespace moehub {
namespace {

enum class Fate : uint8_t { kRunning, kCancelled, kFinished, kErased };

struct Serving {
  uint32_t length;
  Fate fate;
};

class TwoHistories : public GroupFixture {
 protected:
  static constexpr Micros kRetention = 60 * kSecond;

  explicit TwoHistories(Micros retention = kRetention) : GroupFixture({.retention = retention}) {}

  void serve(Serving run) {
    create(b_, kId, true);
    drive(b_, run.length);
    if (run.fate == Fate::kCancelled) cancel(b_);
    if (run.fate == Fate::kErased) b_->erase(0, kId, [](const auto&...) {});
    wait();
    b_->close(kId);
  }

  void restart_all(const std::function<void()>& meanwhile) {
    for (const auto& member : members_) member->crash();
    meanwhile();
    for (const auto& member : members_) member->start();
    wait(4 * kSecond);
  }

  void clear_disks() {
    for (const auto& member : members_) member->disk.contents.clear();
  }

  void back_up_and_lose_every_disk() {
    backup_ = a_.disk.contents;
    restart_all([this] { clear_disks(); });
  }

  void restore_backup(bool onto_empty_disk) {
    const Micros wall = b_->wall();
    restart_all([&] {
      if (onto_empty_disk) a_.disk.contents.clear();
      restore(a_, backup_, {}, wall);
    });
  }

  void remove_dates_from_backup() {
    for (auto& [key, value] : backup_) {
      if (!key.starts_with(key_of(KeyKind::kErased))) continue;
      Erasure erasure;
      ASSERT_TRUE(decode_entry({key, value}, erasure));
      erasure.made_wall = kNever;
      value = tagged::encode(erasure);
    }
  }

  void expect_everywhere(uint32_t length, Finish finish) {
    for (const auto& member : members_) {
      ASSERT_EQ(open(*member), std::nullopt);
      wait(200 * kMillisecond);
      EXPECT_EQ(saved(*member), length);
      EXPECT_EQ(ending(*member), finish);
    }
  }

  DiskContents backup_;
};

struct AnyTwoHistories : TwoHistories,
                         testing::WithParamInterface<std::tuple<Serving, Serving, bool, bool>> {};

TEST_P(AnyTwoHistories, KeepTheRetryAndEveryTokenThatIsNeitherErasedNorExpired) {
  const auto [first, retry, is_late, only_peers_hold_retry] = GetParam();
  serve(first);
  back_up_and_lose_every_disk();
  wait(kRetention / 2);
  serve(retry);
  if (is_late) wait(kRetention / 2);
  const bool first_is_gone = first.fate == Fate::kErased || (is_late && first.fate != Fate::kRunning);
  const uint32_t length = first_is_gone ? retry.length : std::max(first.length, retry.length);
  const Finish if_cut_short = retry.fate == Fate::kCancelled ? Finish::kCancelled : Finish::kNone;
  for (int time = 0; time < 2; ++time) {
    restore_backup(only_peers_hold_retry);
    expect_everywhere(length, length == kMaxTokens ? Finish::kLength : if_cut_short);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Restore, AnyTwoHistories,
    testing::Combine(testing::Values(Serving{40, Fate::kRunning}, Serving{40, Fate::kCancelled},
                                     Serving{40, Fate::kErased}, Serving{100, Fate::kFinished}),
                     testing::Values(Serving{10, Fate::kRunning}, Serving{70, Fate::kRunning},
                                     Serving{10, Fate::kCancelled}, Serving{70, Fate::kCancelled},
                                     Serving{100, Fate::kFinished}),
                     testing::Bool(), testing::Bool()));

enum class Deletion : uint8_t { kNone, kBeforeBackup, kAfterBackup };
enum class Holders : uint8_t { kNone, kAll, kOnlyPeers };

// Before the loss, a keyed stream has a follow-up and a bystander. Afterwards its retry, which is too
// short-lived to outlast an erasure, gets a follow-up too.
class AnyTwoHistoriesAndLogs : public TwoHistories,
                               public testing::WithParamInterface<std::tuple<Deletion, Holders, bool>> {
 protected:
  static constexpr Micros kShortLife = 1000 * kSecond;
  static constexpr StreamId kOldFollowUp{2, 2};
  static constexpr StreamId kBystander{3, 3};
  static constexpr StreamId kNewFollowUp{4, 4};

  AnyTwoHistoriesAndLogs() : TwoHistories(kShortLife) {}

  void acknowledge(const StreamId& id, uint32_t length, std::vector<StreamId> sources = {}) {
    Request request = make_request(b_->wall(), kMaxTokens);
    if (!backup_.empty()) request.deadline_wall = request.created_wall + kShortLife;
    request.sources = std::move(sources);
    b_->create(id, request, id == kId);
    wait();
    drive(b_, length, id);
    wait();
  }

  // Returns the log.
  std::string live_first_history(Deletion deletion) {
    acknowledge(kId, 40);
    acknowledge(kBystander, 20);
    acknowledge(kOldFollowUp, 30, {kId});
    backup_ = a_.disk.contents;
    const CapturedLog log;
    if (deletion == Deletion::kNone) {
      cancel(b_);
    } else {
      b_->erase(0, kId, [](EraseOutcome) {});
      wait();
      b_->erase_follow_ups(0, {kId}, [](EraseOutcome) {});
      wait();
    }
    if (deletion == Deletion::kBeforeBackup) backup_ = a_.disk.contents;
    return log.text();
  }

  // 0 if it cannot be read.
  void expect_length(const StreamId& id, uint32_t length) {
    for (const auto& member : members_) {
      const bool opens = !open(*member, id);
      wait(200 * kMillisecond);
      EXPECT_EQ(opens ? saved(*member, id) : 0, length) << id.to_string();
      EXPECT_EQ(opens, length > 0) << id.to_string();
    }
  }
};

TEST_P(AnyTwoHistoriesAndLogs, LoseNothingOfTheLiveGroupAndShowNoOldStreamUnasked) {
  const auto [deletion, holders, has_dates] = GetParam();
  std::string log = live_first_history(deletion);
  if (!has_dates) {
    log = std::regex_replace(log, std::regex(R"( made=\d+)"), "");
    remove_dates_from_backup();
  }
  restart_all([this] { clear_disks(); });
  const uint32_t live_length = holders == Holders::kNone ? 0 : 10;
  if (live_length > 0) {
    acknowledge(kId, live_length);
    acknowledge(kNewFollowUp, live_length, {kId});
  }
  std::array disks{a_.disk.contents, b_.disk.contents, c_.disk.contents};
  if (holders == Holders::kOnlyPeers) disks[0].clear();

  for (size_t cut = 0; cut <= log.size(); ++cut) {
    if (cut > 0 && log[cut - 1] != '\n') continue;
    const Logged logged = read_own_logs(log.substr(0, cut)).value();
    const bool in_backup = deletion == Deletion::kBeforeBackup;
    const bool knows_deletion = in_backup || !logged.erasures.empty();
    const bool knows_follow_ups =
        in_backup || std::ranges::any_of(logged.erasures, &Erasure::with_follow_ups);
    for (const bool with_streams : {false, true}) {
      SCOPED_TRACE(testing::Message() << "with streams: " << with_streams << ", log:\n"
                                      << log.substr(0, cut));
      const Micros wall = b_->wall();
      restart_all([&] {
        for (size_t seat = 0; seat < disks.size(); ++seat) members_[seat]->disk.contents = disks[seat];
        restore(a_, backup_, logged, wall, with_streams);
      });
      expect_length(kNewFollowUp, live_length);
      expect_length(kId, with_streams && !knows_deletion ? 40 : live_length);
      expect_length(kOldFollowUp, with_streams && !knows_follow_ups ? 30 : 0);
      expect_length(kBystander, with_streams ? 20 : 0);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Restore, AnyTwoHistoriesAndLogs,
    testing::Combine(testing::Values(Deletion::kNone, Deletion::kBeforeBackup, Deletion::kAfterBackup),
                     testing::Values(Holders::kNone, Holders::kAll, Holders::kOnlyPeers), testing::Bool()));

TEST_F(TwoHistories, WhatExpiryLeftInTheBackupSparesTheRetry) {
  serve({kMaxTokens, Fate::kFinished});
  wait(2 * kRetention);
  back_up_and_lose_every_disk();
  serve({10, Fate::kRunning});
  for (const bool onto_empty_disk : {false, true}) {
    restore_backup(onto_empty_disk);
    expect_everywhere(10, Finish::kNone);
  }
}

TEST_F(TwoHistories, AnUnfinishedCopyThatHasExpiredMakesWayForItsRetry) {
  Request request = make_request(b_->wall(), kMaxTokens);
  request.deadline_wall = request.created_wall + kRetention;
  b_->create(kId, request, true);
  wait();
  drive(b_, 40);
  back_up_and_lose_every_disk();
  wait(3 * kRetention);
  serve({10, Fate::kRunning});
  a_.crash();
  a_.disk.contents.clear();
  restore(a_, backup_, {}, b_->wall());
  a_.start();
  wait(4 * kSecond);
  EXPECT_TRUE(a_->health().current);
  expect_everywhere(10, Finish::kNone);
}

struct TwoBackups : TwoHistories, testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(OntoEmptyDisk, TwoBackups, testing::Bool());

TEST_P(TwoBackups, ANewerBackupsCancelCutsNothingThatRanOnAfterAnOlderOne) {
  create(b_);
  drive(b_, 10);
  const DiskContents older = a_.disk.contents;
  cancel(b_);
  back_up_and_lose_every_disk();
  restart_all([&] { restore(a_, older); });
  ASSERT_EQ(open(b_), std::nullopt);
  wait();
  drive(b_, 70);
  restore_backup(GetParam());
  for (const auto& member : members_) {
    ASSERT_EQ(open(*member), std::nullopt);
    wait();
    EXPECT_EQ(saved(*member), 70);
  }
}

TEST_F(TwoHistories, AnErasureThatWasMadeWithASmallerMarginSparesNothing) {
  serve({40, Fate::kRunning});
  backup_ = a_.disk.contents;
  ASSERT_EQ(open(b_), std::nullopt);
  const Logged logged{
      .erasures = {{kId, 0, b_->view(kId).value().request.deadline_wall + kRetention + 9 * kSecond}}};
  restart_all([&] { restore(a_, backup_, logged); });
  for (const auto& member : members_) EXPECT_FALSE((*member)->holds(kId));
}

// A stream is deleted with its follow-ups. Its retry comes at once, has a short life, and gets a follow-up.
class RetryOfADeletedStream : public TwoHistories {
 protected:
  static constexpr StreamId kFollowUp{2, 2};

  RetryOfADeletedStream() {
    serve({40, Fate::kRunning});
    before_delete_ = a_.disk.contents;
    logged_ = delete_it();
    back_up_and_lose_every_disk();
    Request request = make_request(b_->wall(), kMaxTokens);
    request.deadline_wall = request.created_wall + kRetention;
    b_->create(kId, request, true);
    wait();
    drive(b_, 10);
    request.created_wall = b_->wall();
    request.sources = {kId};
    b_->create(kFollowUp, request, false);
    wait();
  }

  Logged delete_it() {
    const CapturedLog log;
    b_->erase(0, kId, [](EraseOutcome) {});
    wait();
    b_->erase_follow_ups(0, {kId}, [](EraseOutcome) {});
    wait();
    return log.read();
  }

  void expect_both(bool kept) {
    for (const auto& member : members_) {
      EXPECT_EQ((*member)->holds(kId), kept);
      EXPECT_EQ((*member)->holds(kFollowUp), kept);
      EXPECT_EQ((*member)->are_follow_ups_erased(0, kId), !kept);
    }
    if (kept) expect_everywhere(10, Finish::kNone);
  }

  DiskContents before_delete_;
  Logged logged_;
};

TEST_F(RetryOfADeletedStream, OutlastsTheErasureInABackupOrInTheLogs) {
  for (const bool onto_empty_disk : {false, true}) {
    restore_backup(onto_empty_disk);
    expect_both(true);
    restart_all([&] {
      if (onto_empty_disk) a_.disk.contents.clear();
      restore(a_, before_delete_, logged_);
    });
    expect_both(true);
  }
}

TEST_F(RetryOfADeletedStream, ComesBackFromItsOwnBackupDespiteTheOldLogs) {
  back_up_and_lose_every_disk();
  restart_all([&] { restore(a_, backup_, logged_); });
  expect_both(true);
}

TEST_F(RetryOfADeletedStream, LeavesAFollowUpThatNeedsNoCopyOfIt) {
  drive(b_, 10, kFollowUp);
  b_->erase(0, kId, [](EraseOutcome) {});
  wait();
  const std::array disks{a_.disk.contents, b_.disk.contents};
  // It is in the restored folder, at a peer, or only in the backup.
  for (size_t place = 0; place <= disks.size(); ++place) {
    restart_all([&] {
      clear_disks();
      if (place < disks.size()) members_[place]->disk.contents = disks[place];
      restore(a_, place < disks.size() ? backup_ : disks[0], logged_);
    });
    for (const auto& member : members_) {
      EXPECT_TRUE((*member)->holds(kFollowUp)) << place;
      EXPECT_FALSE((*member)->holds(kId)) << place;
    }
  }
}

TEST_F(RetryOfADeletedStream, KeepsItsFollowUpIfTheErasureHasNoDate) {
  for (Erasure& erasure : logged_.erasures) erasure.made_wall = kNever;
  restart_all([&] { restore(a_, before_delete_, logged_); });
  expect_both(true);
}

TEST_F(RetryOfADeletedStream, StaysGoneIfItWasDeletedToo) {
  backup_ = a_.disk.contents;
  std::ranges::copy(delete_it().erasures, std::back_inserter(logged_.erasures));
  for (const DiskContents& disk : {DiskContents(), backup_}) {
    restart_all([&] {
      clear_disks();
      a_.disk.contents = disk;
      restore(a_, backup_, logged_);
    });
    expect_both(false);
  }
}

TEST_F(TwoHistories, ARetryThatDoesNotOutlastAnErasureWithoutADateIsKept) {
  const Logged logged{.erasures = {{kId, 0, b_->wall() + 3600 * kSecond + 2 * kRetention}}};
  back_up_and_lose_every_disk();
  serve({10, Fate::kRunning});
  restart_all([&] { restore(a_, backup_, logged); });
  expect_everywhere(10, Finish::kNone);
}

TEST_F(TwoHistories, AnErasureWithoutADateStillCoversASurvivorsCopyOfWhatTheBackupHasCharged) {
  serve({40, Fate::kRunning});
  const DiskContents stale = c_.disk.contents;
  b_->erase(0, kId, [](EraseOutcome) {});
  wait();
  backup_ = a_.disk.contents;
  remove_dates_from_backup();
  restart_all([&] {
    clear_disks();
    c_.disk.contents = stale;
    restore(a_, backup_, {}, SimNetwork::kWallAtStart, /*with_streams=*/false);
  });
  for (const auto& member : members_) EXPECT_FALSE((*member)->holds(kId));
}

TEST_F(TwoHistories, AnErasureWithoutADateSparesARetryInTheBackupThatOutlastsIt) {
  const Logged logged{.erasures = {{kId, 0, b_->wall() + 3600 * kSecond}}};
  serve({10, Fate::kRunning});
  back_up_and_lose_every_disk();
  restart_all([&] { restore(a_, backup_, logged); });
  expect_everywhere(10, Finish::kNone);
}

TEST_F(TwoHistories, MembersThatWereAllRestoredDoNotWaitForEachOther) {
  serve({40, Fate::kCancelled});
  restart_all([&] {
    for (const auto& member : members_) restore(*member, std::exchange(member->disk.contents, {}));
  });
  expect_everywhere(40, Finish::kCancelled);
}

TEST_F(TwoHistories, ARetryThatOnlyThePeersHoldOutlastsAStartWithoutThem) {
  serve({40, Fate::kCancelled});
  back_up_and_lose_every_disk();
  serve({70, Fate::kRunning});
  restart_all([&] {
    a_.disk.contents.clear();
    restore(a_, backup_);
    a_.start();
    wait(5 * kSecond);
    a_.crash();
  });
  expect_everywhere(70, Finish::kNone);
}

// The parameter is what the backups hold.
class RetryThatOneMemberMissed : public TwoHistories, public testing::WithParamInterface<Fate> {
 protected:
  RetryThatOneMemberMissed() {
    serve({40, GetParam()});
    for (const auto& member : members_) backups_.push_back(member->disk.contents);
    back_up_and_lose_every_disk();
    serve({70, Fate::kRunning});
    for (const auto& member : members_) member->crash();
  }

  void restore_without_its_last_holder() {
    a_.disk.contents.clear();
    b_.disk.contents.clear();
    restore(a_, backup_);
    a_.start();
    b_.start();
    wait(10 * kSecond);
    EXPECT_THAT(a_->health().store_error, testing::HasSubstr("declare-lost"));
  }

  std::vector<DiskContents> backups_;
};

INSTANTIATE_TEST_SUITE_P(, RetryThatOneMemberMissed, testing::Values(Fate::kCancelled, Fate::kErased));

TEST_P(RetryThatOneMemberMissed, OutlastsARestoreOfAnyMembersWhicheverHoldIt) {
  const std::array with_retry{a_.disk.contents, b_.disk.contents, c_.disk.contents};
  for (const uint32_t holders : {0b100, 0b110}) {
    for (uint32_t restored = 1; restored <= 0b111; ++restored) {
      SCOPED_TRACE(testing::Message() << "holders " << holders << ", restored " << restored);
      restart_all([&] {
        for (size_t seat = 0; seat < members_.size(); ++seat) {
          members_[seat]->disk.contents = (holders >> seat & 1) != 0 ? with_retry[seat] : DiskContents();
          if ((restored >> seat & 1) != 0) restore(*members_[seat], backups_[seat]);
        }
      });
      expect_everywhere(70, Finish::kNone);
    }
  }
}

TEST_P(RetryThatOneMemberMissed, OutlastsALateStartOfItsLastHolder) {
  restore_without_its_last_holder();
  c_.start();
  wait(4 * kSecond);
  expect_everywhere(70, Finish::kNone);
}

TEST_P(RetryThatOneMemberMissed, IsGivenUpOnlyOnAnOperatorsWord) {
  restore_without_its_last_holder();
  EXPECT_FALSE(b_->declare_lost(c_.node));
  EXPECT_TRUE(b_->declare_lost(c_.node, /*accept_loss=*/true));
  wait(4 * kSecond);
  EXPECT_TRUE(a_->health().current);
  EXPECT_TRUE(b_->health().current);
}

}  // namespace
}  // namespace moehub
