#include "coordinator/stream_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kTickInterval = 250 * kMillisecond;
constexpr Micros kSweepInterval = 500 * kMillisecond;
// Bounds the work that one sweep can start after a long outage.
constexpr size_t kMostOpensPerSweep = 512;

}  // namespace

StreamService::StreamService(StreamOptions options, const Clock& clock, Transport& transport, Store& store,
                             uint64_t seed)
    : options_(std::move(options)),
      lane_clock_(clock),
      clock_(clock),
      transport_(transport),
      replica_({.members = options_.members,
                .retention = options_.settings.retention,
                .longest_deadline = options_.settings.deadline,
                .open_timeout = kHoldTime,
                .max_clock_skew = options_.settings.max_clock_skew,
                .log_slots = options_.settings.token_log_commits,
                .most_request_bytes = uint64_t{options_.settings.max_unfinished_mib} << 20},
               clock, transport, store, *this, seed),
      pace_limit_(options_.settings, clock_.now()),
      admission_(pace_limit_.streams(clock_.now()), options_.settings.max_queued_streams,
                 options_.max_prompt_positions),
      driving_(options_, condition_, clock_, transport, replica_, admission_),
      could_drive_at_(clock_.now()) {}

void StreamService::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  switch (envelope.kind >> 8) {
    case TokenMade::kKind >> 8:
      return on_driving_message(envelope);
    case Submit::kKind >> 8:
      envelope.handle<Submit>([&](Submit& submit) { on_submit(from, submit); });
      envelope.handle<Attach>([&](const Attach& attach) { on_attach(from, attach, false); });
      envelope.handle<Cancel>(
          [&](const Cancel& cancel) { on_attach(from, {cancel.reader, cancel.id, cancel.owner}, true); });
      envelope.handle<Detach>([&](const Detach& detach) {
        if (const auto found = readers_.find({from, detach.reader}); found != readers_.end()) {
          remove(found->second);
        }
      });
      return;
    default:
      return replica_.on_message(envelope);
  }
}

void StreamService::on_driving_message(const Envelope& envelope) {
  const Address from = envelope.from;
  envelope.handle<TokenMade>([&](const TokenMade& made) {
    pace_limit_.count_token();
    if (Stream* stream = find_opened(made.id)) driving_.on_token(*stream, made);
  });
  envelope.handle<RowsComputed>([&](const RowsComputed& rows) {
    Stream* stream = find_opened(rows.id);
    if (stream == nullptr || rows.end <= stream->rows_computed) return;
    stream->rows_computed = rows.end;
    for (Reader* reader : stream->readers) note_rows_computed(*reader);
  });
  envelope.handle<Superseded>([&](const Superseded& superseded) {
    if (Stream* stream = find_opened(superseded.id)) {
      driving_.on_superseded(*stream, superseded.driver);
      review_soon(*stream);
    }
  });
  envelope.handle<AskDriver>([&](const AskDriver& ask) { driving_.on_ask(find_opened(ask.id), from, ask); });
  envelope.handle<DriverIntent>([&](const DriverIntent& intent) {
    // A draining driver offers its background streams; opening one leads to asking for it.
    Stream& stream = watch(intent.id);
    if (!stream.opened) return;
    driving_.on_intent(stream, from.node(), intent);
    review_soon(stream);
  });
  envelope.handle<FitToDrive>([&](const FitToDrive& fitness) { driving_.on_fitness(from.node(), fitness); });
  envelope.handle<HubReport>([&](const HubReport& report) {
    hub_backlogs_[from.lane()] = report.waiting_streams;
    admission_.set_max_running(pace_limit_.streams(clock_.now()));
    admission_.set_backlog(std::reduce(hub_backlogs_.begin(), hub_backlogs_.end()));
    may_admit_ = true;
  });
}

void StreamService::on_link_down(Address peer) {
  replica_.on_link_down(peer);
  for (auto entry = readers_.lower_bound({peer, 0}); entry != readers_.end() && entry->first.lane == peer;) {
    remove((entry++)->second);
  }
  if (peer.lane() != kControlLane || std::ranges::count(options_.members, peer.node()) == 0) return;
  for (auto& [id, stream] : streams_) {
    if (stream.opened && stream.drive.number == 0) review_soon(stream);
  }
}

Micros StreamService::poll() {
  const Micros now = clock_.now();
  if (now >= next_tick_) tick();
  while (!reviews_.empty() && reviews_.begin()->first <= now) review(streams_.at(reviews_.begin()->second));
  if (may_admit_) admit_waiting();
  // The replica goes last, since every call to it needs a poll afterwards.
  const Micros records_due = replica_.poll();
  const Micros reviews_due = reviews_.empty() ? kNever : reviews_.begin()->first;
  return std::min(records_due, clock_.sleep_until(may_admit_ ? now : std::min(next_tick_, reviews_due)));
}

