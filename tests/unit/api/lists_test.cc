// What a request with several choices costs its key, and when its choices may be sent.

#include "support/temp_dir.h"
#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

class ApiLists : public ServerFixture {
 protected:
  void SetUp() override {
    const std::filesystem::path file = folder_.path() / "keys.toml";
    key_ = {{"authorization", "Bearer " + add_key(file, {.name = "ann", .max_streams = 2}).value()}};
    start(file, {.queued_for_slots = 0});
  }
  ClientPtr ask_for(int choices) {
    return call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", choices}, {"stream", true}}, key_);
  }

  TempDir folder_;
  HttpHeaders key_;
};

TEST_F(ApiLists, ItsChoicesStillCountAgainstTheLimitOnceTheyAreCharged) {
  ask_for(2);
  for (const Submit& one : control_.all<Submit>()) reply(Opened{one.reader, one.id, one.request});
  ASSERT_EQ(control_.count<ListBegan>(), 2);
  for (const ListBegan& began : control_.all<ListBegan>()) reply(Ended{began.reader});
  EXPECT_EQ(ask_for(1)->response.status, 429);
}

TEST_F(ApiLists, AChoiceThatIsBeingSavedWhenItsListIsRefusedIsTakenBackToo) {
  const ClientPtr client = ask_for(2);
  const std::vector<Submit> submits = control_.all<Submit>();
  reply(Refused{.reader = submits.at(1).reader, .why = Refusal::kOverloaded, .never_fits = true});
  EXPECT_EQ(client->response.status, 400);
  ASSERT_EQ(control_.count<Erase>(), 1);
  EXPECT_EQ(last<Erase>().id, submits[0].id);
  EXPECT_TRUE(last<Erase>().refused);
}

TEST_F(ApiLists, AnUnstreamedListThatFailsOnceItIsChargedTellsAllItsIds) {
  for (const Refusal why : {Refusal::kStalled, Refusal::kUnavailable, Refusal::kWrongModel}) {
    control_.clear();
    const ClientPtr client = call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}}, key_);
    const std::vector<Submit> submits = control_.all<Submit>();
    for (const Submit& one : {submits.at(1), submits.at(0)}) reply(Opened{one.reader, one.id, one.request});
    reply(Refused{submits[1].reader, why});
    EXPECT_EQ(client->header("X-Stream-Id"), submits[0].id.to_string() + "," + submits[1].id.to_string());
    EXPECT_EQ(client->json()["error"]["resumable"], why != Refusal::kWrongModel);
  }
}

TEST_F(ApiLists, ARetryWhoseFirstChoiceHasFailedTellsTheIdsThatAreSaved) {
  key_.emplace_back("idempotency-key", "a");
  using Lack = std::optional<Refusal>;
  for (const Lack lack : {Lack(), Lack(Refusal::kNotFound), Lack(Refusal::kOverloaded)}) {
    const ClientPtr client = call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}}, key_);
    const auto first = last<Submit>();
    reply(Opened{first.reader, first.id, first.request});
    reply(KeyedFound{last<FindKeyed>().reader});
    const auto second = last<Submit>();
    finish_with(first.reader, {300}, Finish::kDeadline);
    lack ? reply(Refused{second.reader, *lack}) : reply(Opened{second.reader, second.id, second.request});
    network_.run_for(kSecond);
    nlohmann::json error = client->json()["error"];
    EXPECT_EQ(error["code"], "deadline_exceeded");
    EXPECT_EQ(client->header("X-Stream-Id"), lack ? "" : first.id.to_string() + "," + second.id.to_string());
    EXPECT_EQ(error["stream_ids"], lack ? nlohmann::json::array({first.id.to_string()}) : nlohmann::json());
  }
}

TEST_F(ApiLists, AStreamedRetryThatFailsLooksForItsOtherChoicesAndBeginsNone) {
  key_.emplace_back("idempotency-key", "a");
  enum class Second : uint8_t { kSaved, kErased, kNeverSaved, kOutOfReach };
  for (const Second second : {Second::kSaved, Second::kErased, Second::kNeverSaved, Second::kOutOfReach}) {
    const ClientPtr client = ask_for(2);
    const Submit first = accept();
    control_.clear();
    finish_with(first.reader, {300}, Finish::kCancelled);
    const auto find = last<FindKeyed>();
    EXPECT_TRUE(find.query.withdraws);
    std::set<std::string> saved{first.id.to_string()};
    if (second == Second::kOutOfReach) {
      reply(Refused{find.reader, Refusal::kUnavailable});
    } else if (second == Second::kNeverSaved) {
      reply(KeyedFound{find.reader});
    } else {
      reply(KeyedFound{find.reader, find.query.id});
      EXPECT_TRUE(last<Attach>().passive);
      if (second == Second::kErased) {
        reply(Refused{last<Attach>().reader, Refusal::kNotFound});
      } else {
        replay({.id = find.query.id, .request = first.request}, {300}, Finish::kLength);
        saved.insert(find.query.id.to_string());
      }
    }
    // A final error would hide a choice that may be saved.
    EXPECT_EQ(client->response.status, second == Second::kOutOfReach ? 503 : 409);
    EXPECT_EQ(client->json()["error"]["stream_ids"], nlohmann::json(saved));
    EXPECT_EQ(control_.count<Submit>(), 0);
    EXPECT_EQ(control_.count<Attach>(), second == Second::kSaved || second == Second::kErased);
    control_.clear();
  }
}

TEST_F(ApiLists, ItsFirstChoiceAwaitsTheVerdictForAsLongAsAllCanRunInTurn) {
  call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}}, key_);
  EXPECT_GT(last<Submit>().request.refusable_for, 2 * HttpLimits().deadline);
}

TEST_F(ApiLists, AChoiceThatWaitedForItsTurnIsSentOnlyIfItsStreamIsStillKept) {
  const ClientPtr client = ask_for(2);
  const std::vector<Submit> submits = control_.all<Submit>();
  for (const Submit& one : submits) reply(Opened{one.reader, one.id, one.request});
  finish_with(submits[1].reader, {300, 301}, Finish::kLength);
  network_.run_for(3 * kSecond);
  reply(Delivered{submits[0].reader, 0, {300}});
  network_.run_for(kSecond);
  EXPECT_EQ(client->events().size(), 1);
  reply(FoundErased{.kept = {submits[1].id}, .asked_at = last<AskWhichErased>().asked_at});
  EXPECT_GE(client->events().size(), 3);
}

TEST_F(ApiLists, AShortPromptsAnswerDoesNotWaitForALongOnes) {
  const ClientPtr client =
      call("POST", "/v1/completions", {{"prompt", {"long", "short"}}, {"stream", true}}, key_);
  const std::vector<Submit> submits = control_.all<Submit>();
  for (const Submit& one : submits) reply(Opened{one.reader, one.id, one.request});
  finish_with(submits.at(1).reader, {300, 301}, Finish::kLength);
  EXPECT_GE(client->events().size(), 2);
}

TEST_F(ApiLists, APromptIsCachedOnlyAsFarAsItWasForEveryChoice) {
  const ClientPtr client = call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}}, key_);
  for (uint32_t cached = 2; Submit one : control_.all<Submit>()) {
    one.request.cached_tokens = cached--;
    reply(Opened{one.reader, one.id, one.request});
  }
  for (const Submit& one : control_.all<Submit>()) finish_with(one.reader, {300}, Finish::kLength);
  EXPECT_EQ(client->json()["usage"]["prompt_tokens_details"]["cached_tokens"], 1);
}

}  // namespace
}  // namespace moehub
