#pragma once

#include <map>

#include "coordinator/awake_clock.h"
#include "coordinator/hosting/hosts.h"
#include "coordinator/serving/stream.h"
#include "coordinator/upkeep/condition.h"
#include "protocol/driving.h"
#include "protocol/handover.h"
#include "protocol/membership.h"
#include "streams/replica.h"

namespace moehub {

// Decides for each opened, unfinished stream whether this coordinator drives it, follows another driver or
// leaves it parked, and carries tokens from its host to the record.
class Driving {
 public:
  Driving(const StreamOptions& options, const Condition& condition, const AwakeClock& clock,
          Transport& transport, Replica& replica, Admissions& admissions, Hosts& hosts);

  // Call after any change to the stream but a new token. Returns when to call again, or kNever if nothing
  // here needs the stream any more.
  Micros review(Stream& stream);
  void stop(Stream& stream);
  // For a stream that Hosts names as due.
  void start_again(Stream& stream);
  void on_lack_of_room(const Stream& stream);

  // Returns 0, unless it is a last token that is held back as LastToken says. Then the stream has stopped,
  // and can wait for that long.
  Micros on_token(Stream& stream, const TokenMade& made);
  // Likewise, for readers that come to a stream whose last token is held back here already.
  Micros keep_holding_back(Stream& stream);
  void forget_overdue_tokens();
  // Their streams then go to a hub once more, which checks them after a conviction.
  void forget_held_tokens();
  // After stream.saved has grown.
  void on_saved(Stream& stream);
  void on_ended(const Stream& stream, const RecordView& record);
  // Follow these with review().
  void on_superseded(Stream& stream, uint64_t number);
  // True if the driver's prompt or replay has got further.
  bool on_intent(Stream& stream, NodeId from, const DriverIntent& intent);
  // `stream` is null if it is not watched here.
  void on_ask(Stream* stream, Address from, const AskDriver& ask);

  void announce_fitness();
  void on_fitness(NodeId peer, const FitToDrive& fitness);
  // A peer that could drive the stream, or 0.
  NodeId fit_peer(const StreamId& id) const;

  // Past it a draining coordinator lets go of everything.
  void set_drain_over(bool over) { drain_over_ = over; }
  const CoordinatorState& totals() const { return totals_; }

 private:
  struct HeldToken {
    TokenMade made;
    Micros created_wall = 0;  // tells its stream from a later one with the same id
    Micros deadline_wall = 0;
  };

  Micros review_as_driver(Stream& stream, bool background);
  Micros review_as_follower(Stream& stream, const RecordView& record);
  Micros take_over(Stream& stream, const RecordView& found);
  // True if no hub could compute it, so that it is being ended.
  bool end_if_invalid(Stream& stream, const RecordView& record);
  void start(Stream& stream);
  void lose(Stream& stream, uint64_t number);
  void stop_hub(Stream& stream);
  Micros wait_for_last_token(Stream& stream) const;
  // Empty unless it is all that the stream lacks.
  std::optional<TokenMade> held_token(const Stream& stream) const;

  const StreamOptions& options_;
  const Condition& condition_;
  const AwakeClock& clock_;
  Transport& transport_;
  Replica& replica_;
  Admissions& admissions_;
  Hosts& hosts_;
  const NodeId self_;
  std::map<NodeId, Micros> fit_until_;
  std::map<StreamId, HeldToken> held_tokens_;  // so that no context is computed again for them
  Micros held_tokens_forgotten_at_ = -kNever;
  bool drain_over_ = false;
  CoordinatorState totals_;
};

}  // namespace moehub
