#include "node/old_usage_files.h"

#include <optional>

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/files.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOwn = ".usage";
constexpr const char* kRestored = ".restored-usage";

// In the wire encoding.
struct UsageFile {
  struct Account {
    OwnerId owner = 0;
    std::string name;
    uint64_t requests = 0;
    uint64_t prompt_tokens = 0;
    uint64_t completion_tokens = 0;
  };

  uint32_t version = 0;
  Micros since_wall = 0;
  std::vector<Account> accounts;
  uint64_t checksum = 0;  // of the encoding with 0 here
};

Result<UsageReading> read_counts(const fs::path& path) {
  return read_file(path).and_then([&](const std::string& text) -> Result<UsageReading> {
    Bytes bytes(text.begin(), text.end());
    UsageFile file;
    const bool decoded = wire::decode(bytes, file) && file.version == 1;
    if (decoded) std::fill_n(bytes.rbegin(), sizeof file.checksum, 0);
    if (!decoded || file.checksum != XXH3_64bits(bytes.data(), bytes.size()))
      return fail(fmt::format("{} is damaged", path.string()));
    UsageReading counts{file.since_wall};
    for (const UsageFile::Account& one : file.accounts)
      counts.owners.push_back(
          {one.owner, one.name, {one.requests, one.prompt_tokens, one.completion_tokens}});
    return counts;
  });
}

std::vector<fs::path> files_in(const fs::path& folder, const char* extension) {
  std::vector<fs::path> files;
  std::error_code unreadable;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, unreadable)) {
    if (entry.path().extension() == extension) files.push_back(entry.path());
  }
  return files;
}

// A coordinator that got another name kept its folder, where the counts are still under the former one.
std::vector<fs::path> usage_files(const fs::path& folder, const std::string& coordinator) {
  std::optional<fs::path> own;
  for (const fs::path& path : files_in(folder, kOwn)) {
    if (path.stem() == coordinator) {
      own = path;
      break;
    }
    if (read_counts(path) && (!own || fs::last_write_time(path) > fs::last_write_time(*own))) own = path;
  }
  std::vector<fs::path> files = files_in(folder, kRestored);
  if (own) files.insert(files.begin(), *own);
  return files;
}

// A restored file's name has a hash after the coordinator's.
std::string coordinator_of(const fs::path& path) {
  return path.extension() == kOwn ? path.stem() : path.stem().stem();
}

// A coordinator's file began before its backup's only if a restore by 0.9.0 added an earlier one to that.
bool was_summed_into(const fs::path& present, const fs::path& backup) {
  const Result<UsageReading> sum = read_counts(present);
  const Result<UsageReading> part = read_counts(backup);
  return sum && part && sum->since_wall < part->since_wall;
}

}  // namespace

std::vector<OldUsage> read_old_usage(const fs::path& data_dir, const std::string& coordinator) {
  std::vector<OldUsage> found;
  for (const fs::path& path : usage_files(data_dir, coordinator)) {
    if (Result<UsageReading> counts = read_counts(path)) {
      found.push_back({coordinator_of(path), path.extension() == kRestored, std::move(*counts)});
    } else {
      spdlog::error("{}, so any of its counts that were not imported before are missing from the usage",
                    counts.error().message);
    }
  }
  return found;
}

Result<> restore_old_usage(const fs::path& backup, const fs::path& data_dir, const std::string& coordinator) {
  for (const fs::path& path : usage_files(backup, coordinator)) {
    if (was_summed_into(data_dir / (coordinator_of(path) + kOwn), path)) continue;
    // Backups of one file differ, and the latest may be restored first.
    const Result<> copied = read_file(path).and_then([&](const std::string& text) {
      const uint64_t hash = XXH3_64bits(text.data(), text.size());
      return write_file_atomically(
          data_dir / fmt::format("{}.{:016x}{}", coordinator_of(path), hash, kRestored), text, 0600);
    });
    if (!copied) return copied;
  }
  return {};
}

}  // namespace moehub
