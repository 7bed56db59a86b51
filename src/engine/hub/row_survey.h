#pragma once

#include <map>

#include "engine/hub/runner_watch.h"
#include "engine/hub/start_point.h"
#include "protocol/row_search.h"

namespace moehub {

// Tells keepers how many of a stream's blocks this group's runners have.
class RowSurvey {
 public:
  RowSurvey(const EngineContext& context, const RouteTable& routes, RunnerWatch& watch)
      : transport_(context.transport), routes_(routes), watch_(watch) {}

  void on_message(const Envelope& envelope, uint64_t era, Micros now);
  // Returns when to be called again.
  Micros poll(Micros now);

 private:
  struct Survey {
    uint32_t wanted_blocks = 0;
    uint32_t found_blocks = 0;
    Micros doubt_at = 0;
    Micros give_up_at = 0;
    std::vector<Address> unanswered;
    std::vector<RunnerOffer> offers;
  };

  void on_offered(Address from, const RowsOffered& answer);
  bool is_over(const Survey& survey, Micros now) const;

  Transport& transport_;
  const RouteTable& routes_;
  RunnerWatch& watch_;
  std::map<SurveyId, Survey> surveys_;
};

}  // namespace moehub
