#include <pthread.h>

#include <atomic>
#include <chrono>
#include <mutex>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/folders.h"
#include "streams/store/rocks/folder.h"
#include "streams/store/rocks_store.h"

namespace moehub {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;
using namespace std::chrono_literals;
using rocksdb::Status;
using SteadyClock = std::chrono::steady_clock;

constexpr auto kSpaceCheckPeriod = 1s;
// Purges take this share of the time, as long as that begins one in every period.
constexpr int kPurgeShareDivisor = 100;
constexpr SteadyClock::duration kLongestPurgePeriod = 150s;
constexpr SteadyClock::duration kFirstPurgeRetry = 5s;
// Each try may fill the disk for a moment.
constexpr SteadyClock::duration kLongestPurgeRetry = 40s;
// With the period and the log's clearing, this makes the five minutes that are promised.
constexpr auto kLongestPurge = 120s;

Bytes bytes_of(const rocksdb::Slice& slice) { return {slice.data(), slice.data() + slice.size()}; }

class RocksStore final : public Store {
 public:
  RocksStore(fs::path folder, std::function<void()> wake, uint64_t reserve_bytes)
      : folder_(std::move(folder), reserve_bytes), wake_(std::move(wake)), reserve_bytes_(reserve_bytes) {
    asio::post(writer_, [] { pthread_setname_np(pthread_self(), "store-write"); });
    asio::post(reader_, [] { pthread_setname_np(pthread_self(), "store-read"); });
    asio::post(keeper_, [] { pthread_setname_np(pthread_self(), "store-upkeep"); });
  }

  ~RocksStore() override {
    writer_.join();
    for (asio::thread_pool* pool : {&reader_, &keeper_}) pool->stop();
    folder_.interrupt();
    for (asio::thread_pool* pool : {&reader_, &keeper_}) pool->join();
  }

  // Damage and a full disk are for the replica to deal with and report.
  Result<> start() {
    const Status opened = folder_.use([](rocksdb::DB&) { return Status::OK(); });
    damage_ = folder_.damage();
    check_space();
    scan_after(0);
    return !damage_.empty() || rocks::is_lack_of_space(opened) ? Result<>() : checked(opened);
  }

  void write(Entries batch, WriteDone done) override {
    asio::post(writer_,
               [this, life = folder_.life(), batch = std::move(batch), done = std::move(done)]() mutable {
                 rocksdb::WriteBatch changes;
                 Status status = fill(changes, batch);
                 if (status.ok()) {
                   status = folder_.write(
                       life, changes, [&] { complete(life, [done = std::move(done)] { done({}, {}); }); });
                 }
                 if (status.ok()) return;
                 complete_failed(life, [outcome = checked(status), batch = std::move(batch), done]() mutable {
                   done(outcome, std::move(batch));
                 });
               });
  }

  void read(std::vector<std::string> keys, ReadDone done) override {
    run_read(std::move(done), [keys = std::move(keys)](rocksdb::DB& db, Entries& entries) {
      for (const std::string& key : keys) {
        rocksdb::PinnableSlice value;
        Status status = db.Get({}, db.DefaultColumnFamily(), key, &value);
        if (!status.ok() && !status.IsNotFound()) return status;
        entries.push_back({key, status.ok() ? std::optional(bytes_of(value)) : std::nullopt});
      }
      return Status::OK();
    });
  }

  void scan(std::string first, std::string end, size_t limit, ReadDone done) override {
    run_read(std::move(done),
             [first = std::move(first), end = std::move(end), limit](rocksdb::DB& db, Entries& entries) {
               const rocksdb::Slice bound(end);
               rocksdb::ReadOptions options;
               options.iterate_upper_bound = &bound;
               const std::unique_ptr<rocksdb::Iterator> it(db.NewIterator(options));
               for (it->Seek(first); it->Valid() && entries.size() < limit; it->Next()) {
                 entries.push_back({it->key().ToString(), bytes_of(it->value())});
               }
               return it->status();
             });
  }

  void guard_end_of_log(bool guarded) override { folder_.guard_end_of_log(guarded); }

  void purge() override {
    asio::post(keeper_, [this] { purge_when_due(); });
  }

  const std::string& damage() const override { return damage_; }
  bool damage_may_pass() const override { return rocks::tells_of_read_error(damage_); }

  void salvage() override {
    damage_.clear();
    folder_.ask_for_salvage();
  }

  uint64_t place() const override { return folder_.place(); }
  bool low_on_space() const override { return low_on_space_.load(std::memory_order_relaxed); }

  void poll() override {
    {
      const std::lock_guard lock(mutex_);
      running_.swap(completed_);
    }
    for (const auto& [life, callback] : running_) {
      if (life == folder_.life()) callback();
    }
    running_.clear();
  }

 private:
  Result<> checked(const Status& status) const {
    if (status.ok()) return {};
    return fail(fmt::format("{}: {}", folder_.path().string(),
                            status.IsAborted() ? status.getState() : status.ToString()));
  }

  static Status fill(rocksdb::WriteBatch& batch, const Entries& entries) {
    for (const auto& [key, value] : entries) {
      Status added = value ? batch.Put(key, {reinterpret_cast<const char*>(value->data()), value->size()})
                           : batch.Delete(key);
      if (!added.ok()) return added;
    }
    return Status::OK();
  }

