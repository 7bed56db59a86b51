#include "api/readers.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/backlog.h"

namespace moehub {
namespace {

// Each attempt is held for a few seconds.
constexpr uint8_t kMostTimesAskedAgain = 3;
// A revocation or an erasure reaches every reader within a second.
constexpr Micros kLongestSweepPeriod = 250 * kMillisecond;
// So long after an erasure, even a lane that cannot hear of it has stopped sending.
constexpr Micros kLease = 6 * kLongestSweepPeriod;
constexpr Micros kShortestFreeze = 4 * kLongestSweepPeriod;
// An erasure outlasts its stream's copies by more than this.
constexpr Micros kLongestHoldUp = 9 * kSecond;
constexpr size_t kBytesThatASocketTakes = 64 << 10;

bool shows_a_stream(const Reading& reading) {
  return reading.form != Reading::Form::kEnding && reading.id != StreamId{};
}

ApiError resumable_error(std::string code, std::string message) {
  return {.status = 503, .code = std::move(code), .message = std::move(message), .resumable = true};
}

ApiError no_word_of_stream(bool interrupted) {
  return resumable_error(interrupted ? "unavailable" : "stalled",
                         "no majority of coordinators says in time that this stream is still kept");
}

// Before the acknowledgement, a request that we give up on may or may not have been saved.
ApiError interruption(ClientReader& reader, const std::string& cause) {
  if (reader.opened())
    return resumable_error("unavailable", cause + "; resume the stream on another coordinator");
  return resumable_error("outcome_unknown", cause + "; the outcome of this request is unknown");
}

ApiError error_of(const Refused& refused, ClientReader& reader) {
  ApiError error = resumable_error("unavailable", refused.message);
  error.retry_after_s = refused.retry_after_s;
  const bool never_saved = !reader.opened() && reader.reading().submitted_at != 0;
  switch (refused.why) {
    case Refusal::kNotFound:
      return unknown_stream();
    case Refusal::kWrongModel:
      return {409, "wrong_model", refused.message};
    case Refusal::kOverloaded:
      if (refused.never_fits) return {400, "context_length_exceeded", refused.message, "max_tokens"};
      error.status = 429;
      error.code = "overloaded";
      [[fallthrough]];
    case Refusal::kUnavailable:
      error.resumable = !never_saved;
      break;
    case Refusal::kOutcomeUnknown:
      error.code = "outcome_unknown";
      break;
    case Refusal::kStalled:
      error.code = "stalled";
      break;
  }
  return error;
}

}  // namespace

Readers::Readers(Front& front, const Clock& clock, Transport& transport, Offload offload)
    : front_(front),
      clock_(clock),
      transport_(transport),
      offload_(std::move(offload)),
      outbox_(
          transport, front.options.groups.gateway,
          [this](ReaderId wire_id) -> const Reading& { return entries_.at(wire_id >> 8)->reader.reading(); }),
      relay_(front.options.groups, clock, outbox_, *this, clock.wall() ^ transport.self().bits) {}

std::pair<ReaderId, Readers::Entry&> Readers::add(Reading&& reading) {
  note_freeze();
  const ReaderId id = ++last_id_;
  const Micros held_up =
      reading.exchange->waited() + (reading.submitted_at == 0 ? 0 : awake_at_ - reading.submitted_at);
  reading.exchange->watch([this, id] { update(id, [](Entry&) {}); });
  Entry& entry = *entries_.emplace(id, std::make_unique<Entry>(std::move(reading), front_)).first->second;
  entry.held_up = held_up;
  entry.vouched_at = awake_at_;
  make_due(id, entry);
  return {id, entry};
}

// Call before anything is sent, since each message is dated as it leaves.
void Readers::note_freeze() {
  const Micros now = clock_.now();
  const Micros frozen = now - std::exchange(awake_at_, now);
  if (frozen < kShortestFreeze) return;
  streams_in_cluster_ = kUncounted;
  for (auto& [id, entry] : entries_) {
    entry->held_up += frozen;
    if (!refuse_if_stale(id, *entry)) doubt(id, *entry, frozen);
  }
}

// Its client may have tried again elsewhere, and that stream may since have ended and been forgotten. One
// that began meanwhile is remembered until after its deadline.
bool Readers::refuse_if_stale(ReaderId id, Entry& entry) {
  if (!entry.may_go_stale || entry.held_up <= kLongestHoldUp) return false;
  const Reading& reading = entry.reader.reading();
  const bool is_wanted = reading.submitted_at == 0 || !reading.exchange->may_have_left();
  if (is_wanted && entry.held_up <= front_.options.listen.limits.deadline + kLongestHoldUp) return false;
  MOEHUB_PROBE("api.held_up_for_too_long");
  relay_.detach(id);
  entry.attached = entry.may_go_stale = false;
  entry.choice.reset();
  entry.reader.fail(interruption(entry.reader, "this node was frozen or too busy while it held the request"));
  make_due(id, entry);
  return true;
}

void Readers::submit(Reading reading, Submission submission, std::shared_ptr<ChoiceLine> line) {
  const auto [id, entry] = add(std::move(reading));
  entry.may_go_stale = submission.idempotent;
  entry.may_retry = submission.idempotent && entry.reader.reading().slot;
  if (refuse_if_stale(id, entry)) return;
  if (!line) return send_submission(id, entry, std::move(submission));
  entry.line = std::move(line);
  entry.line->add(id);
  entry.choice = std::make_unique<Submission>(std::move(submission));
  ask_for_choice(id, /*again=*/false);
}

void Readers::send_submission(ReaderId id, Entry& entry, Submission submission) {
  // An earlier round may have moved it. A key's stream is looked for afresh, since another's id must not be
  // saved.
  StreamId& known_id = entry.reader.reading().id;
  known_id = submission.id = submission.idempotent ? submission.id : known_id;
  entry.reader.reading().slot_outlasts_client = submission.request.background && entry.reader.reading().slot;
  const bool snapshot = entry.reader.reading().form == Reading::Form::kSnapshot;
  Submit submit{id,       submission.id,      std::move(submission.request), submission.idempotent,
                snapshot, {submission.digest}};
  submit.idempotent |= entry.may_be_saved;
  if (entry.is_asked_again && entry.line->streamed()) {
    submit.queued_for = clock_.now() - entry.reader.reading().submitted_at;
    submit.may_displace_mirrors = entry.line->is_alone(streams_in_cluster_);
  }
  if (submit.request.background && !submit.idempotent) entry.unconfirmed = std::make_unique<Submit>(submit);
  relay_.begin(std::move(submit), std::move(submission.unmarked));
}

void Readers::attach(Reading reading, bool after_cancel) {
  const auto [id, entry] = add(std::move(reading));
  const Reading& added = entry.reader.reading();
  const bool snapshot = added.form == Reading::Form::kSnapshot;
  entry.after_cancel = after_cancel;
  const bool limited = !added.take_snapshot && added.caller->holder().max_streams != 0;
  entry.polls = limited && snapshot;
  entry.resumes = limited && added.form == Reading::Form::kEvents;
  relay_.begin(Attach{.reader = id,
                      .id = added.id,
                      .owner = added.caller->owner(),
                      .up_to_date = snapshot,
                      .passive = entry.polls || added.take_snapshot || after_cancel});
}

void Readers::cancel(Reading reading) {
  const auto [id, entry] = add(std::move(reading));
  const Reading& added = entry.reader.reading();
  entry.cancelling = entry.may_go_stale = true;
  if (!refuse_if_stale(id, entry)) relay_.begin(Cancel{id, added.id, added.caller->owner()});
}

void Readers::erase(Reading reading, Erase order) {
  reading.form = Reading::Form::kEnding;
  const auto [id, entry] = add(std::move(reading));
  order.reader = id;
  entry.may_go_stale = true;
  if (!refuse_if_stale(id, entry)) relay_.begin(std::move(order));
}

void Readers::respond(Reading reading, const HttpResponse& response, Micros created_wall) {
  if (response.body.size() <= kBytesThatASocketTakes) return reading.exchange->respond(response);
  Entry& entry = add(std::move(reading)).second;
  entry.attached = false;
  entry.created_wall = created_wall;
  entry.reader.give(response);
}

std::vector<GroupId> Readers::groups() const {
  std::vector<GroupId> groups;
  for (const GroupNews& news : relay_.table().groups) groups.push_back(news.group);
  return groups;
}

void Readers::with_time(const Reading& reading, std::function<void(Micros wall)> then) {
  time_.when_known([this, reading, then = std::move(then)](std::optional<Micros> wall) {
    if (wall) return then(*wall);
    limits_.give_back(reading.caller, reading.key, 1);
    front_.send_error(*reading.exchange,
                      {503, "unavailable", "no coordinator has confirmed this gateway's clock"});
  });
}

void Readers::fail_all(const std::string& message) {
  limits_.refuse_all({503, "unavailable", message});
  time_.give_up_waiting();
  for (auto& [id, entry] : entries_) {
    fail(*entry, interruption(entry->reader, message));
    if (entry->doubted_at != kNever) cut_off(id, *entry, interruption(entry->reader, message));
    make_due(id, *entry);
  }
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
    if (erased.empty() && !any_paused_) return;
    for (auto& [id, entry] : entries_) {
      if (shows_a_stream(entry->reader.reading()) && erased.contains(entry->reader.reading().id)) {
        cut_off(id, *entry, unknown_stream());
      } else if (entry->pause && is_vouched_for(*entry, clock_.now())) {
        // On a busy lane this word may be too old by the next sweep.
        entry->pause.reset();
      }
      settle_doubt(id, *entry, clock_.now());
    }
  });
}

