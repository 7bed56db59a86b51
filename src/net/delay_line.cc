#include "net/delay_line.h"

#include <algorithm>
#include <tuple>

#include "net/frames.h"

namespace moehub {
namespace {

constexpr MessageKind kLinkDown = 0;

}  // namespace

bool DelayLine::later(const Item& a, const Item& b) {
  return std::tie(a.due, a.order) > std::tie(b.due, b.order);
}

void DelayLine::hold(Micros due, const Envelope& message) {
  Shelf& shelf = shelves_[filling_];
  heap_.push_back({due, next_order_++, message.from, message.kind, filling_,
                   static_cast<uint32_t>(message.body.size()), shelf.bodies.size()});
  shelf.bodies.insert(shelf.bodies.end(), message.body.begin(), message.body.end());
  ++shelf.items;
  std::push_heap(heap_.begin(), heap_.end(), later);
}

void DelayLine::hold_link_down(Micros due, Address peer) { hold(due, {peer, kLinkDown}); }

void DelayLine::release(Micros now, Actor& actor) {
  while (next_due() <= now) {
    std::pop_heap(heap_.begin(), heap_.end(), later);
    const Item item = heap_.back();
    heap_.pop_back();
    Shelf& shelf = shelves_[item.shelf];
    if (item.kind == kLinkDown) {
      actor.on_link_down(item.from);
    } else {
      actor.on_message({item.from, item.kind, ByteView(shelf.bodies).subspan(item.offset, item.size)});
    }
    if (--shelf.items == 0) recycle(shelf.bodies);
  }
  if (shelves_[filling_].items > 0 && shelves_[1 - filling_].items == 0) filling_ = 1 - filling_;
}

}  // namespace moehub
