#include "api/shapes/store_format.h"

#include <gtest/gtest.h>

#include <random>

#include "api/shapes/presentation.h"
#include "groups/census.h"

namespace moehub {
namespace {

using Slips = AnswerFormat::Slips;

std::string saved_for(Shape shape, const GroupTable& table) {
  const Presentation presentation{
      .shape = shape, .format = AnswerFormat{.calls = CallSyntax::kTagged, .slips = Slips::kAwaited}};
  Request request{.presentation = presentation.encode() + presentation.encode_rest({})};
  EXPECT_FALSE(fit_to_store_formats(request, table));
  return request.presentation;
}

Slips slips_in(const std::string& saved) { return Presentation::decode(saved).value().format.value().slips; }

TEST(StoreFormat, CallsAreReadAsReleasedUntilEveryGroupHasTheNewerFormat) {
  for (const auto& [shape, released] :
       {std::pair{Shape::kChat, Slips::kMarked}, {Shape::kResponse, Slips::kSeen}}) {
    const std::string earlier =
        saved_for(shape, {.groups = {{.store_format = 7}, {.store_format = 6}}, .common_format = 6});
    const std::string later = saved_for(shape, {.groups = {{.store_format = 7}, {.store_format = 7}}});
    EXPECT_EQ(slips_in(earlier), released);
    EXPECT_EQ(slips_in(later), Slips::kAwaited);
    EXPECT_EQ(earlier[0], Presentation().encode()[0]);
    EXPECT_NE(later[0], earlier[0]);
  }
}

TEST(StoreFormat, NoLaterNewsOrGroupUndoesAnUpgrade) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    Census census;
    census.merge(GroupFact{.common_format = 6});
    bool is_upgraded = false;
    for (int step = 0; step < 20; ++step) {
      GroupTable table;
      bool all_tell_of_it = true;
      for (GroupId group = 0; group < 2 || random() % 2 == 0; ++group) {
        table.groups.push_back({.group = group, .store_format = std::array{0U, 6U, 7U, 7U}[random() % 4]});
        all_tell_of_it &= table.groups.back().store_format == 7;
      }
      is_upgraded |= all_tell_of_it;
      Census newcomer;
      newcomer.merge(census.facts());
      newcomer.complete(table);
      ASSERT_EQ(slips_in(saved_for(Shape::kResponse, table)) == Slips::kAwaited, is_upgraded) << seed;
      census.note_formats(table);
    }
  }
}

TEST(StoreFormat, ANewClusterNeverReadsCallsAsAnEarlierRelease) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    Census census;
    census.merge(GroupFact{});
    for (int step = 0; step < 20; ++step) {
      GroupTable table;
      for (GroupId group = 0; group < 1 || random() % 2 == 0; ++group)
        table.groups.push_back({.group = group, .store_format = std::array{0U, 6U, 6U, 7U}[random() % 4]});
      census.complete(table);
      ASSERT_EQ(slips_in(saved_for(Shape::kResponse, table)), Slips::kAwaited) << seed;
      census.note_formats(table);
    }
  }
}

}  // namespace
}  // namespace moehub
