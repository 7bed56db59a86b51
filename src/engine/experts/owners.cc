#include "engine/experts/owners.h"

#include <algorithm>
#include <numeric>
#include <optional>

namespace moehub {
namespace {

class Shares {
 public:
  Shares(std::span<const HeldShard> shards, std::span<const uint32_t> paces)
      : shards_(shards), paces_(paces), reads_(paces.size()), holdings_(paces.size()) {
    for (uint32_t shard = 0; shard < shards.size(); ++shard) {
      const auto& [experts, holders] = shards[shard];
      counts.emplace_back(holders.size());
      for (uint32_t slot = 0; slot < holders.size(); ++slot)
        holdings_[holders[slot]].push_back({shard, slot});
      const auto first = std::ranges::min_element(
          holders, {}, [&](uint32_t it) { return end_of(it, shards[shard].experts); });
      if (first != holders.end()) change({shard, static_cast<uint32_t>(first - holders.begin())}, experts);
    }
  }

  // Latest first, until no server can pass an expert on.
  void even_out() {
    std::vector<uint32_t> servers(paces_.size());
    std::iota(servers.begin(), servers.end(), 0);
    do {
      std::ranges::stable_sort(servers, std::greater(), [&](uint32_t it) { return end_of(it, 0); });
    } while (std::ranges::any_of(servers, [&](uint32_t it) { return relieve(it); }));
  }

  std::vector<std::vector<uint32_t>> counts;

 private:
  struct Copy {
    uint32_t shard = 0;
    uint32_t slot = 0;
  };
  struct Handover {
    Copy from;
    Copy to;
  };

  uint64_t end_of(uint32_t server, uint32_t more) const {
    return uint64_t{reads_[server] + more} * paces_[server];
  }
  uint32_t server_of(Copy copy) const { return shards_[copy.shard].holders[copy.slot]; }
  void change(Copy copy, uint32_t by) {
    counts[copy.shard][copy.slot] += by;
    reads_[server_of(copy)] += by;
  }

  // Finds the shortest chain of handovers that ends at a server which would still finish earlier.
  bool relieve(uint32_t start) {
    std::vector<std::optional<Handover>> reached_by(paces_.size());
    std::vector<uint32_t> reached{start};
    for (size_t next = 0; next < reached.size(); ++next) {
      uint32_t server = reached[next];
      if (end_of(server, 1) < end_of(start, 0)) {
        for (; server != start; server = server_of(reached_by[server]->from)) {
          change(reached_by[server]->from, -1);
          change(reached_by[server]->to, 1);
        }
        return true;
      }
      for (const Copy from : holdings_[server]) {
        if (counts[from.shard][from.slot] == 0) continue;
        for (Copy to{from.shard}; to.slot < counts[from.shard].size(); ++to.slot) {
          if (server_of(to) == start || reached_by[server_of(to)]) continue;
          reached_by[server_of(to)] = {from, to};
          reached.push_back(server_of(to));
        }
      }
    }
    return false;
  }

  std::span<const HeldShard> shards_;
  std::span<const uint32_t> paces_;
  std::vector<uint32_t> reads_;
  std::vector<std::vector<Copy>> holdings_;
};

}  // namespace

std::vector<std::vector<uint32_t>> share_experts(std::span<const HeldShard> shards,
                                                 std::span<const uint32_t> paces) {
  Shares shares(shards, paces);
  shares.even_out();
  return std::move(shares.counts);
}

std::vector<uint32_t> paces_of(std::span<const uint32_t> times) {
  std::vector<uint32_t> known(times.begin(), times.end());
  std::erase(known, 0);
  std::ranges::sort(known);
  std::vector<uint32_t> paces;
  for (const uint32_t time : times) {
    const uint64_t pace =
        time == 0 ? kUsualPace : uint64_t{time} * kUsualPace / known[(known.size() - 1) / 2];
    const bool usual = pace > kUsualPace * 4 / 5 && pace < kUsualPace * 5 / 4;
    // Even the slowest keeps an expert, or nobody would see it recover.
    paces.push_back(usual ? kUsualPace : std::clamp<uint64_t>(pace, kUsualPace / 4, kUsualPace * 6));
  }
  return paces;
}

}  // namespace moehub
