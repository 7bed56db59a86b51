#pragma once

#include <functional>
#include <map>
#include <set>

#include "coordinator/admitting/admission.h"
#include "protocol/groups.h"
#include "streams/replica.h"

namespace moehub {

// Holds a follow-up until the groups that it copies from have marked its sources, and marks those of other
// groups' follow-ups. So a DELETE can tell that a group which does not answer holds no copy.
class CopyDesk {
 public:
  using PassOn = std::function<void(Address from, Submit& submit)>;

  // `table` is kept up to date.
  CopyDesk(const Clock& clock, Transport& transport, Replica& replica, const GroupTable& table, uint64_t seed,
           PassOn pass_on)
      : clock_(clock),
        transport_(transport),
        replica_(replica),
        table_(table),
        pass_on_(std::move(pass_on)),
        numbers_(seed) {}

  // Passes it on, now or later, or refuses it.
  void on_submit(Address from, Submit& submit);
  void on_message(const Envelope& envelope);
  void on_link_down(Address lane);
  // Call a few times a second.
  void tick();

 private:
  struct Held {
    ReaderKey key;
    Submit submit;
    std::set<StreamId> unmarked;
    Micros came_at = 0;
    size_t turn = 0;
    bool is_doomed = false;           // so it waits for its denial to be saved
    std::map<GroupId, Micros> leads;  // the most by which each group's time is ahead of this one's
  };

  void ask(uint64_t number, Held& held);
  void on_asked(Address from, const AskToCopy& ask);
  void on_marked(const CopyMarked& answer);
  void deny(uint64_t number, Held& held);
  void release(uint64_t number);
  void release_those_that_need_no_marks();
  void keep_marks_in_force();

  const Clock& clock_;
  Transport& transport_;
  Replica& replica_;
  const GroupTable& table_;
  const PassOn pass_on_;
  std::map<uint64_t, Held> held_;
  uint64_t numbers_;
};

}  // namespace moehub
