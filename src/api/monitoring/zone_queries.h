#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "protocol/zones.h"

namespace moehub {

// An API lane's side of protocol/zones.h. The reports are large, so they keep clear of the control lane.
class ZoneQueries {
 public:
  // Given nothing if the worker does not answer, as one of an older release does not.
  using Done = std::function<void(std::optional<ZoneReport>)>;

  ZoneQueries(const Clock& clock, Transport& transport) : clock_(clock), transport_(transport) {}

  void ask(NodeId worker, Micros since, Done done);
  void on_message(const Envelope& envelope);
  Micros poll();

 private:
  struct Query {
    Micros deadline = 0;
    Done done;
  };

  const Clock& clock_;
  Transport& transport_;
  uint64_t last_query_ = 0;
  std::map<uint64_t, Query> open_;
};

// The body of GET /admin/nodes/{name}/zones.
std::string zones_json(const ZoneReport& report);

}  // namespace moehub
