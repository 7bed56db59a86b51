#include "model/reference.h"

#include <atomic>
#include <map>
#include <numeric>

#include <fmt/format.h>

#include "base/check.h"
#include "base/flipped_bit.h"
#include "model/hidden.h"
#include "model/latent_steps.h"
#include "model/reference_weights.h"

namespace moehub {
namespace {

bool is_intact(const Vector& vector) { return byte_parity(parity_of(vector.values)) == vector.parity; }
bool is_intact(const std::optional<Vector>& vector) { return !vector || is_intact(*vector); }

using plain::Values;
using plain::ValueView;

constexpr int32_t kWholeWeight = 1 << kWeightBits;

// A stream's share of the model's threads, while this lives.
class Threads {
 public:
  Threads(unsigned threads, std::atomic<unsigned>& streams) : threads_(threads), streams_(streams) {
    ++streams_;
  }
  Threads(const Threads&) = delete;
  Threads& operator=(const Threads&) = delete;
  ~Threads() { --streams_; }

  // `work` is that of all the jobs, in multiply-adds.
  Result<> try_each(size_t count, size_t work, const auto& job) const {
    constexpr size_t kWorthAThread = 2 << 20;
    const size_t threads = std::min<size_t>(work / kWorthAThread, (threads_ - 1) / streams_ + 1);
    return run_in_parallel(count, std::cref(job), threads);
  }
  void each(size_t count, size_t work, const auto& job) const {
    std::ignore = try_each(count, work, [&](size_t index) {
      job(index);
      return Result<>();
    });
  }
  auto map(size_t count, size_t work, const auto& make) const {
    std::vector<decltype(make(0))> made(count);
    each(count, work, [&](size_t index) { made[index] = make(index); });
    return made;
  }

 private:
  unsigned threads_;
  std::atomic<unsigned>& streams_;
};

// Consecutive positions on their way through the layers. Each is computed as if it were alone.
template <typename Steps>
struct Pass {
  using Inputs = std::vector<typename Steps::Quantized>;
  using Outputs = std::vector<Values>;

  struct Product {
    const Matrix* matrix = nullptr;
    Inputs inputs;
    Outputs outputs;
  };
  // An expert, and the rows that have chosen it with their weights.
  struct Call {
    std::shared_ptr<const ReferenceWeights::Expert> expert;
    std::vector<std::pair<size_t, int32_t>> visits;
  };

  const ModelConfig& config;
  ReferenceWeights& model;
  Steps& steps;
  const Threads& threads;
  uint32_t first_position = 0;
  std::vector<std::array<Rotation, 2>> rotations{};  // by row: the query's and the key's
  std::vector<latent::Selection> selections{};       // by row: the latest index's

  auto map_rows(size_t count, const auto& make) const {
    constexpr size_t kWorkPerValue = 64;
    return threads.map(count, count * config.hidden * kWorkPerValue, make);
  }

  // After their use. Every step also uses the tables and the configuration.
  void check(const auto&... vectors) const {
    if (!(is_intact(vectors) && ...)) report_flipped_bit("the reference's gains, sinks or preferences");
    config.check();
    check_tables();
  }

  // The matrices are of one shape. Threads take some outputs each.
  void multiply(std::span<Product> products, OutputKind kind) const {
    constexpr size_t kWeightsInAPiece = 128 << 10;
    const Matrix& like = *products[0].matrix;
    const size_t outputs = like.scales.size();
    const size_t piece = round_up(kWeightsInAPiece * outputs / like.weights.size() + 1, kBlockSize);
    const size_t pieces = (outputs - 1) / piece + 1;
    size_t work = 0;
    for (Product& product : products) {
      product.outputs.assign(product.inputs.size(), Values(outputs));
      work += product.inputs.size() * like.weights.size();
    }
    std::vector<std::atomic<uint8_t>> parities(products.size());
    threads.each(products.size() * pieces, work, [&](size_t index) {
      Product& product = products[index / pieces];
      const size_t first = index % pieces * piece;
      const size_t count = std::min(piece, outputs - first);
      const MatrixView matrix = product.matrix->view().some_outputs(first, count);
      const Values some = steps.multiply(matrix, product.inputs, kind);
      parities[index / pieces] ^= matrix.present_parity();
      for (size_t row = 0; row < product.inputs.size(); ++row)
        std::copy_n(&some[row * count], count, &product.outputs[row][first]);
    });
    for (size_t i = 0; i < products.size(); ++i) {
      if (parities[i] != products[i].matrix->parity) report_flipped_bit("the reference's weights");
    }
  }

  Outputs multiply(const Matrix& matrix, Inputs inputs, OutputKind kind = OutputKind::kValues) const {
    Product product{&matrix, std::move(inputs)};
    multiply({&product, 1}, kind);
    return std::move(product.outputs);
  }

