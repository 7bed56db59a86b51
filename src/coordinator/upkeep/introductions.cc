#include "coordinator/upkeep/introductions.h"

#include <fmt/format.h>

#include "base/probe.h"
#include "protocol/introductions.h"
#include "streams/ledger/census_rows.h"
#include "streams/ledger/ledger_exchange.h"

namespace moehub {
namespace {

// Each change of the coordinator that is asked costs a handshake.
constexpr size_t kRoundsPerCoordinator = 4;

}  // namespace

void Introductions::on_message(const Envelope& envelope) {
  envelope.handle<Introduce>([&](const Introduce& told) { on_introduced(envelope.from, told.fact); });
  envelope.handle<Welcome>([&](const Welcome& welcome) {
    gossiper_.census().merge(welcome.census);
    if (welcome.generation <= welcomed_by_[welcome.from]) return;
    welcomed_by_[welcome.from] = welcome.generation;
    last_welcome_at_ = clock_.now();
  });
}

void Introductions::on_introduced(Address from, const GroupFact& fact) {
  if (!replica_.health().has_majority || !newcomers_.emplace(from, Newcomer{fact.generation}).second) return;
  gossiper_.census().merge(fact);
  replica_.ledger().save({row_of(fact)}, [this, from](bool saved) {
    if (!saved) return void(newcomers_.erase(from));
    newcomers_.at(from).saved_at = clock_.now();
  });
}

// The census then tells of an earlier group with that number, and of any other that is being added.
void Introductions::send_welcomes(GroupId home) {
  std::erase_if(newcomers_, [&](const auto& entry) {
    const auto& [address, newcomer] = entry;
    if (replica_.ledger().heard_as_of() < newcomer.saved_at) return false;
    transport_.send(address, Welcome{home, newcomer.generation, gossiper_.census().facts()});
    return true;
  });
}

// Its peers may not know how to welcome it, and it has been serving anyway.
bool Introductions::is_from_an_earlier_release() const {
  const ReplicaHealth health = replica_.health();
  return was_born_unintroduced(replica_.ledger().rows()) ||
         health.finished_records + health.records_in_memory > 0;
}

std::string Introductions::update(const GroupTable& table) {
  send_welcomes(table.home);
  const GroupFact own = gossiper_.census().of(table.home);
  const uint64_t generation = own.exists() ? own.generation : own.generation - 1;
  const uint64_t welcomed = welcome_in(replica_.ledger().rows());
  if (welcomed >= generation) {
    for (const NodeId node : std::exchange(asked_, {})) gossiper_.let_go(node);
    return {};
  }
  if (welcomed == 0 && is_from_an_earlier_release()) {
    note_welcomed(generation);
    return {};
  }
  const bool has_read = replica_.ledger().heard_as_of() != 0 && !replica_.health().catching_up;
  // The removal was that of an earlier group with its number. With a member away, it has no birth to show
  // that.
  if (has_read && welcomed == 0 && birth_in(replica_.ledger().rows()) == 0)
    gossiper_.census().bring_back(table.home);
  const bool asks = has_read && own.exists() && clock_.now() >= ask_at_;
  std::vector<GroupId> awaited;
  for (const GroupFact& other : gossiper_.census().facts()) {
    if (other.group == table.home || !other.exists()) continue;
    if (own.exists() && welcomed_by_[other.group] == generation) continue;
    awaited.push_back(other.group);
    if (const GroupNews* row = table.find(other.group); row != nullptr && asks) introduce_to(*row, own);
  }
  if (asks) {
    ask_at_ = clock_.now() + kGossipInterval;
    ++rounds_;
  }
  if (!awaited.empty()) {
    return fmt::format(
        "this group is new, and waits for a majority of group {} to save that it exists; run `moehub group "
        "forget` for any that is lost for good",
        fmt::join(awaited, ", "));
  }
  if (last_welcome_at_ != 0 && clock_.now() < last_welcome_at_ + kCensusLease)
    return "this group is new, and waits until every node can have heard of it";
  note_welcomed(generation);
  return {};
}

void Introductions::introduce_to(const GroupNews& other, const GroupFact& own) {
  if (other.coordinators.empty()) return;
  MOEHUB_PROBE("groups.introduced");
  const size_t turn = transport_.self().node() + rounds_ / kRoundsPerCoordinator;
  const NodeId node = other.coordinators[turn % other.coordinators.size()].node;
  asked_.insert(node);
  transport_.send(Address::of(node), Introduce{own});
}

void Introductions::note_welcomed(uint64_t generation) {
  if (replica_.ledger().heard_as_of() != 0) replica_.ledger().save({row_of_welcome(generation)}, [](bool) {});
}

}  // namespace moehub
