#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

namespace moehub {

// Does an actor's disk work away from its lane, several pieces at once and in any order.
class Errands {
 public:
  virtual ~Errands() = default;

  // Runs `work` elsewhere, and later gives its result to `then` on the lane, which is polled afterwards.
  template <typename Work, typename Then>
  void run(Work work, Then then) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    start([result, work = std::move(work)] { *result = work(); },
          [result, then = std::move(then)] { then(std::move(**result)); });
  }

 protected:
  virtual void start(std::function<void()> work, std::function<void()> then) = 0;
};

}  // namespace moehub
