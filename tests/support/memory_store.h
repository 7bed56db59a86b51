#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <utility>

#include "streams/store.h"

namespace moehub {

// What outlives a simulated process. Copy `contents` for a snapshot, assign it for a rollback and clear it
// for a wipe, while no MemoryStore uses the disk. The other fields may change at any time.
struct MemoryDisk {
  std::map<std::string, Bytes> contents;
  Micros min_latency = 200;
  Micros max_latency = 1500;
  bool low = false;
  bool full = false;  // writes fail
  bool hung = false;  // nothing finishes
};

// One process's use of a MemoryDisk. Destroying it is a crash: a write in progress may or may not survive,
// and those behind it are dropped.
class MemoryStore final : public Store {
 public:
  MemoryStore(MemoryDisk& disk, const Clock& clock, uint64_t seed)
      : disk_(disk), clock_(clock), random_(seed) {}

  void write(Entries batch, WriteDone done) override {
    auto failed = std::make_shared<Entries>(std::move(batch));
    // The data reaches the disk some time before the caller hears of it.
    later([this, failed] {
      if (disk_.full) return;
      for (auto& [key, value] : std::exchange(*failed, {})) {
        if (value) {
          disk_.contents[key] = std::move(*value);
        } else {
          disk_.contents.erase(key);
        }
      }
    });
    later([failed, done = std::move(done)] {
      if (failed->empty()) return done({}, {});
      done(fail("no space left on the simulated disk"), std::move(*failed));
    });
  }

  void read(std::vector<std::string> keys, ReadDone done) override {
    later([this, keys = std::move(keys), done = std::move(done)] {
      Entries entries;
      for (const std::string& key : keys) {
        const auto found = disk_.contents.find(key);
        entries.push_back({key, found == disk_.contents.end() ? std::nullopt : std::optional(found->second)});
      }
      done(std::move(entries));
    });
  }

  void scan(std::string first, std::string end, size_t limit, ReadDone done) override {
    later([this, first = std::move(first), end = std::move(end), limit, done = std::move(done)] {
      Entries entries;
      for (auto it = disk_.contents.lower_bound(first);
           it != disk_.contents.end() && it->first < end && entries.size() < limit; ++it) {
        entries.push_back({it->first, it->second});
      }
      done(std::move(entries));
    });
  }

  bool low_on_space() const override { return disk_.low || disk_.full; }

  void poll() override {
    while (due_at() <= clock_.now()) {
      const auto step = std::move(steps_.front().second);
      steps_.pop_front();
      step();
    }
  }

  Micros due_at() const override { return steps_.empty() || disk_.hung ? kNever : steps_.front().first; }

 private:
  // A write takes two steps, so each gets half of the latency.
  void later(std::function<void()> step) {
    const Micros spread = disk_.max_latency - disk_.min_latency + 1;
    const Micros latency = disk_.min_latency + static_cast<Micros>(random_() % spread);
    const Micros start = steps_.empty() ? clock_.now() : std::max(clock_.now(), steps_.back().first);
    steps_.emplace_back(start + latency / 2 + 1, std::move(step));
  }

  MemoryDisk& disk_;
  const Clock& clock_;
  std::mt19937_64 random_;
  std::deque<std::pair<Micros, std::function<void()>>> steps_;
};

}  // namespace moehub
