#include "import/latent_conversion.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include <fmt/core.h>

#include "kernels/latent.h"

namespace moehub {
namespace {

using latent::kIndexSize;
using Channels = std::vector<double>;  // a number for each
using Parts = std::map<LatentPart::Tensor, RealMatrix>;

constexpr double kValueOne = 1 << kWholeRowRanges.value_bits;
// Of the index's key, and of DeepSeek's latents, whatever config.json says.
constexpr double kFixedEpsilon = 1e-6;
// Attention's result is still mixed, which makes it up to 32 times as large as a latent.
constexpr double kLatentShrinkage = 0.25;
constexpr double kNoEnergy = 1e-40;

double energy(std::span<const float> row, std::span<const float> gains) {
  double sum = 0;
  for (size_t i = 0; i < row.size(); ++i) sum += double{row[i]} * gains[i] * row[i] * gains[i];
  return sum;
}

void add_squares(std::span<const float> row, Channels& energies) {
  for (size_t i = 0; i < row.size(); ++i) energies[i] += double{row[i]} * row[i];
}

void scale(std::span<float> row, double factor) {
  for (float& weight : row) weight = static_cast<float>(weight * factor);
}

void scale_columns(RealMatrix& matrix, const Channels& factors) {
  for (size_t i = 0; i < matrix.values.size(); ++i)
    matrix.values[i] = static_cast<float>(matrix.values[i] * factors[i % matrix.columns]);
}

// For each channel, the factor that gives its maker and its user equal energies. Their median is 1.
Channels evening(const Channels& made, const Channels& used) {
  constexpr double kMost = 256;
  Channels factors(made.size());
  for (size_t i = 0; i < factors.size(); ++i)
    factors[i] = std::sqrt(std::sqrt((used[i] + kNoEnergy) / (made[i] + kNoEnergy)));
  Channels sorted = factors;
  std::ranges::sort(sorted);
  for (double& factor : factors) factor = std::clamp(factor / sorted[sorted.size() / 2], 1 / kMost, kMost);
  return factors;
}

// One layer. Every change leaves the float model as it is.
class LayerConversion {
 public:
  LayerConversion(const Architecture& architecture, const Checkpoint& checkpoint, uint32_t layer)
      : architecture_(architecture), checkpoint_(checkpoint), from_(architecture, layer), layer_(layer) {}

  Result<Parts> run() && {
    read();
    if (!outcome_) return tl::unexpected(outcome_.error());
    scale_scores();
    even_rotated_pairs();
    even_heads();
    if (config_.has_index(layer_)) convert_index();
    share_query_gains();
    share_latent_gains();
    match_epsilons();
    split_keys_and_values();
    parts_[LatentPart::kLatents] = std::move(latents_);
    parts_[LatentPart::kQueries] = std::move(queries_);
    return std::move(parts_);
  }

 private:
  size_t first_rotated() const { return sizes_.query + sizes_.cached; }
  size_t first_index_key() const { return first_rotated() + config_.head_size; }
  size_t query_size() const { return sizes_.plain_key + config_.head_size; }
  std::span<float> query(size_t head, size_t i) { return queries_[head * query_size() + i]; }
  std::span<float> key(size_t head, size_t i) {
    return expanded_[head * (sizes_.plain_key + sizes_.value) + i];
  }
  std::span<float> value(size_t head, size_t i) { return key(head, sizes_.plain_key + i); }

  void visit_rows(const Ingredient& ingredient, const std::function<void(std::span<const float>)>& visit) {
    if (!outcome_) return;
    outcome_ = for_each_row(checkpoint_, ingredient, [&](const WeightRow& row) {
      visit(row.weights);
      return Result<>();
    });
  }

  void append(const Ingredient& ingredient, RealMatrix& to) {
    to.columns = ingredient.columns();
    to.values.reserve(to.values.size() + ingredient.rows * to.columns);
    visit_rows(ingredient, [&](auto row) { to.values.insert(to.values.end(), row.begin(), row.end()); });
  }

