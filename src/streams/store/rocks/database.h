#pragma once

// Blocking access to the RocksDB folder.
// journal/replication-without-a-leader.md says how damage to each kind of file is found.

#include <filesystem>
#include <memory>

#include <rocksdb/db.h>
#include <rocksdb/file_system.h>

namespace moehub::rocks {

using Database = std::unique_ptr<rocksdb::DB>;
using rocksdb::Status;

// While this file is in the folder, the folder counts as damaged, however whole the rest looks.
constexpr const char* kSalvageFlag = "SALVAGING";

// No compaction needs more than a fraction of `room_bytes` of free space.
constexpr uint64_t kUsualRoomBytes = uint64_t{256} << 20;
rocksdb::Options store_options(uint64_t room_bytes = kUsualRoomBytes);
// With what errno says.
Status failure_to(std::string_view verb, const std::filesystem::path& path);
Status make_private_folder(const std::filesystem::path& folder);

// Lists only names that a store gives its files, since the folder may also hold an operator's.
class OwnFiles : public rocksdb::FileSystemWrapper {
 public:
  OwnFiles() : FileSystemWrapper(Default()) {}
  const char* Name() const override { return "OwnFiles"; }
  rocksdb::IOStatus GetChildren(const std::string& folder, const rocksdb::IOOptions& options,
                                std::vector<std::string>* names, rocksdb::IODebugContext* debug) override;
};

std::vector<std::string> names_ending_in(const std::filesystem::path& folder, std::string_view ending);
// Changes nothing in the folder.
Status open_read_only(const rocksdb::Options& options, const std::filesystem::path& folder, Database& db);

class WithoutLogs final : public rocksdb::EnvWrapper {
 public:
  using EnvWrapper::EnvWrapper;

  Status GetChildren(const std::string& folder, std::vector<std::string>* names) override {
    Status status = EnvWrapper::GetChildren(folder, names);
    std::erase_if(*names, [](const std::string& name) { return name.ends_with(".log"); });
    return status;
  }
};

// Whether a file is wrong, unreadable or missing. Lack of space, descriptors or rights is not damage, nor is
// anything that has been reworded by not_damage().
bool is_damage(const Status& status);
bool tells_of_read_error(std::string_view damage);
inline Status not_damage(const Status& status) {
  return status.ok() || status.IsAborted() ? status : Status::Aborted(status.ToString());
}
bool is_lack_of_space(const Status& status);

}  // namespace moehub::rocks
