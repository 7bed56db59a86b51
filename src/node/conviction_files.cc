#include "node/conviction_files.h"

#include <sysexits.h>
#include <unistd.h>

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "node/detached.h"
#include "node/flip_log.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

// A node goes on without a disk that hangs.
constexpr std::chrono::seconds kPatience(2);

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
  Convictions saved;
  if (const std::optional<std::string> text = read_if_there(book);
      text && !decode_message(Bytes(text->begin(), text->end()), saved)) {
    spdlog::warn("{} is damaged, so this node relies on its peers' copies", book.string());
    saved = {};
  }
  return {.saved = std::move(saved.all),
          .save =
              [book](const Convictions& convictions) {
                const Bytes bytes = encoded_message(convictions);
                write_or_complain(book, {bytes.begin(), bytes.end()});
              },
          .stop =
              [note](const Conviction& own) {
                write_or_complain(note, fmt::format("{} {}\n", own.found_wall / kSecond, own.work));
                stay_down(note);
              }};
}

}  // namespace moehub
