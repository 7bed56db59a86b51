#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "text/chat_format.h"

namespace moehub {

struct AnswerPart {
  enum class Kind : uint8_t { kText, kReasoning, kCall };

  Kind kind = Kind::kText;
  std::string text;  // a call's arguments
  std::string tool;
  bool is_whole_call = false;
  // Only for text: the indexes of the tokens that wrote it, and of those with no bytes within it or at its
  // end.
  std::vector<uint32_t> tokens;

  bool operator==(const AnswerPart&) const = default;
};

// Where a SyntaxReader puts what it has found. An offset counts all that the reader is given: text, and the
// names of markers.
class PartList {
 public:
  struct Extent {
    size_t begin = 0;
    size_t end = 0;
  };

  // `format` must outlive it.
  explicit PartList(const AnswerFormat& format) : format_(format) {}

  // For each token, before any of its bytes are read.
  void add_token(Extent extent) { extents_.push_back(extent); }
  // A marker came within a character, which will so be read that much later.
  void put_off_character(size_t offset, size_t marker_bytes);
  // Text or reasoning that was read up to the offset `end`, to the last part if that is of this kind.
  void add(AnswerPart::Kind kind, std::string_view text, size_t end);
  // The answer's last token has no text, and is at `offset`.
  void add_silent_ending(size_t offset);
  void begin_call(std::string_view tool);
  void add_arguments(std::string_view text);
  void complete_call();
  // Undoes that, even if text has followed, and adds `mark` to its arguments.
  void break_call(std::string_view mark);
  // Nothing more can become of the last call. The next part implies it.
  void seal_call();

  const std::vector<AnswerPart>& parts() const { return parts_; }

 private:
  AnswerPart& last_call();

  const AnswerFormat& format_;
  std::vector<AnswerPart> parts_;
  std::optional<AnswerPart> custom_call_;  // until it is sealed, since a client runs any text as its input
  bool has_unsealed_call_ = false;
  std::deque<Extent> extents_;  // of the tokens whose bytes may still be added
  uint32_t first_extent_ = 0;
  size_t text_end_ = 0;
  uint32_t calls_ = 0;
  bool hides_call_ = false;
};

}  // namespace moehub
