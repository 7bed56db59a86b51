// What a client can make an API lane hold or do.

#include <gmock/gmock.h>
#include <malloc.h>

#include "api/keys/gatekeeper.h"
#include "support/temp_dir.h"
#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using nlohmann::json;

TEST(SharedRoom, GivesOneOwnerHalfAndTheNextHalfOfTheRest) {
  const auto room = std::make_shared<SharedRoom>(1000);
  RoomShare first(room, 1);
  RoomShare second(room, 1);
  ASSERT_TRUE(first.try_resize(300));
  EXPECT_FALSE(second.try_resize_large(100));
  EXPECT_FALSE(second.try_resize(201));
  ASSERT_TRUE(second.try_resize(200));
  {
    RoomShare others(room, 2);
    EXPECT_FALSE(others.try_resize(251));
    EXPECT_TRUE(others.try_resize(250));
  }
  ASSERT_TRUE(second.try_resize(0));
  EXPECT_TRUE(first.try_resize(5000)) << "what is alone must fit some day";
}

TEST(SharedRoom, OneLargeRequestLeavesRoomForOthersSmallOnes) {
  const auto room = std::make_shared<SharedRoom>(1000);
  RoomShare earlier(room, 1);
  ASSERT_TRUE(earlier.try_resize(100));
  RoomShare large(room, 2);
  ASSERT_TRUE(large.try_resize(900));
  RoomShare small(room, 1);
  EXPECT_TRUE(small.try_resize(150));
  EXPECT_FALSE(small.try_resize(151));
  EXPECT_FALSE(RoomShare(room, 2).try_resize(1));
  EXPECT_FALSE(RoomShare(room, 3).try_resize(900)) << "only one at a time may overdraw the room";
}

class ApiBounds : public ServerFixture {
 protected:
  static constexpr uint32_t kTokens = 10'000;

  HttpHeaders new_key(const KeyHolder& holder) {
    return {{"authorization", "Bearer " + add_key(file_, holder).value()}};
  }
  ClientPtr ask(const HttpHeaders& key, const json& extra = json::object()) {
    json body{{"input", "hello"}, {"max_output_tokens", kTokens}, {"stream", true}};
    body.update(extra);
    return call("POST", "/v1/responses", body, key);
  }
  static void resume_taking(FakeClient& client) {
    client.stalled = false;
    client.on_change();
  }

  TempDir folder_;
  std::filesystem::path file_ = folder_.path() / "keys.toml";
  const std::vector<Token> tokens_ = std::vector<Token>(kTokens, 300);
};

TEST_F(ApiBounds, WritesNothingAfterTheEndOfAnAnswerWhoseStreamGoesOn) {
  const HttpHeaders key = new_key({.name = "ann", .max_streams = 1});
  start(file_);
  const ClientPtr client = ask(key, {{"background", true}});
  const Submit submit = accept();
  reply(Delivered{submit.reader, /*first_index=*/5, {300}});
  ASSERT_TRUE(client->complete);
  ASSERT_EQ(control_.count<Detach>(), 0);
  reply(Delivered{submit.reader, /*first_index=*/1});
  network_.run_for(30 * kSecond);
  EXPECT_EQ(client->writes, 2);
}

TEST_F(ApiBounds, ARevocationDoesNotWaitForTheKeepAlivePeriod) {
  const HttpHeaders key = new_key({.name = "ann"});
  start(file_, {.keep_alive_period = 3600 * kSecond});
  const ClientPtr client = ask(key);
  accept();
  ASSERT_TRUE(revoke_key(file_, "ann"));
  network_.run_for(kSecond / 2);
  EXPECT_EQ(client->events().back()["code"], "invalid_api_key");
}

TEST_F(ApiBounds, WordsLargePiecesOffTheLaneAndNothingElse) {
  start();
  ask({});
  finish_with(accept().reader, {300, 301}, Finish::kStop);
  EXPECT_EQ(answers_worded_away_, 0);

  const ClientPtr streamed = ask({});
  finish_with(accept().reader, tokens_, Finish::kLength);
  EXPECT_EQ(answers_worded_away_, 1);
  EXPECT_EQ(streamed->events().size(), 4 + kTokens + 4 + 1);

  const ClientPtr whole = ask({}, {{"stream", false}});
  finish_with(accept().reader, tokens_, Finish::kLength);
  EXPECT_EQ(answers_worded_away_, 2);
  EXPECT_EQ(whole->json()["usage"]["output_tokens"], kTokens);

  const Submit earlier = last<Submit>();
  ask({}, {{"previous_response_id", whole->json()["id"]}, {"max_output_tokens", 1}});
  replay(earlier, tokens_, Finish::kLength);
  EXPECT_EQ(answers_worded_away_, 3);
  EXPECT_GT(last<Submit>().request.generation.prompt.size(), kTokens / 2);
}

