#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "api/catalogue.h"
#include "plan/cluster_config.h"

namespace moehub {

// Opens the models that a coordinator's or a gateway's cluster file offers. For one thread.
class ModelShelf {
 public:
  // Only a coordinator has a `data_dir`. `stand_ins` are opened in place of the listed folders that are their
  // keys.
  explicit ModelShelf(std::filesystem::path data_dir, std::map<std::string, std::string> stand_ins = {})
      : data_dir_(std::move(data_dir)), stand_ins_(std::move(stand_ins)) {}

  // A failure changes nothing.
  Result<std::shared_ptr<const Catalogue>> catalogue_for(ClusterConfig config);

 private:
  Result<std::shared_ptr<const ServedModel>> open(const std::string& listed, const Settings& settings) const;
  void keep_running_models(ClusterConfig& config) const;

  const std::filesystem::path data_dir_;
  const std::map<std::string, std::string> stand_ins_;
  std::map<std::string, std::shared_ptr<const ServedModel>> opened_;
  // Of the groups in service. They run those until they restart, whatever an edit says.
  std::map<GroupId, std::string> running_models_;
  std::string running_top_level_;
};

}  // namespace moehub
