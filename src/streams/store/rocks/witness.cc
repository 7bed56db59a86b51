#include "streams/store/rocks/witness.h"

#include <fcntl.h>
#include <xxhash.h>

#include "base/files.h"
#include "base/wire.h"

namespace moehub::rocks {
namespace {

uint64_t hash_of(const void* data, size_t size) { return XXH3_64bits(data, size); }

}  // namespace

Witness::Witness(std::filesystem::path folder) : folder_(std::move(folder)) {
  const Result<std::string> read = read_file(folder_ / kFileName);
  if (!read && tells_of_read_error(read.error().message)) read_error_ = Status::IOError(read.error().message);
  const std::string stored = read.value_or("");
  ByteView rest(reinterpret_cast<const uint8_t*>(stored.data()), stored.size());
  Seen seen;
  uint64_t hash = 0;
  if (!wire::decode_prefix(rest, seen)) return;
  const size_t size = stored.size() - rest.size();
  if (wire::decode_prefix(rest, hash) && hash == hash_of(stored.data(), size)) seen_ = std::move(seen);
}

std::optional<Stamp> Witness::stamp() const {
  const std::lock_guard lock(mutex_);
  return seen_ ? std::optional(seen_->stamp) : std::nullopt;
}

Status Witness::check_manifest() const {
  std::unique_lock lock(mutex_);
  const Manifest manifest = seen_ ? seen_->manifest : Manifest{};
  lock.unlock();
  if (manifest.name.empty()) return Status::OK();
  std::string contents;
  Status read = rocksdb::ReadFileToString(rocksdb::Env::Default(), folder_ / manifest.name, &contents);
  // RocksDB has begun another, or will itself miss this one.
  if (read.IsPathNotFound()) return Status::OK();
  if (!read.ok()) return read;
  if (contents.size() >= manifest.size && hash_of(contents.data(), manifest.size) == manifest.hash)
    return Status::OK();
  return Status::Corruption(manifest.name + " is not as it was written");
}

void Witness::note_opened(rocksdb::DB& db, const Stamp& stamp) {
  {
    const std::lock_guard lock(mutex_);
    file_ = Descriptor(open((folder_ / kFileName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    seen_ = Seen{stamp};
  }
  note_manifest(db);
}

Status Witness::note_synced(const Stamp& stamp) {
  const std::lock_guard lock(mutex_);
  if (seen_) seen_->stamp = stamp;
  return save();
}

Status Witness::sync() const {
  return fdatasync(file_.get()) == 0 ? Status::OK() : failure_to("sync", folder_ / kFileName);
}

void Witness::note_manifest(rocksdb::DB& db) {
  const std::lock_guard one_at_a_time(manifest_mutex_);
  std::vector<std::string> files;
  Manifest manifest;
  // Hashing a damaged manifest would make it pass from then on.
  if (!check_manifest().ok() || !db.GetLiveFiles(files, &manifest.size, false).ok()) return;
  for (const std::filesystem::path file : files) {
    if (file.filename().string().starts_with("MANIFEST")) manifest.name = file.filename();
  }
  Bytes contents(manifest.size);
  if (!read_file_range(folder_ / manifest.name, 0, contents)) return;
  manifest.hash = hash_of(contents.data(), contents.size());
  const std::lock_guard lock(mutex_);
  if (seen_) seen_->manifest = std::move(manifest);
  // A failure only makes it lag.
  save().PermitUncheckedError();
}

Status Witness::save() {
  if (!seen_) return Status::OK();
  Bytes bytes;
  wire::encode(*seen_, bytes);
  wire::encode(hash_of(bytes.data(), bytes.size()), bytes);
  return pwrite(file_.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes)
             ? Status::OK()
             : failure_to("write", folder_ / kFileName);
}

}  // namespace moehub::rocks