TEST_F(ApiBounds, AnAnswerWaitsForItsKeysRoomButNotForEver) {
  start({}, {.readers_bytes = 1 << 20});
  const auto ask_whole = [this] {
    ClientPtr client = ask({}, {{"stream", false}});
    client->stalled = true;
    finish_with(accept().reader, tokens_, Finish::kLength);
    return client;
  };
  std::vector<ClientPtr> clients{ask_whole()};
  while (clients.back()->complete && clients.size() < 100) clients.push_back(ask_whole());
  ASSERT_FALSE(clients.back()->complete);
  resume_taking(*clients.front());
  network_.run_for(kSecond);
  EXPECT_EQ(clients.back()->response.status, 200);

  const ClientPtr last_client = ask_whole();
  network_.run_for(40 * kSecond);
  EXPECT_EQ(last_client->response.status, 429);
  EXPECT_EQ(last_client->json()["error"]["resumable"], true);
  EXPECT_EQ(last_client->header("X-Stream-Id"), last<Submit>().id.to_string());
}

// Token 1 has 256 bytes.
std::shared_ptr<const Tokenizer> tokenizer_with_a_long_token() {
  const json vocabulary{{"a", 0}, {std::string(256, 'a'), 1}, {"b", 2}};
  const json file{{"pre_tokenizer", {{"type", "ByteLevel"}, {"add_prefix_space", false}}},
                  {"decoder", {{"type", "ByteLevel"}}},
                  {"model", {{"type", "BPE"}, {"merges", json::array()}, {"vocab", vocabulary}}}};
  return Tokenizer::from_checkpoint({{"tokenizer.json", file.dump()}}, find_preset("tiny").value()).value();
}

TEST_F(ApiBounds, AReaderNeitherDecodesNorKeepsAnEchoedPromptBeforeItIsDue) {
  tokenizer_ = tokenizer_with_a_long_token();
  start();
  constexpr size_t kPromptTokens = 8000;
  call("POST", "/v1/completions",
       {{"prompt", std::vector<Token>(kPromptTokens, 1)},
        {"max_tokens", 1},
        {"echo", true},
        {"stream", true}});
  const Submit submit = accept();
  const auto heap = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t before = heap();
  std::vector<ClientPtr> readers;
  for (int i = 0; i < 20; ++i) {
    readers.push_back(call("GET", "/v1/streams/" + submit.id.to_string()));
    reply(Opened{last<Attach>().reader, submit.id, submit.request});
  }
  EXPECT_LT(heap(), before + readers.size() * kPromptTokens * 256 / 4);
  finish_with(last<Attach>().reader, {0}, Finish::kLength);
  EXPECT_EQ(answers_worded_away_, 1);
  EXPECT_EQ(readers.back()->events().at(0)["choices"][0]["text"], std::string(kPromptTokens * 256 + 1, 'a'));
}

TEST_F(ApiBounds, AnswersTakeRoomByTheLengthOfTheirTokens) {
  tokenizer_ = tokenizer_with_a_long_token();
  constexpr size_t kRoom = 8 << 20;
  start({}, {.readers_bytes = kRoom});
  const std::vector<Token> long_tokens(2000, 1);
  const auto held_by_stalled_clients = [&](const json& body, const std::vector<Token>& words,
                                           uint32_t length) {
    std::vector<ClientPtr> clients;
    control_.clear();
    for (int i = 0; i < 40; ++i) clients.emplace_back(call("POST", "/v1/completions", body))->stalled = true;
    for (const Submit& submit : control_.all<Submit>()) {
      reply(Opened{submit.reader, submit.id, submit.request});
      reply(Delivered{submit.reader, 0, words, Finish::kLength});
      reply(Ended{submit.reader, Finish::kLength, length});
    }
    size_t bytes = 0;
    for (const ClientPtr& client : clients) {
      bytes += client->response.body.size();
      client->gone = true;
    }
    network_.run_for(kSecond);
    return bytes;
  };
  const auto within_its_share = testing::AllOf(testing::Gt(long_tokens.size() * 256), testing::Lt(kRoom / 2));
  EXPECT_THAT(held_by_stalled_clients({{"prompt", "a"}, {"max_tokens", 2000}}, long_tokens, 2000),
              within_its_share);
  EXPECT_THAT(held_by_stalled_clients({{"prompt", long_tokens}, {"max_tokens", 1}, {"echo", true}}, {0}, 1),
              within_its_share);
  // Each of these entries has 21 long tokens.
  EXPECT_THAT(held_by_stalled_clients({{"prompt", "a"}, {"max_tokens", 300}, {"logprobs", 20}},
                                      std::vector<Token>(300 * 42, 1), 300),
              testing::Lt(kRoom / 2));
}

