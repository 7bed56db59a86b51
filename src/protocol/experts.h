#pragma once

// Between span runners and expert servers.

#include <cstdint>
#include <optional>
#include <vector>

#include "model/partials.h"
#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

// Counts a span's layers, round after round, so that runners can keep in step (engine/experts/ticks.h). It
// only orders the work: any tick gives the same answer.
using Tick = uint64_t;
constexpr Tick kNoTick = 0;

// Rows for some experts of one layer. A call without rows is a probe, and is answered at once.
struct ExpertCall {
  static constexpr MessageKind kKind = 0x0180;
  uint64_t call = 0;  // names these rows and experts; a hedge repeats it
  uint32_t layer = 0;
  Tick tick = kNoTick;
  std::vector<ExpertChoice> choices;  // by ascending row
  Bytes inputs;
};

// A server's usual time to read one expert, and to take one row through it.
struct ExpertCosts {
  uint32_t read_ns = 0;
  uint32_t row_ns = 0;

  double ns(double reads, double rows) const { return reads * read_ns + rows * row_ns; }
};

struct ExpertUse {
  uint16_t expert = 0;
  uint16_t rows = 0;
};

// What a server did for all the runners of a tick.
struct TickReport {
  Tick front = kNoTick;        // how far the span has come at this server
  bool names_steward = false;  // the receiver is to send the next OwnerPlan
  uint32_t held_us = 0;        // from the call's arrival until this reply
  uint32_t late_ns = 0;        // how long its ticks have lately waited for its worker's other work
  ExpertCosts costs;
  std::vector<ExpertUse> experts;
};

// Rows of small experts are short, so that a message costs more than its bytes.
inline PartialSizes reply_sizes(const ModelConfig& config, const Layout& layout) {
  return {config, layout.in_step};
}

// One partial a row, of reply_sizes(), or nothing if the server lacks an expert.
struct ExpertReply {
  static constexpr MessageKind kKind = 0x0181;
  uint64_t call = 0;
  ByteView partials;
  std::optional<TickReport> report;  // in step
};

// What a runner, or a whole team, brings to the next round.
struct RoundLoad {
  uint32_t streams = 0;  // that are decoding
  uint32_t prompts = 0;  // at most one for each runner
};

// The earliest tick of a span for which a runner will still send calls. Servers hold that tick for it.
struct NextCalls {
  static constexpr MessageKind kKind = 0x0182;
  PartId span = 0;
  Tick tick = kNoTick;
  bool needs_team = false;  // it has too many rows to read their experts alone
  RoundLoad load;           // by which the others size their prompts' slices
  Address steward;          // from a spokesman: who is to send the next OwnerPlan
};

// In a wide team a runner sends this to its spokesman instead (engine/experts/spokesman.h).
struct OwnNextCalls {
  static constexpr MessageKind kKind = 0x0188;
  NextCalls next;
  Tick front = kNoTick;
};

// From a server or a spokesman that has long been holding a tick.
struct AskNextCalls {
  static constexpr MessageKind kKind = 0x0185;
  PartId span = 0;
  bool by_spokesman = false;
};

// From one runner to all of its span: whom to call in a layer. An expert that is listed several times has its
// rows dealt among those owners.
struct OwnerPlan {
  static constexpr MessageKind kKind = 0x0186;
  uint32_t layer = 0;
  std::vector<uint16_t> experts;  // ascending
  std::vector<NodeId> owners;     // one for each of those
};

// From a runner that has given up on a server, to the others of its span. They probe it at once, since
// runners with few rows would otherwise hold up the round one after another.
struct ServerIsSilent {
  static constexpr MessageKind kKind = 0x0187;
  Address server;
};

// In a wide team it asks its spokesman to tell them.
struct SilenceToPassOn {
  static constexpr MessageKind kKind = 0x0189;
  PartId span = 0;
  Address server;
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
  encode_message(message, body);
  transport.send(via, PassOn{to, Message::kKind, body});
}

}  // namespace moehub