void StreamService::set_condition(const Condition& condition) {
  if (condition_.can_drive) could_drive_at_ = clock_.now();
  if (condition.draining != condition_.draining) draining_since_ = condition.draining ? clock_.now() : kNever;
  if (condition.health != condition_.health) next_tick_ = 0;
  condition_ = condition;
}

CoordinatorState StreamService::state() const {
  CoordinatorState state = driving_.totals();
  state.streams = streams_.size();
  // Nobody needs to wait for streams that only linger in case a reader returns.
  if (drain_over() && readers_.empty()) state.streams = 0;
  return state;
}

void StreamService::on_changed(const StreamId& id) {
  Stream& stream = streams_.at(id);
  const std::optional<RecordView> record = replica_.view(id);
  MOEHUB_CHECK(record.has_value());
  if (record->saved.size() > stream.saved) {
    stream.saved = record->saved.size();
    stream.progress_at = clock_.now();
    stream.rows_computed = 0;
    for (Reader* reader : stream.readers) deliver(*reader, *record);
    may_admit_ |= stream.prompt_positions > 0;
    driving_.on_saved(stream);
  }
  let_confirmed_read(stream, *record);
  const uint64_t known_driver = std::max(stream.drive.number, stream.following.number);
  if (record->ending != Finish::kNone || record->driver_number > std::max(known_driver, stream.lost_to)) {
    review(stream);
  }
}

void StreamService::deliver(Reader& reader, const RecordView& record) {
  if (reader.stage != Reader::Stage::kReading || reader.delivered >= record.saved.size()) return;
  delivered_.reader = reader.key.reader;
  delivered_.first_index = reader.delivered;
  delivered_.tokens.assign(record.saved.begin() + reader.delivered, record.saved.end());
  delivered_.finish = is_complete(record.ending) ? record.ending : Finish::kNone;
  transport_.send(reader.key.lane, delivered_);
  reader.delivered = record.saved.size();
  reader.progress_at = clock_.now();
}

void StreamService::note_rows_computed(Reader& reader) {
  if (reader.stage != Reader::Stage::kReading) return;
  const Micros now = clock_.now();
  reader.untold_progress += now - std::exchange(reader.progress_at, now);
  if (reader.untold_progress < options_.settings.keep_alive / 2) return;
  reader.untold_progress = 0;
  transport_.send(reader.key.lane, Delivered{reader.key.reader, reader.delivered});
}

void StreamService::review(Stream& stream) {
  const std::optional<RecordView> record = replica_.view(stream.id);
  MOEHUB_CHECK(record.has_value());
  if (record->ending != Finish::kNone) {
    let_confirmed_read(stream, *record);
    while (!stream.readers.empty()) {
      Reader& reader = *stream.readers.back();
      deliver(reader, *record);
      transport_.send(reader.key.lane,
                      Ended{reader.key.reader, record->ending, static_cast<uint32_t>(record->saved.size())});
      remove(reader);
    }
    return close(stream);
  }
  if (record->expired) {
    MOEHUB_PROBE("readers.record_expired");
    while (!stream.readers.empty()) refuse(*stream.readers.back(), Refusal::kNotFound, kUnknownStream);
    return close(stream);
  }
  if (!stream.overdue && replica_.has_passed(record->request.deadline_wall)) {
    MOEHUB_PROBE("readers.deadline_passed");
    stream.overdue = true;
    replica_.end(stream.id, Finish::kDeadline);
  }
  // Backwards, because a reader that times out leaves the list.
  for (size_t index = stream.readers.size(); index-- > 0;) time_out(*stream.readers[index]);
  Micros next = driving_.review(stream);
  if (stream.overdue || !stream.readers.empty()) next = std::min(next, clock_.now() + kTickInterval);
  if (next == kNever) return close(stream);
  schedule(stream, std::max(next, clock_.now() + 1));
}

