#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "api/shapes/items.h"
#include "api/shapes/wording.h"

namespace moehub {
namespace {

using Kind = AnswerPart::Kind;

void append_field(std::string_view name, std::string_view text, std::string& out) {
  fmt::format_to(std::back_inserter(out), R"({}"{}":)", out.ends_with('{') ? "" : ",", name);
  append_json_string(text, out);
}

class CompletionWording final : public Wording {
 public:
  explicit CompletionWording(const Subject& subject)
      : subject_(subject),
        chat_(subject.presentation.shape == Shape::kChat),
        chunk_start_("data: " + object_start(chat_ ? "chat.completion.chunk" : "text_completion")),
        parts_(chat_ ? parts_of(subject, {}) : nullptr) {
    if (const auto& extras = subject.request.generation.extras; extras && extras->echo) {
      echoes_ = true;
      prompt_only_ = extras->prompt_only;
    }
  }

  size_t take_token(Token token, const TextPiece& piece) override {
    if (parts_) parts_->push(token, piece);
    return 0;
  }

  void pass_token(uint32_t /*index*/) override {
    if (!parts_) return;
    for (const auto& [part, is_new, text, tokens] : parts_->take_growth())
      calls_ += is_new && parts_->parts()[part].kind == Kind::kCall;
  }

  void append_token(uint32_t index, Token token, const TextPiece& piece, std::string& out) override {
    out += chunk_start_;
    if (!prompt_only_) {
      out += R"("token_index":)";
      append_number(index, out);
      out += ',';
    }
    out += R"("choices":[{"index":0,)";
    if (chat_) out += index == 0 ? R"("delta":{"role":"assistant")" : R"("delta":{)";
    if (parts_) {
      append_growth(*parts_, &calls_, out);
    } else {
      out += !chat_ ? R"("text":)" : index == 0 ? R"(,"content":)" : R"("content":)";
      append_text(index, piece.text, out);
    }
    if (chat_) out += '}';
    if (subject_.presentation.token_ids) {
      out += R"(,"token_ids":[)";
      if (!prompt_only_) append_number(token, out);
      out += ']';
    }
    append_choice_end(index, index + 1, piece.finish, parts_.get(), out);
    if (subject_.presentation.running_usage) {
      append_usage(index + 1, parts_.get(), out);
    } else {
      append_usage_to_come(out);
    }
    out += "}\n\n";
  }

  void append_closing(const AnswerSoFar& answer, bool finish_sent, std::string& out) const override {
    if (!finish_sent) {
      out.append(chunk_start_)
          .append(R"("choices":[{"index":0,)")
          .append(chat_ ? R"("delta":{})" : R"("text":"")");
      if (subject_.presentation.token_ids) out += R"(,"token_ids":[])";
      append_choice_end(0, 0, answer.finish, parts_.get(), out);
      append_usage_to_come(out);
      out += "}\n\n";
    }
    if (subject_.presentation.final_usage) {
      out.append(chunk_start_).append(R"("choices":[])");
      append_usage(answer.tokens.size(), parts_.get(), out);
      out += "}\n\n";
    }
    out += kDoneEvent;
  }

  void append_error(const ApiError& error, const AnswerSoFar& /*answer*/, std::string& out) const override {
    out += fmt::format("data: {}\n\n", json_text({{"error", error.to_json()}}));
  }

  std::string whole(const AnswerSoFar& answer) const override {
    const auto parts = chat_ ? parts_of(subject_, answer) : nullptr;
    std::string out = object_start(chat_ ? "chat.completion" : "text_completion");
    out += R"("choices":[{"index":0,)";
    if (chat_) out += R"("message":{"role":"assistant","refusal":null)";
    if (parts) {
      append_growth(*parts, nullptr, out);
    } else {
      out += chat_ ? R"(,"content":)" : R"("text":)";
      append_text(0, answer.text, out);
    }
    if (chat_) out += '}';
    std::string prompt_ids;
    if (subject_.presentation.token_ids) {
      out += fmt::format(R"(,"token_ids":[{}])",
                         fmt::join(answer.tokens.first(shown(answer.tokens.size())), ","));
      prompt_ids =
          fmt::format(R"(,"prompt_token_ids":[{}])", fmt::join(subject_.request.generation.prompt, ","));
    }
    // vLLM puts the prompt's ids in the choice of a completion, and at the top of a chat.
    if (!chat_) out += prompt_ids;
    append_choice_end(0, answer.tokens.size(), answer.finish, parts.get(), out);
    if (chat_) out += prompt_ids;
    append_usage(answer.tokens.size(), parts.get(), out);
    return out + '}';
  }

