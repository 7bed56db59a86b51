#include "api/reader.h"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "plan/smoothing.h"

namespace moehub {
namespace {

using Form = Reading::Form;

// About 20 us of work, so that a replay delays other streams' tokens by no more.
constexpr size_t kBytesPerTurn = 32 << 10;
constexpr uint32_t kTokensPerTurn = 1024;

}  // namespace

ClientReader::ClientReader(Reading reading, Front& front)
    : reading_(std::move(reading)),
      front_(front),
      pacer_(longest_pacing_of(front.options.listen.limits.longest_hold)) {
  front_.metrics.add_waiting(1);
}

ClientReader::~ClientReader() {
  tokens_.empty() ? front_.metrics.add_waiting(-1) : front_.metrics.add_running(-1);
}

void ClientReader::on_opened(Opened opened, Micros now) {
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
  if (!made_with || made_with->vocabulary != front_.parser.made_with().vocabulary) {
    return fail({409, "wrong_model", "this stream was made with another model, whose tokenizer may differ"});
  }
  if (reading_.form == Form::kSnapshot && opened.request.retention != kNever) {
    return fail({404, "stream_not_found", "it was made with `store` false, so it can only be resumed"});
  }
  if (reading_.as_response) presentation->shape = Shape::kResponse;
  worded_as_response_ = presentation->shape == Shape::kResponse;
  request_ = std::move(opened.request);
  made_with_ = std::move(*made_with);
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

bool ClientReader::on_delivered(const Delivered& delivered, Micros now) {
  if (!logprobs_) return take_tokens(delivered, now);
  if (delivered.first_index != logprobs_->words()) return false;
  const auto first = static_cast<uint32_t>(tokens_.size());
  const Delivered whole{delivered.reader, first, logprobs_->add(delivered.tokens), delivered.finish};
  // Only scores have come, which is no news to the client.
  return (whole.tokens.empty() && !delivered.tokens.empty()) || take_tokens(whole, now);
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
  if (error_) return;
  if (reading_.form != Form::kEnding && (!opened() || ended.length > tokens_.size())) {
    return fail({.status = 503, .code = "unavailable", .message = "a message was lost", .resumable = true});
  }
  ended_ = true;
  finish_ = ended.finish;
  ended_length_ = ended.length;
  if (reading_.submitted_at != 0) front_.metrics.count_ending(finish_, now - reading_.submitted_at);
}

void ClientReader::fail(ApiError error) {
  if (ended_ || error_) return;
  if (error.resumable) error.stream = reading_.id;
  error_ = std::move(error);
}

ClientReader::Progress ClientReader::advance(Micros now, std::string& scratch) {
  if (reading_.exchange->closed()) return Progress::kDone;
  // So that the answer about an ended stream does not depend on how its messages were batched.
  if (ended_at_opening_ && !ended_ && !error_) return Progress::kWaiting;
  if (opened() && reading_.form == Form::kEvents) return advance_events(now, scratch);
  if (error_) return reading_.take_snapshot ? hand_over(tl::unexpected(*error_)) : refuse_request(*error_);
  if (reading_.form == Form::kSnapshot && opened() && tokens_.size() >= saved_at_opening_) {
    if (!reading_.take_snapshot) return respond_with_whole();
    return hand_over(EarlierStream{request_, answer().text, finish_ != Finish::kNone});
  }
  if (!ended_) return Progress::kWaiting;
  if (reading_.on_erased) {
    reading_.on_erased(ended_length_);
    return Progress::kDone;
  }
  if (reading_.form == Form::kEnding) {
    return respond(json_text(
        {{"id", reading_.id.to_string()}, {"finish_reason", name_of(finish_)}, {"length", ended_length_}}));
  }
  // A Response object can say that it failed; a completion cannot.
  if (!is_complete(finish_) && !worded_as_response_) return refuse_request(error_of(finish_, reading_.id));
  return respond_with_whole();
}

ClientReader::Progress ClientReader::respond_with_whole() {
  if (is_failure(finish_)) front_.metrics.count_error(std::string(name_of(finish_)));
  return respond(wording_->whole(answer()));
}

ClientReader::Progress ClientReader::advance_events(Micros now, std::string& out) {
  HttpExchange& exchange = *reading_.exchange;
  if (exchange.backed_up()) return Progress::kWaiting;
  out.clear();
  const bool first = !std::exchange(began_, true);
  if (first) {
    const size_t longest = ended_ && is_complete(finish_) ? tokens_.size() : request_.generation.max_tokens;
    if (const auto error = cursor_past(longest)) return refuse_request(*error);
    exchange.begin_events({{"X-Stream-Id", reading_.id.to_string()}});
    wording_->append_opening(out);
  }
  const size_t due = tokens_.size() - (ended_ || error_ ? 0 : pacer_.release(now));
  const size_t turn_end = std::min<size_t>(due, worded_ + kTokensPerTurn);
  for (; worded_ < turn_end && out.size() < kBytesPerTurn; ++worded_) {
    const TextPiece piece = text_->push(tokens_[worded_]);
    if (worded_ < reading_.cursor.token) continue;
    wording_->append_token(worded_, tokens_[worded_], piece, out);
    finish_sent_ = piece.finish != Finish::kNone;
  }
  const bool caught_up = worded_ == tokens_.size();
  const bool last = caught_up && (ended_ || error_);
  if (last) append_end(out);
  if (first || !out.empty()) {
    exchange.write(out, last);
    last_write_at_ = now;
  }
  if (last) return Progress::kDone;
  if (caught_up) return Progress::kWaiting;
  return worded_ < due ? Progress::kMoreToWrite : Progress::kHolding;
}

void ClientReader::append_end(std::string& out) {
  if (ended_) error_ = is_complete(finish_) ? cursor_past(tokens_.size()) : error_of(finish_, reading_.id);
  if (!error_) return wording_->append_closing(answer(), finish_sent_, out);
  front_.metrics.count_error(error_->code);
  wording_->append_error(*error_, answer(), out);
}

void ClientReader::send_comment_if_quiet_since(Micros since, Micros now) {
  if (last_write_at_ <= since) send_comment(": waiting\n\n", now);
}

void ClientReader::send_comment(std::string_view comment, Micros now) {
  if (!began_ || reading_.exchange->backed_up()) return;
  reading_.exchange->write(comment, false);
  last_write_at_ = now;
}

ClientReader::Progress ClientReader::refuse_request(const ApiError& error) {
  front_.send_error(*reading_.exchange, error);
  return Progress::kDone;
}

ClientReader::Progress ClientReader::respond(std::string body) {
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

AnswerSoFar ClientReader::answer() const {
  AnswerSoFar answer{.tokens = tokens_, .finish = finish_};
  AnswerText text(&front_.tokenizer, made_with_.end_tokens(), request_.generation);
  if (shows_only_prompt(request_.generation)) return answer;
  for (const Token token : tokens_) answer.text += text.push(token).text;
  return answer;
}

}  // namespace moehub