TEST_F(ApiBounds, ManyShortChoicesThatNobodyTakesCountTooAndAreNotWorded) {
  const std::vector<Token> tokens(100, 300);
  start({}, {.readers_bytes = 8 << 20});
  std::vector<ClientPtr> clients;
  for (int round = 0; round < 100; ++round) {
    control_.clear();
    const ClientPtr client =
        call("POST", "/v1/completions", {{"prompt", "hi"}, {"n", 20}, {"max_tokens", 100}, {"stream", true}});
    if (client->complete) break;
    client->stalled = true;
    // As for a retry, whose streams have ended.
    for (const Submit& submit : control_.all<Submit>()) {
      reply(Opened{submit.reader, submit.id, submit.request, 100, true});
      finish_with(submit.reader, tokens, Finish::kLength);
    }
    EXPECT_EQ(client->response.body, "");
    clients.push_back(client);
  }
  ASSERT_THAT(clients.size(), testing::AllOf(testing::Gt(32), testing::Lt(80)));
  resume_taking(*clients.back());
  settle();
  EXPECT_EQ(clients.back()->events().size(), 20 * tokens.size() + 1);
}

TEST_F(ApiBounds, ClientsThatWaitForTheStatusShareOneQuery) {
  start();
  const std::vector clients{call("GET", "/status"), call("GET", "/status"), call("GET", "/status")};
  ASSERT_EQ(control_.count<StatusQuery>(), 1);
  reply(StatusReply{last<StatusQuery>().query, "1"});
  reply(StatusReply{last<StatusQuery>().query, "2"});
  EXPECT_EQ(control_.count<StatusQuery>(), 2);
  EXPECT_EQ(clients[0]->response.body + clients[1]->response.body + clients[2]->response.body, "122");
}

TEST_F(ApiBounds, AnErasureDropsTheTokensThatAClientHasNotTaken) {
  start();
  for (const bool ended : {false, true}) {
    const ClientPtr client = ask({});
    const Submit submit = accept();
    client->stalled = true;
    if (ended) {
      finish_with(submit.reader, tokens_, Finish::kLength);
      network_.run_for(kSecond);
      reply(FoundErased{{last<AskWhichErased>().streams.at(0).id}});
    } else {
      reply(Delivered{submit.reader, 0, tokens_});
      reply(Refused{submit.reader, Refusal::kNotFound});
    }
    resume_taking(*client);
    settle();
    ASSERT_EQ(client->events().size(), 4 + 1);
    EXPECT_EQ(client->events().back()["code"], "stream_not_found");
  }
}

TEST_F(ApiBounds, AReaderThatIsBehindWaitsForAMajorityThatAnswersLateOnlyUntilItStalls) {
  start({}, {.stall_timeout = 6 * kSecond});
  for (const bool recovers : {true, false}) {
    const ClientPtr client = ask({});
    const Submit submit = accept();
    client->stalled = client->can_pause = true;
    finish_with(submit.reader, tokens_, Finish::kLength);
    const auto answer_what_was_asked = [&](Micros ago) {
      reply(FoundErased{.kept = {submit.id}, .asked_at = lane_.now() - ago});
    };
    const auto answer_late = [&](int times) {
      for (; times > 0; --times) {
        answer_what_was_asked(2 * kSecond);
        network_.run_for(kSecond / 4);
      }
    };
    network_.run_for(2 * kSecond);
    answer_late(20);
    EXPECT_FALSE(client->paused.expired());
    recovers ? answer_what_was_asked(0) : answer_late(8);
    ASSERT_TRUE(client->paused.expired());
    resume_taking(*client);
    network_.run_for(kSecond);
    const json end = client->events().back();
    EXPECT_EQ(recovers ? end : end["code"], recovers ? "[DONE]" : "stalled");
  }
}

TEST_F(ApiBounds, AReaderThatIsBehindGetsNoMoreAfterAFreezeThatCouldOutlastAnErasure) {
  start({}, {.retention = 10 * kSecond});
  const ClientPtr client = ask({});
  const Submit submit = accept();
  client->stalled = client->can_pause = true;
  finish_with(submit.reader, tokens_, Finish::kLength);
  network_.pause(lane_.self().node());
  network_.run_for(25 * kSecond);
  network_.resume(lane_.self().node());
  settle();
  reply(FoundErased{.kept = {submit.id}, .asked_at = lane_.now()});
  resume_taking(*client);
  settle();
  EXPECT_EQ(client->events().back()["code"], "unavailable");
}

// What is worded for a paused connection would be sent when that is cut off, as the last events are.
TEST_F(ApiBounds, NothingIsWordedForAReaderThatIsPaused) {
  start();
  for (const bool kept : {true, false}) {
    const ClientPtr client = ask({});
    const Submit submit = accept();
    const size_t events = client->events().size();
    client->stalled = client->can_pause = true;
    finish_with(submit.reader, {300, 301}, Finish::kLength);
    network_.run_for(2 * kSecond);
    resume_taking(*client);
    network_.run_for(kSecond);
    ASSERT_EQ(client->events().size(), events);
    FoundErased answer{.asked_at = last<AskWhichErased>().asked_at};
    (kept ? answer.kept : answer.ids).push_back(submit.id);
    reply(answer);
    EXPECT_TRUE(client->complete);
    EXPECT_EQ(client->events().size() == events + 1, !kept);
  }
}

