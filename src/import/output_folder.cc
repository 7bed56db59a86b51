#include "import/output_folder.h"

#include <map>
#include <string>

#include <fmt/core.h>

#include "base/files.h"
#include "model/tensors.h"

namespace moehub {

namespace fs = std::filesystem;

OutputFolder::OutputFolder(fs::path dir, const ModelConfig& config, const TextFiles& text)
    : dir_(std::move(dir)) {
  // Of a tensor's entries in its file's header.
  constexpr size_t kHeaderBytes = 200;
  std::map<std::string, uint64_t> sizes{{"config.json", 0}, {"manifest.json", 0}};
  for (const auto& [name, contents] : text) sizes[name] = contents.size();
  for (const TensorSpec& tensor : model_tensors(config))
    sizes[tensor.group + ".safetensors"] += tensor_bytes(tensor) + kHeaderBytes;
  for (const auto& [name, bytes] : sizes) {
    // An interrupted import's files are replaced.
    if (!is_absent(dir_ / name)) continue;
    added_.push_back(dir_ / name);
    added_bytes_ += bytes;
  }
  std::error_code ignored;
  for (existing_ = fs::absolute(dir_, ignored); existing_.has_relative_path() && is_absent(existing_);
       existing_ = existing_.parent_path())
    added_.push_back(existing_);
}

Result<> OutputFolder::check_room() const {
  std::error_code error;
  const fs::space_info space = fs::space(existing_, error);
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
  for (const fs::path& path : added_) fs::remove(path, ignored);
}

}  // namespace moehub
