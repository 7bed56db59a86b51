#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "api/shapes/wording.h"

namespace moehub {
namespace {

using nlohmann::json;

// Every token has one delta, even an empty one, so token N is always event N + kOpeningEvents.
constexpr uint32_t kOpeningEvents = 4;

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

json text_part(const std::string& text) {
  return {
      {"type", "output_text"}, {"text", text}, {"annotations", json::array()}, {"logprobs", json::array()}};
}

json usage(size_t input, size_t output) {
  return {{"input_tokens", input},
          {"input_tokens_details", {{"cached_tokens", 0}, {"cache_write_tokens", 0}}},
          {"output_tokens", output},
          {"output_tokens_details", {{"reasoning_tokens", 0}}},
          {"total_tokens", input + output}};
}

class ResponseWording final : public Wording {
 public:
  explicit ResponseWording(const Subject& subject)
      : subject_(subject),
        prompt_only_(shows_only_prompt(subject.request.generation)),
        item_id_("msg_" + subject.id.to_string()),
        delta_start_(fmt::format("event: response.output_text.delta\n"
                                 R"(data: {{"type":"response.output_text.delta","item_id":"{}",)"
                                 R"("output_index":0,"content_index":0,"sequence_number":)",
                                 item_id_)) {}

  void append_opening(std::string& out) const override {
    if (subject_.cursor.token > 0) return;
    append_event(0, "response.created", {{"response", response({})}}, out);
    append_event(1, "response.in_progress", {{"response", response({})}}, out);
    append_event(2, "response.output_item.added", {{"output_index", 0}, {"item", message({})}}, out);
    append_event(3, "response.content_part.added", in_part({{"part", text_part("")}}), out);
  }

  void append_token(uint32_t index, Token token, const TextPiece& piece, std::string& out) const override {
    if (prompt_only_ || index + kOpeningEvents < subject_.cursor.event) return;
    out += delta_start_;
    append_number(index + kOpeningEvents, out);
    out += R"(,"token_index":)";
    append_number(index, out);
    if (subject_.presentation.token_ids) {
      out += R"(,"token_ids":[)";
      append_number(token, out);
      out += ']';
    }
    out += R"(,"logprobs":)";
    append_logprobs(index, index + 1, out);
    out += R"(,"delta":)";
    append_json_string(piece.text, out);
    out += "}\n\n";
  }

  void append_closing(const AnswerSoFar& made, bool /*finish_sent*/, std::string& out) const override {
    const AnswerSoFar& answer = shown(made);
    const uint32_t next = answer.tokens.size() + kOpeningEvents;
    append_event(next, "response.output_text.done",
                 in_part({{"text", answer.text}, {"logprobs", json::array()}}), out, answer);
    append_event(next + 1, "response.content_part.done", in_part({{"part", text_part(answer.text)}}), out,
                 answer);
    append_event(next + 2, "response.output_item.done", {{"output_index", 0}, {"item", message(answer)}}, out,
                 answer);
    append_event(next + 3, fmt::format("response.{}", status_of(answer.finish)),
                 {{"response", response(answer)}}, out, answer);
    out += kDoneEvent;
  }

  void append_error(const ApiError& error, const AnswerSoFar& made, std::string& out) const override {
    const AnswerSoFar& answer = shown(made);
    uint32_t number = answer.tokens.size() + kOpeningEvents;
    // A resumable error is no part of the stream. It repeats the last number, so resuming after it skips
    // nothing.
    if (error.resumable)
      number = std::max({number, subject_.cursor.event, subject_.cursor.token + kOpeningEvents}) - 1;
    // SDKs raise at the error, so it comes last.
    if (is_failure(answer.finish))
      append_event(number++, "response.failed", {{"response", response(answer)}}, out, answer);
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
    return with_logprobs(response(shown(answer)), shown(answer));
  }

 private:
  const AnswerSoFar& shown(const AnswerSoFar& made) const {
    static const AnswerSoFar kNothing{.finish = Finish::kLength};
    return prompt_only_ && !made.tokens.empty() ? kNothing : made;
  }

  void append_logprobs(uint32_t first, uint32_t end, std::string& out) const {
    if (subject_.logprobs != nullptr) return subject_.logprobs->append_list(first, end, out);
    out += "[]";
  }

  // They go straight into the text, since as JSON values they would take ten times as long. The last empty
  // list is the answer's: `metadata` sorts before `output`.
  std::string with_logprobs(const json& object, const AnswerSoFar& answer) const {
    std::string text = json_text(object);
    if (subject_.logprobs == nullptr || answer.tokens.empty()) return text;
    constexpr std::string_view kEmpty = R"("logprobs":[])";
    std::string list = R"("logprobs":)";
    append_logprobs(0, answer.tokens.size(), list);
    return text.replace(text.rfind(kEmpty), kEmpty.size(), list);
  }

  void append_event(uint32_t number, std::string_view type, json event, std::string& out,
                    const AnswerSoFar& answer = {}) const {
    if (number < subject_.cursor.event) return;
    event.update({{"type", type}, {"sequence_number", number}});
    out += fmt::format("event: {}\ndata: {}\n\n", type, with_logprobs(event, answer));
  }

  json in_part(json event) const {
    event.update({{"item_id", item_id_}, {"output_index", 0}, {"content_index", 0}});
    return event;
  }

  json message(const AnswerSoFar& answer) const {
    const bool cut_short = answer.finish != Finish::kNone && answer.finish != Finish::kStop;
    return {{"id", item_id_},
            {"type", "message"},
            {"role", "assistant"},
            {"status", cut_short ? "incomplete" : status_of(answer.finish)},
            {"content", answer.tokens.empty() ? json::array() : json::array({text_part(answer.text)})}};
  }

  json response(const AnswerSoFar& answer) const {
    const Request& request = subject_.request;
    json object{{"id", "resp_" + subject_.id.to_string()},
                {"object", "response"},
                {"created_at", subject_.presentation.created},
                {"model", subject_.model_name},
                {"status", status_of(answer.finish)},
                {"background", request.background},
                {"store", request.retention == kNever},
                {"truncation", "disabled"},
                {"max_output_tokens", prompt_only_ ? 0 : request.generation.max_tokens},
                {"output", answer.tokens.empty() ? json::array() : json::array({message(answer)})},
                {"error", nullptr},
                {"incomplete_details", nullptr},
                {"usage", nullptr},
                {"parallel_tool_calls", false},
                {"tool_choice", "none"},
                {"tools", json::array()},
                {"text", {{"format", {{"type", "text"}}}}}};
    if (const json echoed = json::parse(subject_.presentation.echoed, nullptr, false); echoed.is_object()) {
      object.update(echoed);
    }
    if (answer.finish != Finish::kNone)
      object["usage"] = usage(request.generation.prompt.size(), answer.tokens.size());
    if (answer.finish == Finish::kLength) object["incomplete_details"] = {{"reason", "max_output_tokens"}};
    if (is_failure(answer.finish)) {
      // OpenAI's closed list of codes has none of ours, and strict SDKs enforce it.
      const ApiError error = error_of(answer.finish, subject_.id);
      object["error"] = {{"code", "server_error"}, {"reason", error.code}, {"message", error.message}};
    }
    return object;
  }

  const Subject subject_;
  const bool prompt_only_;
  const std::string item_id_;
  const std::string delta_start_;
};

}  // namespace

std::unique_ptr<Wording> word_as_response(const Subject& subject) {
  return std::make_unique<ResponseWording>(subject);
}

}  // namespace moehub
