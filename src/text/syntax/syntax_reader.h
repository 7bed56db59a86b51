#pragma once

#include <memory>
#include <string_view>

#include "base/request.h"
#include "text/chat_format.h"
#include "text/syntax/part_list.h"

namespace moehub {

constexpr std::string_view kBlanks = " \t\r\n";

// Finds the parts in one family's answers. It holds back what may be the start of a marker. Whatever breaks
// the syntax is text, so any answer can be read. Its time is linear in the answer.
class SyntaxReader {
 public:
  virtual ~SyntaxReader() = default;
  // Whole characters.
  virtual void take_text(std::string_view text) = 0;
  // One of the format's markers.
  virtual void take_control(std::string_view name) = 0;
  // Before end(), if the model had more to write.
  virtual void interrupt() {}
  virtual void end() = 0;
  virtual bool is_in_reasoning() const = 0;
};

// Both arguments must outlive the reader.
std::unique_ptr<SyntaxReader> read_tags(const AnswerFormat& format, PartList& list);
std::unique_ptr<SyntaxReader> read_harmony(const AnswerFormat& format, PartList& list);

Framing::Role role_in_harmony(std::string_view marker);
constexpr std::string_view kBeforeRecipient = "to=";

}  // namespace moehub
