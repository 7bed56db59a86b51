#include "model/answer.h"

#include "base/answer_layout.h"
#include "model/token_choice.h"
#include "text/answer_text.h"
#include "text/grammar/matcher.h"

namespace moehub {
namespace {

// A stream that computes many positions of a likely text at once, and begins again if the real one departs
// from it.
class Lookahead {
 public:
  Lookahead(const ReferenceModel& model, const Generation& generation, std::span<const Token> guess)
      : model_(model), stream_(model), likely_(generation.prompt) {
    const ModelConfig& config = model.config();
    const size_t most = std::min<size_t>(config.context_limit, likely_.size() + generation.max_tokens);
    for (const Token token : guess) {
      if (token >= config.vocabulary || likely_.size() >= most) break;
      likely_.push_back(token);
    }
  }

  // The first `text` lies within the prompt, and each later one is a token longer.
  Result<std::vector<int32_t>> logits_after(std::span<const Token> text) {
    const size_t position = text.size() - 1;
    if (position == likely_.size() || likely_[position] != text.back()) {
      likely_.resize(position);
      likely_.push_back(text.back());
      logits_.clear();
      if (stream_.length() > position) stream_ = ReferenceStream(model_);
    }
    while (stream_.length() <= position) {
      const Result<> fed =
          stream_.feed(at_most(kPositionsAtOnce, std::span(likely_).subspan(stream_.length())));
      if (!fed) return tl::unexpected(fed.error());
    }
    ahead_ = stream_.hidden_states().last(stream_.length() - position);
    if (logits_.empty()) {
      auto rows = stream_.logits(at_most(kLogitsAtOnce, ahead_));
      if (!rows) return tl::unexpected(rows.error());
      logits_.assign(std::move_iterator(rows->rbegin()), std::move_iterator(rows->rend()));
    }
    std::vector<int32_t> logits = std::move(logits_.back());
    logits_.pop_back();
    return logits;
  }

  // Of the state that the last logits came from.
  uint64_t checksum() const { return hidden_checksum(ahead_.front()); }

 private:
  static constexpr size_t kPositionsAtOnce = 1024;
  static constexpr size_t kLogitsAtOnce = 32;

  template <typename T>
  static std::span<T> at_most(size_t count, std::span<T> all) {
    return all.first(std::min(count, all.size()));
  }

  const ReferenceModel& model_;
  ReferenceStream stream_;
  std::vector<Token> likely_;
  std::span<const Bytes> ahead_;
  std::vector<std::vector<int32_t>> logits_;  // of the next positions, the nearest last
};

}  // namespace

Result<Answer> reference_answer(const ReferenceModel& model, const Tokenizer* tokenizer,
                                const Generation& generation, std::span<const Token> guess) {
  const Extras extras = generation.extras.value_or(Extras());
  const AnswerLayout layout(generation);
  Lookahead stream(model, generation, guess);
  TokenChoice choice;
  AnswerText text(tokenizer, model.config(), generation);
  const std::unique_ptr<Matcher> matcher = Matcher::of(generation, tokenizer);
  std::vector<Token> tokens = generation.prompt;
  Answer answer;
  for (uint32_t position = std::max(layout.first_position(), 1U); answer.finish == Finish::kNone;
       ++position) {
    Result<std::vector<int32_t>> logits = stream.logits_after(std::span(tokens).first(position));
    if (!logits) return tl::unexpected(logits.error());
    const auto draw = [&](bool is_redraw) {
      const Sampling sampling = is_redraw ? Matcher::for_redraw(generation.sampling) : generation.sampling;
      const auto sample = [&](std::span<int32_t> values) {
        return plain::sample(values, sampling, position, extras.min_p);
      };
      SteeredStream steered{&extras, tokens, layout.prompt_length()};
      if (matcher) steered.allowed = matcher->mask_for(is_redraw);
      std::vector<int32_t> scratch = *logits;
      std::vector<uint32_t> entry;
      choice.append_entry(scratch, steered, position, sample, entry);
      return entry;
    };
    if (matcher) matcher->find_allowed();
    std::vector<uint32_t> entry = draw(/*is_redraw=*/false);
    if (matcher && matcher->needs_redraw(entry.back())) entry = draw(/*is_redraw=*/true);
    answer.words.insert(answer.words.end(), entry.begin(), entry.end());
    if (position < layout.prompt_length()) continue;
    tokens.push_back(answer.words.back());
    if (matcher) matcher->push(tokens.back());
    const TextPiece piece = text.push(tokens.back());
    answer.checksums.push_back(stream.checksum());
    answer.text += piece.text;
    answer.finish = piece.finish;
  }
  answer.tokens = layout.answer_in(answer.words);
  return answer;
}

}  // namespace moehub
