#include "api/reader.h"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/probe.h"
#include "model/tensors.h"
#include "plan/smoothing.h"
#include "text/request_check.h"
#include "text/utf8.h"

namespace moehub {
namespace {

using Form = Reading::Form;

// About 20 us of work, so that a replay delays other streams' tokens by no more.
constexpr size_t kBytesPerTurn = 32 << 10;
constexpr uint32_t kTokensPerTurn = 1024;
constexpr size_t kLargePieceBytes = 64 << 10;
// A token's event, which is not worth counting. Larger pieces add up, since a request can have 100 readers.
constexpr size_t kUncountedBytes = 1 << 10;
constexpr size_t kClosingEventsOfAResponse = 4;
constexpr Micros kAskForRoomInterval = 50 * kMillisecond;
// A snapshot is easily asked for again, so it waits for room only while its key's answers are moving.
constexpr Micros kStandstill = kSecond;

ApiError lost_message() {
  return {.status = 503, .code = "unavailable", .message = "a message was lost", .resumable = true};
}

ApiError other_tokenizer() {
  return {409, "wrong_model", "this stream was made with another model, whose tokenizer may differ"};
}

// Its coordinator saved it without looking inside.
bool is_sound(const Presentation& presentation) {
  const auto is_text = [](const Turn& turn) {
    return valid_utf8(turn.role) == turn.role && valid_utf8(turn.content) == turn.content;
  };
  return (presentation.echoed.empty() || parse_json_object(presentation.echoed, kMaxJsonValues)) &&
         (!presentation.turns || std::ranges::all_of(*presentation.turns, is_text));
}

bool echoes(const Generation& generation) { return generation.extras && generation.extras->echo; }

}  // namespace

size_t bytes_to_read(const Request& request) {
  const Generation& generation = request.generation;
  return sizeof(ClientReader) + kUncountedBytes + 2 * encoded_bytes(request) +

         (generation.max_tokens + score_words_of(generation)) * sizeof(Token);
}

ClientReader::ClientReader(Reading reading, Front& front)
    : reading_(std::move(reading)),
      front_(front),
      room_(front.room, reading_.caller->owner()),
      pacer_(longest_pacing_of(front.options.listen.limits.longest_hold)) {
  front_.metrics.add_waiting(1);
}

ClientReader::~ClientReader() {
  if (!answered_) let_go();
}

void ClientReader::let_go() {
  answered_ = true;
  tokens_.empty() ? front_.metrics.add_waiting(-1) : front_.metrics.add_running(-1);
  wording_.reset();
  logprobs_.reset();
  std::exchange(request_, {});
  std::exchange(tokens_, {});
  own_bytes_ = sizeof *this + kUncountedBytes;
  count_unsent(unsent_bytes_);
}

void ClientReader::count_unsent(size_t bytes) {
  unsent_bytes_ = bytes;
  if (bytes == 0) piece_room_.reset();
  room_.resize(own_bytes_ + bytes);
}

// Before the answer's last byte, after which the client may at once ask another lane for its next stream.
void ClientReader::free_slot() {
  if (ended_) reading_.caller->note_ended(reading_.id);
  reading_.slot.reset();
}

void ClientReader::give(const HttpResponse& response) {
  if (room_.try_resize(response.body.size())) {
    unsent_bytes_ = response.body.size();
    reading_.exchange->respond(response);
  } else {
    refuse_request(no_room());
  }
  let_go();
}

void ClientReader::on_opened(Opened opened, Micros now) {
  const bool paid = std::exchange(reading_.paid_room, nullptr) != nullptr;
  if (answered_ || opened_) return;
  auto presentation = Presentation::decode(opened.request.presentation);
  if (!presentation) {
    return fail({.status = 503,
                 .code = "unavailable",
                 .message = "another version saved this stream",
                 .resumable = true});
  }
  std::optional<MadeWith> made_with = made_with_in(opened.request.presentation);
  if (const uint64_t model = opened.request.model_fingerprint;
      !made_with && (model == front_.options.model_fingerprint ||
                     front_.options.models_with_this_tokenizer.contains(model))) {
    made_with = front_.parser.made_with();
  }
  if (!made_with || made_with->vocabulary != front_.parser.made_with().vocabulary)
    return fail(other_tokenizer());
  made_with_ = std::move(*made_with);
  other_controls_ = made_with_.control_edges != front_.parser.made_with().control_edges;
  // A follow-up turn reads the conversation from the prompt, unless the turns are saved.
  const bool words_prompt = echoes(opened.request.generation) || !front_.tokenizer.is_from_checkpoint();
  if (words_prompt && !can_word(opened.request.generation.prompt)) return fail(other_tokenizer());
  const TokenLimits wordable{front_.tokenizer.size(), kLongestContext};
  if (!check_generation(opened.request.generation, wordable) || !is_sound(*presentation))
    return fail({409, "cancelled", "the stream cannot be read, because its saved request is not valid"});
  if (reading_.form == Form::kSnapshot && opened.request.retention != kNever) {
    return fail({404, "stream_not_found", "it was made with `store` false, so it can only be resumed"});
  }
  own_bytes_ = bytes_to_read(opened.request);
  if (paid) room_.resize(own_bytes_);
  if (!room_.try_resize(own_bytes_)) {
    MOEHUB_PROBE("api.no_room_for_reader");
    ApiError error = no_room();
    error.resumable = true;
    return fail(std::move(error));
  }
  opened_ = true;
  needs_a_reader_ = !opened.ended && !opened.request.background;
  if (reading_.as_response) presentation->shape = Shape::kResponse;
  worded_as_response_ = presentation->shape == Shape::kResponse;
  request_ = std::move(opened.request);
  const std::vector<Token>& prompt = request_.generation.prompt;
  if (presentation->token_ids) prompt_bytes_ = prompt.size() * TokenSizes::kIdBytes;
  if (echoes(request_.generation)) prompt_bytes_ = front_.token_sizes.of_text(prompt);
  const AnswerLayout layout(request_.generation);
  if (layout.has_scores()) logprobs_ = std::make_unique<Logprobs>(front_.tokenizer, request_.generation);
  const Subject subject{reading_.id,     request_,         made_with_.name, *presentation,
                        reading_.cursor, front_.tokenizer, logprobs_.get()};
  wording_ = worded_as_response_ ? word_as_response(subject) : word_as_completion(subject);
  text_.emplace(&front_.tokenizer, made_with_.end_tokens(), request_.generation);
  tokens_.reserve(request_.generation.max_tokens);
  saved_at_opening_ = layout.answer_tokens_in(opened.saved_tokens);
  ended_at_opening_ = opened.ended;
  last_token_at_ = now;
  if (saved_at_opening_ > 0) reading_.submitted_at = 0;  // a retry that joined
  if (reading_.submitted_at != 0) front_.metrics.count_accepted(request_.generation.prompt.size());
}

void ClientReader::on_delivered(const Delivered& delivered, Micros now) {
  if (away_) return put_off([=, this] { on_delivered(delivered, now); });
  if (answered_ || error_) return;
  if (!can_word(delivered.tokens)) return fail(other_tokenizer());
  if (take_words(delivered, now)) return;
  MOEHUB_PROBE("api.tokens_out_of_order");
  fail(lost_message());
}

// A score that looks like such a token is refused too, which is rare and safe.
bool ClientReader::can_word(std::span<const Token> tokens) const {
  return !other_controls_ || std::ranges::all_of(tokens, [this](Token token) {
    return made_with_.is_control(token) == front_.parser.made_with().is_control(token);
  });
}

bool ClientReader::take_words(const Delivered& delivered, Micros now) {
  if (!logprobs_) return take_tokens(delivered, now);
  if (delivered.first_index != logprobs_->words()) return false;
  measure_scores(delivered);
  const auto first = static_cast<uint32_t>(tokens_.size());
  const Delivered whole{delivered.reader, first, logprobs_->add(delivered.tokens), delivered.finish};
  // Only scores have come, which is no news to the client.
  return (whole.tokens.empty() && !delivered.tokens.empty()) || take_tokens(whole, now);
}

// Every other word of an entry is a token.
void ClientReader::measure_scores(const Delivered& delivered) {
  const AnswerLayout layout(request_.generation);
  const uint64_t prompt_words = layout.words_before(layout.prompt_length());
  for (size_t i = 1 - delivered.first_index % 2; i < delivered.tokens.size(); i += 2) {
    scores_bytes_ += front_.token_sizes.of_score(delivered.tokens[i]);
    if (delivered.first_index + i < prompt_words) prompt_scores_bytes_ = scores_bytes_;
  }
}

bool ClientReader::take_tokens(const Delivered& delivered, Micros now) {
  const auto known = [this](Token token) { return token < front_.tokenizer.size(); };
  if (!opened() || delivered.first_index != tokens_.size() || !std::ranges::all_of(delivered.tokens, known)) {
    return false;
  }
  if (delivered.tokens.empty()) {
    send_comment(": computing\n\n", now);
    return true;
  }
  if (tokens_.empty()) {
    front_.metrics.add_waiting(-1);
    front_.metrics.add_running(1);
  }
  tokens_.insert(tokens_.end(), delivered.tokens.begin(), delivered.tokens.end());
  tokens_bytes_ += front_.token_sizes.of_text(delivered.tokens);
  finish_ = delivered.finish;

  size_t fresh =
      tokens_.size() - std::min<size_t>(tokens_.size(), std::max(saved_at_opening_, delivered.first_index));
  for (size_t i = 0; i < fresh; ++i) pacer_.on_arrival(now);
  if (fresh > 0 && delivered.first_index == 0 && reading_.submitted_at != 0) {
    front_.metrics.count_first_token(now - reading_.submitted_at);
    last_token_at_ = now;
    --fresh;
  }
  if (fresh > 0) front_.metrics.count_tokens(fresh, now - std::exchange(last_token_at_, now));
  return true;
}

void ClientReader::on_ended(const Ended& ended, Micros now) {
  if (away_) return put_off([=, this] { on_ended(ended, now); });
  if (answered_ || error_) return;
  if (reading_.form != Form::kEnding && (!opened() || ended.length > tokens_.size()))
    return fail(lost_message());
  ended_ = true;
  finish_ = ended.finish;
  ended_length_ = ended.length;
  if (WholeChoices* choices = reading_.whole_choices.get()) {
    --choices->unfinished;
    choices->bytes += bytes_of_whole();
  }
  if (reading_.submitted_at != 0) front_.metrics.count_ending(finish_, now - reading_.submitted_at);
}

void ClientReader::on_erased(const EraseAnswer& answer) {
  if (!error_) erased_ = answer;
}

void ClientReader::fail(ApiError error) {
  if (away_) return put_off([=, this] { fail(error); });
  if (ended_ || erased_ || error_) return;
  if (error.resumable) error.stream = reading_.id;
  if (error.resumable && reading_.retry_runs_twice) error.headers = {{"X-Should-Retry", "false"}};
  error_ = std::move(error);
}

void ClientReader::cut_off(ApiError error) {
  if (error.resumable) error.stream = reading_.id;
  // What is left of the last events does no harm, but a revoked key must not keep the connection.
  const bool must_not_go =
      unsent_bytes_ > kLargePieceBytes || (answered_ && (!began_ || error.status == 401));
  const bool aborts = must_not_go && reading_.exchange->backed_up();
  if (aborts || !answered_) MOEHUB_PROBE("api.reader_cut_off");
  cut_by_ = std::move(error);
  if (aborts) reading_.exchange->abort();
}

ClientReader::Progress ClientReader::advance(Micros now, std::string& scratch) {
  if (away_) return Progress::kWaiting;
  if (unsent_bytes_ > 0 && !reading_.exchange->backed_up()) count_unsent(0);
  if (answered_) return Progress::kDone;
  const Progress progress = advance_unanswered(now, scratch);
  if (progress == Progress::kDone) let_go();
  return progress;
}

ClientReader::Progress ClientReader::advance_unanswered(Micros now, std::string& scratch) {
  std::optional<std::string> piece = std::exchange(large_piece_, std::nullopt);
  if (reading_.exchange->closed()) return Progress::kDone;
  if (cut_by_) return end_at_once(*cut_by_);
  if (piece) {
    count_unsent(piece->size());
    // Its true size is counted now, in place of the guess.
    WholeChoices* choices = reading_.whole_choices.get();
    if (choices != nullptr) choices->bytes -= bytes_of_whole();
    if (piece_room_) piece_room_->resize(choices != nullptr ? choices->bytes : 0);
    const Progress progress = send(*piece, now);
    return progress == Progress::kDone ? progress : Progress::kMoreToWrite;
  }
  // So that the answer about an ended stream does not depend on how its messages were batched.
  if (ended_at_opening_ && !ended_ && !error_) return Progress::kWaiting;
  if (opened() && reading_.form == Form::kEvents) return advance_events(now, scratch);
  if (error_) return refuse_request(*error_);
  if (reading_.form == Form::kSnapshot && opened() && tokens_.size() >= saved_at_opening_) {
    return word_and_send(reading_.take_snapshot ? tokens_bytes_ : bytes_of_whole(), now, scratch);
  }
  if (erased_) {
    reading_.take_erasure(std::move(*erased_));
    return Progress::kDone;
  }
  if (!ended_) return Progress::kWaiting;
  if (reading_.form == Form::kEnding) {
    return respond(json_text(
        {{"id", reading_.id.to_string()}, {"finish_reason", name_of(finish_)}, {"length", ended_length_}}));
  }
  // A Response object can say that it failed; a completion cannot.
  if (!is_complete(finish_) && !worded_as_response_) return refuse_request(error_of(finish_, reading_.id));
  const WholeChoices* choices = reading_.whole_choices.get();
  if (choices != nullptr && choices->unfinished > 0) {
    free_slot();
    return Progress::kWaiting;
  }
  return word_and_send(choices != nullptr ? choices->bytes : bytes_of_whole(), now, scratch);
}

ClientReader::Progress ClientReader::advance_events(Micros now, std::string& scratch) {
  if (reading_.exchange->backed_up()) return Progress::kWaiting;
  if (!began_) {
    const size_t longest = ended_ ? tokens_.size() : request_.generation.max_tokens;
    if (const auto error = cursor_past(longest)) return refuse_request(*error);
  }
  due_ = {tokens_.size() - (ended_ || error_ ? 0 : pacer_.release(now)), ended_ || error_};
  size_t bytes = worded_ == 0 ? bytes_of_start() : 0;
  // The head goes alone if the text must wait for room or for its turn. Here an erasure still reaches it.
  if (!began_ && !worded_as_response_ && (reading_.is_one_of_several || bytes > kLargePieceBytes)) {
    due_ = {};
    scratch.clear();
    send(scratch, now);
    return Progress::kMoreToWrite;
  }
  if (ended_) {
    const size_t end_bytes =
        worded_as_response_ ? kClosingEventsOfAResponse * bytes_of_whole() : tokens_bytes_;
    // A large end has a turn of its own.
    due_.end = end_bytes <= kLargePieceBytes || worded_ == tokens_.size();
    if (due_.end) bytes += end_bytes;
  }
  return word_and_send(bytes, now, scratch);
}

size_t ClientReader::bytes_of_whole() const {
  return request_.presentation.size() + prompt_bytes_ + tokens_bytes_ + scores_bytes_;
}

// A response's first two events repeat its instructions, and a completion's first token brings its echo.
size_t ClientReader::bytes_of_start() const {
  const bool skips = reading_.cursor.token > 0;
  if (worded_as_response_ && !skips) return began_ ? 0 : 2 * request_.presentation.size();
  if (due_.tokens == 0 || !echoes(request_.generation)) return 0;
  // Scores have offsets, for which even an echo that is skipped must be gone through.
  if (skips) return logprobs_ ? prompt_bytes_ : 0;
  return prompt_bytes_ + prompt_scores_bytes_;
}

ClientReader::Progress ClientReader::word_and_send(size_t bytes, Micros now, std::string& scratch) {
  if (bytes <= kLargePieceBytes) {
    scratch.clear();
    word(scratch);
    if (scratch.size() > kUncountedBytes) count_unsent(scratch.size());
    return send(scratch, now);
  }
  if (!take_room_for_piece(bytes, now)) return wait_for_room(now);
  room_wanted_at_ = kNever;
  away_ = true;
  return Progress::kToBeWorded;
}

bool ClientReader::take_room_for_piece(size_t bytes, Micros now) {
  WholeChoices* choices = reading_.whole_choices.get();
  if (choices != nullptr) piece_room_ = choices->room.lock();
  if (!piece_room_) piece_room_ = std::make_shared<RoomShare>(front_.room, reading_.caller->owner());
  if (choices != nullptr) choices->room = piece_room_;
  return piece_room_->try_take_for_answer(bytes, now);
}

ClientReader::Progress ClientReader::wait_for_room(Micros now) {
  room_wanted_at_ = std::min(room_wanted_at_, now);
  ask_for_room_at_ = now + kAskForRoomInterval;
  const bool polls = reading_.form == Form::kSnapshot && reading_.submitted_at == 0;
  if (now - room_wanted_at_ < front_.options.listen.limits.stall_timeout &&
      (!polls || now - room_.owner_served_at() < kStandstill)) {
    return Progress::kHolding;
  }
  MOEHUB_PROBE("api.no_room_for_answer");
  ApiError error = no_room();
  error.resumable = true;
  error.stream = reading_.id;
  // Sending it again would start a second stream.
  if (request_.background && reading_.submitted_at != 0) error.headers = {{"X-Should-Retry", "false"}};
  return end_at_once(error);
}

void ClientReader::word_away() { word(large_piece_.emplace()); }

void ClientReader::come_back() {
  away_ = false;
  for (const auto& call : std::exchange(came_meanwhile_, {})) call();
}

void ClientReader::word(std::string& out) {
  if (reading_.take_snapshot) {
    // A follow-up's prompt decides its id, so it must stay as released versions made it.
    out = answer(Held::kLeftOut).text;
    due_.end = finish_ != Finish::kNone;  // as of this text
    return;
  }
  if (reading_.form != Form::kEvents) {
    if (is_failure(finish_)) front_.metrics.count_error(std::string(name_of(finish_)));
    out = wording_->whole(answer());
    return;
  }
  if (!began_) wording_->append_opening(out);
  const size_t turn_end = std::min<size_t>(due_.tokens, worded_ + kTokensPerTurn);
  for (size_t skipped = 0; worded_ < turn_end && skipped + out.size() < kBytesPerTurn; ++worded_) {
    const TextPiece piece = text_->push(tokens_[worded_]);
    if (worded_ < reading_.cursor.token) {
      skipped += piece.text.size();
      wording_->pass_token(worded_, tokens_[worded_], piece);
      if (logprobs_) logprobs_->count_characters(worded_ + 1);
      continue;
    }
    wording_->append_token(worded_, tokens_[worded_], piece, out);
    finish_sent_ = piece.finish != Finish::kNone;
  }
  due_.end &= worded_ == tokens_.size();
  if (due_.end) append_end(out);
}

ClientReader::Progress ClientReader::send(std::string& text, Micros now) {
  if (reading_.take_snapshot) return hand_over(EarlierStream{request_, std::move(text), due_.end, tokens_});
  if (reading_.form != Form::kEvents) return respond(std::move(text));
  const bool first = !std::exchange(began_, true);
  if (first) reading_.exchange->begin_events({{"X-Stream-Id", reading_.id.to_string()}});
  if (due_.end) free_slot();
  if (first || !text.empty()) {
    reading_.exchange->write(text, due_.end);
    last_write_at_ = now;
  }
  sent_ = worded_;
  if (due_.end) return Progress::kDone;
  if (worded_ < due_.tokens || ended_) return Progress::kMoreToWrite;
  return worded_ == tokens_.size() ? Progress::kWaiting : Progress::kHolding;
}

ClientReader::Progress ClientReader::end_at_once(const ApiError& error) {
  if (!began_) return refuse_request(error);
  front_.metrics.count_error(error.code);
  const size_t client_has = std::min<size_t>(std::max(sent_, reading_.cursor.token), tokens_.size());
  std::string event;
  wording_->append_error(error, {std::span(tokens_).first(client_has)}, event);
  free_slot();
  reading_.exchange->write(event, true);
  return Progress::kDone;
}

void ClientReader::append_end(std::string& out) {
  if (ended_ && is_complete(finish_)) {
    error_ = cursor_past(tokens_.size());
  } else if (ended_) {
    error_ = error_of(finish_, reading_.id);
    // In an event of its own, a client that resumed just after it would get it twice.
    error_->held_text = text_->held();
  }
  if (!error_) return wording_->append_closing(answer(), finish_sent_, out);
  front_.metrics.count_error(error_->code);
  // Only a saved ending shows the text.
  wording_->append_error(*error_, ended_ ? answer() : AnswerSoFar{.tokens = tokens_, .finish = finish_}, out);
}

void ClientReader::send_comment_if_quiet_since(Micros since, Micros now) {
  if (last_write_at_ <= since) send_comment(": waiting\n\n", now);
}

void ClientReader::send_comment(std::string_view comment, Micros now) {
  if (!began_ || answered_ || reading_.exchange->backed_up()) return;
  reading_.exchange->write(comment, false);
  last_write_at_ = now;
}

ClientReader::Progress ClientReader::refuse_request(const ApiError& error) {
  if (reading_.take_snapshot) return hand_over(tl::unexpected(error));
  free_slot();
  reading_.take_erasure ? reading_.take_erasure(tl::unexpected(error))
                        : front_.send_error(*reading_.exchange, error);
  return Progress::kDone;
}

ClientReader::Progress ClientReader::respond(std::string body) {
  free_slot();
  reading_.exchange->respond(
      {.body = std::move(body), .headers = {{"X-Stream-Id", reading_.id.to_string()}}});
  return Progress::kDone;
}

ClientReader::Progress ClientReader::hand_over(ApiResult<EarlierStream> snapshot) {
  reading_.take_snapshot(std::move(snapshot));
  return Progress::kDone;
}

std::optional<ApiError> ClientReader::cursor_past(size_t length) const {
  if (reading_.cursor.token <= length) return std::nullopt;
  return ApiError{
      400, "invalid_value",
      fmt::format("`from` is {}, but the stream has at most {} tokens", reading_.cursor.token, length),
      "from"};
}

AnswerSoFar ClientReader::answer(Held held) const {
  AnswerSoFar answer{.tokens = tokens_, .finish = finish_};
  AnswerText text(&front_.tokenizer, made_with_.end_tokens(), request_.generation);
  if (shows_only_prompt(request_.generation)) return answer;
  for (const Token token : tokens_) answer.text += text.push(token).text;
  if (finish_ != Finish::kNone && held == Held::kShownAtTheEnd) answer.text += text.held();
  return answer;
}

}  // namespace moehub
