#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "streams/store/store.h"

namespace moehub {

constexpr uint64_t kDefaultDiskReserveBytes = uint64_t{256} << 20;
// A store never has more files open than this.
constexpr int kStoreDescriptors = 160;

// Opens or creates a RocksDB store in `folder` (mode 0700); this call blocks. The store's own threads call
// `wake` whenever poll() has work, until it is destroyed. It is low on space below `reserve_bytes` free.
// A damaged folder or a full disk is no failure here; the store's own calls report those.
Result<std::unique_ptr<Store>> open_rocks_store(const std::filesystem::path& folder,
                                                std::function<void()> wake,
                                                uint64_t reserve_bytes = kDefaultDiskReserveBytes);

// Replaces `to` with a copy of the store's own files, each as far as the disk can read it.
Result<> copy_store_files(const std::filesystem::path& folder, const std::filesystem::path& to);

// A store checks its files in new processes of the same program, so a program that opens one must call this
// from main(). In those processes it does not return.
void run_store_job_if_asked(int argc, char** argv);

}  // namespace moehub
