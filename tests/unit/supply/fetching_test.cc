#include <gmock/gmock.h>

#include "supply/files_in_use.h"
#include "supply_cluster.h"

namespace moehub {
namespace {

using testing::HasSubstr;

constexpr const char* kHead = "head.safetensors";
constexpr const char* kLayer = "layer-001.safetensors";

uint64_t master_fingerprint() { return *read_fingerprint(master_folder()); }

// w0 fetches. Every tensor is intact on some honest node, but no file need be.
class Trial {
 public:
  explicit Trial(uint64_t seed) : cluster_(seed), random_(cluster_.network.random()) {
    for (const std::string& name : holders_) cluster_.give_model(name);
    if (one_in(2)) cluster_.give_model("w3", /*seed=*/7);
    for (const std::string& file : weight_files()) {
      if (!one_in(4)) order_.files.push_back(file);
      spoil_copies_of(file);
    }
    if (one_in(2)) liar_ = "w2";
    for (const std::string& name : holders_) restart(name);
    cluster_.after_errand = [this](const SupplyCluster::Process& process) {
      if (cluster_.runs("w0") && &process == &cluster_["w0"]) expect_only_right_files();
    };
  }

  void run() {
    auto outcome = cluster_.begin("w0", order_);
    for (int faults = random_() % 30; faults > 0; --faults) {
      cluster_.network.run_for(random_() % (one_in(4) ? 2 * kSecond : 4 * kMillisecond));
      if (outcome->has_value() && **outcome) break;
      if (outcome->has_value() || one_in(8)) {
        restart("w0");
        outcome = cluster_.begin("w0", order_);
      }
      inflict_a_fault(holders_[random_() % holders_.size()]);
    }
    cluster_.network.heal();
    for (const std::string& name : holders_) restart(name);
    ASSERT_TRUE(cluster_.network.run_until([&] { return outcome->has_value(); }, 600 * kSecond));
    EXPECT_EQ(cluster_.fetch("w0", order_), "");
    SmallFiles wanted = right_;
    std::erase_if(wanted, [&](const auto& file) {
      return is_weight_file_name(file.first) && std::ranges::count(order_.files, file.first) == 0;
    });
    EXPECT_TRUE(files_in(cluster_.folder_of("w0")) == wanted);
  }

 private:
  bool one_in(uint64_t count) { return random_() % count == 0; }

  void spoil_copies_of(const std::string& file) {
    const size_t size = right_.at(file).size();
    const size_t keeper = random_() % 4;
    const bool is_split = one_in(3);
    for (size_t index = 0; index < holders_.size(); ++index) {
      const fs::path path = cluster_.folder_of(holders_[index]) / file;
      if (index == keeper || (is_split && index == (keeper + 1) % 4)) {
        // One has its last tensor spoilt, and the other its header or its first.
        uint64_t header = 0;
        std::memcpy(&header, right_.at(file).data(), sizeof header);
        if (is_split) flip_byte(path, index == keeper ? size - 1 : sizeof header + header * (random_() % 2));
      } else if (one_in(3)) {
        fs::remove(path);
      } else if (one_in(2)) {
        flip_byte(path, random_());
      }
    }
  }

  void restart(const std::string& name) {
    SupplyCluster::Process& process = cluster_.start(name);
    process.is_busy = one_in(2);
    if (name != "w0" && one_in(4)) process.slowest_errand = 2500 * kMillisecond;
    if (name != liar_) return;
    process.tamper = [this](Chunk& chunk) {
      if (one_in(8)) chunk.contents.resize(random_() % (2 * kLargestChunk));
      if (!chunk.contents.empty()) chunk.contents[random_() % chunk.contents.size()] ^= 1;
      return !one_in(8);
    };
  }

  void inflict_a_fault(const std::string& name) {
    SimNetwork& network = cluster_.network;
    switch (random_() % 6) {
      case 0:
        return cluster_.kill(name);
      case 1:
        return network.pause(node_id_of(name));
      case 2:
        return network.cut_one_way(node_id_of(name), node_id_of("w0"));
      case 3:
        return network.reset_links(node_id_of("w0"), node_id_of(name));
      case 4:
        return network.heal();
      default:
        return restart(name);
    }
  }

  void expect_only_right_files() const {
    for (const auto& [name, contents] : files_in(cluster_.folder_of("w0")))
      ASSERT_TRUE(right_.contains(name) && right_.at(name) == contents) << name;
  }

