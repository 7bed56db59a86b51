#include "model/answer.h"

#include "text/answer_text.h"

namespace moehub {

Result<Answer> reference_answer(const ReferenceModel& model, const Tokenizer* tokenizer,
                                const Generation& generation) {
  ReferenceStream stream(model);
  for (const Token token : generation.prompt) {
    if (const Result<> fed = stream.feed(token); !fed) return tl::unexpected(fed.error());
  }
  AnswerText text(tokenizer, model.config(), generation);
  Answer answer;
  while (true) {
    const Result<Token> token = stream.next_token(generation.sampling);
    if (!token) return tl::unexpected(token.error());
    const TextPiece piece = text.push(*token);
    answer.tokens.push_back(*token);
    answer.checksums.push_back(stream.checksum());
    answer.text += piece.text;
    answer.finish = piece.finish;
    if (piece.finish != Finish::kNone) return answer;
    if (const Result<> fed = stream.feed(*token); !fed) return tl::unexpected(fed.error());
  }
}

}  // namespace moehub
