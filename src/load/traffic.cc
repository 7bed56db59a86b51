#include "load/traffic.h"

#include <algorithm>
#include <array>
#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "load/draws.h"
#include "load/json_lines.h"

namespace moehub {
namespace {

constexpr uint32_t kConversationTurns = 4;
constexpr uint32_t kFollowUpTokens = 50;

}  // namespace

Result<std::vector<std::string>> read_workload(const std::filesystem::path& path, const TrafficMix& traffic) {
  std::vector<std::string> bodies;
  const Result<> read = read_json_lines(path, [&](nlohmann::json& body) -> Result<> {
    if (!body.contains("prompt")) return fail("it has no \"prompt\"");
    const nlohmann::json& prompt = body["prompt"];
    if ((prompt.is_array() && prompt.size() > 1 && !prompt[0].is_number()) ||
        (body.contains("n") && !body["n"].is_null() && body["n"] != 1)) {
      return fail("it asks for several choices; write a line for each");
    }
    if (body["seed"].is_null() || body["seed"].dump() == "-1")
      body["seed"] = random_for(traffic.seed, DrawnFor::kRequest, bodies.size())() >> 33;
    body.update({{"model", traffic.model_id}, {"stream", true}, {"return_token_ids", true}});
    bodies.push_back(body.dump());
    return {};
  });
  if (!read) return tl::unexpected(read.error());
  if (bodies.empty()) return fail(path.string() + " has no requests");
  return bodies;
}

JobSource::JobSource(const TrafficMix& traffic, uint64_t user)
    : traffic_(traffic), user_(user), random_(random_for(traffic.seed, DrawnFor::kUser, user)) {}

ClientJob JobSource::next(uint64_t number, Micros elapsed, double progress) {
  const uint64_t hot_set = elapsed / traffic_.hot_period;
  const std::vector<std::string>& workload = traffic_.workload;
  ClientJob job;
  job.body = workload.empty() ? make_body(number, hot_set, progress) : workload[number % workload.size()];
  if (traffic_.has_dialogues()) job.prompt = conversation_;
  job.key = traffic_.hot && fraction(random_) < 0.5 ? hot_set : user_;
  if (fraction(random_) < traffic_.idempotent_share) {
    job.idempotency_key = fmt::format("{:x}-{}", traffic_.seed, number);
  }
  if (traffic_.flaky && fraction(random_) < 0.3) {
    constexpr std::array kMishaps = {Mishap::kAbandon, Mishap::kReturn, Mishap::kCancel, Mishap::kStall};
    job.mishap = kMishaps[random_() % kMishaps.size()];
    // Squared, so that some strike before the first token.
    job.mishap_index = static_cast<uint32_t>(std::pow(fraction(random_), 2) * traffic_.max_tokens);
    job.absence = static_cast<Micros>(fraction(random_) * static_cast<double>(traffic_.longest_absence));
  }
  // Repeating the POST of a cancelled stream may revive it when one disk is wiped and another is unreachable.
  if (job.mishap == Mishap::kCancel) job.idempotency_key.clear();
  return job;
}

void JobSource::answered(const std::vector<Token>& answer) {
  if (!traffic_.follow_up) return;
  conversation_.insert(conversation_.end(), answer.begin(), answer.end());
  answered_ = true;
}

std::string JobSource::make_body(uint64_t number, uint64_t hot_set, double progress) {
  std::mt19937_64 random = random_for(traffic_.seed, DrawnFor::kRequest,
                                      traffic_.distinct > 0 ? number % traffic_.distinct : number);
  const auto skipped = static_cast<uint32_t>(progress * traffic_.max_tokens);
  const size_t room = traffic_.context_limit - traffic_.max_tokens;
  std::vector<Token>& prompt = conversation_;

  if (answered_ && ++turns_ < kConversationTurns && prompt.size() + kFollowUpTokens <= room) {
    append_random(prompt, kFollowUpTokens, traffic_.vocabulary, random);
  } else if (traffic_.hot && fraction(random) < 0.8) {
    turns_ = 0;
    std::discrete_distribution<uint64_t> zipf({1, 1 / 2., 1 / 3., 1 / 4., 1 / 5., 1 / 6., 1 / 7., 1 / 8.});
    std::mt19937_64 hot_random = random_for(traffic_.seed, DrawnFor::kHotPrompt, hot_set << 8 | zipf(random));
    prompt = fresh_prompt(hot_random);
    const size_t own_tail = fraction(random) < 0.5 ? prompt.size() / 4 : 0;
    prompt.resize(prompt.size() - own_tail);
    append_random(prompt, own_tail, traffic_.vocabulary, random);
  } else {
    turns_ = 0;
    prompt = fresh_prompt(random);
  }
  answered_ = false;
  append_random(prompt, skipped, traffic_.vocabulary, random);

  return draw_body(traffic_, prompt, traffic_.max_tokens - skipped, random);
}

std::vector<Token> JobSource::fresh_prompt(std::mt19937_64& random) const {
  const double usual = traffic_.prompt_tokens;
  const double wanted = traffic_.heavy_tail
                            ? std::max(10.0, std::lognormal_distribution(std::log(usual / 2), 1.5)(random))
                            : usual * (0.9 + 0.2 * fraction(random));
  std::vector<Token> prompt;
  append_random(prompt,
                std::lround(std::clamp<double>(wanted, 1, traffic_.context_limit - traffic_.max_tokens)),
                traffic_.vocabulary, random);
  return prompt;
}

}  // namespace moehub
