#pragma once

#include <iosfwd>
#include <map>
#include <set>
#include <string>

#include "base/result.h"
#include "streams/erasure/erasure_log.h"

namespace moehub {

struct ClusterLogs : Logged {
  std::set<ClusterMark> marks;
  std::map<ClusterMark, size_t> other_clusters_lines;
  std::set<ClusterMark> later_marks;  // of those, the ones that came after one of `marks`
  size_t unmarked_lines = 0;          // of 0.12.0 or earlier, which may be any cluster's
  // For each coordinator, the rows about its own group. `rows` has those about the whole cluster.
  std::multimap<std::string, LedgerRow> own_rows;

  // All that holds for the group with these coordinators.
  Logged of_group(GroupId group, const std::set<std::string>& coordinators) const;
};

// From coordinators' logs, with or without what a collector adds. Lines on other things are skipped. A line
// counts only if its mark is among `marks`, or is said to have come before one of them. Fails, and names the
// line, if one seems to be for a restore but cannot be read.
Result<ClusterLogs> read_logs(std::istream& log, std::set<ClusterMark> marks);

}  // namespace moehub
