#include "supply/model_choice.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

// One word for each of c0, c1, c2, w1 and w2. A capital is a model at the asker's path, a small letter the
// group's model at another path, `0` nothing on a node that is starting, `!` nothing on one that runs, and
// `-` silence. The result is the model, or `?`.
char choice_of(std::string_view said, bool is_complete = true) {
  std::vector<Neighbour> neighbours;
  ModelAnswers answers;
  for (NodeId node = 0; node < said.size(); ++node) {
    neighbours.push_back({node, std::to_string(node), true, node < 3});
    const char word = said[node];
    if (word == '-') continue;
    answers[node] = {.lists_folder = std::islower(word) == 0,
                     .has_started = word != '0',
                     .fingerprint = static_cast<uint64_t>(std::isalpha(word) ? std::toupper(word) : 0)};
  }
  return static_cast<char>(choose_model(answers, neighbours, false, is_complete).value_or('?'));
}

TEST(ModelChoice, MostCoordinatorsOutweighEverybodyElse) {
  EXPECT_EQ(choice_of("AABBB"), 'A');
  EXPECT_EQ(choice_of("AA---", /*is_complete=*/false), 'A');
}

TEST(ModelChoice, ANewClusterNeedsEveryCoordinatorAndNoDissent) {
  EXPECT_EQ(choice_of("A00--"), 'A');
  EXPECT_EQ(choice_of("000A0"), 'A');
  EXPECT_EQ(choice_of("000A-", /*is_complete=*/false), '?');
  EXPECT_EQ(choice_of("-B0B0"), '?');
  EXPECT_EQ(choice_of("A00B0"), '?');
  EXPECT_EQ(choice_of("00000"), '?');
}

TEST(ModelChoice, AnotherPathCountsUnlessTheOthersHaveMissedAnEdit) {
  EXPECT_EQ(choice_of("aa-0-"), 'A');
  EXPECT_EQ(choice_of("aa-A-"), 'A');
  EXPECT_EQ(choice_of("aaa--", /*is_complete=*/false), '?');
  EXPECT_EQ(choice_of("aaa!a"), '?');
  EXPECT_EQ(choice_of("Baaaa"), 'B');
}

}  // namespace
}  // namespace moehub
