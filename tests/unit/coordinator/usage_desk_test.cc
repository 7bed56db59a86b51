#include "coordinator/upkeep/usage_desk.h"

#include "unit/streams/usage_fixture.h"

namespace moehub {
namespace {

using Desk = Usages;

TEST_F(Desk, ItsImportsOutlastASalvage) {
  SimLane& control = network_.lane(Address::of(a_.node));
  SimLane& api = network_.lane(Address::of(a_.node, kFirstApiLane));
  Mailbox answers(api);
  b_.crash();
  c_.crash();
  const OwnersUsage earlier{.owner = 7, .name = "ana", .counts = counts_of(2, 50)};
  UsageDesk desk(*a_.operator->(), control, control, {{.coordinator = "c0", .counts = {1, {earlier}}}});
  control.add(desk);
  api.send(control.self(), GroupsRemoved{{{.group = 3, .since_wall = 1, .owners = {earlier}}}});
  a_.disk.left_at_reopening = a_.disk.contents;
  a_.store().scan_for_damage();
  wait();
  ASSERT_EQ(a_.restarts, 1);

  b_.start();
  c_.start();
  wait(10 * kSecond);
  api.send(control.self(), UsageQuery{});
  wait();
  ASSERT_EQ(answers.count<UsageAnswer>(), 1);
  const UsageReading reading = answers.all<UsageAnswer>()[0].reading.value();
  EXPECT_EQ(reading.owners.at(0).counts, earlier.counts);
  EXPECT_EQ(reading.removed.at(0).owners.at(0).counts, earlier.counts);
}

}  // namespace
}  // namespace moehub
