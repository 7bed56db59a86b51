#include "node/conviction_files.h"

#include <fstream>
#include <thread>

#include <gtest/gtest.h>

#include "base/files.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

// As release 0.14.0 has them.
struct OldConviction {
  NodeId node = 0;
  uint64_t boot = 0;
  NodeId rival = 0;
  std::string work;
  Micros started_wall = 0;
  Micros found_wall = 0;
  Micros heard_wall = 0;
};
struct OldConvictions {
  std::vector<OldConviction> all;
  bool wants_answer = false;
};

class ConvictionFilesTest : public testing::Test {
 protected:
  void save() {
    const ConvictionHost host = open_conviction_files(dir_.path());
    while (!host.save(convictions_)) std::this_thread::yield();
  }
  Bytes read_back() { return encoded_message(Convictions{open_conviction_files(dir_.path()).saved}); }

  const TempDir dir_;
  const std::filesystem::path path_ = dir_.path() / "convictions";
  Convictions convictions_{{{7, 8, 0, "layer 1", 100, 200, 300, true}, {9, 10, 11, "layer 2", 400, 500}}};
};

TEST_F(ConvictionFilesTest, NoFlippedBitOrLostEndIsTakenForTheTruth) {
  save();
  EXPECT_EQ(read_back(), encoded_message(convictions_));
  const std::string sound = read_file(path_).value();
  const auto is_refused = [&](const std::string& contents) {
    std::ofstream(path_, std::ios::binary) << contents;
    return open_conviction_files(dir_.path()).saved.empty();
  };
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_TRUE(is_refused(damaged)) << bit;
  }
  for (size_t size = 0; size < sound.size(); ++size) EXPECT_TRUE(is_refused(sound.substr(0, size))) << size;
}

TEST_F(ConvictionFilesTest, EachOfTwoReleasesReadsTheOthersFile) {
  convictions_.all.pop_back();
  const Bytes old = tagged::encode(OldConvictions{{{7, 8, 0, "layer 1", 100, 200, 300}}});
  ASSERT_TRUE(write_file_atomically(path_, std::string(old.begin(), old.end())));
  EXPECT_EQ(read_back(), encoded_message(convictions_));

  save();
  const std::string file = read_file(path_).value();
  OldConvictions as_read;
  ASSERT_TRUE(tagged::decode(Bytes(file.begin(), file.end()), as_read));
  EXPECT_EQ(tagged::encode(as_read), old);
}

TEST_F(ConvictionFilesTest, AWriteThatFailsIsNotReportedAsSavedAndIsRepeated) {
  std::filesystem::create_directories(path_ / "in-the-way");
  const ConvictionHost host = open_conviction_files(dir_.path());
  for (int tries = 0; tries < 50; ++tries) {
    EXPECT_FALSE(host.save(convictions_));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  std::filesystem::remove_all(path_);
  while (!host.save(convictions_)) std::this_thread::yield();
  EXPECT_EQ(read_back(), encoded_message(convictions_));
}

}  // namespace
}  // namespace moehub
