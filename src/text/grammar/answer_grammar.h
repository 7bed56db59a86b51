#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/wire.h"
#include "text/chat_format.h"
#include "text/jinja/values.h"
#include "text/request_fields.h"
#include "text/token_limits.h"

namespace moehub {

// What a request demands of its answer.
struct Demands {
  struct Schema {
    std::string field;  // of the request, for errors
    jinja::Value value;
  };
  struct Tool {
    std::string name;
    Schema arguments;  // undefined unless it is strict
  };

  std::optional<Schema> text;
  std::vector<Tool> tools;  // that may be called
  bool needs_call = false;
  bool allows_several_calls = true;

  // The field that makes it constrain sampling, or empty if none does.
  std::string constraining_field() const;
};

// One request's grammars, by their demands. Its body is parsed for each prompt, truncation and earlier
// release.
using KnownGrammars = std::map<std::string, Parsed<Bytes>>;

// An encoded Grammar of the answers that meet the demands, as AnswerParts reads them with this format. It
// leaves the reasoning free.
Parsed<Bytes> answer_grammar(const Demands& demands, const AnswerFormat& format, const Tokenizer& tokenizer,
                             const TokenLimits& limits, KnownGrammars* known = nullptr);

}  // namespace moehub
