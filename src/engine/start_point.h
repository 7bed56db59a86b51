#pragma once

#include <optional>
#include <vector>

#include "engine/router.h"

namespace moehub {

struct RunnerOffer {
  Address runner;
  SpanOffer offer;
};

// Where a stream can go on from, and who could run each span from there.
struct StartPoint {
  struct Choices {
    std::vector<Router::Candidate> primaries;  // never empty
    std::vector<Router::Candidate> standbys;
  };

  uint32_t position = 0;
  std::vector<Choices> spans;
};

// The latest position, up to `latest`, at which every span has a runner with the earlier rows: in the
// stream's own cache or in a kept prefix. Absent if some span has no runner with room.
std::optional<StartPoint> find_start_point(const std::vector<RunnerOffer>& offers, size_t spans,
                                           uint32_t latest);

}  // namespace moehub
