#pragma once

// Sends each message both straight and through up to two coordinators, and keeps the first copy that arrives.
// So two cut links part nobody, and nobody has to notice a cut. The reasons are in
// journal/limits-of-a-key.md.

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

constexpr size_t kMostRelays = 2;

// The `itinerary` field of a message that takes detours.
struct Itinerary {
  Address to;  // none in a message that is sent only straight
  std::vector<NodeId> relays;
  Micros sender_began = 0;
  uint64_t serial = 0;
};

// A detour's second leg. A gateway may not send it, so `from` is true.
struct Relayed {
  static constexpr MessageKind kKind = 0x0553;
  Address from;
  MessageKind kind = 0;
  ByteView body;
};

// From a relay whose link to `peer` has broken.
struct RelayLost {
  static constexpr MessageKind kKind = 0x0554;
  Address peer;
};

// Serves both ends, and the relays.
class Multipath {
 public:
  Multipath(const Clock& clock, Transport& transport) : clock_(clock), transport_(transport) {}

  // Fills in the message's itinerary, and calls `send(first_hop)` for each copy.
  template <typename Send>
  void fan_out(Itinerary& itinerary, Address to, const std::vector<NodeId>& relays, Send send) {
    itinerary = {to, relays, began_, ++last_serial_};
    peers_[to].relays = relays;
    send(to);
    for (const NodeId relay : relays) send(Address::of(relay));
  }

  // By the ways that the peer's last message took.
  template <typename Message>
  void answer(Address to, Message message) {
    fan_out(message.itinerary, to, peers_[to].relays, [&](Address hop) { transport_.send(hop, message); });
  }

  // Calls `handler(sender, message)` for the first copy of a Message.
  template <typename Message, typename Handler>
  void receive(const Envelope& envelope, Handler handler) {
    const auto receive_copy = [&](const Envelope& copy) {
      copy.handle<Message>([&](Message& message) {
        if (is_news(copy.from, envelope.from, message.itinerary)) handler(copy.from, message);
      });
    };
    receive_copy(envelope);
    envelope.handle<Relayed>(
        [&](const Relayed& relayed) { receive_copy({relayed.from, relayed.kind, relayed.body}); });
  }

  // Passes on a Message that is for another.
  template <typename Message>
  void relay(const Envelope& envelope) {
    envelope.handle<Message>([&](const Message& message) {
      if (!is_for_another(message.itinerary)) return;
      relayed_between_[envelope.from].insert(message.itinerary.to);
      relayed_between_[message.itinerary.to].insert(envelope.from);
      transport_.send(message.itinerary.to, Relayed{envelope.from, envelope.kind, envelope.body});
    });
  }

  // These two return the peers to which the last way has just been lost.
  std::vector<Address> on_link_down(Address hop) {
    for (const Address other : std::exchange(relayed_between_[hop], {})) {
      transport_.send(other, RelayLost{hop});
      relayed_between_[other].erase(hop);
    }
    relayed_between_.erase(hop);
    std::vector<Address> lost;
    for (auto& [address, peer] : peers_) {
      const bool is_a_way = address == hop || std::ranges::count(peer.relays, hop, relay_address) > 0;
      if (is_a_way && loses_last_way(address, peer, hop)) lost.push_back(address);
    }
    return lost;
  }
  std::vector<Address> on_message(const Envelope& envelope) {
    RelayLost lost;
    if (!envelope.read(lost)) return {};
    const auto peer = peers_.find(lost.peer);
    if (peer == peers_.end() || !loses_last_way(lost.peer, peer->second, envelope.from)) return {};
    return {lost.peer};
  }

 private:
  // A way that is still broken is reported again by then, and one that is not may carry nothing back.
  static constexpr Micros kLossMemory = 1200 * kMillisecond;

  struct Peer {
    std::vector<NodeId> relays;
    Micros began = 0;
    uint64_t serial = 0;
    std::map<Address, Micros> lost_until;  // by first hop
  };

  static Address relay_address(NodeId relay) { return Address::of(relay); }
  bool is_for_another(const Itinerary& itinerary) const {
    return itinerary.to && itinerary.to != transport_.self();
  }

  bool is_news(Address sender, Address hop, const Itinerary& itinerary) {
    if (!itinerary.to) return true;
    if (is_for_another(itinerary) || itinerary.relays.size() > kMostRelays ||
        !std::ranges::all_of(itinerary.relays, [](NodeId relay) { return bool{relay_address(relay)}; })) {
      return false;
    }
    Peer& peer = peers_[sender];
    peer.lost_until.erase(hop);
    if (itinerary.sender_began == peer.began && itinerary.serial <= peer.serial) return false;
    peer.relays = itinerary.relays;
    peer.began = itinerary.sender_began;
    peer.serial = itinerary.serial;
    return true;
  }

  bool loses_last_way(Address address, Peer& peer, Address hop) {
    const Micros now = clock_.now();
    peer.lost_until[hop] = now + kLossMemory;
    const auto is_lost = [&](Address way) { return now < peer.lost_until[way]; };
    return is_lost(address) && std::ranges::all_of(peer.relays, is_lost, relay_address);
  }

  const Clock& clock_;
  Transport& transport_;
  const Micros began_ = clock_.wall();
  uint64_t last_serial_ = 0;
  std::map<Address, Peer> peers_;
  std::map<Address, std::set<Address>> relayed_between_;
};

}  // namespace moehub
