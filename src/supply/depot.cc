#include "supply/depot.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/byte_text.h"
#include "base/descriptor.h"
#include "base/files.h"
#include "base/folders.h"
#include "supply/packed_description.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using ByteRanges = std::vector<ByteRange>;

// The rest of its last block, and one for the file system's own notes.
constexpr uint64_t kOverheadOfAFile = 8192;

FileRecord record_of(const OfferedFile& file) { return {file.bytes, file.checksum}; }
ByteView bytes_of(const std::string& text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

uint64_t allocated_bytes(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_blocks * 512 : 0;
}

// Unlimited if the disk does not say.
uint64_t free_bytes(const fs::path& path) {
  std::error_code unknown;
  return fs::space(path, unknown).available;
}

// As many as can be read.
std::vector<std::string> names_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code failed;
  for (fs::directory_iterator it(folder, failed); !failed && it != end(it); it.increment(failed))
    names.push_back(it->path().filename());
  return names;
}

tl::unexpected<Error> in_the_way(const fs::path& path) {
  return fail(
      fmt::format("{} differs from the cluster's model and may be another's, so it is left alone; "
                  "move it away, and the right one is fetched",
                  path.string()));
}

}  // namespace

Depot::Depot(fs::path folder, const std::string& node, uint64_t reserve_bytes)
    : folder_(std::move(folder)),
      drafts_(folder_ / ".fetching" / node),
      set_aside_(folder_ / ".fetching" / (node + " set aside")),
      reserve_bytes_(reserve_bytes) {}

Result<Depot::Needs> Depot::find_needs(uint64_t fingerprint, const std::vector<std::string>& names,
                                       bool reads_them) const {
  const Result<ModelDescription> description = read_description(folder_);
  if (!description) return Needs{.lacks_description = true, .fingerprint = fingerprint};
  if (fingerprint != 0 && description->fingerprint != fingerprint)
    return fail(fmt::format("{} now holds another model than this node runs", folder_.string()));
  Needs needs{.fingerprint = description->fingerprint};
  for (const std::string& name : names) {
    const auto listed = description->manifest.files.find(name);
    if (listed == description->manifest.files.end() || !is_weight_file_name(name)) continue;
    const FileRecord& record = listed->second;
    if (std::error_code missing; fs::file_size(folder_ / name, missing) == record.bytes &&
                                 (!reads_them || find_damage(folder_ / name, record).empty()))
      continue;
    if (const Result<> free = check_may_replace(name, record); !free) return tl::unexpected(free.error());
    needs.files.push_back({name, record.bytes, record.header_checksum});
  }
  return needs;
}

Result<> Depot::check_may_replace(const std::string& name, const FileRecord& record) const {
  const fs::path path = folder_ / name;
  if (is_absent(path)) return {};
  // Such as a link into a disk that is not mounted.
  if (access(path.c_str(), R_OK) != 0) return fail_to("read", path);
  if (origin_of(path, record) == FileOrigin::kAnotherModel) return in_the_way(path);
  return {};
}

uint64_t Depot::bytes_to_take(const std::vector<OfferedFile>& files) const {
  uint64_t bytes = 0;
  for (const OfferedFile& file : files) {
    const uint64_t taken = allocated_bytes(drafts_ / file.name);
    if (taken < file.bytes) bytes += file.bytes - taken + kOverheadOfAFile;
  }
  return bytes;
}

