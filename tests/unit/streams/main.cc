#include <gtest/gtest.h>

#include "streams/store/rocks_store.h"

int main(int argc, char** argv) {
  moehub::run_store_job_if_asked(argc, argv);
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
