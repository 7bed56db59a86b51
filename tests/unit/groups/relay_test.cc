#include "groups/relay.h"

#include <ranges>

#include <gtest/gtest.h>

#include "many_groups.h"
#include "protocol/time_limits.h"

namespace moehub {
namespace {

constexpr ReaderId kReader = 5;
constexpr StreamId kAtHome{1, 2};
constexpr StreamId kAway = kAtHome.in_group(1);

// A relay on c0, with three groups whose control lanes the test plays.
class RelayTest : public testing::Test, public RelayListener {
 protected:
  struct Asked {
    NodeId node = 0;
    MessageKind kind = 0;
    ReaderId reader = 0;
    StreamId id;
    KeyQuery query;
  };

  class Control final : public Actor {
   public:
    Control(SimLane& lane, std::vector<Asked>& asked) : lane_(lane), asked_(asked) { lane.add(*this); }
    void on_message(const Envelope& envelope) override {
      const auto note = [&](const auto& one) {
        asked_.push_back({lane_.self().node(), envelope.kind, one.reader, one.id});
      };
      envelope.handle<Submit>(note);
      envelope.handle<Attach>(note);
      envelope.handle<Cancel>(note);
      envelope.handle<Detach>([&](const Detach& detach) { detached.push_back(detach.reader); });
      envelope.handle<FindKeyed>([&](const FindKeyed& find) {
        note(Attach{find.reader, find.query.id});
        asked_.back().query = find.query;
        // A withdrawal can be overtaken by what was sent to another node after it.
        if (find.query.withdraws && asked_.size() > 1 &&
            static_cast<int8_t>(asked_.end()[-2].reader - find.reader) > 0)
          std::swap(asked_.back(), asked_.end()[-2]);
      });
      envelope.handle<AreYouThere>([&](const AreYouThere& question) {
        lane_.send(envelope.from,
                   serves ? StillHere{.asked_at = question.asked_at, .serving = true} : StillHere{});
      });
    }
    Micros poll() override { return kNever; }

    std::vector<ReaderId> detached;
    bool serves = false;

   private:
    SimLane& lane_;
    std::vector<Asked>& asked_;
  };

  RelayTest() {
    for (uint32_t i = 0; i < 9; ++i)
      controls_.emplace_back(network_.lane(Address::of(coordinator(i))), asked_);
    lane_.add(relay_);
  }

  void on_moved(ReaderId /*reader*/, const StreamId& id) override { moved_to_ = id; }
  void on_opened(Opened /*opened*/, Micros /*as_of*/) override { ++openings_; }
  void on_delivered(const Delivered& delivered, Micros /*as_of*/) override {
    EXPECT_EQ(delivered.reader, kReader);
    EXPECT_EQ(delivered.first_index, tokens_.size());
    tokens_.insert(tokens_.end(), delivered.tokens.begin(), delivered.tokens.end());
  }
  void on_ended(const Ended& ended, Micros /*as_of*/) override { ending_ = ended.finish; }
  void on_refused(const Refused& refused) override { refusal_ = refused.why; }

