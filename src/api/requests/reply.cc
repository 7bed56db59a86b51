#include "api/requests/reply.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "api/requests/refusals.h"
#include "base/probe.h"
#include "plan/smoothing.h"
#include "text/request_check.h"

namespace moehub {
namespace {

using Form = Reading::Form;

// A token's event, which is not worth counting. Larger pieces add up, since a request can have 100 readers.
constexpr size_t kUncountedBytes = 1 << 10;
constexpr Micros kAskForRoomInterval = 50 * kMillisecond;
// A snapshot is easily asked for again, so it waits for room only while its key's answers are moving.
constexpr Micros kStandstill = kSecond;

ApiError no_room_to_read() {
  ApiError error = no_room();
  error.resumable = true;
  return error;
}

}  // namespace

size_t bytes_to_read(const Request& request) {
  const Generation& generation = request.generation;
  return sizeof(Reply) + sizeof(Draft) + kUncountedBytes + 2 * encoded_bytes(request) +
         (generation.max_tokens + score_words_of(generation)) * sizeof(Token);
}

Reply::Reply(Reading reading, Front& front)
    : reading_(std::move(reading)),
      front_(front),
      metrics_(&front.metrics.of_default_model()),
      pacer_(longest_pacing_of(front.options.listen.limits.longest_hold)),
      room_(front.room, reading_.caller->owner()) {
  metrics_->add_waiting(1);
}

Reply::~Reply() {
  if (!answered()) let_go();
}

void Reply::let_go() {
  phase_ = phase_ == Phase::kStreaming ? Phase::kAnsweredInEvents
           : phase_ == Phase::kOpened  ? Phase::kAnsweredWhole
                                       : Phase::kAnsweredUnopened;
  draft_ && !draft_->tokens().empty() ? metrics_->add_running(-1) : metrics_->add_waiting(-1);
  draft_.reset();
  own_bytes_ = sizeof *this + kUncountedBytes;
  count_unsent(unsent_bytes_);
}

void Reply::count_unsent(size_t bytes) {
  unsent_bytes_ = bytes;
  if (bytes == 0) piece_.room.reset();
  room_.resize(own_bytes_ + bytes);
}

// Before the answer's last byte, after which the client may at once ask another lane for its next stream.
void Reply::free_slot() {
  if (const auto* ended = last<Ended>(); ended && ended->finish != Finish::kNone)
    reading_.caller->note_ended(reading_.id);
  reading_.slot.reset();
}

void Reply::give(const HttpResponse& response) {
  if (room_.try_resize(response.body.size())) {
    unsent_bytes_ = response.body.size();
    reading_.exchange->respond(response);
  } else {
    refuse_request(no_room());
  }
  let_go();
}

void Reply::on_opened(Opened opened, Micros now) {
  const bool paid = std::exchange(reading_.paid_room, nullptr) != nullptr;
  if (phase_ != Phase::kUnopened) return;
  ApiResult<std::unique_ptr<Draft>> draft = Draft::open(std::move(opened), reading_, front_);
  if (!draft) return fail(std::move(draft.error()));
  const Request& request = (*draft)->request();
  own_bytes_ = bytes_to_read(request);
  if (paid) room_.resize(own_bytes_);
  if (!room_.try_resize(own_bytes_)) {
    MOEHUB_PROBE("api.no_room_for_reader");
    return fail(no_room_to_read());
  }
  phase_ = Phase::kOpened;
  draft_ = std::move(*draft);
  std::exchange(metrics_, &front_.metrics.of(draft_->model_name()))->add_waiting(-1);
  metrics_->add_waiting(1);
  needs_a_reader_ = !draft_->ended_at_opening() && !request.background;
  last_token_at_ = now;
  if (draft_->saved_at_opening() > 0) reading_.submitted_at = 0;  // a retry that joined
  if (reading_.submitted_at != 0) metrics_->count_accepted(request, now - reading_.submitted_at);
}

void Reply::on_delivered(const Delivered& delivered, Micros now) {
  if (piece_.came_meanwhile)
    return piece_.came_meanwhile->push_back([=, this] { on_delivered(delivered, now); });
  if (answered() || has_last()) return;
  if (!draft_) return fail(lost_message());
  const size_t had = draft_->tokens().size();
  if (ApiResult<> added = draft_->add(delivered); !added) return fail(std::move(added.error()));
  if (delivered.tokens.empty()) send_comment(": computing\n\n", now);
  if (draft_->tokens().size() > had) note_new_tokens(had, now);
}

void Reply::note_new_tokens(size_t had, Micros now) {
  if (had == 0) {
    metrics_->add_waiting(-1);
    metrics_->add_running(1);
  }
  const size_t has = draft_->tokens().size();
  size_t fresh = has - std::clamp<size_t>(draft_->saved_at_opening(), had, has);
  for (size_t i = 0; i < fresh; ++i) pacer_.on_arrival(now);
  if (fresh > 0 && had == 0 && reading_.submitted_at != 0) {
    metrics_->count_first_token(now - reading_.submitted_at);
    last_token_at_ = now;
    --fresh;
  }
  if (fresh > 0) metrics_->count_tokens(fresh, now - std::exchange(last_token_at_, now));
}

void Reply::on_ended(const Ended& ended, Micros now) {
  if (piece_.came_meanwhile) return piece_.came_meanwhile->push_back([=, this] { on_ended(ended, now); });
  if (answered() || has_last()) return;
  if (reading_.form != Form::kEnding && (!draft_ || ended.length > draft_->tokens().size()))
    return fail(lost_message());
  last_ = ended;
  if (!draft_) return;
  draft_->end(ended.finish);
  if (WholeChoices* choices = reading_.whole_choices.get()) {
    --choices->unfinished;
    choices->bytes += draft_->bytes_of_whole();
  }
  if (reading_.submitted_at != 0) metrics_->count_ending(ended.finish, now - reading_.submitted_at);
}

void Reply::on_erased(const EraseAnswer& answer) {
  if (!has_last()) last_ = answer;
}

void Reply::fail(ApiError error) {
  if (piece_.came_meanwhile) return piece_.came_meanwhile->push_back([=, this] { fail(error); });
  if (has_last()) return;
  if (error.resumable) error.stream = reading_.id;
  if (error.resumable && reading_.retry_runs_twice) error.headers = {{"X-Should-Retry", "false"}};
  last_ = std::move(error);
}

void Reply::cut_off(ApiError error) {
  if (error.resumable) error.stream = reading_.id;
  // What is left of the last events does no harm, but a revoked key must not keep the connection.
  const bool must_not_go =
      has_large_piece_unsent() || (answered() && (phase_ != Phase::kAnsweredInEvents || error.status == 401));
  const bool aborts = must_not_go && reading_.exchange->backed_up();
  if (aborts || !answered()) MOEHUB_PROBE("api.reader_cut_off");
  cut_by_ = std::move(error);
  if (aborts) reading_.exchange->abort();
}

Reply::Progress Reply::advance(Micros now, std::string& scratch) {
  if (piece_.came_meanwhile) return Progress::kWaiting;
  if (unsent_bytes_ > 0 && !reading_.exchange->backed_up()) count_unsent(0);
  if (answered()) return Progress::kDone;
  const Progress progress = advance_unanswered(now, scratch);
  if (progress == Progress::kDone) let_go();
  return progress;
}

Reply::Progress Reply::advance_unanswered(Micros now, std::string& scratch) {
  std::optional<std::string> piece = std::exchange(piece_.text, std::nullopt);
  if (reading_.exchange->closed()) return Progress::kDone;
  if (cut_by_) return end_at_once(*cut_by_);
  if (piece) return send_piece(*piece, now);
  // So that the answer about an ended stream does not depend on how its messages were batched.
  if (draft_ && draft_->ended_at_opening() && !has_last()) return Progress::kWaiting;
  if (draft_ && reading_.form == Form::kEvents) return advance_events(now, scratch);
  if (const auto* error = last<ApiError>()) return refuse_request(*error);
  if (const auto* answer = last<EraseAnswer>()) {
    reading_.take_erasure(*answer);
    return Progress::kDone;
  }
  if (const auto* ended = last<Ended>(); ended && reading_.form == Form::kEnding) {
    return respond(json_text({{"id", reading_.id.to_string()},
                              {"finish_reason", name_of(ended->finish)},
                              {"length", ended->length}}));
  }
  return draft_ ? advance_whole(now, scratch) : Progress::kWaiting;
}

Reply::Progress Reply::advance_whole(Micros now, std::string& scratch) {
  if (reading_.form == Form::kSnapshot && draft_->tokens().size() >= draft_->saved_at_opening())
    return word_and_send(reading_.take_snapshot ? draft_->bytes_of_text() : draft_->bytes_of_whole(), now,
                         scratch);
  if (!last<Ended>()) return Progress::kWaiting;
  // A Response object can say that it failed; a completion cannot.
  if (!is_complete(draft_->finish()) && !draft_->is_response())
    return refuse_request(error_of(draft_->finish(), reading_.id));
  const WholeChoices* choices = reading_.whole_choices.get();
  if (choices != nullptr && choices->unfinished > 0) {
    free_slot();
    return Progress::kWaiting;
  }
  return word_and_send(choices != nullptr ? choices->bytes : draft_->bytes_of_whole(), now, scratch);
}

Reply::Progress Reply::advance_events(Micros now, std::string& scratch) {
  if (reading_.exchange->backed_up()) return Progress::kWaiting;
  const bool begins = phase_ == Phase::kOpened;
  const size_t tokens = draft_->tokens().size();
  if (begins) {
    const size_t longest = last<Ended>() ? tokens : draft_->request().generation.max_tokens;
    if (const auto error = draft_->cursor_past(longest)) return refuse_request(*error);
  }
  due_ = {tokens - (has_last() ? 0 : pacer_.release(now)), has_last()};
  size_t bytes = begins ? draft_->bytes_of_opening() : draft_->bytes_of_next_token();
  if (draft_->worded() == 0 && due_.tokens > 0) bytes += draft_->bytes_of_echo();
  // The head goes alone if the text must wait for room or for its turn. Here an erasure still reaches it.
  if (begins && !draft_->is_response() && (reading_.is_one_of_several || bytes > kLargePieceBytes)) {
    due_ = {};
    scratch.clear();
    send(scratch, now);
    return Progress::kMoreToWrite;
  }
  if (last<Ended>()) {
    // A large end has a turn of its own.
    due_.end = draft_->bytes_of_closing() <= kLargePieceBytes || draft_->worded() == tokens;
    if (due_.end) bytes += draft_->bytes_of_closing();
  }
  return word_and_send(bytes, now, scratch);
}

Reply::Progress Reply::word_and_send(size_t bytes, Micros now, std::string& scratch) {
  if (bytes <= kLargePieceBytes) {
    scratch.clear();
    word(scratch);
    if (scratch.size() > kUncountedBytes) count_unsent(scratch.size());
    return send(scratch, now);
  }
  if (!take_room_for_piece(bytes, now)) return wait_for_room(now);
  piece_.wanted_at = kNever;
  piece_.came_meanwhile.emplace();
  return Progress::kToBeWorded;
}

bool Reply::take_room_for_piece(size_t bytes, Micros now) {
  WholeChoices* choices = reading_.whole_choices.get();
  if (choices != nullptr) piece_.room = choices->room.lock();
  if (!piece_.room) piece_.room = std::make_shared<RoomShare>(front_.room, reading_.caller->owner());
  if (choices != nullptr) choices->room = piece_.room;
  return piece_.room->try_take_for_answer(bytes, now);
}

Reply::Progress Reply::wait_for_room(Micros now) {
  piece_.wanted_at = std::min(piece_.wanted_at, now);
  piece_.ask_at = now + kAskForRoomInterval;
  const bool polls = reading_.form == Form::kSnapshot && reading_.submitted_at == 0;
  if (now - piece_.wanted_at < front_.options.listen.limits.stall_timeout &&
      (!polls || now - room_.owner_served_at() < kStandstill)) {
    return Progress::kHolding;
  }
  MOEHUB_PROBE("api.no_room_for_answer");
  ApiError error = no_room_to_read();
  error.stream = reading_.id;
  // Sending it again would start a second stream.
  if (draft_->request().background && reading_.submitted_at != 0)
    error.headers = {{"X-Should-Retry", "false"}};
  return end_at_once(error);
}

void Reply::come_back() {
  const auto calls = std::exchange(piece_.came_meanwhile, std::nullopt);
  for (const auto& call : calls.value()) call();
}

Reply::Progress Reply::send_piece(std::string& piece, Micros now) {
  count_unsent(piece.size());
  // Its true size is counted now, in place of the guess.
  WholeChoices* choices = reading_.whole_choices.get();
  if (choices != nullptr) choices->bytes -= draft_->bytes_of_whole();
  if (piece_.room) piece_.room->resize(choices != nullptr ? choices->bytes : 0);
  return send(piece, now) == Progress::kDone ? Progress::kDone : Progress::kMoreToWrite;
}

void Reply::word(std::string& out) {
  if (reading_.take_snapshot) {
    // A follow-up's prompt decides its id, so it must stay as released versions made it.
    out = draft_->text_for_follow_up();
    due_.end = draft_->finish() != Finish::kNone;  // as of this text
    return;
  }
  if (reading_.form != Form::kEvents) {
    if (is_failure(draft_->finish())) metrics_->count_error(std::string(name_of(draft_->finish())));
    out = draft_->whole();
    return;
  }
  if (phase_ == Phase::kOpened) draft_->append_opening(out);
  draft_->append_tokens(due_.tokens, out);
  due_.end &= draft_->worded() == draft_->tokens().size();
  if (!due_.end) return;
  if (const auto* error = last<ApiError>()) {
    metrics_->count_error(error->code);
    draft_->append_error(*error, draft_->tokens().size(), draft_->finish(), out);
  } else if (const std::optional<ApiError> ending = draft_->append_ending(out)) {
    metrics_->count_error(ending->code);
  }
}

Reply::Progress Reply::send(std::string& text, Micros now) {
  if (reading_.take_snapshot)
    return hand_over(EarlierStream{draft_->request(), std::move(text), due_.end, draft_->tokens(),
                                   draft_->tokenizer(), draft_->opened_wall()});
  if (reading_.form != Form::kEvents) return respond(std::move(text));
  const bool first = std::exchange(phase_, Phase::kStreaming) == Phase::kOpened;
  if (first) reading_.exchange->begin_events({{"X-Stream-Id", reading_.id.to_string()}});
  if (due_.end) free_slot();
  if (first || !text.empty()) {
    reading_.exchange->write(text, due_.end);
    last_write_at_ = now;
  }
  sent_ = draft_->worded();
  if (due_.end) return Progress::kDone;
  if (sent_ < due_.tokens || last<Ended>()) return Progress::kMoreToWrite;
  return sent_ == draft_->tokens().size() ? Progress::kWaiting : Progress::kHolding;
}

Reply::Progress Reply::end_at_once(const ApiError& error) {
  if (phase_ != Phase::kStreaming) return refuse_request(error);
  metrics_->count_error(error.code);
  std::string event;
  draft_->append_error(error, std::max(sent_, reading_.cursor.token), Finish::kNone, event);
  free_slot();
  reading_.exchange->write(event, true);
  return Progress::kDone;
}

void Reply::send_comment_if_quiet_since(Micros since, Micros now) {
  if (last_write_at_ <= since) send_comment(": waiting\n\n", now);
}

void Reply::send_comment(std::string_view comment, Micros now) {
  if (phase_ != Phase::kStreaming || reading_.exchange->backed_up()) return;
  reading_.exchange->write(comment, false);
  last_write_at_ = now;
}

Reply::Progress Reply::refuse_request(const ApiError& error) {
  if (reading_.take_snapshot) return hand_over(tl::unexpected(error));
  free_slot();
  reading_.take_erasure ? reading_.take_erasure(tl::unexpected(error))
                        : front_.send_error(*reading_.exchange, error);
  return Progress::kDone;
}

Reply::Progress Reply::respond(std::string body) {
  free_slot();
  reading_.exchange->respond(
      {.body = std::move(body), .headers = {{"X-Stream-Id", reading_.id.to_string()}}});
  return Progress::kDone;
}

Reply::Progress Reply::hand_over(ApiResult<EarlierStream> snapshot) {
  reading_.take_snapshot(std::move(snapshot));
  return Progress::kDone;
}

}  // namespace moehub
