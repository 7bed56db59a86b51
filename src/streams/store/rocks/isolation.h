#pragma once

// RocksDB trusts what passes its checksums, and can abort or loop for ever on bytes that it did not write
// there. So files that nobody has checked are read only by a child process.

#include <functional>

#include "base/wire.h"
#include "streams/store/rocks/database.h"

namespace moehub::rocks {

// Define each as a constant, so that a child finds it by its name.
class IsolatedJob {
 public:
  using Send = std::function<void(ByteView)>;
  using Receive = std::function<Status(ByteView)>;
  // It must read files through these options, which is how it is seen to make progress.
  using Work = Status (*)(const std::filesystem::path&, const rocksdb::Options&, const Send&);

  IsolatedJob(const char* name, Work work) noexcept;

  // Blocks, and ends early if `receive` fails. A child that crashes or spins counts as damage.
  Status run(const std::filesystem::path& path, const Receive& receive = {}) const;

 private:
  const char* name_;
};

}  // namespace moehub::rocks
