#include "api/requests/draft.h"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/requests/refusals.h"
#include "base/probe.h"
#include "model/tensors.h"
#include "text/request_check.h"
#include "text/utf8.h"

namespace moehub {
namespace {

// About 20 us of work, so that a replay delays other streams' tokens by no more.
constexpr size_t kBytesPerTurn = 32 << 10;
constexpr uint32_t kTokensPerTurn = 1024;
constexpr size_t kClosingEventsOfAResponse = 4;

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

// A score that looks like a control token of only one of them fails too, which is rare and safe.
bool agree_on_controls(const MadeWith& one, const MadeWith& other, std::span<const Token> tokens) {
  return std::ranges::all_of(tokens,
                             [&](Token token) { return one.is_control(token) == other.is_control(token); });
}

}  // namespace

ApiResult<std::unique_ptr<Draft>> Draft::open(Opened opened, const Reading& reading, const Front& front) {
  const Request& request = opened.request;
  std::optional<Presentation> presentation = Presentation::decode(request.presentation);
  if (!presentation)
    return tl::unexpected(resumable_error("unavailable", "another version saved this stream"));
  std::shared_ptr<const ServedModel> model = front.models()->able_to_word(request);
  if (!model) return tl::unexpected(other_tokenizer());
  const MadeWith& ours = model->made_with;
  MadeWith made_with = made_with_in(request.presentation).value_or(ours);
  // A follow-up turn reads the conversation from the prompt, unless the turns are saved.
  const bool words_prompt = echoes(request.generation) || !model->tokenizer.is_from_checkpoint();
  if (made_with.vocabulary != ours.vocabulary ||
      (words_prompt && made_with.control_edges != ours.control_edges &&
       !agree_on_controls(made_with, ours, request.generation.prompt))) {
    return tl::unexpected(other_tokenizer());
  }
  const TokenLimits wordable{model->tokenizer.size(), kLongestContext};
  if (!check_generation(request.generation, wordable) || !is_sound(*presentation))
    return refuse(409, "cancelled", "the stream cannot be read, because its saved request is not valid");
  if (reading.form == Reading::Form::kSnapshot && request.retention != kNever)
    return refuse(404, "stream_not_found", "it was made with `store` false, so it can only be resumed");
  if (reading.as_response) presentation->shape = Shape::kResponse;
  return std::make_unique<Draft>(std::move(opened), std::move(*presentation), std::move(made_with), reading,
                                 std::move(model));
}

Draft::Draft(Opened opened, Presentation presentation, MadeWith made_with, const Reading& reading,
             std::shared_ptr<const ServedModel> model)
    : model_(std::move(model)),
      id_(reading.id),
      cursor_(reading.cursor.token),
      request_(std::move(opened.request)),
      made_with_(std::move(made_with)),
      has_other_controls_(made_with_.control_edges != model_->made_with.control_edges),
      is_response_(presentation.shape == Shape::kResponse),
      saved_at_opening_(AnswerLayout(request_.generation).answer_tokens_in(opened.saved_tokens)),
      ended_at_opening_(opened.ended),
      opened_wall_(opened.wall.value_or(kNever)),
      logprobs_(AnswerLayout(request_.generation).has_scores()
                    ? std::make_unique<Logprobs>(model_->tokenizer, request_.generation)
                    : nullptr),
      subject_{id_,
               request_,
               made_with_.name,
               std::move(presentation),
               reading.cursor,
               model_->tokenizer,
               model_->token_sizes,
               logprobs_.get()},
      wording_(is_response_ ? word_as_response(subject_) : word_as_completion(subject_)),
      text_(&model_->tokenizer, made_with_.end_tokens(), request_.generation) {
  const Generation& generation = request_.generation;
  if (subject_.presentation.token_ids) prompt_bytes_ = generation.prompt.size() * TokenSizes::kIdBytes;
  if (echoes(generation)) prompt_bytes_ = model_->token_sizes.of_text(generation.prompt);
  tokens_.reserve(generation.max_tokens);
}

ApiResult<> Draft::add(const Delivered& delivered) {
  if (has_other_controls_ && !agree_on_controls(made_with_, model_->made_with, delivered.tokens))
    return tl::unexpected(other_tokenizer());
  if (add_words(delivered)) return {};
  MOEHUB_PROBE("api.tokens_out_of_order");
  return tl::unexpected(lost_message());
}

bool Draft::add_words(const Delivered& delivered) {
  if (!logprobs_) return add_tokens(delivered.first_index, delivered.tokens, delivered.finish);
  if (delivered.first_index != logprobs_->words()) return false;
  measure_scores(delivered);
  return add_tokens(tokens_.size(), logprobs_->add(delivered.tokens), delivered.finish);
}

// Every other word of an entry is a token.
void Draft::measure_scores(const Delivered& delivered) {
  const AnswerLayout layout(request_.generation);
  const uint64_t prompt_words = layout.words_before(layout.prompt_length());
  for (size_t i = 1 - delivered.first_index % 2; i < delivered.tokens.size(); i += 2) {
    scores_bytes_ += model_->token_sizes.of_score(delivered.tokens[i]);
    if (delivered.first_index + i < prompt_words) prompt_scores_bytes_ = scores_bytes_;
  }
}

bool Draft::add_tokens(uint32_t first_index, std::span<const Token> tokens, Finish finish) {
  const auto known = [this](Token token) { return token < model_->tokenizer.size(); };
  if (first_index != tokens_.size() || !std::ranges::all_of(tokens, known)) return false;
  if (tokens.empty()) return true;
  tokens_.insert(tokens_.end(), tokens.begin(), tokens.end());
  text_bytes_ += model_->token_sizes.of_text(tokens);
  finish_ = finish;
  return true;
}

size_t Draft::bytes_of_whole() const {
  return request_.presentation.size() + prompt_bytes_ + text_bytes_ + scores_bytes_;
}

// A response's first two events repeat its instructions.
size_t Draft::bytes_of_opening() const {
  return is_response_ && cursor_ == 0 ? 2 * request_.presentation.size() : 0;
}

// A completion's first token brings it.
size_t Draft::bytes_of_echo() const {
  if (!echoes(request_.generation) || (is_response_ && cursor_ == 0)) return 0;
  // Scores have offsets, for which even an echo that is skipped must be gone through.
  if (cursor_ > 0) return logprobs_ ? prompt_bytes_ : 0;
  return prompt_bytes_ + prompt_scores_bytes_;
}

size_t Draft::bytes_of_closing() const {
  return is_response_ ? kClosingEventsOfAResponse * bytes_of_whole() : text_bytes_;
}

void Draft::append_tokens(size_t end, std::string& out) {
  const size_t turn_end = std::min<size_t>(end, worded_ + kTokensPerTurn);
  for (size_t skipped = 0; worded_ < turn_end && skipped + out.size() < kBytesPerTurn; ++worded_) {
    if (!next_) {
      next_ = {text_.push(tokens_[worded_])};
      next_->bytes = wording_->take_token(tokens_[worded_], next_->piece);
      if (next_->bytes > kLargePieceBytes && worded_ >= cursor_) return;
    }
    const TextPiece piece = std::move(next_->piece);
    next_.reset();
    if (worded_ < cursor_) {
      skipped += piece.text.size();
      wording_->pass_token(worded_);
      if (logprobs_) logprobs_->count_characters(worded_ + 1);
      continue;
    }
    wording_->append_token(worded_, tokens_[worded_], piece, out);
    finish_worded_ = piece.finish != Finish::kNone;
  }
}

std::optional<ApiError> Draft::append_ending(std::string& out) {
  std::optional<ApiError> error = is_complete(finish_) ? cursor_past(tokens_.size()) : error_of(finish_, id_);
  // In an event of its own, a client that resumed just after it would get it twice.
  if (error && !is_complete(finish_)) error->held_text = held_text_of(subject_, tokens_, text_.held());
  error ? wording_->append_error(*error, answer(), out)
        : wording_->append_closing(answer(), finish_worded_, out);
  return error;
}

// Only a saved ending shows the text.
void Draft::append_error(const ApiError& error, size_t tokens, Finish finish, std::string& out) {
  wording_->append_error(
      error, {.tokens = std::span(tokens_).first(std::min(tokens, tokens_.size())), .finish = finish}, out);
}

std::optional<ApiError> Draft::cursor_past(size_t length) const {
  if (cursor_ <= length) return std::nullopt;
  return ApiError{400, "invalid_value",
                  fmt::format("`from` is {}, but the stream has at most {} tokens", cursor_, length), "from"};
}

AnswerSoFar Draft::answer(Held held) const {
  AnswerSoFar answer{.tokens = tokens_, .finish = finish_};
  AnswerText text(&model_->tokenizer, made_with_.end_tokens(), request_.generation);
  if (shows_only_prompt(request_.generation)) return answer;
  for (const Token token : tokens_) answer.text += text.push(token).text;
  if (finish_ != Finish::kNone && held == Held::kShownAtTheEnd) answer.text += text.held();
  return answer;
}

}  // namespace moehub
