// A key's limits on simulated time: coordinators that count, and API lanes that ask.

#include <gtest/gtest.h>

#include "api/keys/counter.h"
#include "api/keys/limits.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

using Slots = std::vector<KeyLimits::Slot>;

struct MemoryBook final : DebtBook {
  explicit MemoryBook(const SimNetwork& timer) : network(timer) {}

  bool is_ready() const override { return knows_time; }
  void save(const std::map<OwnerId, Micros>& debts) override {
    EXPECT_TRUE(knows_time);
    for (const auto& [owner, debt] : debts) walls[owner] = network.now() + debt;
  }
  Micros debt_of(OwnerId owner) const override {
    EXPECT_TRUE(knows_time);
    return is_readable && walls.contains(owner) ? std::max<Micros>(walls.at(owner) - network.now(), 0) : 0;
  }

  const SimNetwork& network;
  bool knows_time = true;
  bool is_readable = false;  // so that the other tests show what the messages alone keep
  std::map<OwnerId, Micros> walls;
};

// Holds back all that a lane sends until link() is called.
class DiallingTransport final : public Transport {
 public:
  explicit DiallingTransport(Transport& wire) : wire_(wire) {}

  void link() {
    is_linked_ = true;
    for (const auto& [to, kind, body] : held_) wire_.send_bytes(to, kind, body);
  }
  Address self() const override { return wire_.self(); }
  void send_bytes(Address to, MessageKind kind, ByteView body) override {
    if (is_linked_) return wire_.send_bytes(to, kind, body);
    held_.emplace_back(to, kind, Bytes(body.begin(), body.end()));
  }
  std::optional<Micros> round_trip(Address peer) const override { return wire_.round_trip(peer); }

 private:
  Transport& wire_;
  bool is_linked_ = false;
  std::vector<std::tuple<Address, MessageKind, Bytes>> held_;
};

class KeyLimitsTest : public testing::TestWithParam<int> {
 protected:
  static constexpr NodeId kCoordinators = 4;
  static constexpr NodeId kFirstAsker = 11;
  static constexpr size_t kAskers = 3;

  explicit KeyLimitsTest(NodeId coordinators = kCoordinators,
                         const std::vector<NodeId>& askers = {kFirstAsker, kFirstAsker + 1, kFirstAsker + 2})
      : callers_(askers.size()) {
    GroupTable table{.groups = {{}}};
    for (NodeId node = 1; node <= coordinators; ++node) {
      table.groups[0].coordinators.push_back({node});
      start_counter(node);
    }
    for (const NodeId node : askers) {
      SimLane& lane = network_.lane(Address::of(node, kFirstApiLane));
      lane.add(askers_.emplace_back(table, lane, lane));
    }
    network_.set_delay({kMillisecond, 4 * kMillisecond});
    network_.run_for(2 * kSecond);
  }

