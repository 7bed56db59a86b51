#include "membership/membership.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/beat.h"
#include "base/probe.h"
#include "groups/gossiper.h"
#include "membership/coverage_watch.h"
#include "membership/diagnosis.h"
#include "membership/drain_commands.h"
#include "membership/drain_state.h"
#include "membership/gateway_files.h"
#include "membership/group_news.h"
#include "membership/group_view.h"
#include "membership/ledger.h"
#include "membership/own_lag.h"
#include "membership/proposer.h"
#include "membership/status_json.h"
#include "protocol/ballast.h"

namespace moehub {
namespace {

// Time to hear what the workers hold, before a starting coordinator plans around those that it has not.
constexpr Micros kListenBeforeProposing = 3 * kRollCallInterval;
// Coordinators hear of a worker's start or death at slightly different times, which must not change the
// proposer.
constexpr Micros kOutreachedPatience = 5 * kRollCallInterval;
// Time for a coordinator that has just started to hear its peers.
constexpr Micros kCutPatience = 5 * kRollCallInterval;
// Writing the status takes the thread that saves tokens, so many askers share one.
constexpr Micros kStatusLife = 100 * kMillisecond;
// Of each roll call in the group's token rate, which so covers about a second.
constexpr double kRateWeight = 0.2;
// Each wake-up costs more than the calls do.
constexpr size_t kCallsTogether = 4;
constexpr size_t kIdleCallsTogether = 32;

}  // namespace

class Membership::Impl {
 public:
  Impl(const ClusterConfig& config, const ModelConfig& model, const Layout& layout, Clock& clock,
       Transport& transport, uint64_t seed, std::function<uint64_t()> link_bytes)
      : view(config, model, layout, transport.self().node(), clock.now()),
        clock(clock),
        delays(clock, transport),
        own_lag(view, delays),
        gossiper(
            config, clock, transport, delays, seed, [this] { return own_news(); },
            [this](NodeId node) { return is_link_in_use(node); }),
        transport_(transport),
        boot_(seed),
        link_bytes_(std::move(link_bytes)),
        hub_lanes_(config.settings.hub_lanes),
        ledger_(layout),
        proposer_(view, ledger_, clock, transport),
        commands_(view, clock, transport),
        started_(clock.now()),
        last_tick_(started_ - kRollCallInterval) {}

  void on_message(const Envelope& envelope) {
    const Address from = envelope.from;
    if (envelope.kind == AskForNews::kKind) gateways_.on_message(envelope, clock.now());
    if ((envelope.kind >> 8) == (Gossip::kKind >> 8)) return gossiper.on_message(envelope);
    if ((envelope.kind >> 8) != (RollCall::kKind >> 8) && envelope.kind != HubReport::kKind) return;
    delays.on_message(envelope);
    envelope.handle<HubReport>([&](const HubReport& report) { lane_reports_[from.lane()] = report; });
    envelope.handle<RollCall>([&](const RollCall& call) { on_roll_call(from, call); });
    envelope.handle<NodeReport>([&](const NodeReport& report) { on_report(from.node(), report); });
    envelope.handle<NodeFacts>([&](const NodeFacts& facts) { facts_ = facts; });
    envelope.handle<Convictions>([&](Convictions& kept) {
      if (from == transport_.self()) view.convictions = std::move(kept.all);
    });
    envelope.handle<AuditState>([&](const AuditState& state) { lane_audits_[from.lane()] = state; });
    envelope.handle<LinkVerdict>([&](const LinkVerdict& verdict) {
      if (Member* member = view.find(verdict.node)) member->refusal = verdict.refusal;
    });
    envelope.handle<SetDraining>([&](const SetDraining& order) {
      if (clock.wall() < order.void_from) set_draining(order.draining);
    });
    envelope.handle<ClaimRefused>([&](const ClaimRefused&) {
      transport_.hang_up(from);
      proposer_.on_claim_refused();
    });
    envelope.handle<AdminCommand>([&](const AdminCommand& command) {
      publish(false);
      commands_.on_command(from, command);
    });
    envelope.handle<StatusQuery>([&](const StatusQuery& query) { queries_.emplace_back(from, query.query); });
  }

