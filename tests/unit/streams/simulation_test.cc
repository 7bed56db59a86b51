// Random faults against a group of replicas, from one seed. MOEHUB_SEEDS sets how many seeds run, and
// MOEHUB_FIRST_SEED where they start.

#include <cstdlib>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "streams/recovery.h"
#include "unit/streams/sim_group.h"

namespace moehub {
namespace {

constexpr Micros kFaultTime = 8 * kSecond;

class Simulation {
 public:
  explicit Simulation(uint64_t seed) : network_(seed) {
    const NodeId size = std::array{1, 3, 3, 3, 3, 5}[pick(6)];
    members_ = make_members(network_, size, {.open_timeout = kSecond, .log_slots = uint32_t(2 + pick(30))});
    snapshots_.resize(size);
    stale_.resize(size);
    driving_.resize(size);
    paused_.resize(size);
    // Either loss of a disk can hide a cancel while a peer is away, and the saved tokens must then win.
    may_hide_cancel_ = pick(4) == 0;
    keyed_ = may_hide_cancel_ || pick(2) == 0;
    wipes_ = may_hide_cancel_ || !keyed_;
    fault_gap_ = std::array{20, 100, 400}[pick(3)] * kMillisecond;
    for (size_t index = 0; index < size; ++index) {
      SimMember& member = *members_[index];
      member.disk.max_latency = std::array{1, 5, 40}[pick(3)] * kMillisecond;
      member.on_view = [this](const RecordView& view) { check_view(view); };
      member.on_failure = [this](const StreamId& id, OpenFailure why) { check_failure(id, why); };
      member.start();
    }
  }

  // Returns the first violation, or nothing.
  std::string run() {
    repeat(fault_gap_, [this] { inflict_fault(); });
    repeat(15 * kMillisecond, [this] { act_as_client(); });
    repeat(10 * kMillisecond, [this] { drive(); });
    network_.run_for(kFaultTime);
    healed_ = true;
    heal();
    demand_progress();
    return violation_;
  }

  uint64_t trace_hash() const { return network_.trace_hash(); }

 private:
  struct Stream {
    uint32_t max_tokens = 0;
    bool keyed = false;
    Micros acknowledged_at = kNever;
    size_t delivered = 0;
    Finish ending = Finish::kNone;
    bool end_called = false;
  };

  uint64_t pick(uint64_t limit) { return network_.random()() % limit; }

  void expect(bool holds, const StreamId& id, const char* what) {
    if (!holds && violation_.empty())
      violation_ = fmt::format("stream {} at {} us: {}", id.low, network_.now(), what);
  }

  void repeat(Micros mean_gap, const std::function<void()>& action) {
    network_.after(1 + pick(2 * mean_gap), [this, mean_gap, action] {
      if (healed_) return;
      action();
      repeat(mean_gap, action);
    });
  }

  void check_view(const RecordView& view) {
    Stream& stream = streams_.at(view.id);
    stream.acknowledged_at = std::min(stream.acknowledged_at, network_.now());
    for (uint32_t index = 0; index < view.saved.size(); ++index) {
      expect(view.saved[index] == true_token(view.id, index), view.id, "a wrong token");
    }
    const bool whole = view.saved.size() == stream.max_tokens;
    expect(whole == (view.ending == Finish::kLength), view.id, "the last token and completion came apart");
    expect(whole || view.ending == Finish::kNone || stream.end_called, view.id,
           "an ending that nobody asked for");
    expect(view.ending != Finish::kDiverged, view.id, "a false divergence");
    if (!may_hide_cancel_) {
      if (stream.ending != Finish::kNone) {
        expect(view.saved.size() <= stream.delivered, view.id, "a token after the ending");
        expect(view.ending == Finish::kNone || view.ending == stream.ending, view.id, "two endings");
      }
      expect(view.ending == Finish::kNone || view.saved.size() >= stream.delivered, view.id,
             "a delivered token was cut");
    }
    stream.delivered = std::max(stream.delivered, view.saved.size());
    if (view.ending != Finish::kNone) stream.ending = view.ending;
  }

  void check_failure(const StreamId& id, OpenFailure why) {
    if (why != OpenFailure::kNoSuchStream) return;
    // The open began at most its timeout ago, or else at the last pause.
    const Micros acknowledged_at = streams_.at(id).acknowledged_at;
    expect(acknowledged_at > opened_at_[id], id, "an acknowledged stream was denied");
  }

