// What a host's page and the workers' memory make of a member's disk when it starts while a peer is away.

#include "support/memory_witness_disk.h"
#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Restarts : public GroupFixture {
 protected:
  static constexpr NodeId kWorker = 20;

  Restarts() {
    for (const auto& member : members_) {
      member->page = std::make_shared<HostPage>();
      restart(*member);
    }
    start_witness();
    wait();
  }

  void reboot(SimMember& member, const std::map<std::string, Bytes>& disk) {
    *member.page = {};
    restart(member, disk);
  }
  void reboot(SimMember& member) { reboot(member, member.disk.contents); }

  void start_witness(std::vector<NodeId> members = {1, 2, 3}) {
    network_.crash(kWorker);
    SimLane& lane = network_.lane(Address::of(kWorker));
    lane.add(witness_.emplace(0, std::move(members), witness_disk_, lane, lane));
  }

  // A and B save a cancel while C is down, and A goes down too. Returns B's disk from before the cancel.
  std::map<std::string, Bytes> save_a_cancel_on_two() {
    create(a_);
    wait();
    c_.crash();
    auto snapshot = b_.disk.contents;
    cancel(a_);
    a_.crash();
    return snapshot;
  }

  // As when B's folder has run on another host since the snapshot.
  void return_with_a_stale_page() {
    create(a_);
    wait();
    c_.crash();
    const HostPage stale = *b_.page;
    const auto snapshot = b_.disk.contents;
    drive(a_, 10);
    cancel(a_);
    a_.crash();
    b_.crash();
    *b_.page = stale;
    restart(b_, snapshot);
    c_.start();
  }

  void expect_the_cancel_to_wait_for_its_witness() {
    wait(5 * kSecond);
    EXPECT_FALSE(b_->health().current);
    EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
    a_.start();
    wait();
    ASSERT_EQ(open(c_), std::nullopt);
    EXPECT_EQ(ending(c_), Finish::kCancelled);
  }

  bool deny(SimMember& member) {
    bool saved = false;
    member->deny(0, kId, [&](EraseOutcome outcome) { saved = outcome.saved; });
    wait(4 * kSecond);
    return saved;
  }

  MemoryWitnessDisk witness_disk_;
  std::optional<CounterWitness> witness_;
};

TEST_F(Restarts, AtAnyMomentLeaveAMajorityThatEndsStreams) {
  create(a_);
  c_.crash();
  for (uint32_t round = 0; round < 90; ++round) {
    ASSERT_EQ(open(a_), std::nullopt) << round;
    a_->append(kId, saved(a_), true_token(kId, saved(a_)), Finish::kNone);
    // During a commit, and during the first commits of a start.
    do {
      wait(static_cast<Micros>(network_.random()() % (round % 2 == 0 ? 3000 : 9000)));
      restart(network_.random()() % 2 == 0 ? a_ : b_);
    } while (network_.random()() % 2 == 0);
    wait();
    ASSERT_TRUE(a_->health().current && b_->health().current) << round;
  }
  ASSERT_EQ(open(a_), std::nullopt);
  cancel(a_);
  EXPECT_EQ(ending(a_), Finish::kCancelled);
}

TEST_F(Restarts, JustAfterASyncAndAgainJustBeforeTheNextKeepTheProof) {
  create(a_);
  c_.crash();
  wait();
  const auto before = b_.disk.contents;
  a_->append(kId, 0, true_token(kId, 0), Finish::kNone);
  ASSERT_TRUE(network_.run_until([&] { return b_.disk.contents != before; }));
  ASSERT_NE(b_.page->reported, b_.page->writing);
  restart(b_);
  ASSERT_TRUE(network_.run_until([&, synced = b_.page->writing] { return b_.page->writing != synced; }));
  restart(b_);
  wait();
  EXPECT_TRUE(b_->health().current);
}

TEST_F(Restarts, JustAfterCatchingUpNeedNoAbsentPeer) {
  c_.crash();
  reboot(b_);
  start_witness();
  wait();
  c_.start();
  ASSERT_TRUE(network_.run_until([&] { return b_->health().current; }));
  wait(50 * kMillisecond);
  c_.crash();
  restart(b_);
  wait();
  EXPECT_TRUE(b_->health().current);
}

TEST_F(Restarts, ProveNothingOnceTheHostHasRebooted) {
  c_.crash();
  reboot(b_);
  for (int again = 0; again < 3; ++again) {
    wait(5 * kSecond);
    EXPECT_FALSE(b_->health().current);
    EXPECT_FALSE(b_->health().disk_suspect);
    restart(b_);
  }
  wait();
  ASSERT_TRUE(a_->declare_lost(c_.node, false));
  wait();
  EXPECT_TRUE(b_->health().current);
}

TEST_F(Restarts, DuringTheFirstCommitAfterARebootCastNoSuspicion) {
  c_.crash();
  for (Micros lived = 0; lived < 6000; lived += 100) {
    reboot(b_);
    wait(lived);
    restart(b_);
    wait();
    ASSERT_FALSE(b_->health().disk_suspect || b_->health().current) << lived;
  }
}

TEST_F(Restarts, ThePageShowsASnapshot) {
  network_.crash(kWorker);
  restart(b_, save_a_cancel_on_two());
  c_.start();
  expect_the_cancel_to_wait_for_its_witness();
}

TEST_F(Restarts, AWorkerShowsASnapshotThoughEverythingHasRebooted) {
  reboot(b_, save_a_cancel_on_two());
  reboot(c_);
  start_witness();
  expect_the_cancel_to_wait_for_its_witness();
}

