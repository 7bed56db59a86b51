#include "engine/hub/room_finder.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/hub/room_growth.h"
#include "engine/tuning/routes.h"
#include "engine/tuning/waits.h"
#include "plan/cost_model.h"
#include "protocol/block_names.h"

namespace moehub {

RoomFinder::RoomFinder(const EngineContext& context, RouteTable& routes, RunnerWatch& watch,
                       SharedPrompts& prompts)
    : context_(context), routes_(routes), watch_(watch), prompts_(prompts), random_(context.seed) {}

void RoomFinder::find(const FindRoom& request, uint64_t era, Micros now) {
  const auto [entry, is_new] = searches_.try_emplace(request.id);
  Search& search = entry->second;
  if (search.phase == Search::Phase::kFound) tell(search, true);
  if (!is_new) return;
  const SharingScope scope{request.owner, request.team, request.cache_salt};
  const RoomGrowth growth(request.generation, context_.config);
  search.request = {
      .name = CacheName::of(request.id, request.generation),
      .capacity = growth.first_capacity(),
      .turn = request.turn,
      .may_displace_mirrors = request.may_displace_mirrors,
      .flex = request.flex,
      .final_capacity = growth.final_capacity(),
      .names = in_era(reusable_blocks(context_.model_fingerprint, scope, request.generation), era)};
  search.priority = request.priority;
  search.owner = request.owner;
  search.track = routes_.join();
  set_due(search, now);
}

void RoomFinder::begin_attempt(Search& search, Micros now) {
  if (now < held_until_) return set_due(search, held_until_);
  search.phase = Search::Phase::kAsking;
  search.request.attempt = ++last_attempt_;
  search.since = now;
  set_due(search, now + waits::kLocateRepeat);
  advance(search, now);
}

void RoomFinder::on_reserved(Address from, const Reserved& answer, Micros now) {
  const auto found = searches_.find(answer.id);
  if (found == searches_.end()) return;
  Search& search = found->second;
  if (search.phase != Search::Phase::kAsking || search.request.attempt != answer.attempt) return;
  for (Question& question : search.questions) {
    if (question.runner == from && question.span == answer.span) question.answer = answer.room;
  }
  advance(search, now);
}

// May erase the search.
void RoomFinder::advance(Search& search, Micros now) {
  const StreamId id = search.id();
  Outlook outlook = routes_.runners().empty() ? Outlook::kLacking : Outlook::kReserved;
  for (PartId span = 0; span < context_.layout.spans.size() && outlook < Outlook::kLacking; ++span)
    outlook = std::max(outlook, advance_span(search, span));
  if (outlook == Outlook::kLacking) return wait(search, now);
  if (outlook == Outlook::kOpen) return;
  if (outlook == Outlook::kNever) {
    tell(search, false);
    return give_up(id);
  }
  search.phase = Search::Phase::kHolding;
  search.since = now;
  if (!search.request.names.empty()) {
    search.unanswered = routes_.runners();
    search.usher = prompts_.usher_of(search.request.names.front());
  }
  prompts_.begin({id, search.request.flex, search.request.names, search.priority, search.owner});
  ask_for_prefixes(search, now);
  settle_prefix(search, now);
}

void RoomFinder::ask_for_prefixes(Search& search, Micros now) {
  const HoldPrefixes question{search.id(), search.request.attempt, search.request.capacity,
                              search.request.names};
  for (const Address runner : search.unanswered) context_.transport.send(runner, question);
  set_due(search, now + waits::until_asked_again(now - search.since));
}

void RoomFinder::on_held(Address from, const PrefixesHeld& held, Micros now) {
  heard_from_.insert(from);
  const auto found = searches_.find(held.id);
  if (found == searches_.end()) return;
  Search& search = found->second;
  if (!held.offers.empty()) search.asked.insert(from);
  if (search.phase != Search::Phase::kHolding || search.request.attempt != held.attempt ||
      std::erase(search.unanswered, from) == 0) {
    return;
  }
  for (const SpanOffer& offer : held.offers) {
    if (context_.layout.is_span(offer.span)) search.held.push_back({from, offer});
  }
  // What was computed between the others' answers and the usher's is in neither.
  if (from == search.usher && now - search.since > waits::kLocateRepeat &&
      search.request.names.size() >= kBlocksWorthAskingTwice &&
      !std::exchange(search.has_asked_twice, true)) {
    search.since = now;
    search.unanswered = routes_.runners();
    return ask_for_prefixes(search, now);
  }
  settle_prefix(search, now);
}

// The longer the more is at stake. A silent runner's blocks are likely to be at a mirror too, but nobody can
// stand in for the usher.
bool RoomFinder::awaits_prefixes(const Search& search, Micros now) const {
  const Micros waited = now - search.since;
  const Micros for_a_block = context_.tuning.heavy ? waits::kForAHeavyBlock : waits::kForALightBlock;
  const Micros patience = std::min(for_a_block * std::ssize(search.request.names), waits::kMostForBlocks);
  const auto is_awaited = [&](Address runner) {
    const RouteTable::Standing standing = routes_.standing(runner);
    if (standing == RouteTable::Standing::kUnlinked || waited >= waits::kLocateLimit) return false;
    // Its link may have to be dialled first, which takes as long for a short prompt as for a long one.
    const bool is_new = !heard_from_.contains(runner);
    if (runner == search.usher && (is_new || waited < waits::kLocateRepeat + 8 * patience)) return true;
    const Micros unit = is_new ? 4 * patience : patience;
    if (standing != RouteTable::Standing::kSound) return waited < unit;
    return waited < waits::kLocateRepeat + 4 * unit || is_on(routes_.wanted(search.track), runner);
  };
  if (std::ranges::count(search.unanswered, search.usher) > 0 && is_awaited(search.usher)) return true;
  for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
    const bool may_have_some =
        std::ranges::any_of(search.held, [&](const RunnerOffer& it) { return it.offer.span == span; }) ||
        std::ranges::any_of(search.unanswered,
                            [&](Address runner) { return !routes_.is_gone(runner, span); });
    if (!may_have_some) return false;
  }
  return std::ranges::any_of(search.unanswered, is_awaited);
}

