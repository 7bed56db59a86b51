#pragma once

#include <mutex>
#include <optional>
#include <string>

#include <rocksdb/listener.h>

#include "base/descriptor.h"
#include "streams/store/rocks/stamp.h"

namespace moehub::rocks {

// RocksDB takes a log or a manifest that has lost its end for one whose last write was torn. This small file
// says how far each had been synced. Until sync() it can lag after a power cut, but it is never ahead. Any
// thread may call.
class Witness final : public rocksdb::EventListener {
 public:
  static constexpr const char* kFileName = "WITNESS";

  explicit Witness(std::filesystem::path folder);

  const Status& read_error() const { return read_error_; }
  // That of the last synced write. Empty if the file was missing or damaged.
  std::optional<Stamp> stamp() const;
  Status check_manifest() const;

  void note_opened(rocksdb::DB& db, const Stamp& stamp);
  Status note_synced(const Stamp& stamp);
  // Only between two openings, and not beside one.
  Status sync() const;
  void OnFlushCompleted(rocksdb::DB* db, const rocksdb::FlushJobInfo& /*info*/) override {
    note_manifest(*db);
  }
  void OnCompactionCompleted(rocksdb::DB* db, const rocksdb::CompactionJobInfo& /*info*/) override {
    note_manifest(*db);
  }

 private:
  struct Manifest {
    std::string name;
    uint64_t size = 0;
    uint64_t hash = 0;
  };
  struct Seen {
    Stamp stamp;
    Manifest manifest;
  };

  void note_manifest(rocksdb::DB& db);
  Status save();

  const std::filesystem::path folder_;
  Status read_error_;
  std::mutex manifest_mutex_;  // held while one is hashed, which no commit may wait for
  mutable std::mutex mutex_;
  std::optional<Seen> seen_;
  Descriptor file_;
};

}  // namespace moehub::rocks
