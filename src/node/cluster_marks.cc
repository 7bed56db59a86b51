#include "node/cluster_marks.h"

#include <sstream>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "api/keys.h"
#include "base/files.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFile = "cluster-marks";
constexpr size_t kMostMarks = 200;  // a restore reads no longer line
// An earlier release's restore would skip a marked line.
constexpr uint32_t kFirstMarkedFormat = 6;
// So that even a quiet coordinator's log shows how far back it goes.
constexpr Micros kMarkPeriod = 3600 * kSecond;
constexpr Micros kLookPeriod = 50 * kMillisecond;

std::string text_of(const ClusterNote& note) {
  const std::string lines = fmt::format("{}\n{:08x}\n", note.wall, fmt::join(note.marks, " "));
  return fmt::format("{}sum {}\n", lines, hash_key(lines));
}

class ClusterMarker final : public Actor {
 public:
  ClusterMarker(fs::path data_dir, bool folder_is_new, ClusterMark own, const Replica& replica,
                const Clock& clock)
      : data_dir_(std::move(data_dir)), replica_(replica), clock_(clock) {
    const Result<std::optional<ClusterNote>> found = read_cluster_note(data_dir_);
    if (!found) spdlog::warn("{}", found.error().message);
    if (found && *found) note_ = **found;
    note_.add(own);
    if (folder_is_new || !found || *found) mark();
  }

  void on_message(const Envelope& /*envelope*/) override {}

  Micros poll() override {
    if (clock_.now() >= look_at_) look();
    if (clock_.now() >= mark_at_) mark();
    return std::min(look_at_, mark_at_);
  }

 private:
  void look() {
    const ReplicaHealth health = replica_.health();
    // A new folder may have joined a group that an earlier release is still in.
    if (health.current && health.format < kFirstMarkedFormat && mark_at_ != kNever) unmark();
    const bool may_mark = mark_at_ != kNever || health.format >= kFirstMarkedFormat;
    // Once it is current, its peers' logs have begun too.
    if (may_mark && (health.current || mark_at_ == kNever)) mark();
    look_at_ = may_mark && health.current ? kNever : clock_.now() + kLookPeriod;
  }

  void mark() {
    note_.wall = log_cluster_marks(note_.marks);
    mark_at_ = clock_.now() + kMarkPeriod;
    boost::asio::post(writer_, [this, note = note_] {
      if (const Result<> written = write_cluster_note(data_dir_, note); !written)
        spdlog::warn("a backup may not say which cluster it is of: {}", written.error().message);
    });
  }

  void unmark() {
    stop_marking_log();
    mark_at_ = kNever;
    boost::asio::post(writer_, [this] {
      std::error_code ignored;
      fs::remove(data_dir_ / kFile, ignored);
    });
  }

  const fs::path data_dir_;
  const Replica& replica_;
  const Clock& clock_;
  ClusterNote note_;
  Micros look_at_ = 0;
  Micros mark_at_ = kNever;
  boost::asio::thread_pool writer_{1};
};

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

std::unique_ptr<Actor> make_cluster_marker(const fs::path& data_dir, bool folder_is_new, ClusterMark mark,
                                           const Replica& replica, const Clock& clock) {
  return std::make_unique<ClusterMarker>(data_dir, folder_is_new, mark, replica, clock);
}

}  // namespace moehub
