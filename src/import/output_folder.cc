#include "import/output_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <map>
#include <string>

#include <fmt/core.h>

#include "base/files.h"
#include "model/tensors.h"

namespace moehub {

namespace fs = std::filesystem;

// What is absent is known only once the folder exists: until then, `new/../old` hides the files of `old`.
Result<> OutputFolder::prepare(const ModelConfig& config, const TextFiles& text) {
  return create_and_lock().and_then([&] { return note_new_files(config, text); }).and_then([&] {
    return check_room();
  });
}

Result<> OutputFolder::create_and_lock() {
  fs::path path;
  for (const fs::path& part : dir_) {
    path /= part;
    std::error_code error;
    if (!fs::is_directory(path, error) && fs::create_directory(path, error)) added_.push_back(path);
    if (error) return fail(fmt::format("cannot create {}: {}", dir_.string(), error.message()));
  }
  lock_ = Descriptor(open(dir_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_) return fail_to("open", dir_);
  // Other errors mean that the file system has no locks.
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return {};
  // The folder is the other's now, whichever created it.
  added_.clear();
  return fail(fmt::format("another import is writing to {}", dir_.string()));
}

Result<> OutputFolder::note_new_files(const ModelConfig& config, const TextFiles& text) {
  // Of a tensor's entries in its file's header.
  constexpr size_t kHeaderBytes = 200;
  std::map<std::string, uint64_t> sizes{{"manifest.json", 0}};
  for (const auto& [name, contents] : text) sizes[name] = contents.size();
  for (const TensorSpec& tensor : model_tensors(config))
    sizes[tensor.group + ".safetensors"] += tensor_bytes(tensor) + kHeaderBytes;
  // It is written first and removed last, so an interrupted import always has it.
  const fs::path config_file = dir_ / "config.json";
  const bool is_first_try = is_absent(config_file);
  if (is_first_try) added_.push_back(config_file);
  for (const auto& [name, bytes] : sizes) {
    if (is_absent(dir_ / name)) {
      added_.push_back(dir_ / name);
      added_bytes_ += bytes;
    } else if (is_first_try) {
      return fail(fmt::format("{} holds another model's {}; remove it or choose another folder",
                              dir_.string(), name));
    }
  }
  return {};
}

Result<> OutputFolder::check_room() const {
  std::error_code error;
  const fs::space_info space = fs::space(dir_, error);
  // Some network and FUSE file systems report no size at all.
  if (error || space.capacity == 0 || space.available >= added_bytes_) return {};
  constexpr uint64_t kMegabyte = 1'000'000;
  return fail(fmt::format("the model needs {} MB in {}, but that disk has only {} MB free",
                          (added_bytes_ + kMegabyte - 1) / kMegabyte, dir_.string(),
                          space.available / kMegabyte));
}

void OutputFolder::undo() const {
  std::error_code ignored;
  // A folder goes only if it is empty.
  for (size_t i = added_.size(); i > 0; --i) fs::remove(added_[i - 1], ignored);
}

}  // namespace moehub