void Readers::on_link_down(Address peer) {
  note_freeze();
  outbox_.on_link_down(peer);
  relay_.on_link_down(peer);
  limits_.on_link_down(peer);
}

void Readers::make_due(ReaderId id, Entry& entry) {
  if (!std::exchange(entry.due, true)) due_.push_back(id);
}

void Readers::on_moved(ReaderId reader, const StreamId& id) {
  update(reader, [&](Entry& entry) {
    Reading& reading = entry.reader.reading();
    reading.id = id;
    if (reading.slot) *reading.slot = id;
  });
}

void Readers::on_opened(Opened opened, Micros as_of) {
  update(opened.reader, [&](Entry& entry) {
    entry.unconfirmed.reset();
    entry.may_be_saved = true;
    entry.may_go_stale = false;
    note_word(opened.reader, entry, as_of, clock_.now());
    const bool was_awaited = std::exchange(entry.choice, nullptr) != nullptr;
    entry.created_wall = opened.request.created_wall;
    const bool has_begun = opened.saved_tokens > 0 || opened.ended;
    // A retry with an Idempotency-Key reads a stream as a resume does.
    entry.resumes |= has_begun && entry.reader.reading().slot && !entry.reader.answered();
    entry.reader.on_opened(std::move(opened), clock_.now());
    if (was_awaited) on_choice_opened(entry);
  });
}