  void settle() { network_.run_for(20 * kMillisecond); }
  void begin(StreamOrder request) {
    if (Submit* submit = std::get_if<Submit>(&request)) submit->key.key_hash = kAway.low;
    relay_.begin_round(trip_ = Trip(std::move(request), {.only_joins = only_joins_}));
    settle();
  }
  template <typename Message>
  void answer(const Asked& asked, Message message) {
    message.reader = asked.reader;
    network_.lane(Address::of(asked.node)).send(lane_.self(), message);
    settle();
  }
  template <typename Message>
  void answer(Message message) {
    answer(asked_.back(), std::move(message));
  }
  // Until the relay asks again or gives up.
  template <typename Message = KeyedFound>
  void answer_and_await(const Message& message) {
    const size_t asked = asked_.size();
    answer(message);
    network_.run_until([&] { return asked_.size() > asked || refusal_; });
  }
  // Group 1 has the slot of kAway.
  void share_keys(const std::vector<std::optional<KeysHeld>>& held,
                  std::vector<GroupId> holders = {0, 1, 2}) {
    GroupTable table = relay_.table();
    table.key_holders = std::move(holders);
    for (size_t group = 0; group < held.size(); ++group) table.groups[group].keys = held[group];
    network_.lane(Address::of(coordinator(0))).send(lane_.self(), table);
    settle();
  }
  void submit_keyed() { begin(Submit{.reader = kReader, .id = kAway, .idempotent = true, .key = {9}}); }
  void expect_asked(MessageKind kind, const StreamId& id) {
    EXPECT_EQ(asked_.back().kind, kind);
    EXPECT_EQ(asked_.back().id, id);
  }
  // The groups that have been sent a claim, and no withdrawal of it since.
  std::set<GroupId> groups_with_a_claim() const {
    std::set<std::pair<GroupId, uint64_t>> claims;
    for (const Asked& one : asked_) {
      if (one.kind != FindKeyed::kKind) continue;
      const std::pair claim(one.id.group(), one.query.claimant);
      claims.insert(claim);
      if (one.query.withdraws) claims.erase(claim);
    }
    const auto groups = std::views::keys(claims);
    return {groups.begin(), groups.end()};
  }
  void crash_group_one() {
    for (const uint32_t number : {3, 4, 5}) network_.crash(coordinator(number));
    network_.run_for(kSecond);
  }

  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(coordinator(0), kFirstApiLane));
  Relay relay_{{.stall_timeout = 30 * kSecond,
                .key_holders = {1},
                .groups = {serving_group(0), serving_group(1), serving_group(2)}},
               lane_,
               lane_,
               *this,
               1};
  Trip trip_;
  bool only_joins_ = false;
  std::vector<Asked> asked_;
  std::deque<Control> controls_;
  std::optional<StreamId> moved_to_;
  int openings_ = 0;
  std::vector<Token> tokens_;
  Finish ending_ = Finish::kNone;
  std::optional<Refusal> refusal_;
};

TEST_F(RelayTest, AKeyGoesToItsSlotAndAnythingElseStaysHome) {
  EXPECT_EQ(relay_.place(kAtHome, kAway.low, 0), kAway);
  EXPECT_EQ(relay_.place(kAway, std::nullopt, 0), kAtHome);
}

TEST_F(RelayTest, ARetryJoinsTheStreamThatAnotherEpochLeftInAnotherGroup) {
  constexpr StreamId kEarlier = StreamId{7, 7}.in_group(2);
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{KeyMark::kUnknownEpoch}});
  submit_keyed();
  expect_asked(FindKeyed::kKind, kAway);
  answer(KeyedFound{});
  expect_asked(FindKeyed::kKind, kAway.in_group(2));
  answer(KeyedFound{.id = kEarlier});
  expect_asked(Attach::kKind, kEarlier);
  EXPECT_EQ(moved_to_, kEarlier);
}

TEST_F(RelayTest, AKeyNeedsOnlyItsOwnGroupWhileTheOthersHoldThePresentEpoch) {
  share_keys({});
  const KeysHeld present{Chooser(relay_.table(), lane_.self(), 1).key_epoch(0), true};
  share_keys({present, present, KeysHeld{}});
  submit_keyed();
  answer(KeyedFound{});
  expect_asked(Submit::kKind, kAway);
}

TEST_F(RelayTest, AKeyIsSoughtEverywhereIfItsGroupHasJustBeenSearchedUnderAnotherEpoch) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  submit_keyed();
  answer(KeyedFound{.epochs_differ = true});
  expect_asked(FindKeyed::kKind, kAway.in_group(0));
  answer(KeyedFound{.epochs_differ = true});
  answer(KeyedFound{.id = kAway.in_group(2), .epochs_differ = true});
  expect_asked(Attach::kKind, kAway.in_group(2));
}

TEST_F(RelayTest, AKeyIsSoughtWhereItsGroupSaysThatOthersHavePutKeys) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  submit_keyed();
  answer(KeyedFound{.other_groups = {2, 7}});
  expect_asked(FindKeyed::kKind, kAway.in_group(2));
  answer(KeyedFound{.other_groups = {1}});
  expect_asked(Submit::kKind, kAway);
}

TEST_F(RelayTest, AKeyThatAnotherEpochHasClaimedIsNotSaved) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{KeyMark::kUnknownEpoch}});
  submit_keyed();
  const Micros began = network_.now();
  while (!refusal_ && network_.now() < began + 31 * kSecond) {
    answer(KeyedFound{.has_rival = true});
    answer_and_await(KeyedFound{});
  }
  EXPECT_GT(network_.now() - began, 29 * kSecond);
  EXPECT_EQ(refusal_, Refusal::kUnavailable);
  EXPECT_EQ(std::ranges::count(asked_, Submit::kKind, &Asked::kind), 0);
}

TEST_F(RelayTest, AFlexRequestWaitsNoLongerForARivalThanOthersDo) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  Submit submit{.reader = kReader, .id = kAway, .idempotent = true, .key = {9}};
  submit.request.precedence.flex = true;
  begin(submit);
  const Micros began = network_.now();
  while (!refusal_ && network_.now() < began + 31 * kSecond) answer_and_await({.has_rival = true});
  EXPECT_EQ(refusal_, Refusal::kUnavailable);
}

TEST_F(RelayTest, ADrainingCoordinatorLeavesNoClaimOnAKeyThatItCannotSave) {
  GroupTable table = relay_.table();
  table.draining = true;
  network_.lane(Address::of(coordinator(0))).send(lane_.self(), table);
  settle();
  share_keys({std::nullopt, KeysHeld{}, KeysHeld{}});
  submit_keyed();
  expect_asked(FindKeyed::kKind, kAway);
  answer(KeyedFound{});
  answer(Refused{});
  EXPECT_EQ(refusal_, Refusal::kUnavailable);
  EXPECT_TRUE(groups_with_a_claim().empty());
}

