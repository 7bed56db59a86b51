#include "text/message_headers.h"

#include <algorithm>
#include <utility>

#include "text/syntax/syntax_reader.h"

namespace moehub {

std::optional<Framing> framing_of(const AnswerFormat& format) {
  if (format.calls != CallSyntax::kHarmony) return {};
  Framing framing{.begins_in_body = format.start != AnswerFormat::Start::kFresh};
  for (const auto& [token, name] : format.markers) framing.marks.push_back({token, role_in_harmony(name)});
  return framing;
}

HeaderSkipper::HeaderSkipper(const Generation& generation) {
  if (!generation.extras || !generation.extras->framing) return;
  marks_ = generation.extras->framing->marks;
  if (!generation.extras->framing->begins_in_body) place_ = Place::kAfterName;
}

bool HeaderSkipper::take_token(Token token) {
  using enum Framing::Role;
  const auto mark = std::ranges::find(marks_, token, &Framing::Mark::token);
  if (mark == marks_.end()) return false;
  if (place_ == Place::kBody && (mark->role == kBeforeBody || mark->role == kBeforeType)) return false;
  undecided_ = 0;
  if (mark->role == kBeforeBody) {
    place_ = Place::kBody;
  } else if (mark->role == kAfterBody) {
    place_ = Place::kAfterName;
  } else if (place_ != Place::kAfterRecipient) {
    place_ = Place::kName;
  }
  return true;
}

size_t HeaderSkipper::take_in_header(char byte) {
  const bool is_blank = kBlanks.find(byte) != kBlanks.npos;
  if (place_ == Place::kName && is_blank) place_ = Place::kAfterName;
  if (place_ != Place::kAfterName || (is_blank && undecided_ == 0)) return 0;
  if (byte != kBeforeRecipient[undecided_]) {
    place_ = Place::kSaid;
    return std::exchange(undecided_, 0) + 1;
  }
  if (++undecided_ == kBeforeRecipient.size()) {
    place_ = Place::kAfterRecipient;
    undecided_ = 0;
  }
  return 0;
}

}  // namespace moehub
