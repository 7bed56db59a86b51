#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/admitting/admission_slot.h"
#include "coordinator/serving/reader.h"
#include "plan/settings.h"
#include "protocol/time_limits.h"
#include "streams/store/formats.h"
#include "text/token_limits.h"

namespace moehub {

// By fingerprint.
using ServedModels = std::map<uint64_t, TokenLimits>;

struct StreamOptions {
  Settings settings;
  uint64_t model_fingerprint = 0;  // of this group's workers
  GroupId group = 0;
  std::vector<NodeId> members;             // the group's coordinators, in the same order on each
  uint64_t takeover = 0;                   // as in ReplicaOptions
  uint32_t newest_format = kNewestFormat;  // likewise
  // Of the prompts under way at one coordinator, so that all are done well within their deadline.
  uint64_t max_prompt_positions = std::numeric_limits<uint64_t>::max();
  uint64_t positions_per_second = std::numeric_limits<uint64_t>::max();  // of prompts, by this group
  // Those that some group has workers for.
  ServedModels models{{model_fingerprint, {.vocabulary = UINT32_MAX, .context_limit = UINT32_MAX}}};
};

// Times below are on the AwakeClock.

// This coordinator's own computing of a stream.
struct Drive {
  uint64_t number = 0;        // 0 while it is not the driver
  uint64_t started_as = 0;    // the number of its latest start
  bool is_computing = false;  // a host makes its tokens, or is to
  bool is_fresh = false;      // as in StartStream
  Micros started_at = 0;
  uint32_t next_index = 0;
  uint32_t saved_as_told = 0;
  NodeId follower = 0;
  uint32_t computing_notes = 0;  // times that its prompt or replay, or the line ahead of it, has got further
  // One token at a time is timed from the hub to the majority.
  uint32_t timed_index = 0;
  Micros timed_at = kNever;
};

// What it knows of another coordinator's computing of a stream.
struct Following {
  uint64_t number = 0;
  Micros since = 0;
  Micros asked_at = kNever;  // of the question still open
  std::optional<Micros> answered_at;
  bool given_up = false;
  uint32_t computing_notes = 0;  // as the driver last told them
};

// A record that this coordinator watches: for readers, to drive it, or to end it.
struct Stream {
  StreamId id;
  OwnerId owner = 0;
  bool creating = false;
  bool opened = false;
  AdmissionSlot slot;
  bool has_reserved_room = false;  // at its hub, until it is started
  bool overdue = false;
  bool cancelled_here = false;
  bool stopped_for_its_ending = false;  // as its driver
  std::vector<Reader*> readers;
  uint32_t reading = 0;  // of those, the ones that are keeping it computing
  Micros last_read_at = 0;
  bool holds_back_last_token = false;  // all of those want that, or the last of them did
  uint32_t saved = 0;
  Micros progress_at = 0;
  // These three are for the log.
  std::optional<Micros> first_token_wall;
  Micros last_token_at = kNever;  // on the lane's clock, so that a freeze shows
  Micros longest_gap = 0;
  uint32_t rows_computed = 0;  // the most since the last saved token, so that starting over is no progress
  Micros review_at = kNever;

  Drive drive;
  Following following;
  NodeId failed_for_reader = 0;  // until the next review
  // The drives that it has lost to higher numbers.
  uint32_t losses = 0;
  Micros lost_at = 0;
  uint64_t lost_to = 0;
};

}  // namespace moehub
