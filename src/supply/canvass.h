#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace moehub {

struct Neighbour {
  NodeId id = 0;
  std::string name;
  bool is_near = false;  // of the asker's group
  bool votes = false;    // a coordinator of that group
};

// Puts one question to the near nodes again and again, and to all the others too once those have not helped.
class Canvass {
 public:
  Canvass(const std::vector<Neighbour>& neighbours, const Clock& clock, std::function<void(NodeId)> ask);

  // Both return false for a node that has not been asked.
  bool note_answer(NodeId node) { return settle(node, /*has_answered=*/true); }
  bool note_link_down(NodeId node) { return settle(node, /*has_answered=*/false); }
  Micros poll();

  // Each node that is being asked has answered, or failed to.
  bool is_complete() const;
  // For when the answers do not help. True if there is nobody left to ask or to wait for.
  bool is_exhausted();
  // "; no answer from a, b", or nothing.
  std::string describe_silence() const;
  const std::string& name_of(NodeId node) const { return asked_.at(node).name; }

 private:
  struct Asked {
    std::string name;
    Micros due = 0;  // to be asked again, or to be given up on
    bool is_awaited = false;
    bool is_settled = false;
    bool has_answered = false;
  };

  bool settle(NodeId node, bool has_answered);

  const Clock& clock_;
  const std::function<void(NodeId)> ask_;
  std::map<NodeId, Asked> asked_;
  std::vector<Neighbour> far_;  // until they are asked
};

}  // namespace moehub
