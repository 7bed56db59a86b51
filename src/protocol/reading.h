#pragma once

// Between an API lane and a coordinator's control lane, which may be another node's. A reader is one HTTP
// request, numbered by its API lane.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/request.h"
#include "protocol/actor.h"
#include "protocol/deletion.h"
#include "protocol/key_mark.h"
#include "protocol/sources_read.h"

namespace moehub {

using ReaderId = uint64_t;

// A stream's retention runs from its last token, so a choice must not save that long before its list can be
// answered.
enum class LastToken : uint8_t {
  kAtOnce,
  kHeldBack,  // the stream stops before it, and the reader gets Refused with `last_token_can_wait`
  kReleased,  // the reader has come back for it
};

// Saves a validated request, or joins the stream with that id, and reads it. The coordinator sets its times.
// Until then `created_wall` is that of the oldest stream that it has read for its text, or 0.
struct Submit {
  static constexpr MessageKind kKind = 0x0401;
  ReaderId reader = 0;
  StreamId id;
  Request request;
  bool idempotent = false;  // the id comes from an Idempotency-Key, so the stream may exist already
  bool up_to_date = false;  // as in Attach
  KeyMark key;
  std::optional<Micros> sent_wall;  // see TooLate
  // For a random id that is `idempotent` only because it is passed on: the coordinators' boots as last told
  // before any copy of this could be saved.
  std::optional<uint64_t> boots_mark;
  bool only_copy = false;  // so a mark that is out of date can still be replaced, after TooLate
  Micros queued_for = 0;   // before it was sent back or refused, here or elsewhere
  // Room for one copy of its cache will do, even a mirror's. For a choice whose siblings are all that runs.
  bool may_displace_mirrors = false;
  Micros age = 0;  // from its arrival at the cluster until `sent_wall`
  LastToken last_token = LastToken::kAtOnce;
  SourcesRead sources_read;
  bool begins_keyed_list = false;  // which ListBegan will follow, once every choice is saved
};

// Reads an existing stream, always from index 0, because a token's text depends on those before it.
struct Attach {
  static constexpr MessageKind kKind = 0x0402;
  ReaderId reader = 0;
  StreamId id;
  OwnerId owner = 0;
  // Opened must tell of any ending that a client anywhere has seen, which can cost a round trip.
  bool up_to_date = false;
  // The reader has just given up on this coordinator. If it is the driver, it is replaced without being
  // asked.
  NodeId failed = 0;
  bool passive = false;  // a poll, which does not keep the stream computing
  LastToken last_token = LastToken::kAtOnce;
};

// The reader has gone. Not needed after Ended or Refused.
struct Detach {
  static constexpr MessageKind kKind = 0x0403;
  ReaderId reader = 0;
  bool with_grace = true;  // the stream is computed for `reader_grace` more, in case the client returns
};

// Answered by Ended once the ending is saved (which may be an earlier ending), or by Refused.
struct Cancel {
  static constexpr MessageKind kKind = 0x0404;
  ReaderId reader = 0;
  StreamId id;
  OwnerId owner = 0;
  std::optional<Micros> sent_wall;
};

// Ends and erases a stream, or with `all` every stream of the owner in that id's group. Answered by
// EraseAnswer once a majority has saved that, or by Refused.
struct Erase {
  enum class Step : uint8_t {
    kErase,
    kFindFollowUps,
    kBarFollowUps,
    kEraseFollowUps = 4,
    kTakeTicket,
    kLiftBar,
    kExcuse,
    kTakeDate
  };

