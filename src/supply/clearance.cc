#include "supply/clearance.h"

#include <algorithm>
#include <utility>

namespace moehub {
namespace {

constexpr Micros kLongestCheck = 60 * kSecond;

}  // namespace

Clearance::Clearance(FetchContext& context, const std::vector<Neighbour>& neighbours, uint64_t fingerprint,
                     Depot::Shortage shortage)
    : context_(context),
      shortage_(std::move(shortage)),
      question_{context.random(), fingerprint},
      canvass_(neighbours, context.clock, [this, &context](NodeId node) {
        context.transport.send(Address::of(node, kSupplyLane), question_);
      }) {
  for (const auto& [name, bytes] : shortage_.set_aside) question_.names.push_back(name);
}

void Clearance::on_message(const Envelope& envelope) {
  const NodeId node = envelope.from.node();
  envelope.handle<TheseFiles>([&](const TheseFiles& answer) {
    if (answer.number != question_.number || !canvass_.note_answer(node)) return;
    if (answer.names.empty() || !holders_.insert(node).second) return;
    // All of them, since just enough would leave a coordinator on this disk at the edge of its reserve.
    for (const std::string& name : answer.names) claims_.push_back({node, name});
  });
  envelope.handle<FileChecked>([&](const FileChecked& answer) {
    if (!check_ || answer.number != check_->number) return;
    const std::string name = std::exchange(check_, {})->claim.name;
    if (!answer.is_intact) return;
    shortage_.bytes -= std::min(shortage_.bytes, shortage_.set_aside.extract(name).mapped());
    held_elsewhere_.push_back(name);
  });
}

void Clearance::check_next_claim() {
  while (!check_ && !claims_.empty()) {
    const Claim claim = claims_.front();
    claims_.pop_front();
    if (!shortage_.set_aside.contains(claim.name)) continue;
    const CheckFile request{context_.random(), question_.fingerprint, claim.name};
    check_ = {claim, request.number, context_.clock.now() + kLongestCheck};
    context_.transport.send(Address::of(claim.holder, kSupplyLane), request);
  }
}

void Clearance::on_link_down(Address peer) {
  canvass_.note_link_down(peer.node());
  if (check_ && check_->claim.holder == peer.node()) check_->given_up_at = 0;
}

Micros Clearance::poll() {
  canvass_.poll();
  if (check_ && check_->given_up_at <= context_.clock.now()) {
    std::erase_if(claims_, [&](const Claim& claim) { return claim.holder == check_->claim.holder; });
    check_.reset();
  }
  check_next_claim();
  if (check_) return std::min(check_->given_up_at, canvass_.poll());
  if (shortage_.bytes == 0) {
    outcome_ = held_elsewhere_;
  } else if (canvass_.is_exhausted()) {
    outcome_.emplace();
  }
  return canvass_.poll();
}

}  // namespace moehub
