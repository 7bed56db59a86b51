#include "streams/recovery.h"

#include <algorithm>
#include <memory>

#include <fmt/format.h>

#include "base/probe.h"
#include "streams/old_keys.h"

namespace moehub {
namespace {

constexpr size_t kEntriesPerScan = 4096;
constexpr size_t kBodiesPerScan = 256;

class DiskReader : public std::enable_shared_from_this<DiskReader> {
 public:
  DiskReader(Store& store, Micros retention, uint64_t model_fingerprint,
             std::function<void(Result<Recovered>)> done)
      : store_(store), done_(std::move(done)), retention_(retention), last_model_(0, model_fingerprint) {}

  void scan_from(std::string first) {
    store_.scan(std::move(first), key_of(KeyKind::kFinished), kEntriesPerScan, then(&DiskReader::on_page));
  }

 private:
  // The parts of one record that have been found.
  struct Found {
    std::optional<EndedEntry> ended;
    Bytes stored_ended;  // if it may be of an older format
    std::optional<RecordProgress> unfinished;
    std::optional<RecordOrigin> origin;  // kept only if it is unfinished
    bool has_answer = false;
    bool has_origin = false;
  };

  Store::ReadDone then(void (DiskReader::*step)(const Store::Entries&)) {
    return [self = shared_from_this(), step](Result<Store::Entries> entries) {
      if (entries) return (*self.*step)(*entries);
      self->done_(tl::unexpected(entries.error()));
    };
  }

  void on_page(const Store::Entries& entries) {
    for (const Store::Entry& entry : entries) {
      if (!take(entry)) discard(entry.key);
      if (version_ > kStoreVersion) {
        return done_(
            fail(fmt::format("the stream store has format version {}, but this program reads 1 to {}",
                             version_, kStoreVersion)));
      }
    }
    if (entries.size() == kEntriesPerScan) return scan_from(entries.back().key + '\0');
    const bool upgrading = version_ != 0 && version_ < kFirstVersionWithLifetimes;
    if (upgrading && !recovered_.old_retention) {
      recovered_.old_retention = {retention_};
      recovered_.corrections.push_back(entry_of(key_of(KeyKind::kOldRetention), *recovered_.old_retention));
    }
    if (recovered_.salvaged || upgrading) return scan_bodies_from(key_of(KeyKind::kFinished));
    std::vector<std::string> keys;
    for (const auto& [id, found] : found_) {
      if (found.unfinished) keys.push_back(key_of(KeyKind::kOrigin, id));
    }
    store_.read(std::move(keys), then(&DiskReader::on_bodies));
  }

  Micros old_retention() const {
    return recovered_.old_retention ? recovered_.old_retention->retention : retention_;
  }

  void scan_bodies_from(std::string first) {
    all_bodies_read_ = true;
    store_.scan(std::move(first), kEndOfKeys, kBodiesPerScan, then(&DiskReader::on_bodies));
  }

  void on_bodies(const Store::Entries& entries) {
    for (const Store::Entry& entry : entries) {
      if (!take(entry)) discard(entry.key);
    }
    if (all_bodies_read_ && entries.size() == kBodiesPerScan)
      return scan_bodies_from(entries.back().key + '\0');
    for (auto& [id, found] : found_) assemble(id, found);
    note_model_of_old_erasures();
    std::ranges::sort(log_, {}, &LogEntry::position);
    for (const LogEntry& entry : log_) {
      for_each_run(entry.runs,
                   [this](const TokenRun& run, std::span<const Token> tokens) { replay(run, tokens); });
      for (const SavedPrefix& saved : entry.saved.value_or(std::vector<SavedPrefix>{})) replay(saved);
    }
    done_(std::move(recovered_));
  }

  bool take(const Store::Entry& entry) {
    const auto kind = static_cast<KeyKind>(entry.key[0]);
    if (kind == KeyKind::kErased) {
      Erasure erasure;
      if (!decode_entry(entry, erasure, old_retention())) return false;
      if (version_ == 2) erasures_of_format_2_.emplace_back(recovered_.erasures.size(), entry);
      recovered_.erasures.push_back(erasure);
      return true;
    }
    if (const std::optional<StreamId> id = id_in(entry.key)) return take_part(kind, *id, entry);
    switch (kind) {
      case KeyKind::kSalvaged:
        recovered_.corrections.push_back({entry.key});
        return recovered_.salvaged = true;
      case KeyKind::kVersion:
        return decode_entry(entry, version_);
      case KeyKind::kHeader:
        return decode_into(entry, recovered_.header);
      case KeyKind::kOldRetention:
        return decode_into(entry, recovered_.old_retention);
      case KeyKind::kLog: {
        LogEntry logged;
        if (!decode_entry(entry, logged)) return false;
        log_.push_back(std::move(logged));
        recovered_.corrections.push_back({entry.key});
        return true;
      }
      default:
        return false;
    }
  }

