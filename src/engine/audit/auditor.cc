#include "engine/audit/auditor.h"

#include <bitset>
#include <list>
#include <map>

#include <spdlog/spdlog.h>
#include <boost/circular_buffer.hpp>

#include "base/probe.h"
#include "engine/audit/sample_tray.h"
#include "engine/audit/samples.h"
#include "engine/audit/verdict.h"
#include "protocol/convictions.h"
#include "protocol/membership.h"

namespace moehub {
namespace {

// Audits get one part in this many of one thread's time, shared by the kinds of work that a node samples.
constexpr int64_t kWaitPerCost = 250;
constexpr Micros kLongestWait = 30 * kSecond;
// What no timer sees: two messages, and the sample's bytes on the way.
constexpr Micros kMessagesCost = 20;
constexpr size_t kBytesPerMicro = 1000;
// A thread that lost its core says nothing about the work.
constexpr int64_t kMostRiseInCost = 16;
constexpr Micros kCaseLife = 10 * kSecond;
constexpr size_t kMostCases = 32;
constexpr size_t kMostRepeatsWaiting = 8;
constexpr size_t kAnswersRemembered = 1024;
constexpr Micros kRosterLife = 2 * kSecond;

// Links check these only within a group, and a holder on an old roster may since have joined another.
uint64_t setup_of(const EngineContext& context) {
  Bytes bytes;
  wire::encode(kProtocolVersion, bytes);
  wire::encode(context.model_fingerprint, bytes);
  wire::encode(context.layout, bytes);
  return digest_of(bytes);
}

// For another holder, or for this one's own case.
struct Repeat final : Job {
  explicit Repeat(const EngineContext& own) : context(own) { is_urgent = false; }

  bool run_slice() override {
    const Micros began = context.clock.now();
    answer.result = repeat(context, sample, weights);
    answer.took = context.clock.now() - began;
    return true;
  }

  const EngineContext& context;
  Address asker;
  WorkSample sample;
  std::vector<std::shared_ptr<const PartWeights>> weights;
  WorkRepeated answer;
};

class Auditor final : public Actor {
 public:
  Auditor(const EngineContext& context, Holdings& holdings)
      : context_(context), holdings_(holdings), self_(context.transport.self()), random_(context.seed) {
    costs_.fill(kMillisecond);
  }

  void on_message(const Envelope& envelope) override {
    const Address from = envelope.from;
    if (envelope.kind == WorkSample::kKind) return begin_repeat(envelope);
    envelope.handle<WorkRepeated>([&](const WorkRepeated& answer) { on_repeated(from.node(), answer); });
    envelope.handle<Accusation>([&](Accusation& accusation) { on_accused(accusation); });
    envelope.handle<Confession>([&](const Confession& confession) { is_guilty_ |= confession.rival == 0; });
    if (is_at_a_hub()) {
      envelope.handle<Roster>([&](Roster& roster) { roster_ = std::move(roster); });
      envelope.handle<AskHolders>([&](AskHolders) { context_.transport.send(from, HoldersListed{roster_}); });
      return;
    }
    if (envelope.kind == RollCall::kKind) coordinator_ = from.node();
    envelope.handle<HoldersListed>([&](HoldersListed& list) { roster_ = std::move(list.roster); });
  }

  Micros poll() override {
    if (is_guilty_) {
      for (Holdings::Part& part : holdings_.parts) {
        if (part.weights) set_aside_.push_back(std::move(part.weights));
      }
    }
    for (; !repeats_.empty() && repeats_.front().is_done; repeats_.pop_front()) answer(repeats_.front());
    for (TakenSample& taken : context_.samples->take_all()) open_case(taken, context_.clock.now());
    if (cases_.empty()) return kNever;
    const Micros now = context_.clock.now();
    std::erase_if(cases_, [now](const auto& it) { return now >= it.second.opened + kCaseLife; });
    return now + kCaseLife;
  }