TEST_F(ApiBounds, TokensThatWaitedOutAFreezeAreSentOnlyIfTheirStreamIsStillKept) {
  start();
  for (const std::string fate : {"kept", "stream_not_found", "stalled"}) {
    const ClientPtr client = ask({});
    const Submit submit = accept();
    const size_t events = client->events().size();
    network_.pause(lane_.self().node());
    finish_with(submit.reader, {300, 301}, Finish::kLength);
    network_.run_for(10 * kSecond);
    network_.resume(lane_.self().node());
    settle();
    ASSERT_EQ(client->events().size(), events);
    const Micros asked_at = last<AskWhichErased>().asked_at;
    if (fate == "kept") {
      reply(FoundErased{.kept = {submit.id}, .asked_at = asked_at});
      EXPECT_EQ(client->events().back(), "[DONE]");
      continue;
    }
    if (fate == "stream_not_found") reply(FoundErased{.ids = {submit.id}, .asked_at = asked_at});
    network_.run_for(Settings().stall_timeout + kSecond);
    ASSERT_EQ(client->events().size(), events + 1);
    EXPECT_EQ(client->events().back()["code"], fate);
  }
}

TEST_F(ApiBounds, AKeyedRequestIsNotSentAgainAfterALongFreeze) {
  start({}, {.deadline = 60 * kSecond});
  for (const Micros frozen : {30 * kSecond, 90 * kSecond}) {
    const ClientPtr client = ask({{"idempotency-key", std::to_string(frozen)}});
    const size_t sent = control_.count<Submit>();
    network_.pause(lane_.self().node());
    control_lane_.send(lane_.self(), TooLate{last<Submit>().reader});
    network_.run_for(frozen);
    network_.resume(lane_.self().node());
    settle();
    reply(KeyedFound{last<FindKeyed>().reader});
    EXPECT_EQ(control_.count<Submit>() - sent, frozen < 60 * kSecond);
    EXPECT_EQ(client->response.status, frozen < 60 * kSecond ? 0 : 503);
    if (frozen < 60 * kSecond) accept();
  }
}

TEST_F(ApiBounds, RefusesToWordASavedRequestThatNoParserMade) {
  const std::function<void(Request&)> spoilers[] = {
      [](Request& request) { request.generation.prompt = {UINT32_MAX}; },
      [](Request& request) { request.generation.extras = Extras{.top_logprobs = INT32_MAX}; },
      [](Request& request) {
        const std::string nested =
            R"({"a":)" + std::string(1'000'000, '[') + std::string(1'000'000, ']') + "}";
        request.presentation = Presentation{.shape = Shape::kResponse, .echoed = nested}.encode();
      }};
  start();
  ask({});
  const Submit sound = accept();
  for (const auto& spoil : spoilers) {
    Submit submit = sound;
    spoil(submit.request);
    const ClientPtr client = call("GET", "/v1/responses/" + submit.id.to_string() + "/input_items");
    replay(submit, {}, Finish::kCancelled);
    EXPECT_EQ(client->response.status, 409);
  }
}

TEST_F(ApiBounds, ARefusedBackgroundRequestKeepsItsSlotOnlyIfItMayBeSaved) {
  HttpHeaders key = new_key({.name = "ann", .max_streams = 1});
  key.emplace_back("idempotency-key", "");
  start(file_, {.queued_for_slots = 0});
  for (const Refusal why : {Refusal::kUnavailable, Refusal::kOverloaded, Refusal::kOutcomeUnknown}) {
    key.back().second += "a";
    const ClientPtr client = ask(key, {{"background", true}});
    ASSERT_FALSE(client->complete);
    reply(Refused{last<Submit>().reader, why, "not now"});
    network_.run_for(kSecond);
    EXPECT_EQ(control_.count<Attach>(), why == Refusal::kOutcomeUnknown);
  }
  reply(Refused{last<Attach>().reader, Refusal::kUnavailable, "not now"});
  EXPECT_EQ(ask({key.front()})->response.status, 429);
}

TEST_F(ApiBounds, ADrainingCoordinatorKeepsABackgroundStreamsSlotWithoutReadingIt) {
  const HttpHeaders key = new_key({.name = "ann", .max_streams = 1});
  start(file_, {.queued_for_slots = 0});
  const ClientPtr client = ask(key, {{"background", true}, {"stream", false}});
  accept();
  ASSERT_TRUE(client->complete);
  for (const bool draining : {true, false}) {
    reply(GroupTable{.draining = draining});
    network_.run_for(kSecond);
    EXPECT_EQ(control_.count<Detach>(), 1);
    EXPECT_EQ(control_.count<Attach>(), !draining);
    EXPECT_EQ(ask(key)->response.status, 429);
  }
}

TEST_F(ApiBounds, AListIsRefusedOnlyIfNoneOfItsChoicesGetsOn) {
  start();
  const auto ask_for_two = [this] {
    control_.clear();
    return call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}});
  };
  const ClientPtr refused = ask_for_two();
  for (const Submit& submit : control_.all<Submit>())
    reply(Refused{submit.reader, Refusal::kOverloaded, "full"});
  EXPECT_EQ(refused->response.status, 429);

  const ClientPtr served = ask_for_two();
  const Submit first = control_.all<Submit>().front();
  reply(Opened{first.reader, first.id, first.request});
  reply(Refused{last<Submit>().reader, Refusal::kOverloaded, "full"});
  finish_with(first.reader, {2}, Finish::kStop);
  ASSERT_EQ(control_.count<Submit>(), 3);
  finish_with(accept().reader, {2}, Finish::kStop);
  EXPECT_EQ(served->json()["choices"].size(), 2);
}