  void start_counter(NodeId node) {
    SimLane& lane = network_.lane(Address::of(node));
    lane.add(counters_[node].emplace(lane, lane, &book_));
  }
  void limit(const KeyHolder& terms) {
    // Each seed has another owner, and so another coordinator decides.
    for (auto& caller : callers_) caller = std::make_shared<Caller>(terms, GetParam());
  }
  void begin_take(size_t asker, std::vector<StreamId> streams, uint32_t prompts, KeyLimits::Then then) {
    askers_[asker].take(callers_[asker], "", std::move(streams), prompts, std::move(then));
  }
  ApiResult<Slots> take(size_t asker, std::vector<StreamId> streams, uint32_t prompts = 0) {
    std::optional<ApiResult<Slots>> answer;
    begin_take(asker, std::move(streams), prompts,
               [&](ApiResult<Slots> given) { answer = std::move(given); });
    network_.run_until([&] { return answer.has_value(); });
    return answer.value();
  }
  StreamId new_stream() { return {0, ++last_stream_}; }
  size_t draw(size_t below) { return network_.random()() % below; }
  void race_for_five_slots(Slots& held) {
    for (size_t ended = draw(held.size() + 1); ended > 0; --ended)
      held.erase(held.begin() + draw(held.size()));
    int awaited = 9;
    for (int i = 0; i < 9; ++i) {
      begin_take(draw(askers_.size()), {new_stream()}, 0, [&](const ApiResult<Slots>& slots) {
        --awaited;
        if (slots) return held.push_back(slots->at(0));
        EXPECT_EQ(slots.error().code, "too_many_streams");
      });
    }
    ASSERT_TRUE(network_.run_until([&] { return awaited == 0; }));
    EXPECT_EQ(held.size(), 5);
    network_.run_for(20 * kMillisecond);
  }
  // A far lane is granted a request, its counter dies, and a near lane asks the next. Returns how many win.
  int race_with_a_grant_on_its_way(uint32_t prompts) {
    network_.run_for(kMostDebt);
    for (NodeId node = 1; node <= kCoordinators; ++node)
      network_.set_delay(kFirstAsker, node, {200 * kMillisecond, 0});
    NodeId granter = 0;
    network_.on_send = [&](Address, const Envelope& envelope) {
      if (envelope.kind == UseCounted::kKind) granter = envelope.from.node();
    };
    std::vector<Slots> won;
    const auto keep = [&](const ApiResult<Slots>& slots) {
      if (slots) won.push_back(*slots);
    };
    begin_take(0, {new_stream()}, prompts, keep);
    network_.run_until([&] { return granter != 0; });
    network_.on_send = nullptr;
    network_.run_for(20 * kMillisecond);
    network_.crash(granter);
    begin_take(1, {new_stream()}, prompts, keep);
    network_.run_for(5 * kSecond);
    return static_cast<int>(won.size());
  }
  // One coordinator at a time dies, freezes or is cut off, and is back a while before the next.
  void inflict_a_fault(const std::function<void()>& meanwhile) {
    const NodeId node = 1 + draw(kCoordinators);
    const size_t kind = draw(3);
    kind == 0 ? network_.crash(node) : kind == 1 ? network_.pause(node) : network_.isolate(node);
    meanwhile();
    kind == 0 ? start_counter(node) : kind == 1 ? network_.resume(node) : network_.heal();
    network_.run_for(3 * kUseRenewal);
    meanwhile();
  }

  SimNetwork network_{static_cast<uint64_t>(GetParam())};
  MemoryBook book_{network_};
  std::map<NodeId, std::optional<UseCounter>> counters_;
  std::deque<DiallingTransport> dialling_;
  std::deque<KeyLimits> askers_;
  std::vector<std::shared_ptr<Caller>> callers_;
  uint64_t last_stream_ = 0;
};

TEST_P(KeyLimitsTest, RequestsThatRaceGetExactlyTheFreeSlotsWhicheverCoordinatorFails) {
  limit({.max_streams = 5});
  Slots held;
  for (int round = 0; round < 8; ++round) inflict_a_fault([&] { race_for_five_slots(held); });
}

TEST_P(KeyLimitsTest, RequestsThatWaitedWhileEveryCoordinatorWasDownGetOnlyTheFreeSlots) {
  limit({.max_streams = 2});
  for (NodeId node = 1; node <= kCoordinators; ++node) {
    network_.crash(node);
    network_.after(kSecond + draw(500) * kMillisecond, [this, node] { start_counter(node); });
  }
  Slots held;
  for (size_t i = 0; i < 2 * kAskers; ++i) {
    network_.run_for(draw(150) * kMillisecond);
    begin_take(i % kAskers, {new_stream()}, 0, [&](const ApiResult<Slots>& slots) {
      if (slots) held.push_back(slots->at(0));
    });
  }
  network_.run_for(5 * kSecond);
  EXPECT_EQ(held.size(), 2);
}

