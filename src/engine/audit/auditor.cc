#include "engine/audit/auditor.h"

#include <map>
#include <set>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "engine/audit/pace.h"
#include "engine/audit/sample_tray.h"
#include "engine/audit/samples.h"
#include "engine/audit/verdict.h"
#include "engine/audit/witness.h"
#include "protocol/convictions.h"
#include "protocol/experts.h"
#include "protocol/membership.h"

namespace moehub {
namespace {

// What no timer sees: two messages, and the sample's bytes on the way.
constexpr Micros kMessagesCost = 20;
constexpr size_t kBytesPerMicro = 1000;
// A larger message would hold up the steps behind it on its link.
constexpr size_t kPieceBytes = 512 << 10;
// Then a witness is asked through a hub, and after as long again the next third one is asked.
constexpr Micros kPatience = kSecond;
// For one that has begun to read the weights, perhaps from other nodes.
constexpr Micros kPatienceWithReferral = 40 * kSecond;
constexpr Micros kCaseLife = 10 * kSecond;
// A sample is of a user's text, so it must be gone well within the time that an erasure has.
constexpr Micros kDisputeLife = 120 * kSecond;
// Then those that gave no result are asked again.
constexpr Micros kRestAfterAllThirds = 5 * kSecond;
// Two nodes that go on disagreeing get no work from then on.
constexpr Micros kUntilStandoff = 2 * kSecond;
// So that no coordinator still gives them work in the era that it begins.
constexpr Micros kUntilStandoffIsRecorded = kSecond;
constexpr ptrdiff_t kMostCasesOfAKind = 8;
constexpr Micros kLeastBetweenHurries = kSecond;
constexpr Micros kListLife = 2 * kSecond;
constexpr Micros kLookPeriod = 250 * kMillisecond;

class Auditor final : public Actor {
 public:
  Auditor(const EngineContext& context, AuditWeights weights)
      : context_(context),
        weights_(std::move(weights)),
        self_(context.transport.self()),
        random_(context.seed) {}

  void on_message(const Envelope& envelope) override {
    const Address from = envelope.from;
    if (envelope.handle<PassedOn>([&](const PassedOn& letter) { on_letter(letter.opened(), from); })) return;
    on_letter(envelope, {});
    envelope.handle<Confession>([&](const Confession& confession) { is_guilty_ |= confession.rival == 0; });
    envelope.handle<HoldersListed>([&](HoldersListed& list) { on_list(from, std::move(list)); });
    if (is_at_a_hub()) envelope.handle<AskHolders>([&](AskHolders) { context_.transport.send(from, list_); });
    if (envelope.kind == SampleNow::kKind) sample_now();
    if (envelope.kind == RollCall::kKind) coordinator_ = from.node();
  }

  Micros poll() override {
    if (is_guilty_) {
      for (Holdings::Part& part : weights_.holdings.parts) {
        if (part.weights) set_aside_.push_back(std::move(part.weights));
      }
      context_.samples->take_all();
      cases_.clear();
      standoffs_.clear();
    }
    for (TakenSample& taken : context_.samples->take_all()) open_case(taken, context_.clock.now());
    const Micros next = witness_.poll();
    if (cases_.empty() && standoffs_.empty() && told_ == AuditState()) return next;
    if (const Micros now = context_.clock.now(); now >= look_at_) look(now);
    return std::min(next, look_at_);
  }

 private:
  struct Question {
    Address to;
    uint32_t machine = 0;
    bool is_referral = false;  // to a node that may have to read the weights
    Address via;
    Micros late_at = 0;  // kNever once there is no other way to ask. An answer still counts
  };
  struct Case {
    SampleKind kind = SampleKind::kLayer;
    std::vector<PartId> parts;
    std::string work;
    uint64_t name = 0;  // the digest of the message
    Bytes message;
    Micros opened = 0;
    Micros closes = 0;
    Micros own_cost = 0;
    std::vector<Testimony> testimonies;  // this node's first, and then its rival's
    std::map<NodeId, Question> awaited;
    Micros disputed_at = kNever;
    Question rival;
    uint64_t rivals_boot = 0;
    std::set<NodeId> thirds;        // that have answered, though perhaps with no result
    Micros thirds_due_at = kNever;  // once all have been asked

    bool is_disputed() const { return disputed_at != kNever; }
  };
  // Each of the two stands by its result.
  struct Standoff {
    uint64_t boot = 0;  // the rival's
    Micros since = 0;
    bool is_recorded = false;
    Case shell;  // with no sample, and all the thirds that could not tell
  };