TEST_F(RelayTest, TheLaterOfTwoAttemptsWaitsAndJoins) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  submit_keyed();
  answer_and_await(KeyedFound{.has_rival = true});
  answer(KeyedFound{.id = StreamId{7, 7}.in_group(1)});
  expect_asked(Attach::kKind, StreamId{7, 7}.in_group(1));
  EXPECT_EQ(refusal_, std::nullopt);
}

TEST_F(RelayTest, ARetryIsSavedItselfIfTheAttemptThatItFoundIsDenied) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  submit_keyed();
  answer(KeyedFound{.id = kAtHome});
  expect_asked(Attach::kKind, kAtHome);
  answer_and_await(Refused{.why = Refusal::kNotFound, .was_never_saved = true});
  expect_asked(FindKeyed::kKind, kAway);
  answer(KeyedFound{});
  expect_asked(Submit::kKind, kAway);
  EXPECT_EQ(moved_to_, kAway);
  EXPECT_EQ(refusal_, std::nullopt);
}

TEST_F(RelayTest, ARetryThatKeepsFindingADeniedAttemptMayBeSentAgain) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  submit_keyed();
  while (!refusal_ && network_.now() < 60 * kSecond) {
    answer(KeyedFound{.id = kAtHome});
    answer_and_await(Refused{.why = Refusal::kNotFound, .was_never_saved = true});
  }
  EXPECT_EQ(refusal_, Refusal::kUnavailable);
}

TEST_F(RelayTest, ItWithdrawsItsClaimMeanwhileAndClaimsAgainIfItsRivalSavesNothing) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  submit_keyed();
  const uint64_t first = asked_.back().query.claimant;
  for (const bool has_rival : {true, true, false}) {
    answer_and_await(KeyedFound{.has_rival = has_rival});
    expect_asked(FindKeyed::kKind, kAway);
    EXPECT_EQ(asked_.back().query.withdraws, has_rival);
    EXPECT_EQ(asked_.back().query.claimant == first, has_rival);
  }
  answer(KeyedFound{});
  expect_asked(Submit::kKind, kAway);
}

TEST_F(RelayTest, ARequestIsNotDatedPastItsClaimAndSearchesAgainIfThatMakesItLate) {
  std::optional<Micros> date;
  network_.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<Submit>([&](const Submit& submit) { date = submit.sent_wall; });
  };
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}}, {0});
  const Micros began = lane_.wall();
  begin(Submit{.reader = kReader, .id = kAtHome, .idempotent = true, .key = {9}});
  network_.run_for(5 * kSearchLife);
  answer(KeyedFound{});
  EXPECT_EQ(date, began + kSearchLife);
  answer(TooLate{.wall = lane_.wall()});
  expect_asked(FindKeyed::kKind, kAtHome);
  answer(KeyedFound{});
  EXPECT_GT(date, began + 5 * kSearchLife);
}

TEST_F(RelayTest, AGatewayThatHasWaitedForAKeysGroupSearchesAgain) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  GroupTable table = relay_.table();
  table.gateway = true;
  lane_.send(lane_.self(), table);
  submit_keyed();
  answer(KeyedFound{});
  for (int coordinators = 3; coordinators > 0; --coordinators) answer(Refused{});
  network_.run_for(kSecond / 4);
  expect_asked(FindKeyed::kKind, kAway);
}

TEST_F(RelayTest, AKeyThatWasPlacedBeforeAnEditAsksTheNewHoldersAndKeepsAnotherEpoch) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}}, {2});
  submit_keyed();
  EXPECT_NE(asked_.back().query.epoch, key_epoch_of({2}, 0));
  answer(KeyedFound{});
  expect_asked(FindKeyed::kKind, kAway.in_group(2));
}

TEST_F(RelayTest, AKeyThatAnotherEpochHasClaimedJoinsThatOnesStream) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{KeyMark::kUnknownEpoch}});
  submit_keyed();
  answer(KeyedFound{.has_rival = true});
  answer(KeyedFound{.id = kAway.in_group(2)});
  expect_asked(Attach::kKind, kAway.in_group(2));
}

TEST_F(RelayTest, ARequestThatOnlyJoinsIsNeverSaved) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  only_joins_ = true;
  submit_keyed();
  answer(KeyedFound{});
  EXPECT_EQ(refusal_, Refusal::kNotFound);
  EXPECT_EQ(std::ranges::count(asked_, Submit::kKind, &Asked::kind), 0);
}

TEST_F(RelayTest, ARequestThatOnlyJoinsWaitsForAnAttemptThatIsAboutToBeSaved) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  only_joins_ = true;
  submit_keyed();
  answer_and_await({.has_rival = true});
  answer(KeyedFound{.id = kAtHome});
  expect_asked(Attach::kKind, kAtHome);
}