TEST_P(KeyLimitsTest, AGrantWhoseReportIsLateOutlivesItsCounter) {
  limit({.max_streams = 1});
  int too_many = 0;
  for (NodeId node = 1; node <= kCoordinators; ++node) {
    network_.run_for(5 * kSecond);
    const Slots held = take(0, {new_stream()}).value();
    network_.isolate(kFirstAsker);
    network_.crash(node);
    too_many += take(1, {new_stream()}).has_value();
    network_.heal();
    start_counter(node);
  }
  EXPECT_EQ(too_many, 0);
}

TEST_P(KeyLimitsTest, ASlotThatIsOnItsWayWhenItsCounterDiesIsNotGivenTwice) {
  limit({.max_streams = 1});
  EXPECT_EQ(race_with_a_grant_on_its_way(0), 1);
}

TEST_P(KeyLimitsTest, NorIsAPrompt) {
  limit({.requests_per_minute = 1});
  EXPECT_EQ(race_with_a_grant_on_its_way(1), 1);
}

TEST_P(KeyLimitsTest, ThePromptOfAGrantThatIsTakenBackDoesNotCount) {
  limit({.max_streams = 1, .requests_per_minute = 2});
  EXPECT_EQ(race_with_a_grant_on_its_way(1), 1);
  EXPECT_TRUE(take(2, {}, 1));
  EXPECT_FALSE(take(2, {}, 1));
}

TEST_P(KeyLimitsTest, TheRateIsSharedAndOutlivesEachCoordinator) {
  limit({.requests_per_minute = 6});
  const Micros began = network_.now();
  int granted = 0;
  for (int round = 0; round < 8; ++round) {
    inflict_a_fault([&] {
      for (size_t asker = 0; asker < kAskers; ++asker) granted += take(asker, {}, 1).has_value();
      EXPECT_LE(granted, 6 + (network_.now() - began) / (10 * kSecond));
    });
  }
  EXPECT_GE(granted, 6);
  network_.run_for(60 * kSecond);
  EXPECT_TRUE(take(0, {}, 6));
  EXPECT_EQ(take(1, {}, 2).error().retry_after_s, 20);
  askers_[0].give_back(callers_[0], "", 2);
  network_.run_for(20 * kMillisecond);
  EXPECT_TRUE(take(1, {}, 2));
}

TEST_P(KeyLimitsTest, PromptsAreNotForgottenWhenTheirNodeAndTheirCounterBothDie) {
  limit({.requests_per_minute = 2});
  if (draw(2) == 0) {
    EXPECT_TRUE(take(1, {}, 1));
    EXPECT_TRUE(take(0, {}, 1));
  } else {
    EXPECT_TRUE(take(0, {}, 2));
  }
  network_.run_for(20 * kMillisecond);
  network_.crash(kFirstAsker);
  for (NodeId node = 1; node <= kCoordinators; ++node) {
    network_.crash(node);
    network_.run_for(100 * kMillisecond);
    start_counter(node);
    network_.run_for(3 * kSecond);
    EXPECT_FALSE(take(1, {}, 1));
    network_.run_for(kSecond);
  }
}

TEST_P(KeyLimitsTest, PromptsAreNotForgottenWhenTheirNodeAndEveryCounterDie) {
  limit({.requests_per_minute = 3});
  book_.is_readable = true;
  EXPECT_TRUE(take(0, {}, 3));
  network_.run_for(2 * kSecond);
  askers_[0].give_back(callers_[0], "", 1);
  network_.run_for(2 * kSecond);
  network_.crash(kFirstAsker);
  for (NodeId node = 1; node <= kCoordinators; ++node) network_.crash(node);
  network_.run_for(kSecond);
  for (NodeId node = 1; node <= kCoordinators; ++node) start_counter(node);
  network_.run_for(draw(3000) * kMillisecond);
  EXPECT_TRUE(take(1, {}, 1));
  EXPECT_FALSE(take(1, {}, 1));
}

