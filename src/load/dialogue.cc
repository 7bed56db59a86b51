#include "load/dialogue.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "load/draws.h"

#include <fmt/format.h>

namespace moehub {

// docs/reference/bench.md lists these for users.
struct DialogueHabits {
  // Medians, as shares of TrafficMix's prompt_tokens, max_tokens and pause.
  double system_prompt;
  double question;  // an agent's is a tool's output
  double answer;
  double pause;
  uint32_t first_system_prompt;
  uint32_t system_prompts;
  // Each turn's chances.
  double ends;
  double edits;
  double regenerates;
  double gives_up;
  double fans_out;
  uint32_t widest_fan_out;
  double branch_question;  // with none, a fan-out asks for several answers to one prompt
};

namespace {

constexpr DialogueHabits kAnalyst{.system_prompt = 0.2,
                                  .question = 0.05,
                                  .answer = 0.1,
                                  .pause = 1,
                                  .first_system_prompt = 0,
                                  .system_prompts = 1,
                                  .ends = 0.15,
                                  .edits = 0.1,
                                  .regenerates = 0.08,
                                  .gives_up = 0.07,
                                  .fans_out = 0.05,
                                  .widest_fan_out = 4,
                                  .branch_question = 0};
constexpr DialogueHabits kAgent{.system_prompt = 3,
                                .question = 0.6,
                                .answer = 0.05,
                                .pause = 0.5,
                                .first_system_prompt = 1,
                                .system_prompts = 3,
                                .ends = 0.05,
                                .edits = 0.05,
                                .regenerates = 0.03,
                                .gives_up = 0.05,
                                .fans_out = 0.1,
                                .widest_fan_out = 8,
                                .branch_question = 0.1};

constexpr double kDocument = 4;
constexpr double kDocuments = 1000;

// Log-normal: one in a hundred would be over ten times the median, and is cut to that.
size_t uneven(double median, std::mt19937_64& random) {
  return std::ceil(median * std::min(std::lognormal_distribution()(random), 10.0));
}

}  // namespace

Dialogue::Dialogue(const TrafficMix& traffic, uint64_t user)
    : traffic_(traffic),
      habits_(traffic.agents && (!traffic.conversations || user % 4 == 3) ? kAgent : kAnalyst),
      user_(user),
      random_(random_for(traffic.seed, DrawnFor::kUser, user)) {}

DialogueTurn Dialogue::next() {
  const auto happens = [this](double chance) { return fraction(random_) < chance; };
  const Micros pause = context_.empty() ? 0 : uneven(habits_.pause * traffic_.pause, random_);
  if (!retries_.empty()) return {pause, std::exchange(retries_, {})};

  if (context_.empty() || context_.size() >= room() || happens(habits_.ends)) {
    begin();
  } else if (happens(habits_.edits)) {
    edit_a_question();
  } else if (happens(habits_.regenerates)) {
    context_.resize(questions_.back().end);
  } else {
    add_question();
  }
  if (happens(habits_.fans_out)) return {pause, fan_out()};
  return {pause, {happens(habits_.gives_up) ? give_up_once(ask(context_)) : ask(context_)}};
}

void Dialogue::answered(std::span<const std::vector<Token>> answers) {
  if (!retries_.empty()) return;
  for (const std::vector<Token>& answer : habits_.branch_question > 0 ? answers : answers.last(1))
    context_.insert(context_.end(), answer.begin(), answer.end());
}

void Dialogue::begin() {
  context_.clear();
  questions_.clear();
  std::mt19937_64 shared = random_for(traffic_.seed, DrawnFor::kSystemPrompt,
                                      habits_.first_system_prompt + random_() % habits_.system_prompts);
  append(context_, habits_.system_prompt, shared);
  // Half of all dialogues are about five documents, yet new ones keep coming.
  shared =
      random_for(traffic_.seed, DrawnFor::kDocument, std::pow(kDocuments, std::pow(fraction(random_), 2)));
  append(context_, kDocument, shared);
  context_.resize(std::min(context_.size(), room() * 3 / 4));
  add_question();
}

void Dialogue::add_question() {
  const size_t begin = context_.size();
  append(context_, habits_.question, random_);
  questions_.push_back({begin, context_.size()});
}

// Keeps its first half, and drops all that followed.
void Dialogue::edit_a_question() {
  const size_t edited = random_() % questions_.size();
  context_.resize(std::midpoint(questions_[edited].begin, questions_[edited].end));
  questions_.resize(edited);
  add_question();
}

std::vector<ClientJob> Dialogue::fan_out() {
  std::vector<ClientJob> jobs(2 + random_() % (habits_.widest_fan_out - 1));
  for (ClientJob& job : jobs) {
    std::vector<Token> prompt = context_;
    append(prompt, habits_.branch_question, random_);
    job = ask(std::move(prompt));
  }
  return jobs;
}

ClientJob Dialogue::give_up_once(ClientJob job) {
  retries_ = {job};
  // With the same key it would only read the first stream again.
  if (!job.idempotency_key.empty()) job.idempotency_key += "-given-up";
  job.mishap = Mishap::kAbandon;
  job.mishap_index = random_() % 2;
  return job;
}

ClientJob Dialogue::ask(std::vector<Token> prompt) {
  const uint32_t length =
      std::min<size_t>(uneven(habits_.answer * traffic_.max_tokens, random_), traffic_.max_tokens);
  ClientJob job{
      .body = draw_body(traffic_, prompt, length, random_), .prompt = std::move(prompt), .key = user_};
  if (traffic_.idempotent_share > 0)
    job.idempotency_key = fmt::format("{:x}-{}-{}", traffic_.seed, user_, ++requests_);
  return job;
}

void Dialogue::append(std::vector<Token>& prompt, double median_share, std::mt19937_64& random) const {
  const size_t wanted = uneven(median_share * traffic_.prompt_tokens, random);
  append_random(prompt, std::min(wanted, room() - prompt.size()), traffic_.vocabulary, random);
}

}  // namespace moehub
