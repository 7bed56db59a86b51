#pragma once

#include <functional>
#include <vector>

#include "engine/guess/prices.h"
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
  struct Callbacks {
    std::function<bool(HubStream&, Micros now)> keep_to_track;  // as in Recovery
    // A step has left whose row gives the stream's next token.
    std::function<void(HubStream&)> on_token_awaited;
  };

  StepSender(const EngineContext& context, const HeadWeights& head, const HubStreams& streams,
             const RouteTable& routes, Flights& flights, HubReport& report, Callbacks callbacks);

  void allow(const Allowance& allowance, Micros now);
  void on_roster(const Roster& roster);
  void add_decoding(const HubStream& stream);
  void add_pieces(const HubStream& stream) { pieces_.add(stream); }
  // Whether the budget lets the stream take its steps as fast as they come.
  bool lets_run_free(const HubStream& stream) const;
  const GuessPrices& prices_for(const HubStream& stream) const;
  // What is worth guessing after the stream's latest token.
  std::vector<Token> guess_for(HubStream& stream) const;
  // A runner has begun the step for the token that the stream is about to get.
  void note_gone_on(HubStream& stream, Micros now);
  void add_lap(Flight lap, Micros now);
  // Every waiting decoding stream, to be added again.
  std::vector<Ticket> take_decoding() { return departures_.take_all(); }
  // Each flight ends with one of these.
  void note_landed(const Flight& flight, std::span<const Guess> guesses, Micros now);
  void note_back(const Flight& flight, Micros now);
  void suspect(const Route& route, Micros now) { detours_.suspect(route, now); }
  Micros poll(Micros now);
  // Those that wait for nothing but the budget.
  std::vector<StreamId> held_streams() const;

 private:
  Micros period_us() const;
  void send_pieces();
  void send_decoding(const Route& route, std::span<const Ticket> tickets);
  void count_gap(const HubStream& stream);
  void add_step(Flight& flight, HubStream& stream, uint32_t count);
  void add_guess(HubStream& stream);
  void send(Flight flight);
  void review_prices();
  Micros report_load();

  EngineContext context_;
  const Tuning& tuning_ = context_.tuning;
  const HeadWeights& head_;
  const HubStreams& streams_;
  const RouteTable& routes_;
  Flights& flights_;
  HubReport& report_;
  Callbacks callbacks_;
  size_t row_bytes_;
  Micros now_ = 0;  // of the present poll
  Allowance allowance_;
  Departures departures_;
  PieceQueue pieces_;
  FlexTurns flex_;
  Detours detours_{context_.delays};
  StepBatch batch_;
  uint32_t streams_in_laps_ = 0;
  std::vector<Address> holders_;
  GuessPricer pricer_{context_.config, context_.layout, context_.settings};
  GuessPrices prices_;

  HubLoad load_;
  uint32_t landed_steps_ = 0;  // since the last report
  Micros landed_us_ = 0;
  Micros report_at_ = kNever;
};

}  // namespace moehub
