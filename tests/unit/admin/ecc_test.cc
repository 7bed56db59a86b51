#include "admin/ecc.h"

#include <fstream>

#include <gtest/gtest.h>

#include "support/temp_dir.h"

namespace moehub {
namespace {

class EccTest : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) {
    std::filesystem::create_directories((sys_.path() / name).parent_path());
    std::ofstream(sys_.path() / name) << text;
  }
  void add_array(const std::string& name, char use, char correction) {
    write("firmware/dmi/entries/" + name + "/raw", {16, 23, 0, 16, 3, use, correction, 0});
  }
  Ecc found(bool is_virtual = false) const { return find_ecc(sys_.path(), is_virtual); }

  TempDir sys_;
};

TEST_F(EccTest, TheDriverIsBelievedFirstAndEveryModuleCounts) {
  EXPECT_EQ(found(), Ecc::kUnknown);
  add_array("16-0", 3, 3);
  write("devices/system/edac/mc/mc0/dimm0/dimm_edac_mode", "SECDED\n");
  write("devices/system/edac/mc/mc0/rank1/dimm_edac_mode", "Unknown\n");
  EXPECT_EQ(found(), Ecc::kPresent);
  write("devices/system/edac/mc/mc1/dimm0/dimm_edac_mode", "None\n");
  EXPECT_EQ(found(), Ecc::kAbsent);
}

TEST_F(EccTest, TheFirmwareIsBelievedOnlyOnARealMachineAndOfSystemMemory) {
  add_array("16-0", 5, 3);
  EXPECT_EQ(found(), Ecc::kUnknown);
  add_array("16-1", 3, 6);
  EXPECT_EQ(found(), Ecc::kPresent);
  add_array("16-1", 3, 3);
  EXPECT_EQ(found(), Ecc::kAbsent);
  EXPECT_EQ(found(/*is_virtual=*/true), Ecc::kUnknown);
}

}  // namespace
}  // namespace moehub
