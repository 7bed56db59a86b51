#include <algorithm>
#include <cstdlib>
#include <functional>
#include <numeric>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "api/shapes/items.h"
#include "api/shapes/wording.h"
#include "text/custom_input.h"

namespace moehub {
namespace {

using nlohmann::json;

using Kind = AnswerPart::Kind;

// A plain answer's message opens before its first token, and every token has one delta, even an empty one. So
// its token N is always event N + kPlainOpeningEvents. Any other answer's items open as they appear.
constexpr uint32_t kPlainOpeningEvents = 4;
constexpr uint32_t kOpeningEvents = 2;
// Each has all of its text and scores.
constexpr size_t kClosingEventsOfAnItem = 3;

const char* status_of(Finish finish) {
  switch (finish) {
    case Finish::kNone:
      return "in_progress";
    case Finish::kStop:
      return "completed";
    case Finish::kLength:
      return "incomplete";
    case Finish::kCancelled:
      return "cancelled";
    default:
      return "failed";
  }
}

// An answer's items, as far as it has got.
struct Output {
  std::span<const AnswerPart> parts;
  size_t tokens = 0;
  Finish finish = Finish::kNone;
};

class ResponseWording final : public Wording {
 public:
  explicit ResponseWording(const Subject& subject)
      : subject_(subject),
        prompt_only_(shows_only_prompt(subject.request.generation)),
        id_(subject.id.to_string()),
        delta_start_(fmt::format("event: response.output_text.delta\n"
                                 R"(data: {{"type":"response.output_text.delta","item_id":"msg_{}",)"
                                 R"("output_index":0,"content_index":0,"sequence_number":)",
                                 id_)),
        parts_(parts_of(subject, {})) {}

  void append_opening(std::string& out) const override {
    if (subject_.cursor.token > 0) return;
    Events events{0, &out};
    append_response("response.created", {}, events);
    append_response("response.in_progress", {}, events);
    if (!parts_) open_item(0, {}, events);
  }

  size_t take_token(Token token, const TextPiece& piece) override {
    if (!parts_) return 0;
    parts_->push(token, piece);
    if (subject_.presentation.token_ids) unsent_ids_.push_back(token);
    growths_ = parts_->take_growth();
    // Once an item is open, each token has at least one delta.
    if (growths_.empty() && !parts_->parts().empty()) growths_.push_back({parts_->parts().size() - 1});
    if (growths_.empty() && piece.finish != Finish::kNone) {
      empty_message_ = empty_message(events_before_.size() - 1, token);
      growths_.push_back({.is_new = true, .tokens = empty_message_.tokens});
    }
    size_t bytes = 0;
    for (const auto& [part, is_new, text, tokens] : growths_) {
      bytes += bytes_of(text, tokens);
      if (is_new && part > 0)
        bytes += kClosingEventsOfAnItem *
                 bytes_of(parts_->parts()[part - 1].text, parts_->parts()[part - 1].tokens);
    }
    return bytes;
  }

  void append_token(uint32_t index, Token token, const TextPiece& piece, std::string& out) override {
    if (parts_) return append_growths(index, &out);
    if (prompt_only_ || index + kPlainOpeningEvents < subject_.cursor.event) return;
    out += delta_start_;
    append_number(index + kPlainOpeningEvents, out);
    out += R"(,"token_index":)";
    append_number(index, out);
    if (subject_.presentation.token_ids) {
      out += R"(,"token_ids":[)";
      append_number(token, out);
      out += ']';
    }
    out += R"(,"logprobs":)";
    subject_.logprobs != nullptr ? subject_.logprobs->append_list(index, index + 1, out) : void(out += "[]");
    out += R"(,"delta":)";
    append_json_string(piece.text, out);
    out += "}\n\n";
  }

  void pass_token(uint32_t index) override {
    if (parts_) append_growths(index, nullptr);
  }

  void append_closing(const AnswerSoFar& made, bool /*finish_sent*/, std::string& out) const override {
    const AnswerSoFar& answer = shown(made);
    Events events{events_before(answer.tokens.size()), &out};
    const bool has_parts = parts_ && !parts_->parts().empty();
    const AnswerPart only = only_message(answer);
    const Output output{has_parts ? parts_->parts() : std::span(&only, 1), answer.tokens.size(),
                        answer.finish};
    close_item(output.parts.size() - 1, output, events);
    append_response(fmt::format("response.{}", status_of(answer.finish)), answer, events);
    out += kDoneEvent;
  }

