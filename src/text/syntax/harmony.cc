// Each message is <|start|>HEADER<|message|>BODY<|end|>, and only control tokens are markers.

#include <algorithm>
#include <utility>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "text/syntax/syntax_reader.h"

namespace moehub {
namespace {

using Kind = AnswerPart::Kind;

class HarmonyReader final : public SyntaxReader {
 public:
  HarmonyReader(const AnswerFormat& format, PartList& list)
      : list_(list),
        hides_cut_type_(format.keeps_strays),
        in_body_(format.start != AnswerFormat::Start::kFresh) {}

  void take_text(std::string_view text) override {
    offset_ += text.size();
    if (!in_body_) {
      stretch_ += text;
    } else if (kind_ == Kind::kCall) {
      list_.add_arguments(text);
    } else {
      list_.add(kind_, text, offset_);
    }
  }

  void take_control(std::string_view name) override {
    using enum Framing::Role;
    const Framing::Role role = role_in_harmony(name);
    const bool ends_message = role == kAfterBody;
    if (in_body_ && (role == kBeforeBody || role == kBeforeType)) {
      offset_ += name.size();
      return;
    }
    if (in_body_) {
      if (kind_ == Kind::kCall && ends_message) list_.complete_call();
      in_body_ = false;
      kind_ = Kind::kText;
    } else if (ends_message) {
      end();
    } else {
      read_stretch();
      if (role == kBeforeBody) begin_body();
    }
    follows_marker_ = !ends_message;
    follows_channel_ = name == "<|channel|>";
    offset_ += name.size();
  }

  // A header that has no body is what the model had to say, but for a role or a channel's name.
  void end() override {
    if (in_body_) return;
    std::string_view rest = stretch_;
    if (follows_marker_) rest.remove_prefix(std::min(rest.find_first_of(kBlanks), rest.size()));
    rest.remove_prefix(std::min(rest.find_first_not_of(kBlanks), rest.size()));
    const bool is_of_a_call =
        rest.starts_with(kBeforeRecipient) || kBeforeRecipient.starts_with(rest) ||
        (hides_cut_type_ && !recipient_.empty() && std::string_view("json").starts_with(rest));
    if (!is_of_a_call) list_.add(Kind::kText, rest, offset_);
    stretch_.clear();
    recipient_.clear();
    kind_ = Kind::kText;
  }

  bool is_in_reasoning() const override { return kind_ == Kind::kReasoning; }

 private:
  // The recipient can stand before or after the channel.
  void read_stretch() {
    std::vector<std::string> words;
    boost::split(words, std::exchange(stretch_, {}), boost::is_any_of(kBlanks));
    for (const std::string& word : words) {
      if (word.starts_with(kBeforeRecipient) && word != "to=assistant")
        recipient_ = word.substr(kBeforeRecipient.size());
      if (word == "analysis" && follows_channel_) kind_ = Kind::kReasoning;
    }
  }

  void begin_body() {
    constexpr std::string_view kOurs = "functions.";
    in_body_ = true;
    if (recipient_.starts_with(kOurs)) recipient_.erase(0, kOurs.size());
    if (recipient_.empty()) return;
    kind_ = Kind::kCall;
    list_.begin_call(std::exchange(recipient_, {}));
  }

  PartList& list_;
  const bool hides_cut_type_;
  bool in_body_;
  size_t offset_ = 0;
  Kind kind_ = Kind::kText;
  std::string recipient_;
  std::string stretch_;  // of a header, since its last marker
  bool follows_marker_ = false;
  bool follows_channel_ = false;
};

}  // namespace

Framing::Role role_in_harmony(std::string_view marker) {
  using enum Framing::Role;
  if (marker == "<|end|>" || marker == "<|call|>" || marker == "<|return|>") return kAfterBody;
  return marker == "<|message|>" ? kBeforeBody : marker == "<|constrain|>" ? kBeforeType : kBeforeName;
}

std::unique_ptr<SyntaxReader> read_harmony(const AnswerFormat& format, PartList& list) {
  return std::make_unique<HarmonyReader>(format, list);
}

}  // namespace moehub