  const SmallFiles right_ = files_in(master_folder());
  const std::vector<std::string> holders_{"c0", "c1", "c2", "w1", "w2"};
  SupplyCluster cluster_;
  std::mt19937_64& random_;
  FetchOrder order_;
  std::string liar_;
};

TEST(Fetching, EndsWithJustTheRightFilesWhateverTheHoldersDo) {
  for (uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial(seed).run();
  }
}

class FetchingFromTwo : public testing::Test {
 protected:
  FetchingFromTwo() {
    cluster_.give_model("c0");
    cluster_.give_model("c1");
  }
  uint64_t sent_bytes() { return cluster_["c0"].sent_bytes + cluster_["c1"].sent_bytes; }

  SupplyCluster cluster_;
  const fs::path folder_ = cluster_.folder_of("w0");
  const SmallFiles right_ = files_in(master_folder());
  const SmallFiles other_ = files_in(master_folder(7));
};

TEST_F(FetchingFromTwo, UsesBothAndFetchesNothingTwice) {
  ASSERT_EQ(cluster_.fetch("w0", {}), "");
  const uint64_t before[] = {cluster_["c0"].sent_bytes, cluster_["c1"].sent_bytes};
  cluster_["c0"].is_busy = cluster_["c1"].is_busy = true;
  ASSERT_EQ(cluster_.fetch("w0"), "");
  uint64_t weight_bytes = 0;
  for (const std::string& name : weight_files()) weight_bytes += right_.at(name).size();
  EXPECT_GT(cluster_["c0"].sent_bytes, before[0]);
  EXPECT_GT(cluster_["c1"].sent_bytes, before[1]);
  EXPECT_EQ(sent_bytes(), before[0] + before[1] + weight_bytes);
  EXPECT_EQ(cluster_.fetch("w0"), "");
  EXPECT_EQ(sent_bytes(), before[0] + before[1] + weight_bytes);
}

TEST_F(FetchingFromTwo, ResumesFromItsDraft) {
  ASSERT_EQ(cluster_.fetch("w0", {}), "");
  const std::string& head = right_.at(kHead);
  put_file(folder_ / ".fetching/w0" / kHead, head.substr(0, head.size() * 3 / 4));
  put_file(folder_ / ".fetching/w0" / kLayer, "of a part that has gone elsewhere");
  cluster_.after_errand = [&](const auto& /*process*/) {
    EXPECT_FALSE(fs::exists(folder_ / kHead) && fs::exists(folder_ / ".fetching/w0" / kLayer));
  };
  const uint64_t before = sent_bytes();
  ASSERT_EQ(cluster_.fetch("w0", {.files = {kHead}}), "");
  EXPECT_LT(sent_bytes() - before, head.size() * 0.6);
  EXPECT_EQ(*read_file(folder_ / kHead), head);
  EXPECT_TRUE(fs::is_empty(folder_ / ".fetching"));
}

TEST_F(FetchingFromTwo, ABusyHolderHasOneSmallChunkOnTheWay) {
  ASSERT_EQ(cluster_.fetch("w0", {}), "");
  cluster_.kill("c1");
  cluster_["c0"].is_busy = true;
  int on_the_way = 0;
  cluster_.network.on_send = [&](Address /*to*/, const Envelope& envelope) {
    on_the_way -= envelope.kind == Chunk::kKind;
    envelope.handle<SendChunk>([&](const SendChunk& request) {
      EXPECT_EQ(++on_the_way, 1);
      EXPECT_LE(request.bytes, 64 << 10);
    });
  };
  EXPECT_EQ(cluster_.fetch("w0"), "");
}

TEST_F(FetchingFromTwo, MendsDamageAnywhereAndLosesNoByteOfDoubt) {
  std::mt19937_64 random(1);
  for (const auto& [name, contents] : right_) {
    for (int turn = 0; turn < 8; ++turn) {
      SCOPED_TRACE(name + " " + std::to_string(turn));
      fs::remove_all(folder_);
      cluster_.give_model("w0");
      const size_t place = random() % (turn % 2 == 0 ? contents.size() - 1 : 100);
      turn < 4 ? flip_byte(folder_ / name, place) : fs::resize_file(folder_ / name, place);
      const SmallFiles before = files_in(folder_);
      const std::string complaint = cluster_.fetch("w0");
      SmallFiles after = files_in(folder_);
      if (!complaint.empty()) {
        EXPECT_LT(turn, 4);
        EXPECT_THAT(complaint, HasSubstr(name + " differs from the cluster's model"));
        EXPECT_TRUE(after == before);
        continue;
      }
      EXPECT_TRUE(verify_weights(*open_model(folder_)));
      const auto aside = after.extract(name + ".damaged");
      EXPECT_TRUE(aside ? aside.mapped() == before.at(name) : is_weight_file_name(name) || after == before);
    }
  }
}

TEST_F(FetchingFromTwo, TakesTheHeaderFromOneAndATensorFromTheOther) {
  flip_byte(cluster_.folder_of("c0") / kLayer, 20);
  flip_byte(cluster_.folder_of("c1") / kLayer, right_.at(kLayer).size() - 1);
  for (int turn = 0; turn < 20; ++turn) {
    fs::remove_all(folder_);
    ASSERT_EQ(cluster_.fetch("w0", {.files = {kLayer}}), "");
    EXPECT_EQ(*read_file(folder_ / kLayer), right_.at(kLayer));
  }
}

TEST_F(FetchingFromTwo, LeavesEveryFileOfAnotherModelAlone) {
  for (const std::string name : {kConfigFile, kManifestFile, kHead}) {
    fs::remove_all(folder_);
    put_file(folder_ / name, other_.at(name));
    EXPECT_THAT(cluster_.fetch("w0"), HasSubstr(name + " differs from the cluster's model"));
    EXPECT_TRUE(files_in(folder_) == SmallFiles({{name, other_.at(name)}}));
  }
  cluster_.give_model("w0");
  for (const size_t copied : {other_.at(kHead).size(), other_.at(kHead).size() / 2}) {
    put_file(folder_ / kHead, other_.at(kHead).substr(0, copied));
    EXPECT_THAT(cluster_.fetch("w0"), HasSubstr("head.safetensors differs from the cluster's model"));
  }
  cluster_.give_model("w0", 7);
  fs::remove(folder_ / kHead);
  EXPECT_THAT(cluster_.fetch("w0", {.fingerprint = master_fingerprint(), .files = {kHead}}),
              HasSubstr("now holds another model"));
  EXPECT_THAT(cluster_.fetch("w0"), HasSubstr("no other node has head.safetensors"));
}

TEST_F(FetchingFromTwo, SaysWhatIsWrong) {
  cluster_.kill("w3");
  fs::remove(cluster_.folder_of("c0") / kLayer);
  flip_byte(cluster_.folder_of("c1") / kLayer, right_.at(kLayer).size() - 1);
  EXPECT_THAT(cluster_.fetch("w0"),
              HasSubstr("no other node has layer-001.safetensors intact, and c1 sent a bad "
                        "copy or none; no answer from w3"));
  cluster_.config.settings.min_free_disk_mib = 1'000'000'000;
  EXPECT_THAT(cluster_.fetch("w0"), HasSubstr("the disk is too small"));
  put_file(cluster_.folder_of("w1"), "not a folder");
  EXPECT_THAT(cluster_.fetch("w1"), HasSubstr("cannot create"));
}

TEST_F(FetchingFromTwo, NodesCanShareAFolder) {
  fs::create_directory(folder_);
  fs::create_directory_symlink(folder_, cluster_.folder_of("w1"));
  const auto first = cluster_.begin("w0", {.files = weight_files()});
  EXPECT_EQ(cluster_.fetch("w1"), "");
  ASSERT_TRUE(cluster_.network.run_until([&] { return first->has_value(); }));
  EXPECT_TRUE(**first);
  EXPECT_TRUE(files_in(folder_) == right_);
}

constexpr uint64_t kEndlessReserve = uint64_t{1} << 60;

TEST_F(FetchingFromTwo, SetsAsideOnlyUnneededFilesAndOnlyIfTheDiskIsShort) {
  cluster_.give_model("w0");
  EXPECT_TRUE(Depot(folder_, "w0", 0).look_for_room({}, {kLayer})->set_aside.empty());
  const Depot depot(folder_, "w0", kEndlessReserve);
  EXPECT_THAT(depot.look_for_room({}, {kLayer})->set_aside, testing::ElementsAre(testing::Key(kLayer)));
  EXPECT_FALSE(fs::exists(folder_ / kLayer));
  depot.put_back_all_but({});
  EXPECT_TRUE(files_in(folder_) == right_);
}

TEST_F(FetchingFromTwo, DeletesNothingIfThatWouldNotMakeRoom) {
  cluster_.give_model("w0");
  fs::remove(folder_ / kHead);
  const SmallFiles before = files_in(folder_);
  cluster_.config.settings.min_free_disk_mib = 1'000'000'000;
  EXPECT_THAT(cluster_.fetch("w0", {.files = {kHead}, .unneeded = {kLayer}}), HasSubstr("disk is too small"));
  EXPECT_TRUE(files_in(folder_) == before);
}

TEST(FilesInUse, AClaimShowsToOthersUntilItIsReleasedOrItsHolderEnds) {
  const FilesInUse mine(master_folder());
  {
    const FilesInUse neighbours(master_folder());
    mine.claim(kHead);
    neighbours.claim(kHead);
    neighbours.claim(kLayer);
    neighbours.release(kHead);
    EXPECT_FALSE(mine.is_claimed_by_another(kHead));
    EXPECT_TRUE(neighbours.is_claimed_by_another(kHead));
    EXPECT_TRUE(mine.is_claimed_by_another(kLayer));
  }
  EXPECT_FALSE(mine.is_claimed_by_another(kLayer));
}

TEST_F(FetchingFromTwo, TakesTheRoomOfEveryFileAtOnce) {
  ASSERT_EQ(cluster_.fetch("w0", {}), "");
  const Depot depot(folder_, "w0", 0);
  const std::vector<OfferedFile> files = depot.find_needs(0, weight_files(), false)->files;
  ASSERT_TRUE(depot.look_for_room(files, {}) && depot.take_room(files));
  EXPECT_EQ(files_in(folder_ / ".fetching/w0").size(), weight_files().size());
}

TEST(Fetching, TurnsToOtherGroupsAndTakesOnlyItsOwnGroupsModel) {
  SupplyCluster cluster;
  add_node(cluster.config, "far", Role::kCoordinator, 1);
  add_node(cluster.config, "unlike", Role::kCoordinator, 2);
  cluster.config.group_table(2).model = cluster.folder_of("other");
  cluster.give_model("far");
  cluster.give_model("other", 7);
  for (const NodeConfig& node : cluster.config.nodes) cluster.start(node.name);
  EXPECT_EQ(cluster.fetch("w0"), "");
  EXPECT_TRUE(files_in(cluster.folder_of("w0")) == files_in(master_folder()));
  EXPECT_THAT(cluster.fetch("w1", {.is_newly_listed = true}), HasSubstr("no node has its model"));
}

TEST(Supplier, GivesOnlyAModelsFilesAndOnlyToTheClustersNodes) {
  SupplyCluster cluster;
  cluster.give_model("c0");
  const fs::path folder = cluster.folder_of("c0");
  // As long as the manifest says, so that only its name is against it.
  put_file(folder.parent_path() / "outside.safetensors", "private");
  put_file(folder / "unlisted.safetensors", "private");
  Manifest manifest = read_description(folder)->manifest;
  manifest.files["../outside.safetensors"] = {.bytes = 7};
  manifest.written_fingerprint.clear();
  put_file(folder / kManifestFile, manifest_to_json(manifest));
  const uint64_t fingerprint = *read_fingerprint(folder);
  cluster.kill("w0");
  const auto replies_to = [&](const char* asker, const SendChunk& request) {
    SimLane& lane = cluster.network.lane(Address::of(node_id_of(asker), kSupplyLane));
    Mailbox mailbox(lane);
    lane.send(Address::of(node_id_of("c0"), kSupplyLane), request);
    cluster.network.run_for(kSecond);
    cluster.network.crash(node_id_of(asker));
    std::vector<size_t> sizes;
    for (const Chunk& chunk : mailbox.all<Chunk>()) sizes.push_back(chunk.contents.size());
    return sizes;
  };
  EXPECT_THAT(replies_to("w0", {1, fingerprint, kHead, 0, 7}), testing::ElementsAre(7));
  EXPECT_THAT(replies_to("stranger", {1, fingerprint, kHead, 0, 7}), testing::IsEmpty());
  for (const SendChunk& request :
       {SendChunk{1, fingerprint, "../outside.safetensors", 0, 7},
        SendChunk{1, fingerprint, "unlisted.safetensors", 0, 7}, SendChunk{1, fingerprint + 1, kHead, 0, 7},
        SendChunk{1, fingerprint, kHead, UINT64_MAX - 3, 7}, SendChunk{1, fingerprint, kHead, 0, UINT32_MAX}})
    EXPECT_THAT(replies_to("w0", request), testing::ElementsAre(0)) << request.name;
}

}  // namespace
}  // namespace moehub
