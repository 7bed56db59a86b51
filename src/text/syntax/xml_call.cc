#include <algorithm>
#include <utility>

#include <boost/algorithm/string/trim.hpp>

#include "text/syntax/bare_arguments.h"
#include "text/syntax/call_reader.h"

namespace moehub {
namespace {

constexpr std::string_view kStartOfFunction = "<function=";
constexpr std::string_view kStartOfParameter = "<parameter=";
constexpr std::string_view kEndOfParameter = "</parameter>";
// Models sometimes leave out the first of these, which loses nothing.
constexpr std::string_view kEndOfFunction = "</function>";
constexpr std::string_view kEndOfCall = "</tool_call>";
constexpr size_t kMostBlanks = 16;

enum class Match : uint8_t { kNo, kSoFar, kWhole };

// This and the next are for the readings before Slips::kSealed. A closing tag counts only before another tag,
// and a line break before it is its own.
Match match_end_of_value(std::string_view text) {
  if (text.starts_with('\n')) text.remove_prefix(1);
  if (kEndOfParameter.starts_with(text)) return Match::kSoFar;
  if (!text.starts_with(kEndOfParameter)) return Match::kNo;
  text.remove_prefix(kEndOfParameter.size());
  const size_t blanks = std::min(text.find_first_not_of(kBlanks), text.size());
  for (const std::string_view tag : {kStartOfParameter, kEndOfFunction, kEndOfCall}) {
    if (blanks <= kMostBlanks && tag.starts_with(text.substr(blanks)))
      return text.size() - blanks == tag.size() ? Match::kWhole : Match::kSoFar;
  }
  return Match::kNo;
}

// The tag that closed it was a later parameter's. A value that quotes a whole parameter closes that itself.
bool has_run_on(std::string_view value) {
  const size_t start = value.rfind("\n" + std::string(kStartOfParameter));
  return start != value.npos && value.find(kEndOfParameter, start) == value.npos;
}

class XmlCallReader final : public CallReader {
 public:
  XmlCallReader(const AnswerFormat& format, PartList& list)
      : is_sealed_(format.seals_calls()), arguments_(format, list) {}

  Step take(char byte) override {
    switch (place_) {
      case Place::kOpening:
        return take_in_opening(byte);
      case Place::kName:
        return take_in_name(byte);
      case Place::kBeforeFirst:
        if (!tags_.take(byte, {kStartOfParameter, kEndOfFunction, kEndOfCall}, text_)) return Step::kMore;
        arguments_.add_stray(boost::trim_copy(std::exchange(text_, {})));
        return after_first_tag(tags_.release());
      case Place::kKey:
        return take_in_key(byte);
      case Place::kBeforeValue:
        return take_before_value(byte);
      default:
        return take_in_value(byte);
    }
  }

  void interrupt() override { is_interrupted_ = true; }

  // The start of a tag is no argument.
  void end() override {
    const bool is_in_value = place_ == Place::kValue;
    const bool has_closed = is_in_value ? arguments_.follows_end_of_function()
                                        : place_ == Place::kBeforeFirst && has_closed_function_;
    if (is_in_value)
      has_closed && !is_interrupted_ ? arguments_.end_closed_value(line_break_) : arguments_.cut_in_value();
    if (!has_closed || is_interrupted_) return;
    arguments_.add_stray(boost::trim_copy(text_));
    arguments_.end_call();
  }

  bool has_appeared() const override { return place_ > Place::kName; }

 private:
  enum class Place : uint8_t { kOpening, kName, kBeforeFirst, kKey, kBeforeValue, kValue };

  Step take_in_opening(char byte) {
    if (text_.empty() && kBlanks.find(byte) != kBlanks.npos) return Step::kMore;
    text_ += byte;
    if (!kStartOfFunction.starts_with(text_)) return Step::kBroken;
    if (text_.size() < kStartOfFunction.size()) return Step::kMore;
    text_.clear();
    place_ = Place::kName;
    return Step::kMore;
  }

  Step take_in_name(char byte) {
    if (byte != '>') {
      text_ += byte;
      const bool fits =
          byte != '<' && kBlanks.find(byte) == kBlanks.npos && text_.size() <= kMaxToolNameBytes;
      return fits ? Step::kMore : Step::kBroken;
    }
    if (text_.empty()) return Step::kBroken;
    arguments_.begin_call(std::exchange(text_, {}));
    place_ = Place::kBeforeFirst;
    return Step::kMore;
  }

  Step take_in_key(char byte) {
    if (byte != '>') {
      text_ += byte;
      return Step::kMore;
    }
    // Its own bracket was left out, so this one is a later tag's.
    if (is_sealed_ && text_.find_first_of("<\n") != text_.npos) arguments_.add_doubt(">");
    if (!is_sealed_ && !arguments_.is_strict() && text_.find('<') != text_.npos) arguments_.add_stray(">");
    arguments_.begin_value(std::exchange(text_, {}));
    place_ = Place::kBeforeValue;
    line_break_ = "\n";
    return Step::kMore;
  }

  Step take_before_value(char byte) {
    if (is_sealed_ && byte == '\r' && line_break_ == "\n") {
      line_break_ = "\r\n";
      return Step::kMore;
    }
    place_ = Place::kValue;
    if (byte == '\n') return Step::kMore;
    if (std::exchange(line_break_, "\n") != "\n") take_in_value('\r');
    return take_in_value(byte);
  }

  Step take_in_value(char byte) {
    if (!is_sealed_) return take_as_earlier_releases(byte);
    using Next = BareArguments::Next;
    const Next next = arguments_.take(byte, line_break_);
    if (next == Next::kKey) return after_tag(kStartOfParameter);
    return next == Next::kEndOfCall ? after_tag(kEndOfCall) : Step::kMore;
  }

  // `text_` holds back what may yet be the value's end.
  Step take_as_earlier_releases(char byte) {
    text_ += byte;
    size_t passed = 0;
    while (match_end_of_value(std::string_view(text_).substr(passed)) == Match::kNo) ++passed;
    arguments_.add_text(text_.substr(0, passed));
    if (match_end_of_value(text_.erase(0, passed)) != Match::kWhole) return Step::kMore;
    if (!arguments_.is_strict() && has_run_on(arguments_.value())) arguments_.add_stray(kStartOfParameter);
    arguments_.end_value();
    return after_tag(std::exchange(text_, {}));
  }

  // Parameters may still follow an end that came too soon.
  Step after_first_tag(std::string_view tag) {
    has_closed_function_ = is_sealed_ && tag == kEndOfFunction;
    return has_closed_function_ ? Step::kMore : after_tag(tag);
  }

  Step after_tag(std::string_view ending_in_tag) {
    place_ = Place::kKey;
    if (ending_in_tag.ends_with(kStartOfParameter)) return Step::kMore;
    arguments_.end_call();
    return Step::kEnded;
  }

  const bool is_sealed_;
  BareArguments arguments_;
  Place place_ = Place::kOpening;
  TagFinder tags_;
  std::string text_;             // since the last tag, unless it has been passed on
  std::string_view line_break_;  // as after the open value's key
  bool has_closed_function_ = false;
  bool is_interrupted_ = false;
};

}  // namespace

std::unique_ptr<CallReader> read_xml_call(const AnswerFormat& format, PartList& list) {
  return std::make_unique<XmlCallReader>(format, list);
}

}  // namespace moehub
