#include "base/request_identity.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

namespace moehub {
namespace {

std::string identity_of(const Request& request) {
  Bytes bytes;
  append_identity(request, bytes);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

TEST(RequestIdentity, IsWhatReleasedVersionsHashed) {
  Request request{.generation = {.prompt = {1, 2},
                                 .sampling = {.seed = 3, .temperature = 4, .top_p = 5, .top_k = 6},
                                 .max_tokens = 7,
                                 .ignore_eos = true,
                                 .stop = {"a"}},
                  .owner = 8,
                  .model_fingerprint = 9,
                  .background = true,
                  .presentation = "b"};
  const std::string head =
      "0200000001000000020000000300000000000000040000000500000006000000"
      "0700000001";
  const std::string tail =
      "010000000100000061"
      "08000000000000000900000000000000010100000062" +
      std::string(32, '0');
  EXPECT_EQ(identity_of(request), head + tail);

  request.retention = 10;
  request.generation.extras =
      Extras{.presence_penalty = -1, .biases = {{11, 12}}, .top_logprobs = 13, .echo = true};
  const std::string extras =
      "ffffffff"
      "ffffffff000000000000010000000000"
      "010000000b0000000c000000"
      "010d0000000100";
  EXPECT_EQ(identity_of(request), head + extras + tail + "0a00000000000000");

  request.generation.extras->grammar = {14};
  EXPECT_EQ(identity_of(request), head + extras + tail + "0a00000000000000" + "020000000808" + "010000000e");
}

}  // namespace
}  // namespace moehub
