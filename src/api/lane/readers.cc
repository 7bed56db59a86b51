#include "api/lane/readers.h"

#include <algorithm>

#include "api/http/no_client.h"
#include "api/requests/choice_list.h"
#include "protocol/backlog.h"
#include "protocol/scheduling.h"

namespace moehub {
namespace {

using Form = Reading::Form;

constexpr Micros kShortestFreeze = 4 * kLongestSweepPeriod;
constexpr size_t kBytesThatASocketTakes = 64 << 10;

Reading errand_for(const Reading& clients, const std::function<void(bool)>& done) {
  return {.form = Form::kEnding,
          .exchange = std::make_shared<NoClient>(done),
          .caller = clients.caller,
          .key = clients.key,
          .take_erasure = [done](const ApiResult<EraseAnswer>& answer) { done(answer.has_value()); }};
}

}  // namespace

Readers::Readers(Front& front, const Clock& clock, Transport& transport, Offload offload)
    : front_(front),
      clock_(clock),
      transport_(transport),
      offload_(std::move(offload)),
      outbox_(transport, front.options.groups.gateway,
              [this](ReaderId wire_id) -> const Reading& {
                return requests_.at(Trip::reader_of(wire_id))->reading();
              }),
      relay_(front.options.groups, clock, outbox_, *this, clock.wall() ^ transport.self().bits) {}

OpenRequest& Readers::add(Reading reading, std::optional<StreamOrder> order, KeyClues clues) {
  note_freeze();
  const ReaderId id = ++last_id_;
  if (order) std::visit([id](auto& one) { one.reader = id; }, *order);
  reading.exchange->watch([this, id] { wake(id); });
  auto request =
      std::make_unique<OpenRequest>(lane_, Agenda::Item(agenda_, id), std::move(reading),
                                    order ? Trip(std::move(*order), std::move(clues)) : Trip(), awake_at_);
  request->count_sleep(slept_);
  request->item().wake();
  return *(requests_[id] = std::move(request));
}

OpenRequest& Readers::begin(Reading reading, StreamOrder order) {
  OpenRequest& request = add(std::move(reading), std::move(order));
  if (!request.refuse_if_stale(0)) request.send();
  return request;
}

OpenRequest* Readers::find(ReaderId id) const {
  const auto found = requests_.find(id);
  return found == requests_.end() ? nullptr : found->second.get();
}

OpenRequest* Readers::wake(ReaderId id) const {
  OpenRequest* request = find(id);
  if (request != nullptr) request->item().wake();
  return request;
}

std::shared_ptr<ChoiceList> Readers::list_of(std::vector<Reading>& readings, Order& order) {
  ChoiceList::FindSaved find;
  if (std::vector<Search> searches = searches_for(order); !searches.empty()) {
    find = [this, searches = std::move(searches)](size_t index, const Reading& clients, const auto& found) {
      find_saved(clients, searches[index], found);
    };
  }
  return std::make_shared<ChoiceList>(lane_, readings, order, std::move(find));
}

void Readers::submit(Shape shape, std::vector<Reading> readings, Order order) {
  const auto list = readings.size() > 1 ? list_of(readings, order) : nullptr;
  for (size_t i = 0; i < readings.size(); ++i) {
    Submission& choice = order.choices[i];
    Reading& reading = readings[i];
    reading.id = choice.id;
    reading.retry_runs_twice = choice.request.background && !choice.idempotent;
    const bool at_once = shape == Shape::kResponse && choice.request.background;
    if (!choice.streamed) reading.form = at_once ? Form::kSnapshot : Form::kWhole;
    choice.request.queued_for = clock_.now() - reading.submitted_at;
    Submit submit{.id = choice.id,
                  .request = std::move(choice.request),
                  .idempotent = choice.idempotent,
                  .up_to_date = reading.form == Form::kSnapshot,
                  .key = choice.key,
                  .last_token = reading.ends_with_its_list ? LastToken::kHeldBack : LastToken::kAtOnce,
                  .sources_read = choice.sources_read,
                  .begins_keyed_list = list && choice.idempotent && i == 0};
    submit.age = submit.request.queued_for + reading.exchange->waited();
    OpenRequest& request =
        add(std::move(reading), std::move(submit), {std::move(choice.unmarked), choice.only_joins});
    if (!request.refuse_if_stale(0)) list ? request.join(list) : request.send();
  }
}

void Readers::attach(Reading reading) {
  const Attach order{.id = reading.id,
                     .owner = reading.caller->owner(),
                     .up_to_date = reading.form == Form::kSnapshot,
                     .passive = reading.take_snapshot || SlotHold::is_poll(reading)};
  begin(std::move(reading), order);
}

void Readers::cancel(Reading reading, std::optional<OwnerId> owner) {
  const Cancel order{.id = reading.id, .owner = owner.value_or(reading.caller->owner())};
  begin(std::move(reading), order);
}

void Readers::erase(Reading reading, Erase order) {
  reading.form = Form::kEnding;
  begin(std::move(reading), std::move(order));
}

void Readers::run_errand(const Reading& clients, StreamOrder order, const std::function<void(bool)>& done) {
  begin(errand_for(clients, done), std::move(order));
}

std::vector<Readers::Search> Readers::searches_for(const Order& order) {
  if (order.choices[0].key.digest == 0) return {};
  std::vector<Search> searches;
  searches.reserve(order.choices.size());
  for (const Submission& choice : order.choices) {
    searches.push_back({Submit{.id = place(choice),
                               .request = {.owner = choice.request.owner},
                               .idempotent = true,
                               .key = choice.key},
                        KeyClues{choice.unmarked, /*only_joins=*/true, /*only_looks=*/true}});
  }
  return searches;
}

SlotLines::FindStreams Readers::search_for(const Order& order, const Reading& clients) {
  if (order.choices[0].key.digest == 0 || clients.caller->holder().max_streams == 0) return {};
  return [this, clients, searches = searches_for(order)](const auto& found) {
    const auto ids = std::make_shared<std::vector<StreamId>>();
    for (const Search& search : searches) {
      look_up(clients, search, [ids, found, own = search.submit.id, count = searches.size()](const auto& id) {
        ids->push_back(id.value_or(std::nullopt).value_or(own));
        if (ids->size() == count) found(std::move(*ids));
      });
    }
  };
}

void Readers::look_up(const Reading& clients, const Search& search, const TakeFoundStream& then) {
  OpenRequest& errand = add(errand_for(clients, [](bool) {}), search.submit, search.clues);
  errand.reading().take_erasure = [&trip = errand.trip(), then](const ApiResult<EraseAnswer>& refusal) {
    if (trip.has_found_its_stream()) return then(trip.id());
    if (refusal.error().status == 404) return then(std::nullopt);
    then(tl::unexpected(refusal.error()));
  };
  errand.send();
}

// A search names erased streams too, so a poll follows. It cannot come first, since its 404 would bar the id.
void Readers::find_saved(const Reading& clients, const Search& search, const TakeFoundStream& found) {
  look_up(clients, search, [this, errand = errand_for(clients, [](bool) {}), found](const auto& id) {
    if (!id || !*id) return found(id);
    Reading poll = errand;
    poll.id = **id;
    poll.form = Form::kSnapshot;
    poll.take_snapshot = [id = poll.id, found](const ApiResult<EarlierStream>& saved) {
      found(saved || saved.error().status != 404 ? std::optional(id) : std::nullopt);
    };
    attach(std::move(poll));
  });
}

void Readers::respond(Reading reading, const HttpResponse& response, Micros created_wall,
                      std::vector<StreamId> sources) {
  if (response.body.size() <= kBytesThatASocketTakes) return reading.exchange->respond(response);
  OpenRequest& request = add(std::move(reading), std::nullopt);
  request.lease().note_created(created_wall, std::move(sources));
  request.reply().give(response);
}

std::vector<GroupId> Readers::groups() const {
  std::vector<GroupId> groups;
  for (const GroupNews& news : relay_.table().groups) groups.push_back(news.group);
  return groups;
}

void Readers::with_all_groups(std::shared_ptr<HttpExchange> exchange, std::function<void()> then) {
  if (knows_all_groups()) return then();
  table_waits_.push_back({std::move(exchange), std::move(then), clock_.now()});
}

// One that has waited too long is refused even if it could now be served: this node may have been frozen.
Micros Readers::end_table_waits() {
  for (TableWait& wait : std::exchange(table_waits_, {})) {
    if (clock_.now() >= wait.since + kHoldTime) {
      front_.send_error(*wait.exchange, {503, "unavailable", kGroupsUnknown});
    } else if (relay_.table().is_whole_for(wait.since)) {
      wait.then();
    } else {
      table_waits_.push_back(std::move(wait));
    }
  }
  return table_waits_.empty()
             ? kNever
             : std::ranges::min_element(table_waits_, {}, &TableWait::since)->since + kHoldTime;
}

void Readers::with_time(const Reading& reading, std::function<void(Micros wall)> then) {
  time_.when_known([this, reading, then = std::move(then)](std::optional<Micros> wall) {
    if (wall) return then(*wall);
    limits_.give_back(reading.caller, reading.key, 1);
    front_.send_error(*reading.exchange,
                      {503, "unavailable", "no majority of coordinators has confirmed this node's clock"});
  });
}

void Readers::fail_all(const std::string& message) {
  slot_lines_.refuse_all({503, "unavailable", message});
  limits_.refuse_all({503, "unavailable", message});
  time_.give_up_waiting();
  for (const TableWait& wait : std::exchange(table_waits_, {}))
    front_.send_error(*wait.exchange, {503, "unavailable", message});
  for (const auto& [id, request] : requests_) request->give_up(message);
}

void Readers::on_message(const Envelope& envelope) {
  if (envelope.kind != Delivered::kKind) note_freeze();
  time_.on_message(envelope);
  relay_.on_message(envelope);
  limits_.on_message(envelope);
  if (envelope.kind == GroupTable::kKind) note_cluster(relay_.table());
  envelope.handle<NewsForGateway>([&](const NewsForGateway& news) { note_cluster(news.table); });
  envelope.handle<FoundErased>([&](const FoundErased& found) {
    const std::set<StreamId> erased = erasure_watch_.on_answer(found);
    if (erased.empty() && !any_awaits_word_) return;
    for (const auto& [id, request] : requests_) request->lease().on_word(erased, clock_.now());
  });
}

void Readers::on_link_down(Address peer) {
  note_freeze();
  outbox_.on_link_down(peer);
  relay_.on_link_down(peer);
  limits_.on_link_down(peer);
}

// A trip that is under way belongs to a request that is still here.
void Readers::on_moved(ReaderId reader, const StreamId& id) { wake(reader)->on_moved(id); }

void Readers::on_opened(Opened opened, Micros as_of) {
  OpenRequest& request = *wake(opened.reader);
  if (relay_.table().lacks_a_group() && !front_.models()->able_to_word(opened.request))
    return request.give_up("this node's cluster file lacks a group, and perhaps this stream's model");
  request.on_opened(std::move(opened), as_of);
  flex_line_.on_opened(request.item().id());
}

void Readers::on_delivered(const Delivered& delivered, Micros as_of) {
  wake(delivered.reader)->on_delivered(delivered, as_of);
}

void Readers::on_ended(const Ended& ended, Micros as_of) {
  OpenRequest& request = *wake(ended.reader);
  if (!request.trip().has<Cancel>() || request.reading().form == Form::kEnding)
    return request.on_ended(ended, as_of);
  Reading reading = std::move(request.reading());
  requests_.erase(ended.reader);
  const Attach order{.id = reading.id, .owner = reading.caller->owner(), .passive = true};
  begin(std::move(reading), order).note_follows_cancel();
}

void Readers::on_erased(const EraseAnswer& answer) { wake(answer.reader)->reply().on_erased(answer); }

void Readers::on_refused(const Refused& refused) {
  OpenRequest& request = *wake(refused.reader);
  if (!flex_line_.keeps(request, refused)) request.on_refused(refused);
}

bool Readers::is_awaited(ReaderId reader) { return !find(reader)->reading().exchange->may_have_left(); }

// Call before anything is sent, since each message is dated as it leaves.
void Readers::note_freeze() {
  const Micros now = clock_.now();
  const Micros frozen = now - std::exchange(awake_at_, now);
  const Micros slept = sleep_.look().total();
  if (const Micros more = slept - std::exchange(slept_, slept); more > 0) {
    lane_.streams_in_cluster = RequestLane::kUncounted;
    for (const auto& [id, request] : requests_) {
      request->count_sleep(slept);
      if (!request->refuse_if_stale(0)) request->lease().on_wall_jump(more, now);
    }
  }
  if (frozen < kShortestFreeze) return;
  lane_.streams_in_cluster = RequestLane::kUncounted;
  for (const auto& [id, request] : requests_) {
    if (!request->refuse_if_stale(frozen)) request->lease().on_hold_up(frozen, now);
  }
}

void Readers::note_cluster(const GroupTable& table) {
  uint32_t streams = 0;
  for (const GroupNews& group : table.groups) streams += group.streams();
  lane_.streams_in_cluster =
      std::ranges::all_of(table.groups, &GroupNews::fresh) ? streams : RequestLane::kUncounted;
}

// The relay goes last, because advancing may give it a reader to watch over.
Micros Readers::poll() {
  note_freeze();
  const Micros time_due = time_.poll();
  const Micros table_due = end_table_waits();
  const Micros requests_due = advance_requests();
  const Micros lines_due = slot_lines_.poll();
  const Micros limits_due = limits_.poll();
  const Micros relay_due = relay_.poll();
  const Micros outbox_due = outbox_.send_waiting() ? clock_.now() + kLookForRoomInterval : kNever;
  report_open_answers();
  return agenda_.any_due()
             ? clock_.now()
             : std::min({time_due, table_due, requests_due, lines_due, limits_due, relay_due, outbox_due});
}

void Readers::report_open_answers() {
  const bool any = requests_.size() > lane_.keeping_slots;
  if (std::exchange(answers_open_, any) != any)
    transport_.send(Address::of(transport_.self().node()), AnswersOpen{any});
}

// Writing here, not as each message comes, puts all that is waiting for one client in one system call.
Micros Readers::advance_requests() {
  // The control lane must still hear that the flex line has emptied.
  if (requests_.empty() && flex_unsent_ == 0 && !agenda_.any_due()) return kNever;
  const Micros now = clock_.now();
  if (now >= next_sweep_) sweep(now);
  agenda_.run(now, std::bind_front(&Readers::find, this), [&](OpenRequest& request) {
    if (!request.advance(now, scratch_, offload_)) requests_.erase(request.item().id());
  });
  return std::min(next_sweep_, agenda_.next_alarm());
}

void Readers::sweep(Micros now) {
  const Micros keep_alive = lane_.http_limits().keep_alive_period;
  const Micros period = std::min(keep_alive / 10, kLongestSweepPeriod);
  next_sweep_ = now + period;
  front_.keyring->refresh();
  std::map<StreamId, HeldStream> held;
  any_awaits_word_ = false;
  for (const auto& [id, request] : requests_) {
    const std::optional<HeldStream> stream = request->look(now, /*quiet_since=*/now - keep_alive + period);
    // Only a reader that was opened is known to be the owner's.
    if (stream && (stream->created_wall != kNever || !held.contains(stream->id))) held[stream->id] = *stream;
    any_awaits_word_ |= request->lease().awaits_word();
  }
  erasure_watch_.ask_about(held, relay_.table(), now);
  look_after_lists();
  // First, since most of those that it sends to a full queue come straight back.
  if (std::exchange(flex_unsent_, flex_line_.unsent()) != flex_line_.unsent())
    transport_.send(Address::of(transport_.self().node()), FlexAtLane{flex_unsent_});
  flex_line_.look();
}

void Readers::look_after_lists() {
  std::vector<ChoiceList*> lists;
  for (const auto& [id, request] : requests_) {
    ChoiceList* list = request->list();
    if (list && list->is_streamed() && request->trip().has<Submit>() && std::ranges::count(lists, list) == 0)
      lists.push_back(list);
  }
  for (ChoiceList* list : lists) list->look();
  if (!lists.empty() && !relay_.table().gateway)
    transport_.send(Address::of(transport_.self().node()), AskForNews{});
}

}  // namespace moehub
