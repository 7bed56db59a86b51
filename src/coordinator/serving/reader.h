#pragma once

#include <cstdint>
#include <optional>

#include "coordinator/admitting/admission.h"
#include "protocol/reading.h"
#include "protocol/request_stage.h"

namespace moehub {

// One request at a coordinator, from its arrival until its last message. Times are on the AwakeClock.
struct Reader {
  enum class Purpose : uint8_t {
    kSubmit,
    kRead,
    kPoll,  // reads without keeping the stream computing
    kCancel,
    kLearnIfGone,  // its stream has expired or been erased here, so it reads no more
  };
  // When it joined its stream. What a look-up says may be older than a reader that came after that began.
  enum class Arrival : uint8_t {
    kFirst,
    kToItsOwnRecord,  // so the stream cannot have been erased before it came
    kLate,
  };

  // What it needs until its request, or a twin's, is saved. A twin is another attempt with the same id.
  struct Unsaved {
    enum class Twin : uint8_t { kUnsought, kLookedFor, kLeftQueueFor };

    Submit submit;
    Micros first_queued_at = kNever;
    Twin twin = Twin::kUnsought;
    Micros let_in_at = 0;
  };
  // For kConfirming.
  struct Confirmation {
    std::optional<uint64_t> question;  // the first that was put to the peers
    std::optional<uint32_t> length;    // what their answers say that another client may have
    Micros ask_again_at = 0;
  };
  // For kReading.
  struct Delivery {
    std::optional<uint32_t> sent;  // tokens, once Opened has been sent
    bool owed = false;             // what is due waits for room on the way to its lane
    Micros untold_progress = 0;    // the time in which rows were computed since it last heard of that
  };

  ReaderKey key;
  StreamId stream;
  OwnerId owner = 0;
  Purpose purpose = Purpose::kRead;
  bool up_to_date = false;  // these two are as in Attach
  NodeId failed = 0;
  Micros came_at = 0;
  Precedence precedence;  // of the request that it submits
  LastToken last_token = LastToken::kAtOnce;

  CheckedStage stage{RequestStage::kArrived};
  Micros progress_at = 0;
  Arrival arrival = Arrival::kFirst;
  std::optional<Unsaved> unsaved;
  Confirmation confirmation;
  Delivery delivery;
  uint64_t denial = 0;  // the one that it waits for; a later reader may have the same key

  bool submits() const { return purpose == Purpose::kSubmit; }
  bool cancels() const { return purpose == Purpose::kCancel; }
  bool keeps_stream_computing() const { return stage == RequestStage::kReading && purpose != Purpose::kPoll; }
};

}  // namespace moehub
