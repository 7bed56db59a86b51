#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using Suspension = ServerFixture;

// The kernel puts the wall clock right as it wakes.
TEST_F(Suspension, OneThatTheWallClockShowsHoldsTokensBackUntilTheirStreamIsSaidToBeKept) {
  start();
  const ClientPtr client = call("POST", "/v1/responses", {{"input", "hello"}, {"stream", true}});
  const Submit submit = accept();
  const size_t events = client->events().size();
  network_.suspend(lane_.self().node());
  finish_with(submit.reader, {300, 301}, Finish::kLength);
  network_.run_for(10 * kSecond);
  network_.resume(lane_.self().node());
  network_.set_wall_error(lane_.self().node(), 0);
  settle();
  EXPECT_EQ(client->events().size(), events);
  network_.run_for(kSecond);
  ASSERT_FALSE(client->complete);
  reply(FoundErased{.kept = {submit.id}, .asked_at = last<AskWhichErased>().asked_at});
  EXPECT_TRUE(client->complete);
  EXPECT_GT(client->events().size(), events + 1);
}

// Nothing shows that time has passed, so a bound is all that can be promised:
// journal/bugs/suspended-machine-delivers-erased-text.md.
TEST_F(Suspension, OneThatStopsEveryClockLetsHeldTokensPassForTwoSecondsAtMost) {
  start();
  const ClientPtr client = call("POST", "/v1/responses", {{"input", "hello"}, {"stream", true}});
  const Submit submit = accept();
  const size_t events = client->events().size();
  client->stalled = client->can_pause = true;
  finish_with(submit.reader, {300, 301}, Finish::kLength);
  network_.suspend(lane_.self().node());
  network_.run_for(10 * kSecond);
  network_.resume(lane_.self().node());
  network_.run_for(2 * kSecond);
  client->stalled = false;
  client->on_change();
  network_.run_for(kSecond);
  EXPECT_EQ(client->events().size(), events);
  reply(FoundErased{.ids = {submit.id}, .asked_at = last<AskWhichErased>().asked_at});
  EXPECT_TRUE(client->complete);
  EXPECT_EQ(client->events().size(), events + 1);
}

}  // namespace
}  // namespace moehub
