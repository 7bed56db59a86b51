#include "api/readers.h"

#include <algorithm>

#include "base/probe.h"

namespace moehub {
namespace {

// Each attempt is held for a few seconds.
constexpr uint8_t kMostTimesAskedAgain = 3;

ApiError resumable_error(std::string code, std::string message) {
  return {.status = 503, .code = std::move(code), .message = std::move(message), .resumable = true};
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

std::pair<ReaderId, Readers::Entry&> Readers::add(Reading&& reading) {
  const ReaderId id = ++last_id_;
  reading.exchange->watch([this, id] { update(id, [](Entry&) {}); });
  Entry& entry = *entries_.emplace(id, std::make_unique<Entry>(std::move(reading), front_)).first->second;
  make_due(id, entry);
  return {id, entry};
}

void Readers::submit(Reading reading, Submission submission) {
  const auto [id, entry] = add(std::move(reading));
  entry.outlasts_client = submission.request.background && entry.reader.reading().slot;
  const bool snapshot = entry.reader.reading().form == Reading::Form::kSnapshot;
  Submit submit{id, submission.id, std::move(submission.request), submission.idempotent, snapshot};
  if (submit.request.background && !submit.idempotent) entry.unconfirmed = std::make_unique<Submit>(submit);
  relay_.begin(std::move(submit));
}

void Readers::attach(Reading reading) {
  const auto [id, entry] = add(std::move(reading));
  const Reading& added = entry.reader.reading();
  relay_.begin(Attach{id, added.id, added.caller->owner(), added.form == Reading::Form::kSnapshot});
}

void Readers::cancel(Reading reading) {
  const auto [id, entry] = add(std::move(reading));
  const Reading& added = entry.reader.reading();
  entry.cancelling = true;
  relay_.begin(Cancel{id, added.id, added.caller->owner()});
}

void Readers::erase(Reading reading, OwnerId owner, bool all) {
  const auto [id, entry] = add(std::move(reading));
  relay_.begin(Erase{id, entry.reader.reading().id, owner, all});
}

std::vector<GroupId> Readers::groups() const {
  std::vector<GroupId> groups;
  for (const GroupNews& news : relay_.table().groups) groups.push_back(news.group);
  return groups;
}

void Readers::fail_all(const std::string& message) {
  for (auto& [id, entry] : entries_) {
    fail(*entry, interruption(entry->reader, message));
    make_due(id, *entry);
  }
}

template <typename Change>
void Readers::update(ReaderId id, Change&& change) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  make_due(id, *found->second);
  std::forward<Change>(change)(*found->second);
}

void Readers::make_due(ReaderId id, Entry& entry) {
  if (!std::exchange(entry.due, true)) due_.push_back(id);
}

void Readers::on_moved(ReaderId reader, const StreamId& id) {
  update(reader, [&](Entry& entry) {
    Reading& reading = entry.reader.reading();
    reading.id = id;
    reading.slot.reset();
    ApiResult<Caller::Slot> slot = reading.caller->take_slot(id);
    if (!slot) return entry.reader.fail(slot.error());
    reading.slot = std::move(*slot);
  });
}

void Readers::on_opened(Opened opened) {
  update(opened.reader, [&](Entry& entry) {
    entry.unconfirmed.reset();
    entry.reader.on_opened(std::move(opened), clock_.now());
  });
}

void Readers::on_delivered(const Delivered& delivered) {
  update(delivered.reader, [&](Entry& entry) {
    if (entry.reader.on_delivered(delivered, clock_.now())) return;
    MOEHUB_PROBE("api.tokens_out_of_order");
    entry.reader.fail(interruption(entry.reader, "a message was lost"));
  });
}

void Readers::on_ended(const Ended& ended) {
  update(ended.reader, [&](Entry& entry) {
    entry.attached = false;
    Reading& reading = entry.reader.reading();
    if (!entry.cancelling || reading.form == Reading::Form::kEnding)
      return entry.reader.on_ended(ended, clock_.now());
    Reading next = std::move(reading);
    entries_.erase(ended.reader);
    attach(std::move(next));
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
    entry.attached = false;
    fail(entry, error_of(refused, entry.reader));
  });
}

void Readers::fail(Entry& entry, ApiError error) {
  if (entry.unconfirmed && entry.times_asked_again > 0 && error.code != "outcome_unknown") {
    error = interruption(entry.reader, error.message);
  }
  if (entry.unconfirmed && error.code == "outcome_unknown") error.headers = {{"X-Should-Retry", "false"}};
  entry.reader.fail(std::move(error));
}

// The relay goes last, because advancing may give it a reader to watch over.
Micros Readers::poll() {
  const Micros readers_due = advance_readers();
  const Micros relay_due = relay_.poll();
  report_open_answers();
  return due_.empty() ? std::min(readers_due, relay_due) : clock_.now();
}

void Readers::report_open_answers() {
  std::erase_if(flushing_, [](const std::weak_ptr<HttpExchange>& weak) {
    const std::shared_ptr<HttpExchange> exchange = weak.lock();
    return !exchange || exchange->closed() || !exchange->backed_up();
  });
  const bool any = !entries_.empty() || !flushing_.empty();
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
    if (found == entries_.end()) continue;
    Entry& entry = *found->second;
    entry.due = false;
    if (!entry.answered) {
      const ClientReader::Progress progress = entry.reader.advance(now, scratch_);
      if (progress == ClientReader::Progress::kMoreToWrite) make_due(id, entry);
      if (progress == ClientReader::Progress::kHolding) set_alarm(id, entry);
      entry.answered = progress == ClientReader::Progress::kDone;
    }
    if (!entry.answered || (entry.attached && entry.outlasts_client)) continue;
    if (entry.attached) relay_.detach(id);
    flushing_.emplace_back(entry.reader.reading().exchange);
    entries_.erase(id);  // a follow-up may have added an entry, and so spoilt `found`
  }
  advancing_.clear();
  return alarms_.empty() ? next_sweep_ : std::min(next_sweep_, alarms_.top().first);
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
  const Micros period = keep_alive / 10;
  next_sweep_ = now + period;
  front_.keyring->refresh();
  for (auto& [id, entry] : entries_) {
    if (entry->answered) continue;
    entry->reader.send_comment_if_quiet_since(now - keep_alive + period, now);
    if (!entry->reader.reading().caller->revoked()) continue;
    entry->reader.fail({.status = 401,
                        .code = "invalid_api_key",
                        .message = "the API key has been revoked",
                        .resumable = true});
    make_due(id, *entry);
  }
}

}  // namespace moehub
