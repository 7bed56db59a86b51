#include "supply/clearance.h"

#include <algorithm>

namespace moehub {

Clearance::Clearance(FetchContext& context, const std::vector<Neighbour>& neighbours, uint64_t fingerprint,
                     Depot::Shortage shortage)
    : shortage_(std::move(shortage)),
      question_{context.random(), fingerprint},
      canvass_(neighbours, context.clock, [this, &context](NodeId node) {
        context.transport.send(Address::of(node, kSupplyLane), question_);
      }) {
  for (const auto& [name, bytes] : shortage_.set_aside) question_.names.push_back(name);
}

void Clearance::on_message(const Envelope& envelope) {
  envelope.handle<TheseFiles>([&](const TheseFiles& answer) {
    if (answer.number != question_.number || !canvass_.note_answer(envelope.from.node())) return;
    // All of them, since just enough would leave a coordinator on this disk at the edge of its reserve.
    for (const std::string& name : answer.names) {
      const auto file = shortage_.set_aside.extract(name);
      if (!file) continue;
      shortage_.bytes -= std::min(shortage_.bytes, file.mapped());
      held_elsewhere_.push_back(name);
    }
  });
}

Micros Clearance::poll() {
  canvass_.poll();
  if (shortage_.bytes == 0) {
    outcome_ = held_elsewhere_;
  } else if (canvass_.is_exhausted()) {
    outcome_.emplace();
  }
  return canvass_.poll();
}

}  // namespace moehub
