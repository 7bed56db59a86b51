#pragma once

#include <map>
#include <mutex>

#include <rocksdb/file_system.h>

#include "streams/store/rocks/database.h"

namespace moehub::rocks {

// A block of one table passes RocksDB's checksum in any other. This file system keeps a hash of each page of
// each table, which takes a thousandth of its size in memory, and fails any read of other bytes. Any thread
// may call.
class TableGuard final : public OwnFiles {
 public:
  using PageHashes = std::vector<uint32_t>;

  // Takes on a table that was written before this start, if it has that checksum or none is given.
  Status admit(const std::filesystem::path& table, const std::string& checksum);
  // Reads all of it from the disk, whatever the page cache holds.
  Status check(const std::filesystem::path& table) const;
  // So that admit() reads each again.
  void forget_tables();

  const char* Name() const override { return "TableGuard"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* debug) override;
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug) override;
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug) override;

 private:
  std::shared_ptr<const PageHashes> hashes_of(const std::filesystem::path& table) const;
  void remember(const std::filesystem::path& table, PageHashes hashes);

  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const PageHashes>> by_name_;
};

}  // namespace moehub::rocks