// The first of two choices runs, and the second is refused for as long as it asks.
class ApiStreamedList : public ApiBounds {
 protected:
  static constexpr Micros kStallTimeout = 3 * kSecond;

  void SetUp() override {
    key_ = new_key({.name = "ann", .requests_per_minute = 2});
    start(file_, {.stall_timeout = kStallTimeout});
  }
  ClientPtr ask_for_two() {
    control_.clear();
    return call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}, {"stream", true}}, key_);
  }
  ClientPtr begin() {
    ClientPtr client = ask_for_two();
    first_ = control_.all<Submit>().at(0);
    reply(Opened{first_.reader, first_.id, first_.request});
    return client;
  }
  void refuse_second_for(Micros time, uint32_t streams_in_cluster) {
    const GroupNews group{.age = 0, .coordinators = {{.node = 1, .streams = streams_in_cluster}}};
    for (const Micros end = lane_.now() + time; lane_.now() < end; network_.run_for(kSecond / 4)) {
      reply(NewsForGateway{.table = {.groups = {group}}});
      reply(Refused{last<Submit>().reader, Refusal::kOverloaded, "the caches are full"});
    }
  }
  void expect_stopped_and_not_charged() {
    EXPECT_FALSE(control_.all<Detach>().at(0).with_grace);
    EXPECT_FALSE(ask_for_two()->complete);
  }

  HttpHeaders key_;
  Submit first_;
};

TEST_F(ApiStreamedList, WaitsForItsOwnChoicesToEnd) {
  const ClientPtr client = begin();
  refuse_second_for(kStallTimeout / 2, 5);
  finish_with(first_.reader, {2}, Finish::kStop);
  finish_with(accept().reader, {2}, Finish::kStop);
  EXPECT_EQ(client->events().back(), "[DONE]");
  EXPECT_EQ(control_.count<Erase>(), 0);
  EXPECT_EQ(ask_for_two()->json()["error"]["code"], "rate_limit_exceeded");
}

TEST_F(ApiStreamedList, IsTakenBackAtTheStallTimeoutInABusyCluster) {
  const ClientPtr client = begin();
  refuse_second_for(kStallTimeout + kSecond / 2, 5);
  EXPECT_EQ(client->response.status, 429);
  EXPECT_FALSE(last<Submit>().may_displace_mirrors);
  ASSERT_EQ(control_.count<Erase>(), 1);
  EXPECT_EQ(last<Erase>().id, first_.id);
  expect_stopped_and_not_charged();
}

TEST_F(ApiStreamedList, MayBeTriedAgainEvenIfItHadTheClusterToItself) {
  const ClientPtr client = begin();
  refuse_second_for(kStallTimeout + kSecond / 2, 1);
  EXPECT_TRUE(last<Submit>().may_displace_mirrors);
  ASSERT_EQ(client->response.status, 429);
  EXPECT_THAT(client->response.body, testing::HasSubstr("only 1 ran at once, because the caches are full"));
  EXPECT_EQ(control_.count<Erase>(), 1);
  expect_stopped_and_not_charged();
}

TEST_F(ApiStreamedList, TakesNoMirrorsRoomOnceAnotherHasThePlaceOfAChoice) {
  const HttpHeaders key = new_key({.name = "bob"});
  network_.run_for(kSecond);
  call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 3}, {"stream", true}}, key);
  const std::vector<Submit> submits = control_.all<Submit>();
  for (const Submit& one : {submits.at(0), submits.at(1)}) reply(Opened{one.reader, one.id, one.request});
  refuse_second_for(2 * kSecond, 2);
  ASSERT_TRUE(last<Submit>().may_displace_mirrors);
  finish_with(submits[0].reader, {2}, Finish::kStop);
  refuse_second_for(kSecond / 2, 2);
  EXPECT_FALSE(last<Submit>().may_displace_mirrors);
}

TEST_F(ApiStreamedList, KeepsItsChoicesForARetryWithItsKey) {
  key_.emplace_back("idempotency-key", "again");
  const ClientPtr client = begin();
  for (const Micros end = lane_.now() + 2 * kStallTimeout; !client->complete && lane_.now() < end;) {
    refuse_second_for(kSecond / 4, 1);
    reply(KeyedFound{last<FindKeyed>().reader});
  }
  EXPECT_EQ(client->response.status, 429);
  EXPECT_EQ(control_.count<Erase>(), 0);
  expect_stopped_and_not_charged();
}