 private:
  struct Case {
    SampleKind kind = SampleKind::kLayer;
    std::vector<PartId> parts;
    std::string work;
    Bytes message;
    Micros opened = 0;
    Micros own_cost = 0;
    std::vector<Testimony> testimonies;  // this node's first
    std::map<NodeId, uint32_t> awaited;  // with their machines
    bool is_disputed = false;
    bool has_a_third = false;
  };

  bool is_at_a_hub() const { return self_.lane() != kControlLane; }
  // The holders of a part are all workers, or all coordinators.
  Address address_of(NodeId holder) const { return Address::of(holder, self_.lane()); }

  void begin_repeat(const Envelope& envelope) {
    WorkSample sample;
    if (!envelope.read(sample)) return;
    const WorkRepeated unanswered{digest_of(envelope.body)};
    if (sample.setup != setup_ || repeats_.size() >= kMostRepeatsWaiting ||
        !std::ranges::all_of(sample.parts, [this](PartId part) { return holdings_.holds(part); }))
      return context_.transport.send(envelope.from, unanswered);
    Repeat& job = repeats_.emplace_back(context_);
    job.asker = envelope.from;
    job.answer = unanswered;
    for (const PartId part : sample.parts) job.weights.push_back(holdings_.parts[part].weights);
    job.sample = std::move(sample);
    if (context_.machine.executor) return context_.machine.executor->start(job);
    job.is_done = job.run_slice();
  }

  void answer(const Repeat& job) {
    if (job.answer.result) answers_.push_back({job.answer.sample, *job.answer.result});
    context_.transport.send(job.asker, job.answer);
  }

  // In a random order, and on other machines than those that have testified.
  std::vector<Holder> new_witnesses(const Case& open) {
    std::vector<Holder> found;
    for (const Holder& holder : roster_.holders) {
      const auto has = [&](PartId part) { return holds(holder.parts, part) || holds(holder.leaving, part); };
      if (std::ranges::all_of(open.parts, has) &&
          std::ranges::count(open.testimonies, holder.machine, &Testimony::machine) == 0)
        found.push_back(holder);
    }
    std::ranges::shuffle(found, random_);
    return found;
  }

  void ask(Case& open, NodeId node, uint32_t machine) {
    open.awaited[node] = machine;
    context_.transport.send_bytes(address_of(node), WorkSample::kKind, open.message);
  }

  void wait_after(SampleKind kind, Micros taken_at) {
    // In step everybody waits for a node that is late, unless its other threads make up for it.
    const size_t threads = context_.machine.executor ? context_.machine.executor->threads() : 1;
    const auto share = std::max<int64_t>(1, context_.layout.in_step ? roster_.holders.size() / threads : 1);
    const auto kinds = static_cast<int64_t>(kinds_seen_.set(static_cast<size_t>(kind)).count());
    const Micros wait =
        std::min(costs_[static_cast<size_t>(kind)] * kWaitPerCost * kinds * share, kLongestWait);
    context_.samples->set_due(kind, taken_at + wait);
  }

  void open_case(TakenSample& taken, Micros now) {
    if (coordinator_ != 0 && now >= roster_due_at_) {
      roster_due_at_ = now + kRosterLife;
      context_.transport.send(Address::of(coordinator_, kFirstHubLane), AskHolders{});
    }
    WorkSample& sample = taken.sample;
    sample.setup = setup_;
    wait_after(sample.kind, now);
    const auto own = std::ranges::find(roster_.holders, self_.node(), &Holder::node);
    if (own == roster_.holders.end() || cases_.size() >= kMostCases) return;
    Case open{.kind = sample.kind,
              .parts = sample.parts,
              .work = describe_work(sample),
              .opened = now,
              .testimonies = {{own->node, own->machine, taken.result}}};
    const std::vector<Holder> witnesses = new_witnesses(open);
    if (witnesses.empty()) return;
    open.message = encoded_message(sample);
    open.own_cost = taken.took + kMessagesCost + static_cast<Micros>(open.message.size() / kBytesPerMicro);
    const uint64_t name = digest_of(open.message);
    if (const auto [entry, is_new] = cases_.try_emplace(name, std::move(open)); is_new)
      ask(entry->second, witnesses.front().node, witnesses.front().machine);
  }