TEST_F(Restarts, AStalePageEndsNothingWithoutAWorkerThatRanThroughout) {
  network_.crash(kWorker);
  return_with_a_stale_page();
  start_witness();
  wait(5 * kSecond);
  ASSERT_EQ(open(c_), std::nullopt);
  cancel(c_);
  EXPECT_EQ(ending(c_), Finish::kNone);
}

TEST_F(Restarts, AWorkerThatWasCutOffProvesNoStalePageWhileAnotherIsLate) {
  constexpr NodeId kLate = kWorker + 1;
  MemoryWitnessDisk late_disk;
  SimLane& lane = network_.lane(Address::of(kLate));
  CounterWitness late(0, {1, 2, 3}, late_disk, lane, lane);
  lane.add(late);
  network_.isolate(kWorker);
  return_with_a_stale_page();
  network_.heal();
  network_.isolate(kLate);
  wait();
  EXPECT_FALSE(b_->health().current);
  network_.heal();
  expect_the_cancel_to_wait_for_its_witness();
  network_.crash(kLate);
}

TEST_F(Restarts, AStalePageWaitsWhereRestartsAreDistrusted) {
  b_.options().distrusts_restarts = true;
  network_.isolate(kWorker);
  return_with_a_stale_page();
  network_.heal();
  expect_the_cancel_to_wait_for_its_witness();
}

// Every byte in reach is as after a power cut, when streams must go on.
TEST_F(Restarts, ASnapshotAndARebootThatNobodyRemembersAreServedButEndNothing) {
  network_.isolate(kWorker);
  reboot(b_, save_a_cancel_on_two());
  c_.start();
  wait();
  ASSERT_EQ(open(c_), std::nullopt);
  drive(c_, 10);
  EXPECT_EQ(saved(c_), 10);
  cancel(c_);
  EXPECT_EQ(ending(c_), Finish::kNone);
}

TEST_F(Restarts, ASnapshotAndARebootWaitWhereRestartsAreDistrusted) {
  network_.crash(kWorker);
  b_.options().distrusts_restarts = true;
  reboot(b_, save_a_cancel_on_two());
  c_.start();
  expect_the_cancel_to_wait_for_its_witness();
}

TEST_F(Restarts, AWorkersMemoryOfAnEarlierDiskCastsNoSuspicion) {
  create(a_);
  c_.crash();
  // Commits of which only the worker hears.
  network_.cut(a_.node, b_.node);
  for (int start = 0; start < 100; ++start) {
    restart(b_);
    wait(300 * kMillisecond);
  }
  network_.crash(kWorker);
  wipe(b_);
  network_.heal();
  c_.start();
  wait();
  ASSERT_TRUE(b_->health().current);
  c_.crash();
  restart(b_);
  start_witness();
  wait();
  EXPECT_FALSE(b_->health().disk_suspect);
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(Restarts, AWorkerShowsThatTheGroupWentOnWithoutThem) {
  create(a_);
  wait();
  for (const auto& member : members_) member->crash();
  const auto go_on_as = [&](std::vector<NodeId> members) {
    a_.options().members = members;
    restart(a_);
    start_witness(std::move(members));
    wait();
  };
  // A start with the wrong cluster file leaves nobody out.
  go_on_as({1});
  go_on_as({1, 2, 3});
  b_.start();
  wait();
  EXPECT_FALSE(a_->health().disk_suspect || b_->health().disk_suspect);
  EXPECT_EQ(open(b_), std::nullopt);
  b_.crash();

  go_on_as({1});
  ASSERT_TRUE(a_->declare_lost(a_.node, true));
  wait();
  ASSERT_EQ(open(a_), std::nullopt);
  cancel(a_);
  a_.crash();
  a_.options().members = {1, 2, 3};
  start_witness();
  b_.start();
  c_.start();
  expect_the_cancel_to_wait_for_its_witness();

  a_.crash();
  restart(b_);
  wait();
  EXPECT_TRUE(b_->health().current);
}

TEST_F(Restarts, AWorkersDamagedFileAccusesNobody) {
  c_.crash();
  create(a_);
  wait();
  const Bytes whole = witness_disk_.contents;
  for (size_t byte = 0; byte < whole.size(); ++byte) {
    witness_disk_.contents = whole;
    witness_disk_.contents[byte] ^= 0x10;
    start_witness();
    restart(b_);
    wait();
    ASSERT_FALSE(b_->health().disk_suspect) << byte;
  }
}

TEST_F(Restarts, A404KeepsOutNoLaterRequest) {
  c_.crash();
  restart(b_);
  wait();
  ASSERT_TRUE(deny(a_));
  a_->create(kId, make_request(a_->wall(), kMaxTokens), true, {}, {}, /*sent_wall=*/a_->wall());
  wait();
  EXPECT_TRUE(a_->view(kId));
}

TEST_F(Restarts, A404CoversARequestThatIsDatedAheadAndOnlyOnTheAbsentPeer) {
  network_.cut(a_.node, c_.node);
  for (const MessageKind kind : {RecordCopies::kKind, RecordChanges::kKind}) c_.muted.emplace(b_.node, kind);
  c_->create(kId, make_request(c_->wall() + 20 * kSecond, kMaxTokens), /*may_exist=*/true);
  // B's answer is all that C needs, and B gets no time for another commit.
  ASSERT_TRUE(network_.run_until([&] { return c_.replica().holds(kId); }));
  restart(b_);
  network_.isolate(c_.node);
  wait();
  ASSERT_FALSE(b_->holds(kId));
  ASSERT_TRUE(deny(a_));
  c_.muted.clear();
  network_.heal();
  wait(5 * kSecond);
  EXPECT_EQ(open(a_), OpenFailure::kNoSuchStream);
}

}  // namespace
}  // namespace moehub
