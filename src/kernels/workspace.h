#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

namespace moehub {

// Holds one object of each type that is asked for, so that buffers keep their room from one use to the next.
class Workspace {
 public:
  template <typename T>
  T& get() {
    static const size_t index = type_count++;
    if (objects_.size() <= index) objects_.resize(index + 1);
    if (!objects_[index]) objects_[index] = std::make_shared<T>();
    return *static_cast<T*>(objects_[index].get());
  }

 private:
  static inline std::atomic<size_t> type_count = 0;

  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace moehub
