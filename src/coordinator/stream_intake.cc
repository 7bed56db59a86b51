// A reader's way from its arrival to an opened record.

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "coordinator/stream_service.h"
#include "engine/tuning.h"

namespace moehub {
namespace {

constexpr Micros kLongestRetryAfter = 10 * kSecond;

}  // namespace

Reader& StreamService::add_reader(ReaderKey key, const StreamId& id, OwnerId owner) {
  if (const auto earlier = readers_.find(key); earlier != readers_.end()) remove(earlier->second);
  return readers_[key] = {.key = key, .stream = id, .owner = owner, .progress_at = clock_.now()};
}

void StreamService::on_submit(Address from, Submit& submit) {
  Reader& reader = add_reader({from, submit.reader}, submit.id, submit.request.owner);
  reader.submits = true;
  reader.idempotent = submit.idempotent;
  reader.up_to_date = submit.up_to_date && submit.idempotent;
  reader.unsaved = std::move(submit.request);
  const bool starts_now =
      condition_.health.serving && admission_.has_room(reader.owner) && replica_.has_room_for(reader.owner);
  // A retry of a request that was accepted is a resume, and is owed a place however full this node is.
  if (reader.idempotent && !starts_now && condition_.has_majority && !condition_.draining) {
    MOEHUB_PROBE("admission.looked_for_earlier_attempt");
    join(reader);
  } else {
    enqueue(reader);
  }
}

void StreamService::on_attach(Address from, const Attach& attach, bool cancels) {
  Reader& reader = add_reader({from, attach.reader}, attach.id, attach.owner);
  reader.cancels = cancels;
  reader.up_to_date = attach.up_to_date;
  if (condition_.broken || (condition_.draining && !cancels)) return turn_away(reader);
  join(reader);
}

void StreamService::enqueue(Reader& reader) {
  if (!condition_.health.serving && !condition_.in_outage()) return turn_away(reader);
  reader.stage = Reader::Stage::kQueued;
  reader.first_queued_at = std::min(reader.first_queued_at, clock_.now());
  admission_.enqueue(reader.owner, reader.key, reader.first_queued_at);
  admit_waiting();
  while (const auto excess = admission_.pop_excess()) turn_away(readers_.at(*excess));
}

// A waiting request becomes a resume once another attempt at it is accepted, here or by a peer.
void StreamService::join_twins() {
  if (!condition_.has_majority || condition_.draining) return;
  for (const ReaderKey& key : admission_.waiting_since(clock_.now())) {
    Reader& reader = readers_.at(key);
    // Only once: a copy that cannot be opened sends it back to the queue.
    if (!reader.idempotent || reader.left_queue_for_twin || !replica_.holds(reader.stream)) continue;
    MOEHUB_PROBE("admission.joined_twin");
    reader.left_queue_for_twin = true;
    admission_.withdraw(reader.owner, key);
    join(reader);
  }
}

void StreamService::admit_waiting() {
  may_admit_ = false;
  while (condition_.health.serving) {
    const std::optional<ReaderKey> next = admission_.pop_next();
    if (!next) return;
    Reader& reader = readers_.at(*next);
    if (!replica_.has_room_for(reader.owner)) {
      MOEHUB_PROBE("admission.over_share_of_memory");
      refuse(reader, Refusal::kOverloaded,
             "this key has too many unfinished streams; read or cancel some of them");
      continue;
    }
    std::optional<Request> request = std::exchange(reader.unsaved, std::nullopt);
    MOEHUB_CHECK(request.has_value());
    Stream& stream = streams_.try_emplace(reader.stream, Stream{.id = reader.stream}).first->second;
    if (!stream.opened && !stream.creating) {
      stream.creating = true;
      stream.owner = reader.owner;
      stream.prompt_positions = std::min<size_t>(request->generation.prompt.size(), kPromptRowsInAPass);
      driving_.hold_slot(stream, true);
      request->created_wall = replica_.wall();
      request->deadline_wall = request->created_wall + options_.settings.deadline;
      replica_.create(stream.id, std::move(*request), reader.idempotent);
    }
    join(reader);
  }
}

void StreamService::turn_away(Reader& reader) {
  if (condition_.health.serving) {
    MOEHUB_PROBE("admission.overloaded");
    // Each retry is read and tokenized again, and one sooner than the queue moves would only be refused.
    const Micros retry_after = std::clamp(admission_.longest_wait(clock_.now()), kSecond, kLongestRetryAfter);
    refuse(reader, Refusal::kOverloaded, "this coordinator is serving as many streams as it can",
           retry_after / kSecond);
  } else {
    MOEHUB_PROBE("admission.not_serving");
    refuse(reader, Refusal::kUnavailable, condition_.health.reason);
  }
}

Stream& StreamService::watch(const StreamId& id) {
  const auto [entry, added] = streams_.try_emplace(id, Stream{.id = id});
  if (added) replica_.open(id);
  return entry->second;
}

void StreamService::join(Reader& reader) {
  reader.joined_late = streams_.contains(reader.stream);
  Stream& stream = watch(reader.stream);
  reader.stage = Reader::Stage::kOpening;
  stream.readers.push_back(&reader);
  if (stream.opened) {
    welcome(stream, reader);
    review_soon(stream);
  }
}

void StreamService::on_opened(const StreamId& id) {
  Stream& stream = streams_.at(id);
  const std::optional<RecordView> record = replica_.view(id);
  MOEHUB_CHECK(record.has_value());
  driving_.hold_slot(stream, stream.holds_slot && stream.owner == record->request.owner);
  stream.opened = true;
  stream.owner = record->request.owner;
  stream.saved = record->saved.size();
  for (Reader* reader : std::vector(stream.readers)) welcome(stream, *reader);
  review(stream);
}

void StreamService::on_open_failed(const StreamId& id, OpenFailure why) {
  Stream& stream = streams_.at(id);
  std::vector<ReaderKey> trying_again;
  for (Reader* reader : std::vector(stream.readers)) {
    if (reader->unsaved || (why == OpenFailure::kNoSuchStream && reader->joined_late)) {
      trying_again.push_back(reader->key);
      leave_stream(*reader);
    } else if (why == OpenFailure::kNoSuchStream) {
      refuse(*reader, Refusal::kNotFound, kUnknownStream);
    } else if (why == OpenFailure::kOutcomeUnknown && reader->submits) {
      MOEHUB_PROBE("readers.submit_outcome_unknown");
      refuse(*reader, Refusal::kOutcomeUnknown,
             "no majority of coordinators confirmed the request in time; it may or may not be saved");
    } else {
      refuse(*reader, Refusal::kUnavailable, kTooFewKnow);
    }
  }
  close(stream);
  for (const ReaderKey& key : trying_again) {
    Reader& reader = readers_.at(key);
    if (reader.unsaved) {
      enqueue(reader);
    } else {
      MOEHUB_PROBE("readers.looked_again");
      join(reader);
      reader.joined_late = false;
    }
  }
}

void StreamService::welcome(Stream& stream, Reader& reader) {
  const std::optional<RecordView> record = replica_.view(stream.id);
  MOEHUB_CHECK(record.has_value());
  if (record->request.owner != reader.owner) return refuse(reader, Refusal::kNotFound, kUnknownStream);
  reader.unsaved.reset();
  reader.progress_at = clock_.now();
  if (reader.cancels) {
    reader.stage = Reader::Stage::kCancelling;
    replica_.end(stream.id, Finish::kCancelled);
    return;
  }
  if (record->ending == Finish::kNone && record->request.model_fingerprint != options_.model_fingerprint) {
    return refuse(reader, Refusal::kWrongModel, "this unfinished stream was begun with another model");
  }
  if (reader.up_to_date && record->ending == Finish::kNone) {
    reader.stage = Reader::Stage::kConfirming;
  } else {
    begin_reading(stream, reader, *record);
  }
}

// Asks at each review, since a peer that is unsure says nothing.
void StreamService::seek_confirmation(Reader& reader) {
  if (clock_.now() - reader.progress_at >= kHoldTime) {
    MOEHUB_PROBE("readers.not_confirmed");
    return refuse(reader, reader.submits ? Refusal::kOutcomeUnknown : Refusal::kUnavailable, kTooFewKnow);
  }
  const uint64_t question = replica_.ask_if_running(reader.stream);
  reader.question = reader.question.value_or(question);
}

void StreamService::let_confirmed_read(Stream& stream, const RecordView& record) {
  for (Reader* reader : stream.readers) {
    if (reader->stage != Reader::Stage::kConfirming) continue;
    if (record.ending != Finish::kNone ||
        (reader->question && replica_.was_running_at(stream.id, *reader->question))) {
      begin_reading(stream, *reader, record);
    }
  }
}

void StreamService::begin_reading(Stream& stream, Reader& reader, const RecordView& record) {
  reader.stage = Reader::Stage::kReading;
  // A follower asks again, because a driver without readers gives way to one that has them.
  if (stream.reading++ == 0) stream.following.answered_at.reset();
  transport_.send(reader.key.lane,
                  Opened{reader.key.reader, stream.id, record.request,
                         static_cast<uint32_t>(record.saved.size()), record.ending != Finish::kNone});
  deliver(reader, record);
}

}  // namespace moehub
