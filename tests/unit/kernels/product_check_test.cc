#include "kernels/product_check.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

TEST(ProductCheckTest, PassesOnThisProcessor) {
  for (const Isa isa : supported_isas()) EXPECT_TRUE(check_products(isa)) << isa_name(isa);
}

template <Arithmetic Version>
bool notices_a_wrong_bit() {
  Kernels faulty = kernels(Version);
  faulty.multiply = [](const Product& product, const uint8_t* upcoming) {
    kernels(Version).multiply(product, upcoming);
    product.out[product.row_count * product.out_stride - 1] ^= 1;
  };
  return !multiplies_rightly(faulty, Version);
}

TEST(ProductCheckTest, NoticesOneWrongBit) {
  EXPECT_TRUE(notices_a_wrong_bit<Arithmetic::kNarrow>());
  EXPECT_TRUE(notices_a_wrong_bit<Arithmetic::kWide>());
  EXPECT_TRUE(notices_a_wrong_bit<Arithmetic::kWholeRow>());
}

}  // namespace
}  // namespace moehub
