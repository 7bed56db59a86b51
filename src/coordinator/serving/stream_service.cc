#include "coordinator/serving/stream_service.h"

#include <algorithm>

#include "base/answer_layout.h"
#include "base/check.h"
#include "base/probe.h"
#include "coordinator/erasing/erase_orders.h"
#include "coordinator/replica_options.h"
#include "coordinator/serving/keyed_lists.h"
#include "coordinator/serving/stream_listing.h"
#include "protocol/convictions.h"
#include "streams/ledger/ledger_exchange.h"
#include "streams/ledger/usage.h"

namespace moehub {
namespace {

constexpr Micros kTickInterval = 250 * kMillisecond;
constexpr Micros kSweepInterval = 500 * kMillisecond;
// In the computing of a group whose lines move. Longer than a hub takes to name a waiting stream again.
constexpr Micros kLongestLull = 2 * kSecond;
// Bounds the work that one sweep can start after a long outage.
constexpr size_t kMostOpensPerSweep = 512;

// The scheduler sets how many may run.
Admission admission_for(const StreamOptions& options) {
  return {0, options.settings.max_queued_streams, options.max_prompt_positions};
}

auto answer_once_saved(Transport& transport, Address to, auto answer) {
  return [&transport, to, answer = std::move(answer)](bool saved) {
    if (saved) return transport.send(to, answer);
    transport.send(
        to, Refused{answer.reader, Refusal::kUnavailable, "no majority of coordinators saved it in time"});
  };
}

}  // namespace

StreamService::StreamService(StreamOptions options, const Clock& clock, Transport& transport, Store& store,
                             uint64_t seed)
    : options_(std::move(options)),
      lane_clock_(clock),
      clock_(clock),
      transport_(transport),
      replica_(replica_options(options_.settings, options_.group, options_.members, options_.takeover,
                               options_.newest_format),
               clock, transport, store, *this, seed),
      closure_(replica_, clock),
      admissions_{admission_for(options_), admission_for(options_)},
      scheduler_(options_, condition_, clock_, transport, admissions_),
      hubs_(transport, options_.settings.hub_lanes),
      seeker_(clock, transport, options_.settings.hub_lanes, seed),
      hosts_(options_, clock_, transport, hubs_, seeker_, admissions_, seed),
      guests_(options_, clock_, transport, hubs_, admissions_, closure_),
      driving_(options_, condition_, clock_, transport, replica_, admissions_, hosts_),
      streams_(replica_, clock_),
      readers_(options_, condition_, clock_, transport, replica_, admissions_, driving_, streams_),
      intake_(options_, condition_, clock_, replica_, admissions_, hosts_, guests_, streams_, readers_,
              closure_),
      copy_desk_(clock, transport, replica_, hosts_.groups(), seed,
                 std::bind_front(&Intake::on_submit, &intake_)) {}

void StreamService::on_message(const Envelope& envelope) {
  switch (envelope.kind >> 8) {
    case TokensMade::kKind >> 8:
      return on_driving_message(envelope);
    case Submit::kKind >> 8:
      return on_reader_message(envelope);
    case RowsHeld::kKind >> 8:
      return seeker_.on_message(envelope);
    default:
      envelope.handle<ClosureQuery>(
          [&](const ClosureQuery& query) { on_closure_query(envelope.from, query); });
      envelope.handle<ListStreams>([&](const ListStreams& query) {
        if (envelope.from.node() != transport_.self().node()) return;
        transport_.send(envelope.from, list_streams(query, replica_, streams_, readers_, clock_));
      });
      if (envelope.kind == Convictions::kKind && envelope.from == transport_.self())
        driving_.forget_held_tokens();
      return replica_.on_message(envelope);
  }
}

template <typename Answer>
void StreamService::settle(Address from, OwnerId owner, const StreamId& id, ListVerdict verdict,
                           const Answer& answer) {
  const auto done = answer_once_saved(transport_, from, answer);
  condition_.broken ? done(false) : replica_.usage().settle(owner, id, verdict, done);
}

void StreamService::on_reader_message(const Envelope& envelope) {
  const Address from = envelope.from;
  envelope.handle<Submit>([&](Submit& submit) { copy_desk_.on_submit(from, submit); });
  envelope.handle<Attach>([&](const Attach& attach) { intake_.on_attach(from, attach, false); });
  envelope.handle<Cancel>([&](const Cancel& cancel) {
    if (!readers_.send_back_if_late({from, cancel.reader}, cancel.id, cancel.sent_wall))
      intake_.on_attach(from, {cancel.reader, cancel.id, cancel.owner}, true);
  });
  envelope.handle<AnswersOpen>([&](const AnswersOpen& open) { lanes_with_answers_[from.lane()] = open.any; });
  envelope.handle<FindKeyed>([&](FindKeyed& find) { on_find_keyed(from, find); });
  envelope.handle<Erase>([&](const Erase& erase) { on_erase(from, erase); });
  copy_desk_.on_message(envelope);
  bar_settler_.on_message(envelope, hosts_.groups().home);
  envelope.handle<ListBegan>([&](const ListBegan& began) {
    const Ended answer{began.reader};
    if (!began.is_keyed) return settle(from, began.owner, began.id, ListVerdict::kServed, answer);
    const Micros life = later_by(options_.settings.deadline, options_.settings.retention);
    replica_.ledger().save(rows_of_whole_list(replica_, began.id, life),
                           answer_once_saved(transport_, from, answer));
  });
  envelope.handle<Detach>(
      [&](const Detach& detach) { readers_.detach({from, detach.reader}, detach.with_grace); });
}

void StreamService::on_find_keyed(Address from, FindKeyed& find) {
  const auto answer = [this, from, reader = find.reader](FindOutcome outcome) {
    if (outcome.answered)
      return transport_.send(
          from,
          KeyedFound{reader, outcome.id, outcome.may_be_unmarked, outcome.epochs_differ, outcome.has_rival,
                     std::move(outcome.other_groups), outcome.joined, outcome.is_taken});
    const std::string why =
        condition_.health.serving
            ? "no majority of coordinators can say whether this Idempotency-Key has a stream"
            : condition_.health.reason;
    transport_.send(from, Refused{reader, Refusal::kUnavailable, why});
  };
  // One that drains must still take back the claims of the requests that it refuses.
  if (condition_.broken || (condition_.draining && !find.query.withdraws)) return answer({});
  replica_.find_keyed(std::move(find.query), answer);
}

void StreamService::on_erase(Address from, const Erase& erase) {
  if (condition_.broken)
    return transport_.send(from, Refused{erase.reader, Refusal::kUnavailable, condition_.health.reason});
  if (readers_.send_back_if_late({from, erase.reader}, erase.id, erase.sent_wall)) return;
  if (erase.refused && erase.only_if_held && !replica_.holds(erase.id))
    return settle(from, erase.owner, erase.id, ListVerdict::kRefused, EraseAnswer{erase.reader});
  if (erase.refused) replica_.usage().settle(erase.owner, erase.id, ListVerdict::kRefused, [](bool) {});
  carry_out(erase, from, hosts_.groups().home, replica_, transport_);
}

void StreamService::on_closure_query(Address from, const ClosureQuery& query) {
  if (from.node() != transport_.self().node()) return;
  closure_.save(query.order, [this, from, number = query.query](ClosureReply reply) {
    reply.query = number;
    if (reply.failure.empty()) reply.obligations = obligations();
    transport_.send(from, reply);
  });
}

Obligations StreamService::obligations() {
  const ReplicaHealth records = replica_.health();
  Obligations held{
      .guests = guests_.size(), .streams_in_use = streams_.size(), .saved_streams = records.finished_records};
  std::map<uint64_t, uint64_t> unfinished;
  replica_.for_each_unfinished(
      [&](const RecordView& record) { ++unfinished[record.request.model_fingerprint]; });
  intake_.count_unrecorded(unfinished);
  for (const auto& [model, count] : unfinished) {
    held.unfinished.push_back({model, count});
    held.saved_streams += count;
  }
  // One that has just ended or expired may be in neither count, and not yet be charged.
  held.saved_streams = std::max(held.saved_streams, records.records_in_memory);
  if (const std::optional<KeysHeld> keys = replica_.keys_held()) held.bars_keys = keys->any_digest;
  if (closure_.is_stopped() || (!closure_.is_open() && held.saved_streams == 0))
    held.uncharged_choices = count_uncharged_choices(replica_);
  held.half_begun_lists = count_half_begun_lists(replica_);
  return held;
}

void StreamService::on_visit_message(const Envelope& envelope) {
  if (const std::optional<Envelope> carried = hosts_.on_message(envelope)) return on_hub_message(*carried);
  envelope.handle<VisitMessage>([&](const VisitMessage& visit) {
    if (visit.from_host) return;
    guests_.on_visit(envelope.from.node(), visit);
    if (visit.kind != 0 && visit.kind != TokensSaved::kKind) intake_.note_room();
  });
}

void StreamService::on_hub_message(const Envelope& envelope) {
  const NodeId host = envelope.from.node();
  if (envelope.read(made_)) {
    replica_.expect(made_.tokens);
    for (const TokenMade& made : made_.tokens) {
      if (Stream* stream = streams_.find_opened(made.id)) {
        if (const Micros wait = driving_.on_token(*stream, made); wait > 0) {
          on_held_back(*stream, wait);
          streams_.review_soon(*stream);
        }
      } else if (guests_.on_token(made)) {
        intake_.note_room();
      }
    }
    return;
  }
  guests_.on_hub_message(envelope);
  envelope.handle<RoomFound>([&](const RoomFound& found) {
    if (hosts_.host_of(found.id) != host) return;
    hosts_.note_room_found(found.id);
    intake_.on_room_found(found);
  });
  envelope.handle<GuestDeclined>([&](const GuestDeclined& declined) {
    if (hosts_.host_of(declined.id) == host) intake_.on_declined(declined);
  });
  envelope.handle<RowsComputed>([&](const RowsComputed& rows) {
    Stream* stream = streams_.find_opened(rows.id);
    if (stream == nullptr || rows.end <= stream->rows_computed) return;
    if (stream->rows_computed == 0) replica_.usage().note_begun(rows.id);
    stream->rows_computed = rows.end;
    note_computing(*stream);
  });
  envelope.handle<StreamsInLine>([&](StreamsInLine& in_line) {
    if (host == transport_.self().node()) {
      if (in_line.hub_works) admissions_.computed_at = clock_.now();
      in_line.is_stuck = admissions_.idle_for(clock_.now()) > kLongestLull;
      guests_.on_in_line(in_line);
      in_line.is_stuck |= !condition_.can_drive;
    }
    for (const StreamId& id : in_line.ids) {
      Stream* stream = streams_.find_opened(id);
      if (stream == nullptr) continue;
      if (!in_line.is_stuck) note_computing(*stream);
      if (in_line.lack_room) driving_.on_lack_of_room(*stream);
    }
  });
  envelope.handle<Superseded>([&](const Superseded& superseded) {
    if (Stream* stream = streams_.find_opened(superseded.id)) {
      driving_.on_superseded(*stream, superseded.driver);
      streams_.review_soon(*stream);
    }
  });
}

void StreamService::on_driving_message(const Envelope& envelope) {
  const Address from = envelope.from;
  from.node() == transport_.self().node() ? on_hub_message(envelope) : on_visit_message(envelope);
  scheduler_.on_message(envelope);
  envelope.handle<AskDriver>(
      [&](const AskDriver& ask) { driving_.on_ask(streams_.find_opened(ask.id), from, ask); });
  envelope.handle<DriverIntent>([&](const DriverIntent& intent) {
    // A draining driver offers its background streams; opening one leads to asking for it.
    Stream& stream = streams_.watch(intent.id);
    if (!stream.opened) return;
    if (driving_.on_intent(stream, from.node(), intent)) readers_.on_rows_computed(stream);
    streams_.review_soon(stream);
  });
  envelope.handle<FitToDrive>([&](const FitToDrive& fitness) { driving_.on_fitness(from.node(), fitness); });
  envelope.handle<HubReport>([&](const HubReport& report) { intake_.on_hub_report(from.lane(), report); });
}

void StreamService::on_held_back(Stream& stream, Micros wait) {
  for (const Reader* reader : std::vector(stream.readers)) {
    if (!reader->keeps_stream_computing() || !reader->delivery.sent) continue;
    transport_.send(
        reader->key.lane,
        Refused{.reader = reader->key.reader, .why = Refusal::kStalled, .last_token_can_wait = wait});
    readers_.detach(reader->key, /*with_grace=*/false);
  }
}

void StreamService::note_computing(Stream& stream) {
  ++stream.drive.computing_notes;
  readers_.on_rows_computed(stream);
}

void StreamService::on_link_down(Address peer) {
  replica_.on_link_down(peer);
  readers_.detach_lane(peer);
  copy_desk_.on_link_down(peer);
  if (peer.lane() != kControlLane) return;
  seeker_.on_link_down(peer);
  hosts_.on_link_down(peer.node());
  guests_.on_link_down(peer.node());
  if (std::ranges::count(options_.members, peer.node()) == 0) return;
  scheduler_.on_link_down(peer.node());
  for (auto& [id, stream] : streams_) {
    if (stream.opened && stream.drive.number == 0) streams_.review_soon(stream);
  }
}

Micros StreamService::poll() {
  const Micros now = clock_.now();
  if (now >= next_tick_) tick();
  readers_.serve_owed();
  while (streams_.next_review_at() <= now) review(streams_.next_to_review());
  while (const std::optional<StreamId> id = hosts_.next_due()) {
    if (Stream* stream = streams_.find_opened(*id)) driving_.start_again(*stream);
    intake_.find_room_again(*id);
  }
  if (scheduler_.poll()) intake_.note_room();
  if (intake_.may_admit()) intake_.admit_waiting();
  // The replica goes after those, since every call to it needs a poll afterwards.
  const Micros records_due = replica_.poll();
  hubs_.tell_saved();
  const Micros searches_due =
      seeker_.poll([this](const StreamId& id, NodeId host) { hosts_.on_chosen(id, host); });
  const Micros visits_due = std::min(hosts_.poll(), guests_.poll());
  const Micros due = intake_.may_admit()
                         ? now
                         : std::min({next_tick_, scheduler_.next_due(), streams_.next_review_at(),
                                     readers_.next_look_for_room(), visits_due});
  return std::min({records_due, searches_due, clock_.sleep_until(due)});
}

void StreamService::set_condition(const Condition& condition) {
  readers_.note_condition();
  if (condition.draining != condition_.draining) draining_since_ = condition.draining ? clock_.now() : kNever;
  if (condition.health != condition_.health) next_tick_ = 0;
  condition_ = condition;
  if (closure_.is_stopped()) {
    condition_.can_drive = false;
    condition_.health = {false, "this stream's group is being removed, with the streams that it has saved"};
  }
  guests_.set_open(hosts_.coverage() != Coverage::kLacking && !condition.draining);
}

void StreamService::set_workers(GroupTable groups, Coverage coverage) {
  hosts_.update(std::move(groups), coverage);
}

bool StreamService::others_compute() const {
  return std::ranges::any_of(options_.models,
                             [this](const auto& it) { return hosts_.others_compute(it.first); });
}

CoordinatorState StreamService::state() const {
  CoordinatorState state = driving_.totals();
  state.streams = streams_.size();
  state.keys = replica_.keys_held();
  state.hindrance = condition_.hindrance;
  const bool takes_guests =
      guests_.is_open() && hosts_.coverage() == Coverage::kWhole && condition_.health.serving;
  state.hosting = {options_.model_fingerprint, takes_guests, admissions_.people.spare(),
                   static_cast<uint32_t>(guests_.size()), hosts_.streams_away()};
  if (unfinished_) {
    state.knows_unfinished = true;
    for (const auto& [model, count] : *unfinished_) state.unfinished.push_back({model, count});
  }
  if (!condition_.draining) return state;
  // Nobody needs to wait for unread streams that cannot go on here, or have had their time.
  if ((drain_over() || !condition_.can_drive) && readers_.empty()) state.streams = 0;
  if (state.streams == 0 && lanes_with_answers_.any() && !drain_over()) state.streams = 1;
  return state;
}

void StreamService::on_opened(const StreamId& id) {
  Stream& stream = streams_.at(id);
  const std::optional<RecordView> record = replica_.view(id);
  MOEHUB_CHECK(record.has_value());
  // Another attempt's request may have been saved instead.
  AdmissionSlot& slot = stream.slot;
  if (slot.owner != record->request.owner || slot.precedence != record->request.precedence) {
    slot.hold(admissions_, false);
    slot = {record->request.owner, record->request.precedence, slot.prompt_positions};
  }
  stream.opened = true;
  if (stream.creating) intake_.note_room();
  stream.owner = record->request.owner;
  stream.saved = record->saved.size();
  if (stream.saved > 0) stream.last_token_at = record->active_at;
  readers_.on_opened(stream);
  review(stream);
}

void StreamService::on_open_failed(const StreamId& id, OpenFailure why) {
  Stream& stream = streams_.at(id);
  const std::vector<ReaderKey> trying_again = readers_.on_open_failed(stream, why);
  close(stream);
  for (const ReaderKey& key : trying_again) intake_.try_again(readers_.at(key));
}

void StreamService::on_changed(const StreamId& id) {
  Stream& stream = streams_.at(id);
  const std::optional<RecordView> record = replica_.view(id);
  MOEHUB_CHECK(record.has_value());
  if (record->expired) return review(stream);
  if (record->saved.size() > stream.saved) {
    time_token(stream, *record);
    stream.saved = record->saved.size();
    stream.progress_at = clock_.now();
    stream.rows_computed = 0;
    readers_.on_saved(stream, *record);
    if (stream.slot.prompt_positions > 0) intake_.note_room();
    driving_.on_saved(stream);
  }
  readers_.let_confirmed_read(stream, *record);
  const uint64_t known_driver = std::max(stream.drive.number, stream.following.number);
  if (record->ending != Finish::kNone || record->driver_number > std::max(known_driver, stream.lost_to)) {
    review(stream);
  }
}

void StreamService::time_token(Stream& stream, const RecordView& record) {
  if (stream.last_token_at == kNever) {
    // A prompt's scores are saved before its answer begins.
    if (AnswerLayout(record.request.generation).answer_tokens_in(record.saved.size()) == 0) return;
    stream.first_token_wall = replica_.wall();
  }
  const Micros now = lane_clock_.now();
  stream.longest_gap = std::max(stream.longest_gap, now - std::exchange(stream.last_token_at, now));
}

void StreamService::on_restarted() {
  // Until the next assessment, so that nothing is admitted meanwhile.
  condition_ = {.health = {false, "this coordinator is repairing its disk"}, .draining = condition_.draining};
  close_all();
}

void StreamService::close_all() {
  std::vector<StreamId> watched;
  for (const auto& [id, stream] : streams_) watched.push_back(id);
  for (const StreamId& id : watched) {
    readers_.send_away(streams_.at(id));
    close(streams_.at(id));
  }
}

void StreamService::review(Stream& stream) {
  const std::optional<RecordView> record = replica_.view(stream.id);
  MOEHUB_CHECK(record.has_value());
  const auto close_and_retry = [&](const std::vector<ReaderKey>& trying_again) {
    close(stream);
    for (const ReaderKey& key : trying_again) intake_.try_again(readers_.at(key));
  };
  if (record->expired) return close_and_retry(readers_.on_expired(stream));
  if (record->ending != Finish::kNone) {
    if (!readers_.finish_reading(stream, *record))
      return streams_.schedule(stream, clock_.now() + kTickInterval);
    // For the alert, since a background stream may have no reader to be sent the error.
    if (record->ending == Finish::kDiverged) MOEHUB_PROBE("streams.ended_diverged");
    driving_.on_ended(stream, *record);
    return close_and_retry(readers_.on_ended(stream));
  }
  if (!stream.overdue && replica_.has_passed(record->request.deadline_wall)) {
    MOEHUB_PROBE("readers.deadline_passed");
    stream.overdue = true;
    replica_.end(stream.id, Finish::kDeadline);
  }
  readers_.time_out(stream, drain_over());
  const Micros wait = driving_.keep_holding_back(stream);
  if (wait > 0) on_held_back(stream, wait);
  Micros next = wait > 0 ? kNever : driving_.review(stream);
  if (stream.overdue || !stream.readers.empty()) next = std::min(next, clock_.now() + kTickInterval);
  if (next == kNever) return close(stream);
  streams_.schedule(stream, std::max(next, clock_.now() + 1));
}

void StreamService::close(Stream& stream) {
  driving_.stop(stream);
  streams_.close(stream);
  intake_.note_room();
}

void StreamService::tick() {
  const Micros now = clock_.now();
  next_tick_ = clock_.next_beat(kTickInterval);
  driving_.announce_fitness();
  driving_.set_drain_over(drain_over());
  intake_.tick();
  readers_.time_out_openings();
  copy_desk_.tick();
  bar_settler_.tick(hosts_.groups());
  if (closure_.is_stopped()) return close_all();

  if (now < next_sweep_) return;
  next_sweep_ = clock_.next_beat(kSweepInterval);
  driving_.forget_overdue_tokens();
  unfinished_.reset();
  if (condition_.has_majority && !condition_.broken && !condition_.draining) adopt_and_expire();
}

// Opens the records that nobody may be looking after. Members take turns, so that one usually acts alone.
void StreamService::adopt_and_expire() {
  const std::vector<NodeId>& members = options_.members;
  const auto position =
      static_cast<uint64_t>(std::ranges::find(members, transport_.self().node()) - members.begin());
  const Micros wall = replica_.wall();
  std::vector<StreamId> neglected;
  std::map<uint64_t, uint32_t> unfinished;
  replica_.for_each_unfinished([&](const RecordView& record) {
    const Request& request = record.request;
    ++unfinished[request.model_fingerprint];
    const Micros delay = static_cast<Micros>((record.id.high + position) % members.size()) * kSweepInterval;
    const bool orphaned = record.runs_unread() && condition_.can_drive &&
                          options_.models.contains(request.model_fingerprint) &&
                          lane_clock_.now() - record.active_at >= kSweepInterval + delay;
    if ((orphaned || wall >= request.deadline_wall + delay) && neglected.size() < kMostOpensPerSweep &&
        streams_.find(record.id) == nullptr) {
      neglected.push_back(record.id);
    }
  });
  if (!replica_.health().catching_up) unfinished_ = std::move(unfinished);
  for (const StreamId& id : neglected) {
    MOEHUB_PROBE("driving.opened_neglected_stream");
    streams_.watch(id);
  }
}

// Readers are sent away a little before drain_time, when the process may exit.
bool StreamService::drain_over() const {
  const Micros drain_time = options_.settings.drain_time;
  return condition_.draining &&
         clock_.now() - draining_since_ >= drain_time - std::min(kSecond, drain_time / 2);
}

}  // namespace moehub
