#include "model/answer_lines.h"

#include <ctime>
#include <istream>
#include <map>
#include <mutex>
#include <optional>
#include <ostream>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/parallel.h"
#include "model/answer.h"
#include "text/chat_prompt.h"
#include "text/logprobs.h"
#include "text/request_parsing.h"

namespace moehub {
namespace {

struct NumberedRequest {
  size_t order = 0;
  Generation generation;
  std::vector<Token> guess;
};

// Takes `expected_token_ids` out of a request's body.
Result<std::vector<Token>> take_guess(nlohmann::json& body) {
  constexpr const char* kField = "expected_token_ids";
  const nlohmann::json ids = body.value(kField, nlohmann::json::array());
  body.erase(kField);
  if (!ids.is_array() || !std::ranges::all_of(ids, &nlohmann::json::is_number_unsigned))
    return fail(fmt::format("`{}` must be a list of token ids.", kField));
  return ids.get<std::vector<Token>>();
}

// Hands out the input's requests to any thread, up to the first bad one.
class RequestReader {
 public:
  RequestReader(const Tokenizer& tokenizer, TokenLimits limits, std::istream& in)
      : tokenizer_(tokenizer), limits_(std::move(limits)), in_(in) {}

  std::optional<NumberedRequest> next() {
    const std::lock_guard lock(mutex_);
    for (std::string line; outcome_ && std::getline(in_, line);) {
      ++line_number_;
      if (without_bom(line).find_first_not_of(" \t\r") == std::string_view::npos) continue;
      Result<NumberedRequest> request = read(line);
      if (request) return std::move(*request);
      outcome_ = fail(fmt::format("line {}: {}", line_number_, request.error().message));
    }
    if (in_.bad()) outcome_ = fail("cannot read the requests");
    return {};
  }

  const Result<>& outcome() const { return outcome_; }

 private:
  Result<NumberedRequest> read(const std::string& line) {
    Parsed<nlohmann::json> body = parse_request_body(line);
    if (!body) return fail(body.error().message);
    return take_guess(*body).and_then([&](std::vector<Token> guess) -> Result<NumberedRequest> {
      Parsed<ParsedGeneration> request = parse(*body, line);
      if (!request) return fail(request.error().message);
      return NumberedRequest{jobs_++, std::move(request->generation), std::move(guess)};
    });
  }

  Parsed<ParsedGeneration> parse(const nlohmann::json& body, std::string_view text) const {
    const nlohmann::json* messages = find_field(body, "messages");
    if (messages == nullptr || find_field(body, "prompt") != nullptr)
      return parse_completion(body, tokenizer_, limits_, text);
    return parse_messages(*messages, text_between_parts(tokenizer_))
        .and_then([&](std::vector<Turn> turns) {
          return encode_chat({std::move(turns), "messages", std::time(nullptr), text}, body, tokenizer_,
                             limits_);
        })
        .and_then([&](ChatPrompt prompt) {
          return parse_generation(body, std::move(prompt.tokens), std::move(prompt.rules), tokenizer_,
                                  limits_, {"messages"});
        });
  }

  const Tokenizer& tokenizer_;
  const TokenLimits limits_;
  std::istream& in_;
  std::mutex mutex_;
  size_t line_number_ = 0;
  size_t jobs_ = 0;
  Result<> outcome_;
};

// Takes lines from any thread and writes them in order.
class OrderedWriter {
 public:
  explicit OrderedWriter(std::ostream& out) : out_(out) {}

  Result<> write(size_t order, std::string line) {
    const std::lock_guard lock(mutex_);
    waiting_[order] = std::move(line);
    for (; waiting_.contains(written_); ++written_) out_ << waiting_.extract(written_).mapped() << '\n';
    if (!out_.flush()) return fail("cannot write the answers");
    return {};
  }

 private:
  std::ostream& out_;
  std::mutex mutex_;
  std::map<size_t, std::string> waiting_;
  size_t written_ = 0;
};

std::string to_line(Answer answer, const Generation& generation, const Tokenizer& tokenizer,
                    bool with_checksums) {
  const Extras extras = generation.extras.value_or(Extras());
  if (extras.prompt_only) answer = {.words = std::move(answer.words), .finish = Finish::kLength};
  nlohmann::ordered_json line = {
      {"token_ids", answer.tokens},
      {"text", (extras.echo ? tokenizer.decode(generation.prompt) : "") + answer.text},
      {"finish_reason", answer.finish == Finish::kStop ? "stop" : "length"}};
  if (extras.top_logprobs) {
    Logprobs logprobs(tokenizer, generation);
    logprobs.add(answer.words);
    std::string object;
    logprobs.append_object(0, answer.tokens.size(), object);
    line["logprobs"] = nlohmann::ordered_json::parse(object);
  }
  if (with_checksums) {
    for (const uint64_t checksum : answer.checksums)
      line["checksums"].push_back(fmt::format("{:016x}", checksum));
  }
  return line.dump();
}

}  // namespace

TokenLimits limits_for_new_requests(const ModelConfig& model, bool allows_outdated) {
  TokenLimits limits = model;
  if (allows_outdated) return limits;
  limits.context_limit = model.sound_context_limit();
  limits.context_is_lowered = limits.context_limit < model.context_limit;
  limits.refuses_outdated_ids = true;
  return limits;
}

Result<> answer_lines(const ModelFolder& model, std::istream& in, std::ostream& out,
                      const AnswerLinesOptions& options) {
  const ReferenceModel reference(*model.weights, options.memory_limit, options.threads);
  RequestReader reader(*model.tokenizer, limits_for_new_requests(model.config, options.allows_outdated_model),
                       in);
  OrderedWriter writer(out);
  const auto work = [&](size_t) -> Result<> {
    while (const std::optional<NumberedRequest> job = reader.next()) {
      Result<> done = reference_answer(reference, model.tokenizer.get(), job->generation, job->guess)
                          .and_then([&](const Answer& answer) {
                            return writer.write(job->order, to_line(answer, job->generation, *model.tokenizer,
                                                                    options.checksums));
                          });
      if (!done) return done;
    }
    return {};
  };
  return run_in_parallel(options.threads, work, options.threads).and_then([&] { return reader.outcome(); });
}

}  // namespace moehub
