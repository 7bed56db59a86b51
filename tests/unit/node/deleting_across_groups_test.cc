// Conversations wander through three groups while their first turns are deleted, orders are held up, and
// groups are cut off.

#include <deque>
#include <random>

#include "api/erasing/deletion.h"
#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

class DeletingAcrossGroups : public testing::Test, public Actor {
 protected:
  static constexpr GroupId kGroups = 3;

  struct Turn {
    std::vector<StreamId> sources;
    bool acknowledged = false;
    bool deleted_alone = false;
  };

  DeletingAcrossGroups() {
    GroupTable table;
    for (GroupId group = 0; group < kGroups; ++group)
      table.groups.push_back(
          {.group = group, .age = 0, .coordinators = {{node_of(group)}}, .store_format = kNewestFormat});
    for (; table.home < kGroups; ++table.home) {
      StreamOptions options{.members = {node_of(table.home)}};
      options.settings.hub_lanes = 1;
      options.settings.max_clock_skew = kSecond;
      groups_.emplace_back(network_, node_of(table.home), options)
          .service.set_workers(table, Coverage::kWhole);
    }
    lane_.add(*this);
    network_.run_for(5 * kSecond);
  }

  static NodeId node_of(GroupId group) { return group + 1; }

  void on_message(const Envelope& envelope) override {
    const auto take = [this](ReaderId reader, const ApiResult<EraseAnswer>& answer) {
      if (auto waiting = waiting_.extract(reader)) waiting.mapped()(answer);
    };
    envelope.handle<Opened>([&](const Opened& opened) { on_acknowledged(opened.id); });
    envelope.handle<EraseAnswer>([&](const EraseAnswer& answer) { take(answer.reader, answer); });
    envelope.handle<Refused>([&](const Refused& refused) {
      take(refused.reader, refuse(refused.why == Refusal::kNotFound ? 404 : 503, "", ""));
    });
  }
  Micros poll() override { return kNever; }

  Micros delay() {
    const std::array<Micros, 4> longest{10 * kMillisecond, 10 * kMillisecond, kSecond, 10 * kSecond};
    const Micros bound = longest[random_() % longest.size()];
    return static_cast<Micros>(random_() % bound);
  }

  StreamId submit(const std::vector<StreamId>& sources) {
    const StreamId id = StreamId{1, ++readers_}.in_group(random_() % kGroups);
    turns_[id] = {sources};
    Request request{{.prompt = {1}, .max_tokens = kLength}, kOwner};
    request.sources = sources;
    lane_.send(Address::of(node_of(id.group())), Submit{readers_, id, request});
    return id;
  }

  void on_acknowledged(const StreamId& id) {
    Turn& turn = turns_.at(id);
    turn.acknowledged = true;
    lane_.send(Address::of(node_of(id.group())), Detach{id.low, /*with_grace=*/false});
    std::vector<StreamId> sources = turn.sources;
    sources.insert(sources.begin(), id);
    if (sources.size() < 4 && random_() % 4 != 0)
      network_.after(delay(), [this, sources] { submit(sources); });
    turn.deleted_alone = !turn.sources.empty() && random_() % 2 == 0;
    if (turn.deleted_alone)
      network_.after(delay(), [this, id] { erase(id, FollowUps::kKeep, [](const auto&) {}); });
  }

  void erase(const StreamId& id, FollowUps follow_ups, DeleteDone done) {
    const auto send = [this](Erase order, TakeErasure take) {
      waiting_[order.reader = ++readers_] = std::move(take);
      network_.after(random_() % 8 == 0 ? delay() : 0, [this, order] {
        lane_.send(Address::of(node_of(order.id.group())), order);
        network_.after(kSecond / 10, [this, reader = order.reader] {
          auto waiting = waiting_.extract(reader);
          any_silent_ |= !waiting.empty();
          if (waiting) waiting.mapped()(refuse(503, "", ""));
        });
      });
    };
    delete_stream({id, kOwner, follow_ups, {0, 1, 2}}, send, std::move(done));
  }

  bool is_held(const StreamId& id) { return groups_[id.group()].service.replica().holds(id); }

  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(99, kFirstApiLane));
  std::deque<SimulatedCoordinator> groups_;
  std::mt19937 random_{1};
  ReaderId readers_ = 0;
  std::map<ReaderId, TakeErasure> waiting_;
  std::map<StreamId, Turn> turns_;
  bool any_silent_ = false;
};

TEST_F(DeletingAcrossGroups, LeavesNoCopyOrErasesNothing) {
  int refused = 0;
  int done_without_a_group = 0;
  for (int round = 0; round < 600; ++round) {
    SCOPED_TRACE(round);
    turns_.clear();
    any_silent_ = false;
    const StreamId first = submit({});
    ASSERT_TRUE(network_.run_until([&] { return turns_.at(first).acknowledged; }));
    const FollowUps follow_ups = round % 3 == 0 ? FollowUps::kErase : FollowUps::kRefuse;
    std::optional<std::vector<StreamId>> in_the_way;
    network_.after(delay(), [this] {
      network_.isolate(node_of(random_() % kGroups));
      network_.after(kSecond / 10 + delay(), [this] { network_.heal(); });
    });
    network_.run_for(delay());
    erase(first, follow_ups, [&](const auto& answer) {
      if (answer) in_the_way = *answer;
    });
    network_.run_for(60 * kSecond);

    const bool erased = in_the_way && in_the_way->empty();
    ASSERT_TRUE(!in_the_way || is_held(first) != erased);
    for (const auto& [id, turn] : turns_) {
      const bool must_stay =
          follow_ups == FollowUps::kRefuse && id != first && turn.acknowledged && !turn.deleted_alone;
      ASSERT_TRUE(is_held(id) ? !erased : !must_stay) << id.to_string();
    }
    refused += in_the_way && !erased;
    done_without_a_group += erased && any_silent_;
  }
  EXPECT_GT(refused, 30);
  EXPECT_GT(done_without_a_group, 30);
}

}  // namespace
}  // namespace moehub