  void act_as_client() {
    const size_t index = pick(members_.size());
    SimMember& member = *members_[index];
    if (!member.is_up() || paused_[index]) return;
    if (streams_.empty() || pick(12) == 0) {
      const StreamId id{1, streams_.size() + 1};
      streams_[id] = {.max_tokens = uint32_t(1 + pick(40)), .keyed = keyed_ && pick(2) == 0};
      return create(member, id);
    }
    const StreamId id{1, streams_.size() - pick(std::min<size_t>(streams_.size(), pick(8) == 0 ? 100 : 4))};
    Stream& stream = streams_[id];
    const auto view = member.replica().view(id);
    const uint64_t choice = pick(10);
    if (!view && stream.keyed && choice < 4) {
      create(member, id);
    } else if (!view) {
      opened_at_.try_emplace(id, network_.now());
      member->open(id);
    } else if (choice < 1 || view->ending != Finish::kNone) {
      driving_[index].erase(id);
      member->close(id);
    } else if (choice < 3) {
      stream.end_called = true;
      member->end(id, pick(2) == 0 ? Finish::kCancelled : Finish::kDeadline);
    } else {
      start_driving(index, id);
    }
  }

  void create(SimMember& member, const StreamId& id) {
    member->create(id, make_request(member->wall(), streams_[id].max_tokens), streams_[id].keyed);
  }

  void start_driving(size_t index, const StreamId& id) {
    SimMember& member = *members_[index];
    const uint64_t before = member->view(id)->driver_number;
    expect(member->claim(id) > before && member->view(id)->driver == member.node, id, "a claim did not rise");
    driving_[index][id] = member->view(id)->saved.size();
  }

  void drive() {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (paused_[index]) continue;
      for (auto& [id, next] : driving_[index]) {
        const uint32_t last = streams_[id].max_tokens - 1;
        if (next > last) continue;
        (*members_[index])
            ->append(id, next, true_token(id, next), next == last ? Finish::kLength : Finish::kNone);
        ++next;
      }
    }
  }

  void crash(size_t index) {
    if (!members_[index]->is_up()) return;
    members_[index]->crash();
    driving_[index].clear();
    paused_[index] = false;
  }

  // A lost disk stays lost until its member is current and has stored that.
  bool may_lose_disk(size_t index) {
    size_t stale = 0;
    for (size_t other = 0; other < members_.size(); ++other) stale += stale_[other] || other == index;
    return wipes_ && stale <= members_.size() / 2;
  }

  void note_recovered_disks() {
    for (size_t index = 0; index < members_.size(); ++index) {
      SimMember& member = *members_[index];
      if (!stale_[index] || !member.is_up() || !member.replica().health().current) {
        current_at_commit_.erase(index);
        continue;
      }
      const uint64_t commits = member.replica().health().commits;
      if (commits >= current_at_commit_.try_emplace(index, commits).first->second + 2) stale_[index] = false;
    }
  }