  static constexpr MessageKind kKind = 0x0409;
  ReaderId reader = 0;
  StreamId id;
  OwnerId owner = 0;
  bool all = false;
  // With `all`, later streams are spared. Without one, nothing is erased and the answer is CutOff. So a copy
  // that is read late erases nothing new.
  Micros cut_off_wall = 0;
  std::optional<Micros> sent_wall;
  Step step = Step::kErase;
  // The steps about follow-ups are about those of these, and `id` then only names the group.
  std::vector<StreamId> sources;
  bool refused = false;  // it is a choice of a list that was refused, and so costs nothing
  // For such a choice that may never have been saved. The erasure of an unknown id is kept, and a key may
  // have only so many.
  bool only_if_held = false;
  std::optional<DeleteTicket> ticket;  // with kErase, nothing is erased unless that becomes its verdict
  std::optional<ExcuseQuery> excuse;
  // A key may use an id again, so a DELETE's later steps carry these two from its earlier answers.
  Micros valid_until_wall = kNever;
  Micros covers_before_wall = kNever;
};

struct EraseAnswer {
  static constexpr MessageKind kKind = 0x0412;
  ReaderId reader = 0;
  uint32_t erased = 0;
  std::vector<StreamId> follow_ups;
  std::optional<DeleteTicket> ticket;
  Micros created_wall = 0;  // of the stream that was erased, or of the first source, if the sender held it
  uint32_t excusing = 0;    // groups
  // From the stream's group. The stream is not erased after this, since it may then be its key's next one.
  Micros valid_until_wall = kNever;
  // Once it is erased. Its follow-ups are dated before this, and its key's next stream is not.
  std::optional<Micros> covers_before_wall;
};

// This choice's list can no longer be refused, so it is charged. Answered by Ended once that is saved, or by
// Refused.
struct ListBegan {
  static constexpr MessageKind kKind = 0x0413;
  ReaderId reader = 0;
  StreamId id;
  OwnerId owner = 0;
  bool is_keyed = false;  // so it is charged anyway, and only its first choice is told
};

struct CutOff {
  static constexpr MessageKind kKind = 0x0410;
  ReaderId reader = 0;
  Micros wall = 0;
};

// The message was held up, or its `sent_wall` is not by the group's time, so nothing was done. A sender that
// still waits sends it again, with a date reckoned from `wall`.
struct TooLate {
  static constexpr MessageKind kKind = 0x0411;
  ReaderId reader = 0;
  Micros wall = 0;
  uint64_t boots_mark = 0;
};

// The acknowledgement: the request is saved on a majority. Every token saved by then follows at once.
struct Opened {
  static constexpr MessageKind kKind = 0x0405;
  ReaderId reader = 0;
  StreamId id;
  Request request;
  uint32_t saved_tokens = 0;
  bool ended = false;          // Ended follows at once too
  std::optional<Micros> wall;  // its group's time, if that is known
};

// Saved on a majority; in order and without gaps. The batch with a complete answer's last token has `finish`
// set (kStop or kLength), and Ended follows. A batch with no tokens says that a long prompt or replay has
// just got further than ever before.
struct Delivered {
  static constexpr MessageKind kKind = 0x0406;
  ReaderId reader = 0;
  uint32_t first_index = 0;
  std::vector<Token> tokens;
  Finish finish = Finish::kNone;
};

// The stream's one saved ending; the reader's last message.
struct Ended {
  static constexpr MessageKind kKind = 0x0407;
  ReaderId reader = 0;
  Finish finish = Finish::kNone;
  uint32_t length = 0;
};

enum class Refusal : uint8_t {
  kNotFound,        // expired, erased, unknown or another owner's
  kOverloaded,      // nothing was saved
  kUnavailable,     // nothing was saved, or for a reader that is open: resume, preferably elsewhere
  kOutcomeUnknown,  // the request or the cancel may or may not have been saved
  kStalled,         // no progress for stall_timeout; the stream lives
  kWrongModel,      // the unfinished stream was made with another model
  kKeyReused,       // its Idempotency-Key has another request's stream. Only a lane says this, to itself
};

// The reader's last message, before or after Opened. It never ends the stream itself.
struct Refused {
  static constexpr MessageKind kKind = 0x0408;
  ReaderId reader = 0;
  Refusal why = Refusal::kUnavailable;
  std::string message;
  uint32_t retry_after_s = 1;
  bool never_fits = false;         // with kOverloaded: not even into empty caches
  Micros last_token_can_wait = 0;  // with kStalled, if nothing else is left to compute
  bool was_never_saved = false;    // with kNotFound: it has not expired or been erased, so its key is free
};

// From an API lane to its own control lane, on each change. A drain waits for these answers, which may come
// from another group, or have ended while a slow client is still taking them.
struct AnswersOpen {
  static constexpr MessageKind kKind = 0x0420;
  bool any = false;
};

}  // namespace moehub
