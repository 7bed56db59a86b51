// The cost of saving: replicas with real links and stores take tokens at a steady rate and time each one
// until it is on a majority. On stores that it has filled, it also times a start, the reading of finished
// records and a wiped member's catch-up.

#include <malloc.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <future>
#include <random>
#include <thread>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "net/network.h"
#include "streams/replica.h"
#include "streams/store/recovery.h"
#include "streams/store/rocks_store.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr int kWarmUpSeconds = 1;

struct Options {
  fs::path dir;
  size_t members = 3;
  size_t streams = 400;
  size_t tokens_per_s = 100'000;
  uint32_t prompt = 1000;
  uint32_t answer = 2000;
  double seconds = 20;
  double rtt_ms = 0.3;
  int retention_s = 3600;
  uint64_t fill = 0;
  bool wipe = false;
};

Micros cpu_time(clockid_t which) {
  timespec time{};
  clock_gettime(which, &time);
  return time.tv_sec * kSecond + time.tv_nsec / 1000;
}

// One coordinator, which drives its share of the streams in turn.
class Driver final : public Actor, private RecordListener {
 public:
  Driver(const Options& options, size_t index) : options_(options), name_(fmt::format("c{}", index)) {
    network_ =
        Network::listen(
            {.identity = {.name = name_}, .secret = "bench", .delay = std::llround(options.rtt_ms * 500)})
            .value();
    LaneHost& lane = network_->lane(kControlLane);
    store_ = open_rocks_store(options.dir / name_, [&lane] { lane.wake(); }).value();
    ReplicaOptions group{.retention = options.retention_s * kSecond};
    for (size_t i = 0; i < options.members; ++i) group.members.push_back(node_id_of(fmt::format("c{}", i)));
    RecordListener& listener = *this;
    replica_ = std::make_unique<Replica>(group, clock_, lane, *store_, listener, random_());
    lane.add(*this);
  }
  ~Driver() override { network_->stop(); }

  Network& network() { return *network_; }
  const std::string& name() const { return name_; }

  template <typename Task>
  auto on_lane(Task task) {
    std::packaged_task packaged(task);
    network_->lane(kControlLane).post([&packaged] { packaged(); });
    return packaged.get_future().get();
  }
  ReplicaHealth health() {
    return on_lane([this] { return replica_->health(); });
  }

  void start_load() {
    // Out of step: the first answers are of every length.
    for (size_t i = 0; i < options_.streams / options_.members; ++i)
      begin_stream(1 + random_() % options_.answer);
    next_token_at_ = clock_.now();
  }
  // From the call until the record can be delivered.
  Micros time_opening(const StreamId& id) {
    std::future<Micros> opened = on_lane([&] {
      opening_since_ = clock_.now();
      replica_->open(id);
      return opened_.emplace().get_future();
    });
    return opened.get();
  }
  // Drawn evenly from the finished records on its disk.
  std::vector<StreamId> sample_of_finished(size_t count) {
    std::promise<std::vector<StreamId>> sample;
    on_lane([&] {
      recover(*store_, {ReplicaOptions{}.retention}, [&](const Result<Recovered>& found) {
        std::vector<StreamId> ended;
        found.value().ended.for_each([&](const StreamId& id, const EndedEntry&) { ended.push_back(id); });
        std::vector<StreamId> ids;
        while (ids.size() < count && !ended.empty()) ids.push_back(ended[random_() % ended.size()]);
        sample.set_value(std::move(ids));
      });
    });
    return sample.get_future().get();
  }
  void forget_waits() { waits_.clear(); }
  std::vector<Micros> stop_load() {
    next_token_at_ = kNever;
    return std::move(waits_);
  }

  void on_message(const Envelope& envelope) override { replica_->on_message(envelope); }
  void on_link_down(Address peer) override { replica_->on_link_down(peer); }
  Micros poll() override {
    // Hubs hand tokens over in small batches.
    const size_t batch = 4;
    for (const Micros now = clock_.now(); next_token_at_ <= now;) {
      for (size_t i = 0; i < batch && !turns_.empty(); ++i) append_next(now);
      next_token_at_ += batch * kSecond * options_.members / options_.tokens_per_s;
    }
    return std::min(replica_->poll(), next_token_at_);
  }