TEST_P(KeyLimitsTest, ASavedDebtCountsOnceTheTimeIsKnown) {
  limit({.requests_per_minute = 3});
  book_.is_readable = true;
  EXPECT_TRUE(take(0, {}, 3));
  network_.run_for(2 * kSecond);
  network_.crash(kFirstAsker);
  for (NodeId node = 1; node <= kCoordinators; ++node) network_.crash(node);
  network_.run_for(kSecond);
  book_.knows_time = false;
  for (NodeId node = 1; node <= kCoordinators; ++node) start_counter(node);
  EXPECT_TRUE(take(1, {}, 1));
  network_.run_for(2 * kSecond);
  book_.knows_time = true;
  network_.run_for(draw(2000) * kMillisecond);
  EXPECT_FALSE(take(1, {}, 1));
}

TEST_P(KeyLimitsTest, ACounterThatWakesNeitherAddsToADebtNorForgivesIt) {
  limit({.requests_per_minute = 60});
  network_.run_for(kMostDebt);
  EXPECT_TRUE(take(0, {}, 1 + draw(20)));
  const NodeId frozen = 1 + draw(kCoordinators);
  network_.pause(frozen);
  for (int prompt = 0; prompt < 60; ++prompt) {
    EXPECT_TRUE(take(0, {}, 1));
    network_.run_for(1500 * kMillisecond);
  }
  EXPECT_TRUE(take(0, {}, 10));
  network_.resume(frozen);
  network_.run_for(draw(4000) * kMillisecond);
  EXPECT_TRUE(take(draw(kAskers), {}, 49));
  EXPECT_FALSE(take(draw(kAskers), {}, 10));
}

TEST_P(KeyLimitsTest, PromptsThatAreWithdrawnAtAnyMomentDoNotCount) {
  limit({.requests_per_minute = 4});
  network_.run_for(kMostDebt);
  uint32_t granted = 0;
  for (int request = 0; request < 3; ++request) {
    const uint64_t want = askers_[0].take(callers_[0], "", {}, 1, [&](const auto&) { ++granted; });
    network_.run_for(draw(10 * kMillisecond));
    askers_[0].withdraw(callers_[0]->owner(), want);
    network_.run_for(kSecond);
  }
  EXPECT_TRUE(take(1, {}, 4 - granted));
  EXPECT_FALSE(take(1, {}, 1));
}

// Neither side can tell that the other lives, so only refusing both would keep the limit.
TEST_P(KeyLimitsTest, EachSideOfASplitServesUpToTheLimit) {
  limit({.requests_per_minute = 1});
  for (const NodeId one : {NodeId{1}, NodeId{2}, kFirstAsker}) {
    for (const NodeId other : {NodeId{3}, NodeId{4}, kFirstAsker + 1}) {
      network_.cut_one_way(one, other);
      network_.cut_one_way(other, one);
    }
  }
  ASSERT_TRUE(take(0, {}, 1) || take(0, {}, 1));
  EXPECT_TRUE(take(1, {}, 1) || take(1, {}, 1));
  for (const size_t asker : {0, 1}) EXPECT_EQ(take(asker, {}, 1).error().status, 429);
}

// As on a starved host, whose lane looks just like a dead one.
TEST_P(KeyLimitsTest, TheSlotOfALaneThatIsHeardTooLateIsGivenAwayAndThenCountsAgain) {
  limit({.max_streams = 1});
  const Slots first = take(0, {new_stream()}).value();
  network_.pause(kFirstAsker);
  network_.run_for(3 * kSecond);
  Slots second = take(1, {new_stream()}).value();
  network_.resume(kFirstAsker);
  second.clear();
  network_.run_for(kSecond);
  EXPECT_EQ(take(2, {new_stream()}).error().code, "too_many_streams");
}

