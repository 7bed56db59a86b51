#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "engine/holdings.h"

namespace moehub {

// The weights with which one sample is repeated: those that the node holds and, if it has a source, whichever
// others the sample turns out to need. Reading those blocks. Each call gives nothing if it has no such
// weights.
class SampleWeights {
 public:
  std::vector<std::shared_ptr<const PartWeights>> parts;
  const HeadWeights* hub = nullptr;
  std::shared_ptr<const TensorSource> source;

  const LayerWeights* layer(uint32_t layer);
  // Among others.
  const ExpertWeights* expert(uint32_t layer, uint32_t expert);
  const HeadShare* head_share(IdRange ids);
  // With the whole output matrix, if asked. A hub lacks that if the head `is_split`.
  const OutputHead* head(bool with_matrix, bool is_split);
  std::optional<Bytes> embedding(const ModelConfig& config, Token token) const;

 private:
  std::optional<LayerWeights> layer_;
  std::deque<ExpertWeights> experts_;
  std::optional<HeadShare> share_;
  std::optional<OutputHead> head_;
};

}  // namespace moehub