  void on_link_down(Address peer) {
    Member* member = peer.lane() == kControlLane ? view.find(peer.node()) : nullptr;
    if (!member || !member->live || member == &view.self()) return;
    view.lose(*member, "its link broke");
    call(*member);
  }

  Micros poll() {
    const Micros now = clock.now();
    const bool due = now >= next_tick_;
    if (due) tick(now);
    judge_own_lag(now);
    publish(due);
    if (now >= coverage.next_look()) coverage.look(now);
    if (!queries_.empty()) answer_queries(now);
    commands_.answer(now);
    gossiper.set_draining(drain.is_on());
    return std::min({next_tick_, call_the_roll(now), own_lag.next_call(), gossiper.poll(), delays.poll(),
                     coverage.next_look()});
  }

  void set_draining(bool draining) {
    if (drain.set(draining, clock.now())) announce();
  }

  bool drained() const { return drain.notice_is_over(clock.now()) && state.streams == 0; }

  GroupView view;
  Clock& clock;
  LinkDelays delays;
  OwnLag own_lag;
  CoverageWatch coverage{view};
  std::function<bool(NodeId)> is_link_in_use = [](NodeId) { return false; };
  Gossiper gossiper;
  CoordinatorState state;
  Health health;
  Micros key_alarm_until = 0;
  DrainState drain;
  SchedulingState scheduling;
  Micros status_expires = 0;

 private:
  NodeReport own_report(Micros answers) const {
    NodeReport report{.boot = boot_,
                      .group = view.group(),
                      .answers = answers,
                      .wall = clock.wall(),
                      .draining = drain.is_on(),
                      .drained = drained(),
                      .link_bytes = link_bytes_(),
                      .facts = facts_,
                      .coordinator = state,
                      .delay = health.serving && !facts_.keys_unusable ? own_lag.delay() : std::nullopt,
                      .lags = own_lag.lags(),
                      .can_propose = can_propose(),
                      .workers_reached = view.workers_reached(),
                      .unplaced = view.unplaced_workers(),
                      .cut_from = view.coordinators_unheard_since(clock.now() - kCutPatience),
                      .seeks_spare = proposer_.seeks_spare(),
                      .farthest_part_us = own_lag.farthest_part()};
    for (const auto& [lane, totals] : lane_reports_) add_hub_report(totals, report.hubs);
    for (const auto& [lane, audits] : lane_audits_) {
      report.audits.unaudited = std::max(report.audits.unaudited, audits.unaudited);
      std::ranges::copy(audits.rivals, std::back_inserter(report.audits.rivals));
    }
    return report;
  }

  Gossiper::OwnNews own_news() const {
    return {news_of(view, std::lround(token_rate_)), can_propose(), drain.is_on(), health};
  }

  bool can_propose() const {
    const bool has_listened = clock.now() >= started_ + kListenBeforeProposing ||
                              std::ranges::all_of(view.members(), &Member::heard);
    return has_listened && view.sees_majority() && !is_cut_off_;
  }

  void call(const Member& member) {
    transport_.send(Address::of(member.id),
                    RollCall{clock.now(), health.serving, clock.now() <= key_alarm_until,
                             CacheEra::after(view.convictions).number});
  }

  void on_roll_call(Address from, const RollCall& roll_call) {
    if (view.find(from.node())) transport_.send(from, own_report(roll_call.sent_at));
  }

  void on_report(NodeId from, const NodeReport& report) {
    const Member* member = view.record(from, report, clock.now(), clock.wall());
    if (!member) return;
    delays.add_sample(Address::of(from), report.answers);
    ledger_.record(*member, view);
    if (!member->live) call(*member);
  }

  void record_self() { on_report(view.self().id, own_report(0)); }

  void announce() {
    record_self();
    for (const Member& member : view.members()) {
      if (!member.is_worker() && &member != &view.self())
        transport_.send(Address::of(member.id), view.self().report);
    }
  }

