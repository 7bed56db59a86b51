#include "model/answer.h"

#include "base/answer_layout.h"
#include "model/token_choice.h"
#include "text/answer_text.h"
#include "text/grammar/matcher.h"

namespace moehub {

Result<Answer> reference_answer(const ReferenceModel& model, const Tokenizer* tokenizer,
                                const Generation& generation) {
  const Extras extras = generation.extras.value_or(Extras());
  const AnswerLayout layout(generation);
  ReferenceStream stream(model);
  TokenChoice choice;
  AnswerText text(tokenizer, model.config(), generation);
  const std::unique_ptr<Matcher> matcher = Matcher::of(generation, tokenizer);
  std::vector<Token> tokens = generation.prompt;
  Answer answer;
  while (answer.finish == Finish::kNone) {
    if (const Result<> fed = stream.feed(tokens[stream.length()]); !fed) return tl::unexpected(fed.error());
    const uint32_t position = stream.length();
    if (position < layout.first_position()) continue;
    Result<std::vector<int32_t>> logits = stream.logits();
    if (!logits) return tl::unexpected(logits.error());
    const auto sample = [&](std::span<int32_t> values) {
      return plain::sample(values, generation.sampling, position, extras.min_p);
    };
    SteeredStream steered{&extras, tokens, layout.prompt_length()};
    if (matcher) {
      matcher->find_allowed();
      steered.allowed = matcher->allowed();
    }
    choice.append_entry(*logits, steered, position, sample, answer.words);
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
