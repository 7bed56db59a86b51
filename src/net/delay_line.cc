#include "net/delay_line.h"

#include <algorithm>
#include <tuple>

namespace moehub {
namespace {

constexpr MessageKind kLinkDown = 0;

}  // namespace

bool DelayLine::later(const Item& a, const Item& b) {
  return std::tie(a.due, a.order) > std::tie(b.due, b.order);
}

void DelayLine::hold(Micros due, Address from, Frame frame) {
  heap_.push_back({due, next_order_++, from, std::move(frame)});
  std::push_heap(heap_.begin(), heap_.end(), later);
}

void DelayLine::hold_link_down(Micros due, Address peer) { hold(due, peer, {kLinkDown}); }

void DelayLine::release(Micros now, Actor& actor) {
  while (next_due() <= now) {
    std::pop_heap(heap_.begin(), heap_.end(), later);
    const Item item = std::move(heap_.back());
    heap_.pop_back();
    if (item.frame.kind == kLinkDown) {
      actor.on_link_down(item.from);
    } else {
      actor.on_message({item.from, item.frame.kind, item.frame.body});
    }
  }
}

}  // namespace moehub
