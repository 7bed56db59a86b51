#include "supply/model_choice.h"

#include <algorithm>
#include <ranges>

#include <fmt/ranges.h>

namespace moehub {
namespace {

// A node that does not list the folder may only have it at another path. But if a running node lists it, the
// others have probably missed the edit that names a new model, and theirs is the old one.
uint64_t credible_fingerprint(const ThisModel& answer, const ModelAnswers& answers) {
  if (answer.lists_folder) return answer.fingerprint;
  bool is_listed = false;
  for (const ThisModel& other : answers | std::views::values) {
    if (other.lists_folder && other.fingerprint == answer.fingerprint) return answer.fingerprint;
    is_listed |= other.lists_folder && (other.has_started || other.fingerprint != 0);
  }
  return is_listed ? 0 : answer.fingerprint;
}

struct Support {
  std::vector<std::string> names;
  size_t votes = 0;
  size_t votes_by_path = 0;
};

}  // namespace

Result<uint64_t> choose_model(const ModelAnswers& answers, const std::vector<Neighbour>& neighbours,
                              bool votes_itself, bool is_complete) {
  std::map<uint64_t, Support> models;
  size_t voters = votes_itself;
  bool all_have_voted = true;
  for (const Neighbour& neighbour : neighbours) {
    voters += neighbour.votes;
    const auto found = answers.find(neighbour.id);
    if (found == answers.end()) {
      all_have_voted &= !neighbour.votes;
    } else if (const uint64_t fingerprint = credible_fingerprint(found->second, answers)) {
      Support& support = models[fingerprint];
      support.names.push_back(neighbour.name);
      support.votes += neighbour.votes;
      support.votes_by_path += neighbour.votes && found->second.lists_folder;
    }
  }
  std::vector<std::string> camps;
  for (const auto& [fingerprint, support] : models) {
    if (2 * (is_complete ? support.votes : support.votes_by_path) > voters) return fingerprint;
    camps.push_back(fmt::format("{:016x} on {}", fingerprint, fmt::join(support.names, " ")));
  }
  if (models.empty()) return fail("no node has its model");
  if (models.size() > 1)
    return fail(fmt::format("nodes have different models there: {}", fmt::join(camps, ", ")));
  if (is_complete && all_have_voted) return models.begin()->first;
  return fail(fmt::format("there is model {}, but it takes every coordinator's answer to be sure", camps[0]));
}

}  // namespace moehub