void Readers::on_delivered(const Delivered& delivered, Micros as_of) {
  update(delivered.reader, [&](Entry& entry) {
    const Micros now = clock_.now();
    note_word(delivered.reader, entry, as_of, now);
    entry.reader.on_delivered(delivered, now);
  });
}

void Readers::on_ended(const Ended& ended, Micros as_of) {
  update(ended.reader, [&](Entry& entry) {
    entry.attached = entry.may_go_stale = false;
    entry.has_ending = true;
    note_word(ended.reader, entry, as_of, clock_.now());
    Reading& reading = entry.reader.reading();
    if (entry.line && is_complete(ended.finish)) ask_for_choice(entry.line->on_ended());
    if (!is_complete(ended.finish)) refuse_list(entry, error_of(ended.finish, reading.id));
    if (reading.whole_choices && reading.whole_choices->unfinished == 1) {
      for (const ReaderId id : entry.line->all()) update(id, [](Entry&) {});
    }
    if (!entry.cancelling || reading.form == Reading::Form::kEnding)
      return entry.reader.on_ended(ended, clock_.now());
    Reading next = std::move(reading);
    entries_.erase(ended.reader);
    attach(std::move(next), /*after_cancel=*/true);
  });
}

void Readers::on_erased(const EraseAnswer& answer) {
  update(answer.reader, [&](Entry& entry) {
    entry.attached = entry.may_go_stale = false;
    entry.reader.on_erased(answer);
  });
}

