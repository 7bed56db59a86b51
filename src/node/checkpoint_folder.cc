#include "node/checkpoint_folder.h"

#include <fcntl.h>

#include <thread>

#include "base/descriptor.h"
#include "base/files.h"
#include "node/detached.h"

namespace moehub {

namespace fs = std::filesystem;

namespace {

constexpr std::chrono::seconds kWaitAtTheStart{2};
constexpr std::chrono::seconds kRetryPeriod{1};

// A disk that is read-only refuses even to remove what it does not have.
bool is_gone(const fs::path& file) {
  std::error_code error;
  return !fs::exists(file, error) && !error;
}

bool write_at(const Descriptor& file, uint64_t offset, ByteView contents) {
  return pwrite(file.get(), contents.data(), contents.size(), static_cast<off_t>(offset)) ==
         std::ssize(contents);
}

// It tries until it works, since a file that it missed would never be erased.
std::map<std::string, uint64_t> make_and_list(const fs::path& folder) {
  for (;; std::this_thread::sleep_for(kRetryPeriod)) {
    std::map<std::string, uint64_t> sizes;
    std::error_code error;
    fs::create_directory(folder, error);
    for (fs::directory_iterator file(folder, error); file != fs::directory_iterator();
         file.increment(error)) {
      if (const uint64_t size = file->file_size(error); !error) sizes[file->path().filename()] = size;
    }
    if (!error) return sizes;
  }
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

bool CheckpointFolder::write(const std::string& name, uint64_t offset, ByteView contents) {
  std::error_code error;
  if (fs::space(folder_, error).available < reserve_bytes_ + contents.size()) return false;
  return write_at(Descriptor(open((folder_ / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)), offset,
                  contents);
}

bool CheckpointFolder::read(const std::string& name, uint64_t offset, std::span<uint8_t> out) {
  return read_file_range(folder_ / name, offset, out).has_value();
}

bool CheckpointFolder::wipe(const std::string& name, uint64_t offset, uint64_t bytes) {
  const Descriptor file(open((folder_ / name).c_str(), O_WRONLY | O_CLOEXEC));
  if (!file) return is_gone(folder_ / name);
  if (fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                static_cast<off_t>(bytes)) == 0)
    return true;
  // Erased text must also leave a file system that has no holes.
  const Bytes zeros(1 << 16);
  const off_t size = lseek(file.get(), 0, SEEK_END);
  for (const auto end = std::min<uint64_t>(offset + bytes, size); offset < end; offset += zeros.size()) {
    if (!write_at(file, offset, ByteView(zeros).first(std::min(end - offset, zeros.size())))) return false;
  }
  return true;
}

bool CheckpointFolder::cut(const std::string& name, uint64_t bytes) {
  std::error_code error;
  if (bytes == 0) {
    fs::remove(folder_ / name, error);
  } else if (fs::file_size(folder_ / name, error) > bytes && !error) {
    fs::resize_file(folder_ / name, bytes, error);
  }
  return !error || is_gone(folder_ / name);
}

}  // namespace moehub