TEST_P(KeyLimitsTest, ACounterWhoseAnswersComeJustTooLateRefusesNobody) {
  limit({.max_streams = 8});
  for (NodeId slow = 1; slow <= kCoordinators; ++slow) {
    const auto delay_by = [&](Micros delay) {
      for (NodeId other = 1; other <= kFirstAsker; ++other) {
        if (other != slow) network_.set_delay(slow, other, {delay, 4 * kMillisecond});
      }
    };
    delay_by(static_cast<Micros>(980 + draw(60)) * kMillisecond);
    for (int request = 0; request < 8; ++request) {
      EXPECT_TRUE(take(0, {new_stream()}));
      network_.run_for(draw(2000) * kMillisecond);
    }
    delay_by(kMillisecond);
    network_.run_for(5 * kSecond);
  }
}

TEST_P(KeyLimitsTest, ACounterThatServesIsNotPassedOverWhileItsLinkIsMade) {
  limit({.max_streams = 1});
  for (const bool serving : {true, false}) {
    GroupTable table{.groups = {{.age = 0}}};
    for (NodeId node = 1; node <= kCoordinators; ++node)
      table.groups[0].coordinators.push_back({node, serving});
    SimLane& lane = network_.lane(Address::of(kFirstAsker + kAskers + serving, kFirstApiLane));
    DiallingTransport& transport = dialling_.emplace_back(lane);
    lane.add(askers_.emplace_back(table, lane, transport));
    std::set<NodeId> asked;
    network_.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<KeyUse>([&](const KeyUse& use) {
        if (use.want && !use.want->is_granted) asked.insert(use.itinerary.to.node());
      });
    };
    std::optional<bool> is_granted;
    askers_.back().take(callers_[0], "", {new_stream()}, 0,
                        [&](const ApiResult<Slots>& slots) { is_granted = slots.has_value(); });
    network_.run_for(static_cast<Micros>(1100 + draw(1700)) * kMillisecond);
    transport.link();
    ASSERT_TRUE(network_.run_until([&] { return is_granted.has_value(); }));
    network_.on_send = nullptr;
    EXPECT_EQ(asked.size() == 1, serving);
    EXPECT_TRUE(*is_granted || !serving);
    network_.run_for(5 * kSecond);
  }
}

TEST_P(KeyLimitsTest, AStreamCountsOnceWhereverItIsReadAndAListIsGrantedWholeOrNotAtAll) {
  limit({.max_streams = 2});
  const StreamId first = new_stream();
  const Slots here = take(0, {first}).value();
  const Slots there = take(1, {first.in_group(3)}).value();
  EXPECT_FALSE(take(2, {new_stream(), new_stream()}));
  const Slots second = take(2, {new_stream()}).value();
  EXPECT_FALSE(take(2, {new_stream()}));
  callers_[2]->note_ended(first);
  EXPECT_TRUE(take(2, {new_stream()}));
}

TEST_P(KeyLimitsTest, TheSlotsOfANodeThatDiesOrFreezesLapse) {
  limit({.max_streams = 1});
  const Slots lost = take(0, {new_stream()}).value();
  network_.crash(kFirstAsker);
  network_.run_for(20 * kMillisecond);
  const Slots frozen = take(1, {new_stream()}).value();
  network_.run_for(10 * kSecond);
  network_.pause(kFirstAsker + 1);
  EXPECT_FALSE(take(2, {new_stream()}));
  network_.run_for(2 * kSecond);
  EXPECT_TRUE(take(2, {new_stream()}));
}

TEST_P(KeyLimitsTest, OnlyALimitedKeyCostsAMessageOrNeedsACoordinator) {
  for (NodeId node = 1; node <= kCoordinators; ++node) network_.pause(node);
  int sent = 0;
  network_.on_send = [&](Address, const Envelope&) { ++sent; };
  limit({});
  EXPECT_EQ(take(0, {new_stream()}, 1).value(), Slots(1));
  EXPECT_EQ(sent, 0);
  limit({.max_streams = 1});
  EXPECT_EQ(take(0, {new_stream()}, 1).error().status, 503);
}

