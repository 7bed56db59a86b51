// <think>REASONING</think>, then text with calls in it. A tag counts however it is cut into tokens.

#include <utility>

#include "text/syntax/bare_value.h"
#include "text/syntax/call_reader.h"

namespace moehub {
namespace {

using Kind = AnswerPart::Kind;
using Slips = AnswerFormat::Slips;
using Start = AnswerFormat::Start;

class TagReader final : public SyntaxReader {
 public:
  TagReader(const AnswerFormat& format, PartList& list) : format_(format), list_(list) {
    if (format.start == Start::kFresh && format.has_think_tags) place_ = Place::kOpening;
    if (format.start == Start::kInReasoning) place_ = Place::kReasoning;
    drops_line_breaks_ = place_ != Place::kText;
  }

  void take_text(std::string_view text) override {
    for (const char byte : text) {
      ++offset_;
      take(byte);
    }
  }
  void take_control(std::string_view name) override { take_text(name); }

  // More members may have been about to follow.
  void interrupt() override {
    if (follows_brace_ && (format_.seals_calls() || !after_call_.empty())) judge_call(true);
    if (call_) call_->interrupt();
  }

  void end() override {
    if (!after_call_.empty()) judge_call(false);
    while (call_) {
      call_->end();
      if (format_.seals_calls()) judge_nameless_object();
      leave_call("");
    }
    const std::string held = tags_.release();
    if (place_ != Place::kAfterCall) say(held, offset_);
    list_.add(kind(), std::exchange(line_breaks_, {}), offset_);
  }

  bool is_in_reasoning() const override { return place_ == Place::kReasoning; }

 private:
  enum class Place : uint8_t { kOpening, kReasoning, kText, kBeforeList, kCall, kAfterCall };

  Kind kind() const { return place_ == Place::kReasoning ? Kind::kReasoning : Kind::kText; }

  void take(char byte) {
    const bool is_blank = kBlanks.find(byte) != kBlanks.npos;
    if (follows_brace_ && format_.slips >= Slips::kAwaited) return take_after_brace(byte, is_blank);
    if (follows_bare_call_) return take_after_bare_call(byte, is_blank);
    if (follows_brace_ && !is_blank && byte != '}') check_as_earlier_releases(byte);
    switch (place_) {
      case Place::kOpening:
        if (byte == '\n' && tags_.is_empty()) return;
        return take_if_tag(byte, "<think>", Place::kReasoning);
      case Place::kReasoning:
        if (find_tag(byte, {"</think>"})) move_past_tag(Place::kText);
        return;
      case Place::kText:
        in_json_ |= format_.text_is_json && tags_.is_empty() && !is_blank && byte != '<';
        if (format_.calls == CallSyntax::kNone || in_json_) return say({&byte, 1}, offset_);
        // That is how a grammar lets the model give up a tag that it has begun.
        if (format_.seals_calls() && format_.text_is_json && byte == '\n' && !tags_.is_empty())
          return move_past_tag(Place::kText);
        if (find_tag(byte, {"<tool_call>", "<|tool_call|>"})) begin_call(tags_.release());
        return;
      case Place::kBeforeList:
        if (format_.seals_calls() && byte == ']' && unread_.starts_with(',')) {
          call_.reset();
          return move_past_tag(Place::kAfterCall);
        }
        if (!is_blank) place_ = Place::kCall;
        if (!is_blank && byte != '[') return take(byte);
        unread_ += byte;
        return;
      case Place::kCall:
        return take_in_call(byte);
      case Place::kAfterCall:
        if (tags_.is_empty() && (is_blank || byte == ']' || byte == '}')) return;
        if (tags_.is_empty() && byte == ',' && format_.calls == CallSyntax::kList)
          return begin_call(format_.keeps_strays ? "," : "");
        return take_if_tag(byte, "</tool_call>", Place::kAfterCall);
    }
  }

  static bool is_stray(char byte) { return byte == ',' || byte == '"'; }

  bool goes_on_after_stray(char stray, char next) const {
    return format_.calls == CallSyntax::kList && stray == ',' ? next == '"' : next != '<' && next != ']';
  }

  // If members or an object follow, the call's last brace came too soon. No other part begins until that is
  // known, since a response closes the call's item then.
  void take_after_brace(char byte, bool is_blank) {
    const bool is_filler = is_blank || byte == '}';
    if (after_call_.empty() && byte == '}' && minds_spare_brace_) return judge_call(true);
    if (after_call_.empty() && is_filler) return;
    after_call_ += byte;
    if (after_call_.size() == 1) {
      if (!is_stray(byte)) judge_call(byte == '{');
    } else if (!is_filler && byte != ',') {
      may_be_arguments_ = byte == '{' && format_.calls == CallSyntax::kList && after_call_[0] == ',';
      judge_call(goes_on_after_stray(after_call_[0], byte));
    }
  }

  // If a tag of an argument comes before the next call, this one ended too soon or within a value.
  void take_after_bare_call(char byte, bool is_blank) {
    if (after_call_.empty() && is_blank) return;
    after_call_ += byte;
    const auto ends_with = [this](std::string_view tag) { return after_call_.ends_with(tag); };
    if (ends_with("<tool_call>") || ends_with("<|tool_call|>")) return judge_call(false);
    if (ends_with(format_.calls == CallSyntax::kXml ? "<parameter=" : "<arg_key>") ||
        ends_with(closing_tag_of_value(format_.calls)))
      judge_call(true);
  }

