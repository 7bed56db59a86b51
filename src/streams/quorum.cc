#include "streams/quorum.h"

#include <algorithm>

#include "base/probe.h"

namespace moehub {
namespace {

void compare_tokens(LastReport& answer, Record& record) {
  if (answer.agreed == answer.length || answer.length > record.length()) return;
  const bool same = record.hash_before(answer.length) == answer.hash;
  answer.agreed = same ? answer.length : 0;
  record.diverged |= !same;
}

bool may_cut_short(const Record& record, const ReplicaGroup& group) {
  return group.is_majority(answered(record, group, Trust::kFull) & group.alive());
}

}  // namespace

MemberSet answered(const Record& record, const ReplicaGroup& group, Trust least) {
  return group.select([&](Seat member) {
    const LastReport& answer = record.answers[member];
    return answer.session == group.session(member) && answer.trust >= least;
  });
}

bool is_ahead(const LastReport& answer, const Record& record) {
  const RecordProgress& progress = record.progress;
  // After a divergence the longer run may never be taken, and only saved tokens matter.
  const bool more_tokens = record.diverged ? answer.saved > progress.saved : answer.length > record.length();
  return more_tokens || answer.stand.promised > progress.stand.promised ||
         answer.stand.accepted > progress.stand.accepted;
}

std::optional<RecordEnding> tally(Record& record, const ReplicaGroup& group) {
  RecordProgress& progress = record.progress;
  // A member votes only at the ballot that it has promised, so a value that it merely copied is no vote.
  const Stand voting{progress.stand.accepted, progress.stand.accepted};
  const MemberSet trusted = answered(record, group, Trust::kSaves);
  std::array<uint32_t, kMaxMembers> lengths{};  // longest first
  Seat voters = 0;
  for (Seat member = 0; member < group.size(); ++member) {
    if ((trusted & only(member)) == 0) continue;
    LastReport& answer = record.answers[member];
    compare_tokens(answer, record);
    progress.saved = std::max(progress.saved, std::min(answer.saved, answer.agreed));
    if (answer.stand != voting) continue;
    Seat place = voters++;
    for (; place > 0 && lengths[place - 1] < answer.agreed; --place) lengths[place] = lengths[place - 1];
    lengths[place] = answer.agreed;
  }
  if (voters >= group.majority()) {
    const uint32_t on_majority = lengths[group.majority() - 1];
    if (progress.value.reason == Finish::kNone) {
      progress.saved = std::max(progress.saved, on_majority);
    } else if (on_majority >= progress.value.length && progress.value.length >= progress.saved) {
      return progress.value;
    }
  }
  if (progress.complete != Finish::kNone && progress.saved == record.length()) {
    return RecordEnding{progress.complete, progress.saved};
  }
  return std::nullopt;
}

bool is_read_from_majority(const Record& record, const ReplicaGroup& group) {
  const MemberSet merged =
      group.select([&](Seat member) { return !is_ahead(record.answers[member], record); });
  return group.is_majority(merged & answered(record, group, Trust::kSaves));
}

bool may_call_ballot(const Record& record, const ReplicaGroup& group) {
  if (!record.sealed()) return may_cut_short(record, group);
  return group.is_majority(answered(record, group, Trust::kSaves) & group.alive());
}

std::optional<RecordEnding> value_to_propose(const Record& record, const ReplicaGroup& group) {
  const RecordProgress& progress = record.progress;
  const MemberSet promised = answered(record, group, Trust::kNone) & group.select([&](Seat member) {
    const LastReport& answer = record.answers[member];
    return answer.stand.promised == record.own_ballot && !is_ahead(answer, record);
  });
  // With the promise on the proposer's disk, a member that loses its own gets it back by merging.
  if ((promised & only(group.self())) == 0) return std::nullopt;
  if (!group.is_majority(promised & answered(record, group, Trust::kSaves))) return std::nullopt;

  if (progress.value.reason != Finish::kNone && progress.value.length >= progress.saved) {
    MOEHUB_PROBE("records.earlier_value_kept");
    return progress.value;
  }
  if (progress.complete != Finish::kNone && !record.diverged) {
    MOEHUB_PROBE("records.completion_beat_vote");
    return RecordEnding{progress.complete, record.length()};
  }
  if (!may_cut_short(record, group)) {
    MOEHUB_PROBE("records.seal_lifted");
    return RecordEnding{};
  }
  if (!group.is_majority(promised & answered(record, group, Trust::kFull))) return std::nullopt;
  if (!record.diverged) return RecordEnding{progress.wanted, record.length()};
  // Lengths say nothing here: only a member that counted a token as saved knows which version was delivered.
  const MemberSet reachable = group.alive() & answered(record, group, Trust::kSaves);
  if ((reachable & ~promised) != 0) return std::nullopt;
  return RecordEnding{Finish::kDiverged, progress.saved};
}

}  // namespace moehub
