#include "api/shapes/store_format.h"

#include <gtest/gtest.h>

#include "api/shapes/presentation.h"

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