 private:
  struct Stream {
    uint32_t length = 0;
    uint32_t saved = 0;
    std::vector<Micros> appended_at;
  };

  void begin_stream(uint32_t length) {
    const StreamId id{random_(), random_()};
    Request request{.created_wall = clock_.wall(), .deadline_wall = clock_.wall() + 3600 * kSecond};
    for (uint32_t i = 0; i < options_.prompt; ++i) request.generation.prompt.push_back(random_() % 4096);
    streams_[id].length = length;
    replica_->create(id, std::move(request), false);
  }

  void append_next(Micros now) {
    const StreamId id = turns_.front();
    turns_.pop_front();
    Stream& stream = streams_.at(id);
    const uint32_t index = stream.appended_at.size();
    stream.appended_at.push_back(now);
    const bool last = index + 1 == stream.length;
    replica_->append(id, index, random_() % 4096, last ? Finish::kLength : Finish::kNone);
    if (!last) turns_.push_back(id);
  }

  void on_opened(const StreamId& id) override {
    if (!opened_) return turns_.push_back(id);
    replica_->close(id);
    std::exchange(opened_, std::nullopt)->set_value(clock_.now() - opening_since_);
  }
  void on_open_failed(const StreamId&, OpenFailure) override {
    fmt::print("a request was not saved in time\n");
  }
  void on_restarted() override { fmt::print("the store was damaged\n"); }
  void on_changed(const StreamId& id) override {
    const RecordView view = *replica_->view(id);
    Stream& stream = streams_.at(id);
    for (const Micros now = clock_.now(); stream.saved < view.saved.size(); ++stream.saved) {
      waits_.push_back(now - stream.appended_at[stream.saved]);
    }
    if (view.ending == Finish::kNone) return;
    replica_->close(id);
    streams_.erase(id);
    if (next_token_at_ != kNever) begin_stream(options_.answer);
  }

  const Options& options_;
  const std::string name_;
  SystemClock clock_;
  std::mt19937_64 random_{std::random_device()()};
  std::unique_ptr<Network> network_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<Replica> replica_;
  std::unordered_map<StreamId, Stream> streams_;
  std::deque<StreamId> turns_;
  Micros next_token_at_ = kNever;
  std::vector<Micros> waits_;
  std::optional<std::promise<Micros>> opened_;
  Micros opening_since_ = 0;
};

using Drivers = std::vector<std::unique_ptr<Driver>>;

void introduce(const Drivers& drivers) {
  Directory directory;
  for (const auto& driver : drivers) {
    directory[node_id_of(driver->name())] = {driver->name(), "127.0.0.1", driver->network().port()};
  }
  for (const auto& driver : drivers) driver->network().set_directory(directory);
}

