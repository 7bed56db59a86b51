#include "coordinator/serving/stream_readers.h"

#include <fmt/format.h>

#include "base/answer_layout.h"
#include "base/check.h"
#include "base/probe.h"
#include "coordinator/upkeep/reboot_advice.h"
#include "protocol/backlog.h"
#include "text/request_check.h"

namespace moehub {
namespace {

using Arrival = Reader::Arrival;

constexpr const char* kUnknownStream = "this stream is expired or unknown";
constexpr const char* kOtherModel = "this unfinished stream was begun with another model";
// After a restart, it is the peers' reports that tell how many of a record's tokens are saved.
constexpr Micros kWaitForSavedTokens = kSecond;
// The coordinators come out of an outage one by one, and one that has been frozen first says what it knew.
constexpr Micros kTimeToRejoin = kSecond;
constexpr Micros kLeastGapBetweenQuestions = 100 * kMillisecond;
constexpr const char* kTooFewKnow = "too few coordinators that know this stream can be reached";

Refusal refusal_of_other_model(const Condition& condition) {
  return condition.may_lack_models ? Refusal::kUnavailable : Refusal::kWrongModel;
}

bool needs_another_model(const RecordView& record, const StreamOptions& options) {
  return record.ending == Finish::kNone && !options.models.contains(record.request.model_fingerprint);
}

}  // namespace

StreamReaders::StreamReaders(const StreamOptions& options, const Condition& condition,
                             const AwakeClock& clock, Transport& transport, Replica& replica,
                             Admissions& admissions, const Driving& driving, WatchedStreams& streams)
    : options_(options),
      condition_(condition),
      clock_(clock),
      transport_(transport),
      replica_(replica),
      admissions_(admissions),
      driving_(driving),
      streams_(streams),
      could_drive_at_(clock.now()),
      no_peer_did_better_at_(clock.now()) {}

Reader& StreamReaders::add(Reader reader) {
  detach(reader.key);
  reader.came_at = reader.progress_at = clock_.now();
  const ReaderKey key = reader.key;
  return readers_[key] = std::move(reader);
}

void StreamReaders::join(Reader& reader) {
  const bool is_first = streams_.find(reader.stream) == nullptr;
  Stream& stream = streams_.watch(reader.stream, !reader.unsaved);
  const bool created_it = reader.submits() && stream.creating && !stream.opened && stream.readers.empty();
  reader.arrival = is_first ? Arrival::kFirst : created_it ? Arrival::kToItsOwnRecord : Arrival::kLate;
  reader.stage.enter(RequestStage::kOpening);
  stream.readers.push_back(&reader);
  if (stream.opened) {
    welcome(stream, reader);
    streams_.review_soon(stream);
  }
}

void StreamReaders::on_opened(Stream& stream) {
  for (Reader* reader : std::vector(stream.readers)) welcome(stream, *reader);
}

std::vector<ReaderKey> StreamReaders::on_open_failed(Stream& stream, OpenFailure why) {
  std::vector<ReaderKey> trying_again;
  for (Reader* reader : std::vector(stream.readers)) {
    if (reader->unsaved || (why == OpenFailure::kNoSuchStream && reader->arrival != Arrival::kFirst)) {
      trying_again.push_back(reader->key);
      leave_stream(*reader);
    } else if (why == OpenFailure::kNoSuchStream && replica_.is_gone(stream.id, reader->owner)) {
      refuse(*reader, Refusal::kNotFound, kUnknownStream);
    } else if (why == OpenFailure::kNoSuchStream || why == OpenFailure::kNotInReach) {
      // Even if every member lacks the record, an attempt may be waiting outside the group.
      MOEHUB_PROBE("readers.denial_needed");
      const OwnerId owner = reader->owner;  // the next line removes the reader
      replica_.deny(owner, stream.id, not_found_once_saved(*reader), why == OpenFailure::kNoSuchStream);
    } else if (why == OpenFailure::kOutcomeUnknown && reader->submits()) {
      MOEHUB_PROBE("readers.submit_outcome_unknown");
      refuse(*reader, Refusal::kOutcomeUnknown,
             with_reboot_advice(
                 "no majority of coordinators confirmed the request in time; it may or may not be saved",
                 replica_));
    } else {
      refuse(*reader, Refusal::kUnavailable, with_reboot_advice(kTooFewKnow, replica_));
    }
  }
  return trying_again;
}

void StreamReaders::welcome(Stream& stream, Reader& reader) {
  const std::optional<RecordView> record = replica_.view(stream.id);
  MOEHUB_CHECK(record.has_value());
  if (record->request.owner != reader.owner) return refuse(reader, Refusal::kNotFound, kUnknownStream);
  if (record->expired) return;  // the review that follows answers it
  if (reader.purpose == Reader::Purpose::kLearnIfGone)
    return refuse(reader, Refusal::kUnavailable, "this coordinator's copy of the stream had expired");
  reader.unsaved.reset();
  reader.progress_at = clock_.now();
  if (reader.cancels()) {
    reader.stage.enter(RequestStage::kCancelling);
    stream.cancelled_here |= record->ending == Finish::kNone;
    replica_.end(stream.id, Finish::kCancelled);
    return;
  }
  // A snapshot would pass for one of a running stream. Other readers get the saved tokens first.
  if (reader.up_to_date && needs_another_model(*record, options_))
    return refuse(reader, refusal_of_other_model(condition_), kOtherModel);
  if (reader.arrival == Arrival::kLate || (reader.up_to_date && record->ending == Finish::kNone)) {
    reader.stage.enter(RequestStage::kConfirming);
  } else {
    begin_reading(stream, reader, *record);
  }
}

// Its searches, its queueing and its votes each have a limit, but those must not add up.
Micros StreamReaders::answer_by(const Reader& reader) const {
  const Micros limit = reader.came_at + options_.settings.queue_timeout + 2 * kHoldTime;
  if (reader.purpose != Reader::Purpose::kLearnIfGone) return limit;
  return std::min(limit, reader.progress_at + options_.settings.stall_timeout);
}

void StreamReaders::time_out_openings() {
  for (auto entry = readers_.begin(); entry != readers_.end();) {
    Reader& reader = (entry++)->second;
    if (reader.stage != RequestStage::kOpening || clock_.now() < answer_by(reader)) continue;
    MOEHUB_PROBE("readers.not_opened_in_time");
    refuse(reader, reader.submits() && !reader.unsaved ? Refusal::kOutcomeUnknown : Refusal::kUnavailable,
           with_reboot_advice(kTooFewKnow, replica_));
  }
}

// Asks again, since a peer that is unsure says nothing. But not at each review, which a question can cause.
void StreamReaders::seek_confirmation(Reader& reader) {
  if (clock_.now() >= std::min(reader.progress_at + kHoldTime, answer_by(reader))) {
    MOEHUB_PROBE("readers.not_confirmed");
    return refuse(reader, reader.submits() ? Refusal::kOutcomeUnknown : Refusal::kUnavailable,
                  with_reboot_advice(kTooFewKnow, replica_));
  }
  if (reader.confirmation.length || clock_.now() < reader.confirmation.ask_again_at) return;
  reader.confirmation.ask_again_at = clock_.now() + kLeastGapBetweenQuestions;
  const uint64_t question = replica_.ask_if_running(reader.stream);
  reader.confirmation.question = reader.confirmation.question.value_or(question);
}

void StreamReaders::let_confirmed_read(Stream& stream, const RecordView& record) {
  for (Reader* reader : stream.readers) {
    if (reader->stage != RequestStage::kConfirming) continue;
    auto& [question, length, ask_again_at] = reader->confirmation;
    if (!length && question && replica_.was_running_at(stream.id, *question))
      length = reader->up_to_date ? replica_.longest_copy(stream.id, *question) : 0;
    const bool ended = record.ending != Finish::kNone;
    if (length ? ended || record.saved.size() >= *length : ended && reader->arrival != Arrival::kLate) {
      begin_reading(stream, *reader, record);
    }
  }
}

void StreamReaders::begin_reading(Stream& stream, Reader& reader, const RecordView& record) {
  reader.stage.enter(RequestStage::kReading);
  stream.failed_for_reader = reader.failed;
  // A follower asks again, because a driver without readers gives way to one that has them.
  if (reader.keeps_stream_computing() && stream.reading++ == 0) stream.following.answered_at.reset();
  deliver(reader, record);
}

void StreamReaders::on_saved(Stream& stream, const RecordView& record) {
  for (Reader* reader : stream.readers) deliver(*reader, record);
}

void StreamReaders::deliver(Reader& reader, const RecordView& record) {
  if (reader.stage != RequestStage::kReading || reader.delivery.owed) return;
  const std::optional<uint32_t>& sent = reader.delivery.sent;
  const size_t tokens = record.saved.size() - std::min<size_t>(sent.value_or(0), record.saved.size());
  const size_t bytes = tokens * sizeof(Token) + (sent ? 0 : encoded_bytes(record.request));
  if (bytes == 0) return;
  if (has_room_for(bytes, transport_, reader.key.lane)) return send_due(reader, record);
  MOEHUB_PROBE("readers.waited_for_room");
  reader.delivery.owed = true;
  owed_[reader.key.lane].push(reader.owner, reader.key.reader);
}

void StreamReaders::serve_owed() {
  for (auto& [lane, queue] : owed_) {
    while (!queue.empty() && has_room_for_large(transport_, lane)) {
      const auto found = readers_.find({lane, queue.pop()});
      if (found == readers_.end() || !std::exchange(found->second.delivery.owed, false)) continue;
      const std::optional<RecordView> record = replica_.view(found->second.stream);
      MOEHUB_CHECK(record.has_value());
      if (!record->expired) send_due(found->second, *record);
      if (record->ending != Finish::kNone) streams_.review_soon(streams_.at(record->id));
    }
  }
  std::erase_if(owed_, [](const auto& entry) { return entry.second.empty(); });
}

Micros StreamReaders::next_look_for_room() const {
  return owed_.empty() ? kNever : clock_.now() + kLookForRoomInterval;
}

void StreamReaders::send_due(Reader& reader, const RecordView& record) {
  std::optional<uint32_t>& sent = reader.delivery.sent;
  if (!sent) {
    sent = 0;
    transport_.send(reader.key.lane, Opened{reader.key.reader, record.id, record.request,
                                            static_cast<uint32_t>(record.saved.size()),
                                            record.ending != Finish::kNone, replica_.known_wall()});
  }
  if (*sent >= record.saved.size()) return;
  delivered_.reader = reader.key.reader;
  delivered_.first_index = *sent;
  delivered_.tokens.assign(record.saved.begin() + *sent, record.saved.end());
  delivered_.finish = is_complete(record.ending) ? record.ending : Finish::kNone;
  transport_.send(reader.key.lane, delivered_);
  sent = record.saved.size();
  reader.progress_at = clock_.now();
}

void StreamReaders::on_rows_computed(Stream& stream) {
  for (Reader* reader : stream.readers) note_rows_computed(*reader);
}

void StreamReaders::note_rows_computed(Reader& reader) {
  if (reader.stage != RequestStage::kReading || reader.delivery.owed) return;
  const Micros now = clock_.now();
  reader.delivery.untold_progress += now - std::exchange(reader.progress_at, now);
  // A relay that has changed coordinators times a stall by these.
  if (reader.delivery.untold_progress <
      std::min(options_.settings.keep_alive, options_.settings.stall_timeout) / 2)
    return;
  reader.delivery.untold_progress = 0;
  transport_.send(reader.key.lane, Delivered{reader.key.reader, reader.delivery.sent.value_or(0)});
}

bool StreamReaders::finish_reading(Stream& stream, const RecordView& record) {
  let_confirmed_read(stream, record);
  const uint32_t length = AnswerLayout(record.request.generation).shown_tokens_in(record.saved.size());
  bool any_owed = false;
  // Backwards, because a reader that is done leaves the list.
  for (size_t index = stream.readers.size(); index-- > 0;) {
    Reader& reader = *stream.readers[index];
    deliver(reader, record);
    any_owed |= reader.delivery.owed;
    if (reader.delivery.owed || reader.stage == RequestStage::kConfirming) continue;
    transport_.send(reader.key.lane, Ended{reader.key.reader, record.ending, length});
    remove(reader);
  }
  return !any_owed;
}

std::vector<ReaderKey> StreamReaders::on_ended(Stream& stream) {
  std::vector<ReaderKey> trying_again;
  while (!stream.readers.empty()) {
    trying_again.push_back(stream.readers.back()->key);
    leave_stream(*stream.readers.back());
  }
  return trying_again;
}

std::vector<ReaderKey> StreamReaders::on_expired(Stream& stream) {
  MOEHUB_PROBE("readers.record_expired");
  // A wait for room on the way to its lane was no stall.
  for (Reader* reader : stream.readers) {
    if (reader->delivery.owed) reader->progress_at = clock_.now();
  }
  // Only a majority can say that it is gone, so all open it again.
  std::vector<ReaderKey> trying_again = on_ended(stream);
  for (const ReaderKey& key : trying_again) {
    Reader& reader = readers_.at(key);
    // One that has been shown nothing may mean its key's next stream. But a cancel may be from before a
    // freeze.
    if (!reader.delivery.sent && !reader.cancels()) continue;
    reader = {.key = key,
              .stream = reader.stream,
              .owner = reader.owner,
              .purpose = Reader::Purpose::kLearnIfGone,
              .came_at = clock_.now(),
              .progress_at = reader.progress_at};
  }
  return trying_again;
}

EraseDone StreamReaders::not_found_once_saved(Reader& reader) {
  const ReaderKey key = reader.key;
  leave_stream(reader);
  reader.denial = ++denials_;
  return [this, key, denial = reader.denial](EraseOutcome outcome) {
    Reader* waiting = find(key);
    if (waiting == nullptr || waiting->denial != denial) return;
    const Refused not_found{.reader = key.reader,
                            .why = Refusal::kNotFound,
                            .message = kUnknownStream,
                            .was_never_saved = !replica_.is_gone(waiting->stream, waiting->owner)};
    remove(*waiting);
    transport_.send(key.lane, outcome.saved ? not_found
                                            : Refused{key.reader, Refusal::kUnavailable,
                                                      outcome.limit.value_or(kTooFewKnow)});
  };
}

void StreamReaders::send_away(Stream& stream) {
  while (!stream.readers.empty()) {
    Reader& reader = *stream.readers.back();
    const bool unanswered = reader.stage != RequestStage::kReading && (reader.submits() || reader.cancels());
    refuse(reader, unanswered ? Refusal::kOutcomeUnknown : Refusal::kUnavailable, condition_.health.reason);
  }
}

void StreamReaders::note_condition() {
  if (condition_.can_drive) could_drive_at_ = clock_.now();
  if (!does_a_peer_do_better()) no_peer_did_better_at_ = clock_.now();
}

bool StreamReaders::does_a_peer_do_better() const {
  return !condition_.can_drive && (condition_.cut_off || driving_.fit_peer({}) != 0);
}

void StreamReaders::time_out(Stream& stream, bool drain_over) {
  // Backwards, because a reader that times out leaves the list.
  for (size_t index = stream.readers.size(); index-- > 0;) time_out(*stream.readers[index], drain_over);
}

void StreamReaders::time_out(Reader& reader, bool drain_over) {
  if (reader.stage == RequestStage::kConfirming) return seek_confirmation(reader);
  const Micros waited = clock_.now() - reader.progress_at;
  if (reader.cancels()) {
    if (waited < kHoldTime) return;
    MOEHUB_PROBE("readers.cancel_outcome_unknown");
    return refuse(reader, Refusal::kOutcomeUnknown,
                  with_reboot_advice(
                      "no majority of coordinators confirmed the cancel in time; it may or may not be saved",
                      replica_));
  }
  if (reader.delivery.sent && !reader.delivery.owed && waited >= kWaitForSavedTokens &&
      needs_another_model(replica_.view(reader.stream).value(), options_)) {
    return refuse(reader, refusal_of_other_model(condition_), kOtherModel);
  }
  // While nobody else can do better, a pause serves a client that cannot resume better than an error does.
  const bool better_elsewhere = does_a_peer_do_better() && waited >= kHoldTime &&
                                clock_.now() - could_drive_at_ >= kHoldTime &&
                                clock_.now() - no_peer_did_better_at_ >= kTimeToRejoin;
  if (drain_over || condition_.broken || better_elsewhere) {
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

void StreamReaders::refuse(Reader& reader, Refusal why, std::string message, uint32_t retry_after_s,
                           bool never_fits) {
  // Its request is saved, but it has not been told.
  if (reader.submits() && reader.delivery.owed && !reader.delivery.sent && why != Refusal::kNotFound)
    why = Refusal::kOutcomeUnknown;
  transport_.send(reader.key.lane,
                  Refused{reader.key.reader, why, std::move(message), retry_after_s, never_fits});
  remove(reader);
}

bool StreamReaders::send_back_if_late(ReaderKey key, const StreamId& id, std::optional<Micros> sent_wall) {
  if (!sent_wall || !replica_.is_late(id, *sent_wall)) return false;
  MOEHUB_PROBE("readers.too_late");
  send_back(key);
  return true;
}

void StreamReaders::send_back(ReaderKey key) {
  transport_.send(key.lane, TooLate{key.reader, replica_.wall(), replica_.boots_mark()});
  detach(key);
}

void StreamReaders::detach(ReaderKey key, bool with_grace) {
  if (const auto found = readers_.find(key); found != readers_.end()) remove(found->second, with_grace);
}

void StreamReaders::detach_lane(Address lane) {
  owed_.erase(lane);
  for (auto entry = readers_.lower_bound({lane, 0}); entry != readers_.end() && entry->first.lane == lane;) {
    remove((entry++)->second);
  }
}

void StreamReaders::leave_stream(Reader& reader, bool with_grace) {
  Stream* stream = streams_.find(reader.stream);
  if (stream == nullptr || std::erase(stream->readers, &reader) == 0) return;
  reader.delivery.owed = false;
  if (reader.keeps_stream_computing()) {
    --stream->reading;
    if (with_grace) stream->last_read_at = clock_.now();
  }
  if (stream->opened) streams_.review_soon(*stream);
}

void StreamReaders::remove(Reader& reader, bool with_grace) {
  const ReaderKey key = reader.key;
  if (reader.stage == RequestStage::kQueued) admissions_.of(reader.precedence).withdraw(reader.owner, key);
  leave_stream(reader, with_grace);
  readers_.erase(key);
}

}  // namespace moehub
