#include "api/lane/outbox.h"

#include "base/probe.h"
#include "protocol/backlog.h"
#include "protocol/gateway.h"

namespace moehub {

void Outbox::send_bytes(Address to, MessageKind kind, ByteView body) {
  if (to.node() == self().node()) return lane_.send_bytes(to, kind, body);
  if (kind == Detach::kKind) {
    const auto queue = waiting_.find(to);
    const auto is_its = [reader = reader_in(body)](const Waiting& one) { return one.reader == reader; };
    if (queue != waiting_.end() && queue->second.remove_if(is_its)) return;
  }
  if (!needs_clients_key(kind)) return lane_.send_bytes(to, kind, body);

  Waiting request{reader_in(body), gateway_ ? OnBehalf::kKind : kind};
  const Reading& reading = find_reading_(request.reader);
  if (gateway_) {
    encode_message(OnBehalf{reading.key, kind, body}, request.body);
  } else {
    request.body.assign(body.begin(), body.end());
  }
  if (has_room_for(body.size(), lane_, to)) return lane_.send_bytes(to, request.kind, request.body);
  MOEHUB_PROBE("api.request_waited_for_room");
  waiting_[to].push(reading.caller->owner(), std::move(request));
}

bool Outbox::send_waiting() {
  for (auto& [peer, queue] : waiting_) {
    while (!queue.empty() && has_room_for_large(lane_, peer)) {
      const Waiting request = queue.pop();
      lane_.send_bytes(peer, request.kind, request.body);
    }
  }
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
  return !waiting_.empty();
}

}  // namespace moehub