  void append_error(const ApiError& error, const AnswerSoFar& made, std::string& out) const override {
    const AnswerSoFar& answer = shown(made);
    Events events{events_before(answer.tokens.size()), &out};
    uint32_t& number = events.next;
    // A resumable error is no part of the stream. It repeats the last number, so resuming after it skips
    // nothing.
    if (error.resumable)
      number = std::max({number, subject_.cursor.event, events_before(subject_.cursor.token)}) - 1;
    // SDKs raise at the error, so it comes last.
    if (is_failure(answer.finish)) append_response("response.failed", answer, events);
    if (!error.resumable && answer.finish != Finish::kNone && number < subject_.cursor.event) {
      out += kDoneEvent;
      return;
    }
    const json details = error.to_json();
    const json event{{"type", "error"},           {"code", error.code},        {"message", error.message},
                     {"param", details["param"]}, {"sequence_number", number}, {"error", details}};
    out += fmt::format("event: error\ndata: {}\n\n", json_text(event));
  }

  std::string whole(const AnswerSoFar& answer) const override {
    return with_logprobs(response(shown(answer)));
  }

 private:
  // Numbers events, also those that the client already has.
  struct Events {
    uint32_t next = 0;
    std::string* out = nullptr;  // null if it has them all
  };

  bool is_custom_call(const AnswerPart& part) const {
    const std::optional<AnswerFormat>& format = subject_.presentation.format;
    return part.kind == Kind::kCall && format && form_of(part, *format).is_custom;
  }

  std::string_view events_of(const AnswerPart& part) const {
    if (is_custom_call(part)) return "response.custom_tool_call_input";
    if (part.kind == Kind::kCall) return "response.function_call_arguments";
    return part.kind == Kind::kText ? "response.output_text" : "response.reasoning_text";
  }

  // An answer that ends with no part gets this, with its last token.
  AnswerPart empty_message(uint32_t index, Token token) const {
    return subject_.tokenizer.bytes_of(token).empty() ? AnswerPart{.tokens = {index}} : AnswerPart();
  }

  AnswerPart only_message(const AnswerSoFar& answer) const {
    if (parts_ && !answer.tokens.empty())
      return empty_message(answer.tokens.size() - 1, answer.tokens.back());
    AnswerPart all{.text = answer.text, .tokens = std::vector<uint32_t>(answer.tokens.size())};
    std::iota(all.tokens.begin(), all.tokens.end(), 0);
    return all;
  }

  size_t bytes_of(std::string_view text, std::span<const uint32_t> tokens) const {
    size_t bytes = TokenSizes::of_string(text);
    if (subject_.logprobs == nullptr) return bytes;
    for (const uint32_t index : tokens) {
      const std::span<const uint32_t> entry = subject_.logprobs->entry_of(index);
      for (size_t i = 1; i < entry.size(); i += 2) bytes += subject_.sizes.of_score(entry[i]);
    }
    return bytes;
  }

  uint32_t events_before(size_t token) const {
    if (!parts_) return token + kPlainOpeningEvents;
    return events_before_[std::min(token, events_before_.size() - 1)];
  }

  // The token's last delta has its index.
  void append_growths(uint32_t index, std::string* out) {
    const Output output{
        !parts_->parts().empty() ? parts_->parts() : std::span<const AnswerPart>(&empty_message_, 1),
        index + 1};
    Events events{events_before_.back(), out};
    for (const AnswerParts::Growth& growth : growths_) {
      const AnswerPart& part = output.parts[growth.part];
      if (growth.is_new && growth.part > 0) close_item(growth.part - 1, output, events);
      if (growth.is_new)
        open_item(growth.part, {.kind = part.kind, .tool = part.tool, .is_whole_call = part.is_whole_call},
                  events);
      const bool is_last = &growth == &growths_.back();
      if (growth.is_new) custom_input_ = {};
      const std::string text =
          is_custom_call(part) ? custom_input_.read(growth.text) : std::string(growth.text);
      append_event(fmt::format("{}.delta", events_of(part)), events, [&] {
        json delta = in_item(growth.part, part.kind, {{"delta", text}});
        if (part.kind == Kind::kText) delta["logprobs"] = logprobs(growth.tokens);
        if (is_last) delta["token_index"] = index;
        if (is_last && subject_.presentation.token_ids) delta["token_ids"] = unsent_ids_;
        return delta;
      });
    }
    if (!growths_.empty()) unsent_ids_.clear();
    events_before_.push_back(events.next);
  }

