#include "api/keys/counter.h"

#include <algorithm>

#include "base/beat.h"
#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kSlotLease = 5 * kUseRenewal;
constexpr Micros kSavePeriod = kSecond;

}  // namespace

bool UseCounter::is_warm() { return clock_.now() >= awake_.since() + kWarmUp; }

Micros UseCounter::debt_of(const Account& account) const {
  return std::max<Micros>(account.paid_until - clock_.now(), 0);
}

// Two counters must not decide at once.
bool UseCounter::may_decide(const Account& account) {
  return is_warm() && !account.may_lack_debt && clock_.now() >= account.passes_until &&
         std::ranges::all_of(account.holders,
                             [](const auto& holder) { return holder.second.passed.empty(); });
}

void UseCounter::on_message(const Envelope& envelope) {
  multipath_.relay<KeyUse>(envelope);
  multipath_.relay<UseCounted>(envelope);
  multipath_.relay<Recount>(envelope);
  multipath_.receive<KeyUse>(envelope, [this](Address from, KeyUse& use) { on_use(from, use); });
  on_lanes_lost(multipath_.on_message(envelope));
}

void UseCounter::on_use(Address from, KeyUse& use) {
  Account& account = note(from, use);
  const bool is_overdrawn = use.prompts > 0 && debt_of(account) > kMostDebt;
  account.paid_until = std::min(account.paid_until, clock_.now() + kMostDebt);
  settle_waiting(use.owner, account);
  if (use.wants_sign_of_life) account.passes_until = clock_.now() + kWarmUp;
  if (!use.want) {
    if (use.wants_sign_of_life) multipath_.answer(from, UseCounted{use.owner});
  } else if (use.want->is_granted) {
    // A debt that is only copied can be too high.
    if (!is_overdrawn || clock_.now() >= account.contests_prompts_until)
      return consider(use.owner, account, from, std::move(*use.want));
    multipath_.answer(from, UseCounted{use.owner, use.want->number, UseVerdict::kTooManyPrompts, kMostDebt});
  } else if (use.want->insists || may_decide(account)) {
    account.passes_until = 0;
    for (auto& [lane, holder] : account.holders) holder.passed.clear();
    consider(use.owner, account, from, std::move(*use.want));
  } else {
    MOEHUB_PROBE("api.counter_passed");
    account.holders[from].passed.insert(use.want->number);
    multipath_.answer(from, UseCounted{use.owner, use.want->number, UseVerdict::kPass, debt_of(account)});
  }
}

UseCounter::Account& UseCounter::note(Address from, const KeyUse& use) {
  const Micros now = clock_.now();
  const auto [found, is_new] = accounts_.try_emplace(use.owner);
  Account& account = found->second;
  account.max_streams = use.max_streams;
  account.requests_per_minute = use.requests_per_minute;
  if (is_new) account.may_lack_debt = use.requests_per_minute != 0 && now < awake_.since() + kMostDebt;
  Holder& holder = account.holders[from];
  holder.held = use.held;
  holder.first_turn = use.first_turn;
  holder.first_streams = use.first_streams;
  holder.recounted = std::max(holder.recounted, use.recount);
  holder.lapses_at = now + kSlotLease;
  const auto is_awaited = [&](uint64_t want) { return std::ranges::count(use.awaited, want) > 0; };
  const bool has_asked_the_others = std::erase_if(holder.passed, std::not_fn(is_awaited)) > 0 ||
                                    (use.want && (use.want->insists || use.want->is_granted));

  // It may have waited out a freeze. If it is fresh, the lane's next report mends that while the counter is
  // cold.
  const Micros sent_at = now < awake_.since() + kUseRenewal ? awake_.frozen_at() : now;
  account.paid_until = std::max(account.paid_until, sent_at);
  if (!is_new) account.paid_until += cost_of_prompts(use.prompts, use.requests_per_minute);
  // Not otherwise, since another lane may have given prompts back after this one last heard.
  if (is_new || !is_warm() || use.wants_sign_of_life || use.is_first || account.may_lack_debt)
    account.paid_until = std::max(account.paid_until, sent_at + use.debt);
  account.awaits_book |= account.may_lack_debt && book_ != nullptr;
  read_debt(use.owner, account);
  account.may_lack_debt &= !has_asked_the_others;

  std::erase_if(holder.granted, [&](const auto& grant) { return !is_awaited(grant.first); });
  account.waiting.remove_if(
      [&](const Waiting& one) { return one.from == from && !is_awaited(one.want.number); });
  return account;
}

// A client whose stream has just ended at one node may be asking at another before the first has said so.
void UseCounter::consider(OwnerId owner, Account& account, Address from, KeyWant want) {
  if (has_slots_for(account, want)) return decide(owner, account, from, want);
  const Recount recount{owner, ++last_recount_};
  for (auto& [lane, holder] : account.holders) {
    if (lane == from || (holder.held.empty() && holder.granted.empty() && holder.first_streams == 0)) {
      holder.recounted = recount.number;
    } else {
      multipath_.answer(lane, recount);
    }
  }
  account.waiting.push_back({from, std::move(want), recount.number, clock_.now() + kRecountPatience});
  next_sweep_ = std::min(next_sweep_, account.waiting.back().until);
  settle_waiting(owner, account);
}