  void on_repeated(NodeId from, const WorkRepeated& answer) {
    const auto entry = cases_.find(answer.sample);
    if (entry == cases_.end()) return;
    Case& open = entry->second;
    const auto witness = open.awaited.extract(from);
    if (!witness) return;
    if (answer.result) open.testimonies.push_back({from, witness.mapped(), *answer.result});
    if (open.is_disputed) {
      if (!settle(answer.sample, open) && !open.awaited.empty()) return;
    } else if (answer.result) {
      MOEHUB_PROBE("audit.sample_repeated");
      Micros& cost = costs_[static_cast<size_t>(open.kind)];
      cost = std::min(open.own_cost + answer.took, cost * kMostRiseInCost);
      wait_after(open.kind, open.opened);
      if (*answer.result != open.testimonies.front().result) return dispute(open);
    }
    cases_.erase(entry);
  }

  // Both do it again, which shows a fault that comes and goes. A third shows one that stays.
  void dispute(Case& open) {
    MOEHUB_PROBE("audit.mismatch");
    spdlog::warn("another holder got another result for {}", open.work);
    open.is_disputed = true;
    open.opened = context_.clock.now();
    for (const Testimony& party : open.testimonies) ask(open, party.node, party.machine);
    const std::vector<Holder> thirds = new_witnesses(open);
    open.has_a_third = !thirds.empty();
    if (open.has_a_third) ask(open, thirds.front().node, thirds.front().machine);
  }

  // True if somebody is proved wrong.
  bool settle(uint64_t name, const Case& open) {
    constexpr size_t kBothTwice = 4;
    const NodeId rival = open.testimonies[1].node;
    if (prove_wrong(open.testimonies, self_.node())) {
      confess(open.work);
    } else if (prove_wrong(open.testimonies, rival)) {
      MOEHUB_PROBE("audit.witness_accused");
      context_.transport.send(address_of(rival), Accusation{name, open.work, open.testimonies});
    } else {
      if (!open.has_a_third && open.testimonies.size() == kBothTwice) confess(open.work, rival);
      return false;
    }
    return true;
  }

  void on_accused(Accusation& accusation) {
    std::erase_if(accusation.testimonies, [&](const Testimony& it) {
      return it.node == self_.node() &&
             std::ranges::count(answers_, std::pair(accusation.sample, it.result)) == 0;
    });
    if (prove_wrong(accusation.testimonies, self_.node())) confess(accusation.work);
  }

  void confess(const std::string& work, NodeId rival = 0) {
    context_.transport.send(Address::of(self_.node()), Confession{work, rival});
  }

  EngineContext context_;
  Holdings& holdings_;
  const Address self_;
  const uint64_t setup_ = setup_of(context_);
  std::minstd_rand random_;
  Roster roster_;
  NodeId coordinator_ = 0;  // that last called a worker's roll
  Micros roster_due_at_ = 0;
  std::bitset<kSampleKinds> kinds_seen_;
  std::array<Micros, kSampleKinds> costs_{};
  std::map<uint64_t, Case> cases_;  // by the digest of the message
  std::list<Repeat> repeats_;       // oldest first
  boost::circular_buffer<std::pair<uint64_t /*sample*/, uint64_t /*result*/>> answers_{kAnswersRemembered};
  bool is_guilty_ = false;
  std::vector<std::shared_ptr<const PartWeights>> set_aside_;  // freeing them would hold up the lane
};

}  // namespace

std::unique_ptr<Actor> make_auditor(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<Auditor>(context, holdings);
}

}  // namespace moehub
