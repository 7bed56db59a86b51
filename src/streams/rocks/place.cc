#include "streams/rocks/place.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>

#include "streams/rocks/witness.h"

namespace moehub::rocks {
namespace {

// Synced first, or a power cut would look like a copy.
Status describe(const std::filesystem::path& path, struct statx& facts) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file && fsync(file.get()) == 0 &&
      statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME | STATX_CTIME, &facts) == 0)
    return Status::OK();
  return failure_to("sync", path);
}

}  // namespace

Status read_place(const std::filesystem::path& folder, std::atomic<uint64_t>& place) {
  struct statx parent{};
  struct statx witness{};
  struct statx identity{};
  Status status = describe(folder / Witness::kFileName, witness);
  if (status.ok()) status = describe(folder / "IDENTITY", identity);
  if (status.ok()) status = describe(folder, parent);
  if (!status.ok()) return status;
  const std::array<int64_t, 5> facts{static_cast<int64_t>(witness.stx_ino), witness.stx_btime.tv_sec,
                                     witness.stx_btime.tv_nsec, identity.stx_ctime.tv_sec,
                                     identity.stx_ctime.tv_nsec};
  place = XXH3_64bits(facts.data(), sizeof facts);
  return status;
}

}  // namespace moehub::rocks
