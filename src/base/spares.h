#pragma once

#include <cstddef>
#include <vector>

namespace moehub {

// Used messages, kept for their storage, so that decoding the next ones allocates nothing.
template <typename Message>
class Spares {
 public:
  // Its contents are stale.
  Message take() {
    if (kept_.empty()) return {};
    Message message = std::move(kept_.back());
    kept_.pop_back();
    return message;
  }

  void keep(Message&& message) {
    if (kept_.size() < kMost) kept_.push_back(std::move(message));
  }

 private:
  static constexpr size_t kMost = 512;

  std::vector<Message> kept_;
};

}  // namespace moehub