void Readers::on_refused(const Refused& refused) {
  update(refused.reader, [&](Entry& entry) {
    if (entry.unconfirmed && refused.why == Refusal::kOutcomeUnknown &&
        entry.times_asked_again++ < kMostTimesAskedAgain) {
      MOEHUB_PROBE("api.asked_again");
      entry.unconfirmed->id = entry.reader.reading().id;
      entry.unconfirmed->idempotent = true;
      return relay_.begin(*entry.unconfirmed);
    }
    entry.may_be_saved |= refused.why == Refusal::kOutcomeUnknown;
    if (entry.choice && waits_in_line(entry, refused)) return;
    entry.attached = entry.may_go_stale = false;
    entry.interrupted = entry.may_be_saved && refused.why != Refusal::kNotFound &&
                        refused.why != Refusal::kWrongModel && !entry.unconfirmed;
    if (refuse_list(entry, error_of(refused, entry.reader))) return;
    const bool found_no_place = refused.why == Refusal::kOverloaded || refused.why == Refusal::kUnavailable;
    if (const Reading& reading = entry.reader.reading();
        found_no_place && !entry.may_be_saved && reading.submitted_at != 0) {
      limits_.give_back(reading.caller, reading.key, 1);
    }
    if (refused.why == Refusal::kNotFound && entry.reader.opened())
      return cut_off(refused.reader, entry, unknown_stream());
    fail(entry, error_of(refused, entry.reader));
  });
}

bool Readers::is_awaited(ReaderId reader) {
  const auto found = entries_.find(reader);
  return found != entries_.end() && !found->second->reader.reading().exchange->may_have_left();
}

void Readers::fail(Entry& entry, ApiError error) {
  if (entry.after_cancel)
    error.message = "the cancel is saved, but the response cannot be shown: " + error.message;
  if (entry.unconfirmed && entry.times_asked_again > 0 && error.code != "outcome_unknown") {
    error = interruption(entry.reader, error.message);
  }
  entry.reader.fail(std::move(error));
}

// The relay goes last, because advancing may give it a reader to watch over.
Micros Readers::poll() {
  note_freeze();
  const Micros time_due = time_.poll();
  const Micros readers_due = advance_readers();
  const Micros limits_due = limits_.poll();
  const Micros relay_due = relay_.poll();
  const Micros outbox_due = outbox_.send_waiting() ? clock_.now() + kLookForRoomInterval : kNever;
  report_open_answers();
  return due_.empty() ? std::min({time_due, readers_due, limits_due, relay_due, outbox_due}) : clock_.now();
}

void Readers::report_open_answers() {
  const bool any = entries_.size() > keeping_slots_;
  if (std::exchange(answers_open_, any) != any)
    transport_.send(Address::of(transport_.self().node()), AnswersOpen{any});
}

// Writing here, not as each message comes, puts all that is waiting for one client in one system call.
Micros Readers::advance_readers() {
  if (entries_.empty() && due_.empty()) return kNever;
  const Micros now = clock_.now();
  if (now >= next_sweep_) sweep(now);
  ring_alarms(now);
  advancing_.swap(due_);
  for (const ReaderId id : advancing_) {
    const auto found = entries_.find(id);
    if (found != entries_.end()) advance(id, *found->second, now);
  }
  advancing_.clear();
  return alarms_.empty() ? next_sweep_ : std::min(next_sweep_, alarms_.top().first);
}