  void inflict_fault() {
    note_recovered_disks();
    const size_t index = pick(members_.size());
    SimMember& member = *members_[index];
    const NodeId other = 1 + pick(members_.size());
    const auto later = [this](std::function<void()> undo) {
      network_.after(pick(pick(2) ? 50'000 : 2'000'000), std::move(undo));
    };
    const auto restart = [this, later](size_t which) {
      crash(which);
      current_at_commit_.erase(which);
      later([this, which] {
        if (!members_[which]->is_up()) members_[which]->start();
      });
    };
    switch (pick(fault_gap_ < 50 * kMillisecond ? 60 : 14)) {
      case 0:
      case 1:
        return restart(index);
      case 2:
        if (!may_lose_disk(index)) return;
        restart(index);
        stale_[index] = true;
        return member.disk.contents.clear();
      case 3:
        snapshots_[index] = member.disk.contents;
        return;
      case 4:
        if (!may_hide_cancel_ || !may_lose_disk(index)) return;
        restart(index);
        stale_[index] = true;
        member.disk.contents = snapshots_[index];
        return;
      case 5:
        if (pick(4) != 0) return;
        for (size_t each = 0; each < members_.size(); ++each) restart(each);
        return;
      case 6:
        network_.isolate(member.node);
        return later([this] { network_.heal(); });
      case 7:
        network_.cut_one_way(member.node, other);
        return later([this] { network_.heal(); });
      case 8:
        if (!member.is_up()) return;
        network_.pause(member.node);
        paused_[index] = true;
        return later([this, index] {
          network_.resume(members_[index]->node);
          paused_[index] = false;
        });
      case 9:
        member.disk.full = true;
        return later([&member] { member.disk.full = false; });
      case 10:
        return network_.set_wall_skew(member.node, static_cast<Micros>(pick(200 * kSecond)) - 100 * kSecond);
      default:
        if (pick(2) == 0) return network_.reset_links(member.node, other);
        return network_.set_delay(member.node, other,
                                  {.least = Micros(100 << pick(9)), .jitter = Micros(10 << pick(10))});
    }
  }

  // With no disk lost, a bare majority must be enough.
  void heal() {
    network_.run_for(2 * kSecond);
    network_.heal();
    network_.set_delay({});
    note_recovered_disks();
    const auto ready = [this](size_t index) {
      const ReplicaHealth health = members_[index]->replica().health();
      return !health.disk_suspect && health.current && !stale_[index];
    };
    bool intact = true;
    for (size_t index = 0; index < members_.size(); ++index) intact &= ready(index);
    serving_ = members_.size();
    if (!intact || pick(2) == 0) return;
    network_.run_for(200 * kMillisecond);
    serving_ = members_.size() / 2 + 1;
    for (size_t index = 1; index < members_.size(); ++index) crash(index);
    for (size_t index = 1; index < serving_; ++index) members_[index]->start();
  }

  void demand_progress() {
    network_.run_for(3 * kSecond);
    for (int round = 0; round < 1000; ++round) {
      bool all_ended = true;
      for (const auto& [id, stream] : streams_)
        all_ended &= stream.acknowledged_at == kNever || push_to_end(id);
      if (all_ended) break;
      drive();
      network_.run_for(10 * kMillisecond);
    }
    // Gives a hidden cancel time to lose.
    network_.run_for(kSecond);
    for (const auto& [id, stream] : streams_) {
      if (stream.acknowledged_at == kNever) continue;
      for (size_t index = 0; index < serving_; ++index) {
        const auto view = members_[index]->replica().view(id);
        expect(view && view->ending != Finish::kNone, id, "no ending after healing");
        if (view)
          expect(view->saved.size() == stream.delivered, id, "a delivered token is gone after healing");
      }
    }
  }

  bool push_to_end(const StreamId& id) {
    bool ended = true;
    for (size_t index = 0; index < serving_; ++index) {
      const auto view = members_[index]->replica().view(id);
      if (view && view->ending != Finish::kNone) continue;
      ended = false;
      opened_at_[id] = network_.now();
      if (!view) {
        (*members_[index])->open(id);
      } else if (index == id.low % serving_ && !driving_[index].contains(id)) {
        start_driving(index, id);
      }
    }
    return ended;
  }

  SimNetwork network_;
  std::vector<std::unique_ptr<SimMember>> members_;
  std::vector<std::map<std::string, Bytes>> snapshots_;
  std::vector<bool> stale_;
  std::vector<bool> paused_;
  std::map<size_t, uint64_t> current_at_commit_;
  std::vector<std::map<StreamId, uint32_t>> driving_;  // the next index of each driver
  std::map<StreamId, Stream> streams_;
  std::map<StreamId, Micros> opened_at_;
  bool may_hide_cancel_ = false;
  bool keyed_ = false;
  bool wipes_ = false;
  Micros fault_gap_ = 0;
  bool healed_ = false;
  size_t serving_ = 0;
  std::string violation_;
};

uint64_t number_from_environment(const char* name, uint64_t fallback) {
  const char* text = std::getenv(name);
  return text == nullptr ? fallback : std::stoull(text);
}

TEST(RecordSimulation, KeepsThePromisesAndRunsTheRarePaths) {
  const uint64_t first = number_from_environment("MOEHUB_FIRST_SEED", 1);
  const uint64_t count = number_from_environment("MOEHUB_SEEDS", 400);
  for (uint64_t seed = first; seed < first + count; ++seed)
    EXPECT_EQ(Simulation(seed).run(), "") << "seed " << seed;
  if (count < 400) return;
  auto probes = probe_counts();
  for (const char* name : {"ballot_taken_over", "completion_beat_vote", "disk_behind", "earlier_value_kept",
                           "fetch_timed_out", "gap", "log_folded", "log_replayed", "no_such_stream",
                           "open_timed_out", "seal_lifted", "settled_without_a_peer", "write_failed"}) {
    EXPECT_GT(probes[std::string("records.") + name], 0) << name;
  }
}

TEST(RecordSimulation, ReplaysASeedExactly) {
  Simulation first(7);
  Simulation second(7);
  EXPECT_EQ(first.run(), second.run());
  EXPECT_EQ(first.trace_hash(), second.trace_hash());
}

}  // namespace
}  // namespace moehub
