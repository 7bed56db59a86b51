#pragma once

// Which hosts are this cluster's. An address does not say, since a machine can go from one cluster to another
// with its files. The secret in those files does. It does no I/O.

#include <set>
#include <string>

#include "admin/deploy/former_hosts.h"
#include "admin/deploy/survey.h"

namespace moehub::deploy {

class OurHosts {
 public:
  // `listed` has only the hosts that the goal lists.
  OurHosts(const Goal& goal, const Survey& listed, const FormerHosts& former);

  bool has(const HostState& host) const;
  // Takes out the hosts that have another cluster's nodes or gateway, and returns why, by host.
  std::map<std::string, std::string> take_out_strangers(Survey& listed) const;
  // Adds those that a file of this cluster still lists, and drops those that the goal has.
  void note_former_hosts(const Survey& listed, FormerHosts& former) const;

 private:
  const Goal& goal_;
  std::set<std::string> secrets_;  // marks of the present ones, and of earlier ones
};

}  // namespace moehub::deploy
