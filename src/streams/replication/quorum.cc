#include "streams/replication/quorum.h"

#include <algorithm>

#include "base/probe.h"

namespace moehub {
namespace {

// By then repair has brought members that agree to the same length.
constexpr uint32_t kBallotsToFindAgreement = 5;

void compare_tokens(LastReport& answer, Record& record) {
  if (answer.agreed == answer.length || answer.length > record.length()) return;
  const bool same = record.hash_before(answer.length) == answer.hash;
  answer.agreed = same ? answer.length : 0;
  record.diverged |= !same;
}

// 0 if they are no majority.
uint32_t length_on_majority(const Record& record, const ReplicaGroup& group, MemberSet members) {
  std::array<uint32_t, kMaxMembers> lengths{};  // longest first
  for (Seat member = 0; member < group.size(); ++member) {
    const uint32_t length = (members & only(member)) != 0 ? record.answers[member].agreed : 0;
    Seat place = member;
    for (; place > 0 && lengths[place - 1] < length; --place) lengths[place] = lengths[place - 1];
    lengths[place] = length;
  }
  return lengths[group.majority() - 1];
}

// Otherwise the value was never chosen, or has been overruled.
bool value_may_stand(const Record& record) {
  const RecordProgress& progress = record.progress;
  return progress.value.length >= progress.saved && !record.cuts_before_cancel(progress.value);
}

// A diverged stream cannot carry on, so there is nothing to gain by waiting for current members.
Trust trust_to_cut_short(const Record& record) { return record.diverged ? Trust::kSaves : Trust::kFull; }

// An old disk may have forgotten that another attempt was chosen, whose prompt gave other tokens.
Trust trust_to_vote(const Record& record) {
  return record.origin.request.prompt_is_dated && is_untouched(record.progress) ? Trust::kFull
                                                                                : Trust::kSaves;
}

bool may_cut_short(const Record& record, const ReplicaGroup& group) {
  return group.is_majority(answered(record, group, trust_to_cut_short(record)) & group.alive());
}

// A majority holds the same tokens, and they are not these, so one of that majority must propose.
bool is_odd_one_out(const Record& record, const ReplicaGroup& group) {
  const MemberSet trusted = answered(record, group, Trust::kSaves) & group.alive();
  return record.diverged && group.select([&](Seat one) {
    const LastReport& version = record.answers[one];
    const MemberSet holders = group.select([&](Seat other) {
      return record.answers[other].length == version.length && record.answers[other].hash == version.hash;
    });
    return version.agreed != version.length && group.is_majority(holders & trusted);
  }) != 0;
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
  // What its own disk says was saved needs no trust.
  const MemberSet heard = trusted | (answered(record, group, Trust::kNone) & only(group.self()));
  MemberSet voters = 0;
  for (Seat member = 0; member < group.size(); ++member) {
    if ((heard & only(member)) == 0) continue;
    LastReport& answer = record.answers[member];
    compare_tokens(answer, record);
    // The count may be about another version, unless this very report has been compared.
    if (answer.agreed == answer.length)
      progress.saved = std::max(progress.saved, std::min(answer.saved, answer.agreed));
    if (answer.stand == voting) voters |= trusted & only(member);
  }
  if (group.is_majority(voters)) {
    if (progress.value.reason == Finish::kNone) {
      const MemberSet sure = voters & answered(record, group, Trust::kFull);
      progress.saved = std::max(progress.saved, length_on_majority(record, group, sure));
      if (sure != voters)
        record.saved_in_doubt = std::max(record.saved_in_doubt, length_on_majority(record, group, voters));
    } else if (value_may_stand(record)) {
      return progress.value;
    }
  }
  if (progress.complete != Finish::kNone && progress.saved == record.length() &&
      group.time().has_read_a_majority()) {
    return RecordEnding{progress.complete, progress.saved};
  }
  return std::nullopt;
}

bool is_read_from_majority(const Record& record, const ReplicaGroup& group) {
  const MemberSet merged =
      group.select([&](Seat member) { return !is_ahead(record.answers[member], record); });
  return group.is_majority(merged & answered(record, group, Trust::kSaves));
}

bool is_accepted_by_majority(const Record& record, const ReplicaGroup& group) {
  const Stand voting{record.progress.stand.accepted, record.progress.stand.accepted};
  return group.is_majority(answered(record, group, Trust::kSaves) &
                           group.select([&](Seat member) { return record.answers[member].stand == voting; }));
}

bool is_attempt_chosen(const Record& record, const ReplicaGroup& group) {
  if (!is_untouched(record.progress)) return true;
  return !is_only_a_candidate(record.progress) && is_accepted_by_majority(record, group);
}

bool is_surely_running(const Record& record, const ReplicaGroup& group) {
  return !record.ended() && !record.dropped && record.progress.complete == Finish::kNone &&
         record.progress.value.reason == Finish::kNone && group.trust_for(record.origin) != Trust::kNone &&
         !group.time().may_have_passed(expiry_of(record.origin, record.progress));
}

bool is_running_on_majority(const Record& record, const ReplicaGroup& group, uint64_t question) {
  return group.is_majority(group.select([&](Seat member) {
    return member == group.self() ? is_surely_running(record, group)
                                  : record.running_as_of[member] >= question;
  }));
}

bool may_call_ballot(const Record& record, const ReplicaGroup& group) {
  const bool call_is_unsaved = record.calling != Finish::kNone && record.progress.wanted == Finish::kNone;
  if (!record.sealed() && !call_is_unsaved) return may_cut_short(record, group);
  if (record.sealed() && is_odd_one_out(record, group)) return false;
  return group.is_majority(answered(record, group, trust_to_vote(record)) & group.alive());
}

bool awaits_answers(const Record& record, const ReplicaGroup& group) {
  const Stand& stand = record.progress.stand;
  // After a divergence, members may be unable to accept a value however long they take.
  if (!record.sealed() || record.diverged) return false;
  return !group.is_majority(answered(record, group, Trust::kSaves) & group.select([&](Seat member) {
    const LastReport& answer = record.answers[member];
    return stand.accepted == stand.promised
               ? answer.stand == stand
               : answer.stand.promised == stand.promised && !is_ahead(answer, record);
  }));
}

std::optional<RecordEnding> value_to_propose(const Record& record, const ReplicaGroup& group) {
  const RecordProgress& progress = record.progress;
  const MemberSet promised = answered(record, group, Trust::kNone) & group.select([&](Seat member) {
    const LastReport& answer = record.answers[member];
    return answer.stand.promised == record.own_ballot && !is_ahead(answer, record);
  });
  // With the promise on the proposer's disk, a member that loses its own gets it back by merging.
  if ((promised & only(group.self())) == 0) return std::nullopt;
  if (!group.is_majority(promised & answered(record, group, trust_to_vote(record)))) return std::nullopt;

  if (progress.value.reason != Finish::kNone && value_may_stand(record)) {
    MOEHUB_PROBE("records.earlier_value_kept");
    return progress.value;
  }
  // Lengths bound what was saved only among members that hold the same tokens.
  const MemberSet agreeing = promised & group.select([&](Seat member) {
    return record.answers[member].agreed == record.answers[member].length;
  });
  if (!group.is_majority(agreeing & answered(record, group, Trust::kSaves))) {
    // An absent member could have made a majority with either version, so it is awaited.
    if (record.ballots_seen < kBallotsToFindAgreement || (promised | group.lost()) != group.everyone())
      return std::nullopt;
    if (is_odd_one_out(record, group)) return std::nullopt;
    MOEHUB_PROBE("records.no_version_on_a_majority");
    return RecordEnding{Finish::kDiverged, progress.saved};
  }
  if (progress.complete != Finish::kNone) {
    MOEHUB_PROBE("records.completion_beat_vote");
    return RecordEnding{progress.complete, record.length()};
  }
  if (progress.wanted == Finish::kNone && !record.diverged) return RecordEnding{};
  if (!may_cut_short(record, group) || record.lacks_cancelled_tokens()) {
    MOEHUB_PROBE("records.seal_lifted");
    return RecordEnding{};
  }
  if (!group.is_majority(agreeing & answered(record, group, trust_to_cut_short(record)))) return std::nullopt;
  const Finish wanted = record.origin.cancelled_at ? Finish::kCancelled : progress.wanted;
  return RecordEnding{record.diverged ? Finish::kDiverged : wanted, record.length()};
}

}  // namespace moehub
