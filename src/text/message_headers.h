#pragma once

#include <cstdint>
#include <vector>

#include "base/request.h"
#include "text/chat_format.h"

namespace moehub {

// Where an answer of this format has headers. Empty unless it is Harmony's.
std::optional<Framing> framing_of(const AnswerFormat& format);

// Tells what a model says from its messages' headers, which no client sees. As in Harmony's reader, words
// after a role's or a channel's name are said, unless the header has a recipient.
class HeaderSkipper {
 public:
  explicit HeaderSkipper(const Generation& generation);

  // True if the token ends what was being said.
  bool take_token(Token token);
  // How many of the last bytes, this one included, turn out to be said.
  size_t take_byte(char byte) { return place_ <= Place::kSaid ? 1 : take_in_header(byte); }
  // How many of the last bytes may yet do so.
  size_t undecided() const { return undecided_; }

 private:
  enum class Place : uint8_t { kBody, kSaid, kName, kAfterName, kAfterRecipient };

  size_t take_in_header(char byte);

  std::vector<Framing::Mark> marks_;
  Place place_ = Place::kBody;
  uint8_t undecided_ = 0;
};

}  // namespace moehub
