#include "groups/replacement.h"

#include <fmt/core.h>

#include "protocol/name_is_taken.h"

namespace moehub {

void Replacement::on_message(const Envelope& envelope) {
  envelope.handle<NameIsTaken>(
      [&](const NameIsTaken& taken) { successors_[envelope.from.node()] = taken.address; });
}

void Replacement::update(const GroupTable& table) {
  reason_.clear();
  const std::map<NodeId, std::string> told = std::exchange(successors_, {});
  if (told.empty()) return;
  for (const GroupNews& row : table.groups) {
    if (row.group == table.home || row.fresh()) continue;
    for (const CoordinatorLoad& one : row.coordinators) {
      const auto successor = told.find(one.node);
      if (successor == told.end()) continue;
      successors_.insert(*successor);
      reason_ = fmt::format("this coordinator has been replaced: group {} has one of its name on {}",
                            row.group, successor->second);
    }
  }
}

}  // namespace moehub
