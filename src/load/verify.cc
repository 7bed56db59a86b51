#include "load/verify.h"

#include <algorithm>
#include <random>
#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/answer_layout.h"
#include "base/parallel.h"
#include "model/answer.h"
#include "text/request_parsing.h"

namespace moehub {
namespace {

constexpr size_t kViolationsShown = 20;

struct Received {
  uint32_t length = 0;
  bool complete = false;
  std::vector<Token> tokens;  // a guess, with which the reference computes many positions at once
};

std::vector<Received> received_by_request(const History& history) {
  std::vector<Received> by_request(history.requests.size());
  for (const Exchange& exchange : history.exchanges) {
    Received& received = by_request[exchange.request];
    for (const ReceivedToken& token : exchange.tokens) {
      received.length = std::max(received.length, token.index + 1);
      received.tokens.resize(std::min(received.length, kLongestContext));
      if (token.index < received.tokens.size()) received.tokens[token.index] = token.token;
    }
    received.complete |= is_complete(exchange.finish);
  }
  return by_request;
}

Result<ExpectedAnswer> expected_answer(const ModelFolder& model, const ReferenceModel& reference,
                                       const std::string& body, const Received& received) {
  Parsed<ParsedGeneration> parsed = parse_request_body(body).and_then([&](const nlohmann::json& json) {
    return parse_completion(json, *model.tokenizer, model.config, body);
  });
  if (!parsed) return fail("the reference refuses a request that was answered: " + parsed.error().message);
  Generation& generation = parsed->generation;
  if (!received.complete) generation.max_tokens = std::min(generation.max_tokens, received.length);
  const Tokenizer* tokenizer = model.tokenizer.get();
  return reference_answer(reference, tokenizer, generation, received.tokens).map([&](Answer answer) {
    if (shows_only_prompt(generation)) return ExpectedAnswer{{}, Finish::kLength};
    return ExpectedAnswer{std::move(answer.tokens), answer.finish};
  });
}

}  // namespace

Result<Verdict> verify_history(const History& history, const std::optional<ModelFolder>& model,
                               size_t limit) {
  std::vector<std::optional<ExpectedAnswer>> expected(history.requests.size());
  if (model) {
    const std::vector<Received> received = received_by_request(history);
    std::vector<uint32_t> chosen;
    for (uint32_t i = 0; i < received.size(); ++i) {
      if (received[i].length > 0 || received[i].complete) chosen.push_back(i);
    }
    // A history is in order of ending, and its first answers ended before any fault.
    std::ranges::shuffle(chosen, std::mt19937_64(history.exchanges.size()));
    std::ranges::stable_partition(chosen, [&](uint32_t i) { return received[i].complete; });
    chosen.resize(std::min(chosen.size(), limit));
    const ReferenceModel reference(*model->weights);
    const Result<> computed = run_in_parallel(chosen.size(), [&](size_t job) {
      const uint32_t i = chosen[job];
      return expected_answer(*model, reference, history.requests[i], received[i])
          .map([&](ExpectedAnswer answer) { expected[i] = std::move(answer); });
    });
    if (!computed) return tl::unexpected(computed.error());
  }

  std::set<StreamId> streams;
  std::set<StreamId> compared;
  for (const Exchange& exchange : history.exchanges) {
    if (!exchange.stream) continue;
    streams.insert(*exchange.stream);
    if (expected[exchange.request] && !exchange.tokens.empty()) compared.insert(*exchange.stream);
  }
  return Verdict{streams.size(), compared.size(), check_history(history, [&](uint32_t request) {
                   return expected[request] ? &*expected[request] : nullptr;
                 })};
}

Result<> judge(const Verdict& verdict) {
  if (verdict.violations.empty()) return {};
  for (size_t i = 0; i < std::min(verdict.violations.size(), kViolationsShown); ++i) {
    fmt::print(stderr, "{}\n", verdict.violations[i].to_string());
  }
  return fail(fmt::format("{} violations of the promises", verdict.violations.size()));
}

}  // namespace moehub
