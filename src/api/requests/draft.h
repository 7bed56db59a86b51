#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/front.h"
#include "api/requests/reading.h"

namespace moehub {

// More than this first waits for room, and is then worded off the lane.
constexpr size_t kLargePieceBytes = 64 << 10;

// An opened stream as far as one reader has it, and the words for it. It knows nothing of the client's
// connection, so it can be worded on any one thread.
class Draft {
 public:
  // Refuses a stream that this node cannot word, or that `reading` may not see.
  static ApiResult<std::unique_ptr<Draft>> open(Opened opened, const Reading& reading, const Front& front);
  Draft(Opened opened, Presentation presentation, MadeWith made_with, const Reading& reading,
        std::shared_ptr<const ServedModel> model);
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  // Fails if they cannot be worded, or do not follow on.
  ApiResult<> add(const Delivered& delivered);
  void end(Finish finish) { finish_ = finish; }

  const Request& request() const { return request_; }
  const std::string& model_name() const { return model_->made_with.name; }
  const std::shared_ptr<const Tokenizer>& tokenizer() const { return model_->folder.tokenizer; }
  const std::vector<Token>& tokens() const { return tokens_; }
  Finish finish() const { return finish_; }
  uint32_t saved_at_opening() const { return saved_at_opening_; }
  bool ended_at_opening() const { return ended_at_opening_; }
  // By its group's clock, or kNever.
  Micros opened_wall() const { return opened_wall_; }
  bool is_response() const { return is_response_; }
  // The tokens that have been worded as events, or skipped.
  uint32_t worded() const { return worded_; }

  // The most that these take.
  size_t bytes_of_text() const { return text_bytes_; }
  size_t bytes_of_whole() const;
  size_t bytes_of_opening() const;
  size_t bytes_of_echo() const;
  size_t bytes_of_next_token() const { return next_ ? next_->bytes : 0; }
  size_t bytes_of_closing() const;

  std::string whole() const { return wording_->whole(answer()); }
  std::string text_for_follow_up() const { return answer(Held::kLeftOut).text; }
  void append_opening(std::string& out) { wording_->append_opening(out); }
  // Words one turn's worth of the tokens before `end`. It stops before one whose events are large, as when it
  // closes a long item; the next turn then begins with bytes_of_next_token().
  void append_tokens(size_t end, std::string& out);
  // For a stream that has its ending. Returns the error that it has worded, if any.
  std::optional<ApiError> append_ending(std::string& out);
  // For one that has not. The client has the first `tokens`.
  void append_error(const ApiError& error, size_t tokens, Finish finish, std::string& out);
  // The refusal of a cursor beyond a stream of that length.
  std::optional<ApiError> cursor_past(size_t length) const;

 private:
  enum class Held : uint8_t { kShownAtTheEnd, kLeftOut };
  struct NextToken {
    TextPiece piece;
    size_t bytes = 0;
  };

  bool add_words(const Delivered& delivered);
  bool add_tokens(uint32_t first_index, std::span<const Token> tokens, Finish finish);
  void measure_scores(const Delivered& delivered);
  AnswerSoFar answer(Held held = Held::kShownAtTheEnd) const;

  const std::shared_ptr<const ServedModel> model_;  // that words it
  const StreamId id_;
  const uint32_t cursor_;  // the first token that the client lacks
  const Request request_;
  const MadeWith made_with_;
  const bool has_other_controls_;  // its model had, so some tokens cannot be worded
  const bool is_response_;
  const uint32_t saved_at_opening_;
  const bool ended_at_opening_;
  const Micros opened_wall_;
  const std::unique_ptr<Logprobs> logprobs_;
  const Subject subject_;
  const std::unique_ptr<Wording> wording_;
  AnswerText text_;

  std::vector<Token> tokens_;
  Finish finish_ = Finish::kNone;
  uint32_t worded_ = 0;
  std::optional<NextToken> next_;  // which the wording has taken
  bool finish_worded_ = false;
  // The scores' bytes include those of the prompt's.
  size_t prompt_bytes_ = 0;
  size_t text_bytes_ = 0;
  size_t scores_bytes_ = 0;
  size_t prompt_scores_bytes_ = 0;
};

}  // namespace moehub
