#include "streams/store/backup.h"

#include <map>
#include <semaphore>

#include <fmt/core.h>

#include "streams/ledger/census_rows.h"
#include "streams/ledger/ledger_restore.h"
#include "streams/records/record_table.h"
#include "streams/store/rocks_store.h"
#include "streams/store/spare_names.h"
#include "streams/store/two_histories.h"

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
  bool damage_may_pass() const { return store_->damage_may_pass(); }
  bool is_new() {
    return group_->disk() == DiskState::kEmpty && table_->head() == ChangeCursor{} &&
           table_->ledger().size() == 0;
  }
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
    return write_entries({{Store::kSalvagedKey, Bytes()}}).and_then([&] { return read_again(); });
  }

  Result<> begin_restore() {
    group_->begin_restore();
    return commit();
  }

  Result<Store::Entries> read_entries(std::vector<std::string> keys) {
    std::optional<Result<Store::Entries>> entries;
    store_->read(std::move(keys), [&](Result<Store::Entries> read) { entries = std::move(read); });
    wait_until([&] { return entries.has_value(); });
    return std::move(*entries);
  }

  // The table knows nothing of these until read_again().
  Result<> write_entries(Store::Entries entries) {
    std::optional<Result<>> written;
    store_->write(std::move(entries), [&](Result<> outcome, const auto&) { written = std::move(outcome); });
    wait_until([&] { return written.has_value(); });
    return std::move(*written);
  }

  Result<> read_again() {
    read_disk();
    return condition();
  }

  Result<> salvage(const fs::path& folder) {
    store_ = with_spare_names(std::move(store_), folder);
    store_->salvage();
    return read_again();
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

Result<> open_backup(StoppedMember& source, const fs::path& backup) {
  const auto holds_nothing = [&] { return fail(fmt::format("{} holds no stream store", backup.string())); };
  if (!fs::is_directory(backup)) return holds_nothing();
  if (auto opened = source.open(backup).and_then([&] { return source.condition(); }); !opened) return opened;
  if (source.is_new()) return holds_nothing();
  return {};
}

Result<> read_records(StoppedMember& source, const TakeRecords& take) {
  for (RecordChanges page{.more = true}; page.more;) {
    page = source.table().changes_after(page.through, {});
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

Result<> fit_to_what_is_held(StoppedMember& target, std::vector<Erasure>& erasures,
                             std::vector<RecordCopy>& copies, Micros wall) {
  std::vector<StreamId> ids;
  std::ranges::transform(erasures, std::back_inserter(ids), &Erasure::id);
  std::ranges::transform(copies, std::back_inserter(ids), &RecordCopy::id);
  return target.read(ids).map([&](const std::vector<RecordCopy>& found) {
    std::map<StreamId, const RecordCopy*> held;
    for (const RecordCopy& copy : found) held[copy.id] = &copy;
    for (Erasure& erasure : erasures) {
      if (const RecordCopy* own = held[erasure.id]) spare_later_stream(*own, erasure);
      spare_later_follow_ups(target.table(), erasure);
    }
    for (RecordCopy& copy : std::exchange(copies, {})) {
      const RecordCopy* own = held[copy.id];
      if (own == nullptr) {
        copies.push_back(std::move(copy));
      } else if (std::optional fitted = fit_to(*own, copy, wall)) {
        copies.push_back(std::move(*fitted));
      }
    }
  });
}

Result<> merge_records(StoppedMember& target, std::vector<Erasure> erasures, std::vector<RecordCopy> copies,
                       Micros wall) {
  if (Result<> fitted = fit_to_what_is_held(target, erasures, copies, wall); !fitted) return fitted;
  for (const Erasure& erasure : erasures) target.table().erase(erasure);
  for (const RecordCopy& copy : copies) {
    // The backup may be the emptied group's, and the logs or the folder from before that.
    for (Erasure& erasure : erasures_that_name(copy, target.table().erasures())) {
      if (erasure.made_at() <= copy.origin.request.created_wall && spare_later_stream(copy, erasure))
        target.table().replace(erasure);
    }
    spare_later_follow_up(copy, target.table());
    target.table().absorb(copy);
  }
  // An earlier stream of the same key makes way only with a commit.
  std::erase_if(copies, [&](const RecordCopy& copy) { return !target.table().is_leaving(copy.id); });
  return target.commit().and_then([&] {
    for (RecordCopy& copy : copies) target.table().absorb(std::move(copy));
    return target.commit();
  });
}

// The greater tenure stands, so the folder's own streams would pass for ones that no erasure has missed.
Result<> check_tenure(const fs::path& backup, const Logged& logged, StoppedMember& target,
                      const ReplicaOptions& options, NodeId self) {
  RecordTable& own = target.table();
  LedgerRow latest = row_of_tenure(1);
  for (const LedgerRow& row : logged.rows) {
    if (row.key == latest.key) merge_into(latest, row);
  }
  const auto is_outlived = [&](RecordTable& table) {
    return std::max<uint64_t>(1, tenure_in(table.ledger())) < latest.version && latest.version % 2 != 0;
  };
  if (!is_outlived(own) || (own.in_memory().empty() && own.ended_count() == 0)) return {};
  StoppedMember source(options, self);
  return open_backup(source, backup).and_then([&]() -> Result<> {
    if (!is_outlived(source.table())) return {};
    return fail(
        "this coordinator's folder is from before its group was forgotten or removed, and the group has "
        "served again since. Streams that were erased meanwhile would come back, so empty that folder first");
  });
}

Result<> merge_ledger(StoppedMember& source, const Logged& logged, StoppedMember& target) {
  for (const LedgerRow& row : without_undone_cancels(logged.rows)) target.table().ledger().merge(row);
  // A backup that names no tenure counts as of the first.
  target.table().ledger().merge(row_of_tenure(1));
  restore_ledger(source.table(), target.table());
  return target.commit();
}

// The records of formats 1 and 2 must have one retention in both, so that the peers can correct them
// together.
Result<> share_old_retention(StoppedMember& source, StoppedMember& target) {
  if (!source.table().old_retention()) return {};
  if (const std::optional<OldRetention> known = target.table().old_retention())
    source.table().reconcile(*known);
  const OldRetention old = *source.table().old_retention();
  target.table().reconcile(old);
  const OldRetention guess{.retention = old.retention, .guessed = true};
  return target.commit().and_then([&] { return source.commit(); }).and_then([&]() -> Result<> {
    if (target.table().old_retention()) return {};
    return target.write_entries({entry_of(key_of(KeyKind::kOldRetention), guess)}).and_then([&] {
      return target.read_again();
    });
  });
}

// An empty folder takes the names of the backup's group, as if it had been that member's. So under other
// names it waits for the rest of that group's folders, or for an operator to leave them out.
Result<> take_names(const fs::path& backup, StoppedMember& target, const ReplicaOptions& options,
                    NodeId self) {
  if (!target.is_new()) return {};
  StoppedMember source(options, self);
  return open_backup(source, backup)
      .and_then([&] { return source.read_entries({key_of(KeyKind::kHeader)}); })
      .and_then([&](const Store::Entries& found) -> Result<> {
        StoredHeader header;
        if (found.empty() || !decode_entry(found[0], header)) return {};
        const StoredHeader names{blank_standing(header.standing.members, header.standing.self)};
        return target.write_entries({version_entry(), entry_of(key_of(KeyKind::kHeader), names)});
      });
}

// So a later restore can tell a copy that may have run past its backup's ending from one that merely lags.
void number_restored_records(RecordTable& table) {
  const uint64_t number = SystemClock().wall();
  for (const auto& [id, record] : table.in_memory()) {
    if (record->ended() || record->dropped) continue;
    record->origin.restore = std::max(number, record->origin.restore + 1);
    table.touch(*record, Rewrite::kAll);
  }
}

Result<> merge_erasures_and_streams(StoppedMember& source, const Logged& logged, StoppedMember& target,
                                    const MergeTerms& terms) {
  const ErasureDater dater(source.table());
  const std::vector<Erasure> logged_erasures = dater.dated(logged.erasures);
  std::map<std::pair<StreamId, OwnerId>, Micros> erased_at;
  for (const Erasure& erasure : logged_erasures) {
    Micros& wall = erased_at[{erasure.id, erasure.owner}];
    wall = std::max(wall, erasure.made_at());
  }
  // Its erasure has given way to the retry, which must not get its tokens.
  const auto was_erased_before_retry = [&](const RecordCopy& copy) {
    const auto erased = erased_at.find({copy.id, copy.origin.request.owner});
    const std::optional<EndedEntry> held = target.table().entry_held(copy.id);
    return erased != erased_at.end() && held &&
           copy.origin.request.created_wall < std::min(erased->second, held->created_wall);
  };
  const auto take = [&](const std::vector<Erasure>& erasures, std::vector<RecordCopy> copies) {
    for (RecordCopy& copy : std::exchange(copies, {})) {
      // The disks that could tell which of its tokens were delivered may be gone.
      target.table().tally().charge(copy.id, copy.origin, copy.progress);
      if (terms.with_streams && !was_erased_before_retry(copy)) copies.push_back(std::move(copy));
    }
    return merge_records(target, dater.dated(erasures), std::move(copies), terms.wall);
  };
  return merge_records(target, logged_erasures, {}, terms.wall).and_then([&] {
    return read_records(source, take);
  });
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
  StoppedMember source(options, self);
  return open_backup(source, backup)
      .and_then([&] { return read_records(source, count); })
      .and_then([&] { return check_ledger(source.table(), group); })
      .map([&] { return records; });
}

Result<Micros> last_expiry_in(const fs::path& backup, const ReplicaOptions& options, NodeId self) {
  StoppedMember source(options, self);
  return open_backup(source, backup).map([&] {
    Micros wall = 0;
    for_each_held(source.table(), [&](const EndedEntry& held) { wall = std::max(wall, held.expires_wall); });
    return wall;
  });
}

Result<> merge_backup(const fs::path& backup, const fs::path& folder, const fs::path& aside,
                      const Logged& logged, const ReplicaOptions& options, NodeId self,
                      const MergeTerms& terms) {
  // Until the salvage is done the folder is as it was, so each try may replace the last one's copy.
  const fs::path unfinished_aside = aside.parent_path() / "damaged-unfinished";
  StoppedMember target(options, self);
  ReplicaOptions source_options = options;
  StoppedMember source(source_options, self);
  return target.open(folder)
      .and_then([&] {
        return terms.with_streams ? Result<>() : check_tenure(backup, logged, target, options, self);
      })
      .and_then([&] {
        if (target.table().damage().empty()) return target.condition().and_then(terms.on_beginning);
        if (!target.damage_may_pass() || terms.accept_loss) return terms.on_beginning();
        return Result<>(
            fail(target.table().damage() +
                 "; try again once the disk works, or give up what it cannot read with --accept-loss"));
      })
      .and_then([&] {
        if (target.table().damage().empty())
          return take_names(backup, target, options, self).and_then([&] { return target.distrust(); });
        return copy_store_files(folder, unfinished_aside).and_then([&] { return target.salvage(folder); });
      })
      .and_then([&] { return target.begin_restore(); })
      .and_then([&] {
        if (const auto& old = target.table().old_retention()) source_options.retention = old->retention;
        return open_backup(source, backup);
      })
      .and_then([&] { return share_old_retention(source, target); })
      .and_then([&] { return merge_ledger(source, logged, target); })
      .and_then([&] { return merge_erasures_and_streams(source, logged, target, terms); })
      .and_then([&] {
        number_restored_records(target.table());
        return target.commit();
      })
      .map([&] {
        if (fs::exists(unfinished_aside)) fs::rename(unfinished_aside, aside);
      });
}

}  // namespace moehub
