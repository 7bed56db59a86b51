#include "streams/store/rocks/place.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <random>

#include "base/folders.h"
#include "streams/store/rocks/witness.h"

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkerEnding = ".place";
constexpr std::string_view kCountPrefix = "user.moehub.commits.";
// Less than it takes to copy a folder and then hide anything from the copy.
constexpr std::chrono::milliseconds kRenamingPeriod(20);

std::string new_marker_name() { return std::to_string(std::random_device()()) + kMarkerEnding; }

std::string attribute_for(uint64_t commits) { return std::string(kCountPrefix) + std::to_string(commits); }

std::vector<uint64_t> counts_noted_on(const Descriptor& folder) {
  std::string names(XATTR_LIST_MAX, '\0');
  names.resize(std::max<ssize_t>(0, flistxattr(folder.get(), names.data(), names.size())));
  std::vector<uint64_t> counts;
  for (size_t next = 0; next < names.size();) {
    const std::string_view name(names.c_str() + next);
    next += name.size() + 1;
    if (name.starts_with(kCountPrefix))
      std::from_chars(name.data() + kCountPrefix.size(), name.data() + name.size(), counts.emplace_back());
  }
  return counts;
}

// Synced first, or a power cut would look like a copy.
Status add_facts(const fs::path& path, std::vector<uint64_t>& facts) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  struct statx found{};
  if (!file || fsync(file.get()) != 0 ||
      statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &found) != 0)
    return failure_to("sync", path);
  facts.insert(facts.end(),
               {found.stx_ino, static_cast<uint64_t>(found.stx_btime.tv_sec), found.stx_btime.tv_nsec});
  return Status::OK();
}

}  // namespace

Status Place::read(uint64_t commits) {
  opened_folder_ = Descriptor(open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!opened_folder_) return failure_to("open", folder_);
  noted_commits_ = counts_noted_on(opened_folder_);
  const bool put_back = std::ranges::any_of(noted_commits_, [&](uint64_t noted) { return noted > commits; });
  std::vector<std::string> markers = names_ending_in(folder_, kMarkerEnding);
  marker_ = folder_ / (markers.size() == 1 && !put_back ? markers.front() : new_marker_name());
  std::vector<uint64_t> facts;
  Status status = add_facts(marker_, facts);
  if (status.ok()) status = add_facts(folder_ / Witness::kFileName, facts);
  if (!status.ok()) return status;
  std::error_code ignored;
  for (const std::string& name : markers) {
    if (name != marker_.filename()) fs::remove(folder_ / name, ignored);
  }
  if (const Result<> synced = sync_folder(folder_); !synced) return Status::IOError(synced.error().message);
  // The new marker shows it from now on.
  if (put_back) note_commit(commits);
  hash_ = XXH3_64bits(facts.data(), facts.size() * sizeof facts.front());
  return status;
}

void Place::note_commit(uint64_t commits) {
  const bool noted = fsetxattr(opened_folder_.get(), attribute_for(commits).c_str(), "", 0, 0) == 0;
  if (!noted) note_change();
  for (const uint64_t earlier : noted_commits_) {
    if (earlier != commits) fremovexattr(opened_folder_.get(), attribute_for(earlier).c_str());
  }
  noted_commits_.assign(noted ? 1 : 0, commits);
}

Status Place::sync() const {
  return fsync(opened_folder_.get()) == 0 ? Status::OK() : failure_to("sync", folder_);
}

void Place::note_change() {
  const auto now = std::chrono::steady_clock::now();
  if (now - renamed_at_ < kRenamingPeriod) return;
  renamed_at_ = now;
  const fs::path next = folder_ / new_marker_name();
  if (std::rename(marker_.c_str(), next.c_str()) == 0) marker_ = next;
}

}  // namespace moehub::rocks