void UseCounter::settle_waiting(OwnerId owner, Account& account) {
  account.waiting.remove_if([&](const Waiting& one) {
    const auto has_answered = [&](const auto& holder) { return holder.second.recounted >= one.recount; };
    if (clock_.now() < one.until && (one.want.waits || !std::ranges::all_of(account.holders, has_answered)) &&
        !has_slots_for(account, one.want)) {
      return false;
    }
    decide(owner, account, one.from, one.want);
    return true;
  });
}

void UseCounter::decide(OwnerId owner, Account& account, Address from, const KeyWant& want) {
  const Micros now = clock_.now();
  const Micros debt = debt_of(account) + cost_of_prompts(want.prompts, account.requests_per_minute);
  UseVerdict verdict = UseVerdict::kGranted;
  if (!has_slots_for(account, want)) {
    verdict = UseVerdict::kTooManyStreams;
  } else if (debt > kMostDebt) {
    verdict = UseVerdict::kTooManyPrompts;
  } else {
    account.paid_until = now + debt;
    account.holders[from].granted[want.number] = want.streams;
    if (want.waits) account.slots_granted_at = now;
    if (want.prompts > 0) account.contests_prompts_until = now + kSlotLease;
  }
  multipath_.answer(from, UseCounted{owner, want.number, verdict, debt_of(account),
                                     account.slots_granted_at ? now - *account.slots_granted_at : kNever});
}

// A stream counts once, however many read it, and one that counts already may be read past the limit.
bool UseCounter::has_slots_for(const Account& account, const KeyWant& want) {
  if (want.streams.empty()) return true;
  std::set<StreamId> open;
  size_t kept = 0;
  for (const auto& [lane, holder] : account.holders) {
    if (holder.first_turn < want.turn) kept += holder.first_streams;
    open.insert(holder.held.begin(), holder.held.end());
    for (const auto& [number, streams] : holder.granted) open.insert(streams.begin(), streams.end());
  }
  for (const StreamId& id : want.ended) open.erase(id);
  const size_t before = open.size();
  open.insert(want.streams.begin(), want.streams.end());
  return open.size() == before || open.size() + kept <= account.max_streams;
}

void UseCounter::on_link_down(Address peer) { on_lanes_lost(multipath_.on_link_down(peer)); }

// A lane that lives dials again within that time. The slots of one that has died are free for the first who
// waits for a recount.
void UseCounter::on_lanes_lost(const std::vector<Address>& lanes) {
  for (const Address lane : lanes) {
    for (auto& [owner, account] : accounts_) {
      const auto holder = account.holders.find(lane);
      if (holder != account.holders.end())
        holder->second.lapses_at = std::min(holder->second.lapses_at, clock_.now() + kRecountPatience);
    }
  }
}

void UseCounter::read_debt(OwnerId owner, Account& account) {
  if (!account.awaits_book || !book_->is_ready()) return;
  account.awaits_book = false;
  if (const Micros debt = book_->debt_of(owner); debt > 0)
    account.paid_until = std::max(account.paid_until, clock_.now() + debt);
}

// A debt that is paid within the period is not worth a write.
void UseCounter::save_debts() {
  const Micros now = clock_.now();
  std::map<OwnerId, Micros> changed;
  for (auto& [owner, account] : accounts_) {
    read_debt(owner, account);
    if (std::abs(std::max(account.paid_until, now) - std::max(account.saved_until, now)) < kSavePeriod)
      continue;
    account.saved_until = account.paid_until;
    changed[owner] = debt_of(account);
  }
  if (changed.empty()) return;
  book_->save(changed);
  next_save_ = now + kSavePeriod;
}

Micros UseCounter::poll() {
  const Micros now = clock_.now();
  if (now < next_sweep_) return next_sweep_;
  next_sweep_ = next_beat(now, Awake::kPeriod);
  const bool has_listened = is_warm();
  if (book_ != nullptr && !accounts_.empty() && now >= next_save_ && book_->is_ready()) save_debts();
  for (auto at = accounts_.begin(); at != accounts_.end();) {
    auto& [owner, account] = *at;
    if (has_listened)
      std::erase_if(account.holders, [&](const auto& holder) { return now >= holder.second.lapses_at; });
    settle_waiting(owner, account);
    if (!account.waiting.empty()) next_sweep_ = std::min(next_sweep_, account.waiting.front().until);
    const bool is_idle = account.holders.empty() && account.waiting.empty() && account.paid_until <= now;
    at = is_idle ? accounts_.erase(at) : std::next(at);
  }
  return next_sweep_;
}

}  // namespace moehub
