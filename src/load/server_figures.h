#pragma once

// What the cluster says of itself over a run, from differences of /status.

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "load/target.h"

namespace moehub {

struct ServerFigures {
  std::string layout;  // empty if no /status answered
  double round_trips_per_token = 0;
  double round_trip_us = 0;
  // By their JSON pointer below "counters". Only their ratios mean something after a merge.
  std::map<std::string, double> counters;

  double counter(const std::string& name) const;
  double ratio(const std::string& numerator, const std::string& denominator) const;
  void merge(const ServerFigures& other);
};

struct StatusSample {
  size_t endpoint = 0;
  uint32_t group = 0;
  size_t groups = 0;  // in the cluster
  ServerFigures figures;
};

// From the first few endpoints, at once; those that do not answer are left out.
std::vector<StatusSample> sample_status(const Target& target);
ServerFigures status_difference(const std::vector<StatusSample>& before,
                                const std::vector<StatusSample>& after);
// 0 unless both samples cover every group.
uint64_t prompt_tokens_computed(const std::vector<StatusSample>& before,
                                const std::vector<StatusSample>& after);

}  // namespace moehub
