#pragma once

#include <filesystem>

#include "membership/conviction_book.h"

namespace moehub {

// Keeps a node's convictions in `data_dir`, and there also the note that this node has miscomputed.
// While that note exists this exits, with a status that systemd does not restart.
ConvictionHost open_conviction_files(const std::filesystem::path& data_dir);

}  // namespace moehub
