#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/ids.h"
#include "model/config.h"
#include "protocol/actor.h"

namespace moehub {

// The rule `guesses`: no row is mirrored, named or offered before its token has been drawn. A wrong row that
// is read all the same changes the next hidden state, which breaks the rule `reference`.
class GuessChecks {
 public:
  explicit GuessChecks(std::function<void(std::string)> violation) : violation_(std::move(violation)) {}

  void observe(const Envelope& envelope, const ModelConfig& model);

 private:
  struct Text {
    uint32_t prompt_length = 0;
    uint32_t length = 0;  // with the tokens that any hub or runner has drawn
  };

  void note_length(const StreamId& id, uint32_t length);
  void check(const StreamId& id, uint32_t rows, std::string_view deed);

  std::function<void(std::string)> violation_;
  std::map<StreamId, Text> texts_;
};

}  // namespace moehub