bool RoomFinder::settle_prefix(Search& search, Micros now) {
  if (!routes_.runners().empty()) {
    if (awaits_prefixes(search, now)) return false;
    const Route& wanted = routes_.wanted(search.track);
    std::erase_if(search.held, [&](const RunnerOffer& it) {
      return routes_.is_gone(it.runner, it.offer.span) || routes_.is_dead_end(it.runner, it.offer.span);
    });
    search.cached_tokens = find_start_point(search.held, wanted, search.request.names.size() * kBlockRows)
                               .value_or(StartPoint{})
                               .position;
    search.cached_tokens = std::max(search.cached_tokens, prompts_.forecast(search.id(), now).promised);
  }
  search.phase = Search::Phase::kFound;
  tell(search, true);
  search.since = now;
  set_due(search, now + waits::kUsualSaving);
  return true;
}

// Asks the span's holders in turn. One that has fallen silent is no longer among them.
RoomFinder::Outlook RoomFinder::advance_span(Search& search, PartId span) {
  const std::vector<Address> holders = routes_.best_holders(search.track, span);
  const size_t copies = search.request.may_displace_mirrors ? 1 : kReservedCopies;
  size_t reserved = 0;
  size_t open = 0;
  size_t too_small = 0;
  for (const Address runner : holders) {
    if (reserved + open == copies) break;
    const auto question = std::ranges::find_if(
        search.questions, [&](const Question& it) { return it.runner == runner && it.span == span; });
    const std::optional<Room> answer = question == search.questions.end() ? std::nullopt : question->answer;
    if (question == search.questions.end()) {
      search.asked.insert(runner);
      ask(search, search.questions.emplace_back(Question{runner, span}));
    }
    open += !answer;
    reserved += answer == Room::kReserved;
    too_small += answer == Room::kNever;
  }
  if (open > 0) return Outlook::kOpen;
  if (holders.empty()) return Outlook::kLacking;
  if (too_small == holders.size()) return Outlook::kNever;
  return reserved >= std::min(copies, holders.size() - too_small) ? Outlook::kReserved : Outlook::kLacking;
}

