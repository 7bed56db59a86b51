#pragma once

// A supervisor starts a service again only once its main process has ended. So a parent stands in for the
// process that does the work, and can end before it.

#include <sys/types.h>

#include <initializer_list>

#include "base/result.h"

namespace moehub {

// Forks, so call it before any thread, and returns only in the child, with the parent's id. The parent passes
// `signals` on and exits as the child does. The child is killed if the parent is.
Result<pid_t> leave_stand_in(std::initializer_list<int> signals);

// Lets the parent exit, while this process goes on. Call it on the thread that left it.
void release_stand_in(pid_t parent);

}  // namespace moehub
