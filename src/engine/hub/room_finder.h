#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "engine/hub/runner_watch.h"
#include "engine/hub/shared_prompts.h"
#include "engine/hub/start_point.h"

namespace moehub {

// Reserves cache room for requests that are not saved yet: in every span at two holders, if there are two, so
// that a stream that is acknowledged can run and has a mirror. A request gets all of its room or none, and
// asks again until its coordinator gives up. Then the runners hold what prefixes they have of its prompt, so
// that `cached_tokens` can be saved with it. That includes what another stream is about to compute.
class RoomFinder {
 public:
  struct Found {
    uint32_t track = 0;  // already joined
    std::set<Address> runners;
  };

  RoomFinder(const EngineContext& context, RouteTable& routes, RunnerWatch& watch, SharedPrompts& prompts);

  void find(const FindRoom& request, uint64_t era, Micros now);
  void on_reserved(Address from, const Reserved& answer, Micros now);
  void on_held(Address from, const PrefixesHeld& held, Micros now);
  void give_up(const StreamId& id);
  // Hands the room over to the stream that is starting.
  std::optional<Found> take(const StreamId& id);
  void poll(Micros now);
  Micros next_due() const { return due_.empty() ? kNever : due_.begin()->first; }

  bool empty() const { return searches_.empty(); }
  // Those that have been refused, and have no room yet.
  uint32_t waiting() const;

 private:
  struct Question {
    Address runner;
    PartId span = 0;
    std::optional<Room> answer;
  };
  struct Search {
    enum class Phase : uint8_t { kAsking, kWaiting, kHolding, kFound };

    Reserve request;  // what all of its questions share
    int32_t priority = 0;
    OwnerId owner = 0;
    uint32_t track = 0;
    Phase phase = Phase::kWaiting;
    Micros since = 0;
    Micros due = kNever;
    std::vector<Question> questions;
    std::set<Address> asked;  // in any attempt
    bool was_refused = false;
    std::vector<Address> unanswered;  // about its prefixes
    Address usher;
    bool has_asked_twice = false;
    std::vector<RunnerOffer> held;
    uint32_t cached_tokens = 0;

    const StreamId& id() const { return request.name.stream; }
  };
  // Worst last.
  enum class Outlook : uint8_t { kReserved, kOpen, kLacking, kNever };

  void begin_attempt(Search& search, Micros now);
  void advance(Search& search, Micros now);
  Outlook advance_span(Search& search, PartId span);
  void ask(const Search& search, const Question& question);
  void ask_for_prefixes(Search& search, Micros now);
  bool awaits_prefixes(const Search& search, Micros now) const;
  // False while answers are worth waiting for.
  bool settle_prefix(Search& search, Micros now);
  void wait(Search& search, Micros now);
  void set_due(Search& search, Micros due);
  void tell(const Search& search, bool fits);

  EngineContext context_;
  RouteTable& routes_;
  RunnerWatch& watch_;
  SharedPrompts& prompts_;
  std::map<StreamId, Search> searches_;
  std::set<std::pair<Micros, StreamId>> due_;
  std::set<Address> heard_from_;
  uint64_t last_attempt_ = 0;
  uint32_t routes_version_ = 0;
  std::optional<bool> is_in_outage_;  // absent until every span has had a holder
  Micros held_until_ = 0;
  std::minstd_rand random_;
};

}  // namespace moehub