void Readers::advance(ReaderId id, Entry& entry, Micros now) {
  using Progress = ClientReader::Progress;
  entry.due = false;
  ClientReader& reader = entry.reader;
  if (entry.doubted_at != kNever && reader.opened() && !reader.reading().exchange->closed()) return;
  const Progress progress = reader.advance(now, scratch_);
  if (progress == Progress::kMoreToWrite) make_due(id, entry);
  if (progress == Progress::kHolding) set_alarm(id, entry);
  if (progress == Progress::kToBeWorded) {
    offload_({.owner = reader.reading().caller->owner(),
              .words_an_answer = true,
              .work = [&reader] { reader.word_away(); },
              .finish = [this, id] { update(id, [](Entry& back) { back.reader.come_back(); }); }});
  }
  if (progress != Progress::kDone) return;
  entry.doubted_at = kNever;
  Reading& reading = reader.reading();
  const bool polled = std::exchange(entry.polls, false) && reader.needs_a_reader();
  // Also before it has heard of the stream, which has counted it as a reader all the same.
  const bool left_early = std::exchange(entry.resumes, false) && entry.attached &&
                          (reader.needs_a_reader() || !entry.may_be_saved);
  if (polled || left_early) keep_polled_stream_going(id, entry);
  if (entry.awaits_slot) return;
  const bool poll_is_over = entry.polled_at < now - front_.options.listen.limits.reader_grace;
  const bool needs_slot = reading.slot_outlasts_client && (entry.attached || entry.interrupted) &&
                          !poll_is_over && !reading.caller->revoked();
  const bool flushed = !reading.exchange->backed_up();
  if (flushed) entry.pause.reset();
  keeping_slots_ -= std::exchange(entry.keeps_slot, needs_slot && flushed);
  keeping_slots_ += entry.keeps_slot;
  if (needs_slot) return;
  const bool was_the_grace = std::exchange(entry.polled_at, kNever) != kNever;
  if (was_the_grace) polled_.erase(reading.id);
  // A retry that leaves before it is acknowledged keeps no slot, so it must keep nothing computing.
  const bool left_unseen = entry.may_retry && !entry.may_be_saved;
  if (std::exchange(entry.attached, false)) relay_.detach(id, !was_the_grace && !left_unseen);
  entry.choice.reset();
  reading.slot.reset();
  reading.slot_outlasts_client = false;
  if (flushed) entries_.erase(id);
}

// A poll keeps a stream computing for a while, as any reader that leaves does, so it needs a slot for as
// long.
void Readers::keep_polled_stream_going(ReaderId id, Entry& entry) {
  const Reading& reading = entry.reader.reading();
  if (renew_earlier_poll(reading.id)) return;
  entry.awaits_slot = true;
  limits_.take(reading.caller, reading.key, {reading.id}, 0, [this, id](auto slots) {
    update(id, [&](Entry& polled) {
      polled.awaits_slot = false;
      Reading& kept = polled.reader.reading();
      if (!slots || !slots->front() || renew_earlier_poll(kept.id)) return;
      kept.slot = std::move(slots->front());
      kept.slot_outlasts_client = true;
      polled.polled_at = clock_.now();
      polled_[kept.id] = id;
      if (polled.attached) relay_.detach(id);
      watch_for_end(id, polled);
    });
  });
}

bool Readers::renew_earlier_poll(const StreamId& stream) {
  const auto earlier = polled_.find(stream);
  if (earlier != polled_.end()) entries_.at(earlier->second)->polled_at = clock_.now();
  return earlier != polled_.end();
}

void Readers::watch_for_end(ReaderId id, Entry& entry) {
  const Reading& reading = entry.reader.reading();
  entry.attached = true;
  relay_.begin(Attach{id, reading.id, reading.caller->owner()});
}

void Readers::set_alarm(ReaderId id, Entry& entry) {
  const Micros time = entry.reader.due_at();
  if (time >= entry.alarm_at) return;
  entry.alarm_at = time;
  alarms_.emplace(time, id);
}

void Readers::ring_alarms(Micros now) {
  for (; !alarms_.empty() && alarms_.top().first <= now; alarms_.pop()) {
    const auto [time, id] = alarms_.top();
    const auto found = entries_.find(id);
    if (found == entries_.end() || found->second->alarm_at != time) continue;
    found->second->alarm_at = kNever;
    make_due(id, *found->second);
  }
}

