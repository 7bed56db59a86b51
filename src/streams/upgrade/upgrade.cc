#include "streams/upgrade/upgrade.h"

#include <algorithm>
#include <array>
#include <map>
#include <memory>

#include <spdlog/spdlog.h>

#include "streams/records/old_keys.h"
#include "streams/store/disk_format.h"
#include "streams/upgrade/conversions.h"
#include "streams/upgrade/old_values.h"

namespace moehub {
namespace {

constexpr size_t kEntriesPerWrite = 256;
constexpr size_t kMostSources = 4096;
constexpr uint32_t kFirstVersionWithLifetimes = 3;

struct Move {
  old::KeyKind from;
  KeyKind to;
};

// Some look at the converted ones before them. The header is last, so that a start finds an old key.
constexpr std::array<Move, 8> kMoves{{
    {old::KeyKind::kRetention, KeyKind::kOldRetention},
    {old::KeyKind::kFinished, KeyKind::kFinished},
    {old::KeyKind::kUnfinished, KeyKind::kUnfinished},
    {old::KeyKind::kLog, KeyKind::kLog},
    {old::KeyKind::kOrigin, KeyKind::kOrigin},
    {old::KeyKind::kErased, KeyKind::kErased},
    {old::KeyKind::kEnded, KeyKind::kEnded},
    {old::KeyKind::kHeader, KeyKind::kHeader},
}};

// The origins need something of these as a whole. Some may have been converted before an interruption.
constexpr std::array<KeyKind, 3> kSurveyed{KeyKind::kLog, static_cast<KeyKind>(old::KeyKind::kOrigin),
                                           KeyKind::kOrigin};

std::string start_of(auto kind) { return {static_cast<char>(kind)}; }
std::string end_of(auto kind) { return {static_cast<char>(static_cast<char>(kind) + 1)}; }
std::string with_kind(KeyKind kind, const std::string& key) { return key_of(kind) + key.substr(1); }

// The other parts of a stream that the conversion of this one reads.
std::vector<KeyKind> needed_for(KeyKind kind) {
  if (kind == KeyKind::kOrigin) return {KeyKind::kUnfinished, KeyKind::kFinished};
  if (kind == KeyKind::kEnded) return {KeyKind::kErased, KeyKind::kOrigin, KeyKind::kFinished};
  return {};
}

class Upgrade : public std::enable_shared_from_this<Upgrade> {
 public:
  Upgrade(Store& store, UpgradeOptions options, std::function<void(Result<std::string>)> done)
      : store_(store), options_(options), done_(std::move(done)) {}

  void start() {
    store_.read({key_of(KeyKind::kSalvaged), key_of(KeyKind::kVersion), key_of(KeyKind::kOldRetention),
                 start_of(old::KeyKind::kRetention)},
                then(&Upgrade::on_facts));
  }

 private:
  Store::ReadDone then(void (Upgrade::*step)(Store::Entries)) {
    return [self = shared_from_this(), step](Result<Store::Entries> entries) {
      if (entries) return (*self.*step)(std::move(*entries));
      self->done_(tl::unexpected(entries.error()));
    };
  }

  void on_facts(Store::Entries facts) {
    salvaged_ = facts[0].value.has_value();
    const uint32_t version = version_in(facts[1]).value_or(kFirstFormat);
    if (OldRetention known; decode_entry(facts[2], known)) retention_ = known;
    if (!retention_ && facts[3].value) retention_ = old::retention_in(*facts[3].value);
    if (version < kFirstVersionWithLifetimes) retention();
    spdlog::info("converting the stream store to format {}", kFirstFormat);
    // From the first write on, earlier programs refuse the store.
    batch_.push_back(version_entry());
    scan_from(start_of(move_->from));
  }

  Micros retention() {
    if (!retention_) {
      retention_ = {options_.retention};
      batch_.push_back(entry_of(key_of(KeyKind::kOldRetention), *retention_));
    }
    return retention_->retention;
  }

  void scan_from(std::string first) {
    store_.scan(std::move(first), end_of(move_->from), kEntriesPerWrite, then(&Upgrade::on_page));
  }

