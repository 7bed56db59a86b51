#include "streams/backup.h"

#include <semaphore>

#include <fmt/core.h>

#include "streams/record_table.h"
#include "streams/rocks_store.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRecordsPerCommit = 64;
constexpr std::chrono::milliseconds kLongestSleep(10);

// A member's records, with no peer in reach.
class StoppedMember final : private Transport, private RecordTable::Observer {
 public:
  StoppedMember(const ReplicaOptions& options, NodeId self) : options_(options), self_(self) {}

  // Damage is no failure here.
  Result<> open(const fs::path& folder) {
    return open_rocks_store(folder, [this] { woken_.release(); }).map([&](std::unique_ptr<Store> store) {
      store_ = std::move(store);
      read_disk();
    });
  }

  RecordTable& table() { return *table_; }
  bool is_new() const { return group_->disk() == DiskState::kEmpty && table_->head() == ChangeCursor{}; }
  Result<> condition() const { return table_->error().empty() ? Result<>() : fail(table_->error()); }

  Result<std::vector<RecordCopy>> read(const std::vector<StreamId>& ids) {
    std::optional<Result<std::vector<RecordCopy>>> copies;
    table_->read_copies(ids, [&](auto read) { copies = std::move(read); });
    wait_until([&] { return copies.has_value(); });
    return std::move(*copies);
  }

  Result<> commit() {
    const Committer& committer = table_->committer();
    wait_until([&] {
      table_->poll();
      return committer.next_commit() == committer.commits() + 1 || !condition();
    });
    return condition();
  }

  // Commits raise the write counter, which could otherwise hide from the peers that this disk is old.
  Result<> distrust() {
    std::optional<Result<>> written;
    store_->write({{Store::kSalvagedKey, Bytes()}},
                  [&](Result<> outcome, const auto&) { written = std::move(outcome); });
    wait_until([&] { return written.has_value(); });
    return written->map([&] { read_disk(); }).and_then([&] { return condition(); });
  }

  Result<> salvage() {
    store_->salvage();
    read_disk();
    return condition();
  }

 private:
  Address self() const override { return Address::of(self_); }
  void send_bytes(Address /*to*/, MessageKind /*kind*/, ByteView /*body*/) override {}
  void on_record_changed(Record& /*record*/) override {}
  void on_record_durable(Record& /*record*/, const DiskReport& /*report*/) override {}

  void read_disk() {
    table_.reset();
    group_.emplace(options_.members, options_.max_clock_skew, clock_, static_cast<Transport&>(*this),
                   clock_.now());
    table_.emplace(*group_, *store_, clock_, static_cast<Observer&>(*this), options_);
    wait_until([&] { return table_->ready() || !condition(); });
  }

  void wait_until(const std::function<bool()>& done) {
    for (store_->poll(); !done(); store_->poll()) std::ignore = woken_.try_acquire_for(kLongestSleep);
  }

  const ReplicaOptions& options_;
  const NodeId self_;
  SystemClock clock_;
  std::counting_semaphore<> woken_{0};
  std::unique_ptr<Store> store_;
  std::optional<ReplicaGroup> group_;
  std::optional<RecordTable> table_;
};

using TakeRecords = std::function<Result<>(const std::vector<Erasure>&, std::vector<RecordCopy>)>;

Result<> read_backup(const fs::path& backup, const ReplicaOptions& options, NodeId self,
                     const TakeRecords& take) {
  const auto holds_nothing = [&] { return fail(fmt::format("{} holds no stream store", backup.string())); };
  if (!fs::is_directory(backup)) return holds_nothing();
  StoppedMember source(options, self);
  if (auto opened = source.open(backup).and_then([&] { return source.condition(); }); !opened) return opened;
  if (source.is_new()) return holds_nothing();
  for (RecordChanges page{.more = true}; page.more;) {
    page = source.table().changes_after(page.through);
    Result<> taken = take(page.erasures, {});
    for (size_t next = 0; taken && next < page.summaries.size();) {
      std::vector<StreamId> ids;
      while (next < page.summaries.size() && ids.size() < kRecordsPerCommit)
        ids.push_back(page.summaries[next++].id);
      taken = source.read(ids).and_then(
          [&](std::vector<RecordCopy> copies) { return take({}, std::move(copies)); });
    }
    if (!taken) return taken;
  }
  return {};
}

}  // namespace

Result<uint64_t> check_backup(const fs::path& backup, const ReplicaOptions& options, NodeId self,
                              GroupId group) {
  uint64_t records = 0;
  const auto count = [&](const auto& /*erasures*/, const auto& copies) -> Result<> {
    for (const RecordCopy& copy : copies) {
      if (copy.id.group() != group) return fail(fmt::format("it holds streams of group {}", copy.id.group()));
    }
    records += copies.size();
    return {};
  };
  return read_backup(backup, options, self, count).map([&] { return records; });
}

Result<> merge_backup(const fs::path& backup, const fs::path& folder, const fs::path& aside,
                      const std::vector<Erasure>& logged, const ReplicaOptions& options, NodeId self) {
  // Until the salvage is done the folder is as it was, so each try may replace the last one's copy.
  const fs::path unfinished_aside = aside.parent_path() / "damaged-unfinished";
  StoppedMember target(options, self);
  const auto take = [&](const std::vector<Erasure>& erasures, std::vector<RecordCopy> copies) {
    for (const Erasure& erasure : erasures) target.table().erase(erasure);
    for (RecordCopy& copy : copies) target.table().absorb(std::move(copy));
    return target.commit();
  };
  return target.open(folder)
      .and_then([&] {
        if (target.table().damage().empty())
          return target.condition().and_then([&] { return target.distrust(); });
        return copy_store_files(folder, unfinished_aside).and_then([&] { return target.salvage(); });
      })
      .and_then([&] { return take(logged, {}); })
      .and_then([&] { return read_backup(backup, options, self, take); })
      .map([&] {
        if (fs::exists(unfinished_aside)) fs::rename(unfinished_aside, aside);
      });
}

}  // namespace moehub
