// A request whose model's name moves while it waits.

#include "server_fixture.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr uint64_t kNewModel = 7;

class ApiReordering : public ServerFixture {
 protected:
  void start_with(const KeyHolder& holder, const HttpLimits& limits = {}) {
    key_ = {{"authorization", "Bearer " + add_key(folder_.path() / "keys.toml", holder).value()}};
    start(folder_.path() / "keys.toml", limits);
  }
  ClientPtr ask(json fields = json::object()) {
    fields.update({{"prompt", "hello"}, {"max_tokens", 1}});
    return call("POST", "/v1/completions", fields, key_);
  }
  void switch_model() {
    front_->set_models(Catalogue::of_one({*find_preset("tiny"), kNewModel, tokenizer_}));
  }
  void answer(const Submit& submit) {
    reply(Opened{submit.reader, submit.id, submit.request});
    finish_with(submit.reader, {5}, Finish::kLength);
    network_.run_for(kSecond);
  }

  TempDir folder_;
  HttpHeaders key_;
};

TEST_F(ApiReordering, AKeysLineGoesToTheNewModelInItsOrderAndIsCountedOnce) {
  start_with({.name = "ann", .max_streams = 1, .requests_per_minute = 4});
  std::vector<ClientPtr> clients;
  for (const int seed : {0, 1, 2, 3}) clients.push_back(ask({{"seed", seed}}));
  switch_model();
  for (const int seed : {0, 1, 2, 3}) {
    const auto submit = last<Submit>();
    EXPECT_EQ(submit.request.generation.sampling.seed, seed);
    EXPECT_EQ(submit.request.model_fingerprint, seed == 0 ? 0 : kNewModel);
    answer(submit);
    EXPECT_EQ(clients[seed]->response.status, 200);
  }
}

TEST_F(ApiReordering, SoDoesAFlexRequest) {
  start_with({.name = "ann", .flex_only = true});
  const ClientPtr client = ask();
  reply(Refused{last<Submit>().reader, Refusal::kOverloaded});
  switch_model();
  network_.run_for(kSecond);
  EXPECT_EQ(last<Submit>().request.model_fingerprint, kNewModel);
  answer(last<Submit>());
  EXPECT_EQ(client->response.status, 200);
}

TEST_F(ApiReordering, AndAFlexListThatHasNotBegun) {
  start_with({.name = "ann", .flex_only = true});
  ask({{"n", 2}});
  for (const Submit& submit : control_.all<Submit>()) reply(Refused{submit.reader, Refusal::kOverloaded});
  switch_model();
  network_.run_for(kSecond);
  EXPECT_EQ(last<Submit>().request.model_fingerprint, kNewModel);
}

TEST_F(ApiReordering, OneThatWasLetInIsNotTurnedAwayForThoseWhoCameLater) {
  start_with({.name = "ann"}, {.readers_bytes = 256 << 10});
  const ClientPtr client = ask({{"service_tier", "flex"}});
  const auto first = last<Submit>();
  while (ask()->response.status == 0) ASSERT_LT(control_.count<Submit>(), 1000);
  switch_model();
  reply(Refused{first.reader, Refusal::kUnavailable});
  EXPECT_EQ(client->response.status, 0);
  EXPECT_EQ(last<Submit>().request.model_fingerprint, kNewModel);
}

TEST_F(ApiReordering, OneThatTheOldGroupRefusesTriesTheNewModelOnce) {
  start_with({.name = "ann"});
  const ClientPtr client = ask();
  switch_model();
  reply(Refused{last<Submit>().reader, Refusal::kUnavailable});
  EXPECT_EQ(client->response.status, 0);
  EXPECT_EQ(last<Submit>().request.model_fingerprint, kNewModel);
  reply(Refused{last<Submit>().reader, Refusal::kUnavailable});
  EXPECT_EQ(client->response.status, 503);
}

TEST_F(ApiReordering, OneThatMayBeSavedIsNotSentAgain) {
  start_with({.name = "ann"});
  const ClientPtr client = ask();
  switch_model();
  reply(Refused{last<Submit>().reader, Refusal::kOutcomeUnknown});
  EXPECT_EQ(client->json()["error"]["code"], "outcome_unknown");
  EXPECT_EQ(control_.count<Submit>(), 1);
}

TEST_F(ApiReordering, AListThatIsRefusedInPartIsTakenBackAndBeginsAfresh) {
  start_with({.name = "ann", .max_streams = 2});
  const ClientPtr client = ask({{"n", 2}});
  const std::vector<Submit> first = control_.all<Submit>();
  answer(first.at(0));
  switch_model();
  reply(Refused{first.at(1).reader, Refusal::kUnavailable});
  EXPECT_EQ(last<Erase>().id, first[0].id);
  const std::vector<Submit> all = control_.all<Submit>();
  ASSERT_EQ(all.size(), 4);
  for (const Submit& submit : {all[2], all[3]}) EXPECT_EQ(submit.request.model_fingerprint, kNewModel);
  EXPECT_EQ(client->response.status, 0);
}

}  // namespace
}  // namespace moehub
