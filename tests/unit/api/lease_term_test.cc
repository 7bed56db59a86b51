#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using LeaseTerm = ServerFixture;

TEST_F(LeaseTerm, ALaneThatHearsNothingStopsWithinASecondOfTheEarliestConfirmationOfAnErasure) {
  start();
  for (const bool was_called_kept : {false, true}) {
    const ClientPtr client = call("POST", "/v1/responses", {{"input", "hello"}, {"stream", true}});
    const Submit submit = accept();
    client->stalled = client->can_pause = true;
    finish_with(submit.reader, {300, 301}, Finish::kStop);
    if (was_called_kept) {
      network_.run_for(kSecond / 2);
      reply(FoundErased{.kept = {submit.id}, .asked_at = lane_.now()});
      network_.run_for(kErasureHoldBack);
    }
    network_.run_for(kSecond);
    const size_t events = client->events().size();
    client->stalled = false;
    client->on_change();
    network_.run_for(kSecond);
    EXPECT_EQ(client->events().size(), events);
  }
}

// Expected to fail; see journal/bugs/paused-reader-waits-past-its-stall-timeout.md.
TEST_F(LeaseTerm, APausedReaderShouldGetItsErrorAStallTimeoutAfterItsLastToken) {
  start();
  const ClientPtr client = call("POST", "/v1/completions", {{"prompt", "Hello"}, {"stream", true}});
  const Submit submit = accept();
  client->can_pause = true;
  reply(Delivered{submit.reader, 0, {300}});
  network_.run_for(8 * kSecond);
  ASSERT_EQ(client->events().size(), 1);
  client->stalled = true;
  network_.run_for(kSecond);
  client->stalled = false;
  network_.run_for(24 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(client->complete), "complete");
  network_.run_for(8 * kSecond);
  EXPECT_THAT(client->response.body, testing::HasSubstr("stalled"));
}

}  // namespace
}  // namespace moehub