  void judge_own_lag(Micros now) {
    if (own_lag.judge(now)) announce();
    if (now < own_lag.next_call()) return;
    own_lag.note_called();
    for (const Member& member : view.members()) {
      if (!member.is_worker() && &member != &view.self()) call(member);
    }
  }

  void tick(Micros now) {
    const Micros elapsed = now - std::exchange(last_tick_, now);
    const Micros overslept = now - std::exchange(next_tick_, next_beat(now, kRollCallInterval));
    if (overslept > view.config().settings.silence_timeout) MOEHUB_PROBE("membership.woke_from_pause");
    view.tick(now, overslept);
    if (!view.is_outreached()) reached_most_at_ = now;
    is_cut_off_ = now - reached_most_at_ > kOutreachedPatience;
    ledger_.fade(elapsed);
    own_lag.tick(std::llround(ledger_.mean_gap()), now);
    note_link_faults(view, bad_links_, ledger_.mean_gap(), now);
    const uint64_t tokens = ledger_.totals().hubs.tokens;
    const uint64_t new_tokens = tokens - std::exchange(tokens_at_tick_, tokens);
    const double rate = static_cast<double>(new_tokens) * kSecond / elapsed;
    token_rate_ +=
        (rate - token_rate_) * kRateWeight * std::min(elapsed, kRollCallInterval) / kRollCallInterval;
    // A late tick leaves its round less than the interval.
    if (called_ > 0) call_the_roll(kNever);
    called_ = 0;
    calls_together_ = new_tokens == 0 && state.streams == 0 ? kIdleCallsTogether : kCallsTogether;
    if (now >= ballast_at_) send_ballast(now);
    if (view.self().heard) return record_self();
    // A first, unasked report makes the peers call us at once.
    announce();
    call_the_roll(kNever);
  }

  void send_ballast(Micros now) {
    ballast_at_ = now + kBallastPeriod;
    for (const Member& member : view.members()) {
      if (member.live && &member != &view.self())
        transport_.send(Address::of(member.id), Ballast{Bytes(kJumboFrameBytes)});
    }
  }

  // Spread over half the interval: calls made together would hold up this lane's tokens, and time each other.
  Micros call_the_roll(Micros now) {
    const std::vector<Member>& members = view.members();
    for (; called_ < members.size(); ++called_) {
      const Micros due =
          last_tick_ + kRollCallInterval / 2 * (called_ - called_ % calls_together_) / members.size();
      if (due > now) return due;
      if (&members[called_] != &view.self()) call(members[called_]);
    }
    return kNever;
  }

  // Acts on changes to the view. Whatever may have been lost on a link is sent again when `repeat` is set.
  void publish(bool repeat) {
    const bool was_covered = view.missing_coverage().empty();
    if (!view.refresh() && !repeat) return;
    // Otherwise new streams would be saved here as guests for a round, when they could be another group's
    // own.
    if (was_covered && !view.missing_coverage().empty() && view.config().groups().size() > 1)
      gossiper.tell_api_lanes();
    status_expires = 0;
    if (can_propose() != view.self().report.can_propose) {
      announce();
      view.refresh();
    }
    coverage.look(clock.now());
    const bool changed = view.roster().holders != sent_roster_.holders;
    if (changed) tell_hubs(sent_roster_ = view.roster());
    if (changed || view.peers() != sent_peers_)
      tell_hubs(HoldersListed{sent_roster_, sent_peers_ = view.peers()});
    if ((changed || repeat) && view.layout().kind == LayoutKind::kMixed) send_roster_to_runners();
    if (view.has_workers()) proposer_.step(repeat);
  }

  void tell_hubs(const auto& message) {
    for (Lane lane = 0; lane < hub_lanes_; ++lane)
      transport_.send(Address::of(view.self().id, kFirstHubLane + lane), message);
  }

  void send_roster_to_runners() {
    const auto is_span = [&](PartId part) { return view.layout().is_span(part); };
    for (const Member& member : view.members()) {
      const WorkerState& worker = member.report.worker;
      const bool runs_spans =
          std::ranges::any_of(worker.assigned, is_span) || std::ranges::any_of(worker.loaded, is_span);
      if (member.live && runs_spans) transport_.send(Address::of(member.id), sent_roster_);
    }
  }