  void read() {
    append(from_.input_layernorm, input_gains_);
    append(from_.q_a_proj, latents_);
    append(from_.kv_a_proj_with_mqa, latents_);
    append(from_.q_a_layernorm, query_gains_);
    append(from_.kv_a_layernorm, latent_gains_);
    append(from_.q_b_proj, queries_);
    append(from_.kv_b_proj, expanded_);
    output_energies_.resize(from_.o_proj.columns());
    visit_rows(from_.o_proj, [&](auto row) { add_squares(row, output_energies_); });
    if (!config_.has_index(layer_)) return;
    append(from_.wk, latents_);
    append(from_.weights_proj, latents_);
    append(from_.wq_b, queries_);
    append(from_.k_norm, parts_[LatentPart::kIndexNorm]);
    append(from_.k_norm_bias, parts_[LatentPart::kIndexBias]);
  }

  // A score counts octaves.
  void scale_scores() {
    const double factor = architecture_.query_multiplier / std::sqrt(query_size()) * std::numbers::log2e;
    const double of_turned = architecture_.turned_multiplier * architecture_.turned_multiplier;
    for (size_t row = 0; row < config_.query_heads * query_size(); ++row)
      scale(queries_[row], factor * (row % query_size() < sizes_.plain_key ? 1 : of_turned));
  }

  void even_rotated_pairs() {
    Channels made(config_.head_size / 2);
    Channels used(made.size());
    for (size_t i = 0; i < config_.head_size; ++i) {
      made[i / 2] += energy(latents_[first_rotated() + i], input_gains_.values);
      for (size_t head = 0; head < config_.query_heads; ++head)
        used[i / 2] += energy(query(head, sizes_.plain_key + i), query_gains_.values);
    }
    const Channels factors = evening(made, used);
    for (size_t i = 0; i < config_.head_size; ++i) {
      scale(latents_[first_rotated() + i], factors[i / 2]);
      for (size_t head = 0; head < config_.query_heads; ++head)
        scale(query(head, sizes_.plain_key + i), 1 / factors[i / 2]);
    }
  }

  // Plain queries against their keys, and values against the output's columns.
  void even_heads() {
    const size_t plain = sizes_.plain_key;
    Channels made;
    Channels used;
    for (size_t i = 0; i < config_.query_heads * plain; ++i) {
      made.push_back(energy(query(i / plain, i % plain), query_gains_.values));
      used.push_back(energy(key(i / plain, i % plain), latent_gains_.values));
    }
    for (size_t i = 0; const double factor : evening(made, used)) {
      scale(query(i / plain, i % plain), factor);
      scale(key(i / plain, i % plain), 1 / factor);
      ++i;
    }
    made.clear();
    for (size_t i = 0; i < output_energies_.size(); ++i)
      made.push_back(energy(value(i / sizes_.value, i % sizes_.value), latent_gains_.values));
    for (size_t i = 0; const double factor : evening(made, output_energies_)) {
      scale(value(i / sizes_.value, i % sizes_.value), factor);
      parts_[LatentPart::kOutput].values.push_back(static_cast<float>(1 / factor));
      ++i;
    }
  }

