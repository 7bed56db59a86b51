#pragma once

#include <future>
#include <thread>

namespace moehub {

// For work that a hung disk may never finish. Unlike std::async's, this future does not wait when destroyed.
template <typename Work>
auto start_detached(Work work) {
  std::packaged_task<std::invoke_result_t<Work>()> task(std::move(work));
  auto result = task.get_future().share();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace moehub
