#include "coordinator/admitting/intake.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/probe.h"
#include "coordinator/serving/keyed_lists.h"
#include "plan/cost_model.h"
#include "protocol/block_names.h"
#include "streams/erasure/dating_errors.h"
#include "streams/ledger/ledger_exchange.h"
#include "streams/records/record.h"
#include "text/request_check.h"

namespace moehub {
namespace {

using Purpose = Reader::Purpose;
using Twin = Reader::Unsaved::Twin;

constexpr Micros kUsualRoomSearch = 100 * kMillisecond;
// A request that has queued before keeps its turn and its timeout, but has this long to be given room. A flex
// one keeps only its turn.
constexpr Micros kShortestWait = kSecond;
constexpr Micros kLongestRetryAfter = 10 * kSecond;
// Each goes whole to every peer, whose link breaks at four times this.
constexpr size_t kMostBytesBeingSaved = 8 << 20;
constexpr const char* kDeniedMeanwhile =
    "this stream's id got a 404 while this request waited; send it again";
constexpr const char* kNoHost = "no workers that this coordinator knows of are computing this model";
constexpr const char* kClosed = "the group that would take this request is closed, since it is being removed";

constexpr const char* kStalled = "the group has computed nothing for `stall_timeout_s`";

const char* message_of(Admission::Limit limit, const Precedence& precedence) {
  if (precedence.flex)
    return "no capacity is spare for flex requests, and `max_queued_flex` and `deadline_s` let this one wait "
           "no longer";
  if (limit == Admission::Limit::kStreams)
    return "this coordinator is serving as many streams as `max_running_streams`, `planned_streams` and "
           "`kept_tokens_per_s` allow";
  if (limit == Admission::Limit::kPrompts)
    return "this coordinator has as many prompts under way as its workers can finish well within "
           "`deadline_s`";
  return "the workers' cache memory is full";
}

// For one that is queued or finding room.
Reader::Unsaved& unsaved_of(Reader& reader) {
  MOEHUB_CHECK(reader.unsaved.has_value());
  return *reader.unsaved;
}

const Request& request_of(Reader& reader) { return unsaved_of(reader).submit.request; }

// Its lane dates it anew each time that it sends it.
Micros first_sent_wall_of(const Submit& submit) {
  return submit.sent_wall ? *submit.sent_wall - std::max<Micros>(0, submit.age - kDatingError) : kNever;
}

uint32_t prompt_length_of(Reader& reader) { return request_of(reader).generation.prompt.size(); }

// Its lane may have been frozen, or have a longer deadline. Nobody can have named a new random id.
bool may_have_outwaited_an_erasure(const Submit& submit, const Replica& replica) {
  if ((!submit.idempotent || submit.only_copy) && submit.request.sources.empty()) return false;
  return replica.may_outwait_erasures(submit.age) ||
         submit.age > std::max(submit.sources_read.shortest_deadline, kLongestHoldUp);
}

bool is_being_created(const Stream* stream) {
  return stream != nullptr && stream->creating && !stream->opened;
}

}  // namespace

Intake::Intake(const StreamOptions& options, const Condition& condition, const AwakeClock& clock,
               Replica& replica, Admissions& admissions, Hosts& hosts, Guests& guests,
               WatchedStreams& streams, StreamReaders& readers, const Closure& closure)
    : options_(options),
      condition_(condition),
      clock_(clock),
      replica_(replica),
      admissions_(admissions),
      hosts_(hosts),
      guests_(guests),
      streams_(streams),
      readers_(readers),
      closure_(closure),
      room_(options, hosts, admissions) {}

void Intake::on_submit(Address from, Submit& submit) {
  Reader& reader = readers_.add({.key = {from, submit.reader},
                                 .stream = submit.id,
                                 .owner = submit.request.owner,
                                 .purpose = Purpose::kSubmit,
                                 .up_to_date = submit.up_to_date && submit.idempotent,
                                 .precedence = submit.request.precedence,
                                 .last_token = submit.last_token});
  // A hub knows its own streams and its guests by their ids alone.
  if (submit.id.group() != hosts_.groups().home)
    return readers_.refuse(reader, Refusal::kUnavailable, "the request was meant for another group");
  const auto model = options_.models.find(submit.request.model_fingerprint);
  if (model == options_.models.end()) return readers_.refuse(reader, Refusal::kUnavailable, kNoHost);
  if (const Result<> valid = check_new_request(submit.request, model->second); !valid) {
    MOEHUB_PROBE("admission.invalid_request");
    return readers_.refuse(reader, Refusal::kUnavailable,
                           "the request is not valid: " + valid.error().message);
  }
  // One that is sure to be sent back must not queue first.
  if (submit.sent_wall == 0 || (submit.only_copy && submit.boots_mark != replica_.boots_mark()))
    return readers_.send_back(reader.key);
  // A date that is ahead of the group's time is sent back, and says nothing of its age.
  submit.age = age_of_follow_up(submit.age, submit.sources_read.oldest_in(submit.id.group()).read_wall,
                                std::min(submit.sent_wall.value_or(kNever), replica_.wall()));
  if (may_have_outwaited_an_erasure(submit, replica_))
    return readers_.refuse(reader, Refusal::kUnavailable,
                           "the request has waited for longer than `deadline_s`");
  submit.age = std::max<Micros>(submit.age, 0);
  for (Micros* told : {&submit.queued_for, &submit.request.queued_for})
    *told = std::clamp<Micros>(*told, 0, options_.settings.deadline + options_.settings.queue_timeout);
  const Micros queued = reader.precedence.flex
                            ? 0
                            : std::min(submit.queued_for, options_.settings.queue_timeout - kShortestWait);
  reader.unsaved = {std::move(submit), queued > 0 ? clock_.now() - queued : kNever};
  const bool starts_now =
      condition_.health.serving && closure_.is_open() &&
      admissions_.of(reader.precedence).has_room(reader.owner, prompt_length_of(reader)) &&
      replica_.has_room_for(reader.owner);
  // A retry of a request that was accepted is a resume, and is owed a place however full this node is.
  if (!starts_now && may_join_twin(reader)) {
    MOEHUB_PROBE("admission.looked_for_earlier_attempt");
    readers_.join(reader);
  } else {
    enqueue(reader);
  }
}

void Intake::on_attach(Address from, const Attach& attach, bool cancels) {
  const Purpose purpose = cancels ? Purpose::kCancel : attach.passive ? Purpose::kPoll : Purpose::kRead;
  Reader& reader = readers_.add(
      {{from, attach.reader}, attach.id, attach.owner, purpose, attach.up_to_date, attach.failed});
  reader.last_token = attach.last_token;
  // A poll computes nothing and is over at once. A cancelled response is shown by one.
  const bool takes_long = purpose == Purpose::kRead && attach.last_token != LastToken::kReleased;
  if (condition_.broken || closure_.is_stopped() || (condition_.draining && takes_long))
    return turn_away(reader);
  readers_.join(reader);
}

void Intake::on_hub_report(Lane hub, const HubReport& report) {
  const uint64_t positions = report.tokens + report.prompt_tokens;
  if (std::exchange(hub_positions_[hub], positions) != positions) admissions_.computed_at = clock_.now();
  hub_backlogs_[hub] = report.waiting_streams;
  const uint32_t backlog = std::reduce(hub_backlogs_.begin(), hub_backlogs_.end());
  admissions_.flex.set_backlog(backlog);
  admissions_.people.set_backlog(backlog - std::min(backlog, admissions_.flex.running()));
  note_room();
}

void Intake::on_room_found(const RoomFound& found) {
  if (found.fits) {
    room_.on_found(found);
    return note_room();
  }
  for (const ReaderKey& key : room_.readers_of(found.id)) {
    Reader* reader = stop_finding_room(key);
    if (reader == nullptr || look_for_twin(*reader)) continue;
    MOEHUB_PROBE("admission.too_large_for_caches");
    readers_.refuse(*reader, Refusal::kOverloaded,
                    "the prompt and max_tokens need more cache memory than the workers have; ask for less",
                    kLongestRetryAfter / kSecond, /*never_fits=*/true);
  }
}

void Intake::on_declined(const GuestDeclined& declined) {
  const char* failure = declined.is_closed ? kClosed : declined.is_stalled ? kStalled : nullptr;
  for (const ReaderKey& key : room_.readers_of(declined.id)) {
    Reader* reader = finding_room(key);
    if (reader != nullptr && !look_for_twin(*reader))
      failure != nullptr ? readers_.refuse(*reader, Refusal::kUnavailable, failure) : turn_away(*reader);
    stop_finding_room(key);
  }
}

void Intake::find_room_again(const StreamId& id) {
  for (const ReaderKey& key : room_.readers_of(id)) {
    if (const Reader* reader = finding_room(key)) room_.ask(*reader);
  }
  note_room();
}

void Intake::try_again(Reader& reader) {
  if (std::optional<Reader::Unsaved>& unsaved = reader.unsaved) {
    unsaved->twin = std::max(unsaved->twin, Twin::kLookedFor);
    // The time spent looking for a twin counts as time in the queue.
    return unsaved->first_queued_at < clock_.now() - longest_wait() ? turn_away(reader) : enqueue(reader);
  }
  MOEHUB_PROBE("readers.looked_again");
  readers_.join(reader);
  reader.arrival = Reader::Arrival::kFirst;
}

void Intake::tick() {
  if (condition_.health.serving) served_at_ = clock_.now();
  join_twins();
  if (!closure_.is_open()) {
    for (const ReaderKey& key : waiting_since(clock_.now())) {
      if (is_shut_out(readers_.at(key))) turn_away(readers_.at(key));
    }
  }
  admit_waiting();
  if (condition_.health.serving) send_queued_away();
  for (const ReaderKey& key : waiting_since(clock_.now() - longest_wait())) turn_away(readers_.at(key));
  review_room_requests();
  survey_long_prompts(admissions_.people);
  survey_long_prompts(admissions_.flex);
}

void Intake::survey_long_prompts(Admission& admission) {
  for (const ReaderKey& key : admission.take_unsurveyed()) {
    const auto survey = [&](const auto& request) {
      const SharingScope scope{request.owner, request.team, request.cache_salt};
      hosts_.seeker().count_at_home(reusable_blocks(request.model_fingerprint, scope, request.generation),
                                    [this, &admission, key, owner = request.owner](uint32_t blocks) {
                                      admission.note_cached(owner, key, blocks * kBlockRows);
                                      note_room();
                                    });
    };
    guests_.has_queued(key) ? survey(guests_.queued_order(key)) : survey(request_of(readers_.at(key)));
  }
}

void Intake::count_unrecorded(std::map<uint64_t, uint64_t>& counts) {
  for (const ReaderKey& key : room_.readers()) {
    if (Reader* reader = finding_room(key)) ++counts[request_of(*reader).model_fingerprint];
  }
  for (const BeingSaved& request : being_saved_) {
    if (is_being_created(streams_.find(request.id)) && !replica_.holds(request.id))
      ++counts[request.model_fingerprint];
  }
}

void Intake::send_queued_away() {
  if (hosts_.groups().groups.size() == 1) return;
  for (const ReaderKey& key : waiting_since(clock_.now())) {
    Reader& reader = readers_.at(key);
    const Request& request = request_of(reader);
    if (hosts_.must_go_away(reader.stream, request.model_fingerprint) ||
        (hosts_.host_of(reader.stream) == 0 &&
         hosts_.move_for_room(reader.stream, request, 0, unsaved_of(reader).first_queued_at))) {
      admissions_.of(reader.precedence).withdraw(reader.owner, key);
      find_room(reader);
    }
  }
}

// Guests are timed by their keepers.
std::vector<ReaderKey> Intake::waiting_since(Micros time) const {
  std::vector<ReaderKey> keys = admissions_.people.waiting_since(time);
  std::ranges::copy(admissions_.flex.waiting_since(time), std::back_inserter(keys));
  std::erase_if(keys, [this](ReaderKey key) { return guests_.has_queued(key); });
  return keys;
}

Reader* Intake::finding_room(ReaderKey key) {
  Reader* reader = readers_.find(key);
  return reader != nullptr && reader->stage == RequestStage::kFindingRoom ? reader : nullptr;
}

Reader* Intake::stop_finding_room(ReaderKey key) {
  room_.remove(key);
  note_room();
  return finding_room(key);
}

void Intake::review_room_requests() {
  for (const ReaderKey& key : room_.readers()) {
    Reader* reader = finding_room(key);
    const Micros waited = reader == nullptr ? 0 : clock_.now() - unsaved_of(*reader).first_queued_at;
    if (reader != nullptr && (waited >= longest_wait() || is_shut_out(*reader) ||
                              (waited >= kHoldTime && hosts_.is_homeless(reader->stream)))) {
      turn_away(*reader);
    } else if (waited >= kUsualRoomSearch && !look_for_twin(*reader)) {
      hosts_.move_for_room(reader->stream, request_of(*reader), 0, unsaved_of(*reader).let_in_at);
    }
    if (finding_room(key) == nullptr) stop_finding_room(key);
  }
}

bool Intake::may_join_twin(Reader& reader) const {
  return unsaved_of(reader).submit.idempotent && condition_.has_majority && !condition_.draining &&
         !closure_.is_stopped();
}

// For a twin that is known to be here. Only once: a copy that cannot be opened sends it back to the queue.
bool Intake::leaves_queue_for_twin(Reader& reader) const {
  return replica_.holds(reader.stream) &&
         std::exchange(unsaved_of(reader).twin, Twin::kLeftQueueFor) != Twin::kLeftQueueFor;
}

// A retry of a request that was accepted is owed a place however full the caches are.
bool Intake::look_for_twin(Reader& reader) {
  if (!may_join_twin(reader)) return false;
  if (unsaved_of(reader).twin != Twin::kUnsought && !leaves_queue_for_twin(reader)) return false;
  readers_.join(reader);
  return true;
}

bool Intake::is_in_young_outage() const {
  return condition_.in_outage() && clock_.now() - served_at_ < kHoldTime;
}

// kHoldTime counts from a request's arrival or the outage's start, whichever is later.
Micros Intake::longest_wait() const {
  if (condition_.health.serving) return options_.settings.queue_timeout;
  if (is_in_young_outage()) return std::max(kHoldTime, options_.settings.queue_timeout);
  return condition_.in_outage() ? kHoldTime : 0;
}

// A closed group still tells a retry that its stream has gone.
bool Intake::is_shut_out(const Reader& reader) const {
  return reader.unsaved && !closure_.is_open() && !replica_.is_gone(reader.stream, reader.owner);
}

void Intake::enqueue(Reader& reader) {
  if (is_shut_out(reader) || (!condition_.health.serving && !condition_.in_outage()))
    return turn_away(reader);
  reader.stage.enter(RequestStage::kQueued);
  Micros& first_queued_at = unsaved_of(reader).first_queued_at;
  first_queued_at = std::min(first_queued_at, clock_.now());
  if (condition_.health.serving && hosts_.must_go_away(reader.stream, request_of(reader).model_fingerprint))
    return find_room(reader);
  admissions_.of(reader.precedence)
      .enqueue(reader.owner,
               {reader.key, first_queued_at, reader.precedence.priority, prompt_length_of(reader),
                reader.precedence.flex ? unsaved_of(reader).submit.queued_for : 0});
  admit_waiting();
}

void Intake::trim_queues() {
  for (Admission* admission : {&admissions_.people, &admissions_.flex}) {
    while (const std::optional<ReaderKey> excess = admission->pop_excess())
      guests_.has_queued(*excess) ? guests_.decline(*excess) : turn_away(readers_.at(*excess));
  }
}

// A waiting request becomes a resume once another attempt at it is accepted, here or by a peer.
void Intake::join_twins() {
  for (const ReaderKey& key : waiting_since(clock_.now())) {
    Reader& reader = readers_.at(key);
    if (!may_join_twin(reader) || !leaves_queue_for_twin(reader)) continue;
    MOEHUB_PROBE("admission.joined_twin");
    admissions_.of(reader.precedence).withdraw(reader.owner, key);
    readers_.join(reader);
  }
}

bool Intake::may_save_more() {
  if (bytes_being_saved_ < kMostBytesBeingSaved) return true;
  std::erase_if(being_saved_, [this](const BeingSaved& request) {
    const bool settled = !is_being_created(streams_.find(request.id));
    if (settled) bytes_being_saved_ -= request.bytes;
    return settled;
  });
  return bytes_being_saved_ < kMostBytesBeingSaved;
}

void Intake::admit_waiting() {
  may_admit_ = false;
  while (condition_.health.serving && replica_.known_wall() && closure_.is_known() && may_save_more()) {
    if (const std::optional<ReaderKey> key = room_.next_with_room()) {
      Reader* reader = finding_room(*key);
      room_.remove(*key, reader != nullptr && save(*reader, room_.cached_tokens(*key)));
    } else if (const std::optional<ReaderKey> next = admissions_.people.pop_next()) {
      let_in(*next);
    } else if (const std::optional<ReaderKey> flex = admissions_.flex.pop_next()) {
      let_in(*flex);
    } else {
      break;
    }
  }
  trim_queues();
}

void Intake::let_in(ReaderKey key) {
  guests_.has_queued(key) ? guests_.admit(key) : find_room(readers_.at(key));
}

void Intake::find_room(Reader& reader) {
  unsaved_of(reader).let_in_at = clock_.now();
  reader.stage.enter(RequestStage::kFindingRoom);
  const Stream* twin = streams_.find(reader.stream);
  if ((twin != nullptr && (twin->opened || twin->creating)) ||
      replica_.is_gone(reader.stream, reader.owner) || !replica_.has_room_for(reader.owner)) {
    save(reader, 0);
  } else {
    room_.add(reader, replica_.wall() - (clock_.now() - unsaved_of(reader).first_queued_at));
  }
}

bool Intake::save(Reader& reader, uint32_t cached_tokens) {
  // Dated before the check, so that no pause can come between the two.
  const Micros wall = replica_.wall();
  if (readers_.send_back_if_late(reader.key, reader.stream, unsaved_of(reader).submit.sent_wall))
    return false;
  if (is_shut_out(reader)) {
    if (!look_for_twin(reader)) turn_away(reader);
    return false;
  }
  const Micros first_sent_wall = first_sent_wall_of(unsaved_of(reader).submit);
  // It could never be saved, and a later attempt would wait for it.
  if (!replica_.holds(reader.stream) && !replica_.is_gone(reader.stream, reader.owner) &&
      replica_.was_denied_since(reader.stream, reader.owner, first_sent_wall)) {
    if (!look_for_twin(reader)) readers_.refuse(reader, Refusal::kUnavailable, kDeniedMeanwhile);
    return false;
  }
  if (!replica_.has_room_for(reader.owner)) {
    MOEHUB_PROBE("admission.over_share_of_memory");
    readers_.refuse(reader, is_stalled_flex(reader) ? Refusal::kUnavailable : Refusal::kOverloaded,
                    "this key has too many unfinished streams; read or cancel some of them");
    return false;
  }
  Submit submit = std::move(unsaved_of(reader).submit);
  reader.unsaved.reset();
  Request& request = submit.request;
  Stream& stream = streams_.add(reader.stream);
  if (!stream.opened && !stream.creating) {
    stream.creating = true;
    bytes_being_saved_ +=
        being_saved_.emplace_back(BeingSaved{stream.id, encoded_bytes(request), request.model_fingerprint})
            .bytes;
    stream.owner = reader.owner;
    stream.slot = {reader.owner, request.precedence,
                   static_cast<uint32_t>(request.generation.prompt.size() - cached_tokens)};
    stream.slot.hold(admissions_, !hosts_.is_away(stream.id));
    stream.has_reserved_room = true;
    request.cached_tokens = cached_tokens;
    const Micros copies_from_wall = request.created_wall == 0 ? kNever : request.created_wall;
    request.queued_for = std::max(request.queued_for, submit.queued_for) + clock_.now() - reader.came_at;
    request.created_wall = wall;
    request.deadline_wall = request.created_wall + options_.settings.deadline;
    // The peers get this before the record, which first needs a round trip.
    if (submit.begins_keyed_list) {
      const Micros life = later_by(options_.settings.deadline, options_.settings.retention);
      replica_.ledger().save(rows_of_begun_list(replica_, stream.id, life, request.model_fingerprint),
                             [](bool) {});
    }
    // A random id's first copy needs no vote: it counts as accepted below the ballots of any that follow.
    const bool has_rivals = submit.idempotent && !submit.only_copy;
    replica_.create(stream.id, std::move(request), submit.idempotent, submit.key, submit.boots_mark,
                    first_sent_wall, /*may_differ=*/has_rivals, copies_from_wall);
  }
  readers_.join(reader);
  return true;
}

// Refused for lack of room, it would go on waiting at its lane, in a line that does not move.
bool Intake::is_stalled_flex(const Reader& reader) const {
  if (!reader.precedence.flex || !reader.unsaved || hosts_.is_away(reader.stream)) return false;
  const Micros waited = reader.unsaved->submit.queued_for + clock_.now() - reader.came_at;
  return std::min(waited, admissions_.idle_for(clock_.now())) >= options_.settings.stall_timeout;
}

void Intake::turn_away(Reader& reader) {
  const bool is_away = hosts_.is_away(reader.stream);
  if (is_shut_out(reader)) {
    readers_.refuse(reader, Refusal::kUnavailable, kClosed);
  } else if (condition_.health.serving && hosts_.is_homeless(reader.stream)) {
    MOEHUB_PROBE("admission.no_host");
    readers_.refuse(reader, Refusal::kUnavailable, kNoHost);
  } else if ((condition_.health.serving || is_in_young_outage()) && is_stalled_flex(reader)) {
    MOEHUB_PROBE("admission.flex_line_stalled");
    readers_.refuse(reader, Refusal::kUnavailable, kStalled);
  } else if (condition_.health.serving ||
             (reader.unsaved && reader.precedence.flex && is_in_young_outage())) {
    MOEHUB_PROBE("admission.overloaded");
    const Admission& admission = admissions_.of(reader.precedence);
    // Each retry is read and tokenized again, and one sooner than the queue moves would only be refused.
    const Micros retry_after = std::clamp(admission.longest_wait(clock_.now()), kSecond, kLongestRetryAfter);
    const bool was_let_in = reader.stage == RequestStage::kFindingRoom;
    readers_.refuse(reader, Refusal::kOverloaded,
                    is_away && !reader.precedence.flex
                        ? "the group whose workers would compute this request is full"
                        : message_of(was_let_in ? Admission::Limit::kCaches : admission.limit_reached(),
                                     reader.precedence),
                    retry_after / kSecond);
  } else {
    MOEHUB_PROBE("admission.not_serving");
    readers_.refuse(reader, Refusal::kUnavailable, condition_.health.reason);
  }
}

}  // namespace moehub
