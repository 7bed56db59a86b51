#include "streams/rocks_store.h"

#include <pthread.h>

#include <array>
#include <atomic>
#include <chrono>
#include <mutex>
#include <shared_mutex>

#include <fmt/format.h>
#include <rocksdb/db.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>

namespace moehub {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;

constexpr auto kSpaceCheckPeriod = std::chrono::seconds(1);

// In place of RocksDB's own log file, which aborts the process at its second write to a full disk.
class RocksLog final : public rocksdb::Logger {
 public:
  RocksLog() : Logger(rocksdb::WARN_LEVEL) {}
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> line{};
    std::vsnprintf(line.data(), line.size(), format, arguments);
    spdlog::debug("rocksdb: {}", line.data());
  }
};

rocksdb::Options tuned_options() {
  rocksdb::Options options;
  options.create_if_missing = true;
  // A wiped member's catch-up goes as fast as compaction, and compressing each level again was most of that.
  // The last level holds nine tenths of the data.
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kLZ4Compression;
  options.max_background_jobs = 4;
  options.write_buffer_size = 8 << 20;
  options.max_write_buffer_number = 4;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = 32 << 20;
  options.target_file_size_base = 16 << 20;
  // Background files reach the disk in small pieces, so that no commit waits behind a large one.
  options.bytes_per_sync = 256 << 10;
  // The rest is for logs, and for the tables that a compaction or a scan keeps open beyond the cache.
  options.max_open_files = kStoreDescriptors - 96;
  options.table_cache_numshardbits = 0;
  options.info_log = std::make_shared<RocksLog>();
  options.max_manifest_file_size = 4 << 20;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

Bytes bytes_of(const rocksdb::Slice& slice) { return {slice.data(), slice.data() + slice.size()}; }

class RocksStore final : public Store {
 public:
  RocksStore(fs::path folder, std::function<void()> wake, uint64_t reserve_bytes)
      : folder_(std::move(folder)), wake_(std::move(wake)), reserve_bytes_(reserve_bytes) {
    asio::post(writer_, [] { pthread_setname_np(pthread_self(), "store-write"); });
    asio::post(reader_, [] { pthread_setname_np(pthread_self(), "store-read"); });
    check_space();
  }

  ~RocksStore() override {
    writer_.join();
    reader_.stop();
    reader_.join();
  }

  // After a failed write RocksDB refuses all others, so that is followed by opening it again.
  Result<> open() {
    const std::unique_lock lock(db_mutex_);
    db_.reset();
    rocksdb::DB* db = nullptr;
    const rocksdb::Status status = rocksdb::DB::Open(tuned_options(), folder_.string(), &db);
    db_.reset(db);
    return checked(status);
  }

  void write(Entries batch, WriteDone done) override {
    asio::post(writer_, [this, batch = std::move(batch), done = std::move(done)]() mutable {
      const Result<> outcome =
          (write_failed_ ? open() : Result<>()).and_then([&] { return write_now(batch); });
      write_failed_ = !outcome;
      if (outcome) batch.clear();
      complete([outcome, batch = std::move(batch), done = std::move(done)]() mutable {
        done(outcome, std::move(batch));
      });
    });
  }

  void read(std::vector<std::string> keys, ReadDone done) override {
    run_read(std::move(done), [this, keys = std::move(keys)](Entries& entries) {
      for (const std::string& key : keys) {
        rocksdb::PinnableSlice value;
        rocksdb::Status status = db_->Get({}, db_->DefaultColumnFamily(), key, &value);
        if (!status.ok() && !status.IsNotFound()) return status;
        entries.push_back({key, status.ok() ? std::optional(bytes_of(value)) : std::nullopt});
      }
      return rocksdb::Status::OK();
    });
  }

  void scan(std::string first, std::string end, size_t limit, ReadDone done) override {
    run_read(std::move(done),
             [this, first = std::move(first), end = std::move(end), limit](Entries& entries) {
               const rocksdb::Slice bound(end);
               rocksdb::ReadOptions options;
               options.iterate_upper_bound = &bound;
               const std::unique_ptr<rocksdb::Iterator> it(db_->NewIterator(options));
               for (it->Seek(first); it->Valid() && entries.size() < limit; it->Next()) {
                 entries.push_back({it->key().ToString(), bytes_of(it->value())});
               }
               return it->status();
             });
  }

  bool low_on_space() const override { return low_on_space_.load(std::memory_order_relaxed); }

  void poll() override {
    {
      const std::lock_guard lock(mutex_);
      running_.swap(completed_);
    }
    for (const auto& callback : running_) callback();
    running_.clear();
  }

 private:
  Result<> checked(const rocksdb::Status& status) const {
    return status.ok() ? Result<>() : fail(fmt::format("{}: {}", folder_.string(), status.ToString()));
  }

  Result<> write_now(const Entries& entries) {
    rocksdb::WriteBatch batch;
    for (const auto& [key, value] : entries) {
      const rocksdb::Status added =
          value ? batch.Put(key, {reinterpret_cast<const char*>(value->data()), value->size()})
                : batch.Delete(key);
      if (!added.ok()) return checked(added);
    }
    rocksdb::WriteOptions options;
    options.sync = true;
    return checked(db_->Write(options, &batch));
  }

  template <typename Read>
  void run_read(ReadDone done, Read read) {
    asio::post(reader_, [this, done = std::move(done), read = std::move(read)]() mutable {
      Entries entries;
      const std::shared_lock lock(db_mutex_);
      const rocksdb::Status status =
          db_ ? read(entries) : rocksdb::Status::IOError("closed after a failed write");
      Result<Entries> found = checked(status).map([&] { return std::move(entries); });
      complete([done = std::move(done), found = std::move(found)]() mutable { done(std::move(found)); });
    });
  }

  void complete(std::function<void()> callback) {
    {
      const std::lock_guard lock(mutex_);
      completed_.push_back(std::move(callback));
    }
    wake_();
  }

  void check_space() {
    std::error_code error;
    const fs::space_info space = fs::space(folder_, error);
    low_on_space_ = !error && space.available < reserve_bytes_;
    space_timer_.expires_after(kSpaceCheckPeriod);
    space_timer_.async_wait([this](boost::system::error_code stopped) {
      if (!stopped) check_space();
    });
  }

  std::unique_ptr<rocksdb::DB> db_;  // replaced only by the writer
  std::shared_mutex db_mutex_;
  bool write_failed_ = false;
  const fs::path folder_;
  const std::function<void()> wake_;
  const uint64_t reserve_bytes_;
  std::atomic<bool> low_on_space_ = false;
  std::mutex mutex_;
  std::vector<std::function<void()>> completed_;
  std::vector<std::function<void()>> running_;
  // Apart, so that no commit waits for a read.
  asio::thread_pool writer_{1};
  asio::thread_pool reader_{1};
  asio::steady_timer space_timer_{reader_};
};

}  // namespace

Result<std::unique_ptr<Store>> open_rocks_store(const fs::path& folder, std::function<void()> wake,
                                                uint64_t reserve_bytes) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (!error) fs::permissions(folder, fs::perms::owner_all, error);
  if (error)
    return fail(fmt::format("cannot make the stream store {}: {}", folder.string(), error.message()));
  auto store = std::make_unique<RocksStore>(folder, std::move(wake), reserve_bytes);
  if (const Result<> opened = store->open(); !opened)
    return fail("cannot open the stream store " + opened.error().message);
  return store;
}

}  // namespace moehub
