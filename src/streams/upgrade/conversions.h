#pragma once

// Today's form of each value of store formats 1 to 4. Each is empty if the bytes are no such value.

#include <functional>
#include <optional>

#include "streams/store/disk_format.h"

namespace moehub::old {

// Gives what OldRetention holds, and is called only for a value that lacks a retention.
using AskRetention = std::function<Micros()>;

// Formats 1 and 2 did not note the store's `place`.
std::optional<StoredHeader> header_in(ByteView bytes, uint64_t place);
std::optional<OldRetention> retention_in(ByteView bytes);
std::optional<moehub::LogEntry> log_entry_in(ByteView bytes);
std::optional<RecordProgress> progress_in(ByteView bytes);
std::optional<RecordOrigin> origin_in(ByteView bytes, const AskRetention& retention);
// What those formats did not keep is taken from `of_body`. A tombstone gives an entry with no reason.
std::optional<EndedEntry> ended_in(ByteView bytes, EndedEntry of_body, const AskRetention& retention);
std::optional<moehub::Erasure> erasure_in(ByteView bytes, const AskRetention& retention);

}  // namespace moehub::old
