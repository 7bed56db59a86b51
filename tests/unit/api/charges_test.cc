#include "support/temp_dir.h"
#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using ApiCharges = ServerFixture;

TEST_F(ApiCharges, AListsClientGetsNothingUntilEveryChoiceIsCharged) {
  start();
  charges_lists_ = false;
  for (const bool is_saved : {false, true}) {
    const ClientPtr client =
        call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}, {"stream", true}});
    const std::vector<Submit> submits = control_.all<Submit>();
    for (const Submit& one : std::span(submits).last(2)) {
      EXPECT_TRUE(one.request.needs_verdict);
      reply(Opened{one.reader, one.id, one.request});
      reply(Delivered{one.reader, 0, {300}});
    }
    reply(Ended{control_.all<ListBegan>().rbegin()[1].reader});
    EXPECT_EQ(client->response.status, 0);
    if (is_saved) reply(Ended{last<ListBegan>().reader});
    for (int tries = 0; tries < 100 && client->response.status == 0; ++tries) {
      reply(Refused{last<ListBegan>().reader, Refusal::kUnavailable});
      network_.run_for(kSecond / 4);
    }
    EXPECT_EQ(client->response.status, is_saved ? 200 : 503);
    EXPECT_EQ(client->header("X-Stream-Id").empty(), !is_saved);
    EXPECT_TRUE(is_saved || client->json()["error"]["code"] == "outcome_unknown");
  }
}

TEST_F(ApiCharges, ARefusedResumeWhoseSlotHasGoneToAnotherKeepsNothingComputing) {
  const TempDir folder;
  const std::filesystem::path file = folder.path() / "keys.toml";
  const HttpHeaders key{
      {"authorization", "Bearer " + add_key(file, {.name = "ann", .max_streams = 1}).value()}};
  start(file);
  const nlohmann::json body{{"prompt", "hello"}, {"max_tokens", 2}, {"stream", true}};
  call("POST", "/v1/completions", body, key);
  const Submit first = accept();
  finish_with(first.reader, {300, 301}, Finish::kLength);

  const StreamId left{first.id.high, first.id.low + 1};
  const ClientPtr resume = call("GET", "/v1/streams/" + left.to_string() + "?from=9", {}, key);
  const ClientPtr next_in_line = call("POST", "/v1/completions", body, key);
  const ReaderId reader = last<Attach>().reader;
  reply(Opened{reader, left, first.request, 1});
  network_.run_for(kSecond / 2);
  EXPECT_EQ(resume->response.status, 400);
  EXPECT_EQ(control_.count<Submit>(), 2);
  EXPECT_EQ(last<Detach>().reader, reader);
  EXPECT_FALSE(last<Detach>().with_grace);
}

}  // namespace
}  // namespace moehub
