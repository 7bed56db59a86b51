#include "engine/hub/room_finder.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/waits.h"

namespace moehub {
namespace {

// The primary's and the first mirror's.
constexpr size_t kReservedCopies = 2;

}  // namespace

RoomFinder::RoomFinder(const EngineContext& context, RouteTable& routes, RunnerWatch& watch)
    : context_(context), routes_(routes), watch_(watch), random_(context.seed) {}

void RoomFinder::find(const FindRoom& request, Micros now) {
  const auto [entry, is_new] = searches_.try_emplace(request.id);
  Search& search = entry->second;
  if (search.phase == Search::Phase::kFound) tell(request.id, true);
  if (!is_new) return;
  search.request = {.name = CacheName::of(request.id, request.generation),
                    .capacity = capacity_for(request.generation, context_.config),
                    .turn = request.turn,
                    .may_displace_mirrors = request.may_displace_mirrors};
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
  tell(id, outlook == Outlook::kReserved);
  if (outlook == Outlook::kNever) return give_up(id);
  search.phase = Search::Phase::kFound;
  set_due(search, now + waits::kPromiseLife);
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
  // At random, or the same requests would share out the room again in the same way.
  set_due(search,
          waits::on_a_tick(now + waits::kRoomRetry / 2 + static_cast<Micros>(random_() % waits::kRoomRetry)));
}

void RoomFinder::give_up(const StreamId& id) {
  const auto entry = searches_.extract(id);
  if (!entry) return;
  const Search& search = entry.mapped();
  due_.erase({search.due, id});
  routes_.leave(search.track);
  for (const Address runner : search.asked) context_.transport.send(runner, Unreserve{id});
}

std::optional<RoomFinder::Found> RoomFinder::take(const StreamId& id) {
  const auto entry = searches_.extract(id);
  if (!entry) return std::nullopt;
  Search& search = entry.mapped();
  due_.erase({search.due, id});
  // Another attempt at the same request has been saved.
  if (search.phase != Search::Phase::kFound) tell(id, true);
  return Found{search.track, std::move(search.asked)};
}

void RoomFinder::poll(Micros now) {
  if (std::exchange(routes_version_, routes_.version()) != routes_.version()) {
    const bool lacks_a_span = routes_.runners().empty();
    if (is_in_outage_.value_or(false) && !lacks_a_span) held_until_ = now + waits::kPausedStreamsFirst;
    if (is_in_outage_ || !lacks_a_span) is_in_outage_ = lacks_a_span;
    for (auto next = searches_.begin(); next != searches_.end();) {
      if (Search& search = next++->second; search.phase == Search::Phase::kAsking) advance(search, now);
    }
  }
  while (next_due() <= now) {
    const StreamId id = due_.begin()->second;
    Search& search = searches_.at(id);
    if (search.phase == Search::Phase::kFound) {
      give_up(id);
    } else if (search.phase == Search::Phase::kWaiting) {
      begin_attempt(search, now);
    } else {
      for (const Question& question : search.questions) {
        if (question.answer) continue;
        watch_.doubt(question.runner, waits::kLocateRepeat, now);
        ask(search, question);
      }
      set_due(search, now + std::clamp(now - search.since, waits::kLocateRepeat, waits::kRoomRetry));
    }
  }
}

uint32_t RoomFinder::waiting() const {
  return std::ranges::count_if(searches_, [](const auto& entry) {
    return entry.second.was_refused && entry.second.phase != Search::Phase::kFound;
  });
}

void RoomFinder::set_due(Search& search, Micros due) {
  due_.erase({std::exchange(search.due, due), search.id()});
  due_.emplace(due, search.id());
}

void RoomFinder::tell(const StreamId& id, bool fits) {
  context_.transport.send(Address::of(context_.transport.self().node()), RoomFound{id, fits});
}

}  // namespace moehub