void wait_until_current(Driver& driver) {
  while (!driver.health().current) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void time_saving(const Options& options, const Drivers& drivers) {
  Driver& first = *drivers[0];
  const auto lane_cpu = [&] { return first.on_lane([] { return cpu_time(CLOCK_THREAD_CPUTIME_ID); }); };
  for (const auto& driver : drivers) driver->on_lane([&] { driver->start_load(); });
  // Saving every stream's request at once is not the steady load.
  std::this_thread::sleep_for(std::chrono::seconds(kWarmUpSeconds));
  for (const auto& driver : drivers) driver->on_lane([&] { driver->forget_waits(); });
  std::this_thread::sleep_for(std::chrono::duration<double>(options.seconds));
  std::vector<std::vector<Micros>> each;
  for (const auto& driver : drivers) each.push_back(driver->on_lane([&] { return driver->stop_load(); }));
  const double run_s = options.seconds + kWarmUpSeconds;
  const double run_us = run_s * kSecond;
  const double lane_share = lane_cpu() / run_us;
  const double all_share = cpu_time(CLOCK_PROCESS_CPUTIME_ID) / run_us / options.members;
  std::vector<Micros> waits;
  for (const auto& some : each) waits.insert(waits.end(), some.begin(), some.end());
  if (waits.empty()) throw std::runtime_error("no token was saved");
  std::ranges::sort(waits);
  const ReplicaHealth health = first.health();
  const auto percentile = [&](double part) {
    return waits[static_cast<size_t>(part * (waits.size() - 1))] / 1000.0;
  };
  fmt::print("{:.0f} tokens/s saved; wait p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, longest {:.1f} ms\n",
             waits.size() / options.seconds, percentile(0.5), percentile(0.99), percentile(0.999),
             percentile(1));
  fmt::print(
      "a member: {:.0f} commits/s of {} us, lane {:.2f} cores, in all {:.2f} cores, {:.0f} bytes sent a "
      "token\n",
      health.commits / run_s, health.commit_us / health.commits, lane_share, all_share,
      static_cast<double>(first.network().traffic().bytes_sent) / waits.size() * options.seconds / run_s);

  std::this_thread::sleep_for(std::chrono::seconds(1));
  const Micros idle_from = lane_cpu();
  std::this_thread::sleep_for(std::chrono::seconds(1));
  fmt::print("idle lane: {} us a second\n", lane_cpu() - idle_from);
}

void fill(const Options& options, const Drivers& drivers) {
  for (const auto& driver : drivers) driver->on_lane([&] { driver->start_load(); });
  while (drivers[0]->health().finished_records < options.fill)
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  for (const auto& driver : drivers) driver->on_lane([&] { driver->stop_load(); });
  std::this_thread::sleep_for(std::chrono::seconds(1));
}

void time_reading(Driver& driver, const std::vector<StreamId>& ids) {
  std::vector<Micros> times;
  times.reserve(ids.size());
  for (const StreamId& id : ids) times.push_back(driver.time_opening(id));
  std::ranges::sort(times);
  fmt::print("reading a finished record: p50 {} us, p99 {} us\n", times.at(times.size() / 2),
             times[times.size() * 99 / 100]);
}

void time_start(const Options& options, Drivers& drivers, bool wiped) {
  const fs::path folder = options.dir / drivers[0]->name();
  drivers[0].reset();
  if (wiped) fs::remove_all(folder);
  const SystemClock clock;
  const Micros began = clock.now();
  drivers[0] = std::make_unique<Driver>(options, 0);
  introduce(drivers);
  drivers[0]->network().start();
  wait_until_current(*drivers[0]);
  fmt::print("{}: current after {:.2f} s, with {} finished records\n", wiped ? "wiped" : "restarted",
             (clock.now() - began) / 1e6, drivers[0]->health().finished_records);
}

void measure(const Options& options) {
  Drivers drivers;
  for (size_t i = 0; i < options.members; ++i) drivers.push_back(std::make_unique<Driver>(options, i));
  introduce(drivers);
  for (const auto& driver : drivers) driver->network().start();
  for (const auto& driver : drivers) wait_until_current(*driver);
  if (options.fill > 0) return fill(options, drivers);
  if (options.seconds > 0) time_saving(options, drivers);
  if (!options.wipe) return;
  fmt::print("a member's heap: {} MB\n",
             (mallinfo2().uordblks + mallinfo2().hblkhd) / options.members / 1'000'000);
  time_start(options, drivers, false);
  time_reading(*drivers[0], drivers[0]->sample_of_finished(1000));
  time_start(options, drivers, true);
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) try {
  moehub::run_store_job_if_asked(argc, argv);
  moehub::Options options;
  CLI::App app("Times saving tokens on a majority, with all members on this machine.");
  app.add_option("--dir", options.dir, "A folder for the stores, new or from an earlier run")->required();
  app.add_option("--members", options.members)->check(CLI::IsMember({1, 3, 5}));
  app.add_option("--streams", options.streams)->check(CLI::PositiveNumber);
  app.add_option("--tokens-per-s", options.tokens_per_s)->check(CLI::Range(1, 4'000'000));
  app.add_option("--prompt", options.prompt);
  app.add_option("--answer", options.answer)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Of timed saving; 0 for none")->check(CLI::NonNegativeNumber);
  app.add_option("--fill", options.fill, "Only save, until the stores hold this many finished records");
  app.add_option("--rtt-ms", options.rtt_ms);
  app.add_option("--retention-s", options.retention_s)->check(CLI::PositiveNumber);
  app.add_flag("--wipe", options.wipe,
               "Then time one member's restart, its reading and its catch-up from nothing");
  CLI11_PARSE(app, argc, argv);
  moehub::measure(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
