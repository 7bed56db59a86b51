#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "api/shapes/made_with.h"
#include "text/chat_prompt.h"

namespace moehub {

enum class Shape : uint8_t { kCompletion, kChat, kResponse };

// How an answer is worded. It is saved with the request, so that any coordinator words a replay alike.
struct Presentation {
  Shape shape = Shape::kCompletion;
  bool token_ids = false;
  bool final_usage = false;
  bool running_usage = false;
  // A Response's conversation without its instructions, for a follow-up. A template's output cannot be read
  // back, so a checkpoint's are saved.
  std::optional<std::vector<Turn>> turns;
  std::string echoed;  // a JSON object: the request's fields that a Response object repeats
  // Seconds since 1970. With an Idempotency-Key it is the key's own time, or else that of the attempt that
  // was chosen (0 up to 0.8.0). Request::created_wall will not do: it changes when the copies of racing
  // attempts merge.
  int64_t created = 0;
  std::optional<AnswerFormat> format;  // empty if the answer is only text
  bool last_turn_goes_on = false;      // in the answer
  uint64_t schemas_digest =
      0;  // with an Idempotency-Key: digest_of_schemas() of its body. 0.12.0 and earlier saved none
  // What a follow-up gets instead of `turns`, if any of these was truncated. No more than a context can hold.
  std::vector<Turn> handed_on;
  std::vector<uint32_t> source_ages;  // one for each of the request's sources, if they are many: see Sources
  std::optional<uint32_t> leading_turns;  // the system messages that began the conversation, if it has others

  // What a keyed id is hashed from, so it has only what every release had: no format, and no turn's details.
  std::string encode() const;
  // What is saved after that.
  std::string encode_rest(const MadeWith& made_with) const;
  // Adds that and the version that it needs, after naming, so that they change no stream's id.
  void complete(std::string& named, const MadeWith& made_with) const;
  // Replaces the saved form that it was decoded from.
  void save_over(std::string& saved) const;
  // Empty if another version wrote it.
  static std::optional<Presentation> decode(const std::string& saved);
};

// Empty for a stream that 0.7.0 or earlier saved.
std::optional<MadeWith> made_with_in(const std::string& saved);

}  // namespace moehub
