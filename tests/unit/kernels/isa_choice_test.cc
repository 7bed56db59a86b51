#include "kernels/isa_choice.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

TEST(IsaChoice, TheFastestIsUsedUnlessAnotherIsNamed) {
  const std::vector all{Isa::kPlainTiles, Isa::kPortable, Isa::kAvx2, Isa::kAvx512, Isa::kAmx};
  EXPECT_EQ(choose_isa("", all).value(), Isa::kAmx);
  EXPECT_EQ(choose_isa("avx512", all).value(), Isa::kAvx512);
  EXPECT_EQ(choose_isa("", std::span(all).first(3)).value(), Isa::kAvx2);
  EXPECT_FALSE(choose_isa("amx", std::span(all).first(4)));
}

}  // namespace
}  // namespace moehub
