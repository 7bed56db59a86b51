#include <gmock/gmock.h>

#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using ResponseErrorsTest = ServerFixture;

TEST_F(ResponseErrorsTest, AResumableErrorNeverNumbersItselfBeforeWhatTheClientHas) {
  start();
  call("POST", "/v1/responses", {{"input", "Hi"}, {"stream", true}});
  const Submit submit = accept();
  const ClientPtr client = call("GET", "/v1/streams/" + submit.id.to_string() + "?from=3");
  const ReaderId reader = last<Attach>().reader;
  reply(Opened{reader, submit.id, submit.request, 0});
  reply(Delivered{reader, 0, {100}});
  reply(Refused{reader, Refusal::kStalled, "no progress"});
  // The client has tokens 0 to 2, and token N is event N + 4.
  EXPECT_EQ(client->events().back()["sequence_number"], 6);
}

}  // namespace
}  // namespace moehub
