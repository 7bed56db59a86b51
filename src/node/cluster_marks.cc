#include "node/cluster_marks.h"

#include <sstream>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "api/keys/keys.h"
#include "base/files.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFile = "cluster-marks";
constexpr size_t kMostMarks = 200;  // a restore reads no longer line

std::string text_of(const ClusterNote& note) {
  const std::string lines = fmt::format("{}\n{:08x}\n", note.wall, fmt::join(note.marks, " "));
  return fmt::format("{}sum {}\n", lines, hash_key(lines));
}

}  // namespace

void ClusterNote::add(ClusterMark mark) {
  std::erase(marks, mark);
  if (marks.size() == kMostMarks) marks.erase(marks.begin());
  marks.push_back(mark);
}

ClusterMark cluster_mark_of(const std::string& secret) {
  return std::stoul(hash_key("moehub cluster mark\n" + secret).substr(0, 2 * sizeof(ClusterMark)), nullptr,
                    16);
}

Result<std::optional<ClusterNote>> read_cluster_note(const fs::path& data_dir) {
  const fs::path file = data_dir / kFile;
  if (is_absent(file)) return std::nullopt;
  return read_file(file).and_then([&](const std::string& text) -> Result<std::optional<ClusterNote>> {
    ClusterNote note;
    std::istringstream words(text);
    words >> note.wall >> std::hex;
    for (ClusterMark mark = 0; words >> mark;) note.add(mark);
    if (note.marks.empty() || text != text_of(note)) return fail(file.string() + " is damaged");
    return note;
  });
}

Result<> write_cluster_note(const fs::path& data_dir, const ClusterNote& note) {
  return write_file_atomically(data_dir / kFile, text_of(note), 0600);
}

void mark_folder_and_log(const fs::path& data_dir, ClusterMark mark, Micros wall) {
  const Result<std::optional<ClusterNote>> found = read_cluster_note(data_dir);
  if (!found) spdlog::warn("{}", found.error().message);
  ClusterNote note = found.value_or(std::nullopt).value_or(ClusterNote{});
  const bool is_noted = !note.marks.empty() && note.marks.back() == mark;
  note.add(mark);
  log_cluster_marks(note.marks);
  if (is_noted) return;
  note.wall = wall;
  if (const Result<> written = write_cluster_note(data_dir, note); !written)
    spdlog::warn("a backup may not say which cluster it is of: {}", written.error().message);
}

}  // namespace moehub
