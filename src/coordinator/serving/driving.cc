#include "coordinator/serving/driving.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/answer_layout.h"
#include "base/check.h"
#include "base/probe.h"
#include "protocol/usage.h"
#include "text/request_check.h"

namespace moehub {
namespace {

constexpr Micros kReviewInterval = 250 * kMillisecond;
// A follower's waits. They double with each drive lost, so that two coordinators that cannot hear each other
// still get work done.
constexpr Micros kQuietBeforeAsking = 100 * kMillisecond;
constexpr Micros kWaitForAnswer = 100 * kMillisecond;
constexpr Micros kWaitAfterLosing = 100 * kMillisecond;
constexpr uint32_t kMostDoublings = 5;
// Well over the time that two such coordinators take to swap a stream and swap it back.
constexpr Micros kLossMemory = 30 * kSecond;
constexpr Micros kReviewWhileUnfit = 100 * kMillisecond;
constexpr Micros kFitnessLifetime = kSecond;
constexpr uint32_t kTokensPerSavedNotice = kRunAhead / 8;

uint32_t recent_losses(const Stream& stream, Micros now) {
  return now - stream.lost_at < kLossMemory ? stream.losses : 0;
}

void note_wishes_of_readers(Stream& stream) {
  if (stream.reading == 0) return;
  stream.holds_back_last_token = std::ranges::all_of(stream.readers, [](const Reader* reader) {
    return !reader->keeps_stream_computing() || reader->last_token == LastToken::kHeldBack;
  });
}

// A new start takes about as long as one token.
bool is_far_behind(const std::optional<RecordView>& record, uint32_t next_index) {
  if (!record) return false;
  const AnswerLayout layout(record->request.generation);
  return layout.answer_tokens_in(record->saved.size()) > layout.answer_tokens_in(next_index) + 1;
}

// Earlier releases saved whatever a gateway sent, and a broken machine may have made any token.
Result<> check_record(const RecordView& record, const TokenLimits& limits) {
  const Generation& generation = record.request.generation;
  return check_generation(generation, limits).and_then([&]() -> Result<> {
    for (const Token token : AnswerLayout(generation).answer_in(record.saved)) {
      if (token >= limits.vocabulary) return fail("its answer has a token that the model lacks");
    }
    return {};
  });
}

}  // namespace

Driving::Driving(const StreamOptions& options, const Condition& condition, const AwakeClock& clock,
                 Transport& transport, Replica& replica, Admissions& admissions, Hosts& hosts)
    : options_(options),
      condition_(condition),
      clock_(clock),
      transport_(transport),
      replica_(replica),
      admissions_(admissions),
      hosts_(hosts),
      self_(transport.self().node()) {}

Micros Driving::review(Stream& stream) {
  const std::optional<RecordView> record = replica_.view(stream.id);
  if (!record || !options_.models.contains(record->request.model_fingerprint)) return kNever;
  if (record->ending_put_off) {
    MOEHUB_PROBE("driving.stopped_before_the_ending");
    stream.stopped_for_its_ending |= stream.drive.number != 0;
    stop(stream);
    return kNever;
  }
  note_wishes_of_readers(stream);
  const bool background = record->runs_unread();
  if (stream.drive.number != 0 && record->driver_number > stream.drive.number) {
    lose(stream, record->driver_number);
  }
  if (stream.drive.number != 0) return review_as_driver(stream, background);

  if (clock_.now() >= stream.lost_at + kHandoverTime) stop_hub(stream);
  stream.slot.hold(admissions_, false);
  if (stream.reading > 0 || (background && !condition_.draining)) return review_as_follower(stream, *record);
  return stream.drive.is_computing ? stream.lost_at + kHandoverTime : kNever;
}

Micros Driving::review_as_driver(Stream& stream, bool background) {
  const Micros next = clock_.now() + kReviewInterval;
  if (stream.reading > 0) return next;

  NodeId heir = std::exchange(stream.drive.follower, 0);
  if (background && condition_.hands_over()) heir = fit_peer(stream.id);
  if (heir != 0) transport_.send(Address::of(heir), DriverIntent{stream.id, false});

  if (background && !drain_over_) return next;
  const Micros park_at = stream.last_read_at + options_.settings.reader_grace;
  if (clock_.now() < park_at) return std::min(next, park_at);
  MOEHUB_PROBE("driving.parked");
  stop(stream);
  return kNever;
}

Micros Driving::review_as_follower(Stream& stream, const RecordView& record) {
  const Micros now = clock_.now();
  Following& following = stream.following;
  const NodeId failed = std::exchange(stream.failed_for_reader, 0);
  if (following.number != record.driver_number) following = {.number = record.driver_number, .since = now};
  if (!condition_.can_drive) {
    following.asked_at = kNever;
    return now + kReviewWhileUnfit;
  }

  const uint32_t doublings = std::min(recent_losses(stream, now), kMostDoublings);
  const Micros active_at = std::max({stream.progress_at, stream.lost_at, following.since});
  if (following.given_up) {
    MOEHUB_PROBE("driving.handed_over");
    return take_over(stream, record);
  }
  if (record.driver == 0 || record.driver == self_ || !replica_.is_alive(record.driver)) {
    const Micros claim_at = active_at + (kWaitAfterLosing << doublings);
    if (doublings > 0 && now < claim_at) return claim_at;
    if (record.driver != 0 && record.driver != self_) MOEHUB_PROBE("driving.took_from_absent_driver");
    return take_over(stream, record);
  }
  if (now - active_at >= (options_.settings.stall_timeout / 2) << doublings) {
    MOEHUB_PROBE("driving.took_from_stalled_driver");
    return take_over(stream, record);
  }
  if (failed == record.driver) {
    MOEHUB_PROBE("driving.took_at_a_readers_word");
    return take_over(stream, record);
  }
  if (following.asked_at != kNever) {
    const Micros give_up_at = std::max(following.asked_at, active_at) + (kWaitForAnswer << doublings);
    if (now < give_up_at) return give_up_at;
    MOEHUB_PROBE("driving.took_from_silent_driver");
    return take_over(stream, record);
  }
  if (following.answered_at) {
    const Micros ask_at = std::max(*following.answered_at, active_at) + (kQuietBeforeAsking << doublings);
    if (now < ask_at) return ask_at;
  }
  transport_.send(Address::of(record.driver), AskDriver{stream.id, stream.reading > 0});
  following.asked_at = now;
  return now + (kWaitForAnswer << doublings);
}

bool Driving::end_if_invalid(Stream& stream, const RecordView& record) {
  const TokenLimits& limits = options_.models.at(record.request.model_fingerprint);
  const Result<> valid = check_record(record, limits);
  if (valid) return false;
  MOEHUB_PROBE("driving.invalid_request");
  if (!std::exchange(stream.cancelled_here, true))
    spdlog::error("ending stream {}: {}", stream.id.to_string(), valid.error().message);
  const bool was_miscomputed = check_generation(record.request.generation, limits).has_value();
  replica_.end(stream.id, was_miscomputed ? Finish::kDiverged : Finish::kCancelled);
  return true;
}

Micros Driving::take_over(Stream& stream, const RecordView& record) {
  if (end_if_invalid(stream, record)) return clock_.now() + kReviewInterval;
  const bool never_claimed = stream.following.number == 0 && stream.losses == 0;
  if (const uint64_t number = replica_.claim(stream.id, stream.lost_to); number != 0) {
    stream.drive = {.number = number, .is_computing = true, .is_fresh = stream.creating && never_claimed};
    stream.following = {};
    start(stream);
  }
  return clock_.now() + kReviewInterval;
}

void Driving::start_again(Stream& stream) {
  const std::optional<RecordView> record = replica_.view(stream.id);
  if (!record || stream.drive.number == 0 || !stream.drive.is_computing) return;
  if (options_.models.contains(record->request.model_fingerprint) && !end_if_invalid(stream, *record))
    start(stream);
}

void Driving::start(Stream& stream) {
  Drive& drive = stream.drive;
  if (drive.number == drive.started_as) drive.number = replica_.claim(stream.id, stream.lost_to);
  const std::optional<RecordView> record = replica_.view(stream.id);
  if (drive.number == 0 || !record) return;
  MOEHUB_CHECK(drive.number >> 56 == 0);
  if (const std::optional<TokenMade> last = held_token(stream); last && wait_for_last_token(stream) == 0) {
    if (std::exchange(stream.has_reserved_room, false)) hosts_.give_up_room(stream.id);
    stop_hub(stream);
    held_tokens_.erase(stream.id);
    return replica_.append(stream.id, last->index, last->token, last->finish);
  }
  const Request& request = record->request;
  const bool is_placed = hosts_.place(Hosts::Purpose::kTokens, stream.id, request, record->saved);
  stream.slot.hold(admissions_, !hosts_.is_away(stream.id));
  if (!is_placed) return;
  drive.started_as = drive.number;
  drive.started_at = clock_.now();
  drive.next_index = drive.saved_as_told = record->saved.size();
  stream.has_reserved_room = false;
  hosts_.start({.id = stream.id,
                .driver = drive.number,
                .owner = request.owner,
                .generation = request.generation,
                .tokens = {record->saved.begin(), record->saved.end()},
                .fresh = std::exchange(drive.is_fresh, false) && record->saved.empty(),
                .has_reader = stream.reading > 0 || stream.creating,
                .cache_salt = request.cache_salt,
                .cached_tokens = request.cached_tokens,
                .precedence = request.precedence,
                .team = request.team,
                .created_wall = request.created_wall,
                .model_fingerprint = request.model_fingerprint});
}

void Driving::on_lack_of_room(const Stream& stream) {
  const std::optional<RecordView> record = replica_.view(stream.id);
  if (!record || stream.drive.number == 0 || !stream.drive.is_computing) return;
  hosts_.move_for_room(stream.id, record->request, stream.saved,
                       std::max(stream.progress_at, stream.drive.started_at));
}

void Driving::lose(Stream& stream, uint64_t number) {
  MOEHUB_PROBE("driving.outranked");
  stream.drive.number = 0;
  stream.losses = recent_losses(stream, clock_.now()) + 1;
  stream.lost_at = clock_.now();
  stream.lost_to = std::max(stream.lost_to, number);
}

void Driving::stop(Stream& stream) {
  if (std::exchange(stream.has_reserved_room, false)) hosts_.give_up_room(stream.id);
  stop_hub(stream);
  stream.slot.hold(admissions_, false);
  stream.drive.number = 0;
}

void Driving::stop_hub(Stream& stream) {
  if (std::exchange(stream.drive.is_computing, false)) hosts_.stop(stream.id);
}

Micros Driving::wait_for_last_token(Stream& stream) const {
  note_wishes_of_readers(stream);
  const std::optional<RecordView> record =
      stream.holds_back_last_token ? replica_.view(stream.id) : std::nullopt;
  if (!record || record->runs_unread()) return 0;
  const Micros time_to_compute_again = 2 * options_.settings.stall_timeout;
  return std::max<Micros>(record->request.deadline_wall - replica_.wall() - time_to_compute_again, 0);
}

std::optional<TokenMade> Driving::held_token(const Stream& stream) const {
  const auto held = held_tokens_.find(stream.id);
  if (held == held_tokens_.end()) return {};
  const std::optional<RecordView> record = replica_.view(stream.id);
  if (!record || record->request.created_wall != held->second.created_wall ||
      record->saved.size() != held->second.made.index)
    return {};
  return held->second.made;
}

Micros Driving::keep_holding_back(Stream& stream) {
  const Micros wait = held_token(stream) ? wait_for_last_token(stream) : 0;
  if (wait > 0) stop(stream);
  return wait;
}

void Driving::forget_overdue_tokens() {
  std::erase_if(held_tokens_,
                [wall = replica_.wall()](const auto& it) { return it.second.deadline_wall < wall; });
}

void Driving::forget_held_tokens() {
  held_tokens_.clear();
  held_tokens_forgotten_at_ = clock_.now();
}

Micros Driving::on_token(Stream& stream, const TokenMade& made) {
  Drive& drive = stream.drive;
  // A start that has been replaced may even be that of another stream with the same key.
  if (!drive.is_computing || made.driver != drive.started_as) return 0;
  if (made.finish == Finish::kDiverged) {
    MOEHUB_PROBE("driving.saved_token_was_wrong");
    spdlog::error("ending stream {}: a machine has miscomputed its tokens", stream.id.to_string());
    drive.is_computing = false;
    hosts_.note_finished(stream.id);
    replica_.end(stream.id, Finish::kDiverged);
    return 0;
  }
  if (made.index != drive.next_index) return 0;
  ++drive.next_index;
  if (made.finish != Finish::kNone) {
    drive.is_computing = false;
    hosts_.note_finished(stream.id);
    if (const Micros wait = wait_for_last_token(stream); wait > 0) {
      MOEHUB_PROBE("driving.last_token_held_back");
      // The hub of an earlier start may have made it just before the news of a conviction reached it.
      if (const std::optional<RecordView> record = replica_.view(stream.id);
          record && drive.started_at > held_tokens_forgotten_at_)
        held_tokens_[stream.id] = {made, record->request.created_wall, record->request.deadline_wall};
      stop(stream);
      return wait;
    }
  }
  if (drive.timed_at == kNever && made.index >= stream.saved) {
    drive.timed_index = made.index;
    drive.timed_at = clock_.now();
  }
  replica_.append(stream.id, made.index, made.token, made.finish);
  // An earlier driver's tokens may be saved after this start. Readers get nothing while they are made again.
  if (stream.saved > drive.next_index && is_far_behind(replica_.view(stream.id), drive.next_index)) {
    MOEHUB_PROBE("driving.skipped_saved_tokens");
    start_again(stream);
  }
  return 0;
}

void Driving::on_saved(Stream& stream) {
  stream.slot.end_prompt(admissions_);
  Drive& drive = stream.drive;
  if (drive.timed_at != kNever && stream.saved > drive.timed_index) {
    ++totals_.timed_saves;
    totals_.save_us += clock_.now() - std::exchange(drive.timed_at, kNever);
  }
  if (drive.is_computing && stream.saved >= drive.saved_as_told + kTokensPerSavedNotice) {
    drive.saved_as_told = stream.saved;
    hosts_.note_saved(stream.id, stream.saved);
  }
}

// Two coordinators may each bring one ending about, and then both log it.
void Driving::on_ended(const Stream& stream, const RecordView& record) {
  held_tokens_.erase(stream.id);
  const bool ended_here = record.ending == Finish::kCancelled ? stream.cancelled_here
                          : record.ending == Finish::kDeadline
                              ? stream.overdue
                              : stream.drive.number != 0 || stream.stopped_for_its_ending;
  if (!ended_here) return;
  const Request& request = record.request;
  const AnswerLayout layout(request.generation);
  const auto age_at = [&](Micros wall) { return std::max<Micros>(0, wall - request.created_wall); };
  Finished finished{stream.id,
                    stream.owner,
                    record.ending,
                    layout.prompt_length(),
                    layout.shown_tokens_in(record.saved.size()),
                    age_at(replica_.wall()),
                    request.cached_tokens.value_or(0),
                    request.precedence.flex,
                    request.callers_id,
                    request.queued_for};
  if (stream.first_token_wall || layout.answer_tokens_in(record.saved.size()) == 0)
    finished.prompt_took = std::min(finished.took, age_at(stream.first_token_wall.value_or(kNever)));
  finished.longest_gap = stream.longest_gap;
  transport_.send(Address::of(self_, kFirstApiLane), finished);
}

void Driving::on_superseded(Stream& stream, uint64_t number) {
  if (number < stream.drive.number) return;  // about an earlier start
  if (stream.drive.number != 0) lose(stream, number);
  stream.lost_to = std::max(stream.lost_to, number);
  // The hub may have dropped only an earlier start, and be running the latest.
  stop_hub(stream);
}

void Driving::on_ask(Stream* stream, Address from, const AskDriver& ask) {
  const bool keeps = stream != nullptr && stream->drive.number != 0 && condition_.can_drive &&
                     (stream->reading > 0 || (!ask.has_reader && !condition_.draining));
  if (keeps && ask.has_reader) stream->drive.follower = from.node();
  transport_.send(from, DriverIntent{ask.id, keeps, keeps ? stream->drive.computing_notes : 0});
}

bool Driving::on_intent(Stream& stream, NodeId from, const DriverIntent& intent) {
  const std::optional<RecordView> record = replica_.view(stream.id);
  if (!record || record->driver != from || record->driver_number != stream.following.number) return false;
  if (intent.keeps_driving) MOEHUB_PROBE("driving.followed");
  stream.following.asked_at = kNever;
  stream.following.answered_at = clock_.now();
  stream.following.given_up = !intent.keeps_driving;
  if (intent.computing_notes <= stream.following.computing_notes) return false;
  stream.following.computing_notes = intent.computing_notes;
  stream.progress_at = clock_.now();
  return true;
}

void Driving::announce_fitness() {
  for (const NodeId member : options_.members) {
    if (member == self_) continue;
    transport_.send(Address::of(member), FitToDrive{condition_.can_drive && !condition_.hands_over()});
  }
}

void Driving::on_fitness(NodeId peer, const FitToDrive& fitness) {
  fit_until_[peer] = fitness.fit ? clock_.now() + kFitnessLifetime : 0;
}

NodeId Driving::fit_peer(const StreamId& id) const {
  const std::vector<NodeId>& members = options_.members;
  for (size_t step = 0; step < members.size(); ++step) {
    const auto peer = fit_until_.find(members[(id.high + step) % members.size()]);
    if (peer != fit_until_.end() && clock_.now() < peer->second) return peer->first;
  }
  return 0;
}

}  // namespace moehub
