#pragma once

// Between span runners and expert servers.

#include <cstdint>
#include <vector>

#include "model/hidden.h"
#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

// Counts a span's layers, round after round, so that runners can keep in step (engine/experts/ticks.h). It
// only orders the work: any tick gives the same answer.
using Tick = uint64_t;
constexpr Tick kNoTick = 0;

struct ExpertChoice {
  uint32_t row = 0;
  Choice choice;
};

// Rows for the experts of one shard in one layer. A call without rows is a probe, and is answered at once.
struct ExpertCall {
  static constexpr MessageKind kKind = 0x0180;
  uint64_t call = 0;  // names these rows and experts; a hedge repeats it
  PartId shard = 0;
  uint32_t layer = 0;
  Tick tick = kNoTick;
  std::vector<ExpertChoice> choices;  // by ascending row
  Bytes inputs;
};

// One partial sum a row, or nothing if the server lacks an expert.
struct ExpertReply {
  static constexpr MessageKind kKind = 0x0181;
  uint64_t call = 0;
  ByteView partials;
  Tick front = kNoTick;    // how far the call's span has come at this server
  uint32_t expert_ns = 0;  // its usual time for one expert; 0 until measured
  uint32_t held_us = 0;    // from the call's arrival until this reply
  bool asks = false;       // it answers no call, but wants the runner's NextCalls
};

// The earliest tick of a span for which a runner will still send calls. Servers hold that tick for it.
struct NextCalls {
  static constexpr MessageKind kKind = 0x0182;
  PartId span = 0;
  Tick tick = kNoTick;
  bool needs_team = false;  // it has too many rows to read their experts alone
};

// Asks a hub to pass a message on, across a cut between two workers.
struct PassOn {
  static constexpr MessageKind kKind = 0x0183;
  Address to;
  MessageKind kind = 0;
  ByteView body;
};

struct PassedOn {
  static constexpr MessageKind kKind = 0x0184;
  Address from;
  MessageKind kind = 0;
  ByteView body;

  Envelope opened() const { return {from, kind, body}; }
};

// Through the hub `via`, or directly if that is nobody.
template <typename Message>
void send_via(Transport& transport, Address via, Address to, const Message& message) {
  if (!via) return transport.send(to, message);
  Bytes body;
  wire::encode(message, body);
  transport.send(via, PassOn{to, Message::kKind, body});
}

}  // namespace moehub