TEST_F(ApiBounds, ARequestWithoutRoomIsNotChargedAndOneThatNeverFitsIsNotToldToTryAgain) {
  const HttpHeaders key = new_key({.name = "ann", .requests_per_minute = 1});
  start(file_);
  for (const bool never_fits : {false, true, false}) {
    const ClientPtr client = ask(key);
    ASSERT_FALSE(client->complete);
    reply(Refused{last<Submit>().reader, Refusal::kOverloaded, "full", 1, never_fits});
    EXPECT_EQ(client->response.status, never_fits ? 400 : 429);
  }
}

TEST_F(ApiBounds, AChoiceOfAnUnstreamedListThatMayBeSavedIsAskedForAgainUnderItsId) {
  start();
  call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}, {"stream", false}});
  const std::vector<Submit> first = control_.all<Submit>();
  reply(Refused{first[1].reader, Refusal::kOutcomeUnknown, "full"});
  reply(Opened{first[0].reader, first[0].id, first[0].request});
  ASSERT_EQ(control_.count<Submit>(), 3);
  EXPECT_EQ(last<Submit>().id, first[1].id);
  EXPECT_TRUE(last<Submit>().idempotent);
}

TEST_F(ApiBounds, AnErasureCutsOffAChoiceThatWaitsForItsTurn) {
  start();
  for (const bool ended : {false, true}) {
    control_.clear();
    const ClientPtr client =
        call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 3}, {"stream", true}});
    const std::vector<Submit> submits = control_.all<Submit>();
    const Submit& erased = submits.at(2);
    for (const Submit& one : {submits[0], submits[1]}) reply(Opened{one.reader, one.id, one.request});
    // As when a retry joins it: its tokens come in the same batch.
    control_lane_.send(lane_.self(),
                       Opened{erased.reader, erased.id, erased.request, /*saved_tokens=*/1, ended});
    if (ended) {
      finish_with(erased.reader, {300}, Finish::kLength);
      network_.run_for(kSecond);
      reply(FoundErased{{erased.id}});
    } else {
      reply(Delivered{erased.reader, 0, {300}});
      reply(Refused{erased.reader, Refusal::kNotFound});
    }
    EXPECT_TRUE(client->complete);
    for (const Submit& one : {submits[0], submits[1]}) finish_with(one.reader, {300}, Finish::kLength);
    ASSERT_EQ(client->events().size(), 1);
    EXPECT_EQ(client->events()[0]["error"]["code"], "stream_not_found");
  }
}

TEST_F(ApiBounds, AStreamedListThatHasNotBegunTellsOfAChoiceThatFails) {
  start();
  for (const bool stalls : {true, false}) {
    control_.clear();
    const ClientPtr client =
        call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}, {"stream", true}});
    const Submit first = control_.all<Submit>().front();
    reply(Opened{first.reader, first.id, first.request});
    stalls ? reply(Refused{first.reader, Refusal::kStalled, "no progress"})
           : reply(Ended{first.reader, Finish::kCancelled});
    ASSERT_TRUE(client->complete);
    EXPECT_EQ(client->json()["error"]["code"], stalls ? "stalled" : "cancelled");
  }
}

TEST_F(ApiBounds, AnswersThatTogetherAreMoreThanTheRoomAreAllSent) {
  start({}, {.readers_bytes = 1 << 20});
  const std::vector clients{
      call("POST", "/v1/completions", {{"prompt", "a"}, {"n", 4}, {"max_tokens", kTokens}}),
      call("POST", "/v1/completions", {{"prompt", "b"}, {"n", 4}, {"max_tokens", kTokens}})};
  const std::vector<Submit> submits = control_.all<Submit>();
  for (const Submit& submit : submits) reply(Opened{submit.reader, submit.id, submit.request});
  for (const size_t index : {0, 4, 1, 5, 2, 6, 3, 7})
    finish_with(submits.at(index).reader, tokens_, Finish::kLength);
  network_.run_for(kSecond);
  for (const ClientPtr& client : clients) {
    ASSERT_EQ(client->response.status, 200);
    EXPECT_EQ(client->json()["usage"]["completion_tokens"], 4 * kTokens);
  }
}

TEST_F(ApiBounds, AListPastAKeysLimitIsRefusedForGoodAndNoRefusedListIsCharged) {
  const HttpHeaders few_streams = new_key({.name = "ann", .max_streams = 8});
  const HttpHeaders slow = new_key({.name = "ben", .requests_per_minute = 10});
  start(file_);
  const auto ask_for = [this](const HttpHeaders& key, size_t prompts, size_t n = 1) {
    return call("POST", "/v1/completions", {{"prompt", std::vector<std::string>(prompts, "Hi")}, {"n", n}},
                key);
  };
  EXPECT_EQ(ask_for(few_streams, 9)->json()["error"]["param"], "prompt");
  EXPECT_EQ(ask_for(few_streams, 1, 9)->json()["error"]["param"], "n");
  EXPECT_EQ(ask_for(slow, 11)->response.status, 400);
  // Nothing else of it is read.
  const nlohmann::json costly{{"prompt", "Hi"}, {"n", 11}, {"response_format", "of no type"}};
  EXPECT_EQ(call("POST", "/v1/completions", costly, slow)->json()["error"]["param"], "n");
  ask_for(slow, 1);
  const ClientPtr early = ask_for(slow, 10);
  ASSERT_EQ(early->response.status, 429);
  network_.run_for(std::stoi(early->header("Retry-After")) * kSecond);
  ask_for(slow, 10);
  EXPECT_EQ(control_.count<Submit>(), 11);
}

