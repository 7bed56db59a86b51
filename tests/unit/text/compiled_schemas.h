#pragma once

#include <gtest/gtest.h>

#include "support/grammar_walk.h"
#include "text/grammar/answer_grammar.h"
#include "text/jinja/conversions.h"

namespace moehub {

constexpr Token kEnd = 2;
constexpr Token kFirstByte = 3;

inline const Tokenizer& tokenizer() { return *Tokenizer::synthetic(); }

inline Parsed<Bytes> compile(const std::string& schema) {
  return answer_grammar({.text = Demands::Schema{"schema", jinja::from_json(schema)}}, {}, tokenizer(),
                        {.eos_token = kEnd});
}

inline Grammar grammar_of(const std::string& schema) {
  const Parsed<Bytes> bytes = compile(schema);
  EXPECT_TRUE(bytes) << schema << bytes.error().message;
  return Grammar::decode(bytes.value(), tokenizer().size()).value();
}

inline bool accepts(const Grammar& grammar, std::string_view text) {
  Matcher matcher(grammar, tokenizer());
  for (const uint8_t byte : text) matcher.push(kFirstByte + byte);
  matcher.find_allowed();
  return (matcher.allowed()[0] >> kEnd & 1) != 0;
}

inline void expect_answers(const std::string& schema, const std::vector<std::string>& valid,
                           const std::vector<std::string>& invalid) {
  const Grammar grammar = grammar_of(schema);
  for (const std::string& text : valid) EXPECT_TRUE(accepts(grammar, text)) << schema << " refuses " << text;
  for (const std::string& text : invalid) EXPECT_FALSE(accepts(grammar, text)) << schema << " takes " << text;
}

}  // namespace moehub
