#pragma once

#include "coordinator/serving/stream_readers.h"
#include "protocol/stream_list.h"

namespace moehub {

// The unfinished records that this coordinator holds, and the requests that wait here to become one.
StreamList list_streams(const ListStreams& query, const Replica& replica, WatchedStreams& watched,
                        const StreamReaders& readers, const AwakeClock& clock);

}  // namespace moehub
