#include "node/background_loader.h"

#include <malloc.h>
#include <sys/resource.h>

#include <spdlog/spdlog.h>

#include "base/parallel.h"

namespace moehub {
namespace {

template <typename T>
bool is_ready(const std::future<T>& future) {
  return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

struct PartLabel {
  std::string text;
  uint32_t layers = 0;
};

PartLabel label_of(const Layout& layout, PartId part) {
  const auto label = [part](const auto& range, const std::string& experts) {
    const uint32_t last = range.first_layer + range.layer_count - 1;
    return PartLabel{fmt::format("part {} (layers {}-{}{})", part, range.first_layer, last, experts),
                     range.layer_count};
  };
  if (layout.is_span(part)) return label(layout.spans[part], "");
  const Shard& shard = layout.shard(part);
  return label(
      shard, fmt::format(", experts {}-{}", shard.first_expert, shard.first_expert + shard.expert_count - 1));
}

}  // namespace

BackgroundLoader::~BackgroundLoader() {
  stopping_ = true;
  if (loading_.valid()) loading_.wait();
}

void BackgroundLoader::begin(PartId part) {
  loading_ = std::async(std::launch::async, [this, part] { return load(part); });
}

std::optional<Result<LoadedPart>> BackgroundLoader::finish() {
  if (!is_ready(loading_)) return {};
  return loading_.get();
}

void BackgroundLoader::discard(LoadedPart weights) {
  std::erase_if(freeing_, is_ready<void>);
  freeing_.push_back(
      std::async(std::launch::async, [weights = std::move(weights)]() mutable { weights.reset(); }));
}

Result<> BackgroundLoader::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  return stopping_ ? fail("the node is stopping") : source_->read(tensor, out);
}

Result<LoadedPart> BackgroundLoader::load(PartId part) const {
  // Only this thread and those that it starts, so that the lane keeps its pace meanwhile.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 5);
  std::ignore = run_on_cores(process_cores());
  const PartLabel label = label_of(layout_, part);
  spdlog::info("loading {}", label.text);
  const SystemClock clock;
  std::atomic<Micros> reported_at = clock.now();
  std::atomic<uint32_t> layers_done = 0;
  Result<LoadedPart> loaded = load_part(*this, layout_, part, available_cores(), [&] {
    const uint32_t done = ++layers_done;
    if (clock.now() - reported_at < kSecond / 2) return;
    reported_at = clock.now();
    spdlog::info("loading {}: {} of {} layers", label.text, done, label.layers);
  });
  // Each loading thread's arena would otherwise keep its read buffers.
  malloc_trim(0);
  return loaded;
}

}  // namespace moehub
