#pragma once

#include <cstdint>
#include <map>

#include "streams/records/record.h"

namespace moehub {

// The memory that unfinished requests may take, shared between owners. An owner may add a request only while
// it holds less than is left. So one alone gets half, n that keep asking get 1/(n + 1) each, and there is
// room for the next owner without ending anybody's stream.
class RequestBudget {
 public:
  // Their summaries must fit in one message.
  static constexpr uint64_t kMostRequests = 200'000;

  explicit RequestBudget(uint64_t most_bytes) : most_bytes_(most_bytes) {}

  void add(const Request& request) {
    for (Use* use : {&total_, &owners_[request.owner]}) {
      ++use->requests;
      use->bytes += bytes_of(request);
    }
  }

  void remove(const Request& request) {
    Use& own = owners_.at(request.owner);
    for (Use* use : {&total_, &own}) {
      --use->requests;
      use->bytes -= bytes_of(request);
    }
    if (own.requests == 0) owners_.erase(request.owner);
  }

  bool is_full() const { return !leaves_more_than({}); }

  bool has_room_for(OwnerId owner) const {
    const auto own = owners_.find(owner);
    return leaves_more_than(own == owners_.end() ? Use{} : own->second);
  }

 private:
  struct Use {
    uint64_t requests = 0;
    uint64_t bytes = 0;
  };

  bool leaves_more_than(Use use) const {
    return total_.requests + use.requests < kMostRequests && total_.bytes + use.bytes < most_bytes_;
  }

  uint64_t most_bytes_;
  Use total_;
  std::map<OwnerId, Use> owners_;
};

}  // namespace moehub
