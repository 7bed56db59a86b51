#include "coordinator/upkeep/census_keeper.h"

#include <charconv>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "streams/erasure/erasure_log.h"
#include "streams/ledger/census_rows.h"
#include "streams/ledger/ledger_exchange.h"
#include "streams/replication/key_targets.h"

namespace moehub {
namespace {

// Times in rows are rounded up to this, so that they are not written at every update.
constexpr Micros kCensusTimeStep = 15 * kSecond;

std::vector<GroupFact> facts_in(const LedgerCopy& ledger) {
  std::vector<GroupFact> facts;
  for (LedgerRow row : ledger.rows_of(RowKind::kGroupFact)) {
    CensusRowName name;
    if (!wire::decode(Bytes(row.key.name.begin(), row.key.name.end()), name) ||
        name.topic != CensusRowName::kFact)
      continue;
    row.counts.resize(5);
    facts.push_back({name.group, row.version, row.counts[0], static_cast<Micros>(row.counts[1]),
                     row.counts[2] != 0, static_cast<uint32_t>(row.counts[3]),
                     static_cast<Micros>(row.counts[4])});
  }
  return facts;
}

bool holds_a_stream_from_before(Micros wall, const Replica& replica) {
  return wall != 0 && std::ranges::any_of(replica.some_streams(SIZE_MAX), [&](const auto& stream) {
           return replica.created_wall_of(stream.second).value_or(kNever) < wall;
         });
}

}  // namespace

bool holds_forgotten_streams(const LedgerCopy& ledger) {
  const uint64_t tenure = tenure_in(ledger);
  return tenure != 0 && tenure % 2 == 0;
}

CensusKeeper::CensusKeeper(Gossiper& gossiper, Replica& replica, const Clock& clock, Transport& transport,
                           uint64_t seed)
    : gossiper_(gossiper), replica_(replica), clock_(clock), transport_(transport), drawn_birth_(seed | 1) {}

void CensusKeeper::update(const GroupTable& table) {
  LedgerExchange& ledger = replica_.ledger();
  Census& census = gossiper_.census();
  census.merge(facts_in(ledger.rows()));
  // A search may come from a node that reaches a group of which no member has heard.
  for (const auto& [target, time_left] : key_targets_in(ledger.rows(), replica_.wall()))
    census.merge(GroupFact{.group = target.group});
  // Until then a row that is missing may only not have been read.
  if (ledger.heard_as_of() != 0) {
    note_listings(table);
    note_moving_keys(table.home);
  }
  note_own_removal(table);
  if (ledger.heard_as_of() != 0 && !is_saving_) saved_tenure_ = tenure_in(ledger.rows());
  census.note_formats(table);
  const ReplicaHealth health = replica_.health();
  silences_.update(table, health.has_majority, clock_.now());
  gossiper_.on_ledger_read(ledger.complete_as_of(), birth(), saved_tenure_, health.format);
  for (const GroupFact& fact : census.facts()) keep(fact);
  if (!unsaved_.empty() && !std::exchange(is_saving_, true))
    ledger.save(unsaved_, [this](bool) { is_saving_ = false; });
  unsaved_.clear();
}

// A file that still lists a removed group is old. One that lists it again has given its number to a new
// group.
void CensusKeeper::note_listings(const GroupTable& table) {
  std::map<GroupId, Micros> earlier = std::exchange(in_service_since_, {});
  for (const GroupFact& fact : gossiper_.census().facts()) {
    if (fact.exists()) continue;
    const LedgerRow unlisted{key_of({CensusRowName::kUnlisted, fact.group, transport_.self().node()}),
                             fact.generation};
    if (const GroupNews* row = table.find(fact.group); row == nullptr || row->coordinators.empty()) {
      want_saved(unlisted);
    } else if (replica_.ledger().rows().find(unlisted.key) == unlisted) {
      gossiper_.census().bring_back(fact.group);
    } else if (row->fresh() && !row->standby && row->birth == fact.birth) {
      // The operator has switched back to it. But this news may be from before its removal.
      const Micros since = in_service_since_[fact.group] =
          earlier.try_emplace(fact.group, clock_.now()).first->second;
      if (clock_.now() - since >= kNewsLife) gossiper_.census().bring_back(fact.group);
    }
  }
}

// News of a group may be from before its removal, so only the group itself can say that it is back.
void CensusKeeper::note_own_removal(const GroupTable& table) {
  const GroupFact own = gossiper_.census().of(table.home);
  const ReplicaHealth health = replica_.health();
  if (health.format == 0) return;
  const bool has_streams = health.finished_records + health.records_in_memory > 0;
  if (!began_with_streams_) began_with_streams_ = has_streams;
  uint64_t tenure = tenure_in(replica_.ledger().rows());
  // It tells a restore onto an empty folder that the group has begun anew since its backup.
  if (tenure % 2 == 1 && std::exchange(logged_tenure_, tenure) != tenure) {
    log_ledger_row({.key = row_of_tenure(tenure).key, .version = tenure, .counts = {table.home}});
    spdlog::info("this group counts again, in generation {}", tenure);
  }
  // 0.12.0 saved no such row, and others may have put the group back since it was forgotten.
  if (tenure == 0 && *began_with_streams_ &&
      (!own.exists() || holds_a_stream_from_before(own.removed_wall, replica_)))
    tenure = 1;
  // An erased key would get 404 here, though it may have run again in another group.
  const std::optional<KeysHeld> keys = replica_.keys_held();
  const bool holds_none =
      health.has_majority && !health.catching_up && !has_streams && keys && !keys->any_digest;
  // The others could neither do without a group that counts, nor ask one that their files lack.
  const bool was_taken_for_lost = !own.exists() && own.birth == 0;
  const bool is_wanted = !was_taken_for_lost && gossiper_.is_listed_elsewhere();
  if (tenure != 0 && (tenure % 2 == 0 || own.generation > tenure) && !(holds_none && is_wanted))
    return want_saved(row_of_tenure(tenure + tenure % 2));
  // A new group's number may have been used before, which only the others can tell it.
  const bool has_met_another = std::ranges::any_of(
      table.groups, [&](const GroupNews& row) { return row.group != table.home && row.fresh(); });
  if (replica_.ledger().complete_as_of() == 0 || (tenure == 0 && !has_met_another)) return;
  want_saved(row_of_tenure(std::max(tenure, own.generation) | 1));
  if (const uint64_t born = birth(); born != 0 && born != own.birth)
    gossiper_.census().bring_back(table.home);
}

// A retry that is saved elsewhere need not search here, if only an absent member has its first attempt.
void CensusKeeper::note_moving_keys(GroupId home) {
  const RowKey key = key_of({.topic = CensusRowName::kPlacement, .member = transport_.self().node()});
  const LedgerRow last = replica_.ledger().rows().find(key).value_or(LedgerRow{});
  const std::vector<uint64_t> placement{gossiper_.key_placement()};
  if (last.counts != placement) want_saved({.key = key, .version = last.version + 1, .counts = placement});
  if (!gossiper_.keys_are_moving() && (last.counts.empty() || last.counts == placement)) return;
  const Micros soon = (replica_.wall() / kCensusTimeStep + 1) * kCensusTimeStep;
  want_saved(row_of({home, KeyMark::kUnknownEpoch}, later_by(soon, gossiper_.longest_life_in(home))));
}

// Each member may draw one, and the greatest stands.
uint64_t CensusKeeper::birth() {
  const uint64_t born = birth_in(replica_.ledger().rows());
  if (born == 0 && replica_.ledger().complete_as_of() != 0) want_saved(row_of_birth(drawn_birth_));
  return born;
}

// Without the log, a backup from before a removal would bring the group back.
void CensusKeeper::keep(const GroupFact& fact) {
  const LedgerRow row = row_of(fact);
  if (fact.generation > 1 && std::exchange(logged_[fact.group], row) != row) log_ledger_row(row);
  want_saved(row);
}

void CensusKeeper::want_saved(LedgerRow row) {
  std::optional<LedgerRow> held = replica_.ledger().rows().find(row.key);
  if (!held || merge_into(*held, row)) unsaved_.push_back(std::move(row));
}

void CensusKeeper::forget(Address asker, const AdminCommand& command) {
  const auto reply = [this, asker, query = command.query](AdminOutcome outcome, std::string message) {
    transport_.send(asker, AdminReply{query, outcome, std::move(message)});
  };
  GroupId group = 0;
  const char* end = command.node.data() + command.node.size();
  if (std::from_chars(command.node.data(), end, group) != std::from_chars_result{end})
    return reply(AdminOutcome::kUnknownNode, "that is not a group's number");
  const GroupTable table = gossiper_.table();
  if (table.whole_at == 0) return reply(AdminOutcome::kUnavailable, kGroupsUnknown);
  if (gossiper_.census().of(group).generation == 0)
    return reply(AdminOutcome::kUnknownNode, fmt::format("there has never been a group {}", group));
  const GroupNews* row = table.find(group);
  const bool runs = row != nullptr && row->fresh();
  if (runs && !row->standby)
    return reply(AdminOutcome::kRefused, fmt::format("group {} is in service", group));
  // Gossip would spread the removal, even if no majority saved it now.
  if (!(runs ? replica_.health().has_majority : silences_.has_listened(clock_.now())))
    return reply(AdminOutcome::kUnavailable, "this coordinator has just started, or has lacked a majority");
  if (gossiper_.census().of(group).exists() && !command.accepts_undone_erasures) {
    if (runs) {
      return reply(AdminOutcome::kRefused,
                   fmt::format("group {} still runs; list it again, and use `moehub group remove`", group));
    }
    // Should its hosts return, it shows its streams until it hears from another group.
    const Micros streams_last_for =
        gossiper_.longest_life_in(group) - silences_.of(group, table, clock_.now());
    if (streams_last_for > 0) {
      return reply(
          AdminOutcome::kRefused,
          fmt::format("if group {} returned, it could show streams that were erased meanwhile; wait {} "
                      "s with all other groups running, or give --accept-undone-erasures",
                      group, streams_last_for / kSecond + 1));
    }
  }
  gossiper_.census().remove(group, runs ? row->birth : 0, replica_.wall());
  gossiper_.tell_api_lanes();
  replica_.ledger().save({row_of(gossiper_.census().of(group))}, [reply, group](bool saved) {
    if (!saved) return reply(AdminOutcome::kUnavailable, "no majority of coordinators saved it in time");
    reply(AdminOutcome::kDone, fmt::format("group {} is forgotten", group));
  });
}

}  // namespace moehub
