#pragma once

#include <functional>
#include <vector>

#include "engine/hub/departures.h"
#include "engine/hub/detours.h"
#include "engine/hub/flights.h"
#include "engine/hub/pace.h"
#include "engine/hub/piece_queue.h"
#include "model/weights.h"

namespace moehub {

// Decides which of a hub's waiting steps leave now, and sends them in batches.
class StepSender {
 public:
  // As in Recovery.
  using KeepToTrack = std::function<bool(HubStream&, Micros now)>;

  StepSender(const EngineContext& context, const HeadWeights& head, const HubStreams& streams,
             Flights& flights, HubReport& report, KeepToTrack keep_to_track);

  void add_decoding(const HubStream& stream) { departures_.add(stream); }
  void add_pieces(const HubStream& stream, Micros now) { pieces_.add(stream, now); }
  // Every waiting decoding stream, to be added again.
  std::vector<Ticket> take_decoding() { return departures_.take_all(); }
  void note_back(const Flight& flight);
  void suspect(const Route& route, Micros now) { detours_.suspect(route, now); }
  // Call a few times a second.
  void review_pace();
  Micros poll(Micros now);

 private:
  void send_decoding(const Route& route, std::span<const Ticket> tickets);
  void add_step(Flight& flight, HubStream& stream, uint32_t count);
  void send(Flight flight);

  EngineContext context_;
  Tuning tuning_;
  const HeadWeights& head_;
  const HubStreams& streams_;
  Flights& flights_;
  HubReport& report_;
  KeepToTrack keep_to_track_;
  size_t row_bytes_;
  Micros now_ = 0;  // of the present poll
  Pace pace_;
  Departures departures_;
  PieceQueue pieces_;
  Detours detours_;
  StepBatch batch_;
};

}  // namespace moehub
