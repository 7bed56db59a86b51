#include "api/shapes/presentation.h"

#include <gtest/gtest.h>
#include <boost/algorithm/hex.hpp>

namespace moehub {
namespace {

std::string hex_of(const Presentation& presentation) {
  return boost::algorithm::hex(presentation.encode() + presentation.encode_rest({}));
}

// A field that has been appended since has its default in both.
TEST(Presentation, ReadsWhatWasReleased) {
  const Presentation presentation{
      .shape = Shape::kResponse,
      .turns =
          {{{"tool", "a", {.name = "b", .reasoning = "", .calls = {{"c", "d", "e"}}, .answered_call = "f"}},
            {"user", "g"}}},
      .echoed = "{}",
      .created = 1,
      .format = AnswerFormat{.calls = CallSyntax::kPairs,
                             .has_think_tags = true,
                             .start = AnswerFormat::Start::kInText,
                             .shows_one_call = true,
                             .markers = {{.token = 2, .name = "h"}},
                             .text_parameters = {{.tool = "i", .name = "j", .may_be_null = true}},
                             .text_is_json = true}};
  const std::string saved_by_0_10 =
      "0102000000FFFFFFFF0200000004000000746F6F6C010000006104000000757365720100000067020000007B7D010000"
      "00000000000000000000000000000000000000000000000000000000000A1B08031001180220012A0508021201683208"
      "0A016912016A1801380112130A016212001A090A01631201641A016522016612022200";
  EXPECT_EQ(hex_of(Presentation::decode(boost::algorithm::unhex(saved_by_0_10)).value()),
            hex_of(presentation));
}

}  // namespace
}  // namespace moehub
