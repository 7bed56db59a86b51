#pragma once

// Suppliers and fetchers on simulated time, with real folders.

#include <fstream>

#include "base/files.h"
#include "model/description.h"
#include "model/model_folder.h"
#include "model/presets.h"
#include "supply/fetcher.h"
#include "supply/supplier.h"
#include "support/cluster_configs.h"
#include "support/sim_network.h"
#include "support/temp_dir.h"

namespace moehub {

namespace fs = std::filesystem;

// On a disk, these tests would spend most of their time in fsync.
inline const int kFoldersAreInMemory = setenv("TMPDIR", "/dev/shm", /*replace=*/1);

// Two models of one shape.
inline const fs::path& master_folder(uint64_t seed = 0) {
  static const TempDir dir;
  static std::map<uint64_t, fs::path> written;
  if (!written.contains(seed)) {
    ModelConfig config = *find_preset("tiny", seed);
    config.layers = 2;
    MOEHUB_CHECK(write_model(config, written[seed] = dir.path() / std::to_string(seed)).has_value());
  }
  return written[seed];
}

// Without the drafts.
inline SmallFiles files_in(const fs::path& folder) {
  SmallFiles files;
  std::error_code missing;
  for (const auto& entry : fs::directory_iterator(folder, missing)) {
    if (entry.is_regular_file()) files[entry.path().filename()] = *read_file(entry.path());
  }
  return files;
}

inline std::vector<std::string> weight_files() {
  std::vector<std::string> names;
  for (const auto& [name, contents] : files_in(master_folder())) {
    if (is_weight_file_name(name)) names.push_back(name);
  }
  return names;
}

inline void put_file(const fs::path& path, const std::string& contents) {
  fs::create_directories(path.parent_path());
  std::ofstream(path, std::ios::binary) << contents;
}

inline void flip_byte(const fs::path& path, size_t offset) {
  std::string contents = *read_file(path);
  contents[offset % contents.size()] ^= 1;
  put_file(path, contents);
}

class SupplyCluster {
 public:
  // One run of a node's process.
  class Process final : private Errands, private Transport {
   public:
    Process(SupplyCluster& cluster, const ClusterConfig& config, const std::string& name)
        : cluster_(cluster),
          lane_(cluster.network.lane(Address::of(node_id_of(name), kSupplyLane))),
          supplier_(stock, *this, *this, is_busy),
          fetcher({lane_, *this, *this, is_busy, std::mt19937_64(cluster.network.random()())}) {
      stock.configure(config, {});
      lane_.add(supplier_);
      lane_.add(fetcher);
    }

    Stock stock;
    std::atomic<bool> is_busy = false;
    Micros slowest_errand = kMillisecond;
    std::function<bool(Chunk&)> tamper;  // false loses the chunk
    uint64_t sent_bytes = 0;

   private:
    Address self() const override { return lane_.self(); }
    void send_bytes(Address to, MessageKind kind, ByteView body) override {
      Chunk chunk;
      if (!Envelope{to, kind, body}.read(chunk)) return lane_.send_bytes(to, kind, body);
      sent_bytes += chunk.contents.size();
      if (!tamper || tamper(chunk)) lane_.send(to, chunk);
    }
    void later(std::function<void()> action) {
      cluster_.network.after(cluster_.network.random()() % slowest_errand,
                             [lives = std::weak_ptr(lives_), action = std::move(action)] {
                               if (!lives.expired()) action();
                             });
    }
    void start(std::function<void()> work, std::function<void()> then) override {
      later([this, work, then] {
        work();
        if (cluster_.after_errand) cluster_.after_errand(*this);
        later([this, then] {
          then();
          lane_.wake();
        });
      });
    }

    SupplyCluster& cluster_;
    SimLane& lane_;
    std::shared_ptr<bool> lives_ = std::make_shared<bool>();
    Supplier supplier_;

   public:
    Fetcher fetcher;
  };

  explicit SupplyCluster(uint64_t seed = 1) : network(seed) {
    config.settings.min_free_disk_mib = 0;
    for (const NodeConfig& node : config.nodes) start(node.name);
  }

  fs::path folder_of(const std::string& name) const { return dir_.path() / name; }
  ClusterConfig config_of(const std::string& name) const {
    ClusterConfig own = config;
    own.model = folder_of(name);
    return own;
  }
  void give_model(const std::string& name, uint64_t seed = 0) const {
    for (const auto& [file, contents] : files_in(master_folder(seed)))
      put_file(folder_of(name) / file, contents);
  }

  void kill(const std::string& name) {
    network.crash(node_id_of(name));
    processes_.erase(name);
  }
  Process& start(const std::string& name) {
    kill(name);
    return processes_.try_emplace(name, *this, config_of(name), name).first->second;
  }
  Process& operator[](const std::string& name) { return processes_.at(name); }
  bool runs(const std::string& name) const { return processes_.contains(name); }

  // The outcome is set unless the node is killed first.
  std::shared_ptr<std::optional<Supplied<>>> begin(const std::string& name, FetchOrder order) {
    const auto outcome = std::make_shared<std::optional<Supplied<>>>();
    order.folder = folder_of(name);
    (*this)[name].fetcher.begin(config_of(name), order,
                                [outcome](const Supplied<>& ended) { *outcome = ended; });
    return outcome;
  }
  // The complaint, or nothing.
  std::string fetch(const std::string& name,
                    const FetchOrder& order = {.files = weight_files(), .suspects_damage = true}) {
    const auto outcome = begin(name, order);
    if (!network.run_until([&] { return outcome->has_value(); }, 600 * kSecond)) return "it never ends";
    return **outcome ? "" : (*outcome)->error().message;
  }

  SimNetwork network;
  ClusterConfig config = cluster_of(4);
  std::function<void(const Process&)> after_errand;

 private:
  TempDir dir_;
  std::map<std::string, Process> processes_;
};

}  // namespace moehub
