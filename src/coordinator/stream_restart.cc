// What becomes of a coordinator's streams when its replica starts again on a salvaged store.

#include "coordinator/stream_service.h"

namespace moehub {

void StreamService::on_restarted() {
  // Until the next assessment, so that nothing is admitted meanwhile.
  condition_ = {.health = {false, "this coordinator is repairing its disk"}, .draining = condition_.draining};
  std::vector<StreamId> watched;
  for (const auto& [id, stream] : streams_) watched.push_back(id);
  for (const StreamId& id : watched) {
    readers_.send_away(streams_.at(id));
    close(streams_.at(id));
  }
}

}  // namespace moehub
