#include "streams/recovery.h"

#include <algorithm>
#include <memory>

#include <fmt/format.h>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr size_t kEntriesPerScan = 4096;

class Recovery : public std::enable_shared_from_this<Recovery> {
 public:
  Recovery(Store& store, std::function<void(Result<Recovered>)> done)
      : store_(store), done_(std::move(done)) {}

  void scan_from(std::string first) {
    store_.scan(std::move(first), key_of(KeyKind::kFinished), kEntriesPerScan, then(&Recovery::on_page));
  }

 private:
  Store::ReadDone then(Result<> (Recovery::*step)(const Store::Entries&)) {
    return [self = shared_from_this(), step](Result<Store::Entries> entries) {
      const Result<> outcome = entries.and_then([&](const auto& found) { return (*self.*step)(found); });
      if (!outcome) self->done_(tl::unexpected(outcome.error()));
    };
  }

  static Result<> damaged(const Store::Entry& entry) {
    return fail(fmt::format("the stream store has a damaged entry of kind '{}'", entry.key.substr(0, 1)));
  }

  Result<> on_page(const Store::Entries& entries) {
    for (const Store::Entry& entry : entries) {
      if (!take(entry)) return damaged(entry);
      if (version_ == 0 || version_ > kStoreVersion) {
        return fail(fmt::format("the stream store has format version {}, but this program reads 1 to {}",
                                version_, kStoreVersion));
      }
    }
    if (entries.size() == kEntriesPerScan) {
      scan_from(entries.back().key + '\0');
      return {};
    }
    std::vector<std::string> keys;
    keys.reserve(unfinished_.size());
    for (const RecordCopy& copy : unfinished_) keys.push_back(key_of(KeyKind::kOrigin, copy.id));
    store_.read(std::move(keys), then(&Recovery::on_origins));
    return {};
  }

  bool take(const Store::Entry& entry) {
    const std::optional<StreamId> id = id_in(entry.key);
    switch (static_cast<KeyKind>(entry.key[0])) {
      case KeyKind::kVersion:
        return decode_entry(entry, version_);
      case KeyKind::kHeader:
        return decode_entry(entry, recovered_.header.emplace());
      case KeyKind::kEnded:
        return id && decode_entry(entry, recovered_.ended.emplace_back(*id, EndedEntry{}).second);
      case KeyKind::kLog:
        return decode_entry(entry, log_.emplace_back());
      case KeyKind::kUnfinished:
        return id && decode_entry(entry, unfinished_.emplace_back(RecordCopy{*id}).progress) &&
               is_well_formed(unfinished_.back().progress);
      default:
        return false;
    }
  }

  Result<> on_origins(const Store::Entries& origins) {
    for (size_t i = 0; i < origins.size(); ++i) {
      if (!decode_entry(origins[i], unfinished_[i].origin)) return damaged(origins[i]);
      const StreamId id = unfinished_[i].id;
      recovered_.unfinished.emplace(id, std::move(unfinished_[i]));
    }
    std::ranges::sort(log_, {}, &LogEntry::position);
    for (const LogEntry& entry : log_) {
      for_each_run(entry.runs,
                   [this](const TokenRun& run, std::span<const Token> tokens) { replay(run, tokens); });
    }
    done_(std::move(recovered_));
    return {};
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

  Store& store_;
  std::function<void(Result<Recovered>)> done_;
  uint32_t version_ = 0;
  Recovered recovered_;
  std::vector<RecordCopy> unfinished_;
  std::vector<LogEntry> log_;
};

}  // namespace

void recover(Store& store, std::function<void(Result<Recovered>)> done) {
  std::make_shared<Recovery>(store, std::move(done))->scan_from(key_of(KeyKind::kVersion));
}

}  // namespace moehub
