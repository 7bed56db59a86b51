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
      : list_(list), in_body_(format.start != AnswerFormat::Start::kFresh) {}

  void take_text(std::string_view text) override {
    if (!in_body_) {
      stretch_ += text;
    } else if (kind_ == Kind::kCall) {
      list_.add_arguments(text);
    } else {
      list_.add(kind_, text);
    }
  }

  void take_control(std::string_view name) override {
    const bool ends_message = name == "<|end|>" || name == "<|call|>" || name == "<|return|>";
    if (in_body_) {
      if (name == "<|message|>" || name == "<|constrain|>") return;
      if (kind_ == Kind::kCall && ends_message) list_.complete_call();
      in_body_ = false;
      kind_ = Kind::kText;
    } else if (ends_message) {
      end();
    } else {
      read_stretch();
      if (name == "<|message|>") begin_body();
    }
    follows_marker_ = !ends_message;
    follows_channel_ = name == "<|channel|>";
  }

  // A header that has no body is what the model had to say, but for a role or a channel's name.
  void end() override {
    if (in_body_) return;
    std::string_view rest = stretch_;
    if (follows_marker_) rest.remove_prefix(std::min(rest.find_first_of(kBlanks), rest.size()));
    rest.remove_prefix(std::min(rest.find_first_not_of(kBlanks), rest.size()));
    if (!rest.starts_with("to=") && !std::string_view("to=").starts_with(rest)) list_.add(Kind::kText, rest);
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
      if (word.starts_with("to=") && word != "to=assistant") recipient_ = word.substr(3);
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
  bool in_body_;
  Kind kind_ = Kind::kText;
  std::string recipient_;
  std::string stretch_;  // of a header, since its last marker
  bool follows_marker_ = false;
  bool follows_channel_ = false;
};

}  // namespace

std::unique_ptr<SyntaxReader> read_harmony(const AnswerFormat& format, PartList& list) {
  return std::make_unique<HarmonyReader>(format, list);
}

}  // namespace moehub