  bool is_at_a_hub() const { return self_.lane() != kControlLane; }
  const AuditPeer* peer(NodeId node) const {
    const auto found = std::ranges::find(list_.peers, node, &AuditPeer::node);
    return found == list_.peers.end() ? nullptr : &*found;
  }

  std::optional<uint64_t> boot_of(NodeId node) const {
    return peer(node) ? std::optional(peer(node)->boot) : std::nullopt;
  }

  void on_letter(const Envelope& envelope, Address via) {
    envelope.handle<SamplePiece>([&](const SamplePiece& piece) {
      if (!is_guilty_) witness_.on_piece(envelope.from, via, piece);
    });
    envelope.handle<WorkRepeated>(
        [&](const WorkRepeated& answer) { on_repeated(envelope.from.node(), answer); });
    envelope.handle<Accusation>([&](Accusation& accusation) { on_accused(accusation); });
  }

  void on_list(Address from, HoldersListed list) {
    list_ = std::move(list);
    if (!is_at_a_hub()) hub_ = from;
    // A hub of release 0.14.0 lists only the holders.
    if (!list_.peers.empty()) return;
    for (const Holder& holder : list_.roster.holders) list_.peers.push_back({holder.node, holder.machine});
  }

  void sample_now() {
    const Micros now = context_.clock.now();
    if (now < hurried_until_) return;
    hurried_until_ = now + kLeastBetweenHurries;
    for (size_t kind = 0; kind < kSampleKinds; ++kind)
      context_.samples->set_due(static_cast<SampleKind>(kind), 0);
    for (const AuditPeer& it : list_.peers) {
      if (is_at_a_hub() && !it.is_coordinator) context_.transport.send(Address::of(it.node), SampleNow{});
    }
  }

  void refresh_list(Micros now) {
    if (coordinator_ == 0 || now < list_due_at_) return;
    list_due_at_ = now + kListLife;
    context_.transport.send(Address::of(coordinator_, kFirstHubLane), AskHolders{});
  }

  bool has_the_weights(const AuditPeer& it, const Case& open) const {
    if (open.parts.empty()) return it.is_coordinator == is_at_a_hub();
    const auto holder = std::ranges::find(list_.roster.holders, it.node, &Holder::node);
    return holder != list_.roster.holders.end() && std::ranges::all_of(open.parts, [&](PartId part) {
             return holds(holder->parts, part) || holds(holder->leaving, part);
           });
  }

  // On another machine than those that have testified, and not asked yet. Those with the weights come first.
  std::optional<Question> next_witness(const Case& open) {
    std::vector<Question> found;
    for (const AuditPeer& it : list_.peers) {
      if (std::ranges::count(open.testimonies, it.machine, &Testimony::machine) > 0 ||
          open.thirds.contains(it.node) || open.awaited.contains(it.node))
        continue;
      const bool is_referral = !has_the_weights(it, open);
      const Lane lane = !it.is_coordinator ? kControlLane : is_referral ? kFirstHubLane : self_.lane();
      found.push_back({Address::of(it.node, lane), it.machine, is_referral});
    }
    std::ranges::shuffle(found, random_);
    if (found.empty()) return std::nullopt;
    return *std::ranges::min_element(found, {}, &Question::is_referral);
  }

  void ask(Case& open, const Question& question, size_t offset = 0) {
    Question& asked = open.awaited[question.to.node()] = question;
    asked.late_at = context_.clock.now() + kPatience;
    const auto piece =
        ByteView(open.message).subspan(offset).first(std::min(open.message.size() - offset, kPieceBytes));
    send_via(context_.transport, asked.via, asked.to,
             SamplePiece{open.name,
                         open.parts,
                         asked.is_referral,
                         static_cast<uint32_t>(open.message.size()),
                         static_cast<uint32_t>(offset),
                         {piece.begin(), piece.end()}});
  }

  void wait_after(SampleKind kind, Micros taken_at) {
    // In step everybody waits for a node that is late, unless its other threads make up for it.
    const size_t threads = context_.machine.executor ? context_.machine.executor->threads() : 1;
    const size_t sharers = context_.layout.in_step ? list_.roster.holders.size() / threads : 1;
    context_.samples->set_due(kind, taken_at + pace_.wait_after(kind, std::max<int64_t>(sharers, 1)));
  }

