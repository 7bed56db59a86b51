#include "admin/hosts.h"

#include <algorithm>
#include <map>
#include <sstream>

#include <fmt/format.h>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/files.h"

namespace moehub {
namespace {

struct HostCensus {
  void add(const Host& host, int count) {
    sites[host.site] += count;
    if (!host.rack.empty()) racks[host.rack] += count;
  }

  std::map<std::string, int> sites;
  std::map<std::string, int> racks;
};

}  // namespace

Result<std::vector<Host>> parse_hosts(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return fail("the hosts file is UTF-16; save it as UTF-8");
  std::string unix_text(without_bom(text));
  if (unix_text.find('\n') == std::string::npos) std::ranges::replace(unix_text, '\r', '\n');
  std::vector<Host> hosts;
  std::map<std::string, std::string> spellings;  // by lower case
  std::istringstream lines(unix_text);
  size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    std::istringstream words(line.substr(0, line.find('#')));
    Host host;
    if (!(words >> host.address)) continue;
    for (std::string word; words >> word;) {
      std::string* label = word.starts_with("rack=")   ? &host.rack
                           : word.starts_with("site=") ? &host.site
                                                       : nullptr;
      const std::string name = word.substr(word.find('=') + 1);
      if (label == nullptr || !label->empty() || name.empty() ||
          name.find_first_of("=,;\"'") != std::string::npos)
        return fail(fmt::format("line {} of the hosts file has {:?}: write HOST [rack=NAME] [site=NAME]",
                                number, word));
      const std::string& first = spellings.try_emplace(boost::to_lower_copy(word), word).first->second;
      if (first != word)
        return fail(fmt::format("line {} of the hosts file has {}, and an earlier one {}: spell them alike",
                                number, word, first));
      *label = name;
    }
    if (!hosts.empty() && host.site.empty() != hosts.front().site.empty())
      return fail(fmt::format("line {} of the hosts file: give every host a site, or none", number));
    if (!host.site.empty() && !host.rack.empty()) host.rack = host.site + "/" + host.rack;
    hosts.push_back(std::move(host));
  }
  return hosts;
}

std::vector<Host> spread_hosts(std::vector<Host> hosts, std::span<const uint32_t> sizes,
                               uint32_t coordinators) {
  HostCensus left;
  for (const Host& host : hosts) left.add(host, 1);
  if (left.sites.size() <= 1 && left.racks.empty()) return hosts;
  std::vector<std::vector<Host>> groups(sizes.size());
  std::vector<HostCensus> taken(sizes.size());
  const auto add_to = [&](size_t group) {
    // Among equals, scarce sites and racks are left for other groups.
    const auto best = std::ranges::min_element(hosts, {}, [&](const Host& host) {
      return std::tuple(taken[group].sites[host.site], taken[group].racks[host.rack], -left.sites[host.site],
                        -left.racks[host.rack]);
    });
    taken[group].add(*best, 1);
    left.add(*best, -1);
    groups[group].push_back(*best);
    hosts.erase(best);
  };
  for (uint32_t size = coordinators; size <= std::ranges::max(sizes); ++size) {
    for (size_t group = 0; group < sizes.size(); ++group) {
      while (groups[group].size() < std::min(size, sizes[group])) add_to(group);
    }
  }
  groups.push_back(std::move(hosts));
  std::vector<Host> ordered;
  for (const std::vector<Host>& group : groups) ordered.insert(ordered.end(), group.begin(), group.end());
  return ordered;
}

}  // namespace moehub