  Result<> run_layer(uint32_t layer, std::vector<Bytes>& hidden) {
    return model.layer(layer).and_then([&](const auto& weights) {
      Outputs residuals = map_rows(hidden.size(), [&](size_t row) { return steps.expand(hidden[row]); });
      const Outputs attended = attention(layer, *weights, residuals);
      for (size_t row = 0; row < hidden.size(); ++row)
        plain::add_weighted(attended[row], kWholeWeight, residuals[row]);
      return add_experts(layer, *weights, residuals).map([&] {
        hidden = map_rows(hidden.size(), [&](size_t row) { return steps.compact(residuals[row]); });
        check(weights->attention_gains, weights->head_gains, weights->sinks, weights->expert_gains,
              weights->preferences);
      });
    });
  }

  Outputs attention(uint32_t layer, const ReferenceWeights::Layer& weights, const Outputs& residuals) {
    const size_t rows = residuals.size();
    const auto input = [&](size_t row) {
      return steps.quantize(steps.normalize(residuals[row], weights.attention_gains.values.data()));
    };
    const Outputs qkv = multiply(weights.qkv, map_rows(rows, input));
    if constexpr (std::is_same_v<Steps, StepsByWholeRows>) {
      if (weights.latent)
        return multiply(weights.attention_output, attend_to_latents(layer, *weights.latent, qkv));
    }
    return multiply(weights.attention_output, attend_to_keys(layer, weights, qkv));
  }

  Inputs attend_to_keys(uint32_t layer, const ReferenceWeights::Layer& weights, const Outputs& qkv) {
    const size_t rows = qkv.size();
    const auto head = [&](size_t row, size_t index) {
      return ValueView(qkv[row]).subspan(index * config.head_size, config.head_size);
    };
    // A query's or a key's.
    const auto rotated_head = [&](size_t row, size_t index) {
      const bool is_key = index >= config.query_heads;
      const Rotation& rotation = rotations[row][is_key];
      if (!weights.head_gains) return steps.rotate(head(row, index), rotation);
      const int32_t* gains = &weights.head_gains->values[is_key ? config.head_size : 0];
      return steps.rotate(steps.normalize(head(row, index), gains), rotation);
    };
    const size_t first_head = size_t{layer} * config.kv_heads;
    for (size_t row = 0; row < rows; ++row) {
      for (uint32_t kv = 0; kv < config.kv_heads; ++kv)
        steps.remember(first_head + kv, rotated_head(row, config.query_heads + kv),
                       head(row, config.query_heads + config.kv_heads + kv));
    }
    const uint32_t reach = config.attends_to_all(layer) ? first_position + rows : config.window - 1;
    const auto attend = [&](size_t row) {
      const uint32_t position = first_position + row;
      Values attended;
      attended.reserve(size_t{config.query_heads} * config.head_size);
      for (uint32_t query = 0; query < config.query_heads; ++query) {
        const Values out = steps.attend(first_head + query / (config.query_heads / config.kv_heads),
                                        rotated_head(row, query), position - std::min(position, reach),
                                        position, weights.sinks ? &weights.sinks->values[query] : nullptr);
        attended.insert(attended.end(), out.begin(), out.end());
      }
      return steps.quantize_attended(attended);
    };
    const size_t work = rows * reach * config.query_heads * config.head_size * 8;
    return threads.map(rows, work, attend);
  }

