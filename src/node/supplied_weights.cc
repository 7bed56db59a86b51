#include "node/supplied_weights.h"

#include "base/files.h"
#include "model/description.h"
#include "model/tensors.h"

namespace moehub {
namespace {

// Those that load_part() must read. One that is left out here is still fetched, when it is found missing.
std::set<std::string> groups_of(const ModelConfig& model, const Layout& layout, PartId part) {
  std::set<std::string> groups;
  const bool is_span = layout.is_span(part);
  if (is_span && layout.splits_head) groups.insert(head_spec(model).norm.group);
  const Shard extent = is_span ? Shard{layout.spans[part].first_layer, layout.spans[part].layer_count, 0,
                                       layout.shards.empty() ? model.experts : 0}
                               : layout.shard(part);
  for (uint32_t layer = extent.first_layer; layer < extent.first_layer + extent.layer_count; ++layer) {
    if (is_span) groups.insert(layer_spec(model, layer).attention_norm.group);
    for (uint32_t index = 0; index < extent.expert_count && !model.is_dense(layer); ++index)
      groups.insert(expert_spec(model, layer, extent.first_expert + index).down.group);
  }
  return groups;
}

std::set<std::string> groups_of_hubs(const ModelConfig& model, const Layout& layout) {
  std::set<std::string> groups;
  if (layout.kind == LayoutKind::kPerLayer) groups = groups_of(model, layout, 0);
  groups.insert(head_spec(model).norm.group);
  return groups;
}

}  // namespace

Result<> SuppliedWeights::prepare_part(const Layout& layout, PartId part,
                                       const std::set<PartId>& held) const {
  // A coordinator may share the folder.
  std::set<std::string> needed = groups_of_hubs(config(), layout);
  std::set<std::string> unneeded;
  for (PartId other = 0; other < layout.part_count(); ++other)
    (other == part || held.contains(other) ? needed : unneeded).merge(groups_of(config(), layout, other));
  for (const std::string& group : needed) {
    unneeded.erase(group);
    in_use_.claim(weight_file_name(group));
  }
  for (const std::string& group : unneeded) in_use_.release(weight_file_name(group));
  std::erase_if(unneeded,
                [this](const auto& group) { return in_use_.is_claimed_by_another(weight_file_name(group)); });
  return prepare(groups_of(config(), layout, part), unneeded);
}

Result<> SuppliedWeights::prepare_hubs(const Layout& layout) const {
  return prepare(groups_of_hubs(config(), layout), {});
}

Result<> SuppliedWeights::prepare(const std::set<std::string>& groups,
                                  const std::set<std::string>& unneeded) const {
  const std::lock_guard lock(mutex_);
  last_mending_ = {};
  FetchOrder order{folder_, model_.fingerprint};
  for (const std::string& group : groups) {
    if (is_absent(std::filesystem::path(folder_) / weight_file_name(group)))
      order.files.push_back(weight_file_name(group));
  }
  for (const std::string& group : unneeded) order.unneeded.push_back(weight_file_name(group));
  return model_.weightless || order.files.empty() ? Result<>() : fetch_(std::move(order));
}

Result<> SuppliedWeights::mend(const std::string& file) const {
  const std::lock_guard lock(mutex_);
  if (last_mending_) last_mending_ = fetch_({folder_, model_.fingerprint, {file}, /*suspects_damage=*/true});
  return last_mending_;
}

Result<> SuppliedWeights::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  return read_with_parity(tensor, out).map([](uint8_t /*parity*/) {});
}

Result<uint8_t> SuppliedWeights::read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const {
  Result<uint8_t> parity = model_.weights->read_with_parity(tensor, out);
  if (parity) return parity;
  if (const Result<> mended = mend(weight_file_name(tensor.group)); !mended)
    return fail(parity.error().message + "; " + mended.error().message);
  return model_.weights->read_with_parity(tensor, out);
}

}  // namespace moehub
