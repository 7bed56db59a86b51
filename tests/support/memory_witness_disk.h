#pragma once

#include "streams/replication/counter_witness.h"

namespace moehub {

struct MemoryWitnessDisk final : WitnessDisk {
  std::optional<Bytes> read() override { return contents; }
  bool write(const Bytes& written) override {
    contents = written;
    return true;
  }

  Bytes contents;
};

}  // namespace moehub
