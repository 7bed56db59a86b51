#pragma once

#include <map>

#include "api/front.h"
#include "api/requests/reading.h"

namespace moehub {

// One API lane's requests whose keys are at their `max_streams`. The first of each key keeps asking its
// counter, which holds the order between lanes.
class SlotLines {
 public:
  // Looks for the streams that a retry would join, which may have other ids than its own.
  using FindStreams = std::function<void(std::function<void(std::vector<StreamId>)> found)>;

  SlotLines(const Front& front, const Clock& clock, KeyLimits& limits)
      : front_(front), clock_(clock), limits_(limits) {}

  // As KeyLimits::take(), but it waits for slots while the key's line moves. If the client leaves meanwhile,
  // `then` may not be called. Any `find` is called once, if it has to wait.
  void take(const Reading& reading, Precedence precedence, std::vector<StreamId> streams, uint32_t prompts,
            KeyLimits::Then then, FindStreams find = {});
  void refuse_all(const ApiError& error);
  Micros poll();

 private:
  using Place = std::tuple<OwnerId, SlotTurn, uint64_t>;
  struct Waiter {
    std::shared_ptr<HttpExchange> exchange;
    std::shared_ptr<Caller> caller;
    std::string key;
    std::vector<StreamId> streams;
    uint32_t prompts = 0;
    KeyLimits::Then then;
    Micros came_at = 0;
    FindStreams find;
    QueuePlaces::Place place;  // once it has been refused
    ApiError refusal;
    uint64_t want = 0;  // its latest
    bool is_asking = false;
    bool has_new_streams = false;  // for which it has not asked
    Micros doubted_until = 0;      // by then a client that has left has answered a knock with a reset
  };

  void ask(const Place& place, Waiter& waiter);
  void on_answer(const Place& place, ApiResult<std::vector<KeyLimits::Slot>> slots);
  void on_found(const Place& place, std::vector<StreamId> streams);
  void note_if_leaving(const Place& place);
  bool may_ask(const Waiter& waiter) const;
  void let_first_ask(OwnerId owner);
  bool has_waited_enough(const Place& place, const Waiter& waiter) const;
  bool ends_wait(const Place& place, const Waiter& waiter) const;

  const Front& front_;
  const Clock& clock_;
  KeyLimits& limits_;
  std::map<Place, Waiter> waiters_;
  uint64_t last_number_ = 0;
  Micros next_look_ = 0;
};

}  // namespace moehub