TEST_F(RelayTest, ABodyJoinsTheStreamThatItJoinedBeforeUnlessAnyGroupHasItsOwn) {
  constexpr StreamId kJoined = StreamId{7, 7}.in_group(1);
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{KeyMark::kUnknownEpoch}});
  for (const std::optional<StreamId> own : {std::optional(kAway.in_group(2)), {}}) {
    submit_keyed();
    answer(KeyedFound{.joined = kJoined});
    answer(KeyedFound{.id = own});
    expect_asked(Attach::kKind, own.value_or(kJoined));
    relay_.detach(trip_);
  }
}

TEST_F(RelayTest, ABodyWithdrawsItsClaimsBeforeItJoinsAnothersStreamWithItsIdInAnotherGroup) {
  constexpr StreamId kJoined = kAway.in_group(2);
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{KeyMark::kUnknownEpoch}});
  submit_keyed();
  answer(KeyedFound{});
  answer(KeyedFound{.joined = kJoined});
  EXPECT_TRUE(groups_with_a_claim().empty());
  expect_asked(Attach::kKind, kJoined);
}

TEST_F(RelayTest, ARequestThatLeavesDuringItsSearchWithdrawsItsClaim) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  submit_keyed();
  expect_asked(FindKeyed::kKind, kAway);
  relay_.detach(trip_);
  settle();
  EXPECT_TRUE(asked_.back().query.withdraws);
}

TEST_F(RelayTest, WhateverItIsToldARequestKeepsAClaimOnlyIfItMayBeSaved) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{KeyMark::kUnknownEpoch}});
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    SCOPED_TRACE(trial);
    asked_.clear();
    refusal_.reset();
    submit_keyed();
    bool may_be_saved = false;
    for (size_t answered = 0; !refusal_ && answered < asked_.size() && random() % 8 != 0;) {
      answered = asked_.size();
      const uint32_t draw = random() % 8;
      const bool is_search = asked_.back().kind == FindKeyed::kKind;
      may_be_saved |= !is_search && draw == 1;
      if (draw == 0) {
        answer_and_await(Refused{});
      } else if (is_search) {
        answer_and_await(KeyedFound{.has_rival = draw == 1, .is_taken = draw == 2});
      } else if (draw < 5) {
        answer_and_await(Refused{.why = draw == 1 ? Refusal::kOutcomeUnknown : Refusal::kOverloaded});
      } else {
        answer_and_await(TooLate{.wall = lane_.wall()});
      }
    }
    if (!refusal_) {
      may_be_saved |= asked_.back().kind == Submit::kKind;
      relay_.detach(trip_);
      settle();
    }
    EXPECT_EQ(groups_with_a_claim(), may_be_saved ? std::set<GroupId>({1, 2}) : std::set<GroupId>());
  }
}

TEST_F(RelayTest, AnotherRequestsStreamRefusesAKeyUnlessAnyGroupHasItsOwn) {
  constexpr StreamId kOwn = StreamId{7, 7}.in_group(2);
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{KeyMark::kUnknownEpoch}});
  submit_keyed();
  answer(KeyedFound{.is_taken = true});
  answer(KeyedFound{.id = kOwn});
  expect_asked(Attach::kKind, kOwn);
  relay_.detach(trip_);
  settle();
  submit_keyed();
  answer(KeyedFound{.has_rival = true, .is_taken = true});
  answer(KeyedFound{});
  EXPECT_EQ(refusal_, Refusal::kKeyReused);
}

TEST_F(RelayTest, AnAttemptThatIsFoundBesideAnotherOfItsKeyIsOnlyRead) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  for (const bool is_taken : {false, true}) {
    submit_keyed();
    answer(KeyedFound{.id = kAway, .has_rival = !is_taken, .is_taken = is_taken});
    expect_asked(Attach::kKind, kAway);
    answer(Refused{.why = Refusal::kNotFound, .was_never_saved = true});
    EXPECT_EQ(moved_to_, std::nullopt);
    relay_.detach(trip_);
  }
}

TEST_F(RelayTest, AKeyIsNoLongerSoughtInAGroupThatHasBeenRemoved) {
  share_keys({KeysHeld{}, KeysHeld{}, std::nullopt});
  for (const uint32_t number : {6, 7, 8}) network_.crash(coordinator(number));
  submit_keyed();
  GroupTable edited = relay_.table();
  edited.groups.pop_back();
  lane_.send(lane_.self(), edited);
  network_.run_for(kMillisecond);
  answer(KeyedFound{});
  answer(KeyedFound{});
  expect_asked(Submit::kKind, kAway);
}