 private:
  std::string object_start(std::string_view object) const {
    return fmt::format(R"({{"id":"{}-{}","object":"{}","created":{},"model":{},{})",
                       chat_ ? "chatcmpl" : "cmpl", subject_.id.to_string(), object,
                       subject_.presentation.created, json_text(subject_.model_name),
                       subject_.request.precedence.flex ? R"("service_tier":"flex",)" : "");
  }

  size_t shown(size_t tokens) const { return prompt_only_ ? 0 : tokens; }

  // An echoed prompt comes with the first token. Its text can be many megabytes, so it is not kept.
  void append_text(uint32_t first, const std::string& text, std::string& out) const {
    if (first > 0 || !echoes_) return append_json_string(text, out);
    std::string echo = subject_.tokenizer.decode(subject_.request.generation.prompt);
    if (!prompt_only_) echo += text;
    append_json_string(echo, out);
  }

  // A delta's fields, if `earlier_calls` counts those of the deltas so far, and else a whole message's.
  void append_growth(AnswerParts& parts, uint32_t* earlier_calls, std::string& out) const {
    std::string content;
    std::string reasoning;
    nlohmann::json calls = nlohmann::json::array();
    for (const auto& [index, is_new, text, tokens] : parts.take_growth()) {
      const AnswerPart& part = parts.parts()[index];
      if (part.kind != Kind::kCall) {
        (part.kind == Kind::kText ? content : reasoning) += text;
        continue;
      }
      nlohmann::json call{{"function", {{"arguments", text}}}};
      if (is_new) {
        call.update({{"id", call_id(subject_.id, index)}, {"type", "function"}});
        call["function"]["name"] = part.tool;
      }
      if (earlier_calls != nullptr) call["index"] = (*earlier_calls += is_new) - 1;
      calls.push_back(std::move(call));
    }
    const bool is_whole = earlier_calls == nullptr;
    if (!content.empty() || (is_whole && calls.empty())) {
      append_field("content", content, out);
    } else if (is_whole) {
      out += R"(,"content":null)";
    }
    // Clients know one name or the other.
    for (const char* name : {"reasoning", "reasoning_content"}) {
      if (!reasoning.empty()) append_field(name, reasoning, out);
    }
    if (!calls.empty())
      out.append(out.ends_with('{') ? "" : ",").append(R"("tool_calls":)").append(json_text(calls));
  }

  void append_logprobs(uint32_t first, uint32_t end, std::string& out) const {
    if (subject_.logprobs == nullptr || first == end) {
      out += "null";
    } else if (chat_) {
      out += R"({"refusal":null,"content":)";
      subject_.logprobs->append_list(first, end, out);
      out += '}';
    } else {
      subject_.logprobs->append_object(first, shown(end), out);
    }
  }

  // For the tokens [first, end).
  void append_choice_end(uint32_t first, uint32_t end, Finish finish, const AnswerParts* parts,
                         std::string& out) const {
    out += R"(,"logprobs":)";
    append_logprobs(first, end, out);
    out += R"(,"finish_reason":)";
    if (finish == Finish::kNone) {
      out += "null";
    } else if (finish == Finish::kStop && parts != nullptr && parts->asks_for_tools()) {
      out += R"("tool_calls")";
    } else {
      append_json_string(name_of(prompt_only_ ? Finish::kLength : finish), out);
    }
    out += "}]";
  }

  void append_usage_to_come(std::string& out) const {
    if (subject_.presentation.final_usage) out += R"(,"usage":null)";
  }

  void append_usage(size_t made, const AnswerParts* parts, std::string& out) const {
    const size_t prompt = subject_.request.generation.prompt.size();
    fmt::format_to(std::back_inserter(out),
                   R"(,"usage":{{"prompt_tokens":{},"completion_tokens":{},"total_tokens":{})", prompt,
                   shown(made), prompt + shown(made));
    if (const std::optional<uint32_t> cached = subject_.request.cached_tokens)
      fmt::format_to(std::back_inserter(out), R"(,"prompt_tokens_details":{{"cached_tokens":{}}})", *cached);
    if (parts != nullptr) {
      fmt::format_to(std::back_inserter(out), R"(,"completion_tokens_details":{{"reasoning_tokens":{}}})",
                     parts->reasoning_tokens());
    }
    out += '}';
  }

  const Subject& subject_;
  const bool chat_;
  const std::string chunk_start_;
  const std::unique_ptr<AnswerParts> parts_;  // null for plain text
  uint32_t calls_ = 0;
  bool echoes_ = false;
  bool prompt_only_ = false;
};

}  // namespace

std::unique_ptr<Wording> word_as_completion(const Subject& subject) {
  return std::make_unique<CompletionWording>(subject);
}

}  // namespace moehub
