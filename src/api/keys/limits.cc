#include "api/keys/limits.h"

#include <algorithm>

#include <fmt/core.h>
#include <xxhash.h>

#include "base/probe.h"
#include "protocol/gateway.h"

namespace moehub {
namespace {

constexpr size_t kCounters = 3;
constexpr Micros kCounterSilence = 2 * kRecountPatience;
constexpr Micros kLongestWait = (kCounters + 1) * kCounterSilence;
// A lane's first request dials its counters, and a busy host takes far longer for that than for an answer.
constexpr Micros kLongestWaitForLinks = 3 * kCounterSilence;
constexpr Micros kLookForLinks = 50 * kMillisecond;
// For the last grants of a counter that has died to reach the next one, so that few are taken back.
constexpr Micros kHandOver = 50 * kMillisecond;
// So long after a key was used, the lane still looks out for the return of its counters.
constexpr Micros kLongestLookOut = 60 * kSecond;

// Nobody is told when a slot is freed, so while one is awaited the lane looks this often.
constexpr Micros kLookForFreedSlots = 5 * kMillisecond;

// A request that is passed to another group stays the same stream.
StreamId counted_as(const StreamId& id) { return id.in_group(0); }

// A counter that passes decides nothing until it has heard how the want ended.
bool is_refusal(UseVerdict verdict) {
  return verdict != UseVerdict::kGranted && verdict != UseVerdict::kPass;
}

ApiError refusal_of(const UseCounted& counted, uint32_t prompts, const KeyHolder& holder) {
  ApiError error{503, "unavailable", "the coordinator that counts this key's requests does not accept it"};
  if (counted.verdict == UseVerdict::kTooManyStreams) {
    error = {429, KeyLimits::kTooManyStreams,
             fmt::format("this key may have {} streams open at once", holder.max_streams)};
  } else if (counted.verdict == UseVerdict::kTooManyPrompts) {
    error = {429, "rate_limit_exceeded",
             fmt::format("this key may send {} prompts a minute", holder.requests_per_minute)};
    error.retry_after_s =
        (counted.debt + cost_of_prompts(prompts, holder.requests_per_minute) - kMostDebt) / kSecond + 1;
  }
  // That one may still wait for a slot.
  if (counted.verdict != UseVerdict::kTooManyStreams) log_refused_key(holder.name, error.code);
  return error;
}

}  // namespace

KeyLimits::KeyLimits(const GroupTable& table, const Clock& clock, Transport& transport)
    : clock_(clock), transport_(transport), gateway_(table.gateway) {
  follow(table);
}

void KeyLimits::follow(const GroupTable& table) {
  coordinators_.clear();
  serving_.clear();
  for (const GroupNews& group : table.groups) {
    for (const CoordinatorLoad& coordinator : group.coordinators) {
      coordinators_.push_back(coordinator.node);
      if (coordinator.serving && group.fresh()) serving_.insert(coordinator.node);
    }
  }
  if (coordinators_.empty()) coordinators_.push_back(transport_.self().node());
  unlisted_ = table.unlisted_coordinators;
  std::erase_if(unlisted_, [this](NodeId node) { return std::ranges::count(coordinators_, node) > 0; });
}

// Best first. Those that are silent are among them, so that their return is noticed, but take no place.
std::vector<NodeId> KeyLimits::counters_of(OwnerId owner) const {
  std::vector<NodeId> ranked = coordinators_;
  ranked.insert(ranked.end(), unlisted_.begin(), unlisted_.end());
  std::ranges::sort(ranked, {},
                    [owner](NodeId node) { return XXH3_64bits_withSeed(&node, sizeof node, owner); });
  auto end = ranked.begin();
  for (size_t live = 0; end != ranked.end() && live < kCounters; ++end) live += !silent_.contains(*end);
  ranked.erase(end, ranked.end());
  return ranked;
}

// The same for every key, so that each way keeps the order of all that the counter is sent.
std::vector<NodeId> KeyLimits::relays_to(NodeId counter) const {
  const NodeId self = transport_.self().node();
  if (counter == self) return {};
  std::vector<NodeId> relays = coordinators_;
  std::ranges::rotate(relays, std::ranges::find(relays, counter));
  std::erase_if(relays, [&](NodeId node) { return node == counter || node == self; });
  std::ranges::stable_partition(relays, [this](NodeId node) { return !silent_.contains(node); });
  relays.resize(std::min(relays.size(), kMostRelays));
  return relays;
}

KeyLimits::Account& KeyLimits::account_of(const std::shared_ptr<Caller>& caller, const std::string& key) {
  Account& account = accounts_[caller->owner()];
  account.caller = caller;
  account.key = key;
  account.used_at = clock_.now();
  poll_by(account.renew_at);
  return account;
}

uint64_t KeyLimits::take(const std::shared_ptr<Caller>& caller, const std::string& key,
                         std::vector<StreamId> streams, uint32_t prompts, Then then, SlotTurn turn,
                         bool waits) {
  const KeyHolder terms = caller->holder();
  if (terms.requests_per_minute == 0) prompts = 0;
  if (prompts == 0 && (terms.max_streams == 0 || streams.empty())) {
    then(std::vector<Slot>(streams.size()));
    return 0;
  }
  Account& account = account_of(caller, key);
  Asking& asking = account.asking[++last_want_] = {std::move(streams),          prompts, std::move(then),
                                                   clock_.now() + kLongestWait, turn,    waits};
  asking.waits_for_links_until = clock_.now() + kLongestWaitForLinks;
  if (waits) {
    account.awaited_until = clock_.now() + kCounterSilence;
    poll_by(0);
  }
  ask(account, last_want_, asking);
  return last_want_;
}

// The report waits for the poll, so that it names the next request in line.
void KeyLimits::withdraw(OwnerId owner, uint64_t want) {
  const auto found = accounts_.find(owner);
  if (found == accounts_.end() || !found->second.asking.contains(want)) return;
  Account& account = found->second;
  const Asking asking = std::move(account.asking.extract(want).mapped());
  if (asking.yet_to_consent) {
    give_back(account.caller, account.key, asking.prompts);
  } else if (asking.prompts > 0) {
    account.withdrawn[want] = {asking.prompts, clock_.now() + kLongestWait};
  }
  account.renew_at = 0;
  poll_by(0);
}

void KeyLimits::give_back(const std::shared_ptr<Caller>& caller, const std::string& key, uint32_t prompts) {
  const Micros cost = cost_of_prompts(prompts, caller->holder().requests_per_minute);
  if (cost == 0) return;
  Account& account = account_of(caller, key);
  account.paid_until -= cost;
  report(account, -static_cast<int32_t>(prompts));
}

Micros KeyLimits::line_moved_at(OwnerId owner) const {
  const auto account = accounts_.find(owner);
  return account == accounts_.end() ? 0 : account->second.line_moved_at;
}

void KeyLimits::refuse_all(const ApiError& error) {
  for (auto& [owner, account] : std::exchange(accounts_, {})) {
    for (auto& [number, asking] : account.asking) asking.then(tl::unexpected(error));
  }
}

KeyUse KeyLimits::use_of(Account& account) const {
  const KeyHolder terms = account.caller->holder();
  KeyUse use{.owner = account.caller->owner(),
             .max_streams = terms.max_streams,
             .requests_per_minute = terms.requests_per_minute,
             .debt = std::max<Micros>(account.paid_until - clock_.now(), 0)};
  const std::vector<StreamId> ended = account.caller->lately_ended();
  std::erase_if(account.slots, [&](const std::weak_ptr<StreamId>& weak) {
    const Slot slot = weak.lock();
    if (!slot || std::ranges::count(ended, *slot) > 0) return true;
    use.held.push_back(counted_as(*slot));
    return false;
  });
  for (const auto& [number, asking] : account.asking) {
    use.awaited.push_back(number);
    if (!asking.waits || (use.first_streams > 0 && use.first_turn < asking.turn)) continue;
    use.first_turn = asking.turn;
    use.first_streams = asking.streams.size();
  }
  return use;
}

void KeyLimits::send(const Account& account, NodeId counter, KeyUse& use) {
  use.is_first = std::ranges::count(account.reported_to, counter) == 0;
  if (counter != transport_.self().node() && !transport_.round_trip(Address::of(counter)))
    unlinked_at_[counter] = clock_.now();
  multipath_.fan_out(use.itinerary, Address::of(counter), relays_to(counter), [&](Address hop) {
    if (!gateway_) return transport_.send(hop, use);
    transport_.send(hop, OnBehalf{account.key, KeyUse::kKind, encoded_message(use)});
  });
}

// The granter has counted the prompts and the grant itself. A silent counter may read this much later, so it
// gets only the debt.
void KeyLimits::report(Account& account, int32_t prompts, NodeId granter,
                       const std::optional<KeyWant>& grant) {
  KeyUse use = use_of(account);
  std::vector<NodeId> counters = counters_of(use.owner);
  for (const NodeId counter : counters) {
    use.prompts = counter == granter || (prompts > 0 && silent_.contains(counter)) ? 0 : prompts;
    use.want = counter == granter ? std::nullopt : grant;
    use.wants_sign_of_life = silent_.contains(counter);
    send(account, counter, use);
  }
  account.reported_to = std::move(counters);
  account.renew_at = clock_.now() + kUseRenewal;
}

void KeyLimits::ask(Account& account, uint64_t number, Asking& asking) {
  KeyUse use = use_of(account);
  std::vector<NodeId> counters = counters_of(use.owner);
  std::erase_if(counters, [this](NodeId node) { return silent_.contains(node); });
  std::ranges::stable_partition(counters, [&](NodeId node) { return !asking.too_slow.contains(node); });
  const auto next =
      std::ranges::find_if(counters, [&](NodeId node) { return !asking.passed.contains(node); });
  asking.insisted = next == counters.end();
  asking.asked = counters.empty() ? 0 : asking.insisted ? counters.front() : *next;
  asking.asked_at = clock_.now();
  if (const Micros from = asking.insisted ? std::min(may_insist_at_, asking.insists_by) : hand_over_until_;
      asking.asked_at < from) {
    asking.asked = 0;
    poll_by(from);
  }
  if (asking.asked == 0) return;
  KeyWant& want = use.want.emplace(want_of(account, number, asking));
  want.prompts = asking.prompts;
  want.insists = asking.insisted;
  want.turn = asking.turn;
  want.waits = asking.waits;
  send(account, asking.asked, use);
}

KeyWant KeyLimits::want_of(const Account& account, uint64_t number, const Asking& asking) {
  KeyWant want{.number = number};
  if (account.caller->holder().max_streams != 0 && !asking.streams.empty()) {
    std::ranges::transform(asking.streams, std::back_inserter(want.streams), counted_as);
    std::ranges::transform(account.caller->lately_ended(), std::back_inserter(want.ended), counted_as);
  }
  return want;
}

void KeyLimits::on_message(const Envelope& envelope) {
  envelope.handle<GroupTable>([this](const GroupTable& table) { follow(table); });
  on_counters_lost(multipath_.on_message(envelope));
  multipath_.receive<UseCounted>(
      envelope, [this](Address from, const UseCounted& counted) { on_counted(from.node(), counted); });
  multipath_.receive<Recount>(envelope, [this](Address from, const Recount& recount) {
    const auto account = accounts_.find(recount.owner);
    if (account == accounts_.end()) return;
    account->second.recounts[from.node()] = recount.number;
    account->second.awaited_until = clock_.now() + kCounterSilence;
    poll_by(0);
  });
}

void KeyLimits::on_counted(NodeId counter, const UseCounted& counted) {
  note_silence(counter, false);
  const auto found = accounts_.find(counted.owner);
  if (found == accounts_.end()) return;
  Account& account = found->second;
  const auto awaited = account.asking.find(counted.want);
  if (awaited == account.asking.end()) return undo_late_grant(account, counter, counted);
  Asking& asking = awaited->second;
  if (!asking.yet_to_consent) {
    if (asking.asked == counter) on_decided(account, asking, counted);
  } else if (std::erase(*asking.yet_to_consent, counter) > 0 && is_refusal(counted.verdict)) {
    MOEHUB_PROBE("api.grant_taken_back");
    turn_down(account, counted);
  }
  use_grants(account);
}

// No other counter has heard of its prompts.
void KeyLimits::undo_late_grant(Account& account, NodeId counter, const UseCounted& counted) {
  const auto withdrawn = account.withdrawn.extract(counted.want);
  if (withdrawn.empty() || counted.verdict != UseVerdict::kGranted) return;
  KeyUse use = use_of(account);
  use.prompts = -static_cast<int32_t>(withdrawn.mapped().prompts);
  send(account, counter, use);
}

void KeyLimits::on_decided(Account& account, Asking& asking, const UseCounted& counted) {
  account.line_moved_at =
      std::max(account.line_moved_at, clock_.now() - std::max<Micros>(counted.slots_granted_ago, 0));
  // From the question, or the debt would grow by its time on the wire with each telling.
  const Micros paid_until = asking.asked_at + counted.debt;
  account.paid_until =
      counted.verdict == UseVerdict::kPass ? std::max(account.paid_until, paid_until) : paid_until;
  if (counted.verdict == UseVerdict::kPass) {
    // Then it answers an earlier question.
    if (asking.insisted) return;
    asking.insists_by = std::min(asking.insists_by, clock_.now() + kWarmUp);
    asking.passed.insert(asking.asked);
    return ask(account, counted.want, asking);
  }
  if (counted.verdict != UseVerdict::kGranted) return turn_down(account, counted);
  KeyWant grant = want_of(account, counted.want, asking);
  grant.is_granted = true;
  report(account, static_cast<int32_t>(asking.prompts), asking.asked, grant);
  std::erase_if(asking.yet_to_consent.emplace(account.reported_to),
                [&](NodeId node) { return node == asking.asked || silent_.contains(node); });
  asking.asked_at = clock_.now();
  asking.give_up_at = kNever;  // each of them answers or falls silent
}

bool KeyLimits::has_consent(const Asking& asking) const {
  return asking.yet_to_consent &&
         std::ranges::all_of(*asking.yet_to_consent, [this](NodeId node) { return silent_.contains(node); });
}

void KeyLimits::use_grants(Account& account) {
  for (auto at = account.asking.begin(); at != account.asking.end();) {
    if (!has_consent(at->second)) {
      ++at;
      continue;
    }
    const Asking asking = std::move(account.asking.extract(at++).mapped());
    std::vector<Slot> slots(asking.streams.size());
    const bool is_limited = account.caller->holder().max_streams != 0;
    for (size_t i = 0; i < slots.size() && is_limited; ++i) {
      account.caller->note_begun(asking.streams[i]);
      account.slots.emplace_back(slots[i] = std::make_shared<StreamId>(asking.streams[i]));
    }
    // After a wait the report must name the next request in line, or a later one could take its slot.
    if (asking.waits) asking.then(std::exchange(slots, {}));
    report(account, 0);
    if (!asking.waits) asking.then(std::move(slots));
  }
}

void KeyLimits::turn_down(Account& account, const UseCounted& counted) {
  const Asking asking = std::move(account.asking.extract(counted.want).mapped());
  if (asking.yet_to_consent || !asking.passed.empty()) {
    // Prompts beyond the limit were never added to the debt.
    const bool is_charged = asking.yet_to_consent && counted.verdict == UseVerdict::kTooManyStreams;
    const int32_t prompts = is_charged ? -static_cast<int32_t>(asking.prompts) : 0;
    account.paid_until += cost_of_prompts(prompts, account.caller->holder().requests_per_minute);
    report(account, prompts);
  }
  asking.then(tl::unexpected(refusal_of(counted, asking.prompts, account.caller->holder())));
}

void KeyLimits::on_link_down(Address peer) { on_counters_lost(multipath_.on_link_down(peer)); }

void KeyLimits::on_counters_lost(const std::vector<Address>& counters) {
  if (accounts_.empty()) return;
  for (const Address counter : counters) note_silence(counter.node(), true);
}

void KeyLimits::note_silence(NodeId node, bool silent) {
  if (silent ? !silent_.insert(node).second : silent_.erase(node) == 0) return;
  if (silent) hand_over_until_ = clock_.now() + kHandOver;
  may_insist_at_ = clock_.now() + kWarmUp;
  poll_by(0);
}

// A counter that serves, and has hardly had time to hear the question, is not silent. Going on without it
// would count twice, as in a split.
bool KeyLimits::awaits_a_link(const Asking& asking) const {
  const Micros now = clock_.now();
  return now < asking.waits_for_links_until &&
         std::ranges::any_of(
             asking.yet_to_consent.value_or(std::vector{asking.asked}),
             [&](NodeId node) {
               const auto unlinked = unlinked_at_.find(node);
               return unlinked != unlinked_at_.end() && now < unlinked->second + kCounterSilence &&
                      serving_.contains(node) && !silent_.contains(node);
             });
}

bool KeyLimits::is_idle(const Account& account) const {
  const Micros now = clock_.now();
  if (!account.slots.empty() || !account.asking.empty() || !account.withdrawn.empty() ||
      account.paid_until > now)
    return false;
  const auto is_silent = [this](NodeId node) { return silent_.contains(node); };
  return now >= account.used_at + kLongestLookOut ||
         std::ranges::none_of(counters_of(account.caller->owner()), is_silent);
}

void KeyLimits::look_after(Account& account, std::vector<Then>& given_up) {
  const Micros now = clock_.now();
  std::erase_if(account.withdrawn, [now](const auto& one) { return now >= one.second.forget_at; });
  for (const auto& [counter, number] : std::exchange(account.recounts, {})) {
    KeyUse use = use_of(account);
    use.recount = number;
    send(account, counter, use);
  }
  for (auto at = account.asking.begin(); at != account.asking.end();) {
    auto& [number, asking] = *at;
    if (now >= asking.give_up_at) {
      given_up.push_back(std::move(asking.then));
      at = account.asking.erase(at);
      continue;
    }
    const bool is_late = asking.asked != 0 && now >= asking.asked_at + kCounterSilence;
    if (is_late && awaits_a_link(asking)) {
      asking.give_up_at = std::max(asking.give_up_at, now + kLongestWait - kCounterSilence);
      poll_by(now + kLookForLinks);
      ++at;
      continue;
    }
    if (is_late) {
      MOEHUB_PROBE("api.counter_silent");
      for (const NodeId node : asking.yet_to_consent.value_or(std::vector{asking.asked}))
        note_silence(node, true);
      // Its late answer may end its silence just before this is asked again.
      if (!asking.yet_to_consent) {
        asking.passed.insert(asking.asked);
        asking.too_slow.insert(asking.asked);
      }
    }
    if (!asking.yet_to_consent && (asking.asked == 0 || silent_.contains(asking.asked)))
      ask(account, number, asking);
    poll_by(asking.asked_at + kCounterSilence);
    ++at;
  }
  use_grants(account);
}

Micros KeyLimits::poll() {
  const Micros now = clock_.now();
  if (now < next_poll_) return next_poll_;
  next_poll_ = kNever;
  std::vector<Then> given_up;
  for (auto at = accounts_.begin(); at != accounts_.end();) {
    Account& account = at->second;
    look_after(account, given_up);
    const bool renews = now >= account.renew_at;
    const bool is_awaited = now < account.awaited_until && !account.slots.empty();
    if (renews || (is_awaited && std::ranges::any_of(account.slots, &std::weak_ptr<StreamId>::expired)))
      report(account, 0);
    if (is_awaited) poll_by(now + kLookForFreedSlots);
    poll_by(account.renew_at);
    at = renews && is_idle(account) ? accounts_.erase(at) : std::next(at);
  }
  for (const Then& then : given_up)
    then(refuse(503, "unavailable", "no coordinator answers that could count this key's requests"));
  return next_poll_;
}

}  // namespace moehub
