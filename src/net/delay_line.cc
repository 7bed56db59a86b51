#include "net/delay_line.h"

#include <algorithm>
#include <tuple>

namespace moehub {
namespace {

constexpr MessageKind kLinkDown = 0;
constexpr size_t kSpareBodies = 256;
constexpr size_t kSpareBodyBytes = 8 << 10;

}  // namespace

bool DelayLine::later(const Item& a, const Item& b) {
  return std::tie(a.due, a.order) > std::tie(b.due, b.order);
}

void DelayLine::hold(Micros due, const Envelope& message) {
  Item& item = heap_.emplace_back(Item{due, next_order_++, message.from, message.kind});
  if (!spare_bodies_.empty()) {
    item.body = std::move(spare_bodies_.back());
    spare_bodies_.pop_back();
  }
  item.body.assign(message.body.begin(), message.body.end());
  std::push_heap(heap_.begin(), heap_.end(), later);
}

void DelayLine::hold_link_down(Micros due, Address peer) { hold(due, {peer, kLinkDown}); }

void DelayLine::release(Micros now, Actor& actor) {
  while (next_due() <= now) {
    std::pop_heap(heap_.begin(), heap_.end(), later);
    Item item = std::move(heap_.back());
    heap_.pop_back();
    if (item.kind == kLinkDown) {
      actor.on_link_down(item.from);
    } else {
      actor.on_message({item.from, item.kind, item.body});
    }
    if (spare_bodies_.size() < kSpareBodies && item.body.capacity() <= kSpareBodyBytes)
      spare_bodies_.push_back(std::move(item.body));
  }
}

}  // namespace moehub
