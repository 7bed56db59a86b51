#pragma once

#include <map>
#include <vector>

#include "protocol/groups.h"

namespace moehub {

// What the gateways that follow this coordinator say of their cluster files.
class GatewayFiles {
 public:
  void on_message(const Envelope& envelope, Micros now) {
    envelope.handle<AskForNews>([&](AskForNews& ask) {
      if (ask.file) heard_[envelope.from.node()] = {std::move(*ask.file), now};
      std::erase_if(heard_, [now](const auto& entry) { return !entry.second.is_fresh(now); });
    });
  }

  std::vector<GatewayFile> current(Micros now) const {
    std::vector<GatewayFile> files;
    for (const auto& [gateway, heard] : heard_) {
      if (heard.is_fresh(now)) files.push_back(heard.file);
    }
    return files;
  }

 private:
  struct Heard {
    GatewayFile file;
    Micros at = 0;

    bool is_fresh(Micros now) const { return now - at < kNewsLife; }
  };

  std::map<NodeId, Heard> heard_;
};

}  // namespace moehub
