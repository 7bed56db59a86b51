#include "groups/replacement.h"

#include <gtest/gtest.h>

#include "groups/gossiper.h"
#include "many_groups.h"
#include "protocol/name_is_taken.h"

namespace moehub {
namespace {

class ReplacementTest : public testing::Test, public Actor {
 protected:
  ReplacementTest() { network_.lane(Address::of(coordinator(0))).add(*this); }

  void on_message(const Envelope& envelope) override { replacement_.on_message(envelope); }
  Micros poll() override { return kNever; }

  void be_turned_away_by(uint32_t number) {
    network_.lane(Address::of(coordinator(number))).send(Address::of(coordinator(0)), NameIsTaken{"there"});
    network_.run_for(kSecond);
  }
  bool is_replaced() {
    replacement_.update(table_);
    return !replacement_.reason().empty();
  }

  SimNetwork network_;
  GroupTable table_ = table_of(groups_of_three(3), 0);
  Replacement replacement_;
};

TEST_F(ReplacementTest, LastsUntilTheGroupThatToldOfItIsHeard) {
  be_turned_away_by(3);
  table_.groups[2].age = 0;
  EXPECT_TRUE(is_replaced());
  EXPECT_TRUE(is_replaced());
  table_.groups[1].age = 0;
  EXPECT_FALSE(is_replaced());
  table_.groups[1].age = kNever;
  EXPECT_FALSE(is_replaced());
}

TEST_F(ReplacementTest, IsNotWhatAPeerWithAnOldFileSays) {
  be_turned_away_by(1);
  EXPECT_FALSE(is_replaced());
}

}  // namespace
}  // namespace moehub