  // `part` has no text.
  void open_item(size_t index, const AnswerPart& part, Events& events) const {
    append_event("response.output_item.added", events, [&] {
      json opened = item(index, part, "in_progress");
      if (part.kind != Kind::kCall) opened["content"].clear();
      return json{{"output_index", index}, {"item", opened}};
    });
    if (part.kind == Kind::kCall) return;
    append_event("response.content_part.added", events,
                 [&] { return in_item(index, part.kind, {{"part", item(index, part, "")["content"][0]}}); });
  }

  void close_item(size_t index, const Output& output, Events& events) const {
    const AnswerPart& part = output.parts[index];
    append_event(fmt::format("{}.done", events_of(part)), events, [&] {
      if (is_custom_call(part)) return in_item(index, part.kind, {{"input", item(index, output)["input"]}});
      if (part.kind == Kind::kCall)
        return in_item(index, part.kind, {{"arguments", part.text}, {"name", item(index, output)["name"]}});
      json text = std::move(item(index, output)["content"][0]);
      text.erase("annotations");
      return in_item(index, part.kind, std::move(text));
    });
    if (part.kind != Kind::kCall) {
      append_event("response.content_part.done", events,
                   [&] { return in_item(index, part.kind, {{"part", item(index, output)["content"][0]}}); });
    }
    append_event("response.output_item.done", events, [&] {
      json done = item(index, output);
      if (output.tokens == 0) done["content"].clear();
      return json{{"output_index", index}, {"item", std::move(done)}};
    });
  }

  const AnswerSoFar& shown(const AnswerSoFar& made) const {
    static const AnswerSoFar kNothing{.finish = Finish::kLength};
    // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): no caller passes a temporary
    return prompt_only_ && !made.tokens.empty() ? kNothing : made;
  }

  // As JSON values they would take ten times as long, so this stands in for them until the JSON is text. No
  // request or answer can have its own stream's id.
  json logprobs(std::span<const uint32_t> tokens) const {
    if (subject_.logprobs == nullptr || tokens.empty()) return json::array();
    return fmt::format("{} {}", id_, fmt::join(tokens, " "));
  }

  std::string with_logprobs(const json& object) const {
    std::string text = json_text(object);
    if (subject_.logprobs == nullptr) return text;
    const std::string mark = fmt::format(R"("logprobs":"{} )", id_);
    std::string filled;
    size_t copied = 0;
    for (size_t at = text.find(mark); at != std::string::npos; at = text.find(mark, copied)) {
      char* rest = text.data() + at + mark.size();
      std::vector<uint32_t> tokens{static_cast<uint32_t>(std::strtoul(rest, &rest, 10))};
      while (*rest == ' ') tokens.push_back(std::strtoul(rest + 1, &rest, 10));
      filled.append(text, copied, at - copied).append(R"("logprobs":)");
      subject_.logprobs->append_list(tokens, filled);
      copied = rest + 1 - text.data();
    }
    return filled.append(text, copied);
  }

  void append_event(std::string_view type, Events& events, const std::function<json()>& fields) const {
    const uint32_t number = events.next++;
    if (events.out == nullptr || number < subject_.cursor.event) return;
    json event = fields();
    event.update({{"type", type}, {"sequence_number", number}});
    *events.out += fmt::format("event: {}\ndata: {}\n\n", type, with_logprobs(event));
  }

  void append_response(std::string_view type, const AnswerSoFar& answer, Events& events) const {
    append_event(type, events, [&] { return json{{"response", response(answer)}}; });
  }

  std::string item_name(size_t index) const { return index == 0 ? id_ : fmt::format("{}-{}", id_, index); }

  json in_item(size_t index, Kind kind, json event) const {
    event.update(
        {{"item_id", fmt::format("{}_{}", item_prefix(kind), item_name(index))}, {"output_index", index}});
    if (kind != Kind::kCall) event["content_index"] = 0;
    return event;
  }

