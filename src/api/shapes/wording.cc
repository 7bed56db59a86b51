#include "api/shapes/wording.h"

#include <fmt/format.h>

namespace moehub {

AnswerText text_of_saved(const Request& request, const Tokenizer& tokenizer) {
  return {&tokenizer, made_with_in(request.presentation).value().end_tokens(), request.generation};
}

std::unique_ptr<AnswerParts> parts_of(const Subject& subject, const AnswerSoFar& answer) {
  const std::optional<AnswerFormat>& format = subject.presentation.format;
  if (!format) return nullptr;
  return read_parts(*format, text_of_saved(subject.request, subject.tokenizer), answer.tokens,
                    answer.finish != Finish::kNone);
}

std::string held_text_of(const Subject& subject, std::span<const Token> tokens, const std::string& held) {
  const auto parts = parts_of(subject, {tokens});
  if (!parts) return held;
  parts->take_growth();
  parts->cut_short(held);
  std::string text;
  for (const AnswerParts::Growth& growth : parts->take_growth()) text += growth.text;
  return text;
}

void append_number(uint64_t number, std::string& out) {
  const fmt::format_int digits(number);
  out.append(digits.data(), digits.size());
}

std::string_view name_of(Finish finish) {
  switch (finish) {
    case Finish::kStop:
      return "stop";
    case Finish::kLength:
      return "length";
    case Finish::kCancelled:
      return "cancelled";
    case Finish::kDeadline:
      return "deadline_exceeded";
    default:
      return "diverged";
  }
}

ApiError error_of(Finish finish, const StreamId& id) {
  const auto error = [&](int status, const char* message) {
    return ApiError{.status = status, .code = std::string(name_of(finish)), .message = message, .stream = id};
  };
  if (finish == Finish::kCancelled) return error(409, "the stream was cancelled");
  if (finish == Finish::kDeadline) return error(504, "the stream was still unfinished at its deadline");
  return error(500, "the stream was stopped because two machines computed different tokens");
}

}  // namespace moehub
