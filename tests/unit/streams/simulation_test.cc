// Random faults against a group of replicas, from one seed. MOEHUB_SEEDS sets how many seeds run, and
// MOEHUB_FIRST_SEED where they start.

#include <cstdlib>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "unit/streams/sim_group.h"

namespace moehub {
namespace {

constexpr Micros kFaultTime = 8 * kSecond;
constexpr uint64_t kDefaultSeeds = 300;

enum class Fault {
  kRestart,
  kRestartAll,
  kWipe,
  kRollBack,
  kIsolate,
  kCutOneWay,
  kMute,
  kPause,
  kFillDisk,
  kSkewClock,
  kResetLink,
  kSlowLink,
  kCount
};

class Simulation {
 public:
  explicit Simulation(uint64_t seed) : network_(seed) {
    const NodeId size = std::array{1, 3, 3, 3, 3, 3, 3, 5}[pick(8)];
    members_ = make_members(network_, size,
                            {.open_timeout = kSecond,
                             .log_slots = uint32_t(2 + pick(30)),
                             .save_period = size == 5 ? 0 : 3 * kMillisecond});
    states_.resize(size);
    // Each run has its own mix, since a fault that is always there hides what only its absence allows.
    for (int fault = 0; fault < static_cast<int>(Fault::kCount); ++fault) {
      const size_t weight = Fault(fault) == Fault::kRestartAll ? pick(2) : std::array{0, 0, 2, 8}[pick(4)];
      faults_.insert(faults_.end(), weight, Fault(fault));
    }
    keyed_ = pick(3) == 0;
    if (pick(3) != 0) std::erase(faults_, Fault::kRollBack);
    faults_.insert(faults_.end(), {Fault::kMute, Fault::kResetLink});
    // The two cases in which a cancel may be hidden while a peer is away. Saved tokens must then win.
    const auto has = [this](Fault fault) { return std::ranges::count(faults_, fault) > 0; };
    may_hide_cancel_ = has(Fault::kRollBack) || (keyed_ && has(Fault::kWipe));
    if (!may_hide_cancel_ && pick(5) == 0) broken_ = pick(size);
    ending_odds_ = std::array{2, 8, 40}[pick(3)];
    for (size_t index = 0; index < size; ++index) {
      SimMember& member = *members_[index];
      member.disk.max_latency = std::array{1, 5, 60}[pick(3)] * kMillisecond;
      member.on_view = [this, index](const RecordView& view) { check_view(index, view); };
      member.on_failure = [this, index](const StreamId& id, OpenFailure why) {
        expect(why != OpenFailure::kNoSuchStream ||
                   streams_.at(id).acknowledged_at >= states_[index].opened_at[id],
               id, "an acknowledged stream was denied");
        states_[index].opened_at.erase(id);
      };
      member.start();
    }
  }

  // Returns the first violation, or nothing.
  std::string run() {
    repeat(std::array{30, 100, 400}[pick(3)] * kMillisecond,
           [this] { inflict_fault(pick(members_.size())); });
    repeat(5 * kMillisecond, [this] { act_as_client(); });
    repeat(10 * kMillisecond, [this] { drive(); });
    repeat(100 * kMillisecond, [this] { check_disks(); });
    network_.run_for(kFaultTime);
    healed_ = true;
    demand_progress(heal());
    return violation_;
  }

  uint64_t trace_hash() const { return network_.trace_hash(); }

 private:
  // What clients have seen.
  struct Stream {
    uint32_t max_tokens = 0;
    bool keyed = false;
    Micros acknowledged_at = kNever;
    std::vector<Token> delivered;
    Finish ending = Finish::kNone;
    bool end_called = false;
    bool miscomputed = false;
    bool met_a_lost_disk = false;

    // With one copy of a delivered token wiped and a rival version stored, nothing says which was delivered.
    bool may_have_two_versions() const { return miscomputed && met_a_lost_disk; }
  };
  struct MemberState {
    bool paused = false;
    bool disk_lost = false;  // until it has stored that it is current
    uint64_t current_at_commit = UINT64_MAX;
    std::map<std::string, Bytes> snapshot;
    std::map<StreamId, uint32_t> driving;  // the next index
    std::map<StreamId, Micros> opened_at;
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

  void check_view(size_t index, const RecordView& view) {
    const StreamId& id = view.id;
    Stream& stream = streams_.at(id);
    states_[index].opened_at.erase(id);

    stream.acknowledged_at = std::min(stream.acknowledged_at, network_.now());
    if (stream.may_have_two_versions()) return;
    for (uint32_t at = 0; at < view.saved.size(); ++at) {
      expect(at < stream.delivered.size() || stream.ending == Finish::kNone || may_hide_cancel_, id,
             "a token after the ending");
      if (at == stream.delivered.size()) stream.delivered.push_back(view.saved[at]);
      expect(view.saved[at] == stream.delivered[at], id, "a delivered token changed");
      expect(view.saved[at] == true_token(id, at) || stream.miscomputed, id, "a wrong token");
    }
    const bool ended = view.ending != Finish::kNone;
    const bool whole = view.saved.size() == stream.max_tokens;
    expect(whole == (view.ending == Finish::kLength), id, "the last token and completion came apart");
    const bool has_cause = view.ending == Finish::kDiverged ? stream.miscomputed : stream.end_called;
    expect(whole || !ended || has_cause, id, "an ending without a cause");
    if (!may_hide_cancel_) {
      expect(!ended || stream.ending == Finish::kNone || view.ending == stream.ending, id, "two endings");
      expect(!ended || view.saved.size() == stream.delivered.size(), id, "a delivered token was cut");
    }
    // The worst moment for a fault is when only one member knows.
    if (ended && stream.ending == Finish::kNone && !healed_ && pick(6) == 0) {
      network_.after(0, [this, index] { inflict_fault(index); });
    }

    if (ended) stream.ending = view.ending;
  }

