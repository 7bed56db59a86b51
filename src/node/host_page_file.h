#pragma once

// A coordinator's HostPage is a file in /dev/shm/moehub-UID, or in $MOEHUB_RUNTIME_DIR.

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "plan/cluster_config.h"
#include "streams/store/host_page.h"

namespace moehub {

// Maps the page, which is blank if it is new. Refuses a folder that a reboot would not empty, or that another
// user can write. No page is left after a failure, if it can be removed, since it would grow stale.
Result<std::shared_ptr<HostPage>> map_host_page(const NodeConfig& coordinator);

// As a reboot would.
void remove_host_page(const NodeConfig& coordinator);

}  // namespace moehub
