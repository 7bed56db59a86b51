#include "engine/experts/owners.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.h"

namespace moehub {
namespace {

class Shares {
 public:
  Shares(std::span<const ExpertDemand> experts, std::span<const ServerLoad> servers)
      : owners(experts.size()), experts_(experts), servers_(servers), lots_of_(servers.size()) {
    for (const ServerLoad& server : servers) ends_.push_back(server.late_ns);
    make_lots();
    std::ranges::sort(lots_, std::greater(), &Lot::rows);
    for (const Lot& lot : lots_) expect(lot, 1);
    for (Lot& lot : lots_) {
      expect(lot, -1);
      give(lot, earliest_slot(lot));
    }
  }

  // Latest first, until no server can pass work on.
  void even_out() {
    std::vector<uint32_t> open(servers_.size());
    std::iota(open.begin(), open.end(), 0);
    for (size_t turn = 0; turn < kTurnsForAServer * servers_.size() && !open.empty(); ++turn) {
      const auto latest = std::ranges::max_element(open, {}, [&](uint32_t it) { return ends_[it]; });
      if (!relieve(*latest)) open.erase(latest);
    }
  }

  std::vector<OwnerSet> owners;

 private:
  // A plan is made for every layer of every round, so it may take only some tens of microseconds.
  static constexpr size_t kTurnsForAServer = 4;
  static constexpr double kLeastGain = 0.01;
  // Of a server's share. A lot that took all of it would leave nothing to even out with.
  static constexpr double kLargestLot = 0.6;

  // The rows of an expert that go to one owner.
  struct Lot {
    uint32_t expert = 0;
    double rows = 0;
    double reads = 0;
    uint32_t slot = 0;
  };
  struct Handover {
    Lot* lot = nullptr;
    uint32_t slot = 0;
    double end = 0;  // of the receiver, with the lot
  };

  void make_lots() {
    double all_ns = 0;
    const ExpertCosts costs = std::ranges::min(servers_, {}, [](auto& it) { return it.costs.row_ns; }).costs;
    for (const ExpertDemand& expert : experts_) all_ns += costs.ns(std::min(expert.rows, 1.0), expert.rows);
    const double largest_ns = std::max<double>(kLargestLot * all_ns / servers_.size(), costs.read_ns + 1.0);
    for (uint32_t index = 0; index < experts_.size(); ++index) {
      const size_t parts =
          std::min<size_t>({static_cast<size_t>(costs.ns(0, experts_[index].rows) / largest_ns) + 1,
                            slots(index), kMostOwners});
      for (size_t part = 0; part < parts; ++part) {
        const double rows = experts_[index].rows / parts;
        lots_.push_back({index, rows, 1 - std::exp(-rows)});
      }
    }
  }

  uint32_t slots(uint32_t expert) const {
    return std::min<size_t>(experts_[expert].holders.size(), kOwnerSlots);
  }
  bool is_free(const Lot& lot, uint32_t slot) const { return (owners[lot.expert] >> slot & 1) == 0; }
  uint32_t server_of(const Lot& lot, uint32_t slot) const { return experts_[lot.expert].holders[slot]; }
  double cost(const Lot& lot, uint32_t server) const {
    return servers_[server].costs.ns(lot.reads, lot.rows);
  }
  double end_with(const Lot& lot, uint32_t slot) const {
    return ends_[server_of(lot, slot)] + cost(lot, server_of(lot, slot));
  }

  // Until it has an owner, each of its holders counts on a part of it.
  void expect(const Lot& lot, double sign) {
    for (uint32_t slot = 0; slot < slots(lot.expert); ++slot)
      ends_[server_of(lot, slot)] += sign * cost(lot, server_of(lot, slot)) / slots(lot.expert);
  }

  uint32_t earliest_slot(const Lot& lot) const {
    uint32_t best = kOwnerSlots;
    for (uint32_t slot = 0; slot < slots(lot.expert); ++slot) {
      if (is_free(lot, slot) && (best == kOwnerSlots || end_with(lot, slot) < end_with(lot, best)))
        best = slot;
    }
    return best;
  }

  void give(Lot& lot, uint32_t slot) {
    MOEHUB_CHECK(slot < slots(lot.expert) && is_free(lot, slot));
    ends_[server_of(lot, slot)] = end_with(lot, slot);
    lots_of_[server_of(lot, slot)].push_back(&lot);
    owners[lot.expert] |= 1 << slot;
    lot.slot = slot;
  }

  // Returns the server that had it.
  uint32_t take_back(Lot& lot) {
    const uint32_t server = server_of(lot, lot.slot);
    ends_[server] -= cost(lot, server);
    std::erase(lots_of_[server], &lot);
    owners[lot.expert] &= ~(1 << lot.slot);
    return server;
  }

  // Finds a short chain of handovers that relieves `start`, and makes no server as late as that was.
  bool relieve(uint32_t start) {
    const double limit = ends_[start] * (1 - kLeastGain);
    reached_by_.assign(servers_.size(), {});
    reached_by_[start].end = ends_[start];
    reached_.assign(1, start);
    is_settled_.assign(servers_.size(), 0);
    for (size_t next = 0; next < reached_.size(); ++next) {
      uint32_t server = reached_[next];
      if (reached_by_[server].end < limit) {
        while (server != start) {
          const Handover& handover = reached_by_[server];
          server = take_back(*handover.lot);
          give(*handover.lot, handover.slot);
        }
        return true;
      }
      is_settled_[server] = 1;
      const double most = server == start ? limit : std::max(limit, ends_[server] + 1);
      for (Lot* lot : lots_of_[server]) {
        if (reached_by_[server].end - cost(*lot, server) < most) offer(*lot);
      }
    }
    return false;
  }

  void offer(Lot& lot) {
    for (uint32_t slot = 0; slot < slots(lot.expert); ++slot) {
      const uint32_t to = server_of(lot, slot);
      if (is_settled_[to] != 0 || !is_free(lot, slot)) continue;
      Handover& best = reached_by_[to];
      if (!best.lot) reached_.push_back(to);
      if (!best.lot || end_with(lot, slot) < best.end) best = {&lot, slot, end_with(lot, slot)};
    }
  }

  std::span<const ExpertDemand> experts_;
  std::span<const ServerLoad> servers_;
  std::vector<Lot> lots_;
  // By server.
  std::vector<std::vector<Lot*>> lots_of_;
  std::vector<double> ends_;
  std::vector<Handover> reached_by_;
  std::vector<uint8_t> is_settled_;
  std::vector<uint32_t> reached_;  // in order
};

}  // namespace

std::vector<OwnerSet> share_experts(std::span<const ExpertDemand> experts,
                                    std::span<const ServerLoad> servers) {
  if (servers.empty()) return std::vector<OwnerSet>(experts.size());
  Shares shares(experts, servers);
  shares.even_out();
  return std::move(shares.owners);
}

}  // namespace moehub
