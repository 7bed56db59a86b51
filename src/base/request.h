#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/wire.h"

namespace moehub {

// These are stored, so a field may only be appended, with a default that is right for older streams.

// Settings in fixed point, resolved once at admission.
struct Sampling {
  static constexpr uint32_t kOne = 1U << 16;

  uint64_t seed = 0;
  uint32_t temperature = kOne;  // 0 is greedy
  uint32_t top_p = kOne;
  uint32_t top_k = 0;  // 0 is no limit

  bool operator==(const Sampling&) const = default;
};

struct LogitBias {
  Token token = 0;
  int32_t amount = 0;

  bool operator==(const LogitBias&) const = default;
};

// The control tokens that tell a message's header from its body, for a model that answers in several
// messages.
struct Framing {
  enum class Role : uint8_t { kBeforeName, kBeforeType, kBeforeBody, kAfterBody };
  struct Mark {
    Token token = 0;
    Role role = Role::kBeforeName;

    bool operator==(const Mark&) const = default;
  };

  bool begins_in_body = false;
  std::vector<Mark> marks;

  bool operator==(const Framing&) const = default;
};

// What few requests ask for, in the same fixed point. docs/using/sampling.md defines each.
struct Extras {
  int32_t presence_penalty = 0;
  int32_t frequency_penalty = 0;
  uint32_t repetition_penalty = Sampling::kOne;
  uint32_t min_p = 0;
  std::vector<LogitBias> biases;         // by rising token
  std::optional<uint32_t> top_logprobs;  // if set, each token is scored, with this many alternatives
  bool echo = false;                     // the prompt is shown, and scored too
  bool prompt_only = false;              // `max_tokens` was 0: one token is made, but not shown
  Bytes grammar;                         // what the answer must follow, if anything
  std::optional<Framing> framing;        // if set, stop strings skip headers. It needs store format 6

  bool operator==(const Extras&) const = default;
};

// Everything that decides an answer's tokens, given the model.
struct Generation {
  std::vector<Token> prompt;
  Sampling sampling;
  uint32_t max_tokens = 0;  // at least 1; prompt plus answer fit in the context
  bool ignore_eos = false;
  wire::Added<Extras> extras{};
  std::vector<std::string> stop;

  bool operator==(const Generation&) const = default;
};

// When a request is computed, if others want the workers too.
struct Precedence {
  bool flex = false;     // only with the capacity that the others leave
  int32_t priority = 0;  // among one owner's requests, the lowest goes first

  bool operator==(const Precedence&) const = default;
};

// What a stream was asked to do. It never changes once saved, except that times merge by maximum.
struct Request {
  Generation generation;
  OwnerId owner = 0;
  uint64_t model_fingerprint = 0;
  bool background = false;
  std::string presentation;  // how the API words the answer; opaque to everything else
  Micros created_wall = 0;
  Micros deadline_wall = 0;
  Micros retention = kNever;  // it is kept for the shorter of this and the cluster's retention
  // The rest is no part of a keyed id or seed.
  std::string cache_salt;  // only requests of one owner with the same salt share prefixes
  // The prompt's positions that workers held for it when it was saved. 0.9.0 and earlier saved none.
  std::optional<uint32_t> cached_tokens;
  std::vector<StreamId> sources;  // the streams whose text it holds a copy of, nearest first
  // Its prompt has a date that its Idempotency-Key lacks, so another attempt's may differ.
  bool prompt_is_dated = false;
  // It is a choice of a list that may be refused for this long after `created_wall`, and then costs nothing.
  Micros refusable_for = 0;
  Precedence precedence;
  std::string team;  // if set, its prefixes are shared with all keys of that team instead of its owner
  // These two are only for the log.
  std::string callers_id;  // from X-Request-Id
  Micros queued_for = 0;   // from its arrival until it was saved
  // Its list sends its client nothing until it is saved as served, so without that verdict it was refused.
  bool needs_verdict = false;
};

// kStop (end token or stop string) and kLength follow from the tokens; the others need a majority's vote.
enum class Finish : uint8_t { kNone, kStop, kLength, kCancelled, kDeadline, kDiverged };

constexpr bool is_complete(Finish finish) { return finish == Finish::kStop || finish == Finish::kLength; }

}  // namespace moehub