  void open_case(TakenSample& taken, Micros now) {
    refresh_list(now);
    WorkSample& sample = taken.sample;
    const AuditPeer* own = peer(self_.node());
    // Otherwise its turn comes again soon, when the list has come.
    if (!own) return;
    wait_after(sample.kind, now);
    const auto is_alike = [&](const auto& it) { return it.second.kind == sample.kind; };
    if (std::ranges::count_if(cases_, is_alike) >=
        (sample.kind == SampleKind::kLongRow ? 1 : kMostCasesOfAKind))
      return;
    sample.setup = setup_;
    Case open{.kind = sample.kind,
              .parts = sample.parts,
              .work = describe_work(sample),
              .message = tagged::encode(sample),
              .opened = now,
              .closes = now + kCaseLife,
              .testimonies = {{own->node, own->machine, taken.result}}};
    open.name = digest_of(open.message);
    open.own_cost = taken.took + kMessagesCost + static_cast<Micros>(open.message.size() / kBytesPerMicro);
    std::optional<Question> witness = next_witness(open);
    // Reading weights for each sample would cost too much. Its own repeat still shows a fault that comes and
    // goes.
    if (!witness || witness->is_referral) witness = {self_, own->machine};
    if (const auto [entry, is_new] = cases_.try_emplace(open.name, std::move(open)); is_new)
      ask(entry->second, *witness);
  }

  void on_repeated(NodeId from, const WorkRepeated& answer) {
    const auto entry = cases_.find(answer.sample);
    if (entry == cases_.end() || !entry->second.awaited.contains(from)) return;
    Case& open = entry->second;
    const Micros now = context_.clock.now();
    if (answer.has_bytes) return note_progress(open, open.awaited.at(from), *answer.has_bytes, now);
    const Question question = open.awaited.extract(from).mapped();
    if (answer.result) open.testimonies.push_back({from, question.machine, *answer.result});
    if (open.is_disputed()) {
      open.thirds.insert(from);
    } else if (!answer.result) {
      pace_.note_unanswered(open.kind, now);
    } else {
      note_first_result(open, question, answer, now);
    }
    if (open.is_disputed() && !settle(open)) return pursue(open, now);
    cases_.erase(entry);
  }

  void note_progress(Case& open, Question& question, uint32_t has_bytes, Micros now) {
    if (has_bytes >= open.message.size()) {
      question.late_at = now + (question.is_referral ? kPatienceWithReferral : kPatience);
      return;
    }
    if (!open.is_disputed()) open.closes = std::min(now + kCaseLife, open.opened + kDisputeLife);
    ask(open, question, has_bytes);
  }

  void note_first_result(Case& open, const Question& question, const WorkRepeated& answer, Micros now) {
    if (question.to != self_) MOEHUB_PROBE("audit.sample_repeated");
    if (question.via) MOEHUB_PROBE("audit.sample_diverted");
    pace_.note_settled(open.kind);
    pace_.note_cost(open.kind, open.own_cost + answer.took);
    wait_after(open.kind, open.opened);
    if (answer.result == open.testimonies.front().result) return;
    // Both do it again, which shows a fault that comes and goes. A third shows one that stays.
    MOEHUB_PROBE("audit.mismatch");
    spdlog::warn("a repeat gave another result for {}", open.work);
    open.disputed_at = now;
    open.closes = now + kDisputeLife;
    open.rival = question;
    open.rivals_boot = boot_of(question.to.node()).value_or(0);
    if (question.to == self_) return;
    ask(open, {self_, open.testimonies.front().machine});
    ask(open, question);
  }

  // True if somebody is proved wrong.
  bool settle(const Case& open) {
    const NodeId rival = open.rival.to.node();
    if (prove_wrong(open.testimonies, self_.node())) {
      confess(open.work);
    } else if (prove_wrong(open.testimonies, rival)) {
      MOEHUB_PROBE("audit.witness_accused");
      send_via(context_.transport, open.rival.via, open.rival.to,
               Accusation{open.name, open.work, open.testimonies});
    } else {
      return false;
    }
    standoffs_.erase(rival);
    return true;
  }

  // One after another. False while none is left to ask.
  bool ask_a_third(Case& open, Micros now) {
    const auto is_a_third = [&](const auto& it) {
      return it.first != self_.node() && it.second.to != open.rival.to;
    };
    const auto may_answer = [&](const auto& it) { return is_a_third(it) && it.second.late_at != kNever; };
    if (std::ranges::any_of(open.awaited, may_answer)) return true;
    if (now >= open.thirds_due_at) {
      open.thirds_due_at = kNever;
      open.thirds.clear();
      std::erase_if(open.awaited, is_a_third);
    }
    const std::optional<Question> third = next_witness(open);
    if (!third) {
      open.thirds_due_at = std::min(open.thirds_due_at, now + kRestAfterAllThirds);
      return false;
    }
    if (third->is_referral) MOEHUB_PROBE("audit.referred");
    ask(open, *third);
    return true;
  }