  void on_page(Store::Entries page) {
    page_ = std::move(page);
    if (page_.empty()) return next_kind();
    std::vector<std::string> keys;
    for (const Store::Entry& entry : page_) {
      keys.push_back(with_kind(move_->to, entry.key));
      for (const KeyKind kind : needed_for(move_->to)) keys.push_back(with_kind(kind, entry.key));
    }
    store_.read(std::move(keys), then(&Upgrade::on_converted_read));
  }

  void next_kind() {
    if (++move_ == kMoves.end()) {
      return write([this] {
        // Or the old entries would keep their room.
        store_.purge();
        done_(std::string());
      });
    }
    if (move_->to == KeyKind::kOrigin) return survey_from(start_of(*surveyed_));
    scan_from(start_of(move_->from));
  }

  void survey_from(const std::string& first) {
    store_.scan(first, end_of(*surveyed_), kEntriesPerWrite, then(&Upgrade::on_surveyed));
  }

  void on_surveyed(Store::Entries entries) {
    for (const Store::Entry& entry : entries)
      *surveyed_ == KeyKind::kLog ? note_lengths(entry) : note_parent(entry);
    if (!entries.empty()) return survey_from(entries.back().key + '\0');
    ++surveyed_ == kSurveyed.end() ? scan_from(start_of(move_->from)) : survey_from(start_of(*surveyed_));
  }

  void note_lengths(const Store::Entry& slot) {
    LogEntry logged;
    if (!decode_entry(slot, logged)) return;
    for (const TokenRun& run : logged.runs.runs)
      logged_lengths_[run.id] = std::max(logged_lengths_[run.id], run.first + run.count);
  }

  void note_parent(const Store::Entry& entry) {
    RecordOrigin origin;
    if (*surveyed_ != KeyKind::kOrigin) {
      origin = old::origin_in(*entry.value, ask_retention_).value_or(origin);
    } else if (!decode_entry(entry, origin)) {
      return;
    }
    const std::optional<StreamId> id = id_in(entry.key);
    if (id && !origin.request.sources.empty()) parents_[*id] = origin.request.sources.front();
  }

  // So that a DELETE still finds it once a turn in between has gone.
  void add_earlier_turns(std::vector<StreamId>& sources) const {
    while (!sources.empty() && sources.size() < kMostSources && parents_.contains(sources.back()))
      sources.push_back(parents_.at(sources.back()));
  }

  void on_converted_read(Store::Entries converted) {
    converted_.clear();
    for (Store::Entry& entry : converted) {
      if (entry.value) converted_.emplace(std::move(entry.key), std::move(*entry.value));
    }
    for (const Store::Entry& entry : page_) {
      std::optional<Store::Entry> today = convert(entry);
      if (!today && !salvaged_) return done_(entry.key);
      // A salvage can bring an entry back whose new form has changed since.
      if (today && !converted_.contains(today->key)) batch_.push_back(std::move(*today));
      batch_.push_back({entry.key});
    }
    write([this] { scan_from(page_.back().key + '\0'); });
  }

  void write(std::function<void()> next) {
    if (batch_.empty()) return next();
    store_.write(std::exchange(batch_, {}),
                 [self = shared_from_this(), next = std::move(next)](Result<> outcome, const auto&) {
                   outcome ? next() : self->done_(tl::unexpected(outcome.error()));
                 });
  }

  std::optional<Store::Entry> convert(const Store::Entry& entry) {
    const auto stored = [&](const auto& value) -> std::optional<Store::Entry> {
      if (!value) return std::nullopt;
      return entry_of(with_kind(move_->to, entry.key), *value);
    };
    const ByteView bytes = *entry.value;
    switch (move_->from) {
      case old::KeyKind::kRetention:
        return stored(old::retention_in(bytes));
      case old::KeyKind::kOrigin:
        return stored(origin_in(entry));
      case old::KeyKind::kFinished:
      case old::KeyKind::kUnfinished:
        return stored(old::progress_in(bytes));
      case old::KeyKind::kLog:
        return stored(old::log_entry_in(bytes));
      case old::KeyKind::kErased:
        return stored(erasure_in(bytes));
      case old::KeyKind::kEnded:
        return convert_ended(entry);
      case old::KeyKind::kHeader:
        return stored(old::header_in(bytes, store_.place()));
    }
    return std::nullopt;
  }

