#pragma once

#include <set>
#include <vector>

#include "api/shapes/conversation.h"
#include "protocol/sources_read.h"

namespace moehub {

// Gathers the streams whose text a new request copies, so that a DELETE of any of them finds it, and so
// that their text is not cached without their salt.
class Sources {
 public:
  // `earlier` is the request of the stream that is mentioned.
  void add(const Mention& mention, const Request& earlier);
  // Call after naming it, once it has its prompt.
  ApiResult<> give_to(Request& request) const;
  SourcesRead read() const;

 private:
  std::vector<StreamId> mentioned_;
  std::set<StreamId> behind_items_;  // an item of a stream's input may be from any of its sources
  // An answer is no copy of these. But it is erased with them, and then so must a copy of it be.
  std::set<StreamId> behind_answers_;
  std::vector<StreamId> earlier_turns_;  // the sources of the previous response
  std::set<std::string> salts_;          // of those mentioned
  Micros oldest_wall_ = kNever;          // of those mentioned
  Micros shortest_deadline_ = kNever;    // likewise
};

}  // namespace moehub
