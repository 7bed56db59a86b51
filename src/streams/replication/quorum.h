#pragma once

// What the members' answers about one record add up to: saved tokens, a ballot's value, an ending.

#include <optional>

#include "streams/records/record.h"
#include "streams/replication/group.h"

namespace moehub {

// The members whose answer is from their present boot and has at least this trust.
MemberSet answered(const Record& record, const ReplicaGroup& group, Trust least);
// Whether the answer has tokens or ballots that the record lacks.
bool is_ahead(const LastReport& answer, const Record& record);

// Checks the answers against the tokens held, raises the saved count, and returns the ending once it is
// chosen.
std::optional<RecordEnding> tally(Record& record, const ReplicaGroup& group);

// Whether a majority has answered, and this copy has all that they hold.
bool is_read_from_majority(const Record& record, const ReplicaGroup& group);
// Whether a majority stands at the ballot that this copy has accepted.
bool is_accepted_by_majority(const Record& record, const ReplicaGroup& group);
// Whether no other attempt's request can take the place of this copy's. Only then may it be shown or
// computed.
bool is_attempt_chosen(const Record& record, const ReplicaGroup& group);
// Whether this member can vouch that no majority which includes it has ended the record, or found it expired.
bool is_surely_running(const Record& record, const ReplicaGroup& group);
// Whether a majority has vouched for that since the question was asked.
bool is_running_on_majority(const Record& record, const ReplicaGroup& group, uint64_t question);

// Whether a new ballot could get anywhere. A record that nobody may cut short gets just one, to save the
// call.
bool may_call_ballot(const Record& record, const ReplicaGroup& group);
// Whether the latest ballot still waits for a majority's disks. A higher one would only wait longer.
bool awaits_answers(const Record& record, const ReplicaGroup& group);
// The value for this member's own ballot, once enough members have promised.
std::optional<RecordEnding> value_to_propose(const Record& record, const ReplicaGroup& group);

}  // namespace moehub