  bool take_part(KeyKind kind, const StreamId& id, const Store::Entry& entry) {
    Found& found = found_[id];
    RecordProgress progress;
    switch (kind) {
      case KeyKind::kEnded:
        if (!decode_into(entry, found.ended, old_retention())) return false;
        if (found.ended->reason == Finish::kNone) {
          take_tombstone(id, *std::exchange(found.ended, {}));
        } else if (is_of_old_format(found.ended->key)) {
          found.stored_ended = *entry.value;
        }
        return true;
      case KeyKind::kUnfinished:
        if (!decode_entry(entry, progress) || !is_well_formed(progress)) return false;
        found.unfinished = std::move(progress);
        return true;
      case KeyKind::kFinished:
        found.has_answer = true;
        if (!decode_entry(entry, progress) || !found.ended || found.ended->length != progress.saved)
          lose_ending(id, found);
        return true;
      case KeyKind::kOrigin:
        if (!decode_into(entry, found.origin, old_retention())) return false;
        found.has_origin = true;
        last_model_ = std::max(last_model_,
                               {found.origin->request.created_wall, found.origin->request.model_fingerprint});
        if (found.ended) note_origin(id, *found.ended, found.stored_ended, *found.origin);
        if (!found.unfinished) found.origin.reset();
        return true;
      default:
        return false;
    }
  }

  template <typename Value>
  static bool decode_into(const Store::Entry& entry, std::optional<Value>& value, auto... context) {
    if (!decode_entry(entry, value.emplace(), context...)) value.reset();
    return value.has_value();
  }

  void take_tombstone(const StreamId& id, EndedEntry tombstone) {
    tombstone.reason = Finish::kCancelled;
    recovered_.erasures.push_back(erasure_from(id, tombstone, Erasure::Cause::kExpired, 0));
  }

  void note_origin(const StreamId& id, EndedEntry& ended, ByteView stored, const RecordOrigin& origin) {
    std::optional<Bytes> noted = with_origin_noted(stored, origin);
    if (!noted) return;
    ended.owner = origin.request.owner;
    ended.created_wall = origin.request.created_wall;
    ended.key.old_key = origin.key.old_key;
    recovered_.corrections.push_back({key_of(KeyKind::kEnded, id), std::move(noted)});
  }

  // Their ids depend on a model that they do not name, so a retry under any other must be refused.
  void note_model_of_old_erasures() {
    for (auto& [index, entry] : erasures_of_format_2_) {
      Erasure& erasure = recovered_.erasures[index];
      if (last_model_.second == 0 || !is_of_old_format(erasure.key) || erasure.key.old_key != 0) continue;
      erasure.key.old_key = any_old_key_of(erasure.owner, last_model_.second);
      wire::encode(erasure.key.old_key, *entry.value);
      recovered_.corrections.push_back(std::move(entry));
    }
  }

  void lose_ending(const StreamId& id, Found& found) {
    if (std::exchange(found.has_answer, false)) discard(key_of(KeyKind::kFinished, id));
    if (!found.ended) return;
    discard(key_of(KeyKind::kEnded, id));
    found.ended.reset();
  }

  // A record is kept whole or not at all, since a member does not fetch what it seems to have.
  void assemble(const StreamId& id, Found& found) {
    if (all_bodies_read_ && found.ended && (!found.has_answer || !found.has_origin)) lose_ending(id, found);
    if (found.ended) recovered_.ended.emplace_back(id, *found.ended);
    if (found.unfinished && found.origin && !found.ended) {
      recovered_.unfinished.emplace(id,
                                    RecordCopy{id, std::move(*found.origin), std::move(*found.unfinished)});
      return;
    }
    if (found.unfinished) discard(key_of(KeyKind::kUnfinished, id));
    if (found.has_origin && !found.has_answer) discard(key_of(KeyKind::kOrigin, id));
  }

  void discard(std::string key) {
    MOEHUB_PROBE("records.remains_discarded");
    if (!recovered_.salvaged)
      recovered_.damage = fmt::format("the stream store has a damaged entry of kind '{}'", key[0]);
    recovered_.corrections.push_back({std::move(key)});
  }

  // The log also holds runs of records that have since ended or been rewritten; those change nothing.
  void replay(const TokenRun& run, std::span<const Token> tokens) {
    const auto found = recovered_.unfinished.find(run.id);
    if (found == recovered_.unfinished.end()) return;
    Record& record = found->second;
    if (record.extend(run, tokens) != Growth::kGrew && run.driver <= record.progress.driver) return;
    MOEHUB_PROBE("records.log_replayed");
    record.progress.driver = std::max(record.progress.driver, run.driver);
    record.rewrite = Rewrite::kProgress;
  }

  void replay(const SavedPrefix& saved) {
    const auto found = recovered_.unfinished.find(saved.id);
    if (found == recovered_.unfinished.end()) return;
    Record& record = found->second;
    if (saved.count <= record.progress.saved || saved.count > record.length() ||
        record.hash_before(saved.count) != saved.hash)
      return;
    record.progress.saved = saved.count;
    record.rewrite = Rewrite::kProgress;
  }

  Store& store_;
  std::function<void(Result<Recovered>)> done_;
  const Micros retention_;
  std::pair<Micros, uint64_t> last_model_;  // of the latest request that has been read, or else today's
  std::vector<std::pair<size_t, Store::Entry>> erasures_of_format_2_;  // by their places in `recovered_`
  uint32_t version_ = 0;
  bool all_bodies_read_ = false;
  Recovered recovered_;
  std::map<StreamId, Found> found_;
  std::vector<LogEntry> log_;
};

}  // namespace

void recover(Store& store, Micros retention, uint64_t model_fingerprint,
             std::function<void(Result<Recovered>)> done) {
  std::make_shared<DiskReader>(store, retention, model_fingerprint, std::move(done))
      ->scan_from(key_of(KeyKind::kSalvaged));
}

}  // namespace moehub
