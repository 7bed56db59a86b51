#include "api/lane/work_queues.h"

#include <future>
#include <thread>

#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

TEST(WorkQueues, SchemasHoldUpNeitherTheLaneNorPlainBodies) {
  boost::asio::io_context lane;
  WorkQueues queues;
  std::promise<void> plain_body_parsed;
  const auto translate = [done = plain_body_parsed.get_future().share(), lanes = std::this_thread::get_id()] {
    ASSERT_NE(std::this_thread::get_id(), lanes);
    EXPECT_EQ(done.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  };
  for (int i = 0; i < 8; ++i)
    ASSERT_TRUE(
        queues.run(lane, {.input_bytes = 100, .may_have_schema = true, .work = translate, .finish = [] {}}));
  ASSERT_TRUE(queues.run(
      lane, {.input_bytes = 1000, .work = [&] { plain_body_parsed.set_value(); }, .finish = [] {}}));
  queues.finish_all();
}

class SchemaJobs : public ServerFixture {};

TEST_F(SchemaJobs, AreToldFromPlainOnesHoweverTheyAreSpelt) {
  start();
  bool may_have_schema = false;
  const auto note = [&](const OffloadedJob& job) {
    may_have_schema = job.may_have_schema;
    return false;
  };
  SimLane& lane = network_.lane(Address::of(1, kFirstApiLane + 1));
  ApiServer server(front_, lane, lane, {note, [] { return 0U; }});
  lane.add(server);
  control_lane_.send(lane.self(), ClockCorrection{.checked_offset = lane.wall() - lane.now()});
  settle();
  for (const std::string key : {"schema", "prompt", "strict", "$ref", R"(sch\u0065ma)"}) {
    server.handle({"POST", "/v1/completions", "", {}, "{\"" + key + "\": 1}"},
                  std::make_shared<FakeClient>());
    EXPECT_EQ(may_have_schema, key != "prompt") << key;
  }
  for (const char* route : {"/v1/responses", "/v1/responses/input_tokens", "/tokenize"}) {
    for (const std::string field : {R"("tool_choice" : "auto")", R"("tool_choice": "required")",
                                    R"("tool\u005fchoice": {})", R"("type": "json_object")"}) {
      server.handle({"POST", route, "", {}, "{" + field + "}"}, std::make_shared<FakeClient>());
      EXPECT_EQ(may_have_schema, !field.ends_with(R"("auto")")) << route << field;
    }
  }
}

}  // namespace
}  // namespace moehub
