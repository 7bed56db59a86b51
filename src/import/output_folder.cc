#include "import/output_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <map>
#include <string>

#include <fmt/core.h>

#include "base/files.h"
#include "model/config_json.h"
#include "model/tensors.h"

namespace moehub {

namespace fs = std::filesystem;

namespace {

using FileSizes = std::map<std::string, uint64_t>;

// What is named as write_file_atomically() names its drafts of these files: FILE.THREAD.part. A node that
// fetches weights keeps its drafts in a subfolder.
std::vector<fs::path> drafts_of(const FileSizes& files, const fs::path& dir) {
  std::vector<fs::path> drafts;
  std::error_code error;
  for (fs::directory_iterator entry(dir, error), end; entry != end; entry.increment(error)) {
    const fs::path stem = entry->path().stem();
    const std::string thread = stem.extension();
    if (entry->path().extension() == ".part" && files.contains(stem.stem()) && thread.size() > 1 &&
        thread.find_first_not_of("0123456789", 1) == thread.npos &&
        fs::is_regular_file(entry->symlink_status(error)))
      drafts.push_back(entry->path());
  }
  return drafts;
}

bool is_unfinished(const fs::path& dir, const ModelConfig& config) {
  return is_absent(dir / "manifest.json") && read_file(dir / "config.json") == config_to_json(config);
}

}  // namespace

// What is absent is known only once the folder exists: until then, `new/../old` hides the files of `old`.
Result<> OutputFolder::prepare(const ModelConfig& config, const TextFiles& text) {
  return create_and_lock().and_then([&] { return take_stock(config, text); }).and_then([&] {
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
  is_locked_ = flock(lock_.get(), LOCK_EX | LOCK_NB) == 0;
  // Other errors mean that the file system has no locks.
  if (is_locked_ || errno != EWOULDBLOCK) return {};
  // The folder is the other's now, whichever created it.
  added_.clear();
  return fail(fmt::format("another import is writing to {}", dir_.string()));
}

Result<> OutputFolder::take_stock(const ModelConfig& config, const TextFiles& text) {
  // Of a tensor's entries in its file's header.
  constexpr size_t kHeaderBytes = 200;
  FileSizes sizes{{"manifest.json", 0}};
  for (const auto& [name, contents] : text) sizes[name] = contents.size();
  for (const TensorSpec& tensor : model_tensors(config))
    sizes[tensor.group + ".safetensors"] += tensor_bytes(tensor) + kHeaderBytes;
  // It is written first and removed last, so an interrupted import always has it.
  const fs::path config_file = dir_ / "config.json";
  const bool is_first_try = is_absent(config_file);
  if (is_first_try) added_.push_back(config_file);
  const auto refuse = [&](const std::string& name) {
    return fail(
        fmt::format("{} holds another model's {}; remove it or choose another folder", dir_.string(), name));
  };
  for (const auto& [name, bytes] : sizes) {
    if (is_absent(dir_ / name)) {
      added_.push_back(dir_ / name);
      added_bytes_ += bytes;
    } else if (is_first_try) {
      return refuse(name);
    }
  }
  const std::vector<fs::path> drafts = drafts_of(sizes, dir_);
  // No import left it, but a second try would take it for a draft.
  if (is_first_try && !drafts.empty()) return refuse(drafts.front().filename());
  if (!is_locked_ || !is_unfinished(dir_, config)) return {};
  std::error_code ignored;
  for (const fs::path& draft : drafts) fs::remove(draft, ignored);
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
