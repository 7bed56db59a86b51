#include "streams/store/recovery.h"

#include <algorithm>
#include <memory>

#include <fmt/format.h>

#include "base/probe.h"
#include "streams/upgrade/upgrade.h"

namespace moehub {
namespace {

constexpr size_t kEntriesPerScan = 4096;
constexpr size_t kBodiesPerScan = 256;

std::string damage_at(const std::string& key) {
  return fmt::format("the stream store has a damaged entry of kind '{}'", key[0]);
}

class DiskReader : public std::enable_shared_from_this<DiskReader> {
 public:
  DiskReader(Store& store, UpgradeOptions upgrade, std::function<void(Result<Recovered>)> done)
      : store_(store), upgrade_(upgrade), done_(std::move(done)) {}

  void start() { scan_from(key_of(KeyKind::kSalvaged)); }

 private:
  // The parts of one record that have been found, beside its ending.
  struct Found {
    std::optional<RecordProgress> unfinished;
    std::optional<RecordOrigin> origin;  // kept only if it is unfinished
    bool has_answer = false;
    bool has_origin = false;
  };

  Store::ReadDone then(void (DiskReader::*step)(const Store::Entries&)) {
    return [self = shared_from_this(), step](Result<Store::Entries> entries) {
      if (self->stopped_) return;
      if (entries) return (*self.*step)(*entries);
      self->done_(tl::unexpected(entries.error()));
    };
  }

  void scan_from(std::string first) {
    store_.scan(std::move(first), key_of(KeyKind::kFinished), kEntriesPerScan, then(&DiskReader::on_page));
  }

  void on_page(const Store::Entries& entries) {
    const bool more = entries.size() == kEntriesPerScan;
    // The store reads the next page while this one is taken.
    if (more) scan_from(entries.back().key + '\0');
    stopped_ = !take_all(entries);
    if (stopped_ || more) return;
    recovered_.ended.finish_loading();
    if (recovered_.salvaged) return scan_bodies_from(key_of(KeyKind::kFinished));
    std::vector<std::string> keys;
    for (const auto& [id, found] : found_) {
      if (found.unfinished) keys.push_back(key_of(KeyKind::kOrigin, id));
    }
    store_.read(std::move(keys), then(&DiskReader::on_bodies));
  }

  // False if the store has another format, and this reader is done.
  bool take_all(const Store::Entries& entries) {
    for (const Store::Entry& entry : entries) {
      if (awaits_upgrade(entry)) {
        upgrade_and_start_again();
        return false;
      }
      if (!take(entry)) discard(entry.key);
      if (recovered_.format > upgrade_.newest_format) {
        done_(fail(fmt::format("the stream store has format version {}, but this program reads 1 to {}",
                               recovered_.format, upgrade_.newest_format)));
        return false;
      }
    }
    return true;
  }

  void upgrade_and_start_again() {
    upgrade_store(store_, upgrade_, [self = shared_from_this()](Result<std::string> unreadable_key) {
      if (!unreadable_key) return self->done_(tl::unexpected(unreadable_key.error()));
      if (!unreadable_key->empty()) return self->done_(Recovered{.damage = damage_at(*unreadable_key)});
      std::make_shared<DiskReader>(self->store_, self->upgrade_, std::move(self->done_))->start();
    });
  }

  void scan_bodies_from(std::string first) {
    store_.scan(std::move(first), kEndOfKeys, kBodiesPerScan, then(&DiskReader::on_bodies));
  }

  void on_bodies(const Store::Entries& entries) {
    if (!take_all(entries)) return;
    if (recovered_.salvaged && entries.size() == kBodiesPerScan)
      return scan_bodies_from(entries.back().key + '\0');
    if (recovered_.salvaged)
      recovered_.ended.for_each([this](const StreamId& id, const EndedEntry&) { found_.try_emplace(id); });
    for (auto& [id, found] : found_) assemble(id, found);
    replay_log();
    done_(std::move(recovered_));
  }

  bool take(const Store::Entry& entry) {
    const auto kind = static_cast<KeyKind>(entry.key[0]);
    switch (kind) {
      case KeyKind::kSalvaged:
        recovered_.corrections.push_back({entry.key});
        return recovered_.salvaged = true;
      case KeyKind::kVersion:
        recovered_.format = version_in(entry).value_or(0);
        return recovered_.format != 0;
      case KeyKind::kHeader:
        if (decode_into(entry, recovered_.header) && !recovered_.header->standing.provenance)
          recovered_.header.reset();
        return recovered_.header.has_value();
      case KeyKind::kOldRetention:
        return decode_into(entry, recovered_.old_retention);
      case KeyKind::kErased:
        return decode_onto(entry, recovered_.erasures);
      case KeyKind::kPledge:
        return decode_onto(entry, recovered_.pledges);
      case KeyKind::kLog:
        recovered_.corrections.push_back({entry.key});
        return decode_onto(entry, log_);
      case KeyKind::kLedger:
        return take_row(entry);
      case KeyKind::kEnded:
      case KeyKind::kUnfinished:
      case KeyKind::kFinished:
      case KeyKind::kOrigin: {
        const std::optional<StreamId> id = id_in(entry.key);
        return id && take_part(kind, *id, entry);
      }
    }
    // A later release wrote it, and may come back to it.
    return true;
  }

