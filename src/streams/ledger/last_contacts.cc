#include "streams/ledger/last_contacts.h"

#include <algorithm>

#include "base/answer_layout.h"
#include "streams/replication/group.h"

namespace moehub {

LastTold LastContacts::told_of(const Record& record, const ReplicaGroup& group) const {
  // No disk has what an earlier boot delivered or told its peers.
  if (std::ranges::count(record.origin.boots, group.boots()[group.self()]) == 0) return {};
  const MemberSet unreached = unreached_ & ~group.alive();
  uint32_t words = 0;
  for (Seat peer = 0; peer < kMaxMembers; ++peer) {
    const auto length = lengths_[peer].find(record.id);
    if ((unreached & only(peer)) != 0 && length != lengths_[peer].end())
      words = std::max(words, length->second);
  }
  return {unreached | only(group.self()),
          AnswerLayout(record.origin.request.generation).shown_tokens_in(words)};
}

}  // namespace moehub
