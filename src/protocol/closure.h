#pragma once

// Between a coordinator's API lanes and its control lane, for POST /admin/closure.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

// Reasons not to serve.
constexpr const char* kClosedInService =
    "`moehub group remove` has closed this group; `moehub group switch --to` opens it";
constexpr const char* kHoldsForgottenStreams =
    "this group was forgotten or removed, so its streams may have missed erasures; it serves again with "
    "empty folders, or once they and their keys have expired and the other groups' files list it again";

// Stored. Of two with one version, the later in this list stands.
enum class ClosureState : uint8_t {
  kStopped,  // it also neither drives nor shows the streams that it has saved
  kClosed,   // it takes no new stream or guest
  kOpen,
};

struct ClosureOrder {
  uint64_t version = 0;  // so that one which was held up undoes no later one
  ClosureState state = ClosureState::kOpen;

  auto operator<=>(const ClosureOrder&) const = default;
};

struct ClosureQuery {
  static constexpr MessageKind kKind = 0x0590;
  uint64_t query = 0;
  ClosureOrder order;
};

struct StreamsOfModel {
  uint64_t model_fingerprint = 0;
  uint64_t count = 0;
};

// What one coordinator holds that users were promised, or may be in a moment.
struct Obligations {
  uint64_t guests = 0;
  std::vector<StreamsOfModel> unfinished;  // with the requests that have asked for room
  uint64_t streams_in_use = 0;
  uint64_t saved_streams = 0;
  std::optional<bool> bars_keys;   // of streams that have gone; unknown while it may lack some
  uint64_t uncharged_choices = 0;  // of lists that may yet be refused; counted only once no stream is left
  std::vector<StreamsOfModel> half_begun_lists;
};

struct ClosureReply {
  static constexpr MessageKind kKind = 0x0591;
  uint64_t query = 0;
  std::string failure;
  ClosureOrder order;      // which a majority has saved
  bool binds_all = false;  // for so long that even a member which has not heard of it begins no stream
  Obligations obligations;
  std::optional<std::vector<uint64_t>> kept_models;  // of the streams that it may hold, if it knows
};

}  // namespace moehub
