#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <utility>

#include "streams/store/store.h"

namespace moehub {

// What outlives a simulated process. Copy `contents` for a snapshot, assign it for a rollback and clear it
// for a wipe, while no MemoryStore uses the disk. The other fields may change at any time.
struct MemoryDisk {
  std::map<std::string, Bytes> contents;
  Micros min_latency = 200;
  Micros max_latency = 1500;
  uint64_t place = 0;  // change it with `contents` for a copy of files, but not for a snapshot of blocks
  bool low = false;
  bool full = false;        // writes fail
  bool hung = false;        // nothing finishes
  bool unreadable = false;  // for as long as it is set. The next start or the scan finds that out
  // These cannot be read. A read finds that out, or else the next start or the scan.
  std::set<std::string> bad_keys;
  // What is left of a log that has lost its end. Only opening the store again shows that.
  std::optional<std::map<std::string, Bytes>> left_at_reopening;
  uint64_t erasures_since_purge = 0;
  bool end_of_log_guarded = false;
  std::function<void(const Store::Entry&)> on_write;

  // As a start leaves it.
  std::map<std::string, Bytes> salvaged() const {
    std::map<std::string, Bytes> left = left_at_reopening.value_or(contents);
    if (unreadable) left.clear();
    for (const std::string& key : bad_keys) left.erase(key);
    left[Store::kSalvagedKey] = {};
    return left;
  }
  bool is_damaged() const { return left_at_reopening || !bad_keys.empty(); }
};

// One process's use of a MemoryDisk. Destroying it is a crash: a write in progress may or may not survive,
// and those behind it are dropped.
class MemoryStore final : public Store {
 public:
  MemoryStore(MemoryDisk& disk, const Clock& clock, uint64_t seed)
      : disk_(disk), clock_(clock), random_(seed) {
    if (disk.is_damaged()) damage_ = "the simulated disk was damaged before the start";
    if (disk.unreadable) damage_ = kReadError;
  }

  void write(Entries batch, WriteDone done) override {
    auto failed = std::make_shared<Entries>(std::move(batch));
    // The data reaches the disk some time before the caller hears of it.
    later([this, failed] {
      if (std::exchange(write_failed_, disk_.full) && disk_.left_at_reopening)
        damage_ = "the simulated log has lost its end";
      if (disk_.full || !damage_.empty()) return;
      if (disk_.on_write) std::ranges::for_each(*failed, disk_.on_write);
      for (auto& [key, value] : std::exchange(*failed, {})) {
        if (value) {
          disk_.contents[key] = std::move(*value);
        } else {
          disk_.erasures_since_purge += disk_.contents.erase(key);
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
      finish_read(std::move(entries), done);
    });
  }

  void scan(std::string first, std::string end, size_t limit, ReadDone done) override {
    later([this, first = std::move(first), end = std::move(end), limit, done = std::move(done)] {
      Entries entries;
      for (auto it = disk_.contents.lower_bound(first);
           it != disk_.contents.end() && it->first < end && entries.size() < limit; ++it) {
        entries.push_back({it->first, it->second});
      }
      finish_read(std::move(entries), done);
    });
  }

  void guard_end_of_log(bool guarded) override { disk_.end_of_log_guarded = guarded; }
  void purge() override { disk_.erasures_since_purge = 0; }
  const std::string& damage() const override { return damage_; }
  bool damage_may_pass() const override { return damage_ == kReadError; }

  void salvage() override {
    steps_.clear();
    damage_.clear();
    disk_.contents = disk_.salvaged();
    disk_.unreadable = false;
    disk_.bad_keys.clear();
    disk_.left_at_reopening.reset();
  }

  // The background scan comes to the damage.
  void scan_for_damage() {
    if (disk_.is_damaged()) damage_ = "the scan found damage on the simulated disk";
    if (disk_.unreadable) damage_ = kReadError;
  }

  uint64_t place() const override { return disk_.place; }
  bool low_on_space() const override { return disk_.low || disk_.full; }

  void poll() override {
    if (damage_may_pass() && !disk_.unreadable) damage_.clear();
    while (due_at() <= clock_.now()) {
      const auto step = std::move(steps_.front().second);
      steps_.pop_front();
      step();
    }
  }

  Micros due_at() const override { return steps_.empty() || disk_.hung ? kNever : steps_.front().first; }

 private:
  static constexpr const char* kReadError = "the simulated disk gives read errors";

  void finish_read(Entries entries, const ReadDone& done) {
    for (const Entry& entry : entries) {
      if (disk_.bad_keys.contains(entry.key)) damage_ = "a simulated block is damaged";
    }
    if (!damage_.empty()) return done(fail(damage_));
    done(std::move(entries));
  }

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
  std::string damage_;
  bool write_failed_ = false;
  std::deque<std::pair<Micros, std::function<void()>>> steps_;
};

}  // namespace moehub
