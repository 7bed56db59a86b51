#pragma once

#include <map>

#include "protocol/experts.h"

namespace moehub {

// What some runners have lately said that they bring to a round.
class TeamLoad {
 public:
  // It counts until `lapses_at`.
  void hear(Address runner, const NextCalls& next, Micros lapses_at) {
    if (next.needs_team) needs_team_until_ = lapses_at;
    Heard& heard = runners_[runner];
    heard.load.prompts = next.load.prompts;
    heard.prompts_until = lapses_at;
    // Streams that are late in coming back still count.
    if (next.load.streams == 0) return;
    heard.load.streams = next.load.streams;
    heard.streams_until = lapses_at;
  }

  bool needs_team(Micros now) const { return now < needs_team_until_; }
  RoundLoad sum(Micros now) const {
    RoundLoad all;
    for (const auto& [runner, heard] : runners_) {
      if (now < heard.streams_until) all.streams += heard.load.streams;
      if (now < heard.prompts_until) all.prompts += heard.load.prompts;
    }
    return all;
  }

 private:
  struct Heard {
    RoundLoad load;
    Micros streams_until = 0;
    Micros prompts_until = 0;
  };

  std::map<Address, Heard> runners_;
  Micros needs_team_until_ = 0;
};

}  // namespace moehub
