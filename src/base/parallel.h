#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "base/result.h"

namespace moehub {

// The cores that this process's main thread may run on.
std::vector<unsigned> process_cores();
// How many threads can be busy at once: those cores, or fewer under a control group's quota. Every thread
// count starts from this.
unsigned available_cores();
// Confines this thread, and those that it starts from now on.
Result<> run_on_cores(std::span<const unsigned> cores);

// Makes this thread, and those that it starts, give way to the lanes. It runs on the process's cores even if
// a lane with a core of its own started it.
void become_background_thread(int niceness);

// For a thread that wakes for short pieces of work which others wait for. Since Linux 6.12 it then gets a
// busy core at once, not after the running thread's turn of milliseconds. Its share of the CPU stays the
// same.
void take_short_turns();

// Runs job(0) to job(count - 1) on fresh threads, starting them in that order, and waits. After a failure it
// starts no more, and returns the failure with the lowest index.
Result<> run_in_parallel(size_t count, const std::function<Result<>(size_t)>& job,
                         unsigned threads = available_cores());

}  // namespace moehub