void Readers::sweep(Micros now) {
  const Micros keep_alive = front_.options.listen.limits.keep_alive_period;
  const Micros period = std::min(keep_alive / 10, kLongestSweepPeriod);
  next_sweep_ = now + period;
  front_.keyring->refresh();
  std::map<StreamId, HeldStream> held;
  any_paused_ = false;
  for (auto& [id, entry] : entries_) {
    ClientReader& reader = entry->reader;
    reader.send_comment_if_quiet_since(now - keep_alive + period, now);
    // Only the last reader of an exchange hears when that has been sent.
    if (reader.answered()) make_due(id, *entry);
    if (entry->keeps_slot && relay_.table().draining) {
      // As a reader it would keep the stream here, and the drain waiting.
      entry->interrupted |= entry->attached;
      if (std::exchange(entry->attached, false)) relay_.detach(id);
    } else if (entry->keeps_slot && std::exchange(entry->interrupted, false)) {
      watch_for_end(id, *entry);
    }
    settle_doubt(id, *entry, now);
    if (shows_a_stream(reader.reading()) && (!entry->attached || entry->doubted_at != kNever ||
                                             entry->pause || reader.reading().exchange->backed_up())) {
      // Only a reader that was opened is known to be the owner's.
      const HeldStream stream{reader.reading().id, reader.reading().caller->owner(), entry->created_wall};
      HeldStream& asked = held.try_emplace(stream.id, stream).first->second;
      if (stream.created_wall != kNever) asked = stream;
      pause_unless_kept(id, *entry, now);
      any_paused_ |= entry->pause != nullptr || entry->doubted_at != kNever;
    }
    if (!reader.reading().caller->revoked()) continue;
    cut_off(id, *entry,
            {.status = 401,
             .code = "invalid_api_key",
             .message = "the API key has been revoked",
             .resumable = true});
  }
  erasure_watch_.ask_about(held, relay_.table(), now);
  look_after_lists();
}

bool Readers::is_vouched_for(Entry& entry, Micros now) const {
  return now - std::max(entry.vouched_at, erasure_watch_.kept_at(entry.reader.reading().id)) <= kLease;
}

void Readers::note_word(ReaderId id, Entry& entry, Micros as_of, Micros now) {
  entry.vouched_at = as_of;
  if (now - as_of > kLease && !is_vouched_for(entry, now)) doubt(id, entry, now - as_of);
}

// What it is given may have lain in a link since before an erasure.
void Readers::doubt(ReaderId id, Entry& entry, Micros held_up) {
  if (held_up <= kLease || !shows_a_stream(entry.reader.reading())) return;
  if (held_up > front_.options.listen.limits.retention + kLongestHoldUp) {
    return cut_off(id, entry,
                   interruption(entry.reader, "the answer was held up for longer than an erasure is kept"));
  }
  if (entry.reader.answered() || entry.is_cut_off) return;
  MOEHUB_PROBE("api.reader_doubted");
  entry.doubted_at = std::min(entry.doubted_at, clock_.now());
}

void Readers::settle_doubt(ReaderId id, Entry& entry, Micros now) {
  if (entry.doubted_at == kNever) return;
  if (now - erasure_watch_.kept_at(entry.reader.reading().id) <= kLease) {
    entry.doubted_at = kNever;
    return make_due(id, entry);
  }
  const Micros patience = entry.interrupted ? kLease : front_.options.listen.limits.stall_timeout;
  if (entry.reader.opened() && now - entry.doubted_at >= patience)
    cut_off(id, entry, no_word_of_stream(entry.interrupted));
}

void Readers::pause_unless_kept(ReaderId id, Entry& entry, Micros now) {
  const Reading& reading = entry.reader.reading();
  if (entry.is_cut_off || is_vouched_for(entry, now)) return entry.pause.reset();
  if (entry.pause) {
    if (!entry.interrupted && now - entry.paused_at < front_.options.listen.limits.stall_timeout) return;
    return cut_off(id, entry, no_word_of_stream(entry.interrupted));
  }
  // A client that has had every token is waiting only for an error.
  if (!entry.has_ending && !reading.exchange->backed_up()) return;
  entry.pause = reading.exchange->pause();
  entry.paused_at = now;
  if (entry.pause) MOEHUB_PROBE("api.reader_paused");
}

void Readers::cut_off(ReaderId id, Entry& entry, ApiError error) {
  entry.reader.cut_off(std::move(error));
  entry.is_cut_off = true;
  entry.doubted_at = kNever;
  entry.pause.reset();
  make_due(id, entry);
}

}  // namespace moehub
