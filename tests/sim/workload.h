#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "load/history.h"
#include "model/synthetic.h"
#include "node/assembly.h"
#include "sim/dice.h"
#include "text/tokenizer.h"

namespace moehub {

// An admin erases all of this owner's streams at once.
constexpr OwnerId kLeavingOwner = 3;

// What many seeds share: a micro model, and requests with the reference's answers to them.
class Workload {
 public:
  struct Sample {
    Generation generation;
    ExpectedAnswer answer;
    std::vector<uint64_t> checksums;
  };
  // The samples before this one are short. The rest wrap the cache rings and share prefixes.
  static constexpr uint32_t kFirstLongSample = 40;

  // The engine schedules and checkpoints a heavy model differently. A head of over 64 ids is split.
  explicit Workload(bool heavy, uint32_t vocabulary = 64);
  static Workload with_latent_attention();
  // Some of its prompts count as long, by the engine's own limits.
  static Workload with_long_prompts();

  const ModelConfig& model() const { return model_; }
  // The answers stay the same, so only the engine's choices change.
  Workload& with_large_experts(bool are_large) {
    model_.counts_as_large = are_large;
    return *this;
  }
  // Its first ids are the model's.
  const Tokenizer& tokenizer() const { return *tokenizer_; }
  const std::vector<Sample>& samples() const { return samples_; }
  std::shared_ptr<const TensorSource> source() const { return {std::shared_ptr<void>(), &source_}; }
  const HubWeights& hub_weights(const Layout& layout);
  const LoadedPart& part(const Layout& layout, PartId part);

 private:
  explicit Workload(const ModelConfig& config);
  void add_sample(std::vector<Token> prompt, uint32_t new_tokens, uint32_t max_tokens, Dice& dice);

  SyntheticWeights source_;
  ModelConfig model_ = source_.config();
  std::shared_ptr<const Tokenizer> tokenizer_ = Tokenizer::synthetic();
  std::vector<Sample> samples_;
  std::map<LayoutKind, HubWeights> hub_weights_;
  std::map<std::tuple<LayoutKind, size_t, size_t, PartId>, LoadedPart> parts_;
};

struct Workloads {
  Workload light{false};
  Workload heavy{true};
  Workload light_split{false, 700};
  Workload heavy_split{true, 700};
  Workload latent = Workload::with_latent_attention();
  std::optional<Workload> long_prompts;  // takes the place of the others

  Workload& for_seed(uint64_t seed, bool wants_large_experts) {
    if (long_prompts) return long_prompts->with_large_experts(wants_large_experts || seed % 4 != 0);
    // The checks that always run the first seeds keep their models.
    const bool is_pinned = seed <= 1000;
    const bool are_large = wants_large_experts || (!is_pinned && seed % 2 == 0);
    if (!is_pinned && seed % 11 == 0) return latent.with_large_experts(are_large);
    if (seed % 3 != 0 && !wants_large_experts) return seed % 5 == 0 ? light_split : light;
    const bool splits_head = seed % 5 == 0 || (are_large && seed % 5 < 3);
    return (splits_head ? heavy_split : heavy).with_large_experts(are_large);
  }
};

}  // namespace moehub
