#include "node/conviction_files.h"

#include <sysexits.h>
#include <unistd.h>

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/files.h"
#include "node/detached.h"
#include "node/flip_log.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

// A node goes on without a disk that hangs.
constexpr std::chrono::seconds kPatience(2);
constexpr std::chrono::seconds kRestAfterFailure(1);

struct SavedConviction {
  NodeId node = 0;
  uint64_t boot = 0;
  NodeId rival = 0;
  std::string work;
  Micros started_wall = 0;
  Micros found_wall = 0;
  Micros heard_wall = 0;  // 0 until it is dated
};

// The file is a checksum and then this. The checksum has the form of a field, so release 0.14.0 skips it.
// That release wrote none, and began with the first conviction's tag.
struct SavedConvictions {
  std::vector<SavedConviction> all;
  bool unused = false;
};
constexpr protozero::pbf_tag_type kChecksumTag = 15;
constexpr char kStartWithoutChecksum = 0x0a;

std::string checksum_field(std::string_view rest) {
  std::string field;
  protozero::pbf_writer(field).add_fixed64(kChecksumTag, XXH3_64bits(rest.data(), rest.size()));
  return field;
}

std::string file_of(const Convictions& convictions) {
  SavedConvictions saved;
  for (const Conviction& it : convictions.all) {
    saved.all.push_back({it.node, it.boot, it.rival, it.work, it.started_wall, it.found_wall,
                         it.is_dated ? it.heard_wall : 0});
  }
  const Bytes bytes = tagged::encode(saved);
  const std::string rest(bytes.begin(), bytes.end());
  return checksum_field(rest) + rest;
}

std::optional<std::vector<Conviction>> convictions_in(std::string_view file) {
  const bool has_checksum = !file.starts_with(kStartWithoutChecksum);
  const std::string_view rest =
      file.substr(has_checksum ? std::min(file.size(), checksum_field("").size()) : 0);
  SavedConvictions saved;
  if ((has_checksum && !file.starts_with(checksum_field(rest))) ||
      !tagged::decode(Bytes(rest.begin(), rest.end()), saved))
    return std::nullopt;
  std::vector<Conviction> all;
  all.reserve(saved.all.size());
  for (SavedConviction& it : saved.all) {
    all.push_back({it.node, it.boot, it.rival, std::move(it.work), it.started_wall, it.found_wall,
                   it.heard_wall, it.heard_wall != 0});
  }
  return all;
}

// With one write at a time, since a disk may hang.
class BookWriter {
 public:
  explicit BookWriter(fs::path path) : path_(std::move(path)) {}

  bool operator()(const Convictions& convictions) {
    if (writing_.valid()) {
      if (writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
      const Result<> written = std::exchange(writing_, {}).get();
      if (!written && !has_failed_) spdlog::error("{}: trying again", written.error().message);
      has_failed_ = !written;
    }
    std::string contents = file_of(convictions);
    if (contents == latest_ && !has_failed_) return true;
    latest_ = contents;
    writing_ = start_detached([path = path_, contents = std::move(contents), rests = has_failed_] {
      if (rests) std::this_thread::sleep_for(kRestAfterFailure);
      return write_file_atomically(path, contents, 0600);
    });
    return false;
  }

 private:
  fs::path path_;
  std::string latest_;
  std::shared_future<Result<>> writing_;
  bool has_failed_ = false;
};

void write_or_complain(const fs::path& path, const std::string& contents) {
  start_detached([path, contents] {
    if (const Result<> written = write_file_atomically(path, contents, 0600); !written)
      log_at_once(written.error().message);
  }).wait_for(kPatience);
}

std::optional<std::string> read_if_there(const fs::path& path) {
  const auto read = start_detached([path]() -> std::optional<std::string> {
    if (is_absent(path)) return std::nullopt;
    const Result<std::string> contents = read_file(path);
    if (!contents) spdlog::warn(contents.error().message);
    return contents ? std::optional(*contents) : std::nullopt;
  });
  return read.wait_for(kPatience) == std::future_status::ready ? read.get() : std::nullopt;
}

[[noreturn]] void stay_down(const fs::path& note) {
  start_detached([note] {
    log_at_once(
        fmt::format("staying down, since this machine has miscomputed. Test or replace it, delete {}, "
                    "and start the node again",
                    note.string()));
  }).wait_for(kPatience);
  _exit(EX_UNAVAILABLE);
}

}  // namespace

ConvictionHost open_conviction_files(const fs::path& data_dir) {
  const fs::path note = data_dir / "miscomputed";
  const fs::path book = data_dir / "convictions";
  if (read_if_there(note)) stay_down(note);
  const std::optional<std::string> file = read_if_there(book);
  std::optional<std::vector<Conviction>> saved = file ? convictions_in(*file) : std::nullopt;
  if (file && !saved) spdlog::warn("{} is damaged, so this node relies on its peers' copies", book.string());
  return {.saved = std::move(saved).value_or(std::vector<Conviction>()),
          .save = BookWriter(book),
          .stop = [note](const Conviction& own) {
            write_or_complain(note, fmt::format("{} {}\n", own.found_wall / kSecond, own.work));
            stay_down(note);
          }};
}

}  // namespace moehub