TEST_F(RelayTest, AGatewayWaitsForAnAbsentGroupOnlyUntilItIsToldThatThatHasNoKeys) {
  for (const uint32_t number : {6, 7, 8}) network_.crash(coordinator(number));
  GroupTable table = relay_.table();
  table.gateway = true;
  lane_.send(lane_.self(), table);
  settle();
  share_keys({KeysHeld{}, KeysHeld{}, std::nullopt}, {1});
  submit_keyed();
  answer(KeyedFound{});
  network_.run_for(kSecond);
  expect_asked(FindKeyed::kKind, kAway);
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}}, {1});
  const size_t asked = asked_.size();
  network_.run_until([&] { return asked_.size() > asked || refusal_; });
  answer(KeyedFound{});
  expect_asked(Submit::kKind, kAway);
  EXPECT_EQ(refusal_, std::nullopt);
}

TEST_F(RelayTest, NoKeyIsSavedAndNoIdIsUnknownWhileTheListOfGroupsIsOld) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{}});
  GroupTable table = relay_.table();
  table.whole_at = lane_.now();
  lane_.send(lane_.self(), table);
  network_.run_for(2 * kCensusLease);
  submit_keyed();
  answer(KeyedFound{});
  EXPECT_EQ(std::ranges::count(asked_, Submit::kKind, &Asked::kind), 0);
  relay_.detach(trip_);
  relay_.begin_round(trip_ = Trip(Attach{kReader, kAway.in_group(9)}));
  network_.run_for(5 * kSecond);
  EXPECT_EQ(refusal_, Refusal::kUnavailable);
  EXPECT_EQ(std::ranges::count(asked_, Attach::kKind, &Asked::kind), 0);
}

TEST_F(RelayTest, AKeyIsNotSavedWhileAGroupThatMayHoldItIsAway) {
  share_keys({KeysHeld{}, KeysHeld{}, std::nullopt});
  for (const uint32_t number : {6, 7, 8}) network_.crash(coordinator(number));
  submit_keyed();
  answer(KeyedFound{});
  network_.run_for(5 * kSecond);
  EXPECT_EQ(refusal_, Refusal::kUnavailable);
  EXPECT_EQ(std::ranges::count(asked_, Submit::kKind, &Asked::kind), 0);
}

TEST_F(RelayTest, ANodeThatIsCutOffSoonSendsAMovedReaderAway) {
  begin(Attach{kReader, kAway});
  answer(Opened{});
  lane_.send(lane_.self(), Health{.cut_off = true});
  relay_.on_link_down(Address::of(asked_.back().node));
  settle();
  network_.run_for(kHoldTime / 2);
  EXPECT_EQ(refusal_, std::nullopt);
  network_.run_for(kHoldTime * 2 / 3);
  EXPECT_EQ(refusal_, Refusal::kUnavailable);
}

TEST_F(RelayTest, AMovedReaderGoesOnOnlyInTheStreamThatItBegan) {
  const Request first{.created_wall = 100 * kSecond, .deadline_wall = 200 * kSecond};
  begin(Attach{kReader, kAway});
  answer(Opened{.request = first});
  answer(Delivered{.tokens = {1}});
  const auto move_to = [&](const Request& shown, std::vector<Token> tokens) {
    relay_.on_link_down(Address::of(asked_.back().node));
    settle();
    answer(Opened{.request = shown});
    answer(Delivered{.tokens = std::move(tokens)});
  };
  move_to(first, {1, 2});
  EXPECT_EQ(refusal_, std::nullopt);
  move_to({.created_wall = 300 * kSecond, .deadline_wall = 400 * kSecond}, {7, 8, 9});
  EXPECT_EQ(refusal_, Refusal::kNotFound);
  EXPECT_EQ(tokens_, (std::vector<Token>{1, 2}));
}

TEST_F(RelayTest, ARequestThatIsNotYetSentCanBeInterrupted) {
  for (const RequestStage stage : {RequestStage::kInLine, RequestStage::kHeld}) {
    trip_ = Trip(Submit{.reader = kReader, .id = kAway});
    if (stage == RequestStage::kHeld) relay_.begin_round(trip_);
    ASSERT_EQ(trip_.stage(), stage);
    relay_.interrupt(trip_);
    settle();
    EXPECT_EQ(trip_.stage(), RequestStage::kInterrupted);
    EXPECT_TRUE(asked_.empty());
  }
}

// Each notice is of an old link, and comes after the reader has been sent to that coordinator's new one.
TEST_F(RelayTest, LinksThatBreakTogetherLeaveNoReaderBehindAndEndNoAnswer) {
  begin(Attach{kReader, kAway});
  answer(Opened{});
  for (int notice = 0; notice < 3; ++notice) {
    relay_.on_link_down(Address::of(asked_.back().node));
    settle();
  }
  network_.run_for(kSecond);
  EXPECT_EQ(refusal_, std::nullopt);
  ASSERT_EQ(asked_.size(), 4);
  std::vector<ReaderId> detached;
  for (const Control& control : controls_) std::ranges::copy(control.detached, std::back_inserter(detached));
  std::ranges::sort(detached);
  EXPECT_EQ(detached, (std::vector{asked_[0].reader, asked_[1].reader, asked_[2].reader}));
}

