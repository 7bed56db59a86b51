// DELETEs whose clients leave, at an API lane.

#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using Step = Erase::Step;

class AbandonedDeletes : public ServerFixture {
 protected:
  AbandonedDeletes() {
    start();
    reply(GroupTable{.groups = {{.age = 0, .coordinators = {{1, true}}}}});
  }

  ClientPtr send_delete(const std::string& query = "") {
    return call("DELETE", "/v1/streams/" + StreamId{0, 1}.to_string() + query);
  }

  void leave(FakeClient& client) {
    client.gone = true;
    if (client.on_change) client.on_change();
    settle();
  }

  // False if none is left.
  bool answer_next_order() {
    if (answered_ == control_.count<Erase>()) return false;
    const Erase order = control_.all<Erase>()[answered_++];
    reply(EraseAnswer{.reader = order.reader, .ticket = DeleteTicket{}});
    return true;
  }

  size_t answered_ = 0;
};

TEST_F(AbandonedDeletes, LiftTheirBarsOrGoOnToTheEndWheneverTheClientLeaves) {
  for (const std::string query : {"", "?follow_ups=erase"}) {
    for (int answers = 0; answers < 6; ++answers) {
      SCOPED_TRACE(query + std::to_string(answers));
      const size_t first = answered_;
      const auto has_ordered = [&](Step step) {
        const std::vector<Erase> orders = control_.all<Erase>();
        return std::ranges::count(std::span(orders).subspan(first), step, &Erase::step) > 0;
      };
      const ClientPtr client = send_delete(query);
      for (int given = 0; given < answers; ++given) answer_next_order();
      const bool has_erased = has_ordered(Step::kErase);
      leave(*client);
      EXPECT_EQ(has_ordered(Step::kLiftBar), has_ordered(Step::kBarFollowUps) && !has_erased);
      while (answer_next_order()) continue;
      EXPECT_EQ(has_ordered(Step::kErase), has_erased);
      EXPECT_EQ(has_ordered(Step::kEraseFollowUps), has_erased);
    }
  }
}

TEST_F(AbandonedDeletes, AreLimitedThoughThoseWithClientsAreNot) {
  std::vector<ClientPtr> clients(100);
  for (ClientPtr& client : clients) client = send_delete("?follow_ups=keep");
  EXPECT_EQ(control_.count<Erase>(), clients.size());
  for (const ClientPtr& client : std::exchange(clients, {})) leave(*client);
  EXPECT_EQ(send_delete()->response.status, 429);
  while (answer_next_order()) continue;
  const ClientPtr next = send_delete();
  while (answer_next_order()) continue;
  EXPECT_EQ(next->response.status, 200);
}

}  // namespace
}  // namespace moehub