TEST_P(KeyLimitsTest, ADeadCounterCostsLittleWaitAndAFrozenOneASecond) {
  limit({.max_streams = 1});
  for (NodeId node = 1; node <= kCoordinators; ++node) {
    for (const bool dies : {true, false}) {
      EXPECT_TRUE(take(0, {new_stream()}));
      dies ? network_.crash(node) : network_.pause(node);
      const Micros began = network_.now();
      EXPECT_TRUE(take(0, {new_stream()}));
      EXPECT_LE(network_.now() - began, (dies ? 0 : kSecond) + 100 * kMillisecond);
      dies ? start_counter(node) : network_.resume(node);
      network_.run_for(5 * kSecond);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeyLimitsTest, testing::Range(1, 41));

// Three coordinators with an API lane each, and two gateways. The seed chooses the links, and covers all
// pairs.
class KeyLimitsWithCutLinksTest : public KeyLimitsTest {
 protected:
  using Link = std::pair<NodeId, NodeId>;
  static constexpr std::array<Link, 9> kLinks{
      {{1, 2}, {1, 3}, {2, 3}, {11, 1}, {11, 2}, {11, 3}, {12, 1}, {12, 2}, {12, 3}}};

  KeyLimitsWithCutLinksTest() : KeyLimitsTest(3, {1, 2, 3, 11, 12}) {}

  void cut_links(const std::function<void()>& meanwhile) {
    const size_t first = GetParam() % kLinks.size();
    size_t second = GetParam() / kLinks.size() % kLinks.size();
    if (first < 3 && second < 3) second = first;  // two would split the coordinators
    for (const size_t link : {first, second}) {
      const auto [one, other] = kLinks[link];
      const size_t ways = draw(3);
      if (ways != 0) network_.cut_one_way(one, other);
      if (ways != 1) network_.cut_one_way(other, one);
      if (draw(2) == 0) network_.reset_links(one, other);
    }
    for (int i = 0; i < 4; ++i) {
      meanwhile();
      network_.run_for(draw(3000) * kMillisecond);
    }
    network_.heal();
    meanwhile();
  }
};

TEST_P(KeyLimitsWithCutLinksTest, RequestsThatRaceGetExactlyTheFreeSlots) {
  limit({.max_streams = 5});
  Slots held;
  for (int round = 0; round < 3; ++round) cut_links([&] { race_for_five_slots(held); });
}

TEST_P(KeyLimitsWithCutLinksTest, TheRateIsShared) {
  limit({.requests_per_minute = 6});
  const Micros began = network_.now();
  int granted = 0;
  for (int round = 0; round < 3; ++round) {
    cut_links([&] {
      for (size_t asker = 0; asker < askers_.size(); ++asker) granted += take(asker, {}, 1).has_value();
      EXPECT_LE(granted, 6 + (network_.now() - began) / (10 * kSecond));
    });
  }
  EXPECT_GE(granted, 6);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeyLimitsWithCutLinksTest, testing::Range(0, 3 * 9 * 9));

class KeyLimitsWithASlowNodeTest : public KeyLimitsWithCutLinksTest {};

// Its lane takes the sound counters for silent, so they pass every want of the keys that call it.
TEST_P(KeyLimitsWithASlowNodeTest, NoOtherNodeRefusesItsKeys) {
  for (const NodeId other : {2, 3, 11, 12}) {
    network_.set_delay(1, other, {900 * kMillisecond, 20 * kMillisecond});
    network_.set_delay(other, 1, {900 * kMillisecond, 20 * kMillisecond});
  }
  int refused = 0;
  for (int request = 0; request < 600; ++request) {
    const size_t asker = draw(askers_.size());
    callers_[asker] = std::make_shared<Caller>(KeyHolder{.max_streams = 1000}, 1 + draw(25));
    begin_take(asker, {new_stream()}, 0,
               [&, asker](const ApiResult<Slots>& slots) { refused += asker != 0 && !slots; });
    network_.run_for(draw(140) * kMillisecond);
  }
  network_.run_for(10 * kSecond);
  EXPECT_EQ(refused, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeyLimitsWithASlowNodeTest, testing::Range(0, 8));

}  // namespace
}  // namespace moehub
