#pragma once

#include <map>
#include <vector>

#include "groups/chooser.h"

namespace moehub {

// Judges the other nodes' control lanes that one API lane reads from. Leaving one is always safe and costs
// its streams a step, so it is advised within tens of milliseconds, but only while another coordinator of the
// group is known to do better. Trouble that all share, or that is this lane's own, then moves nobody.
class CoordinatorWatch {
 public:
  enum class Trouble : uint8_t {
    kGone,        // silent for so long that its readers must leave, even with nowhere to go
    kSilent,      // frozen, or cut off from this lane
    kStarved,     // it answers, but none of its streams gets a token
    kNotServing,  // it says so, as in a drain
    kLagging,     // it says so, and has compared itself with its peers
  };
  struct Finding {
    NodeId node = 0;
    Trouble trouble = Trouble::kGone;
  };

  CoordinatorWatch(const Chooser& chooser, const Clock& clock, Transport& transport)
      : chooser_(chooser), clock_(clock), transport_(transport) {}

  void add_reader(NodeId node);
  // `flowing`: on_tokens was called for this reader.
  void remove_reader(NodeId node, bool flowing);
  // Returns a time before which the message was not sent. A link keeps its order, so that is when the last
  // question to be answered was put.
  Micros on_heard(NodeId node, Micros now);
  // `gap` is since the reader's previous tokens from there, and absent for its first.
  void on_tokens(NodeId node, std::optional<Micros> gap, Micros now);
  void note_gap(NodeId node, Micros gap);
  void on_answer(NodeId node, const StillHere& answer);
  // For a while, and then until it says that it serves, new readers should go elsewhere.
  void doubt(NodeId node);

  // Whether it has been heard just now. If not, it is asked.
  bool is_in_touch(NodeId node);

  bool knows(NodeId node) const { return remotes_.contains(node); }
  bool doubts(NodeId node) const;
  Micros next_look() const { return remotes_.empty() ? kNever : next_look_; }
  // Asks whoever is due. A finding is repeated for as long as it holds and the coordinator has readers.
  std::vector<Finding> look();

 private:
  struct Remote {
    Micros* usual_gap = nullptr;  // its group's
    uint32_t readers = 0;
    uint32_t flowing = 0;
    Micros used_at = 0;
    Micros heard_at = 0;       // or since when it is awaited; put off by this lane's own delays
    Micros asked_in_vain = 0;  // for how long since then, which only a freeze does not count towards
    Micros in_touch_until = 0;
    Micros token_at = 0;
    Micros asked_at = 0;
    Micros answered_as_of = 0;
    Micros longest_lull = 0;  // of recent silences that ended; it fades
    Micros serving_as_of = 0;
    Micros unfit_since = kNever;  // by its own word
    bool lags = false;
    Micros suspected_at = 0;  // the last time
    Micros doubted_until = 0;
  };
  // It is looked into after half of `limit`, and acted on after all of it.
  struct Symptom {
    Trouble trouble;
    Micros since;
    Micros limit;
  };

  Remote& remote_at(NodeId node, Micros now);
  std::optional<Symptom> symptom_of(const Remote& remote, Micros now) const;
  bool another_does_better(NodeId node, const Symptom& symptom, Micros now);
  void ask(NodeId node, Remote& remote, Micros now);

  const Chooser& chooser_;
  const Clock& clock_;
  Transport& transport_;
  std::map<NodeId, Remote> remotes_;
  std::map<GroupId, Micros> usual_gaps_;  // between one reader's tokens; each starts high, for slow models
  Micros looked_at_ = 0;
  Micros next_look_ = 0;
};

}  // namespace moehub