  void pursue(Case& open, Micros now) {
    const NodeId rival = open.rival.to.node();
    const bool has_a_third = ask_a_third(open, now);
    const auto testified_twice = [&](NodeId node) {
      return std::ranges::count(open.testimonies, node, &Testimony::node) > 1;
    };
    if (!testified_twice(self_.node()) || !testified_twice(rival) || boot_of(rival) != open.rivals_boot) {
      if (!has_a_third) open.closes = std::min(open.closes, now + kCaseLife);
      return;
    }
    if (has_a_third && now < open.disputed_at + kUntilStandoff) return;
    const auto [entry, is_new] = standoffs_.try_emplace(rival, Standoff{open.rivals_boot, now});
    if (is_new) MOEHUB_PROBE("audit.standoff");
    Standoff& standoff = entry->second;
    standoff.shell.testimonies = open.testimonies;
    standoff.shell.thirds.insert(open.thirds.begin(), open.thirds.end());
    if (!has_a_third && now >= standoff.since + kUntilStandoffIsRecorded &&
        !std::exchange(standoff.is_recorded, true))
      context_.transport.send(context_.control_lane(), Confession{open.work, rival, open.name});
  }

  void look(Micros now) {
    look_at_ = now + kLookPeriod;
    if (!standoffs_.empty()) refresh_list(now);
    for (auto& [name, open] : cases_) {
      for (auto& [node, question] : open.awaited) {
        if (now >= question.late_at) ask_another_way(open, question);
      }
      if (open.is_disputed()) pursue(open, now);
      if (!open.is_disputed() && now >= open.closes) pace_.note_unanswered(open.kind, now);
    }
    std::erase_if(cases_, [now](const auto& it) { return now >= it.second.closes; });
    std::erase_if(standoffs_, [this](const auto& it) { return is_over(it.first, it.second); });
    AuditState state{std::string(pace_.unaudited(now))};
    for (const auto& [rival, standoff] : standoffs_) state.rivals.push_back(rival);
    if (std::exchange(told_, state) != state) context_.transport.send(context_.control_lane(), state);
  }

  // A hub passes messages on only between workers.
  void ask_another_way(Case& open, Question& question) {
    question.late_at = kNever;
    if (question.via || !hub_ || question.to == self_ || question.to.lane() != kControlLane) return;
    question.via = hub_;
    ask(open, question);
  }

  // Once its samples are gone, only new work can give a new third something to judge.
  bool is_over(NodeId rival, const Standoff& standoff) {
    if (boot_of(rival) != standoff.boot) return true;
    const auto is_with_it = [&](const auto& it) { return it.second.rival.to.node() == rival; };
    return std::ranges::none_of(cases_, is_with_it) && next_witness(standoff.shell);
  }

  void on_accused(Accusation& accusation) {
    std::erase_if(accusation.testimonies, [&](const Testimony& it) {
      return it.node == self_.node() && !witness_.has_answered(accusation.sample, it.result);
    });
    if (prove_wrong(accusation.testimonies, self_.node())) confess(accusation.work);
  }

  void confess(const std::string& work) {
    context_.transport.send(context_.control_lane(), Confession{work});
  }

  EngineContext context_;
  AuditWeights weights_;
  const Address self_;
  const uint64_t setup_ = setup_of(context_);
  std::minstd_rand random_;
  AuditWitness witness_{context_, weights_};
  AuditPace pace_;
  HoldersListed list_;
  NodeId coordinator_ = 0;  // that last called a worker's roll
  Address hub_;             // that gave a worker its list
  Micros list_due_at_ = 0;
  std::map<uint64_t, Case> cases_;
  std::map<NodeId /*rival*/, Standoff> standoffs_;
  Micros look_at_ = 0;
  Micros hurried_until_ = 0;
  AuditState told_;
  bool is_guilty_ = false;
  std::vector<std::shared_ptr<const PartWeights>> set_aside_;  // freeing them would hold up the lane
};

}  // namespace

std::unique_ptr<Actor> make_auditor(const EngineContext& context, AuditWeights weights) {
  return std::make_unique<Auditor>(context, std::move(weights));
}

}  // namespace moehub
