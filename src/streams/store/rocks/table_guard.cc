#include "streams/store/rocks/table_guard.h"

#include <xxhash.h>

#include <functional>

#include <rocksdb/file_checksum.h>

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;
using rocksdb::IOStatus;
using PageHashes = TableGuard::PageHashes;

constexpr size_t kPageBytes = 4096;

IOStatus not_as_written(const fs::path& table) {
  return IOStatus::Corruption(table.filename().string() + " is not as it was written");
}

class PageHasher {
 public:
  void add(std::string_view bytes) {
    while (!bytes.empty()) {
      const std::string_view piece = bytes.substr(0, kPageBytes - page_.size());
      bytes.remove_prefix(piece.size());
      if (page_.append(piece).size() == kPageBytes) end_page();
    }
  }

  PageHashes finish() {
    if (!page_.empty()) end_page();
    hashes_.shrink_to_fit();
    return std::move(hashes_);
  }

  static uint32_t hash_of(std::string_view page) { return XXH3_64bits(page.data(), page.size()); }

 private:
  void end_page() {
    hashes_.push_back(hash_of(page_));
    page_.clear();
  }

  std::string page_;
  PageHashes hashes_;
};

class HashedWriter final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  HashedWriter(std::unique_ptr<FSWritableFile> file, std::function<void(PageHashes)> on_closed)
      : FSWritableFileOwnerWrapper(std::move(file)), on_closed_(std::move(on_closed)) {}

  IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* debug) override {
    hasher_.add(bytes.ToStringView());
    return target()->Append(bytes, options, debug);
  }
  IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*info*/, rocksdb::IODebugContext* debug) override {
    return Append(bytes, options, debug);
  }
  IOStatus Close(const rocksdb::IOOptions& options, rocksdb::IODebugContext* debug) override {
    if (on_closed_) std::exchange(on_closed_, {})(hasher_.finish());
    return target()->Close(options, debug);
  }

 private:
  std::function<void(PageHashes)> on_closed_;
  PageHasher hasher_;
};

class CheckedReader final : public rocksdb::FSRandomAccessFile {
 public:
  CheckedReader(fs::path path, std::unique_ptr<FSRandomAccessFile> file,
                std::shared_ptr<const PageHashes> hashes)
      : path_(std::move(path)), file_(std::move(file)), hashes_(std::move(hashes)) {}

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options, rocksdb::Slice* result,
                char* scratch, rocksdb::IODebugContext* debug) const override {
    *result = {};
    const size_t first = offset / kPageBytes;
    const size_t end = std::min(hashes_->size(), (offset + size + kPageBytes - 1) / kPageBytes);
    if (first >= end) return IOStatus::OK();
    std::string buffer((end - first) * kPageBytes, 0);
    rocksdb::Slice read;
    if (IOStatus status =
            file_->Read(first * kPageBytes, buffer.size(), options, &read, buffer.data(), debug);
        !status.ok())
      return status;
    const auto part = [&](size_t from, size_t most) {
      return read.ToStringView().substr(std::min(from - first * kPageBytes, read.size()), most);
    };
    for (size_t page = first; page < end; ++page) {
      if (PageHasher::hash_of(part(page * kPageBytes, kPageBytes)) != (*hashes_)[page])
        return not_as_written(path_);
    }
    *result = {scratch, part(offset, size).copy(scratch, size)};
    return IOStatus::OK();
  }
  IOStatus Prefetch(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                    rocksdb::IODebugContext* debug) override {
    return file_->Prefetch(offset, size, options, debug);
  }
  void Hint(AccessPattern pattern) override { file_->Hint(pattern); }

 private:
  const fs::path path_;
  const std::unique_ptr<FSRandomAccessFile> file_;
  const std::shared_ptr<const PageHashes> hashes_;
};

Status read_whole(const fs::path& table, PageHashes& hashes, std::string& checksum, bool from_disk) {
  std::unique_ptr<rocksdb::SequentialFile> file;
  if (Status status = rocksdb::Env::Default()->NewSequentialFile(table, &file, {}); !status.ok())
    return status;
  if (from_disk) file->InvalidateCache(0, 0).PermitUncheckedError();
  const auto summer = rocksdb::GetFileChecksumGenCrc32cFactory()->CreateFileChecksumGenerator({});
  PageHasher hasher;
  std::string buffer(256 << 10, 0);
  rocksdb::Slice piece;
  do {
    if (Status status = file->Read(buffer.size(), &piece, buffer.data()); !status.ok()) return status;
    summer->Update(piece.data(), piece.size());
    hasher.add(piece.ToStringView());
  } while (!piece.empty());
  summer->Finalize();
  checksum = summer->GetChecksum();
  hashes = hasher.finish();
  return Status::OK();
}

}  // namespace

Status TableGuard::admit(const fs::path& table, const std::string& checksum) {
  if (hashes_of(table)) return Status::OK();
  PageHashes hashes;
  std::string found;
  if (Status read = read_whole(table, hashes, found, /*from_disk=*/false); !read.ok()) return read;
  if (!checksum.empty() && found != checksum) return not_as_written(table);
  remember(table, std::move(hashes));
  return Status::OK();
}

Status TableGuard::check(const fs::path& table) const {
  PageHashes found;
  std::string checksum;
  if (Status read = read_whole(table, found, checksum, /*from_disk=*/true); !read.ok()) return read;
  const std::shared_ptr<const PageHashes> known = hashes_of(table);
  return known && *known == found ? IOStatus::OK() : not_as_written(table);
}

void TableGuard::forget_tables() {
  const std::lock_guard lock(mutex_);
  by_name_.clear();
}

IOStatus TableGuard::NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                     std::unique_ptr<rocksdb::FSWritableFile>* file,
                                     rocksdb::IODebugContext* debug) {
  IOStatus opened = target()->NewWritableFile(path, options, file, debug);
  if (opened.ok() && path.ends_with(".sst")) {
    *file = std::make_unique<HashedWriter>(
        std::move(*file), [this, path](PageHashes hashes) { remember(path, std::move(hashes)); });
  }
  return opened;
}

IOStatus TableGuard::NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                         std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                         rocksdb::IODebugContext* debug) {
  IOStatus opened = target()->NewRandomAccessFile(path, options, file, debug);
  if (!opened.ok() || !path.ends_with(".sst")) return opened;
  std::shared_ptr<const PageHashes> hashes = hashes_of(path);
  if (!hashes) return not_as_written(path);
  *file = std::make_unique<CheckedReader>(path, std::move(*file), std::move(hashes));
  return IOStatus::OK();
}

IOStatus TableGuard::DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                                rocksdb::IODebugContext* debug) {
  {
    const std::lock_guard lock(mutex_);
    by_name_.erase(fs::path(path).filename());
  }
  return target()->DeleteFile(path, options, debug);
}

std::shared_ptr<const PageHashes> TableGuard::hashes_of(const fs::path& table) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_name_.find(table.filename());
  return found == by_name_.end() ? nullptr : found->second;
}

void TableGuard::remember(const fs::path& table, PageHashes hashes) {
  const std::lock_guard lock(mutex_);
  by_name_[table.filename()] = std::make_shared<const PageHashes>(std::move(hashes));
}

}  // namespace moehub::rocks
