#include "coordinator/erasing/copy_desk.h"

#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

// The group of a follow-up's source is in the news, but gives no mark.
struct CopyDeskTest : testing::Test {
  bool is_acknowledged(const GroupNews& other) {
    const GroupNews own{.age = 0, .coordinators = {{1}}};
    member.service.set_workers({.groups = {own, other}}, Coverage::kWhole);
    network.run_for(2 * kSecond);
    Request request{{.prompt = {1}, .max_tokens = kLength}, kOwner};
    request.sources = {StreamId{2, ++readers}.in_group(1)};
    const size_t before = member.mail.count<Opened>();
    member.ask(Submit{readers, {1, readers}, request});
    network.run_for(kSecond);
    return member.mail.count<Opened>() > before;
  }

  SimNetwork network;
  SimulatedCoordinator member{network, 1, {.settings = {.hub_lanes = 1}, .members = {1}}};
  ReaderId readers = 0;
};

TEST_F(CopyDeskTest, NeedsAMarkWhateverFormatTheGroupTellsOf) {
  for (const uint32_t format : {0U, 5U, kFirstFormat, kNewestFormat})
    EXPECT_FALSE(is_acknowledged({.group = 1, .age = 0, .store_format = format})) << format;
}

}  // namespace
}  // namespace moehub