  // Whatever a client has seen is on a majority of disks, counting those that are yet to be refilled.
  void check_disks() {
    std::map<StreamId, size_t> holders;
    for (size_t index = 0; index < members_.size(); ++index) {
      note_recovery(index);
      const auto lengths = stored_lengths(members_[index]->disk);
      for (const auto& [id, stream] : streams_) {
        holders[id] +=
            states_[index].disk_lost || (lengths.contains(id) && lengths.at(id) >= stream.delivered.size());
      }
    }
    for (const auto& [id, stream] : streams_) {
      if (stream.may_have_two_versions()) continue;
      expect(may_hide_cancel_ || stream.acknowledged_at == kNever || holders[id] > members_.size() / 2, id,
             "it is not on a majority of disks");
    }
  }

  void note_recovery(size_t index) {
    MemberState& state = states_[index];
    if (!state.disk_lost || !members_[index]->is_up()) return;
    const ReplicaHealth health = members_[index]->replica().health();
    if (!health.current) return;
    state.current_at_commit = std::min(state.current_at_commit, health.commits);
    state.disk_lost = health.commits < state.current_at_commit + 2;
  }

  void act_as_client() {
    const size_t index = pick(members_.size());
    SimMember& member = *members_[index];
    if (!member.is_up() || states_[index].paused) return;
    if (streams_.empty() || pick(25) == 0) {
      const StreamId id{1, streams_.size() + 1};
      streams_[id] = {.max_tokens = uint32_t(1 + pick(60)), .keyed = keyed_ && pick(2) == 0};
      return create(index, id);
    }
    const StreamId id{1, streams_.size() - pick(std::min<size_t>(streams_.size(), pick(3) == 0 ? 30 : 4))};
    Stream& stream = streams_[id];
    const auto view = member.replica().view(id);
    if (!view) return stream.keyed && pick(2) == 0 ? create(index, id) : open(index, id);
    if (view->ending != Finish::kNone || pick(10) == 0) {
      states_[index].driving.erase(id);
      member->close(id);
    } else if (pick(ending_odds_) == 0) {
      stream.end_called = true;
      member->end(id, pick(2) == 0 ? Finish::kCancelled : Finish::kDeadline);
    } else if (!states_[index].driving.contains(id)) {
      start_driving(index, id);
    }
  }

  void create(size_t index, const StreamId& id) {
    SimMember& member = *members_[index];
    member->create(id, make_request(member->wall(), streams_[id].max_tokens), streams_[id].keyed);
  }

  void open(size_t index, const StreamId& id) {
    states_[index].opened_at.try_emplace(id, network_.now());
    (*members_[index])->open(id);
  }

  void start_driving(size_t index, const StreamId& id) {
    SimMember& member = *members_[index];
    const uint64_t before = member->view(id)->driver_number;
    expect(member->claim(id) > before && member->view(id)->driver == member.node, id, "a claim did not rise");
    states_[index].driving[id] = member->view(id)->saved.size();
  }

  void drive() {
    for (size_t index = 0; index < members_.size(); ++index) {
      for (auto& [id, next] : states_[index].driving) {
        const uint32_t last = streams_[id].max_tokens - 1;
        if (next > last || states_[index].paused) continue;
        const bool wrong = broken_ == index && pick(20) == 0;
        streams_[id].miscomputed |= wrong;
        (*members_[index])
            ->append(id, next, true_token(id, next) + wrong, next == last ? Finish::kLength : Finish::kNone);
        ++next;
      }
    }
  }

