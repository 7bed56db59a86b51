#pragma once

#include "protocol/groups.h"

namespace moehub {

// Stands before an API lane and tells it of no other group, so that no stream changes its id.
class OwnGroupOnly final : public Actor {
 public:
  explicit OwnGroupOnly(Actor& lane) : lane_(lane) {}

  void on_message(const Envelope& envelope) override {
    GroupTable table;
    if (!envelope.read(table)) return lane_.on_message(envelope);
    std::erase_if(table.groups, [&](const GroupNews& news) { return news.group != table.home; });
    table.key_holders = {table.home};
    Bytes body;
    encode_message(table, body);
    lane_.on_message({envelope.from, envelope.kind, body});
  }
  void on_link_down(Address peer) override { lane_.on_link_down(peer); }
  Micros poll() override { return lane_.poll(); }

 private:
  Actor& lane_;
};

}  // namespace moehub
