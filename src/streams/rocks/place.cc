#include "streams/rocks/place.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <random>

#include "base/folders.h"
#include "streams/rocks/witness.h"

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkerEnding = ".place";
// Less than it takes to copy a folder and then hide anything from the copy.
constexpr std::chrono::milliseconds kRenamingPeriod(20);

std::string new_marker_name() { return std::to_string(std::random_device()()) + kMarkerEnding; }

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

Status Place::read() {
  std::vector<std::string> markers = names_ending_in(folder_, kMarkerEnding);
  marker_ = folder_ / (markers.size() == 1 ? markers.front() : new_marker_name());
  std::vector<uint64_t> facts;
  Status status = add_facts(marker_, facts);
  if (status.ok()) status = add_facts(folder_ / Witness::kFileName, facts);
  if (!status.ok()) return status;
  std::error_code ignored;
  for (const std::string& name : markers) {
    if (name != marker_.filename()) fs::remove(folder_ / name, ignored);
  }
  if (const Result<> synced = sync_folder(folder_); !synced) return Status::IOError(synced.error().message);
  hash_ = XXH3_64bits(facts.data(), facts.size() * sizeof facts.front());
  return status;
}

void Place::note_change() {
  const auto now = std::chrono::steady_clock::now();
  if (now - renamed_at_ < kRenamingPeriod) return;
  renamed_at_ = now;
  const fs::path next = folder_ / new_marker_name();
  if (std::rename(marker_.c_str(), next.c_str()) == 0) marker_ = next;
}

}  // namespace moehub::rocks