  Inputs attend_to_latents(uint32_t layer, const ReferenceWeights::Latent& weights, const Outputs& latents) {
    const size_t rows = latents.size();
    const auto data = [](const std::optional<Vector>& vector) {
      return vector ? vector->values.data() : nullptr;
    };
    const LatentGains gains{weights.latent_gains.values.data(), data(weights.index_gains),
                            data(weights.index_bias)};
    std::vector<latent::Position>& history = steps.latent_history(layer);
    std::vector<LatentSteps> positions;
    for (size_t row = 0; row < rows; ++row)
      history.push_back(
          positions.emplace_back(config, first_position + row).remembered(latents[row].data(), gains));
    const auto query_latent = [&](size_t row) {
      return steps.quantize(steps.normalize(ValueView(latents[row]).first(config.latent.query),
                                            weights.query_gains.values.data()));
    };
    const Outputs queries = multiply(weights.queries, map_rows(rows, query_latent));

    const auto select = [&](size_t row) {
      latent::Selection selection(first_position + row + 1);
      std::iota(selection.begin(), selection.end(), 0);
      if (!config.has_index(layer)) return selection;
      const Inputs heads = positions[row].index_queries(queries[row].data());
      const Values head_weights = latent::index_weights(heads, positions[row].votes(latents[row].data()));
      latent::select(latent::rank(heads, head_weights, std::span(history).first(selection.size())),
                     config.index.count, selection);
      return selection;
    };
    if (layer == 0 || config.has_index(layer))
      selections = threads.map(rows, rows * history.size() * config.index.heads * latent::kIndexSize, select);

    std::vector<Outputs> heads(config.query_heads);
    std::atomic<uint8_t> parity = weights.fold.parity ^ weights.unfold.parity;
    const auto times_share = [&](const Matrix& matrix, size_t head, const Inputs& inputs) {
      const size_t count = matrix.scales.size() / heads.size();
      const MatrixView share = matrix.view().some_outputs(head * count, count);
      const Values all = steps.multiply(share, inputs, OutputKind::kValues);
      parity ^= share.present_parity();
      Outputs outputs;
      for (auto next = all.begin(); next != all.end(); next += count)
        outputs.emplace_back(next, next + count);
      return outputs;
    };
    threads.each(heads.size(),
                 rows * heads.size() * (selections.back().size() + 256) * config.latent.cached * 2,
                 [&](size_t head) {
                   Inputs inputs;
                   for (const Values& own : queries)
                     inputs.push_back(steps.quantize(ValueView(own).subspan(
                         LatentSteps::start_of_head(config, head), config.latent.plain_key)));
                   const Outputs folded = times_share(weights.fold, head, inputs);
                   for (size_t row = 0; row < rows; ++row) {
                     inputs[row] = steps.quantize(latent::attend(
                         steps.quantize(folded[row]), positions[row].rotated_query(queries[row].data(), head),
                         history, selections[row]));
                   }
                   heads[head] = times_share(weights.unfold, head, inputs);
                 });
    if (parity != 0) report_flipped_bit("the reference's weights");
    check(weights.query_gains, weights.latent_gains, weights.index_gains, weights.index_bias);
    return map_rows(rows, [&](size_t row) {
      Values joined;
      for (const Outputs& head : heads) joined.insert(joined.end(), head[row].begin(), head[row].end());
      return steps.quantize(joined);
    });
  }

  Result<> add_experts(uint32_t layer, const ReferenceWeights::Layer& weights, Outputs& residuals) const {
    const size_t rows = residuals.size();
    const Outputs normalized = map_rows(rows, [&](size_t row) {
      return steps.normalize(residuals[row], weights.expert_gains.values.data());
    });
    const auto quantized = [&](uint32_t outliers) {
      return map_rows(rows, [&](size_t row) { return steps.quantize(normalized[row], outliers); });
    };
    Inputs inputs = quantized(0);
    if (weights.shared) {
      Call call{{std::shared_ptr<void>(), &*weights.shared}};
      for (size_t row = 0; row < rows; ++row) call.visits.emplace_back(row, kWholeWeight);
      add_outputs({&call, 1}, inputs, 0, residuals);
    }
    if (config.is_dense(layer)) return {};
    const Outputs logits = multiply(weights.router, inputs, OutputKind::kLogits);
    const ValueView preferences = weights.preferences ? ValueView(weights.preferences->values) : ValueView();
    std::map<uint32_t, Call> chosen;
    for (size_t row = 0; row < rows; ++row) {
      for (const Choice& choice :
           plain::route(logits[row], config.experts_per_token, preferences, config.expert_groups))
        chosen[choice.expert].visits.emplace_back(row, choice.weight);
    }
    if (config.expert_outliers > 0) inputs = quantized(config.expert_outliers);
    return add_routed(layer, std::move(chosen), inputs, residuals);
  }

  // A few at a time, since the model may have no room to keep them.
  Result<> add_routed(uint32_t layer, std::map<uint32_t, Call> chosen, const Inputs& inputs,
                      Outputs& residuals) const {
    constexpr size_t kExpertsAtOnce = 16;
    constexpr size_t kWorkToReadAWeight = 2;
    while (!chosen.empty()) {
      std::vector<uint32_t> ids;
      std::vector<Call> calls;
      for (; !chosen.empty() && ids.size() < kExpertsAtOnce; chosen.erase(chosen.begin())) {
        ids.push_back(chosen.begin()->first);
        calls.push_back(std::move(chosen.begin()->second));
      }
      const auto read = [&](size_t i) {
        return model.expert(layer, ids[i]).map([&](auto expert) { calls[i].expert = std::move(expert); });
      };
      const size_t work = ids.size() * config.expert_weights() * kWorkToReadAWeight;
      if (Result<> outcome = threads.try_each(ids.size(), work, read); !outcome) return outcome;
      add_outputs(calls, inputs, config.expert_outliers, residuals);
    }
    return {};
  }