  std::optional<RecordOrigin> origin_in(const Store::Entry& entry) {
    const std::optional<StreamId> id = id_in(entry.key);
    std::optional<RecordOrigin> origin = id ? old::origin_in(*entry.value, ask_retention_) : std::nullopt;
    if (!origin) return std::nullopt;
    origin->counted_before = length_if_begun(*id);
    add_earlier_turns(origin->request.sources);
    return origin;
  }

  std::optional<uint32_t> length_if_begun(const StreamId& id) const {
    RecordProgress progress;
    const bool unfinished = !read_converted(KeyKind::kFinished, id, progress) &&
                            read_converted(KeyKind::kUnfinished, id, progress);
    const auto length = static_cast<uint32_t>(progress.tokens.size());
    if (const auto logged = logged_lengths_.find(id); unfinished && logged != logged_lengths_.end())
      return std::max(length, logged->second);
    return length > 0 || progress.driver != 0 ? std::optional(length) : std::nullopt;
  }

  bool read_converted(KeyKind kind, const StreamId& id, auto& value) const {
    const auto found = converted_.find(key_of(kind, id));
    return found != converted_.end() && tagged::decode(found->second, value);
  }

  // The ids that 0.7.0 erased depend on a model that they do not name, and that later releases only guessed.
  // So they get one that counts as another than any, and their owner's new keys are refused.
  std::optional<Erasure> erasure_in(ByteView bytes) {
    std::optional<Erasure> erasure = old::erasure_in(bytes, ask_retention_);
    if (!erasure) return std::nullopt;
    uint64_t& old_key = erasure->key.old_key;
    if (old::Erasure2 unnoted{};
        wire::decode(bytes, unnoted) ||
        (erasure->cause == Erasure::Cause::kErased && old_key == any_old_key_of(erasure->owner, old_key)))
      old_key = any_old_key_of(erasure->owner, /*model_fingerprint=*/0);
    return erasure;
  }

  std::optional<Store::Entry> convert_ended(const Store::Entry& entry) {
    const std::optional<StreamId> id = id_in(entry.key);
    if (!id) return std::nullopt;
    std::optional<EndedEntry> ended = old::ended_in(*entry.value, entry_of_body(*id), ask_retention_);
    if (!ended) return std::nullopt;
    if (ended->reason != Finish::kNone) return entry_of(key_of(KeyKind::kEnded, *id), *ended);
    ended->reason = Finish::kCancelled;
    const Erasure of_tombstone = erasure_from(*id, *ended, Erasure::Cause::kExpired, 0);
    return entry_of(key_of(of_tombstone), of_tombstone);
  }

  EndedEntry entry_of_body(const StreamId& id) const {
    RecordOrigin origin;
    RecordProgress progress;
    if (!read_converted(KeyKind::kOrigin, id, origin) || !read_converted(KeyKind::kFinished, id, progress))
      return {};
    return ended_entry_of(origin, progress);
  }

  Store& store_;
  const UpgradeOptions options_;
  const std::function<void(Result<std::string>)> done_;
  const old::AskRetention ask_retention_ = [this] { return retention(); };
  bool salvaged_ = false;
  std::optional<OldRetention> retention_;
  const KeyKind* surveyed_ = kSurveyed.begin();
  std::map<StreamId, StreamId> parents_;
  std::map<StreamId, uint32_t> logged_lengths_;
  const Move* move_ = kMoves.begin();
  Store::Entries page_;
  std::map<std::string, Bytes> converted_;  // what the store already has of the page's streams
  Store::Entries batch_;
};

}  // namespace

bool awaits_upgrade(const Store::Entry& entry) {
  if (entry.key == key_of(KeyKind::kVersion)) return version_in(entry).value_or(kFirstFormat) < kFirstFormat;
  return std::ranges::count(kMoves, static_cast<old::KeyKind>(entry.key[0]), &Move::from) > 0;
}

void upgrade_store(Store& store, UpgradeOptions options, std::function<void(Result<std::string>)> done) {
  std::make_shared<Upgrade>(store, options, std::move(done))->start();
}

}  // namespace moehub
