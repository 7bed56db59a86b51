#pragma once

// The keys and values of store formats 1 to 4, in the wire encoding. They are released, so nothing here may
// change, and nothing here may name a struct of today's. A number in a name is the last format that had it.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/wire.h"

namespace moehub::old {

enum class KeyKind : char {
  kHeader = 'b',
  kRetention = 'c',
  kErased = 'd',
  kEnded = 'e',
  kLog = 'l',
  kUnfinished = 'p',
  kFinished = 'x',
  kOrigin = 'y',
};

// These come before an origin, where format 1 has the length of a prompt, which is never one of them.
constexpr uint32_t kMarkOfOrigin2 = UINT32_MAX;
constexpr uint32_t kMarkOfOrigin = UINT32_MAX - 1;

struct Id {
  uint64_t high;
  uint64_t low;
};

struct KeyMark {
  uint64_t digest;
  uint32_t epoch;
  uint64_t old_key;
};

struct Sampling {
  uint64_t seed;
  uint32_t temperature;
  uint32_t top_p;
  uint32_t top_k;
};

struct LogitBias {
  uint32_t token;
  int32_t amount;
};

struct Extras {
  int32_t presence_penalty;
  int32_t frequency_penalty;
  uint32_t repetition_penalty;
  uint32_t min_p;
  std::vector<LogitBias> biases;
  std::optional<uint32_t> top_logprobs;
  bool echo;
  bool prompt_only;
};

struct Generation {
  std::vector<uint32_t> prompt;
  Sampling sampling;
  uint32_t max_tokens;
  bool ignore_eos;
  wire::Added<Extras> extras;
  std::vector<std::string> stop;
};

struct Request {
  Generation generation;
  uint64_t owner;
  uint64_t model_fingerprint;
  bool background;
  std::string presentation;
  int64_t created_wall;
  int64_t deadline_wall;
  int64_t retention;
};

struct Turn {
  std::string role;
  std::string content;
};

// The start of Request::presentation.
struct Presentation {
  uint8_t version;
  uint8_t shape;
  bool token_ids;
  bool final_usage;
  bool running_usage;
  wire::Added<std::vector<Turn>> turns;
  std::string echoed;  // JSON
};

struct Origin {
  Request request;
  std::vector<uint64_t> boots;
  bool keyed;
  int64_t retention;
  KeyMark key;
  bool boots_came_first;
  std::optional<uint32_t> cancelled_at;
};

struct Origin2 {
  Request request;
  std::vector<uint64_t> boots;
  bool keyed;
};

struct Origin1 {
  std::vector<uint32_t> prompt;
  Sampling sampling;
  uint32_t max_tokens;
  bool ignore_eos;
  std::vector<std::string> stop;
  uint64_t owner;
  uint64_t model_fingerprint;
  bool background;
  std::string presentation;
  int64_t created_wall;
  int64_t deadline_wall;
  std::vector<uint64_t> boots;
  bool keyed;
};

struct Stand {
  uint64_t promised;
  uint64_t accepted;
};

struct Ending {
  uint8_t reason;
  uint32_t length;
};

struct Progress {
  std::vector<uint32_t> tokens;
  uint8_t complete;
  uint32_t saved;
  uint64_t driver;
  Stand stand;
  uint8_t wanted;
  Ending value;
  uint8_t ending;
  int64_t expires_wall;  // formats 1 and 2 have another time here
};

// Format 4 follows it with `retention_to_time`.
struct Ended {
  int64_t created_wall;
  int64_t expires_wall;
  int64_t last_expiry_wall;
  uint32_t length;
  uint8_t reason;
  uint64_t owner;
  KeyMark key;
};

// The cluster's retention counted from the first time. Format 2 follows it with the owner, and an upgrade to
// format 3 or 4 then added `created_wall` and `old_key`.
struct Ended1 {
  int64_t ended_wall;
  int64_t deadline_wall;
  uint32_t length;
  bool tombstone;
};

struct Erasure {
  Id id;
  uint64_t owner;
  int64_t wall;
  uint8_t cause;
  KeyMark key;
  int64_t before_wall;
  int64_t expired_wall;
  bool had_ended;
};

// The cluster's retention counted from `wall`. An upgrade to format 3 or 4 may have added `old_key`.
struct Erasure2 {
  Id id;
  uint64_t owner;
  int64_t wall;
};

struct Retention {
  int64_t retention;
  bool agreed;
  bool guessed;
};

struct FormerGroup {
  std::vector<uint32_t> members;
  uint32_t self;
  bool intact;
  bool awaited;
};

struct LongestLife {
  int64_t life;
  int64_t former_end_wall;
};

struct Provenance {
  uint64_t place;
  std::optional<FormerGroup> former;
  uint64_t takeover;
  LongestLife longest_life;
};

struct Standing {
  std::vector<uint32_t> members;
  uint32_t self;
  std::vector<uint64_t> write_counters;
  std::vector<uint32_t> lost_versions;
  uint8_t disk;
  wire::Added<Provenance> provenance;  // since format 3
  std::vector<uint64_t> boots;
};

struct Header {
  Standing standing;
  uint64_t log_position;
};

struct SavedPrefix {
  Id id;
  uint32_t count;
  uint32_t hash;
};

struct TokenRun {
  Id id;
  uint32_t first;
  uint32_t count;
  uint32_t prefix_hash;
  uint8_t complete;
  uint64_t driver;
};

struct Runs {
  std::vector<TokenRun> runs;
  std::vector<uint32_t> tokens;
};

struct LogEntry {
  uint64_t position;
  wire::Added<std::vector<SavedPrefix>> saved;
  Runs runs;
};

}  // namespace moehub::old
