#pragma once

#include <functional>
#include <queue>
#include <utility>
#include <vector>

#include "protocol/reading.h"

namespace moehub {

// Which of a lane's requests are to be advanced in its next poll, or at some time.
class Agenda {
 public:
  // One request's place in it.
  class Item {
   public:
    Item(Agenda& agenda, ReaderId id) : agenda_(agenda), id_(id) {}

    ReaderId id() const { return id_; }
    void wake() {
      if (!std::exchange(due_, true)) agenda_.due_.push_back(id_);
    }
    void wake_at(Micros time) {
      if (time < alarm_at_) agenda_.alarms_.emplace(alarm_at_ = time, id_);
    }

   private:
    friend class Agenda;

    Agenda& agenda_;
    const ReaderId id_;
    bool due_ = false;
    Micros alarm_at_ = kNever;
  };

  bool any_due() const { return !due_.empty(); }
  Micros next_alarm() const { return alarms_.empty() ? kNever : alarms_.top().first; }

  // `find` gives a pointer to what has that id and an item(), or null if it has gone. Those that `advance`
  // wakes wait for the next call.
  template <typename Find, typename Advance>
  void run(Micros now, Find find, Advance advance) {
    for (; next_alarm() <= now; alarms_.pop()) {
      const auto [time, id] = alarms_.top();
      auto* found = find(id);
      if (found == nullptr || found->item().alarm_at_ != time) continue;
      found->item().alarm_at_ = kNever;
      found->item().wake();
    }
    running_.swap(due_);
    for (const ReaderId id : running_) {
      auto* found = find(id);
      if (found == nullptr) continue;
      found->item().due_ = false;
      advance(*found);
    }
    running_.clear();
  }

 private:
  using Alarm = std::pair<Micros, ReaderId>;

  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  std::vector<ReaderId> due_;
  std::vector<ReaderId> running_;
};

}  // namespace moehub
