#pragma once

#include <map>
#include <set>

#include "streams/store/disk_format.h"
#include "support/memory_store.h"

namespace moehub {

// How much of each stream a majority of a group's disks has ever held, by what was written to them.
class SavedLengths {
 public:
  void watch(MemoryDisk& disk) {
    disk.on_write = [this, seat = seats_++](const Store::Entry& entry) { on_write(seat, entry); };
  }

  uint32_t of(const StreamId& id) const {
    const auto found = lengths_.find(id);
    if (found == lengths_.end()) return 0;
    std::array<uint32_t, kMaxMembers> lengths = found->second;
    std::ranges::sort(lengths, std::greater());
    return lengths[seats_ / 2];
  }

  // Since it began, some member has run on a disk that may have been emptied or put back.
  bool is_in_doubt(const StreamId& id) const { return in_doubt_.contains(id); }

 private:
  void on_write(Seat seat, const Store::Entry& entry) {
    const auto kind = static_cast<KeyKind>(entry.key.front());
    const auto note = [&](const StreamId& id, uint32_t length) {
      lengths_[id][seat] = std::max(lengths_[id][seat], length);
    };
    if (LogEntry log; kind == KeyKind::kLog && decode_entry(entry, log)) {
      for (const TokenRun& run : log.runs.runs) note(run.id, run.first + run.count);
    } else if (RecordProgress progress; (kind == KeyKind::kUnfinished || kind == KeyKind::kFinished) &&
                                        decode_entry(entry, progress)) {
      note(*id_in(entry.key), progress.tokens.size());
    } else if (StoredHeader header; kind == KeyKind::kHeader && decode_entry(entry, header)) {
      const bool is_proved = header.standing.provenance->proved;
      if (std::exchange(is_proved_[seat], is_proved) && is_proved) return;
      for (const auto& [id, lengths] : lengths_) in_doubt_.insert(id);
    }
  }

  Seat seats_ = 0;
  std::map<StreamId, std::array<uint32_t, kMaxMembers>> lengths_;
  std::array<bool, kMaxMembers> is_proved_{};
  std::set<StreamId> in_doubt_;
};

}  // namespace moehub