void RoomFinder::ask(const Search& search, const Question& question) {
  Reserve message = search.request;
  message.span = question.span;
  for (const Question& earlier : search.questions) {
    if (&earlier == &question) break;
    if (earlier.runner == question.runner && earlier.answer != Room::kNever)
      message.earlier_spans.push_back(earlier.span);
  }
  context_.transport.send(question.runner, message);
}

void RoomFinder::wait(Search& search, Micros now) {
  MOEHUB_PROBE("engine.request_waiting");
  for (const Question& question : std::exchange(search.questions, {})) {
    if (question.answer.value_or(Room::kReserved) == Room::kReserved)
      context_.transport.send(question.runner, Unreserve{.id = search.id(), .keeps_turn = true});
  }
  search.phase = Search::Phase::kWaiting;
  search.was_refused = true;
  set_due(search, waits::on_a_tick(now + waits::until_room_retry(random_(), 0)));
}

void RoomFinder::give_up(const StreamId& id) {
  const auto entry = searches_.extract(id);
  if (!entry) return;
  const Search& search = entry.mapped();
  due_.erase({search.due, id});
  routes_.leave(search.track);
  prompts_.end(id);
  for (const Address runner : search.asked) context_.transport.send(runner, Unreserve{id});
}

std::optional<RoomFinder::Found> RoomFinder::take(const StreamId& id) {
  const auto entry = searches_.extract(id);
  if (!entry) return std::nullopt;
  Search& search = entry.mapped();
  due_.erase({search.due, id});
  // Another attempt at the same request has been saved.
  if (search.phase != Search::Phase::kFound) tell(search, true);
  return Found{search.track, std::move(search.asked)};
}

void RoomFinder::poll(Micros now) {
  if (routes_.has_changed_since(routes_version_)) {
    const bool lacks_a_span = routes_.runners().empty();
    if (is_in_outage_.value_or(false) && !lacks_a_span) held_until_ = now + waits::kPausedStreamsFirst;
    if (is_in_outage_ || !lacks_a_span) is_in_outage_ = lacks_a_span;
    for (auto next = searches_.begin(); next != searches_.end();) {
      Search& search = next++->second;
      if (search.phase == Search::Phase::kHolding) settle_prefix(search, now);
      if (search.phase == Search::Phase::kAsking) advance(search, now);
    }
  }
  while (next_due() <= now) {
    const StreamId id = due_.begin()->second;
    Search& search = searches_.at(id);
    if (search.phase == Search::Phase::kFound && now >= search.since + waits::kPromiseLife) {
      give_up(id);
    } else if (search.phase == Search::Phase::kFound) {
      prompts_.end(id);
      set_due(search, search.since + waits::kPromiseLife);
    } else if (search.phase == Search::Phase::kWaiting) {
      begin_attempt(search, now);
    } else if (search.phase == Search::Phase::kHolding) {
      if (settle_prefix(search, now)) continue;
      for (const Address runner : search.unanswered) watch_.doubt(runner, waits::kLocateRepeat, now);
      ask_for_prefixes(search, now);
    } else {
      for (const Question& question : search.questions) {
        if (question.answer) continue;
        watch_.doubt(question.runner, waits::kLocateRepeat, now);
        ask(search, question);
      }
      set_due(search, now + waits::until_asked_again(now - search.since));
    }
  }
}

uint32_t RoomFinder::waiting() const {
  return std::ranges::count_if(searches_, [](const auto& entry) {
    return entry.second.was_refused && entry.second.phase < Search::Phase::kHolding;
  });
}

void RoomFinder::set_due(Search& search, Micros due) {
  due_.erase({std::exchange(search.due, due), search.id()});
  due_.emplace(due, search.id());
}

void RoomFinder::tell(const Search& search, bool fits) {
  context_.transport.send(context_.control_lane(), RoomFound{search.id(), fits, search.cached_tokens,
                                                             search.request.name.generation_hash});
}

}  // namespace moehub
