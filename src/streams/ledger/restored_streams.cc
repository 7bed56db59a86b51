#include "streams/ledger/restored_streams.h"

#include "streams/ledger/census_rows.h"
#include "streams/ledger/usage_rows.h"

namespace moehub {

LedgerRow row_of(NodeId member, const RestoredStreams& streams) {
  return {.key = key_of({.topic = CensusRowName::kRestoredStreams, .member = member}),
          .counts = {static_cast<uint64_t>(streams.restored_wall),
                     static_cast<uint64_t>(streams.last_expiry_wall),
                     static_cast<uint64_t>(streams.checked_wall)}};
}

RestoredStreams restored_streams_in(const LedgerCopy& ledger, NodeId member) {
  const LedgerRow row = ledger.find(row_of(member, RestoredStreams{}).key).value_or(LedgerRow{});
  const auto time_at = [&](size_t place) { return static_cast<Micros>(count_at(row, place)); };
  return {time_at(0), time_at(1), time_at(2)};
}

}  // namespace moehub
