#include "api/service.h"

#include <condition_variable>
#include <future>
#include <thread>
#include <vector>

#include <fmt/core.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "api/http/listener.h"
#include "api/keys/gatekeeper.h"
#include "api/keys/watch.h"
#include "api/lane/work_queues.h"
#include "api/server.h"

namespace moehub {
namespace {

namespace asio = boost::asio;

constexpr std::chrono::milliseconds kKeysWatchPeriod(100);

// So that a node that no client calls also learns of a revocation, and can tell the others.
void watch_keys(const std::stop_token& stop, Keyring& keyring) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  while (!stopping.wait_for(lock, stop, kKeysWatchPeriod, [&] { return stop.stop_requested(); }))
    keyring.refresh();
}

class Service final : public ApiService {
 public:
  Service(std::shared_ptr<Front> front, std::unique_ptr<Listener> listener)
      : front_(std::move(front)), listener_(std::move(listener)) {}

  uint16_t port() const override { return listener_->port(); }

  std::unique_ptr<Actor> add_lane(asio::io_context& io, const Clock& clock, Transport& transport) override {
    auto server = std::make_unique<ApiServer>(
        front_, clock, transport,
        ApiServer::Surroundings{std::bind_front(&WorkQueues::run, queues_, std::ref(io)),
                                [listener = listener_] { return listener->connections(); }});
    listener_->add_handler(*server, &io);
    lanes_.push_back({&io, server.get()});
    return server;
  }

  std::unique_ptr<Actor> make_gatekeeper(Transport& control, std::vector<Actor*> actors) override {
    return std::make_unique<Gatekeeper>(*front_->keyring, control, std::move(actors));
  }

  std::unique_ptr<Actor> make_key_watch(const Clock& clock, Transport& control) override {
    return std::make_unique<KeyWatch>(front_->keyring->facts(), front_->options.groups, clock, control);
  }

  KnownFacts& key_facts() override { return front_->keyring->facts(); }

  void start() override {
    if (!front_->keyring->keyless()) keys_watcher_ = std::jthread(watch_keys, std::ref(*front_->keyring));
    listener_->start();
  }
  void set_models(std::shared_ptr<const Catalogue> models) override { front_->set_models(std::move(models)); }
  void close_port() override { listener_->stop(); }
  bool holds_requests() const override { return listener_->holds_bodies(); }

  void stop() override {
    listener_->stop();
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
    for (const auto& [io, server] : std::exchange(lanes_, {})) {
      std::packaged_task<void()> shut_down([server = server] { server->shut_down(); });
      const std::future<void> done = shut_down.get_future();
      asio::post(*io, [task = std::move(shut_down)]() mutable { task(); });
      done.wait_until(deadline);
    }
    if (const auto queues = std::exchange(queues_, nullptr)) queues->finish_all();
  }

 private:
  struct ServedLane {
    asio::io_context* io;
    ApiServer* server;
  };

  std::shared_ptr<Front> front_;
  std::shared_ptr<Listener> listener_;
  std::shared_ptr<WorkQueues> queues_ = std::make_shared<WorkQueues>();
  std::vector<ServedLane> lanes_;
  std::jthread keys_watcher_;
};

}  // namespace

Result<std::unique_ptr<ApiService>> ApiService::open(ApiOptions options,
                                                     std::shared_ptr<const Catalogue> models) {
  auto keyring = Keyring::open(options.keys_file);
  if (!keyring) return tl::unexpected(keyring.error());
  auto listener = Listener::open(options.listen);
  if (!listener) return tl::unexpected(listener.error());
  if ((*keyring)->keyless() && !(*listener)->is_loopback()) {
    return fail(
        fmt::format("to listen on {}, which is not loopback, the API needs a keys file: see `moehub key add`",
                    options.listen.host));
  }
  auto front = std::make_shared<Front>(std::move(options), std::move(models), std::move(*keyring));
  return std::make_unique<Service>(std::move(front), std::move(*listener));
}

}  // namespace moehub
