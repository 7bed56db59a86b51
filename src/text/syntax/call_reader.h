#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "text/syntax/syntax_reader.h"

namespace moehub {

// Reads one call, from just after its opening tag. A call appears once its name is known.
class CallReader {
 public:
  enum class Step : uint8_t {
    kMore,
    kEnded,   // with this byte
    kBroken,  // before this byte, which is no part of it
  };

  virtual ~CallReader() = default;
  virtual Step take(char byte) = 0;
  // Before end(), if the model had more to write.
  virtual void interrupt() {}
  // The answer ends within the call.
  virtual void end() = 0;
  virtual bool has_appeared() const = 0;
  // If a brace is left over at its end, one may have come too soon and put a member in the wrong object.
  virtual bool has_member_after_object() const { return false; }
};

// {"name": N, "arguments": {...}}, in either order.
std::unique_ptr<CallReader> read_json_call(const AnswerFormat& format, PartList& list);
// N<arg_key>K</arg_key><arg_value>V</arg_value>...</tool_call>, whose arguments become JSON.
std::unique_ptr<CallReader> read_paired_call(const AnswerFormat& format, PartList& list);
// <function=N><parameter=K>V</parameter>...</function>, with line breaks. Its arguments become JSON too.
std::unique_ptr<CallReader> read_xml_call(const AnswerFormat& format, PartList& list);

// Passes text on, but holds back an end that may yet become one of its tags. Every tag is ASCII.
class TagFinder {
 public:
  // Moves to `passed` what is surely no tag. True if `byte` completes one, which is then what it holds.
  bool take(char byte, std::initializer_list<std::string_view> tags, std::string& passed) {
    for (held_ += byte; !held_.empty(); held_.erase(0, 1)) {
      for (const std::string_view tag : tags) {
        if (tag.starts_with(held_)) return tag.size() == held_.size();
      }
      passed += held_[0];
    }
    return false;
  }
  bool is_empty() const { return held_.empty(); }
  size_t size() const { return held_.size(); }
  std::string release() { return std::exchange(held_, {}); }

 private:
  std::string held_;
};

}  // namespace moehub
