#include "node/local/readiness.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "node/link_setup.h"
#include "protocol/status.h"

namespace moehub {
namespace {

Result<std::string> awaited_in(const nlohmann::json& status) {
  std::string awaited;
  for (const nlohmann::json& node : status.at("nodes")) {
    const std::string name = node.at("name");
    const std::string state = node.at("state");
    if (state == "failed" && node.at("role") == "coordinator")
      return fmt::format("{} must repair its disk; a lone one needs a restore or `moehub declare-lost`: {}",
                         name, node.value("detail", ""));
    if (state == "failed")
      return fail(fmt::format("{} cannot load its part: {}", name, node.value("detail", "")));
    if (state != "up") awaited = fmt::format("{} is {}", name, state);
  }
  const nlohmann::json& health = status.at("health");
  if (awaited.empty() && health.at("serving") != true) return "not serving: " + health.value("reason", "");
  return awaited;
}

}  // namespace

Result<std::unique_ptr<Readiness>> Readiness::watch(const LocalCluster& cluster) {
  // No node can have this name.
  const Identity identity{.name = "(moehub up)", .model_fingerprint = cluster.model.fingerprint};
  return read_secret(cluster.config.secret_file)
      .and_then([&](const std::string& secret) { return Network::listen({identity, secret}); })
      .map([&](std::unique_ptr<Network> network) {
        auto self = std::make_unique<Readiness>();
        for (const NodeConfig& node : cluster.config.nodes) {
          if (node.role == Role::kCoordinator)
            self->unready_[Address::of(node.id())] = node.name + " is starting";
        }
        encode_message(StatusQuery{}, self->query_);
        self->network_ = std::move(network);
        self->lane_ = &self->network_->lane(kControlLane);
        self->lane_->add(*self);
        self->network_->set_directory(directory_of(cluster.config));
        self->network_->start();
        return self;
      });
}

Result<std::string> Readiness::awaited() const {
  const std::lock_guard lock(mutex_);
  return unready_.empty() ? std::string() : unready_.begin()->second;
}

void Readiness::on_message(const Envelope& envelope) {
  envelope.handle<StatusReply>([&](const StatusReply& reply) {
    const Result<std::string> awaited = awaited_in(nlohmann::json::parse(reply.json));
    const std::lock_guard lock(mutex_);
    unready_[envelope.from] = awaited;
    if (awaited == "") unready_.erase(envelope.from);
  });
}

Micros Readiness::poll() {
  if (clock_.now() < ask_at_) return ask_at_;
  const std::lock_guard lock(mutex_);
  for (const auto& [coordinator, awaited] : unready_)
    lane_->send_bytes(coordinator, StatusQuery::kKind, query_);
  // A large cluster is slow enough to start without being asked all the time.
  return ask_at_ = clock_.now() + (20 + 5 * unready_.size()) * kMillisecond;
}

}  // namespace moehub
