// Requests that wait on their API lane: for their key's slots, or as flex for spare capacity.

#include <gtest/gtest-spi.h>

#include "server_fixture.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

using nlohmann::json;

class ApiWaiting : public ServerFixture {
 protected:
  void start_with(const KeyHolder& holder, const HttpLimits& limits = {}) {
    key_ = {{"authorization", "Bearer " + add_key(file_, holder).value()}};
    start(file_, limits);
  }
  ClientPtr ask(json fields = json::object()) {
    fields.update({{"prompt", "hello"}, {"stream", true}});
    return call("POST", "/v1/completions", fields, key_);
  }
  void end(const Submit& submit) {
    finish_with(submit.reader, {5}, Finish::kLength);
    settle();
  }
  void refuse_last() { reply(Refused{last<Submit>().reader, Refusal::kOverloaded}); }

  TempDir folder_;
  std::filesystem::path file_ = folder_.path() / "keys.toml";
  HttpHeaders key_;
};

TEST_F(ApiWaiting, AKeyAtItsLimitIsServedByPriorityAndThenByArrival) {
  start_with({.name = "ann", .max_streams = 1});
  ask();
  Submit running = accept();
  for (const int seed : {2, 3}) ask({{"seed", seed}});
  ask({{"seed", 4}, {"priority", 1}});
  ask({{"seed", 9}, {"priority", -2}})->gone = true;
  ask({{"seed", 1}, {"priority", -1}});
  for (const int seed : {1, 2, 3, 4}) {
    network_.run_for(Settings().queue_timeout - 2 * kSecond);
    ASSERT_EQ(control_.count<Submit>(), seed);
    end(running);
    running = accept();
    EXPECT_EQ(running.request.generation.sampling.seed, seed);
  }
}

TEST_F(ApiWaiting, AKeysLineThatIsFullOrStandsStillGives429) {
  start_with({.name = "ann", .max_streams = 1}, {.queued_for_slots = 1});
  ask();
  accept();
  const ClientPtr waiting = ask();
  EXPECT_EQ(ask()->response.status, 429);
  network_.run_for(Settings().queue_timeout - kSecond);
  EXPECT_EQ(waiting->response.status, 0);
  network_.run_for(2 * kSecond);
  EXPECT_EQ(waiting->json()["error"]["code"], "too_many_streams");
}

TEST_F(ApiWaiting, ARevokedKeysRequestsStopWaiting) {
  start_with({.name = "ann", .max_streams = 1});
  ask();
  accept();
  const ClientPtr waiting = ask();
  ASSERT_TRUE(revoke_key(file_, "ann"));
  network_.run_for(kSecond);
  EXPECT_EQ(waiting->response.status, 401);
  EXPECT_EQ(control_.count<Submit>(), 1);
}

TEST_F(ApiWaiting, AFlexRequestIsSentAgainUntilThereIsRoom) {
  start_with({.name = "ann", .flex_only = true});
  const ClientPtr client = ask({{"service_tier", "default"}});
  for (size_t tries = 1; tries <= 5; ++tries) {
    ASSERT_EQ(control_.count<Submit>(), tries);
    refuse_last();
    network_.run_for(kSecond);
  }
  end(accept());
  EXPECT_EQ(client->events().at(0)["service_tier"], "flex");
}

TEST_F(ApiWaiting, FlexRequestsAreBoundedInNumberAndInTime) {
  start_with({.name = "ann"}, {.deadline = 60 * kSecond, .queued_flex = 100});
  std::vector<ClientPtr> clients;
  for (int count = 0; count < 101; ++count) {
    clients.push_back(ask({{"service_tier", "flex"}, {"seed", count}}));
    const std::vector<Submit> all = control_.all<Submit>();
    const auto seed = [](const Submit& submit) { return submit.request.generation.sampling.seed; };
    reply(Refused{std::ranges::find(all, count, seed)->reader, Refusal::kOverloaded});
  }
  EXPECT_EQ(clients[99]->response.status, 0);
  EXPECT_EQ(clients[100]->response.status, 429);
  network_.run_for(61 * kSecond);
  EXPECT_EQ(clients[99]->response.status, 429);
}

TEST_F(ApiWaiting, ATierOrPriorityOfTheWrongTypeIsRefusedByName) {
  start_with({.name = "ann"});
  for (const char* field : {"service_tier", "priority"})
    EXPECT_EQ(ask({{field, 1.5}})->json()["error"]["param"], field);
}

TEST_F(ApiWaiting, AListThatALoweredLimitShutsOutLeavesItsKeysLine) {
  start_with({.name = "ann", .max_streams = 2});
  ask();
  const Submit running = accept();
  const ClientPtr list = ask({{"service_tier", "flex"}, {"n", 2}});
  ask({{"service_tier", "flex"}});
  ASSERT_TRUE(change_key(file_, "ann", {.max_streams = 1}, network_.lane(Address::of(1)).wall()));
  network_.run_for(kSecond);
  end(running);
  network_.run_for(kSecond);
  EXPECT_EQ(list->response.status, 400);
  EXPECT_EQ(control_.count<Submit>(), 2);
}

TEST_F(ApiWaiting, ARequestThatIsAlwaysOvertakenShouldHearOfItBeforeItsDeadline) {
  start_with({.name = "ann", .max_streams = 1});
  ask();
  Submit running = accept();
  const ClientPtr passed = ask({{"priority", 1}});
  for (int turn = 0; turn < 20; ++turn) {
    ask();
    network_.run_for(Settings().queue_timeout / 2);
    end(running);
    running = accept();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(passed->response.status, 0), "status");
}

}  // namespace
}  // namespace moehub
