#include "load/file_damage.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <vector>

#include <fmt/format.h>

#include "base/files.h"
#include "load/chaos_cluster.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

// A running store removes files all the time.
constexpr int kMostTries = 100;

std::map<std::string, std::vector<fs::path>> files_by_kind(const fs::path& folder) {
  std::map<std::string, std::vector<fs::path>> kinds;
  std::error_code vanished;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    if (!entry.is_regular_file(vanished) || entry.file_size(vanished) == 0) continue;
    std::string kind = entry.path().filename();
    std::erase_if(kind, [](char letter) { return std::isalpha(letter) == 0; });
    kinds[kind].push_back(entry.path());
  }
  return kinds;
}

bool flip_bit(const Descriptor& file, off_t offset, uint64_t bit) {
  uint8_t byte = 0;
  if (pread(file.get(), &byte, 1, offset) != 1) return false;
  byte ^= 1U << bit;
  return pwrite(file.get(), &byte, 1, offset) == 1;
}

// A file holds many blocks, of which few are read again, and one wrong bit seldom changes a token.
bool flip_many_bits(const Descriptor& file, off_t size, std::mt19937_64& random) {
  for (off_t flips = 1 + size / 1024; flips > 0; --flips) {
    const auto offset = static_cast<off_t>(random() % size);
    if (!flip_bit(file, offset, random() % 8)) return false;
  }
  return true;
}

auto any_of(const auto& choices, std::mt19937_64& random) {
  return *std::next(choices.begin(), static_cast<ptrdiff_t>(random() % choices.size()));
}

bool overwrite(const Descriptor& file, const fs::path& source, bool cut_to_fit) {
  const std::string contents = read_file(source).value_or("");
  return !contents.empty() &&
         pwrite(file.get(), contents.data(), contents.size(), 0) == std::ssize(contents) &&
         (!cut_to_fit || ftruncate(file.get(), std::ssize(contents)) == 0);
}

}  // namespace

DamagedFile::DamagedFile(const fs::path& folder, FileHarm harm, std::mt19937_64& random) {
  for (int tries = 0; tries < kMostTries; ++tries) {
    const auto kinds = files_by_kind(folder);
    if (kinds.empty()) break;
    const auto [kind, paths] = any_of(kinds, random);
    const fs::path path = any_of(paths, random);
    file_ = Descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
    struct stat status{};
    if (!file_ || fstat(file_.get(), &status) != 0 || status.st_size == 0) continue;
    kind_ = kind;
    if (harm == FileHarm::kOverwriting) {
      // One of its own kind is the hardest to tell.
      const fs::path source = any_of(random() % 2 == 0 ? paths : any_of(kinds, random).second, random);
      if (source == path || !overwrite(file_, source, random() % 2 == 0)) continue;
      description_ = fmt::format("wrote {} over {}", source.filename().string(), path.filename().string());
      return;
    }
    const auto offset = static_cast<off_t>(random() % status.st_size);
    const bool flips = harm == FileHarm::kFlip;
    if (flips ? !flip_bit(file_, offset, random() % 8) : ftruncate(file_.get(), offset) != 0) continue;
    description_ = fmt::format("{} {} at byte {} of {}", flips ? "flipped" : "cut", path.filename().string(),
                               offset, status.st_size);
    return;
  }
  throw ChaosFailure("cannot damage any file in " + folder.string());
}

size_t harm_some_files(const fs::path& folder, std::mt19937_64& random) {
  std::map<off_t, std::vector<fs::path>> by_size;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder))
    by_size[static_cast<off_t>(entry.file_size())].push_back(entry.path());
  by_size.erase(0);
  size_t harmed = 0;
  for (auto& [size, paths] : by_size) {
    std::ranges::shuffle(paths, random);
    for (size_t index = 0; index < paths.size(); ++index) {
      if (random() % 2 == 0) continue;
      const fs::path& path = paths[index];
      const auto offset = static_cast<off_t>(random() % size);
      const uint64_t harm = random() % 4;
      if (harm == 0 && index + 1 < paths.size()) {
        fs::copy_file(paths[index + 1], path, fs::copy_options::overwrite_existing);
      } else if (harm == 1) {
        fs::resize_file(path, offset);
      } else if (harm == 2) {
        fs::remove(path);
      } else if (!flip_many_bits(Descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC)), size, random)) {
        throw ChaosFailure("cannot damage " + path.string());
      }
      ++harmed;
    }
  }
  return harmed;
}

bool DamagedFile::is_harmless() const {
  struct stat status{};
  const bool holds_records = kind_ == "sst" || kind_ == "log" || kind_ == "MANIFEST" || kind_ == "CURRENT";
  return !holds_records || (fstat(file_.get(), &status) == 0 && status.st_nlink == 0);
}

}  // namespace moehub
