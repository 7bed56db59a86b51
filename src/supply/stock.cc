#include "supply/stock.h"

#include <algorithm>

#include "model/safetensors.h"
#include "plan/offers.h"
#include "supply/packed_description.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

using Versions = std::array<FileVersion, 2>;

Versions versions_in(const fs::path& folder) {
  return {file_version(folder / kConfigFile), file_version(folder / kManifestFile)};
}

}  // namespace

struct Stock::Model {
  fs::path folder;
  Versions versions;
  uint64_t fingerprint = 0;
  std::map<std::string, FileRecord> weight_files;
  Bytes description;
  OfferedFile described;

  bool has(const std::string& name) const {
    const auto record = weight_files.find(name);
    if (record == weight_files.end()) return name == described.name;
    std::error_code missing;
    return is_weight_file_name(name) && fs::file_size(folder / name, missing) == record->second.bytes;
  }
};

void Stock::configure(const ClusterConfig& config, const RunningModel& running) {
  const auto listing = std::make_shared<Listing>(Listing{config, running});
  for (const Offer& offer : offers_of(config)) listing->folders.push_back(offer.folder);
  if (!running.folder.empty() && std::ranges::count(listing->folders, running.folder) == 0)
    listing->folders.push_back(running.folder);
  const std::lock_guard lock(mutex_);
  listing_ = listing;
}

std::shared_ptr<const Stock::Listing> Stock::listing() const {
  const std::lock_guard lock(mutex_);
  return listing_;
}

std::shared_ptr<const ClusterConfig> Stock::config() const {
  const auto listed = listing();
  return {listed, &listed->config};
}

std::shared_ptr<const Stock::Model> Stock::model_in(const std::string& folder) {
  const Versions versions = versions_in(folder);
  {
    const std::lock_guard lock(mutex_);
    if (const auto known = models_.find(folder);
        known != models_.end() && known->second.model->versions == versions) {
      known->second.is_used = true;
      return known->second.model;
    }
  }
  const Result<ModelDescription> description = read_description(folder);
  if (!description) return nullptr;
  const auto model = std::make_shared<Model>(Model{folder, versions, description->fingerprint,
                                                   description->manifest.files, pack(description->files)});
  model->described = offer_of_description(model->description);
  const std::lock_guard lock(mutex_);
  models_[folder] = {model};
  return model;
}

std::shared_ptr<const Stock::Model> Stock::model_with(uint64_t fingerprint, const std::string& name) {
  const auto listed = listing();
  for (const std::string& folder : listed->folders) {
    auto model = model_in(folder);
    if (model && model->fingerprint == fingerprint && model->has(name)) return model;
  }
  return nullptr;
}

ThisModel Stock::answer(const WhichModel& question) {
  const auto listed = listing();
  const auto& [config, running, folders] = *listed;
  ThisModel answer{.folder = question.folder,
                   .lists_folder = std::ranges::count(folders, question.folder) > 0,
                   .has_started = running.fingerprint != 0};
  const bool knows_group =
      question.group ? !config.coordinators(*question.group).empty() : question.is_top_level;
  if (!answer.lists_folder && !knows_group) return answer;
  const std::string& folder = answer.lists_folder ? question.folder : config.model_of(question.group);
  const auto model = model_in(folder);
  answer.fingerprint = folder == running.folder ? running.fingerprint : model ? model->fingerprint : 0;
  if (model && model->fingerprint == answer.fingerprint) answer.description = model->described;
  return answer;
}

TheseFiles Stock::answer(const WhichFiles& question) {
  TheseFiles answer{question.number};
  const auto listed = listing();
  for (const std::string& folder : listed->folders) {
    const auto model = model_in(folder);
    if (!model || model->fingerprint != question.fingerprint) continue;
    std::ranges::copy_if(question.names, std::back_inserter(answer.names),
                         [&](const std::string& name) { return model->has(name); });
  }
  return answer;
}

Chunk Stock::answer(const SendChunk& request) {
  Chunk chunk{request.number};
  const auto model = model_with(request.fingerprint, request.name);
  if (!model || request.bytes > kLargestChunk) return chunk;
  if (request.name != model->described.name) {
    chunk.contents.resize(request.bytes);
    if (!read_file_range(model->folder / request.name, request.offset, chunk.contents))
      chunk.contents.clear();
  } else if (const ByteView all = model->description;
             request.offset <= all.size() && request.bytes <= all.size() - request.offset) {
    const ByteView part = all.subspan(request.offset, request.bytes);
    chunk.contents.assign(part.begin(), part.end());
  }
  return chunk;
}

FileChecked Stock::answer(const CheckFile& request) {
  const auto model = model_with(request.fingerprint, request.name);
  if (!model || !model->weight_files.contains(request.name)) return {request.number};
  return {request.number,
          find_damage(model->folder / request.name, model->weight_files.at(request.name)).empty()};
}

void Stock::forget_unused() {
  const std::lock_guard lock(mutex_);
  std::erase_if(models_, [](const auto& entry) { return !entry.second.is_used; });
  for (auto& [folder, remembered] : models_) remembered.is_used = false;
}

}  // namespace moehub
