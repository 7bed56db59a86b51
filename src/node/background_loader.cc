#include "node/background_loader.h"

#include <malloc.h>

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "engine/tuning/model_tuning.h"
#include "node/trial_pass.h"

namespace moehub {
namespace {

template <typename T>
bool is_ready(const std::future<T>& future) {
  return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

auto start_in_background(auto task) {
  return std::async(std::launch::async, [task = std::move(task)]() mutable {
    become_background_thread(/*niceness=*/5);
    return task();
  });
}

std::string label_of(const Layout& layout, PartId part) {
  std::string label = fmt::format("part {} (layers {}", part, format_layers(layers_of(layout, {part})));
  if (!layout.is_span(part)) {
    const Shard& shard = layout.shard(part);
    label += fmt::format(", experts {}-{}", shard.first_expert, shard.first_expert + shard.expert_count - 1);
  }
  return label + ')';
}

}  // namespace

BackgroundLoader::~BackgroundLoader() {
  stopping_ = true;
  if (loading_.valid()) loading_.wait();
}

void BackgroundLoader::begin(PartId part) {
  std::set<PartId> held;
  for (const auto& [weights, id] : held_) held.insert(id);
  loading_part_ = part;
  loading_ = start_in_background([this, part, held] { return load(part, held); });
}

std::optional<Result<LoadedPart>> BackgroundLoader::finish() {
  if (!is_ready(loading_)) return {};
  Result<LoadedPart> loaded = loading_.get();
  if (loaded) held_[loaded->get()] = loading_part_;
  return loaded;
}

void BackgroundLoader::discard(LoadedPart weights) {
  held_.erase(weights.get());
  std::erase_if(freeing_, is_ready<void>);
  freeing_.push_back(start_in_background([weights = std::move(weights)]() mutable { weights.reset(); }));
}

Result<> BackgroundLoader::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  return read_with_parity(tensor, out).map([](uint8_t /*parity*/) {});
}

Result<uint8_t> BackgroundLoader::read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const {
  return stopping_ ? fail("the node is stopping") : source_->read_with_parity(tensor, out);
}

Result<LoadedPart> BackgroundLoader::load(PartId part, const std::set<PartId>& held) const {
  const std::string label = label_of(layout_, part);
  spdlog::info("loading {}", label);
  if (const Result<> fetched = source_->prepare_part(layout_, part, held); !fetched)
    return tl::unexpected(fetched.error());
  const SystemClock clock;
  std::atomic<Micros> reported_at = clock.now();
  std::atomic<uint32_t> layers_done = 0;
  auto loaded = load_part(*this, layout_, part, available_cores(), [&] {
    const uint32_t done = ++layers_done;
    if (clock.now() - reported_at < kSecond / 2) return;
    reported_at = clock.now();
    spdlog::info("loading {}: {} of {} layers", label, done, layout_.extent(part).layer_count);
  });
  // Each loading thread's arena would otherwise keep its read buffers.
  malloc_trim(0);
  if (loaded && Tuning(config(), layout_).is_paced)
    (*loaded)->trial_expert_ns = run_trial_pass(config(), **loaded, compute_threads_);
  return loaded;
}

}  // namespace moehub