  json item(size_t index, const AnswerPart& part, std::string_view status) const {
    return item_of(turn_of(part, call_id(subject_.id, index), subject_.presentation.format), item_name(index),
                   status);
  }

  json item(size_t index, const Output& output) const {
    const AnswerPart& part = output.parts[index];
    const bool is_last = index + 1 == output.parts.size();
    const bool is_whole =
        part.kind == Kind::kCall ? part.is_whole_call : !is_last || output.finish == Finish::kStop;
    const bool may_grow = is_last && output.finish == Finish::kNone;
    json made = item(index, part, may_grow ? "in_progress" : is_whole ? "completed" : "incomplete");
    if (part.kind == Kind::kText) made["content"][0]["logprobs"] = logprobs(part.tokens);
    return made;
  }

  json items(const AnswerSoFar& answer, const AnswerParts* parts) const {
    const AnswerPart only = only_message(answer);
    Output output{{}, answer.tokens.size(), answer.finish};
    if (parts != nullptr) output.parts = parts->parts();
    if (output.parts.empty() && !answer.tokens.empty() && (parts == nullptr || is_complete(answer.finish)))
      output.parts = {&only, 1};
    json all = json::array();
    while (all.size() < output.parts.size()) all.push_back(item(all.size(), output));
    return all;
  }

  json usage(size_t output, const AnswerParts* parts) const {
    const size_t input = subject_.request.generation.prompt.size();
    return {
        {"input_tokens", input},
        {"input_tokens_details",
         {{"cached_tokens", subject_.request.cached_tokens.value_or(0)}, {"cache_write_tokens", 0}}},
        {"output_tokens", output},
        {"output_tokens_details", {{"reasoning_tokens", parts != nullptr ? parts->reasoning_tokens() : 0}}},
        {"total_tokens", input + output}};
  }

  json response(const AnswerSoFar& answer) const {
    const auto parts = parts_of(subject_, answer);
    const Request& request = subject_.request;
    json object{{"id", "resp_" + id_},
                {"object", "response"},
                {"created_at", subject_.presentation.created},
                {"model", subject_.model_name},
                {"status", status_of(answer.finish)},
                {"background", request.background},
                {"store", request.retention == kNever},
                {"truncation", "disabled"},
                {"max_output_tokens", prompt_only_ ? 0 : request.generation.max_tokens},
                {"output", items(answer, parts.get())},
                {"error", nullptr},
                {"incomplete_details", nullptr},
                {"usage", nullptr},
                {"parallel_tool_calls", false},
                {"tool_choice", "none"},
                {"tools", json::array()},
                {"text", {{"format", {{"type", "text"}}}}}};
    if (request.precedence.flex) object["service_tier"] = "flex";
    if (const json echoed = json::parse(subject_.presentation.echoed, nullptr, false); echoed.is_object()) {
      object.update(echoed);
    }
    if (answer.finish != Finish::kNone) object["usage"] = usage(answer.tokens.size(), parts.get());
    if (answer.finish == Finish::kLength) object["incomplete_details"] = {{"reason", "max_output_tokens"}};
    // OpenAI cancels only in the background, so clients that wait for a response heed only its error.
    if (is_failure(answer.finish) || (answer.finish == Finish::kCancelled && !request.background)) {
      // OpenAI's closed list of codes has none of ours, and strict SDKs enforce it.
      const ApiError error = error_of(answer.finish, subject_.id);
      object["error"] = {{"code", "server_error"}, {"reason", error.code}, {"message", error.message}};
    }
    return object;
  }

  const Subject& subject_;
  const bool prompt_only_;
  const std::string id_;
  const std::string delta_start_;
  // The rest are not for a plain answer.
  const std::unique_ptr<AnswerParts> parts_;
  std::vector<uint32_t> events_before_{kOpeningEvents};  // each token so far, and the next
  std::vector<Token> unsent_ids_;
  std::vector<AnswerParts::Growth> growths_;  // by the last token
  AnswerPart empty_message_;
  CustomInput custom_input_;  // of the last part
};

}  // namespace

std::unique_ptr<Wording> word_as_response(const Subject& subject) {
  return std::make_unique<ResponseWording>(subject);
}

}  // namespace moehub
