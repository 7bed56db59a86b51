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

}  // namespace
}  // namespace moehub