TEST_F(RelayTest, NewStreamsAvoidAGroupThatThisLaneCannotReach) {
  GroupTable table = relay_.table();
  table.groups = {serving_group(0, 1000), serving_group(1), serving_group(2, 500)};
  network_.lane(Address::of(coordinator(0))).send(lane_.self(), table);
  settle();
  ASSERT_EQ(relay_.place(kAtHome, std::nullopt, 0).group(), 1);
  crash_group_one();
  begin(Attach{kReader, kAway});
  network_.run_for(kSecond);
  EXPECT_EQ(relay_.place(kAtHome, std::nullopt, 0).group(), 2);
}

TEST_F(RelayTest, ANewStreamIsNotLeftInDoubtOnALinkThatHasLongBeenSilent) {
  for (const uint32_t number : {3, 4, 5}) network_.pause(coordinator(number));
  begin(Submit{kReader, kAway});
  network_.run_for(10 * kSecond);
  EXPECT_EQ(refusal_, std::nullopt);
  EXPECT_NE(moved_to_.value_or(kAway), kAway);

  // The doubt lasts while nothing is asked of that group.
  GroupTable table = relay_.table();
  table.groups = {serving_group(0, 1000), serving_group(1), serving_group(2, 500)};
  network_.lane(Address::of(coordinator(0))).send(lane_.self(), table);
  network_.run_for(60 * kSecond);
  EXPECT_EQ(relay_.place(kAtHome, std::nullopt, 0).group(), 2);
}

TEST_F(RelayTest, AGroupWhoseKeysAreUnknownIsSearchedAfterThoseThatAreUp) {
  GroupTable table = relay_.table();
  const uint32_t epoch = Chooser(table, lane_.self(), 1).key_epoch(0);
  table.groups[0].age = kNever;
  table.groups[2].keys = KeysHeld{KeyMark::kUnknownEpoch, true};
  EXPECT_EQ(Chooser(table, lane_.self(), 1).groups_to_search(kAway, epoch), (std::vector<GroupId>{1, 2, 0}));
}

TEST_F(RelayTest, AKeyThatMayHaveAnUnmarkedStreamIsRefusedUnlessItsStreamIsFound) {
  share_keys({KeysHeld{}, KeysHeld{}, KeysHeld{KeyMark::kUnknownEpoch}});
  submit_keyed();
  answer(KeyedFound{.may_be_unmarked = true});
  answer(KeyedFound{});
  EXPECT_EQ(std::exchange(refusal_, std::nullopt), Refusal::kWrongModel);

  submit_keyed();
  answer(KeyedFound{.may_be_unmarked = true});
  answer(KeyedFound{.id = kAway.in_group(2)});
  expect_asked(Attach::kKind, kAway.in_group(2));
  EXPECT_EQ(refusal_, std::nullopt);
}

TEST_F(RelayTest, AReaderOutlivesItsCoordinatorAndSeesEachTokenOnce) {
  begin(Submit{kReader, kAway});
  answer(Opened{});
  answer(Delivered{.tokens = {7, 8, 9}});
  network_.crash(asked_.back().node);
  settle();
  ASSERT_EQ(asked_.size(), 2);
  EXPECT_EQ(asked_[1].kind, Attach::kKind);
  answer(Opened{});
  answer(Delivered{.tokens = {7, 8}});
  answer(Delivered{.first_index = 2, .tokens = {9, 10}});
  answer(Ended{.finish = Finish::kLength, .length = 4});
  EXPECT_EQ(openings_, 1);
  EXPECT_EQ(tokens_, (std::vector<Token>{7, 8, 9, 10}));
  EXPECT_EQ(ending_, Finish::kLength);
}

TEST_F(RelayTest, AQuietCoordinatorIsKeptAndAFrozenOneIsLeft) {
  begin(Attach{kReader, kAway});
  network_.run_for(20 * kSecond);
  ASSERT_EQ(asked_.size(), 1);
  network_.pause(asked_[0].node);
  network_.run_for(2 * kSecond);
  ASSERT_EQ(asked_.size(), 2);
  network_.resume(asked_[0].node);
  answer(asked_[0], Refused{.why = Refusal::kStalled});
  EXPECT_EQ(refusal_, std::nullopt);
}

TEST_F(RelayTest, ItsOwnPauseIsNobodysSilence) {
  begin(Attach{kReader, kAway});
  network_.pause(coordinator(0));
  network_.run_for(10 * kSecond);
  network_.resume(coordinator(0));
  network_.run_for(5 * kSecond);
  EXPECT_EQ(asked_.size(), 1);
}

TEST_F(RelayTest, AFrozenGroupGivesAnErrorAndNotSilence) {
  for (const uint32_t number : {3, 4, 5}) network_.pause(coordinator(number));
  begin(Attach{kReader, kAway});
  network_.run_for(6 * kSecond);
  EXPECT_EQ(refusal_, Refusal::kUnavailable);
}

