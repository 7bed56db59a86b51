#include "node/checkpoint_folder.h"

#include <fstream>

#include "base/files.h"
#include "node/detached.h"

namespace moehub {

namespace fs = std::filesystem;

namespace {

constexpr std::chrono::seconds kWaitAtTheStart{2};

// A disk that is read-only refuses even to remove what it does not have.
bool is_gone(const fs::path& file) {
  std::error_code error;
  return !fs::exists(file, error) && !error;
}

std::map<std::string, uint64_t> make_and_list(const fs::path& folder) {
  std::map<std::string, uint64_t> sizes;
  std::error_code error;
  fs::create_directory(folder, error);
  for (fs::directory_iterator file(folder, error); file != fs::directory_iterator(); file.increment(error)) {
    if (const uint64_t size = file->file_size(error); !error) sizes[file->path().filename()] = size;
  }
  return sizes;
}

}  // namespace

CheckpointFolder::CheckpointFolder(fs::path folder, uint64_t reserve_bytes, std::function<bool()> is_ours)
    : folder_(std::move(folder)),
      reserve_bytes_(reserve_bytes),
      first_files_(start_detached([folder = folder_, is_ours = std::move(is_ours)] {
        return is_ours() ? std::optional(make_and_list(folder)) : std::nullopt;
      })) {
  first_files_.wait_for(kWaitAtTheStart);
}

bool CheckpointFolder::is_ready() {
  return first_files_.wait_for(std::chrono::seconds(0)) == std::future_status::ready && first_files_.get();
}

std::map<std::string, uint64_t> CheckpointFolder::list() {
  return first_files_.get().value_or(std::map<std::string, uint64_t>());
}

void CheckpointFolder::write(const std::string& name, ByteView contents) {
  std::error_code error;
  if (fs::space(folder_, error).available < reserve_bytes_ + contents.size()) return;
  // Not truncated, so that its pages are used again.
  std::ofstream file(folder_ / name, std::ios::binary | std::ios::in);
  if (!file) file.open(folder_ / name, std::ios::binary);
  file.write(reinterpret_cast<const char*>(contents.data()), static_cast<std::streamsize>(contents.size()));
}

bool CheckpointFolder::rename(const std::string& from, const std::string& to) {
  std::error_code error;
  fs::rename(folder_ / from, folder_ / to, error);
  return !error || is_gone(folder_ / from);
}

Bytes CheckpointFolder::read(const std::string& name, uint64_t bytes) {
  Bytes contents(bytes);
  return read_file_range(folder_ / name, 0, contents) ? contents : Bytes();
}

bool CheckpointFolder::erase(const std::string& name) {
  std::error_code error;
  fs::remove(folder_ / name, error);
  return !error || is_gone(folder_ / name);
}

}  // namespace moehub
