#include <random>

#include <gtest/gtest.h>

#include "text/grammar/formats.h"

namespace moehub {
namespace {

TEST(MinimalPattern, HasTheStringsOfBothItsFormatAndItsExpression) {
  const std::string_view letters = "ahps2F.:/?#%@-[] \"";
  std::mt19937 dice(1);
  for (const auto& [name, sample] : {std::pair{"uri", "https://u@a.example:2/b%2F?c#d.e"},
                                     {"uri", "http://[::2]/a@b.c"},
                                     {"email", "a.2@b-c.example"},
                                     {"email", R"("a"@[1.2.3.4])"},
                                     {"hostname", "a-2.b.example"}}) {
    for (const char* expression : {"2", R"(^\S+\.\S+$)", "https?://.*|.+@.+|e$", "^[^?]*a[^/]{1,2}"}) {
      Sketch work;
      const Pattern format = pattern_of_format(name, 200).value();
      const Pattern given = Pattern::parse(expression);
      const Pattern both = format.in_common_with(given, work).value().cheapest_to_repeat(work);
      int valid = 0;
      for (int round = 0; round < 300; ++round) {
        std::string text = sample;
        for (int edit = 0; edit < round % 4; ++edit) {
          const size_t place = dice() % text.size();
          const size_t removed = dice() % 3;
          text.replace(place, removed, 1, letters[dice() % letters.size()]);
        }
        Sketch more;
        const bool is_valid = format.matches(text, more) && given.matches(text, more);
        ASSERT_EQ(both.matches(text, more), is_valid) << expression << " " << text;
        valid += is_valid;
      }
      EXPECT_GT(valid, 0) << expression << " " << sample;
    }
  }
}

}  // namespace
}  // namespace moehub
