#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "api/shapes/wording.h"

namespace moehub {
namespace {

class CompletionWording final : public Wording {
 public:
  explicit CompletionWording(const Subject& subject)
      : subject_(subject),
        chat_(subject.presentation.shape == Shape::kChat),
        chunk_start_("data: " + object_start(chat_ ? "chat.completion.chunk" : "text_completion")) {
    if (const auto& extras = subject.request.generation.extras; extras && extras->echo) {
      echoes_ = true;
      prompt_only_ = extras->prompt_only;
    }
  }

  void append_token(uint32_t index, Token token, const TextPiece& piece, std::string& out) const override {
    out += chunk_start_;
    if (!prompt_only_) {
      out += R"("token_index":)";
      append_number(index, out);
      out += ',';
    }
    out += R"("choices":[{"index":0,)";
    if (chat_) {
      out += index == 0 ? R"("delta":{"role":"assistant","content":)" : R"("delta":{"content":)";
    } else {
      out += R"("text":)";
    }
    append_text(index, piece.text, out);
    if (chat_) out += '}';
    if (subject_.presentation.token_ids) {
      out += R"(,"token_ids":[)";
      if (!prompt_only_) append_number(token, out);
      out += ']';
    }
    append_choice_end(index, index + 1, piece.finish, out);
    if (subject_.presentation.running_usage) {
      append_usage(index + 1, out);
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
      append_choice_end(0, 0, answer.finish, out);
      append_usage_to_come(out);
      out += "}\n\n";
    }
    if (subject_.presentation.final_usage) {
      out.append(chunk_start_).append(R"("choices":[])");
      append_usage(answer.tokens.size(), out);
      out += "}\n\n";
    }
    out += kDoneEvent;
  }

  void append_error(const ApiError& error, const AnswerSoFar& /*answer*/, std::string& out) const override {
    out += fmt::format("data: {}\n\n", json_text({{"error", error.to_json()}}));
  }

  std::string whole(const AnswerSoFar& answer) const override {
    std::string out = object_start(chat_ ? "chat.completion" : "text_completion");
    out += R"("choices":[{"index":0,)";
    out += chat_ ? R"("message":{"role":"assistant","refusal":null,"content":)" : R"("text":)";
    append_text(0, answer.text, out);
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
    append_choice_end(0, answer.tokens.size(), answer.finish, out);
    if (chat_) out += prompt_ids;
    append_usage(answer.tokens.size(), out);
    return out + '}';
  }

 private:
  std::string object_start(std::string_view object) const {
    return fmt::format(R"({{"id":"{}-{}","object":"{}","created":{},"model":{},)",
                       chat_ ? "chatcmpl" : "cmpl", subject_.id.to_string(), object,
                       subject_.presentation.created, json_text(subject_.model_name));
  }

  size_t shown(size_t tokens) const { return prompt_only_ ? 0 : tokens; }

  // An echoed prompt comes with the first token. Its text can be many megabytes, so it is not kept.
  void append_text(uint32_t first, const std::string& text, std::string& out) const {
    if (first > 0 || !echoes_) return append_json_string(text, out);
    std::string echo = subject_.tokenizer.decode(subject_.request.generation.prompt);
    if (!prompt_only_) echo += text;
    append_json_string(echo, out);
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
  void append_choice_end(uint32_t first, uint32_t end, Finish finish, std::string& out) const {
    out += R"(,"logprobs":)";
    append_logprobs(first, end, out);
    out += R"(,"finish_reason":)";
    if (finish == Finish::kNone) {
      out += "null";
    } else {
      append_json_string(name_of(prompt_only_ ? Finish::kLength : finish), out);
    }
    out += "}]";
  }

  void append_usage_to_come(std::string& out) const {
    if (subject_.presentation.final_usage) out += R"(,"usage":null)";
  }

  void append_usage(size_t made, std::string& out) const {
    const size_t prompt = subject_.request.generation.prompt.size();
    fmt::format_to(std::back_inserter(out),
                   R"(,"usage":{{"prompt_tokens":{},"completion_tokens":{},"total_tokens":{}}})", prompt,
                   shown(made), prompt + shown(made));
  }

  const Subject subject_;
  const bool chat_;
  const std::string chunk_start_;
  bool echoes_ = false;
  bool prompt_only_ = false;
};

}  // namespace

std::unique_ptr<Wording> word_as_completion(const Subject& subject) {
  return std::make_unique<CompletionWording>(subject);
}

}  // namespace moehub
