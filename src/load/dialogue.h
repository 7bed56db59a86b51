#pragma once

// Users whose requests build on earlier ones: analysts who discuss shared documents, and agents. No I/O.

#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "load/traffic.h"

namespace moehub {

// Requests that go out together after a pause.
struct DialogueTurn {
  Micros pause = 0;
  std::vector<ClientJob> jobs;
};

struct DialogueHabits;

// One user's dialogues, one after another: a function of the seed, the user's number and the answers.
class Dialogue {
 public:
  Dialogue(const TrafficMix& traffic, uint64_t user);

  DialogueTurn next();
  // The last turn's answers, in the order of its jobs. One that is not complete is empty.
  void answered(std::span<const std::vector<Token>> answers);

 private:
  void begin();
  void add_question();
  void edit_a_question();
  std::vector<ClientJob> fan_out();
  ClientJob give_up_once(ClientJob job);
  ClientJob ask(std::vector<Token> prompt);
  void append(std::vector<Token>& prompt, double median_share, std::mt19937_64& random) const;
  size_t room() const { return traffic_.context_limit - traffic_.max_tokens; }

  const TrafficMix& traffic_;
  const DialogueHabits& habits_;
  uint64_t user_;
  uint64_t requests_ = 0;
  std::mt19937_64 random_;
  std::vector<Token> context_;
  struct Question {
    size_t begin = 0;
    size_t end = 0;
  };
  std::vector<Question> questions_;  // in context_
  std::vector<ClientJob> retries_;
};

}  // namespace moehub