  bool take_row(const Store::Entry& entry) {
    LedgerRow row;
    if (!decode_entry(entry, row)) return false;
    recovered_.rows.add(row);
    return true;
  }

  bool take_ending(const StreamId& id, const Store::Entry& entry) {
    EndedEntry ending;
    if (!decode_entry(entry, ending)) return false;
    recovered_.ended.load(id, ending);
    return true;
  }

  bool take_part(KeyKind kind, const StreamId& id, const Store::Entry& entry) {
    if (kind == KeyKind::kEnded) return take_ending(id, entry);
    Found& found = found_[id];
    RecordProgress progress;
    switch (kind) {
      case KeyKind::kUnfinished:
        if (!decode_entry(entry, progress) || !is_well_formed(progress)) return false;
        found.unfinished = std::move(progress);
        return true;
      case KeyKind::kFinished:
        found.has_answer = true;
        if (const auto ended = recovered_.ended.find(id);
            !decode_entry(entry, progress) || !ended || ended->entry.length != progress.saved)
          lose_ending(id, found);
        return true;
      default:
        found.has_origin = decode_into(entry, found.origin);
        if (!found.unfinished) found.origin.reset();
        return found.has_origin;
    }
  }

  template <typename Value>
  static bool decode_into(const Store::Entry& entry, std::optional<Value>& value) {
    if (!decode_entry(entry, value.emplace())) value.reset();
    return value.has_value();
  }

  template <typename Value>
  static bool decode_onto(const Store::Entry& entry, std::vector<Value>& values) {
    if (decode_entry(entry, values.emplace_back())) return true;
    values.pop_back();
    return false;
  }

  void lose_ending(const StreamId& id, Found& found) {
    if (std::exchange(found.has_answer, false)) discard(key_of(KeyKind::kFinished, id));
    if (!recovered_.ended.find(id)) return;
    discard(key_of(KeyKind::kEnded, id));
    recovered_.ended.erase(id);
  }

  // A record is kept whole or not at all, since a member does not fetch what it seems to have.
  void assemble(const StreamId& id, Found& found) {
    if (recovered_.salvaged && recovered_.ended.find(id) && (!found.has_answer || !found.has_origin))
      lose_ending(id, found);
    if (found.unfinished && found.origin && !recovered_.ended.find(id)) {
      recovered_.unfinished.emplace(id,
                                    RecordCopy{id, std::move(*found.origin), std::move(*found.unfinished)});
      return;
    }
    if (found.unfinished) discard(key_of(KeyKind::kUnfinished, id));
    if (found.has_origin && !found.has_answer) discard(key_of(KeyKind::kOrigin, id));
  }

  void discard(std::string key) {
    MOEHUB_PROBE("records.remains_discarded");
    if (!recovered_.salvaged) recovered_.damage = damage_at(key);
    recovered_.corrections.push_back({std::move(key)});
  }

  // A salvage can lose a slot or bring a deleted one back, and the missing one may have listed a rewrite.
  void drop_slots_before_a_gap() {
    if (log_.empty()) return;
    auto first_kept = log_.end();
    for (uint64_t next =
             std::max(log_.back().position, recovered_.header ? recovered_.header->log_position : 0);
         first_kept != log_.begin() && std::prev(first_kept)->position == next; --next)
      --first_kept;
    log_.erase(log_.begin(), first_kept);
  }

  void replay_log() {
    std::ranges::sort(log_, {}, &LogEntry::position);
    if (recovered_.salvaged) drop_slots_before_a_gap();
    std::map<StreamId, uint64_t> rewritten_at;
    for (const LogEntry& entry : log_) {
      for (const StreamId& id : entry.rewritten) rewritten_at[id] = entry.position;
    }
    for (const LogEntry& entry : log_) {
      const auto replay_for = [&](const StreamId& id, const auto&... logged) {
        const auto record = recovered_.unfinished.find(id);
        if (record != recovered_.unfinished.end() && entry.position >= rewritten_at[id])
          replay(record->second, logged...);
      };
      for_each_run(entry.runs, [&](const TokenRun& run, std::span<const Token> tokens) {
        replay_for(run.id, run, tokens);
      });
      for (const SavedPrefix& saved : entry.saved) replay_for(saved.id, saved);
    }
  }

  static void replay(Record& record, const TokenRun& run, std::span<const Token> tokens) {
    if (record.extend(run, tokens) != Growth::kGrew && run.driver <= record.progress.driver) return;
    MOEHUB_PROBE("records.log_replayed");
    record.progress.driver = std::max(record.progress.driver, run.driver);
    record.rewrite = Rewrite::kProgress;
  }

  static void replay(Record& record, const SavedPrefix& saved) {
    if (saved.count <= record.progress.saved || saved.count > record.length() ||
        record.hash_before(saved.count) != saved.hash)
      return;
    record.progress.saved = saved.count;
    record.rewrite = Rewrite::kProgress;
  }

  Store& store_;
  const UpgradeOptions upgrade_;
  std::function<void(Result<Recovered>)> done_;
  Recovered recovered_;
  std::map<StreamId, Found> found_;
  std::vector<LogEntry> log_;
  bool stopped_ = false;
};

}  // namespace

void recover(Store& store, UpgradeOptions options, std::function<void(Result<Recovered>)> done) {
  std::make_shared<DiskReader>(store, options, std::move(done))->start();
}

}  // namespace moehub
