#pragma once

// What clients ask for and how they behave. No I/O, apart from reading a workload file.

#include <cstdint>
#include <filesystem>
#include <random>
#include <string>
#include <vector>

#include "base/request.h"
#include "base/result.h"

namespace moehub {

struct TrafficMix {
  uint64_t seed = 0;
  std::string model_id;
  uint32_t vocabulary = 4096;
  uint32_t context_limit = 32768;
  uint32_t prompt_tokens = 1000;
  uint32_t max_tokens = 2000;
  double temperature = 0.8;
  double top_p = 0.95;

  bool heavy_tail = false;  // prompts from 10 tokens to the context limit
  bool hot = false;         // a few prompts, prefixes and keys get most requests
  Micros hot_period = 10 * kSecond;
  bool follow_up = false;  // conversations of several turns
  bool flaky = false;      // some clients drop, cancel and stall
  Micros longest_absence = 8 * kSecond;
  bool schemas = false;  // a tenth of the answers follow a JSON schema
  double idempotent_share = 0;
  double background_share = 0;
  uint64_t distinct = 0;              // if not 0, only this many different requests, to bound the checking
  std::vector<std::string> workload;  // if not empty, these bodies in turn

  // With either of these, users hold a Dialogue, and only visitors take their jobs from a JobSource.
  bool conversations = false;
  bool agents = false;
  Micros pause = 2 * kSecond;  // the median before an analyst's turn

  bool has_dialogues() const { return conversations || agents; }
};

// One /v1/completions body a line, made ready for streaming. Those without a seed get one.
Result<std::vector<std::string>> read_workload(const std::filesystem::path& path, const TrafficMix& traffic);

// What a client does to its stream once it has `ClientJob::mishap_index` tokens.
enum class Mishap : uint8_t {
  kNone,
  kAbandon,  // hangs up for good
  kReturn,   // hangs up, and resumes after ClientJob::absence
  kCancel,   // cancels through another coordinator, and reads on to the ending
  kStall,    // stays connected, but reads nothing for ClientJob::absence
};

// One request, and the behaviour of the client that makes it.
struct ClientJob {
  std::string body;
  std::vector<Token> prompt;  // only if the run measures reuse
  size_t key = 0;             // for Target::key
  std::string idempotency_key;
  Mishap mishap = Mishap::kNone;
  uint32_t mishap_index = 0;
  Micros absence = 0;
};

// The requests of one user, a function of the seed, the user's number and the arguments.
class JobSource {
 public:
  JobSource(const TrafficMix& traffic, uint64_t user);

  // `number` is unique in the run. A `progress` above 0 gives the job as if that share of its answer had been
  // written already: the answer is shorter and the prompt longer by as much.
  ClientJob next(uint64_t number, Micros elapsed, double progress = 0);
  // The last job's complete answer, on which a follow-up builds.
  void answered(const std::vector<Token>& answer);

 private:
  std::string make_body(uint64_t number, uint64_t hot_set, double progress);
  std::vector<Token> fresh_prompt(std::mt19937_64& random) const;

  const TrafficMix& traffic_;
  uint64_t user_;
  std::mt19937_64 random_;
  std::vector<Token> conversation_;
  uint32_t turns_ = 0;
  bool answered_ = false;
};

}  // namespace moehub
