#pragma once

#include <functional>
#include <vector>

#include "engine/hub/departures.h"
#include "engine/hub/detours.h"
#include "engine/hub/flex_turns.h"
#include "engine/hub/flights.h"
#include "engine/hub/piece_queue.h"
#include "model/weights.h"

namespace moehub {

// Sends a hub's waiting steps in batches, as far as its Allowance goes, and tells the scheduler how they
// fare.
class StepSender {
 public:
  // As in Recovery.
  using KeepToTrack = std::function<bool(HubStream&, Micros now)>;

  StepSender(const EngineContext& context, const HeadWeights& head, const HubStreams& streams,
             Flights& flights, HubReport& report, KeepToTrack keep_to_track);

  void allow(const Allowance& allowance, Micros now);
  void add_decoding(const HubStream& stream);
  void add_pieces(const HubStream& stream) { pieces_.add(stream); }
  // Every waiting decoding stream, to be added again.
  std::vector<Ticket> take_decoding() { return departures_.take_all(); }
  // Each flight ends with one of these.
  void note_landed(const Flight& flight, Micros now);
  void note_back(const Flight& flight, Micros now);
  void suspect(const Route& route, Micros now) { detours_.suspect(route, now); }
  Micros poll(Micros now);
  // Those that wait for nothing but the budget.
  std::vector<StreamId> held_streams() const;

 private:
  void send_pieces();
  void send_decoding(const Route& route, std::span<const Ticket> tickets);
  void count_gap(const HubStream& stream);
  void add_step(Flight& flight, HubStream& stream, uint32_t count);
  void send(Flight flight);
  Micros report_load();

  EngineContext context_;
  Tuning tuning_;
  const HeadWeights& head_;
  const HubStreams& streams_;
  Flights& flights_;
  HubReport& report_;
  KeepToTrack keep_to_track_;
  size_t row_bytes_;
  Micros now_ = 0;  // of the present poll
  Allowance allowance_;
  Departures departures_;
  PieceQueue pieces_;
  FlexTurns flex_;
  Detours detours_{context_.delays};
  StepBatch batch_;

  HubLoad load_;
  uint32_t landed_steps_ = 0;  // since the last report
  Micros landed_us_ = 0;
  Micros report_at_ = kNever;
};

}  // namespace moehub