  void later(std::function<void()> undo) {
    network_.after(pick(pick(2) == 0 ? 50'000 : 3'000'000), std::move(undo));
  }

  void crash(size_t index) {
    members_[index]->crash();
    states_[index] = {.disk_lost = states_[index].disk_lost, .snapshot = std::move(states_[index].snapshot)};
  }

  void restart(size_t index) {
    if (!members_[index]->is_up()) return;
    crash(index);
    later([this, index] { members_[index]->start(); });
  }

  // The promises assume that a majority of disks is intact.
  void replace_disk(size_t index, std::map<std::string, Bytes> contents) {
    const size_t lost = std::ranges::count_if(states_, &MemberState::disk_lost) + !states_[index].disk_lost;
    if (lost > members_.size() / 2) return;
    restart(index);
    states_[index].disk_lost = true;
    for (auto& [id, stream] : streams_) stream.met_a_lost_disk = true;
    members_[index]->disk.contents = std::move(contents);
  }

  void inflict_fault(size_t index) {
    SimMember& member = *members_[index];
    const NodeId other = 1 + pick(members_.size());
    switch (faults_[pick(faults_.size())]) {
      case Fault::kRestart:
        return restart(index);
      case Fault::kRestartAll:
        for (size_t each = 0; each < members_.size(); ++each) restart(each);
        return;
      case Fault::kWipe:
        return replace_disk(index, {});
      case Fault::kRollBack:
        if (pick(2) == 0) return replace_disk(index, states_[index].snapshot);
        states_[index].snapshot = member.disk.contents;
        return;
      case Fault::kIsolate:
        network_.isolate(member.node);
        return later([this] { network_.heal(); });
      case Fault::kCutOneWay:
        network_.cut_one_way(member.node, other);
        return later([this] { network_.heal(); });
      case Fault::kMute:
        for (MessageKind kind = MemberStatus::kKind; kind <= RecordChanges::kKind; ++kind) {
          if (pick(3) == 0) member.muted.emplace(other, kind);
        }
        if (pick(3) == 0) member.muted.emplace(other, Ballots::kKind);
        return later([&member] { member.muted.clear(); });
      case Fault::kPause:
        network_.pause(member.node);
        states_[index].paused = true;
        return later([this, index] {
          network_.resume(members_[index]->node);
          states_[index].paused = false;
        });
      case Fault::kFillDisk:
        member.disk.full = true;
        return later([&member] { member.disk.full = false; });
      case Fault::kSkewClock:
        return network_.set_wall_skew(member.node, static_cast<Micros>(pick(200 * kSecond)) - 100 * kSecond);
      case Fault::kResetLink:
        return network_.reset_links(member.node, other);
      default:
        return network_.set_delay(member.node, other, {Micros(100) << pick(10), Micros(10) << pick(10)});
    }
  }

  // Returns how many members serve. With every disk intact, a bare majority that just started must do.
  size_t heal() {
    network_.run_for(3 * kSecond);
    network_.heal();
    network_.set_delay({});
    const auto current = [](const auto& member) { return member->replica().health().current; };
    if (!std::ranges::all_of(members_, current) || pick(2) == 0) return members_.size();
    network_.run_for(200 * kMillisecond);
    const size_t serving = members_.size() / 2 + 1;
    for (size_t index = 1; index < members_.size(); ++index) crash(index);
    for (size_t index = 1; index < serving; ++index) members_[index]->start();
    return serving;
  }

  void demand_progress(size_t serving) {
    network_.run_for(3 * kSecond);
    bool all_ended = false;
    for (int round = 0; round < 1000 && !all_ended; ++round) {
      all_ended = true;
      for (const auto& [id, stream] : streams_) {
        // Two versions of a stream may be told apart only by the member that is away.
        if (stream.miscomputed && serving < members_.size()) continue;
        for (size_t index = 0; index < serving && stream.acknowledged_at != kNever; ++index) {
          const auto view = members_[index]->replica().view(id);
          if (view && view->ending != Finish::kNone &&
              (view->saved.size() == stream.delivered.size() || stream.may_have_two_versions())) {
            continue;
          }
          all_ended = false;
          expect(round < 999, id, "no ending with every delivered token after healing");
          if (!view) {
            open(index, id);
          } else if (view->ending == Finish::kNone && index == id.low % serving &&
                     !states_[index].driving.contains(id)) {
            start_driving(index, id);
          }
        }
      }
      drive();
      network_.run_for(10 * kMillisecond);
    }
  }

  SimNetwork network_;
  std::vector<std::unique_ptr<SimMember>> members_;
  std::vector<MemberState> states_;
  std::map<StreamId, Stream> streams_;
  std::vector<Fault> faults_;
  uint64_t ending_odds_ = 0;
  std::optional<size_t> broken_;  // sometimes computes a wrong token
  bool keyed_ = false;
  bool may_hide_cancel_ = false;
  bool healed_ = false;
  std::string violation_;
};

uint64_t number_from_environment(const char* name, uint64_t fallback) {
  const char* text = std::getenv(name);
  return text == nullptr ? fallback : std::stoull(text);
}

TEST(RecordSimulation, KeepsThePromisesAndRunsTheRarePaths) {
  const uint64_t first = number_from_environment("MOEHUB_FIRST_SEED", 1);
  const uint64_t count = number_from_environment("MOEHUB_SEEDS", kDefaultSeeds);
  for (uint64_t seed = first; seed < first + count; ++seed)
    EXPECT_EQ(Simulation(seed).run(), "") << "seed " << seed;
  if (count < kDefaultSeeds) return;
  auto probes = probe_counts();
  for (const char* name :
       {"ballot_taken_over", "completion_beat_vote", "disk_behind", "diverged_tokens_replaced",
        "earlier_value_kept", "fetch_timed_out", "gap", "log_folded", "log_replayed", "no_such_stream",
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
