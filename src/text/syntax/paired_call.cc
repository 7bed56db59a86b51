#include <algorithm>
#include <utility>

#include <boost/algorithm/string/trim.hpp>

#include "text/syntax/bare_arguments.h"
#include "text/syntax/call_reader.h"

namespace moehub {
namespace {

constexpr std::string_view kEndOfCall = "</tool_call>";
constexpr std::string_view kEndOfKey = "</arg_key>";
constexpr std::string_view kStartOfValue = "<arg_value>";
constexpr std::string_view kEndOfValue = "</arg_value>";

// Before Slips::kSealed: the tag that closed it was a later argument's. A value that quotes a whole pair
// closes that itself.
bool has_run_on(std::string_view value) {
  const size_t start = value.rfind(kStartOfValue);
  if (start == value.npos || value.find(kEndOfValue, start) != value.npos) return false;
  const std::string_view before = value.substr(0, start);
  return before.substr(0, before.find_last_not_of(kBlanks) + 1).ends_with(kEndOfKey);
}

class PairedCallReader final : public CallReader {
 public:
  PairedCallReader(const AnswerFormat& format, PartList& list) : format_(format), arguments_(format, list) {}

  Step take(char byte) override {
    switch (place_) {
      case Place::kName:
        if (tags_.take(byte, {"<arg_key>", kEndOfCall}, text_)) return end_name();
        return text_.size() <= kMaxToolNameBytes + kBlanks.size() ? Step::kMore : Step::kBroken;
      case Place::kKey:
        if (tags_.take(byte, {kStartOfValue, kEndOfCall}, text_)) return end_key();
        return Step::kMore;
      default:
        if (format_.seals_calls()) return take_in_value(byte);
        const bool ends = ends_value(byte);
        arguments_.add_text(std::exchange(text_, {}));
        return ends ? end_value() : Step::kMore;
    }
  }

  // The start of a tag is no argument.
  void end() override {
    if (place_ == Place::kValue) arguments_.cut_in_value();
  }

  bool has_appeared() const override { return place_ != Place::kName; }

 private:
  enum class Place : uint8_t { kName, kKey, kValue };

  Step take_in_value(char byte) {
    const BareArguments::Next next = arguments_.take(byte, /*line_break=*/"");
    if (next == BareArguments::Next::kKey) place_ = Place::kKey;
    if (next != BareArguments::Next::kEndOfCall) return Step::kMore;
    arguments_.end_call();
    return Step::kEnded;
  }

  bool has_tag_of_argument(std::string_view text) const {
    return format_.seals_calls() && (text.find("<arg_") != text.npos || text.find("</arg_") != text.npos);
  }

  // Before Slips::kSealed.
  bool ends_value(char byte) {
    if (!format_.keeps_strays) {
      return tags_.take(byte,
                        {"</arg_value><arg_key>", "</arg_value>\n<arg_key>", "</arg_value></tool_call>",
                         "</arg_value>\n</tool_call>"},
                        text_);
    }
    if (tags_.size() == kEndOfValue.size() && kBlanks.find(byte) != kBlanks.npos) {
      blanks_ += byte;
      return false;
    }
    const size_t had = text_.size();
    const bool ends = tags_.take(byte, {"</arg_value><arg_key>", "</arg_value></tool_call>"}, text_);
    if (ends) blanks_.clear();
    if (!blanks_.empty() && text_.size() > had)
      text_.insert(had + kEndOfValue.size(), std::exchange(blanks_, {}));
    return ends;
  }

  Step end_name() {
    const std::string tool = boost::trim_copy(std::exchange(text_, {}));
    if (tool.empty() || tool.find_first_of(kBlanks) != std::string::npos) return Step::kBroken;
    if (format_.keeps_strays && tool.find("<tool_call>") != std::string::npos) return Step::kBroken;
    if (has_tag_of_argument(tool)) return Step::kBroken;
    arguments_.begin_call(tool);
    return after_tag();
  }

  Step end_key() {
    if (tags_.release() == kEndOfCall) {
      if (format_.keeps_strays) arguments_.cut_with("<arg_key>" + text_);
      return Step::kEnded;
    }
    const std::string key = text_.substr(0, text_.find(kEndOfKey));
    const size_t rest = text_.find_first_not_of(kBlanks, key.size() + kEndOfKey.size());
    if (rest != text_.npos) arguments_.add_stray(text_.substr(key.size()));
    if (key.size() == text_.size()) arguments_.add_stray(kStartOfValue);
    if (has_tag_of_argument(key)) arguments_.add_doubt(kEndOfKey);
    text_.clear();
    arguments_.begin_value(key);
    place_ = Place::kValue;
    return Step::kMore;
  }

  Step end_value() {
    if (has_run_on(arguments_.value())) arguments_.add_stray(kStartOfValue);
    arguments_.end_value();
    return after_tag();
  }

  Step after_tag() {
    place_ = Place::kKey;
    if (!tags_.release().ends_with(kEndOfCall)) return Step::kMore;
    arguments_.end_call();
    return Step::kEnded;
  }

  const AnswerFormat& format_;
  BareArguments arguments_;
  Place place_ = Place::kName;
  TagFinder tags_;
  std::string text_;    // since the last tag, unless it has been passed on
  std::string blanks_;  // after the closing tag that `tags_` holds
};

}  // namespace

std::unique_ptr<CallReader> read_paired_call(const AnswerFormat& format, PartList& list) {
  return std::make_unique<PairedCallReader>(format, list);
}

}  // namespace moehub