  void answer_queries(Micros now) {
    if (now >= status_expires) {
      record_self();
      publish(false);
      status_.json = status_json(view, ledger_, health, gossiper.table(), scheduling, gateways_.current(now));
      status_expires = now + kStatusLife;
    }
    for (const auto& [asker, query] : std::exchange(queries_, {})) {
      status_.query = query;
      transport_.send(asker, status_);
    }
  }

  Transport& transport_;
  const uint64_t boot_;
  const std::function<uint64_t()> link_bytes_;
  const Lane hub_lanes_;
  NodeFacts facts_;
  Ledger ledger_;
  BadLinks bad_links_{delays};
  Proposer proposer_;
  GatewayFiles gateways_;
  DrainCommands commands_;
  const Micros started_;
  Micros last_tick_;
  Micros next_tick_ = started_;
  Micros reached_most_at_ = started_;
  bool is_cut_off_ = false;  // from workers that a peer reaches
  size_t called_ = 0;        // members, since the last tick
  size_t calls_together_ = kCallsTogether;
  std::map<Lane, HubReport> lane_reports_;
  std::map<Lane, AuditState> lane_audits_;
  uint64_t tokens_at_tick_ = 0;
  double token_rate_ = 0;
  Micros ballast_at_ = 0;
  Roster sent_roster_;
  std::vector<AuditPeer> sent_peers_;
  std::vector<std::pair<Address, uint64_t>> queries_;
  StatusReply status_;
};

Membership::Membership(const ClusterConfig& config, const ModelConfig& model, const Layout& layout,
                       Clock& clock, Transport& transport, uint64_t seed,
                       std::function<uint64_t()> link_bytes)
    : impl_(std::make_unique<Impl>(config, model, layout, clock, transport, seed, std::move(link_bytes))) {}
Membership::~Membership() = default;

void Membership::on_message(const Envelope& envelope) { impl_->on_message(envelope); }
void Membership::on_link_down(Address peer) { impl_->on_link_down(peer); }
Micros Membership::poll() { return impl_->poll(); }
void Membership::reconfigure(const ClusterConfig& config) {
  impl_->view.reconfigure(config, impl_->clock.now());
  impl_->gossiper.reconfigure(impl_->view.config());
}

const std::string& Membership::missing_coverage() const { return impl_->view.missing_coverage(); }

Coverage Membership::coverage() const { return impl_->coverage.coverage(); }

GroupTable Membership::groups() const { return impl_->gossiper.table_with_distances(); }
Gossiper& Membership::gossiper() { return impl_->gossiper; }

void Membership::keep_links_to(std::function<bool(NodeId)> is_in_use) {
  impl_->is_link_in_use = std::move(is_in_use);
}

const std::string& Membership::lag() const { return impl_->own_lag.reason(); }

bool Membership::peers_seem_to_serve() const {
  const int64_t workers = std::ranges::count_if(impl_->view.members(), &Member::is_worker);
  if (impl_->view.workers_reached() <= workers / 2 || impl_->view.has_majority_on_silent_sites()) return true;
  return std::ranges::any_of(impl_->view.members(), [](const Member& member) {
    return member.live && member.report.hears_another_serve;
  });
}

void Membership::raise_key_alarm(Micros until) { impl_->key_alarm_until = until; }

std::vector<WorkerWord> Membership::workers_words() const {
  std::vector<WorkerWord> words;
  for (const Member& member : impl_->view.members()) {
    if (member.is_worker() && !member.config.spare) words.push_back(member.word);
  }
  return words;
}

bool Membership::draining() const { return impl_->drain.is_on(); }
bool Membership::drained() const { return impl_->drained(); }
void Membership::drain() {
  impl_->set_draining(true);
  impl_->drain.make_final();
}

void Membership::set_state(const CoordinatorState& state) { impl_->state = state; }
void Membership::set_scheduling(const SchedulingState& state) { impl_->scheduling = state; }
void Membership::set_health(const Health& health) {
  if (std::exchange(impl_->health, health) != health) impl_->status_expires = 0;
}

}  // namespace moehub
