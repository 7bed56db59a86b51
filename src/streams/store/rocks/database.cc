#include "streams/store/rocks/database.h"

#include <algorithm>
#include <array>
#include <regex>
#include <system_error>
#include <vector>

#include <rocksdb/file_checksum.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/folders.h"
#include "streams/store/rocks_store.h"

namespace moehub::rocks {
namespace {

// In place of RocksDB's own log file, which aborts the process at its second write to a full disk.
class RocksLog final : public rocksdb::Logger {
 public:
  RocksLog() : Logger(rocksdb::WARN_LEVEL) {}
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> line{};
    std::vsnprintf(line.data(), line.size(), format, arguments);
    spdlog::debug("rocksdb: {}", line.data());
  }
};

// RocksDB keeps most error numbers only as text.
bool mentions(const Status& status, int error) {
  return status.ToString().find(std::generic_category().message(error)) != std::string::npos;
}

}  // namespace

rocksdb::Options store_options(uint64_t room_bytes) {
  room_bytes = std::clamp(room_bytes, kUsualRoomBytes / 8, kUsualRoomBytes);
  rocksdb::Options options;
  options.create_if_missing = true;
  // A wiped member's catch-up goes as fast as compaction, and compressing each level again was most of that.
  // The last level holds nine tenths of the data.
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kLZ4Compression;
  options.max_background_jobs = 4;
  options.write_buffer_size = room_bytes / 32;
  options.max_write_buffer_number = 4;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = room_bytes / 8;
  options.target_file_size_base = room_bytes / 16;
  options.max_compaction_bytes = room_bytes / 4;
  // Background files reach the disk in small pieces, so that no commit waits behind a large one.
  options.bytes_per_sync = 256 << 10;
  // The rest is for logs, and for the tables that a compaction or a scan keeps open beyond the cache.
  options.max_open_files = kStoreDescriptors - 96;
  options.table_cache_numshardbits = 0;
  options.file_checksum_gen_factory = rocksdb::GetFileChecksumGenCrc32cFactory();
  options.info_log = std::make_shared<RocksLog>();
  options.max_manifest_file_size = 1 << 20;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

Status failure_to(std::string_view verb, const std::filesystem::path& path) {
  return Status::IOError(fail_to(verb, path).value().message);
}

Status make_private_folder(const std::filesystem::path& folder) {
  if (const Result<> made = make_folders(folder); !made) return Status::Aborted(made.error().message);
  std::error_code error;
  std::filesystem::permissions(folder, std::filesystem::perms::owner_all, error);
  return error ? Status::Aborted("cannot make the folder", error.message()) : Status::OK();
}

rocksdb::IOStatus OwnFiles::GetChildren(const std::string& folder, const rocksdb::IOOptions& options,
                                        std::vector<std::string>* names, rocksdb::IODebugContext* debug) {
  // "lost" is where RocksDB's repair puts what it gives up.
  static const std::regex kOwnNames(
      R"(\d{6,}\.(log|sst|ldb|dbtmp)|(MANIFEST|OPTIONS)-\d+(\.dbtmp)?|CURRENT|IDENTITY|LOCK|LOG(\.old\.\d+)?|lost|)"
      R"(WITNESS|\d+\.place|SALVAGING(\.\d+\.part)?)");
  rocksdb::IOStatus status = target()->GetChildren(folder, options, names, debug);
  std::erase_if(*names, [](const std::string& name) { return !std::regex_match(name, kOwnNames); });
  return status;
}

std::vector<std::string> names_ending_in(const std::filesystem::path& folder, std::string_view ending) {
  std::vector<std::string> names;
  OwnFiles().GetChildren(folder, {}, &names, nullptr).PermitUncheckedError();
  std::erase_if(names, [&](const std::string& name) { return !name.ends_with(ending); });
  return names;
}

Status open_read_only(const rocksdb::Options& options, const std::filesystem::path& folder, Database& db) {
  db.reset();
  rocksdb::DB* opened = nullptr;
  Status status = rocksdb::DB::OpenForReadOnly(options, folder.string(), &opened);
  db.reset(opened);
  return status;
}

bool is_damage(const Status& status) {
  const auto is_cause = [&](int error) { return mentions(status, error); };
  if (status.ok() || status.IsAborted() ||
      std::ranges::any_of(std::array{EMFILE, ENFILE, ENOMEM, EACCES}, is_cause))
    return false;
  return status.IsCorruption() || status.IsNotSupported() || status.IsInvalidArgument() ||
         status.IsNotFound() ||
         std::ranges::any_of(std::array{EIO, ENOENT, ENOTDIR, EBADMSG, EUCLEAN}, is_cause);
}

bool tells_of_read_error(std::string_view damage) { return mentions(Status::IOError(damage), EIO); }

bool is_lack_of_space(const Status& status) {
  return std::ranges::any_of(std::array{ENOSPC, EDQUOT, EFBIG},
                             [&](int error) { return mentions(status, error); });
}

}  // namespace moehub::rocks
