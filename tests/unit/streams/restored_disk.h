#pragma once

// Runs the real restore on simulated disks, by way of real folders.

#include <semaphore>

#include <gmock/gmock.h>

#include "streams/store/backup.h"
#include "streams/store/rocks_store.h"
#include "support/temp_dir.h"
#include "unit/streams/sim_group.h"

namespace moehub {

using DiskContents = std::map<std::string, Bytes>;

// Adds `contents` to the store in `folder`, and returns all that it then holds.
inline DiskContents fill_folder(const std::filesystem::path& folder, const DiskContents& contents) {
  std::counting_semaphore<> woken{0};
  const std::unique_ptr<Store> store = open_rocks_store(folder, [&] { woken.release(); }, 0).value();
  Store::Entries entries;
  for (const auto& [key, value] : contents) entries.push_back({key, value});
  std::optional<DiskContents> held;
  store->write(std::move(entries), [&](const Result<>& written, const auto& /*failed*/) {
    EXPECT_TRUE(written);
    store->scan(Store::kSalvagedKey, kEndOfKeys, SIZE_MAX, [&](const Result<Store::Entries>& found) {
      held.emplace();
      for (const Store::Entry& entry : found.value()) held->emplace(entry.key, entry.value.value());
    });
  });
  for (; !held; store->poll()) woken.acquire();
  return *held;
}

// The member must be stopped.
inline void restore(SimMember& member, const DiskContents& backup, const Logged& logged = {},
                    Micros wall = SimNetwork::kWallAtStart, bool with_streams = true) {
  const TempDir dir;
  fill_folder(dir.path() / "backup", backup);
  fill_folder(dir.path() / "own", member.disk.contents);
  const Result<> merged =
      merge_backup(dir.path() / "backup", dir.path() / "own", dir.path() / "aside", logged, member.options(),
                   member.node, {.with_streams = with_streams, .wall = wall});
  ASSERT_TRUE(merged) << merged.error().message;
  member.disk.contents = fill_folder(dir.path() / "own", {});
}

}  // namespace moehub
