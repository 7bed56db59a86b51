#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/request.h"

namespace moehub {

// What a load generator needs from one server-sent event of a completion.
struct StreamEvent {
  enum class Kind : uint8_t { kChunk, kDone, kError, kComputing };
  Kind kind = Kind::kChunk;
  std::optional<uint32_t> index;
  Token token = 0;
  Finish finish = Finish::kNone;  // of an error: the saved ending that it reports, if any
  std::string_view data;
};

// Takes whole lines off the front of `text` up to the next data event or `: computing` comment; a partial
// line stays. It searches for keys and builds no JSON tree. An answer's text cannot imitate a key, because
// its quotes are escaped.
std::optional<StreamEvent> scan_event(std::string_view& text);

}  // namespace moehub
