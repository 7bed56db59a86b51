#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

struct Suspension : ServerFixture {
  void sleep_for(Micros time) {
    network_.suspend(lane_.self().node());
    network_.run_for(time);
    network_.resume(lane_.self().node());
    network_.set_wall_error(lane_.self().node(), 0);
    reply(ClockCorrection{.checked_offset = lane_.wall() - lane_.now()});
  }
};

TEST_F(Suspension, AgesARequestThatIsSentAgain) {
  start();
  call("POST", "/v1/responses", {{"input", "hello"}}, {{"idempotency-key", "one"}});
  for (const Micros total : {kSecond / 2, 2 * kSecond, 60 * kSecond}) {
    const Submit before = last<Submit>();
    sleep_for(total - before.age);
    reply(TooLate{before.reader, lane_.wall()});
    reply(KeyedFound{last<FindKeyed>().reader});
    EXPECT_GE(last<Submit>().age, total);
    EXPECT_LT(last<Submit>().age, total + kSecond / 10);
  }
}

TEST_F(Suspension, EndsACancelThatCouldReachAKeysSecondStream) {
  start();
  const ClientPtr client = call("POST", "/v1/streams/" + StreamId{1, 2}.to_string() + "/cancel");
  const Cancel cancel = last<Cancel>();
  sleep_for(2 * HttpLimits().deadline);
  reply(TooLate{cancel.reader, lane_.wall()});
  EXPECT_EQ(control_.count<Cancel>(), 1);
  EXPECT_EQ(client->response.status, 503);
}

TEST_F(Suspension, DoesNotAgeALaterRequest) {
  start();
  sleep_for(2 * HttpLimits().deadline);
  call("POST", "/v1/responses", {{"input", "hello"}});
  EXPECT_LT(last<Submit>().age, kSecond / 10);
}

TEST_F(Suspension, TellsTheCoordinatorWhenAFollowUpsSourceWasRead) {
  start();
  call("POST", "/v1/responses", {{"input", "hello"}});
  const Submit parent = accept();
  finish_with(parent.reader, {300}, Finish::kLength);
  call("POST", "/v1/responses",
       {{"input", "more"}, {"previous_response_id", "resp_" + parent.id.to_string()}});
  const ReaderId reader = last<Attach>().reader;
  reply(Opened{reader, parent.id, parent.request, 1, true, /*wall=*/1234});
  finish_with(reader, {300}, Finish::kLength);
  EXPECT_EQ(last<Submit>().sources_read.oldest_in(parent.id.group()).read_wall, 1234);
}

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
