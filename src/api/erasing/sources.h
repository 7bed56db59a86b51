#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "api/shapes/conversation.h"
#include "protocol/sources_read.h"

namespace moehub {

// Gathers the streams whose text a new request copies, so that a DELETE of any of them finds it, and so
// that their text is not cached without their salt.
//
// A conversation can go on for ever, so a long list is cut. A source's age is the number of the user's turns
// since its text was last added. Truncation drops the oldest exchanges first, so a response with n such turns
// holds no text of an age over n, except from the conversation's start.
class Sources {
 public:
  // `earlier` is the request of the stream that is mentioned. `read_wall` is as in OldestSource.
  void add(const Mention& mention, const Request& earlier, Micros read_wall = kNever);
  // Call after naming it, once it has its prompt.
  ApiResult<> give_to(Request& request) const;
  // Call after that.
  SourcesRead read_for(const Request& request) const;

 private:
  void add_previous(const StreamId& id, const Request& earlier);
  // Of those whose text it may hold. `step` is what this request adds to the earlier ones' ages.
  std::map<StreamId, uint32_t> ages_after(uint32_t step) const;

  std::vector<StreamId> mentioned_;
  std::map<StreamId, uint32_t> read_in_;  // as in SourcesRead
  std::set<StreamId> behind_items_;       // an item of a stream's input may be from any of its sources
  // An answer is no copy of these. But it is erased with them, and then so must a copy of it be.
  std::set<StreamId> behind_answers_;
  std::vector<StreamId> earlier_turns_;  // the sources of the previous response
  std::vector<uint32_t> earlier_ages_;   // of those
  std::optional<StreamId> previous_;
  bool previous_may_be_first_ = false;
  std::set<std::string> salts_;             // of those mentioned
  std::map<GroupId, OldestSource> oldest_;  // of those mentioned
  Micros shortest_deadline_ = kNever;       // of those mentioned
};

}  // namespace moehub
