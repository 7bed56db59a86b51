#pragma once

#include <deque>
#include <future>
#include <memory>
#include <mutex>

#include "net/network.h"
#include "supply/fetcher.h"
#include "supply/supplier.h"

namespace boost::asio {
class thread_pool;
}

namespace moehub {

// A node's supply lane, which gives models' files to the others and fetches its own. Its threads give way to
// all others. Make it before the network starts, and destroy it after that has stopped. Thread-safe.
class ModelSupply final : private Errands, private Actor {
 public:
  ModelSupply(Network& network, const ClusterConfig& config, const RunningModel& running);
  ~ModelSupply() override;

  // Ignores a file that does not list this node.
  void configure(const ClusterConfig& config);
  // Orders are carried out in turn.
  std::future<Supplied<>> order(FetchOrder order);
  // Once the network has stopped. Every order then fails.
  void stop();
  void set_busy(bool is_busy) { is_busy_ = is_busy; }
  FetchProgress progress() const;

 private:
  struct Order {
    FetchOrder order;
    std::promise<Supplied<>> outcome;
  };

  void start(std::function<void()> work, std::function<void()> then) override;
  void on_message(const Envelope& /*envelope*/) override {}
  Micros poll() override;

  LaneHost& lane_;
  const RunningModel running_;
  SystemClock clock_;
  std::atomic<bool> is_busy_ = false;
  Stock stock_;
  Supplier supplier_;
  Fetcher fetcher_;
  bool is_fetching_ = false;                                // the first of `orders_`
  std::unique_ptr<boost::asio::thread_pool> disk_threads_;  // from the first errand on

  mutable std::mutex mutex_;
  std::deque<Order> orders_;
  FetchProgress progress_;
  bool has_stopped_ = false;
};

}  // namespace moehub