TEST_F(RelayTest, AChangeOfCoordinatorDoesNotPutOffTheStallError) {
  begin(Attach{kReader, kAway});
  answer(Opened{});
  network_.run_for(20 * kSecond);
  network_.crash(asked_.back().node);
  network_.run_for(9 * kSecond);
  answer(Opened{});
  EXPECT_EQ(refusal_, std::nullopt);
  network_.run_for(1300 * kMillisecond);
  EXPECT_EQ(refusal_, Refusal::kStalled);
}

TEST_F(RelayTest, ARefusedNewStreamMovesTwiceAtMost) {
  begin(Submit{kReader, kAtHome});
  for (int i = 0; i < 3; ++i) answer(Refused{.why = Refusal::kOverloaded});
  ASSERT_EQ(asked_.size(), 3);
  EXPECT_EQ(asked_[1].id.group() + asked_[2].id.group(), 3);
  EXPECT_EQ(moved_to_, asked_[2].id);
  EXPECT_EQ(refusal_, Refusal::kOverloaded);
}

TEST_F(RelayTest, ARequestThatIsSentAgainTellsHowLongItHasQueued) {
  std::vector<int64_t> seconds;
  network_.on_send = [&](Address /*to*/, const Envelope& envelope) {
    envelope.handle<Submit>([&](const Submit& submit) { seconds.push_back(submit.queued_for / kSecond); });
  };
  begin(Submit{kReader, kAtHome});
  network_.run_for(4 * kSecond);
  answer(TooLate{.wall = lane_.wall()});
  network_.run_for(6 * kSecond);
  answer(Refused{.why = Refusal::kOverloaded});
  EXPECT_EQ(seconds, (std::vector<int64_t>{0, 4, 10}));
}

TEST_F(RelayTest, ANewStreamLeavesADeadGroup) {
  crash_group_one();
  for (const bool background : {false, true}) {
    moved_to_.reset();
    begin(Submit{kReader, kAway, {.background = background}});
    EXPECT_EQ(moved_to_, kAtHome);
    EXPECT_EQ(refusal_, std::nullopt);
    relay_.detach(trip_);
  }
}

TEST_F(RelayTest, ANewStreamThatAGatewayHoldsMovesWhenAnotherGroupGetsRoom) {
  GroupTable table = relay_.table();
  table.gateway = table.groups[0].full = table.groups[2].full = true;
  network_.lane(Address::of(coordinator(0))).send(lane_.self(), table);
  crash_group_one();
  begin(Submit{kReader, kAway});
  network_.run_for(2 * kSecond);
  table.groups[2].full = false;
  network_.lane(Address::of(coordinator(0))).send(lane_.self(), table);
  network_.run_for(2 * kSecond);
  EXPECT_EQ(moved_to_, kAway.in_group(2));
  EXPECT_EQ(refusal_, std::nullopt);
}

TEST_F(RelayTest, ARequestThatHasHadItsWaitLeavesNoSlowCoordinatorForADeadOne) {
  GroupTable table = relay_.table();
  table.gateway = true;
  lane_.send(lane_.self(), table);
  for (Control& control : controls_) control.serves = true;
  begin(Submit{kReader, kAway});
  const NodeId first = asked_.back().node;
  const auto hold_up = [&](NodeId node) {
    network_.pause(node);
    network_.run_for(400 * kMillisecond);
    network_.resume(node);
  };
  hold_up(first);
  const auto is_elsewhere = [&](const Asked& one) { return one.node != first; };
  ASSERT_EQ(std::ranges::count_if(asked_, is_elsewhere), 1);
  const Asked second = *std::ranges::find_if(asked_, is_elsewhere);
  for (const uint32_t number : {3, 4, 5}) {
    if (coordinator(number) != first && coordinator(number) != second.node)
      network_.crash(coordinator(number));
  }
  network_.run_for(kHoldTime);
  hold_up(second.node);
  answer(second, Opened{});
  EXPECT_EQ(refusal_, std::nullopt);
  EXPECT_EQ(openings_, 1);
}

TEST_F(RelayTest, ARequestGoesBackOnceToASlowCoordinatorIfTheOthersFailAfterItsWait) {
  GroupTable table = relay_.table();
  table.gateway = true;
  lane_.send(lane_.self(), table);
  for (Control& control : controls_) control.serves = true;
  begin(Submit{kReader, kAway});
  const NodeId first = asked_.back().node;
  network_.pause(first);
  network_.run_for(400 * kMillisecond);
  network_.resume(first);
  network_.run_for(kHoldTime);
  for (const uint32_t number : {3, 4, 5}) {
    if (coordinator(number) != first) network_.crash(coordinator(number));
  }
  network_.run_for(kSecond);
  ASSERT_EQ(refusal_, std::nullopt);
  EXPECT_EQ(asked_.back().node, first);
  answer(Refused{});
  network_.run_for(kSecond);
  EXPECT_NE(refusal_, std::nullopt);
}