TEST_F(ApiBounds, APollKeepsAStreamComputingOnlyWithASlot) {
  const HttpHeaders key = new_key({.name = "ann", .max_streams = 1});
  start(file_, {.queued_for_slots = 0});
  const ClientPtr leaver = ask(key);
  const Request request = accept().request;
  leaver->gone = true;
  leaver->on_change();
  const auto poll_wakes = [&](const StreamId& id) {
    const ClientPtr client = call("GET", "/v1/responses/" + id.to_string(), {}, key);
    EXPECT_TRUE(last<Attach>().passive);
    reply(Opened{last<Attach>().reader, id, request});
    EXPECT_EQ(client->json()["status"], "in_progress");
    return !last<Attach>().passive;
  };
  EXPECT_TRUE(poll_wakes({0, 1}));
  EXPECT_FALSE(poll_wakes({0, 2}));
  EXPECT_EQ(ask(key)->response.status, 429);
  network_.run_for(Settings().reader_grace + kSecond);
  EXPECT_FALSE(last<Detach>().with_grace) << "the stream has had its grace";
  EXPECT_TRUE(poll_wakes({0, 2}));
}

TEST_F(ApiBounds, AReaderThatComesBackAndHangsUpKeepsItsSlotAsAPollDoes) {
  const HttpHeaders key = new_key({.name = "ann", .max_streams = 1});
  start(file_, {.queued_for_slots = 0});
  const auto hang_up = [&](const ClientPtr& client) {
    client->gone = true;
    client->on_change();
    network_.run_for(kMillisecond);
  };
  const auto resume = [&](const StreamId& id) {
    return call("GET", "/v1/streams/" + id.to_string(), {}, key);
  };
  const auto expect_held_for_the_grace = [&] {
    EXPECT_EQ(resume({0, 2})->response.status, 429);
    network_.run_for(Settings().reader_grace + kSecond);
  };
  const ClientPtr first = ask(key);
  const Request request = accept().request;
  hang_up(first);

  const ClientPtr unanswered = resume({0, 1});
  ASSERT_EQ(control_.count<Attach>(), 1);
  hang_up(unanswered);
  expect_held_for_the_grace();

  const ClientPtr answered = resume({0, 1});
  reply(Opened{last<Attach>().reader, {0, 1}, request});
  hang_up(answered);
  expect_held_for_the_grace();

  const ClientPtr retry = ask(key);
  ASSERT_EQ(control_.count<Submit>(), 2);
  const Submit submit = last<Submit>();
  Opened begun{submit.reader, submit.id, request};
  begun.saved_tokens = 1;
  reply(begun);
  hang_up(retry);
  begun.reader = last<Attach>().reader;
  reply(begun);
  expect_held_for_the_grace();
  ask(key);
  EXPECT_EQ(control_.count<Submit>(), 3);
}

TEST_F(ApiBounds, AKeyedRetryOfSeveralChoicesKeepsThemComputingOnlyWithSlots) {
  HttpHeaders key = new_key({.name = "ann", .max_streams = 2});
  start(file_, {.queued_for_slots = 0});
  key.emplace_back("idempotency-key", "again");
  for (const bool acknowledged : {false, true}) {
    control_.clear();
    const ClientPtr retry =
        call("POST", "/v1/completions", {{"prompt", "a"}, {"n", 2}, {"stream", true}}, key);
    for (size_t choice = 0; acknowledged && choice < 2; ++choice) {
      const Submit submit = control_.all<Submit>().at(choice);
      reply(Opened{submit.reader, submit.id, submit.request, /*saved_tokens=*/1});
      reply(KeyedFound{last<FindKeyed>().reader});
    }
    ASSERT_EQ(control_.count<Submit>(), acknowledged ? 2 : 1);
    retry->gone = true;
    retry->on_change();
    settle();
    EXPECT_EQ(last<Detach>().with_grace, acknowledged);
  }
  EXPECT_EQ(ask({key.front()})->response.status, 429);
  network_.run_for(Settings().reader_grace + kSecond);
  EXPECT_FALSE(ask({key.front()})->complete);
}

TEST_F(ApiBounds, ABackgroundStreamKeepsItsSlotThroughAStallAndIsNoOpenAnswer) {
  const HttpHeaders key = new_key({.name = "ann", .max_streams = 1});
  start(file_, {.queued_for_slots = 0});
  ask(key, {{"background", true}, {"stream", false}});
  const Submit submit = accept();
  EXPECT_FALSE(last<AnswersOpen>().any);
  reply(Refused{submit.reader, Refusal::kStalled, "no progress"});
  network_.run_for(kSecond);
  EXPECT_EQ(ask(key)->response.status, 429);
  replay(submit, {2}, Finish::kStop);
  ask(key);
  EXPECT_EQ(control_.count<Submit>(), 2);
}

