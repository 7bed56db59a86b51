#pragma once

// What clients sent and received, and the one checker of the promises over it. The load generator and the
// simulator fill the same structs. All times in a history are on one clock.

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/request.h"

namespace moehub {

enum class Verb : uint8_t {
  kSubmit,  // also a retry with the same Idempotency-Key
  kResume,
  kCancel,  // carries no tokens; `acknowledged` means that the stream now has a saved ending
  kAudit,   // a read from index 0 after every fault has healed; it must reach the ending
};

enum class Outcome : uint8_t {
  kLeft,      // the client hung up, by choice or because its coordinator seemed frozen
  kBroken,    // the connection failed or could not be made
  kEnded,     // the stream's saved ending, in Exchange::finish
  kRefused,   // an explicit error that is not the stream's ending: 429, 503, or `resumable: true`
  kNotFound,  // "expired or unknown"
  kSilent,    // a live node showed neither progress nor an error for too long, or ended with no ending
};

struct ReceivedToken {
  uint32_t index = 0;  // as the server numbered it
  Token token = 0;
  Micros at = 0;
  bool operator==(const ReceivedToken&) const = default;
};

// One request to one coordinator, and all that came back.
struct Exchange {
  Verb verb = Verb::kSubmit;
  uint32_t request = 0;            // what was asked; streams with the same number have the same answer
  std::optional<StreamId> stream;  // absent if the client never learned it
  uint32_t from = 0;               // the first index asked for
  Micros started = 0;
  Micros acknowledged = kNever;  // when the 200 status line (Opened) arrived
  Micros ended = 0;
  std::vector<ReceivedToken> tokens;
  Outcome outcome = Outcome::kLeft;
  Finish finish = Finish::kNone;
  bool read_slowly = false;  // so its tokens may have been sent long before their times
  bool operator==(const Exchange&) const = default;
};

// A time in which, as the fault injector knows for certain, the cluster could not work.
struct Outage {
  enum class Kind : uint8_t {
    kNoMajority,  // no stream first submitted after `begin` may be acknowledged before `end`
    kNoLayer,     // ... or, for both kinds, get a token
  };
  Kind kind = Kind::kNoMajority;
  Micros begin = 0;
  Micros end = 0;
  // From here to `end`, readers acknowledged before `begin` get nothing either, since all that was in flight
  // has arrived. kNever if that is not certain, as when a coordinator wakes.
  Micros quiet_from = kNever;
  std::optional<GroupId> group;  // if set, other groups' streams may go on
  bool operator==(const Outage&) const = default;
};

struct History {
  std::vector<std::string> requests;  // /v1/completions bodies by number; the checker does not read them
  std::vector<Exchange> exchanges;    // in any order
  std::vector<Outage> outages;
  Micros retention = kNever;              // a stream may be unknown this long after it was first submitted
  std::map<StreamId, Micros> kept_until;  // in place of that, if it is known how soon it can have ended
  std::map<StreamId, Micros> erasures;    // it may also be unknown from when its erasure was first asked for
  bool audited = false;                   // every acknowledged stream must have a kAudit exchange
  bool operator==(const History&) const = default;
};

struct ExpectedAnswer {
  std::vector<Token> tokens;
  Finish finish = Finish::kNone;  // kStop or kLength
};

// The reference's answer to a request, or null to skip that comparison. The answer must stay valid until the
// next call.
using ExpectedAnswers = std::function<const ExpectedAnswer*(uint32_t request)>;

enum class Rule : uint8_t {
  kOrder,       // no token repeated, skipped or out of order
  kUnchanged,   // an index has the same token on every read
  kReference,   // tokens and complete endings are the reference's
  kSaved,       // every delivered token and acknowledged request is still there afterwards
  kOutage,      // nothing new without a majority or without a layer
  kOneEnding,   // every reader sees the same ending at the same length
  kNeverSilent  // an acknowledged request ends with an answer or an explicit error
};
std::string_view rule_name(Rule rule);

struct Violation {
  Rule rule = Rule::kOrder;
  StreamId stream;
  std::string detail;
  std::string to_string() const;
};

// At most one violation for each stream and rule; empty if every promise was kept.
std::vector<Violation> check_history(const History& history, const ExpectedAnswers& reference);

}  // namespace moehub
