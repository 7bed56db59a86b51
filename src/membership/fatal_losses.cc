#include "membership/fatal_losses.h"

#include <algorithm>
#include <map>

#include <fmt/ranges.h>

namespace moehub {
namespace {

std::vector<std::string> needs_among(const GroupView& view, const std::vector<NodeId>& lost) {
  size_t coordinators = 0;
  size_t left = 0;
  for (const Member& member : view.members()) {
    coordinators += !member.is_worker();
    left += !member.is_worker() && member.live && !holds(lost, member.id);
  }
  std::vector<PartId> last_copies;
  for (PartId part = 0; part < view.layout().part_count(); ++part) {
    const auto keeps_it = [&](const Holder& holder) {
      return holds(holder.parts, part) && !holds(lost, holder.node);
    };
    if (view.copies()[part] > 0 && std::ranges::none_of(view.roster().holders, keeps_it))
      last_copies.push_back(part);
  }
  std::vector<std::string> needs;
  if (view.sees_majority() && 2 * left <= coordinators)
    needs.emplace_back("coordinators that a majority needs");
  if (!last_copies.empty())
    needs.push_back("every copy of layers " + format_layers(layers_of(view.layout(), last_copies)));
  return needs;
}

}  // namespace

std::vector<std::string> find_fatal_losses(const GroupView& view) {
  std::map<std::string, std::vector<NodeId>> units;
  for (const Member& member : view.members()) {
    units[member.config.machine_name()].push_back(member.id);
    if (!member.config.site.empty()) units["the site " + member.config.site].push_back(member.id);
  }
  std::vector<std::string> losses;
  for (const auto& [name, nodes] : units) {
    const size_t workers =
        std::ranges::count_if(nodes, [&](NodeId node) { return view.find(node)->is_worker(); });
    if (std::max(workers, nodes.size() - workers) < 2 || nodes.size() == view.members().size()) continue;
    if (const std::vector<std::string> needs = needs_among(view, nodes); !needs.empty())
      losses.push_back(
          fmt::format("losing {} would pause every stream: it has {}", name, fmt::join(needs, ", and ")));
  }
  return losses;
}

}  // namespace moehub