Result<Depot::Shortage> Depot::look_for_room(const std::vector<OfferedFile>& files,
                                             const std::vector<std::string>& unneeded) const {
  return make_folders(drafts_).and_then([&]() -> Result<Shortage> {
    if (access(drafts_.c_str(), W_OK) != 0 || access(folder_.c_str(), W_OK) != 0)
      return fail_to("write in", folder_);
    std::error_code ignored;
    for (const std::string& draft : names_in(drafts_)) {
      if (std::ranges::count(files, draft, &OfferedFile::name) == 0) fs::remove(drafts_ / draft, ignored);
    }
    const uint64_t wanted = bytes_to_take(files) + reserve_bytes_;
    Shortage shortage{wanted - std::min(wanted, free_bytes(drafts_))};
    if (shortage.bytes == 0 || unneeded.empty()) return shortage;
    const Result<ModelDescription> model = read_description(folder_);
    if (!model || !make_folders(set_aside_)) return shortage;
    for (const std::string& name : unneeded) {
      const fs::path path = folder_ / name;
      const auto listed = model->manifest.files.find(name);
      // Deleting a link would free nothing.
      if (listed == model->manifest.files.end() || fs::is_symlink(path, ignored) ||
          fs::hard_link_count(path, ignored) != 1 ||
          origin_of(path, listed->second) != FileOrigin::kThisModel)
        continue;
      if (rename(path.c_str(), (set_aside_ / name).c_str()) == 0)
        shortage.set_aside[name] = allocated_bytes(set_aside_ / name);
    }
    return shortage;
  });
}

void Depot::put_back_all_but(const std::vector<std::string>& names) const {
  std::error_code ignored;
  for (const std::string& name : names) fs::remove(set_aside_ / name, ignored);
  if (!names.empty())
    spdlog::info("made room in {} by deleting {} files that other nodes have", folder_.string(),
                 names.size());
  for (const std::string& name : names_in(set_aside_)) {
    is_absent(folder_ / name) ? fs::rename(set_aside_ / name, folder_ / name, ignored)
                              : void(fs::remove(set_aside_ / name, ignored));
  }
  fs::remove(set_aside_, ignored);
}

Result<> Depot::take_room(const std::vector<OfferedFile>& files) const {
  std::vector<fs::path> made;
  const auto check_room = [&](uint64_t needed) -> Result<> {
    const uint64_t free = free_bytes(drafts_);
    if (needed <= free && reserve_bytes_ <= free - needed) return {};
    return fail(fmt::format("the disk is too small: it has {} free, and needs {} for them and {} to spare",
                            format_bytes(free), format_bytes(needed), format_bytes(reserve_bytes_)));
  };
  Result<> taken = check_room(bytes_to_take(files));
  for (const OfferedFile& file : files) {
    if (!taken) break;
    if (is_absent(drafts_ / file.name)) made.push_back(drafts_ / file.name);
    taken = make_draft(file).and_then([&] { return check_room(0); });
  }
  if (taken) return {};
  std::error_code ignored;
  for (const fs::path& draft : made) fs::remove(draft, ignored);
  return check_room(bytes_to_take(files)).and_then([&] { return taken; });
}

Result<> Depot::make_draft(const OfferedFile& file) const {
  const fs::path path = drafts_ / file.name;
  const Descriptor draft(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0644));
  if (!draft || ftruncate(draft.get(), file.bytes) != 0) return fail_to("write", path);
  if (fallocate(draft.get(), 0, 0, file.bytes) != 0 && errno != EOPNOTSUPP) return fail_to("write", path);
  return {};
}

Result<ByteRanges> Depot::complete(uint64_t fingerprint, const OfferedFile& file) const {
  const fs::path draft = drafts_ / file.name;
  const auto nothing = [] { return ByteRanges(); };
  return make_draft(file).and_then([&]() -> Result<ByteRanges> {
    if (is_weight_file_name(file.name)) {
      ByteRanges damage = find_damage(draft, record_of(file));
      return damage.empty() ? place_weights(fingerprint, file).map(nothing) : damage;
    }
    return read_file(draft, file.bytes).and_then([&](const std::string& packed) -> Result<ByteRanges> {
      if (checksum_of(packed) != file.checksum) return ByteRanges{{0, file.bytes}};
      return place_description(fingerprint, bytes_of(packed)).map(nothing);
    });
  });
}

Result<> Depot::write(const std::string& name, uint64_t offset, ByteView contents) const {
  const fs::path path = drafts_ / name;
  const Descriptor draft(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW));
  for (size_t done = 0; done < contents.size();) {
    const ssize_t count =
        draft ? pwrite(draft.get(), &contents[done], contents.size() - done, offset + done) : -1;
    if (count < 0) return fail_to("write", path);
    done += count;
  }
  // The disk then works while the link does, and no other sync on it waits behind gigabytes.
  sync_file_range(draft.get(), offset, contents.size(), SYNC_FILE_RANGE_WRITE);
  return {};
}

