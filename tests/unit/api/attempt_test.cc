#include "api/shapes/attempt.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

TEST(KeyedAttempt, DiffersByTheLastDigitOfAnyIntegerThatReachesTheModel) {
  for (const std::string form :
       {R"({"response_format": {"schema": {"const": #}}})",
        R"({"text": {"format": {"schema": {"enum": [#]}}}})",
        R"({"tools": [{"parameters": {"maximum": #}}]})", R"({"documents": [{"id": #}]})",
        R"({"controls": {"a": -#}})", R"({"chat_template_kwargs": {"a": #}})"}) {
    const auto digest_with = [&](const char* digits) {
      const std::string body = std::string(form).replace(form.find('#'), 1, digits);
      return digest_of_schemas(nlohmann::json::parse(body), body);
    };
    EXPECT_NE(digest_with("10000000000000000000001"), digest_with("10000000000000000000002")) << form;
    EXPECT_EQ(digest_with("10000000000000000000001"), digest_with("10000000000000000000001 ")) << form;
  }
}

}  // namespace
}  // namespace moehub