TEST_F(RelayTest, ATripThatIsSentAgainWhileItWaitsGoesToOneCoordinatorOnly) {
  GroupTable table = relay_.table();
  table.gateway = true;
  network_.lane(Address::of(coordinator(0))).send(lane_.self(), table);
  begin(Attach{kReader, kAway});
  for (int refusals = 0; refusals < 3; ++refusals) answer(Refused{});
  ASSERT_EQ(asked_.size(), 3);
  relay_.detach(trip_);
  relay_.begin_round(trip_);
  network_.run_for(kSecond);
  EXPECT_EQ(asked_.size(), 4);
}

TEST_F(RelayTest, ALateAnswerToOneRoundDoesNotEndTheNext) {
  begin(Attach{kReader, kAtHome});
  relay_.detach(trip_);
  relay_.begin_round(trip_);
  answer(asked_.front(), Refused{.why = Refusal::kStalled});
  EXPECT_EQ(refusal_, std::nullopt);
}

TEST_F(RelayTest, ANewStreamStaysInAGroupThatMayHaveSavedIt) {
  begin(Submit{kReader, kAtHome});
  answer(Refused{.why = Refusal::kOutcomeUnknown});
  EXPECT_EQ(std::exchange(refusal_, std::nullopt), Refusal::kOutcomeUnknown);
  begin(Submit{kReader, kAway});
  crash_group_one();
  EXPECT_EQ(refusal_, Refusal::kOutcomeUnknown);
  EXPECT_EQ(moved_to_, std::nullopt);
}

TEST_F(RelayTest, ARequestThatCameTooLateIsSentAgainOnlyWhileItsReaderWaits) {
  begin(Submit{kReader, kAway});
  answer(TooLate{.wall = lane_.wall()});
  ASSERT_EQ(asked_.size(), 2);
  EXPECT_EQ(asked_[1].node, asked_[0].node);
  relay_.detach(trip_);
  answer(TooLate{.wall = lane_.wall()});
  EXPECT_EQ(asked_.size(), 2);
}

TEST_F(RelayTest, ARequestWithoutAKeyGoesRoundNoLongerThanOneWithAKey) {
  for (Control& control : controls_) control.serves = true;
  const Micros began = network_.now();
  begin(Submit{kReader, kAway});
  while (!refusal_ && !moved_to_) {
    network_.run_for(kLongestHoldUp - kSecond);
    answer(TooLate{.wall = lane_.wall()});
  }
  EXPECT_LT(network_.now() - began, 4 * kLongestHoldUp);
}

TEST_F(RelayTest, ARequestIsDatedOnlyByItsCoordinatorsTime) {
  const Micros true_wall = lane_.wall();
  network_.set_wall_skew(coordinator(0), 10 * kSecond);
  std::vector<Micros> dates;
  network_.on_send = [&](Address /*to*/, const Envelope& envelope) {
    envelope.handle<Submit>([&](const Submit& submit) { dates.push_back(submit.sent_wall.value()); });
  };
  begin(Submit{kReader, kAway, {}, true});
  answer(TooLate{.wall = true_wall});
  EXPECT_EQ(dates, (std::vector<Micros>{0, true_wall}));
}

TEST_F(RelayTest, WhatMayHaveBeenSavedInADeadGroupHasAnUnknownOutcome) {
  begin(Submit{kReader, kAway, {.background = true}});
  crash_group_one();
  EXPECT_EQ(refusal_, Refusal::kOutcomeUnknown);
  const std::vector<StreamOrder> requests{Submit{kReader, kAway, {}, true}, Cancel{kReader, kAway}};
  for (const auto& request : requests) {
    refusal_.reset();
    begin(request);
    network_.run_for(kSecond);
    EXPECT_EQ(refusal_, Refusal::kOutcomeUnknown);
  }
  EXPECT_EQ(moved_to_, std::nullopt);
}

TEST_F(RelayTest, ARefusalAfterALostAttemptDoesNotClaimThatNothingWasSaved) {
  begin(Submit{kReader, kAway, {}, true});
  network_.crash(asked_.back().node);
  settle();
  answer(Refused{.why = Refusal::kOverloaded});
  EXPECT_EQ(refusal_, Refusal::kOutcomeUnknown);
}

TEST_F(RelayTest, ACancelGoesOnPastADrainingCoordinator) {
  begin(Cancel{kReader, kAway});
  answer(Refused{.why = Refusal::kUnavailable});
  EXPECT_EQ(asked_.at(1).kind, Cancel::kKind);
  answer(Ended{.finish = Finish::kCancelled});
  EXPECT_EQ(ending_, Finish::kCancelled);
}

}  // namespace
}  // namespace moehub