  void judge_nameless_object() {
    if (may_be_arguments_ && !call_->has_appeared()) list_.break_call(",");
  }

  // They passed a stray on as text at once, so only a chat's call could wait for what follows.
  void check_as_earlier_releases(char byte) {
    if (stray_ == 0) {
      stray_ = byte;
      stray_offset_ = offset_;
      const bool waits = format_.slips == Slips::kMarked ? is_stray(byte)
                                                         : format_.calls == CallSyntax::kList && byte == ',';
      if (!waits) judge_call(is_stray(byte));
    } else if (offset_ > stray_offset_ && byte != ',') {
      judge_call(goes_on_after_stray(stray_, byte));
    }
  }

  void judge_call(bool has_slipped) {
    follows_brace_ = follows_bare_call_ = false;
    stray_ = 0;
    if (has_slipped) list_.break_call(format_.slips >= Slips::kMarked ? "," : "");
    read_again(std::exchange(after_call_, {}));
  }

  bool find_tag(char byte, std::initializer_list<std::string_view> tags) {
    std::string passed;
    const bool found = tags_.take(byte, tags, passed);
    say(passed, offset_ - tags_.size());
    return found;
  }

  // Line breaks beside a tag belong to the tag.
  void say(std::string_view text, size_t end) {
    for (size_t offset = end - text.size(); const char byte : text) {
      ++offset;
      if (byte != '\n') {
        list_.add(kind(), std::exchange(line_breaks_, {}) + byte, offset);
        drops_line_breaks_ = false;
      } else if (!drops_line_breaks_) {
        line_breaks_ += byte;
      }
    }
  }

  void move_past_tag(Place next) {
    tags_.release();
    line_breaks_.clear();
    drops_line_breaks_ = true;
    place_ = next;
  }

  // Where either `tag` comes next or the text begins.
  void take_if_tag(char byte, std::string_view tag, Place after_tag) {
    std::string other;
    if (tags_.take(byte, {tag}, other)) return move_past_tag(after_tag);
    if (other.empty()) return;
    place_ = Place::kText;
    read_again(other + tags_.release());
  }

  void begin_call(const std::string& opening) {
    unread_ = std::exchange(line_breaks_, {}) + opening;
    opening_bytes_ = unread_.size();
    call_ = format_.calls == CallSyntax::kPairs ? read_paired_call(format_, list_)
            : format_.calls == CallSyntax::kXml ? read_xml_call(format_, list_)
                                                : read_json_call(format_, list_);
    place_ = format_.calls == CallSyntax::kList ? Place::kBeforeList : Place::kCall;
  }

  void take_in_call(char byte) {
    const CallReader::Step step = call_->take(byte);
    if (step == CallReader::Step::kMore) {
      if (!call_->has_appeared()) unread_ += byte;
      return;
    }
    judge_nameless_object();
    leave_call(step == CallReader::Step::kBroken ? std::string{byte} : "");
  }

  // What never became a call is text after all. `rest` was read after it.
  void leave_call(std::string rest) {
    minds_spare_brace_ = format_.seals_calls() && call_->has_member_after_object();
    const bool has_appeared = std::exchange(call_, nullptr)->has_appeared();
    may_be_arguments_ = false;
    place_ = has_appeared ? Place::kAfterCall : Place::kText;
    if (has_appeared) {
      follows_brace_ = format_.slips != Slips::kUnseen && !has_bare_values(format_.calls);
      follows_bare_call_ = format_.seals_calls() && has_bare_values(format_.calls) && !format_.has_grammar;
      drops_line_breaks_ = true;
    } else {
      // What was taken for a name may have the tag of a real call.
      const bool looks_again = format_.keeps_strays && has_bare_values(format_.calls);
      const std::string text =
          unread_.substr(0, looks_again ? unread_.find('<', opening_bytes_) : std::string::npos);
      rest.insert(0, unread_, text.size());
      say(text, offset_ - rest.size());
    }
    read_again(rest);
  }

  void read_again(const std::string& text) {
    offset_ -= text.size();
    take_text(text);
  }

  const AnswerFormat& format_;
  PartList& list_;
  Place place_ = Place::kText;
  size_t offset_ = 0;
  TagFinder tags_;
  std::string line_breaks_;
  bool drops_line_breaks_ = false;
  bool in_json_ = false;
  bool follows_brace_ = false;  // that ended a call
  bool minds_spare_brace_ = false;
  bool follows_bare_call_ = false;
  std::string after_call_;         // held back until the call is judged
  bool may_be_arguments_ = false;  // the list's next object, if it turns out to have no name
  char stray_ = 0;                 // the first byte after that brace, in the earlier readings
  size_t stray_offset_ = 0;
  std::unique_ptr<CallReader> call_;
  std::string unread_;        // the call's text, until it has appeared
  size_t opening_bytes_ = 0;  // of that
};

}  // namespace

std::unique_ptr<SyntaxReader> read_tags(const AnswerFormat& format, PartList& list) {
  return std::make_unique<TagReader>(format, list);
}

}  // namespace moehub
