#include "node/model_supply.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/parallel.h"
#include "node/exit_deadline.h"

namespace moehub {
namespace {

constexpr int kNiceness = 10;
constexpr size_t kDiskThreads = 24;

}  // namespace

ModelSupply::ModelSupply(Network& network, const ClusterConfig& config, const RunningModel& running)
    : lane_(network.lane(kSupplyLane)),
      running_(running),
      supplier_(stock_, *this, lane_, is_busy_),
      fetcher_({clock_, lane_, *this, is_busy_, std::mt19937_64(std::random_device()())}) {
  configure(config);
  // The last process may have been killed while it made room.
  if (const NodeConfig* self = config.find(lane_.self().node()); self && !running.folder.empty())
    Depot(running.folder, self->name, 0).put_back_all_but({});
  lane_.add(supplier_);
  lane_.add(fetcher_);
  lane_.add(*this);
  lane_.post([] { become_background_thread(kNiceness); });
}

ModelSupply::~ModelSupply() {
  stop();
  if (!disk_threads_) return;
  ExitDeadline deadline;
  deadline.start();
  disk_threads_.reset();
}

void ModelSupply::configure(const ClusterConfig& config) {
  if (config.find(lane_.self().node()) != nullptr) stock_.configure(config, running_);
}

std::future<Supplied<>> ModelSupply::order(FetchOrder order) {
  std::unique_lock lock(mutex_);
  std::future<Supplied<>> outcome = orders_.emplace_back(Order{std::move(order)}).outcome.get_future();
  const bool has_stopped = has_stopped_;
  lock.unlock();
  has_stopped ? stop() : lane_.wake();
  return outcome;
}

void ModelSupply::stop() {
  const std::lock_guard lock(mutex_);
  has_stopped_ = true;
  for (Order& order : orders_) order.outcome.set_value(tl::unexpected(local_fault({"the node is stopping"})));
  orders_.clear();
}

FetchProgress ModelSupply::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

// The pool's threads take the lane's niceness.
void ModelSupply::start(std::function<void()> work, std::function<void()> then) {
  if (!disk_threads_) disk_threads_ = std::make_unique<boost::asio::thread_pool>(kDiskThreads);
  boost::asio::post(*disk_threads_, [this, work = std::move(work), then = std::move(then)] {
    work();
    lane_.post(then);
  });
}

Micros ModelSupply::poll() {
  const std::lock_guard lock(mutex_);
  progress_ = fetcher_.progress();
  if (orders_.empty() || std::exchange(is_fetching_, true)) return kNever;
  fetcher_.begin(*stock_.config(), orders_.front().order, [this](const Supplied<>& outcome) {
    const std::lock_guard finishing(mutex_);
    orders_.front().outcome.set_value(outcome);
    orders_.pop_front();
    is_fetching_ = false;
  });
  return kNever;
}

}  // namespace moehub