void StreamService::time_out(Reader& reader) {
  if (reader.stage == Reader::Stage::kConfirming) return seek_confirmation(reader);
  const Micros waited = clock_.now() - reader.progress_at;
  if (reader.cancels) {
    if (waited < kHoldTime) return;
    MOEHUB_PROBE("readers.cancel_outcome_unknown");
    return refuse(reader, Refusal::kOutcomeUnknown,
                  "no majority of coordinators confirmed the cancel in time; it may or may not be saved");
  }
  // While nobody else can do better, a pause serves a client that cannot resume better than an error does.
  const bool better_elsewhere = !condition_.can_drive && waited >= kHoldTime &&
                                clock_.now() - could_drive_at_ >= kHoldTime &&
                                (condition_.cut_off || driving_.fit_peer(reader.stream) != 0);
  if (drain_over() || condition_.broken || better_elsewhere) {
    MOEHUB_PROBE("readers.sent_elsewhere");
    return refuse(reader, Refusal::kUnavailable, condition_.health.reason);
  }
  if (waited < options_.settings.stall_timeout) return;
  MOEHUB_PROBE("readers.stalled");
  refuse(reader, Refusal::kStalled,
         fmt::format("the stream has made no progress for {:g} s{}{}",
                     static_cast<double>(options_.settings.stall_timeout) / kSecond,
                     condition_.can_drive ? "" : ": ", condition_.can_drive ? "" : condition_.health.reason));
}

void StreamService::schedule(Stream& stream, Micros time) {
  auto entry = reviews_.extract({stream.review_at, stream.id});
  stream.review_at = time;
  if (time == kNever) return;
  if (entry) {
    entry.value().first = time;
    reviews_.insert(std::move(entry));
  } else {
    reviews_.emplace(time, stream.id);
  }
}

void StreamService::close(Stream& stream) {
  const StreamId id = stream.id;
  driving_.stop(stream);
  schedule(stream, kNever);
  replica_.close(id);
  streams_.erase(id);
  may_admit_ = admission_.queued() > 0;
}

Stream* StreamService::find_opened(const StreamId& id) {
  const auto found = streams_.find(id);
  return found != streams_.end() && found->second.opened ? &found->second : nullptr;
}

void StreamService::refuse(Reader& reader, Refusal why, std::string message, uint32_t retry_after_s) {
  transport_.send(reader.key.lane, Refused{reader.key.reader, why, std::move(message), retry_after_s});
  remove(reader);
}

void StreamService::leave_stream(Reader& reader) {
  const auto found = streams_.find(reader.stream);
  if (found == streams_.end() || std::erase(found->second.readers, &reader) == 0) return;
  Stream& stream = found->second;
  if (reader.stage == Reader::Stage::kReading) {
    --stream.reading;
    stream.last_read_at = clock_.now();
  }
  if (stream.opened) review_soon(stream);
}

void StreamService::remove(Reader& reader) {
  const ReaderKey key = reader.key;
  if (reader.stage == Reader::Stage::kQueued) admission_.withdraw(reader.owner, key);
  leave_stream(reader);
  readers_.erase(key);
}

void StreamService::tick() {
  const Micros now = clock_.now();
  next_tick_ = now + kTickInterval;
  driving_.announce_fitness();
  driving_.set_drain_over(drain_over());

  join_twins();
  admit_waiting();
  Micros longest_wait = options_.settings.queue_timeout;
  if (!condition_.health.serving) longest_wait = condition_.in_outage() ? kHoldTime : 0;
  for (const ReaderKey& key : admission_.waiting_since(now - longest_wait)) turn_away(readers_.at(key));

  if (now < next_sweep_) return;
  next_sweep_ = now + kSweepInterval;
  if (condition_.has_majority && !condition_.broken && !condition_.draining) adopt_and_expire();
}

// Opens the records that nobody may be looking after. Members take turns, so that one usually acts alone.
void StreamService::adopt_and_expire() {
  const std::vector<NodeId>& members = options_.members;
  const auto position =
      static_cast<uint64_t>(std::ranges::find(members, transport_.self().node()) - members.begin());
  const Micros wall = replica_.wall();
  std::vector<StreamId> neglected;
  replica_.for_each_unfinished([&](const RecordView& record) {
    const Request& request = record.request;
    const Micros delay = static_cast<Micros>((record.id.high + position) % members.size()) * kSweepInterval;
    const bool orphaned = request.background && condition_.can_drive &&
                          request.model_fingerprint == options_.model_fingerprint &&
                          lane_clock_.now() - record.active_at >= kSweepInterval + delay;
    if ((orphaned || wall >= request.deadline_wall + delay) && neglected.size() < kMostOpensPerSweep &&
        !streams_.contains(record.id)) {
      neglected.push_back(record.id);
    }
  });
  for (const StreamId& id : neglected) {
    MOEHUB_PROBE("driving.opened_neglected_stream");
    watch(id);
  }
}

// Readers are sent away a little before drain_time, when the process may exit.
bool StreamService::drain_over() const {
  const Micros drain_time = options_.settings.drain_time;
  return condition_.draining &&
         clock_.now() - draining_since_ >= drain_time - std::min(kSecond, drain_time / 2);
}

}  // namespace moehub
