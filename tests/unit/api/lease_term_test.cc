#include <gtest/gtest-spi.h>

#include "api/requests/lease.h"

namespace moehub {
namespace {

// Expected to fail; see journal/bugs/slow-reader-outlasts-an-erasure.md.
TEST(LeaseTerm, ShouldCutOffAReaderWithinASecondOfAnErasure) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(Lease::kTerm + kLongestSweepPeriod, kSecond), "kTerm");
}

}  // namespace
}  // namespace moehub
