#pragma once

// Health, status and operators' commands, between API lanes and their coordinator's control lane.

#include <cstdint>
#include <string>

#include "protocol/actor.h"

namespace moehub {

// Pushed by the Coordinator to its API lanes on each change.
struct Health {
  static constexpr MessageKind kKind = 0x0510;
  bool serving = false;
  std::string reason;    // why not, or why it lags
  bool lags = false;     // it serves, but a peer would do so far more quickly
  bool cut_off = false;  // as in Condition
  bool operator==(const Health&) const = default;
};

// Answered by Membership.
struct StatusQuery {
  static constexpr MessageKind kKind = 0x0511;
  uint64_t query = 0;
};

// The body of GET /status. It covers this coordinator's group, and is at most half a second old.
//
// {"version": 1, "coordinator": "c0", "group": 0, "model": "fernhollow", "proposer": "c0" | null,
//  "model_fingerprint": "16 digits", "settings": {"retention_s": 3600} (all, as in force here),
//  "health": {"serving": true, "lagging": false, "reason": ""},
//  "caught_up": true (it has merged every peer's records), "store_format": 5 (also in each of "groups"),
//  "layout": {"kind": "spans", "layers": 48, "experts": 128, "spans": 5, "shards": 0},
//  "round_trips_per_token": 3.0, "round_trip_us": 380 (the median over live workers),
//  "running_streams": 400, "waiting_streams": 0, "queued_requests": 0 (for admission, here alone),
//  "guest_streams": 0 (of other groups, computed here), "streams_away": 0 (the reverse),
//  "unfinished_streams": {"16 digits": 3} | null (saved here, by model, parked ones too),
//  "budget": {...} | null (see journal/one-budget.md),
//  "nodes": [{"name": "w0", "role": "worker" | "coordinator", "machine": "m1", "site": "north" | null,
//             "url": "..." | null,
//             "spare": false, "state": "up" | "loading" | "draining" | "drained" | "failed" | "down",
//             "detail": "the error, or what is being loaded", "parts": [0], "leaving": [], "loading": [],
//             "layers": [[0, 9]] (inclusive ranges), "round_trip_us": 380, "clock_offset_us": 12,
//             "load": 0.42 (busy share of the last seconds), "streams": 160, "cache_bytes": 1,
//             "cache_capacity_bytes": 2, "step_us": 310 (recent queue plus compute), "slow": false,
//             "disk_damaged": false, "disk_damaged_at": 0 (the Unix time at which damage was last found),
//             "flipped_bits": 0 | null, "flipped_bit_at": 0 | null (of the last; both as it last told them),
//             "miscomputed_at": 0 (the Unix time at which an audit last went against it),
//             "safe_to_stop": true, "version": "0.7.0" | null, "model_fingerprint": "16 digits" | null,
//             "refused": "why" | null, "awaits_restart": ["retention_s"], "config_error": "why" | null}],
//  "parts": [{"id": 0, "kind": "span" | "shard", "layers": [0, 9], "experts": [0, 127] | null,
//             "holders": ["w0", "w5"], "copies": 2 (machines where it is staying)}],
//  "coverage": {"complete": true, "min_copies": 3, "missing": [part ids]},
//  "slow": [{"node": "w3", "reason": "..."}] (worst first), "at_risk": ["a sentence"],
//  "safe_to_stop": ["w0"] (any one of them), "pending_changes": ["a sentence"],
//  "token_time": {"seconds": 5, "gap_us", "wire_us", "spans": [{"queue_us", "compute_us"}], "sample_us",
//                 "paced_us", "save_us"} | null (means over those last seconds),
//  "groups": [{"group": 0, "coordinators": ["http://..."], "workers": 15,
//              "state": "serving" | "full" | "not serving" | "silent", "nodes": 18, "nodes_up": 18,
//              "model_fingerprint": "16 digits" | null, "computes": true, "standby": false,
//              "min_copies": 3, "streams": 400, "tokens_per_second": 9000}] (others' are about a second old),
//  "gateways": [{"name": "host:8000", "config_error": "why" | null, "in_service": [0],
//                "models_of_lists": ["16 digits"] (of keyed lists that are not yet saved whole)}] (that ask
//                this one),
//  "spares": 0,
//  "counters": {"tokens", "prompt_tokens", "reused_prompt_tokens", "guessed_tokens", "accepted_tokens",
//               "replays", "link_bytes", "hedged_steps",
//               "timed_steps", "step_us", "wire_us", "sample_us", "paced_us", "timed_saves", "save_us",
//               "spans": [{"steps", "queue_us", "compute_us"}]}}
//
// Counters are totals for the whole group, and only rise while this coordinator lives: take differences at
// one coordinator of each group. A token's time budget is wire_us, each span's queue_us and compute_us,
// sample_us and paced_us, all over timed_steps, which add up to the mean gap; then save_us over timed_saves.
struct StatusReply {
  static constexpr MessageKind kKind = 0x0512;
  uint64_t query = 0;
  std::string json;  // empty from a gateway that reaches no coordinator
};

enum class AdminAction : uint8_t { kDrain, kUndrain, kDeclareLost, kAcceptLoss, kGiveTicket, kForgetGroup };

// Ends the reply when a coordinator may be going on without most folders of a former group.
constexpr const char* kLeavesFoldersOut = ", even if former coordinators' folders hold it";

// POST /admin/nodes/{node}/drain, /undrain, /lost, /accept-loss and /ticket. Membership answers the first
// two, once the node has begun, and the Coordinator the rest. All are repeatable.
// For POST /admin/groups/{number}/forget, `node` is the number.
struct AdminCommand {
  static constexpr MessageKind kKind = 0x0513;
  uint64_t query = 0;
  AdminAction action = AdminAction::kDrain;
  std::string node;
  std::string key;     // the admin's, which a gateway's control lane must pass on
  std::string ticket;  // from kGiveTicket; with it a declaration that is held up does nothing
  bool accepts_undone_erasures = false;  // so a group may be forgotten while its streams can still be read
};

// As HTTP: 200 with {"message"}, then 404, 409 and 503 with {"error": {"message"}}.
enum class AdminOutcome : uint8_t { kDone, kUnknownNode, kRefused, kUnavailable };

struct AdminReply {
  static constexpr MessageKind kKind = 0x0514;
  uint64_t query = 0;
  AdminOutcome outcome = AdminOutcome::kDone;
  std::string message;
};

}  // namespace moehub
