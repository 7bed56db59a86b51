#include "api/shapes/store_format.h"

#include <gtest/gtest.h>

#include <random>

#include "api/shapes/presentation.h"
#include "groups/census.h"

namespace moehub {
namespace {

Request with_stop(const std::string& stop) {
  Request request{.generation = {.stop = {stop}}, .presentation = Presentation().encode()};
  request.generation.extras = Extras{.framing = Framing()};
  return request;
}

TEST(StoreFormat, StopsSkipHeadersOnlyOnceEveryGroupDoesSo) {
  GroupTable table{.groups = {{.store_format = 6}, {.store_format = 5}}};
  Request request = with_stop("assistant");
  EXPECT_EQ(fit_to_store_formats(request, table).error().status, 503);

  Request other = with_stop("User:");
  ASSERT_TRUE(fit_to_store_formats(other, table));
  EXPECT_EQ(other.generation, Generation{.stop = {"User:"}});
  EXPECT_EQ(other.presentation, Presentation().encode());

  table.groups[1].store_format = 6;
  ASSERT_TRUE(fit_to_store_formats(request, table));
  EXPECT_EQ(request.generation, with_stop("assistant").generation);
  EXPECT_NE(request.presentation[0], Presentation().encode()[0]);
  EXPECT_TRUE(Presentation::decode(request.presentation));
}

TEST(StoreFormat, NoLaterNewsOrGroupUndoesAnUpgrade) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    Census census;
    census.merge(GroupFact{});
    bool is_upgraded = false;
    for (int step = 0; step < 20; ++step) {
      GroupTable table;
      bool all_tell_of_it = true;
      for (GroupId group = 0; group < 2 || random() % 2 == 0; ++group) {
        table.groups.push_back({.group = group, .store_format = std::array{0U, 5U, 6U, 6U}[random() % 4]});
        all_tell_of_it &= table.groups.back().store_format == 6;
      }
      is_upgraded |= all_tell_of_it;
      Census newcomer;
      newcomer.merge(census.facts());
      newcomer.complete(table);
      Request request = with_stop("assistant");
      ASSERT_EQ(fit_to_store_formats(request, table).has_value(), is_upgraded) << seed;
      census.note_formats(table);
    }
  }
}

TEST(StoreFormat, GlmsAnswersKeepTheReleasedItemsUntilEveryGroupHasTheNewerOne) {
  const Presentation presentation{.format = AnswerFormat{.calls = CallSyntax::kPairs, .keeps_strays = true}};
  for (const uint32_t format : {5, 6}) {
    Request request{.presentation = presentation.encode() + presentation.encode_rest({})};
    ASSERT_TRUE(fit_to_store_formats(request, {.groups = {{.store_format = format}}}));
    EXPECT_EQ(Presentation::decode(request.presentation).value().format.value().keeps_strays, format == 6);
  }
}

}  // namespace
}  // namespace moehub