  template <typename Read>
  void run_read(ReadDone done, Read read) {
    asio::post(
        reader_, [this, life = folder_.life(), done = std::move(done), read = std::move(read)]() mutable {
          Entries entries;
          const Result<> outcome = checked(folder_.use([&](rocksdb::DB& db) { return read(db, entries); }));
          if (!outcome)
            return complete_failed(life, [done, outcome] { done(tl::unexpected(outcome.error())); });
          complete(life, [done = std::move(done), entries = std::move(entries)]() mutable {
            done(std::move(entries));
          });
        });
  }

  void complete(uint64_t life, std::function<void()> callback) {
    {
      const std::lock_guard lock(mutex_);
      completed_.emplace_back(life, std::move(callback));
    }
    wake_();
  }

  void complete_failed(uint64_t life, std::function<void()> callback) {
    report_damage();
    complete(life, std::move(callback));
  }

  void report_damage() {
    if (!folder_.damage().empty()) complete(folder_.life(), [this] { damage_ = folder_.damage(); });
  }

  void check_space() {
    std::error_code error;
    const fs::space_info space = fs::space(folder_.path(), error);
    low_on_space_ = !error && space.available < reserve_bytes_;
    space_timer_.expires_after(kSpaceCheckPeriod);
    space_timer_.async_wait([this](boost::system::error_code stopped) {
      if (!stopped) check_space();
    });
  }

  void scan_after(Micros rest) {
    scan_timer_.expires_after(std::chrono::microseconds(rest));
    scan_timer_.async_wait([this](boost::system::error_code stopped) {
      if (stopped) return;
      if (folder_.look_again()) complete(folder_.life(), [this] { damage_ = folder_.damage(); });
      scan_after(folder_.scan_a_file());
      report_damage();
    });
  }

  void purge_when_due() {
    if (std::exchange(purge_waiting_, true)) return;
    purge_timer_.expires_at(next_purge_at_);
    purge_timer_.async_wait([this](boost::system::error_code stopped) {
      purge_waiting_ = false;
      if (!stopped) purge_now();
    });
  }

  void purge_now() {
    const SteadyClock::time_point began = SteadyClock::now();
    if (const Result<> purged = checked(folder_.compact()); !purged) {
      if (purge_retry_ != kFirstPurgeRetry) {
        spdlog::warn("cannot rewrite the stream store, so erased text stays on disk until that works: {}",
                     purged.error().message);
      }
      report_damage();
      next_purge_at_ = SteadyClock::now() + purge_retry_;
      purge_retry_ = std::min(2 * purge_retry_, kLongestPurgeRetry);
      return purge_when_due();
    }
    purge_retry_ = kFirstPurgeRetry;
    const SteadyClock::duration took = SteadyClock::now() - began;
    next_purge_at_ = began + std::min(took * kPurgeShareDivisor, kLongestPurgePeriod);
    spdlog::debug("purged the stream store in {} ms", took / 1ms);
    if (took > kLongestPurge) {
      spdlog::warn(
          "rewriting the stream store took {} s, so erased text can stay on disk for over five minutes; "
          "lower retention_s or use a faster disk",
          took / 1s);
    }
  }

  rocks::Folder folder_;
  const std::function<void()> wake_;
  const uint64_t reserve_bytes_;
  std::string damage_;
  std::atomic<bool> low_on_space_ = false;
  std::mutex mutex_;
  // Each with the folder's life in which it was asked for.
  std::vector<std::pair<uint64_t, std::function<void()>>> completed_;
  std::vector<std::pair<uint64_t, std::function<void()>>> running_;
  bool purge_waiting_ = false;
  SteadyClock::time_point next_purge_at_;
  SteadyClock::duration purge_retry_ = kFirstPurgeRetry;
  // Apart, so that no commit waits for a read, and neither for a scan or a purge.
  asio::thread_pool writer_{1};
  asio::thread_pool reader_{1};
  asio::thread_pool keeper_{1};
  asio::steady_timer space_timer_{reader_};
  asio::steady_timer scan_timer_{keeper_};
  asio::steady_timer purge_timer_{keeper_};
};

}  // namespace

Result<std::unique_ptr<Store>> open_rocks_store(const fs::path& folder, std::function<void()> wake,
                                                uint64_t reserve_bytes) {
  auto store = std::make_unique<RocksStore>(fs::absolute(folder), std::move(wake), reserve_bytes);
  if (const Result<> started = store->start(); !started)
    return fail("cannot open the stream store " + started.error().message);
  return store;
}

Result<> copy_store_files(const fs::path& folder, const fs::path& to) {
  fs::remove_all(to);
  if (const Status made = rocks::make_private_folder(to); !made.ok()) return fail(made.ToString());
  for (const std::string& name : rocks::names_ending_in(folder, "")) {
    std::error_code error;
    // Closing the lock file would give up the lock.
    if (name != "LOCK" && fs::is_regular_file(folder / name, error))
      fs::copy_file(folder / name, to / name, error);
    if (error && !rocks::is_damage(Status::IOError(error.message())))
      return fail(
          fmt::format("cannot copy {} to {}: {}", (folder / name).string(), to.string(), error.message()));
  }
  return sync_folder(to);
}

}  // namespace moehub