  void add_outputs(std::span<const Call> calls, const Inputs& inputs, uint32_t outliers,
                   Outputs& residuals) const {
    std::vector<Product> products(calls.size());
    std::vector<std::pair<size_t, size_t>> visits;  // the call, and which of its visits
    for (size_t i = 0; i < calls.size(); ++i) {
      products[i].matrix = &calls[i].expert->gate_up;
      for (const auto& [row, weight] : calls[i].visits) {
        visits.emplace_back(i, products[i].inputs.size());
        products[i].inputs.push_back(inputs[row]);
      }
    }
    multiply(products, OutputKind::kValues);
    Inputs gated = map_rows(visits.size(), [&](size_t index) {
      return steps.quantize(steps.swiglu(products[visits[index].first].outputs[visits[index].second]),
                            outliers);
    });
    for (size_t index = 0; const auto& [i, visit] : visits) {
      products[i].matrix = &calls[i].expert->down;
      products[i].inputs[visit] = std::move(gated[index++]);
    }
    multiply(products, OutputKind::kExpert);
    for (const auto& [i, visit] : visits) {
      const auto [row, weight] = calls[i].visits[visit];
      plain::add_weighted(products[i].outputs[visit], weight, residuals[row]);
    }
  }

  Outputs logits(const ReferenceWeights::Head& head, std::span<const Bytes> hidden) const {
    const auto input = [&](size_t row) {
      return steps.quantize(steps.normalize(steps.expand(hidden[row]), head.gains.values.data()));
    };
    Outputs logits = multiply(head.output, map_rows(hidden.size(), input), OutputKind::kLogits);
    check(head.gains);
    return logits;
  }
};

}  // namespace

ReferenceModel::ReferenceModel(const TensorSource& source, size_t memory_limit, unsigned threads)
    : config_(source.config()),
      weights_(std::make_unique<ReferenceWeights>(source, memory_limit)),
      threads_(threads) {}

ReferenceModel::~ReferenceModel() = default;

ReferenceStream::ReferenceStream(const ReferenceModel& model)
    : model_(&model),
      steps_(model.config().is_whole_row() ? Steps(StepsByWholeRows(model.config()))
                                           : StepsByBlocks(model.config())),
      rope_(model.config().rope()) {}

Result<> ReferenceStream::feed(std::span<const Token> tokens) {
  const ModelConfig& config = model_->config();
  if (const Token largest = std::ranges::max(tokens); largest >= config.vocabulary)
    return fail(fmt::format("token {} is outside the vocabulary of {}", largest, config.vocabulary));
  if (length_ + tokens.size() > config.context_limit)
    return fail(fmt::format("the context limit is {} tokens", config.context_limit));
  const auto head = model_->weights_->head();
  if (!head) return tl::unexpected(head.error());
  hidden_.clear();
  for (const Token token : tokens) hidden_.push_back((*head)->embedding.hidden(token));
  const Threads threads(model_->threads_, model_->busy_streams_);
  if (length_ == 0) {
    // Every position needs these, so they get the room for kept weights before the experts do.
    const auto read = [&](size_t layer) { std::ignore = model_->weights_->layer(layer); };
    threads.each(config.layers, size_t{config.layers} * config.hidden * config.hidden, read);
  }
  const auto run_layers = [&]<typename Own>(Own& steps) {
    Pass<Own> pass{config, *model_->weights_, steps, threads, length_};
    pass.rotations.resize(tokens.size());
    for (auto& [query, key] : pass.rotations) rope_.at(length_++, query, key);
    Result<> outcome;
    for (uint32_t layer = 0; outcome && layer < config.layers; ++layer)
      outcome = pass.run_layer(layer, hidden_);
    return outcome;
  };
  return std::visit(run_layers, steps_);
}

Result<std::vector<Values>> ReferenceStream::logits(std::span<const Bytes> hidden) const {
  return model_->weights_->head().map([&](const auto& head) {
    const Threads threads(model_->threads_, model_->busy_streams_);
    const auto multiply = [&]<typename Own>(const Own& steps) {
      return Pass<const Own>{model_->config(), *model_->weights_, steps, threads}.logits(*head, hidden);
    };
    return std::visit(multiply, steps_);
  });
}

Result<Values> ReferenceStream::logits() const {
  MOEHUB_CHECK(length_ > 0);
  return logits({&hidden_.back(), 1}).map([](std::vector<Values> rows) { return std::move(rows[0]); });
}

Result<Token> ReferenceStream::next_token(const Sampling& sampling) const {
  return logits().map([&](const Values& values) {
    const Token token = plain::sample(values, sampling, length_);
    check_tables();
    return token;
  });
}

uint64_t ReferenceStream::checksum() const { return hidden_checksum(hidden()); }

}  // namespace moehub
