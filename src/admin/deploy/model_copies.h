#pragma once

// What each host holds at the models' paths. A path says nothing of that, since it can be used again.

#include <map>
#include <string>

#include "admin/deploy/survey.h"

namespace moehub::deploy {

// By folder: this machine's model, or else the one that the hosts have.
std::map<std::string, ModelCopy> wanted_models(const Goal& goal, const Survey& survey);

// Fails if a host has another model at one of the paths. With `only_new_paths`, it overlooks a path that the
// host's cluster file names already.
Result<> check_models_agree(const Goal& goal, const Survey& survey, bool only_new_paths);

// Fails unless the hosts of the cluster's nodes have every weight file of `folder` between them.
Result<> check_nodes_have_weights(const Goal& goal, const Survey& survey, const std::string& folder);

}  // namespace moehub::deploy
