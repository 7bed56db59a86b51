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
  // For each coordinator, the time of each of its lines, and that of the line before it or 0.
  std::map<std::string, std::map<Micros, Micros>> chains;
  // For each coordinator, the orders that opened its group. These rows name no group.
  std::multimap<std::string, LedgerRow> openings;

  // Whether that coordinator's lines go back to `wall`, or to its first start if it joined later, with none
  // missing between them.
  bool is_whole_since(const std::string& coordinator, Micros wall, bool joined_later = false) const;
};

// From coordinators' logs, with or without what a collector adds. Lines on other things are skipped, and so
// are those with a mark that is not among `marks`, nor said to have come before one of them. It fails, and
// names the line, if one seems to be for a restore but cannot be read.
Result<ClusterLogs> read_logs(std::istream& log, std::set<ClusterMark> marks = {});

}  // namespace moehub
