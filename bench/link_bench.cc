// The cost of links: a hub sends each of its peers one message and waits for every echo, again and again.

#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <future>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "kernels/thread_pool.h"
#include "net/network.h"

namespace moehub {
namespace {

constexpr MessageKind kPing = 0x0f01;

struct Options {
  size_t peers = 1;
  size_t bytes = 300;
  size_t rounds = 20'000;
  size_t at_once = 1;
  size_t threads = 1;
  double rtt_ms = 0;
  bool asio = false;
};

struct Echo : Actor {
  explicit Echo(Transport& transport) : transport(transport) {}
  void on_message(const Envelope& envelope) override {
    transport.send_bytes(envelope.from, kPing, envelope.body);
  }
  Micros poll() override { return kNever; }
  Transport& transport;
};

struct Pinger : Actor {
  Pinger(Transport& transport, const Options& options)
      : transport(transport), options(options), body(options.bytes) {}
  void on_message(const Envelope&) override {
    if (++echoes % peers.size() > 0) return;
    times.push_back(clock.now() - sent_at[times.size()]);
    if (times.size() == options.rounds) done.set_value(clock.now() - sent_at.front());
  }
  Micros poll() override {
    while (sent_at.size() < std::min(options.rounds, times.size() + options.at_once)) {
      sent_at.push_back(clock.now());
      for (const Address peer : peers) transport.send_bytes(peer, kPing, body);
    }
    return kNever;
  }

  Transport& transport;
  const Options options;
  const Bytes body;
  SystemClock clock;
  std::vector<Address> peers;
  size_t echoes = 0;
  std::vector<Micros> sent_at;
  std::vector<Micros> times;
  std::promise<Micros> done;
};

void measure(const Options& options) {
  const auto listen = [&](const std::string& name) {
    return Network::listen(
               {.identity = {.name = name}, .secret = "bench", .delay = std::llround(options.rtt_ms * 500)})
        .value();
  };
  ThreadPool pool(options.threads);
  std::vector<std::unique_ptr<Network>> nodes;
  Network& hub = *nodes.emplace_back(listen("hub"));
  Pinger pinger(hub.lane(0), options);
  hub.lane(0).add(pinger);
  hub.lane(0).share_links_with(pool);
  std::deque<Echo> echoes;
  Directory directory;
  for (size_t i = 0; i < options.peers; ++i) {
    const std::string name = fmt::format("w{}", i);
    Network& peer = *nodes.emplace_back(listen(name));
    peer.lane(0).add(echoes.emplace_back(peer.lane(0)));
    pinger.peers.push_back(peer.lane(0).self());
    directory[node_id_of(name)] = {name, "127.0.0.1", peer.port()};
  }
  hub.set_directory(directory);
  for (const auto& node : nodes) {
    if (options.asio) node->lane(0).io();
    node->start();
  }
  const Micros took = pinger.done.get_future().get();

  const double messages = 2.0 * options.rounds * options.peers;
  double reads = 0;
  double sleeps = 0;
  for (const auto& node : nodes) {
    node->stop();
    reads += node->traffic().reads;
    sleeps += node->traffic().sleeps;
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto each = [&](timeval time) { return (time.tv_sec * kSecond + time.tv_usec) / messages; };
  std::ranges::sort(pinger.times);
  fmt::print(
      "round trip p50 {} us, p99 {} us; a message: {:.1f} us user, {:.1f} us system, {:.2f} reads, {:.2f} "
      "sleeps\n",
      pinger.times[options.rounds / 2], pinger.times[options.rounds * 99 / 100], each(usage.ru_utime),
      each(usage.ru_stime), reads / messages, sleeps / messages);
  fmt::print("the hub moved {:.2f} GB/s each way\n", messages / 2 * options.bytes / took / 1000);
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) try {
  moehub::Options options;
  CLI::App app("Times round trips over links on this machine.");
  app.add_option("--peers", options.peers)->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.bytes);
  app.add_option("--rounds", options.rounds)->check(CLI::PositiveNumber);
  app.add_option("--at-once", options.at_once, "Rounds that are under way together")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads, "That share the hub's links")->check(CLI::PositiveNumber);
  app.add_option("--rtt-ms", options.rtt_ms);
  app.add_flag("--asio", options.asio, "Sleep in an io_context, as API lanes do");
  CLI11_PARSE(app, argc, argv);
  moehub::measure(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
