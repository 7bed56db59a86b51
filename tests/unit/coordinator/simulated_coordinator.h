#pragma once

#include <gtest/gtest.h>

#include <numeric>

#include "coordinator/serving/stream_service.h"
#include "support/memory_store.h"
#include "support/room_giver.h"
#include "support/sim_network.h"

namespace moehub {

constexpr StreamId kStream{1, 2};
constexpr OwnerId kOwner = 7;
constexpr uint32_t kLength = 1000;
constexpr Micros kTokenTime = 10 * kMillisecond;

// Token N is N.
class CountingHub final : public Actor {
 public:
  explicit CountingHub(SimLane& lane) : lane_(lane) { lane.add(*this); }

  void on_message(const Envelope& envelope) override {
    envelope.handle<StartStream>([&](const StartStream& start) {
      starts.push_back(start);
      const auto saved = static_cast<uint32_t>(start.tokens.size());
      running[start.id] = {saved, saved, start.driver};
    });
    envelope.handle<TokensSaved>([&](const TokensSaved& saved) {
      for (const auto& [id, count] : saved.streams) {
        if (running.contains(id)) running[id].saved = count;
      }
    });
    envelope.handle<StopStream>([&](const StopStream& stop) { running.erase(stop.id); });
  }

  Micros poll() override {
    if (lane_.now() < next_token_at_) return next_token_at_;
    TokensMade made;
    for (auto& [id, progress] : running) {
      if (stuck || progress.made >= progress.saved + kRunAhead) continue;
      const uint32_t index = progress.made++;
      made.tokens.push_back(
          {id, index, index, progress.made == kLength ? Finish::kLength : Finish::kNone, progress.driver});
    }
    lane_.send(Address::of(lane_.self().node()), made);
    std::erase_if(running, [](const auto& entry) { return entry.second.made == kLength; });
    return next_token_at_ = lane_.now() + kTokenTime;
  }

  struct Progress {
    uint32_t made = 0;
    uint32_t saved = 0;
    uint64_t driver = 0;
  };
  std::map<StreamId, Progress> running;
  std::vector<StartStream> starts;
  bool stuck = false;

 private:
  SimLane& lane_;
  Micros next_token_at_ = 0;
};

// One coordinator, whose surroundings the test sets.
class SimulatedCoordinator final : public Actor {
 public:
  SimulatedCoordinator(SimNetwork& network, NodeId id, const StreamOptions& options)
      : control(network.lane(Address::of(id))),
        api(network.lane(Address::of(id, kFirstApiLane))),
        store(disk, control, id),
        service(options, control, control, store, id),
        hub(network.lane(Address::of(id, kFirstHubLane))),
        room(network.lane(Address::of(id, kFirstHubLane))),
        mail(api) {
    control.add(*this);
    control.add(service);
  }

  void on_message(const Envelope& /*envelope*/) override {}
  Micros poll() override {
    service.set_condition(
        assess_condition(service.replica().health(), missing_coverage, draining, false, lag));
    return control.now() + 50 * kMillisecond;
  }

  template <typename Message>
  void ask(const Message& message) {
    api.send(control.self(), message);
  }
  void submit(ReaderId reader, StreamId id = kStream, bool background = false, bool idempotent = false) {
    ask(Submit{reader, id, {{.prompt = {1}, .max_tokens = kLength}, kOwner, 0, background}, idempotent});
  }
  std::vector<Token> tokens() {
    std::vector<Token> all;
    for (const Delivered& batch : mail.all<Delivered>()) {
      EXPECT_EQ(batch.first_index, all.size());
      all.insert(all.end(), batch.tokens.begin(), batch.tokens.end());
    }
    return all;
  }
  size_t unfinished_records() const {
    size_t count = 0;
    service.replica().for_each_unfinished([&](const RecordView&) { ++count; });
    return count;
  }
  std::vector<Refusal> refusals() {
    std::vector<Refusal> all;
    for (const Refused& refused : mail.all<Refused>()) all.push_back(refused.why);
    return all;
  }

  SimLane& control;
  SimLane& api;
  MemoryDisk disk;
  MemoryStore store;
  StreamService service;
  CountingHub hub;
  RoomGiver room;
  Mailbox mail;
  std::string missing_coverage;
  std::string lag;
  bool draining = false;
};

inline void expect_whole_answer_at(SimulatedCoordinator& member, SimNetwork& network) {
  ASSERT_TRUE(network.run_until([&] { return member.mail.count<Ended>() > 0; }, 60 * kSecond));
  std::vector<Token> expected(kLength);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(member.tokens(), expected);
  EXPECT_EQ(member.mail.all<Delivered>().back().finish, Finish::kLength);
  EXPECT_EQ(member.mail.all<Ended>().back().length, kLength);
}

}  // namespace moehub