// The folder may have been changed since the fetch began, by a user or by a node that shares it.
Result<> Depot::place_weights(uint64_t fingerprint, const OfferedFile& file) const {
  const Result<uint64_t> present = read_fingerprint(folder_);
  if (present != fingerprint)
    return fail(fmt::format("{} has changed while its files were being fetched", folder_.string()));
  const fs::path path = folder_ / file.name;
  return check_may_replace(file.name, record_of(file))
      .and_then([&] {
        const bool is_doubtful =
            !is_absent(path) && origin_of(path, record_of(file)) != FileOrigin::kThisModel;
        return is_doubtful ? keep_aside(file.name) : Result<>();
      })
      .and_then([&] { return place(file.name); });
}

Result<> Depot::place_description(uint64_t fingerprint, ByteView packed) const {
  const Result<ModelDescription> right = describe_files(folder_, unpack(packed));
  if (!right || right->fingerprint != fingerprint) return fail("a peer has sent another model's description");
  SmallFiles own;
  for (const auto& [name, contents] : right->files) {
    if (is_absent(folder_ / name)) continue;
    const Result<std::string> found = read_file(folder_ / name);
    if (!found) return tl::unexpected(found.error());
    own[name] = *found;
  }
  SmallFiles merged = own;
  merged.insert(right->files.begin(), right->files.end());
  const Result<ModelDescription> completed = describe_files(folder_, merged);
  const bool only_adds = completed && completed->fingerprint == fingerprint;
  const bool is_this_model =
      own.contains(kManifestFile) &&
      (own.at(kManifestFile) == right->files.at(kManifestFile) ||
       own.at(kManifestFile).find(fmt::format("{:016x}", fingerprint)) != std::string::npos);
  std::vector<std::string> names;
  for (const auto& [name, contents] : right->files) {
    const auto found = own.find(name);
    if (found != own.end() && (only_adds || found->second == contents)) continue;
    // Of a file that was only cut short, nothing is lost.
    if (found != own.end() && !is_this_model && !contents.starts_with(found->second))
      return in_the_way(folder_ / name);
    names.push_back(name);
  }
  for (const auto& [name, record] : right->manifest.files) {
    if (is_this_model || !is_weight_file_name(name)) continue;
    if (Result<> free = check_may_replace(name, record); !free) return free;
  }
  // The manifest comes last, as in any folder.
  std::ranges::partition(names, [](const std::string& name) { return name != kManifestFile; });
  for (const std::string& name : names) {
    Result<> placed = write_file_atomically(drafts_ / name, right->files.at(name))
                          .and_then([&] { return own.contains(name) ? keep_aside(name) : Result<>(); })
                          .and_then([&] { return place(name); });
    if (!placed) return placed;
  }
  return {};
}

Result<> Depot::keep_aside(const std::string& name) const {
  fs::path aside = folder_ / (name + ".damaged");
  for (int number = 2; !is_absent(aside); ++number)
    aside = folder_ / fmt::format("{}.damaged-{}", name, number);
  if (rename((folder_ / name).c_str(), aside.c_str()) != 0 && errno != ENOENT) return fail_to("write", aside);
  spdlog::warn("kept the damaged {} as {}, which may be deleted", name, aside.string());
  return {};
}

// The folder is not synced: a name that a power cut takes back is only fetched again.
Result<> Depot::place(const std::string& name) const {
  const fs::path path = drafts_ / name;
  const Descriptor draft(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!draft || fsync(draft.get()) != 0 || rename(path.c_str(), (folder_ / name).c_str()) != 0)
    return fail_to("write", folder_ / name);
  return {};
}

// `.fetching` stays, since another node may be about to make its folder there.
void Depot::remove_drafts() const {
  std::error_code ignored;
  fs::remove_all(drafts_, ignored);
}

}  // namespace moehub
