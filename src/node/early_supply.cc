#include "node/early_supply.h"

#include <spdlog/spdlog.h>

#include "base/byte_text.h"
#include "base/files.h"
#include "node/link_port.h"
#include "node/link_setup.h"

namespace moehub {
namespace {

constexpr Micros kLookInterval = 10 * kMillisecond;
constexpr Micros kRetryInterval = 250 * kMillisecond;
constexpr Micros kProgressInterval = 5 * kSecond;

}  // namespace

EarlySupply::~EarlySupply() {
  if (network_) network_->stop();
}

Result<ModelFolder> EarlySupply::open_model(const std::string& folder) {
  Result<ModelFolder> model = moehub::open_model(folder);
  if (model) return model;
  spdlog::info("asking the other nodes for the model: {}", model.error().message);
  if (const Result<> fetched = wait_for({folder}, is_failure_to_read(model.error())); !fetched)
    return fail(model.error().message + "; " + fetched.error().message);
  return moehub::open_model(folder);
}

Result<> EarlySupply::fetch(const FetchOrder& order) { return wait_for(order, !order.suspects_damage); }

Result<> EarlySupply::open_network() {
  if (network_) return {};
  NetworkOptions options{identity_of(spec_)};
  options.identity.awaits_model = true;
  return open_link_port(spec_, options).map([this](std::unique_ptr<Network> network) {
    network_ = std::move(network);
    supply_ = std::make_unique<ModelSupply>(*network_, spec_.config, RunningModel());
    network_->set_directory(directory_of(spec_.config));
    network_->start();
  });
}

Result<> EarlySupply::wait_for(const FetchOrder& order, bool is_patient) {
  if (Result<> opened = open_network(); !opened) return opened;
  const SystemClock clock;
  Micros reported_at = clock.now();
  std::string last_complaint = "the other nodes have not answered yet";
  do {
    std::future<Supplied<>> pending = supply_->order(order);
    while (pending.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      if (!pause_(kLookInterval)) return fail(last_complaint);
      const auto [done, total] = supply_->progress();
      if (total == 0 || clock.now() - reported_at < kProgressInterval) continue;
      reported_at = clock.now();
      spdlog::info("fetched {} of {}", format_bytes(done), format_bytes(total));
    }
    const Supplied<> outcome = pending.get();
    if (outcome) return {};
    const auto& [complaint, is_local] = outcome.error();
    if (is_local || !is_patient) return fail(complaint);
    if (std::exchange(last_complaint, complaint) != complaint) spdlog::warn("waiting: {}", complaint);
  } while (pause_(kRetryInterval));
  return fail(last_complaint);
}

}  // namespace moehub