// The client's next request may reach another lane at that very moment.
TEST_F(ApiBounds, ASlotIsFreeBeforeTheClientHearsThatItsStreamHasEnded) {
  const std::string key = add_key(file_, {.name = "ann", .max_streams = 1}).value();
  const HttpHeaders headers{{"authorization", "Bearer " + key}};
  start(file_);
  int times_free = 0;
  SimLane& other_lane = network_.lane(Address::of(1, kFirstApiLane + 1));
  KeyLimits others({}, other_lane, other_lane);
  other_lane.add(others);
  const auto try_slot = [&] {
    others.take(front_->keyring->find(key), key, {{9, 9}}, 0, [&](const auto& got) { times_free += !!got; });
  };
  for (const bool streamed : {false, true}) {
    ask(headers, {{"stream", streamed}})->on_complete = try_slot;
    finish_with(accept().reader, {2}, Finish::kStop);
  }
  ask(headers);
  call("POST", "/v1/streams/" + accept().id.to_string() + "/cancel", {}, headers)->on_complete = try_slot;
  reply(Ended{last<Cancel>().reader, Finish::kCancelled});
  EXPECT_EQ(times_free, 3);
}

TEST_F(ApiBounds, AChoiceThatHasEndedFreesItsSlotBeforeItsSiblingsDo) {
  const HttpHeaders key = new_key({.name = "ann", .max_streams = 2});
  start(file_);
  call("POST", "/v1/completions", {{"prompt", "a"}, {"n", 2}}, key);
  finish_with(accept().reader, {2}, Finish::kStop);
  ask(key);
  EXPECT_EQ(control_.count<Submit>(), 3);
}

TEST_F(ApiBounds, AnAnswerIsOpenUntilItsLastByteHasLeft) {
  start();
  const auto open_until_taken = [this](FakeClient& client) {
    ASSERT_TRUE(client.complete);
    EXPECT_TRUE(last<AnswersOpen>().any);
    resume_taking(client);
    settle();
    EXPECT_FALSE(last<AnswersOpen>().any);
  };
  const ClientPtr choices = call("POST", "/v1/completions", {{"prompt", "hello"}, {"n", 2}});
  choices->stalled = true;
  for (const Submit& submit : control_.all<Submit>()) {
    reply(Opened{submit.reader, submit.id, submit.request});
    finish_with(submit.reader, {2}, Finish::kStop);
  }
  for (const ListBegan& began : control_.all<ListBegan>()) reply(Ended{began.reader});
  open_until_taken(*choices);

  const auto tokenized = std::make_shared<FakeClient>();
  tokenized->stalled = true;
  server_->handle({"POST", "/tokenize", "", {}, json{{"prompt", std::string(100'000, '~')}}.dump()},
                  tokenized);
  settle();
  open_until_taken(*tokenized);
}

TEST_F(ApiBounds, AGatewaysRequestPassesOnlyWithAKeyThatMayMakeIt) {
  const KeyHolder ann{.name = "ann"};
  const KeyHolder root{.name = "root", .admin = true};
  const std::string anns = add_key(file_, ann).value();
  const std::string roots = add_key(file_, root).value();
  const std::unique_ptr<Keyring> keyring = Keyring::open(file_).value();
  Gatekeeper gatekeeper(*keyring, control_lane_, {&control_});
  const auto passes = [&]<typename Message>(const std::string& key, const Message& message) {
    Bytes inner;
    Bytes outer;
    encode_message(message, inner);
    encode_message(OnBehalf{key, Message::kKind, inner}, outer);
    control_.clear();
    gatekeeper.on_message({lane_.self(), OnBehalf::kKind, outer});
    EXPECT_FALSE(gateway_may_send(Message::kKind));
    return control_.count<Message>() == 1;
  };
  const auto only_ann_may = [&](const auto& message) {
    return passes(anns, message) && !passes(roots, message) && !passes(hash_key(anns), message);
  };
  EXPECT_TRUE(only_ann_may(Submit{.request = {.owner = ann.owner()}}));
  EXPECT_FALSE(passes(anns, Submit{.request = {.owner = ann.owner(), .team = "another"}}));
  EXPECT_TRUE(only_ann_may(FindKeyed{.query = {.owner = ann.owner()}}));
  EXPECT_TRUE(only_ann_may(Attach{.owner = ann.owner()}));
  EXPECT_TRUE(only_ann_may(Cancel{.owner = ann.owner()}));
  EXPECT_TRUE(only_ann_may(Erase{.owner = ann.owner()}));
  EXPECT_FALSE(passes(anns, Erase{.owner = ann.owner(), .all = true}));
  EXPECT_TRUE(passes(roots, Erase{.owner = ann.owner(), .all = true}));
  EXPECT_FALSE(passes(anns, AdminCommand{}));
  EXPECT_TRUE(passes(roots, AdminCommand{}));
  EXPECT_FALSE(passes(roots, AnswersOpen{}));
}

}  // namespace
}  // namespace moehub