  void convert_index() {
    // Keys whose mean is always 0 make a LayerNorm the same as Norm.
    for (size_t column = 0; column < latents_.columns; ++column) {
      double sum = 0;
      for (size_t i = 0; i < kIndexSize; ++i) sum += latents_[first_index_key() + i][column];
      for (size_t i = 0; i < kIndexSize; ++i)
        latents_[first_index_key() + i][column] -= static_cast<float>(sum / kIndexSize);
    }
    RealMatrix& gains = parts_[LatentPart::kIndexNorm];
    RealMatrix& biases = parts_[LatentPart::kIndexBias];
    const size_t first = config_.query_heads * query_size();
    Channels made(kIndexSize / 2);
    Channels used(made.size());
    for (size_t i = 0; i < kIndexSize; ++i)
      made[i / 2] += energy(gains[i], std::array{1.0F}) + energy(biases[i], std::array{1.0F});
    for (size_t row = first; row < queries_.rows(); ++row)
      used[(row - first) % kIndexSize / 2] += energy(queries_[row], query_gains_.values);
    const Channels factors = evening(made, used);
    const auto strength = [&](size_t i) {
      return i < config_.head_size ? architecture_.turned_multiplier : 1;
    };
    for (size_t i = 0; i < kIndexSize; ++i) {
      for (RealMatrix* vector : {&gains, &biases})
        scale((*vector)[i], strength(i) * factors[i / 2] * kValueOne);
      for (size_t row = first + i; row < queries_.rows(); row += kIndexSize)
        scale(queries_[row], strength(i) / factors[i / 2]);
    }
  }

  // The norm keeps what evens its channels out, and the rest of its gains goes into the columns of `user`.
  // `used` has those columns' energies. The rows of `latents_` from `first` make the norm's input.
  RealMatrix share_gains(const RealMatrix& gains, size_t first, Channels used, double shrinkage,
                         RealMatrix& user) {
    Channels made(used.size());
    for (size_t i = 0; i < made.size(); ++i) {
      made[i] = energy(latents_[first + i], input_gains_.values);
      used[i] *= double{gains.values[i]} * gains.values[i];
    }
    RealMatrix kept;
    Channels rest;
    for (const double factor : evening(made, used)) {
      kept.values.push_back(static_cast<float>(std::rint(factor * shrinkage * kValueOne)));
      rest.push_back(gains.values[rest.size()] * kValueOne / kept.values.back());
    }
    scale_columns(user, rest);
    return kept;
  }

  void share_query_gains() {
    Channels used(sizes_.query);
    for (size_t row = 0; row < config_.query_heads * query_size(); ++row) add_squares(queries_[row], used);
    parts_[LatentPart::kQueryNorm] = share_gains(query_gains_, 0, used, 1, queries_);
  }

  // Keys and values count equally, whatever their sizes.
  void share_latent_gains() {
    std::array<Channels, 2> of_keys_and_values{Channels(sizes_.cached), Channels(sizes_.cached)};
    for (size_t row = 0; row < expanded_.rows(); ++row)
      add_squares(expanded_[row],
                  of_keys_and_values[row % (sizes_.plain_key + sizes_.value) >= sizes_.plain_key]);
    Channels used(sizes_.cached);
    for (const Channels& part : of_keys_and_values) {
      double total = kNoEnergy;
      for (size_t i = 0; i < used.size(); ++i)
        total += part[i] * latent_gains_.values[i] * latent_gains_.values[i];
      for (size_t i = 0; i < used.size(); ++i) used[i] += part[i] / total;
    }
    parts_[LatentPart::kLatentNorm] =
        share_gains(latent_gains_, sizes_.query, used, kLatentShrinkage, expanded_);
  }

  // The arithmetic has one epsilon for all norms. A larger input has the effect of a smaller one.
  void match_epsilons() {
    const double factor = std::sqrt(config_.norm_epsilon / (kValueOne * kValueOne * kFixedEpsilon));
    if (config_.latent_norm_epsilon != config_.norm_epsilon) {
      for (size_t row = 0; row < first_rotated(); ++row) scale(latents_[row], factor);
    }
    for (size_t i = 0; config_.has_index(layer_) && i < kIndexSize; ++i)
      scale(latents_[first_index_key() + i], factor);
  }

  void split_keys_and_values() {
    RealMatrix& fold = parts_[LatentPart::kFold] = {sizes_.plain_key};
    RealMatrix& unfold = parts_[LatentPart::kUnfold] = {sizes_.cached};
    for (size_t head = 0; head < config_.query_heads; ++head) {
      for (size_t column = 0; column < sizes_.cached; ++column) {
        for (size_t i = 0; i < sizes_.plain_key; ++i) fold.values.push_back(key(head, i)[column]);
      }
      unfold.values.insert(unfold.values.end(), value(head, 0).begin(), value(head, sizes_.value - 1).end());
    }
  }

