// A snapshot from a stop that takes its host's page along, beside a peer that is away.

#include <deque>

#include "support/memory_witness_disk.h"
#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Registrations : public GroupFixture {
 protected:
  struct Worker {
    NodeId node = 0;
    MemoryWitnessDisk disk;
    std::optional<CounterWitness> witness;
  };

  Registrations() {
    for (const auto& member : members_) {
      member->page = std::make_shared<HostPage>();
      restart(*member);
    }
    for (const NodeId node : {20, 21, 22}) start(workers_.emplace_back(node));
    wait();
  }

  void start(Worker& worker) {
    network_.crash(worker.node);
    SimLane& lane = network_.lane(Address::of(worker.node));
    lane.add(worker.witness.emplace(0, std::vector<NodeId>{1, 2, 3}, worker.disk, lane, lane));
  }
  bool one_in(uint64_t count) { return network_.random()() % count == 0; }
  Micros up_to(Micros most) { return static_cast<Micros>(network_.random()() % most); }
  void cut_off_some_workers() {
    network_.heal();
    for (const Worker& worker : workers_) {
      if (one_in(2)) network_.isolate(worker.node);
    }
  }
  bool saves(const StreamId& id) {
    a_->create(id, make_request(a_->wall(), kMaxTokens), false);
    return network_.run_until([&] { return a_.replica().view(id).has_value(); }, 2 * kSecond);
  }

  std::deque<Worker> workers_;
};

TEST_F(Registrations, NoSnapshotFromAStopIsProvedOnceItsFolderHasServed) {
  int served = 0;
  for (uint64_t round = 1; round <= 200; ++round) {
    b_.crash();
    c_.crash();
    const HostPage page = *b_.page;
    const auto snapshot = b_.disk.contents;
    cut_off_some_workers();
    if (one_in(4)) *b_.page = {};
    b_.start();
    // Otherwise it may go on to commit so much that any worker which hears of it would notice.
    wait(up_to(kSecond / 2));
    if (one_in(2)) cut_off_some_workers();
    wait(one_in(3) ? kWitnessLease : kSecond);
    const bool has_served = saves({round, 1});
    served += has_served;
    a_.crash();
    b_.crash();
    for (Worker& worker : workers_) {
      if (one_in(6)) start(worker);
    }
    *b_.page = page;
    b_.disk.contents = snapshot;
    c_.start();
    // Each of these starts raises its counter, and meets only some of the workers.
    for (int starts = static_cast<int>(up_to(6)); starts >= 0; --starts) {
      starts > 0 ? cut_off_some_workers() : network_.heal();
      restart(b_);
      wait(starts > 0 ? up_to(2 * kSecond) : 3 * kSecond);
      ASSERT_FALSE(has_served && b_->health().current) << round;
    }
    a_.start();
    wait(3 * kSecond);
    ASSERT_TRUE(b_->health().current) << round;
  }
  EXPECT_GT(served, 100);
}

TEST_F(Registrations, RestartsThatMeetOnlySomeWitnessesKeepTheProof) {
  c_.crash();
  for (int round = 0; round < 100; ++round) {
    while (!one_in(3)) {
      restart(b_);
      cut_off_some_workers();
      wait(up_to(one_in(2) ? kSecond / 2 : 20 * kMillisecond));
    }
    network_.heal();
    b_.crash();
    wait(up_to(kWitnessLease / 2));
    b_.start();
    wait(3 * kSecond);
    ASSERT_TRUE(b_->health().current) << round;
  }
}

TEST_F(Registrations, AWorkerThatWasLostEarlierIsNotAwaited) {
  c_.crash();
  network_.crash(workers_[0].node);
  wait();
  restart(b_);
  wait();
  EXPECT_TRUE(b_->health().current);
}

TEST_F(Registrations, NeedNoWorkerWhileEveryPeerRuns) {
  for (const auto& member : members_) member->crash();
  for (const Worker& worker : workers_) network_.crash(worker.node);
  for (const auto& member : members_) member->start();
  wait(kSecond / 2);
  for (const auto& member : members_) EXPECT_TRUE((*member)->health().current);
}

TEST_F(Registrations, NorOnceTheWorkersHaveBeenLost) {
  c_.crash();
  for (const Worker& worker : workers_) network_.crash(worker.node);
  wait();
  restart(b_);
  wait();
  EXPECT_TRUE(saves(kId));
}

TEST_F(Registrations, AStartThatNobodyCanNoteWaitsUntilNoWorkerWouldVouchForASnapshot) {
  c_.crash();
  b_.crash();
  for (const Worker& worker : workers_) network_.isolate(worker.node);
  wait(kSecond);
  b_.start();
  ASSERT_TRUE(network_.run_until([&] { return a_->health().has_majority; }, kWitnessLease + kSecond));
  for (const Worker& worker : workers_) EXPECT_FALSE(worker.witness->has_heard_current(b_.node));
  wait();
  EXPECT_TRUE(saves(kId));
}

}  // namespace
}  // namespace moehub
