#include "base/zones.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>

#include <boost/circular_buffer.hpp>

namespace moehub {
namespace {

constexpr int64_t kNanosInMicro = 1000;
// Most reads and writes are shorter, and would crowd out the layers' zones.
constexpr int64_t kShortestKeptNs = 20'000;

std::atomic<bool> is_keeping = false;

struct Book {
  // Gives the time since the last change to the first zone that was open, and returns the present.
  int64_t settle() {
    const int64_t now = std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
    const auto first = std::find_if(open.begin(), open.end() - 1, [](uint32_t count) { return count > 0; });
    if (settled_ns != 0) total_ns[first - open.begin()] += now - settled_ns;
    return settled_ns = now;
  }

  std::mutex mutex;
  int64_t settled_ns = 0;
  std::array<uint32_t, kZoneCount> open{};
  std::array<int64_t, kZoneCount> total_ns{};
  boost::circular_buffer<ZoneEvent> events{kKeptZoneEvents};
};

// Never destroyed, since threads may outlive main().
Book& book() {
  static Book& instance = *new Book;
  return instance;
}

}  // namespace

std::string_view zone_name(Zone zone) {
  constexpr std::array<std::string_view, kZoneCount> kNames{
      "experts",          "attention",    "shared_expert", "whole_layers", "head",
      "combining",        "packing",      "sending",       "receiving",    "awaiting_calls",
      "awaiting_replies", "handing_over", "between_rounds"};
  return kNames.at(static_cast<size_t>(zone));
}

TimedZone::TimedZone(Zone zone, ZoneWork work) : work(work), zone_(zone) {
  if (!is_keeping.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock(book().mutex);
  began_ns_ = book().settle();
  ++book().open[static_cast<size_t>(zone)];
}

TimedZone::~TimedZone() {  // NOLINT(bugprone-exception-escape): the constructor has made the book
  if (began_ns_ == 0) return;
  const std::lock_guard lock(book().mutex);
  const int64_t length_ns = book().settle() - began_ns_;
  --book().open[static_cast<size_t>(zone_)];
  if (length_ns < kShortestKeptNs) return;
  book().events.push_back({.began = began_ns_ / kNanosInMicro,
                           .length_us = static_cast<uint32_t>(length_ns / kNanosInMicro),
                           .rows = static_cast<uint16_t>(std::min<uint32_t>(work.rows, UINT16_MAX)),
                           .layer = static_cast<uint8_t>(work.layer),
                           .micro_batch = static_cast<uint8_t>(work.micro_batch),
                           .zone = zone_});
}

void start_keeping_zones() {
  const std::lock_guard lock(book().mutex);
  book().settle();
  is_keeping = true;
}

std::array<Micros, kZoneCount> zone_totals() {
  const std::lock_guard lock(book().mutex);
  book().settle();
  std::array<Micros, kZoneCount> totals{};
  std::ranges::transform(book().total_ns, totals.begin(), [](int64_t ns) { return ns / kNanosInMicro; });
  return totals;
}

std::vector<ZoneEvent> zones_ended_since(Micros time) {
  const std::lock_guard lock(book().mutex);
  const auto& events = book().events;
  const auto is_earlier = [&](const ZoneEvent& event) { return event.began + event.length_us < time; };
  return {std::partition_point(events.begin(), events.end(), is_earlier), events.end()};
}

}  // namespace moehub