  const Architecture& architecture_;
  const ModelConfig& config_ = architecture_.config;
  const LatentSizes& sizes_ = config_.latent;
  const Checkpoint& checkpoint_;
  LatentIngredients from_;
  uint32_t layer_;
  Result<> outcome_;
  RealMatrix input_gains_;
  RealMatrix query_gains_;
  RealMatrix latent_gains_;
  RealMatrix latents_;
  RealMatrix queries_;
  RealMatrix expanded_;       // kv_b_proj: each head's keys and then its values
  Channels output_energies_;  // by column. The matrix is too large to hold, so its part is their factors
  Parts parts_;
};

}  // namespace

LatentIngredients::LatentIngredients(const Architecture& architecture, uint32_t layer) {
  const ModelConfig& config = architecture.config;
  const LatentSizes& sizes = config.latent;
  const uint64_t heads = config.query_heads;
  const std::string at = layer_prefix(layer) + "self_attn.";
  input_layernorm = numbers(layer_prefix(layer) + "input_layernorm.weight", config.hidden);
  q_a_proj = linear(at + "q_a_proj", sizes.query, config.hidden);
  q_a_layernorm = numbers(at + "q_a_layernorm.weight", sizes.query);
  q_b_proj = linear(at + "q_b_proj", heads * (sizes.plain_key + config.head_size), sizes.query);
  kv_a_proj_with_mqa = linear(at + "kv_a_proj_with_mqa", sizes.cached + config.head_size, config.hidden);
  kv_a_layernorm = numbers(at + "kv_a_layernorm.weight", sizes.cached);
  kv_b_proj = linear(at + "kv_b_proj", heads * (sizes.plain_key + sizes.value), sizes.cached);
  o_proj = linear(at + "o_proj", config.hidden, heads * sizes.value);
  wk = linear(at + "indexer.wk", kIndexSize, config.hidden);
  weights_proj = linear(at + "indexer.weights_proj", config.index.heads, config.hidden);
  wq_b = linear(at + "indexer.wq_b", uint64_t{config.index.heads} * kIndexSize, sizes.query);
  k_norm = numbers(at + "indexer.k_norm.weight", kIndexSize);
  k_norm_bias = numbers(at + "indexer.k_norm.bias", kIndexSize);
  if (architecture.index_pairs_halves)
    wk.turned = wq_b.turned = k_norm.turned = k_norm_bias.turned = {kIndexSize, config.head_size / 2};
}

Result<RealMatrix> LatentConverter::take(LatentPart part) const {
  if (const std::lock_guard lock(mutex_); auto found = unread_.extract(part))
    return std::move(found.mapped());
  return LayerConversion(architecture_, checkpoint_, part.layer).run().map([&](Parts parts) {
    RealMatrix wanted = std::move(parts.extract(part.tensor).mapped());
    const std::lock_guard lock(mutex_);
    for (auto& [tensor, matrix] : parts) unread_[{part.layer, tensor}] = std::move(matrix);
    return wanted;
  });
}

Result<> LatentConverter::for_each_row_of(LatentPart part, const RowVisitor& visit) const {
  return take(part).and_then([&](RealMatrix matrix) -> Result<> {
    if (part.tensor == LatentPart::kOutput) {
      return for_each_row(
          checkpoint_, LatentIngredients(architecture_, part.layer).o_proj, [&](const WeightRow& row) {
            std::ranges::transform(row.weights, matrix.values, row.weights.begin(), std::multiplies());
            return visit(row);
          });
    }
    for (size_t row = 0; row < matrix.rows(); ++row) {
      if (Result<> visited = visit({.number = row, .weights = matrix[row]}); !visited) return visited;
    }
    return {};
  });
}

}  // namespace moehub
