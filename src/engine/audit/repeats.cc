#include "engine/audit/repeats.h"

#include <cstring>

#include "engine/audit/results.h"
#include "engine/audit/sample_tray.h"
#include "kernels/parallel_kernels.h"
#include "model/sampler.h"
#include "plan/cost_model.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

using Digest = std::optional<uint64_t>;

// Each once. None if some are missing.
std::vector<const ExpertWeights*> experts_for(std::span<const Choice> choices, uint32_t layer,
                                              SampleWeights& weights) {
  std::vector<const ExpertWeights*> all;
  for (const Choice choice : choices) {
    const ExpertWeights* some = weights.expert(layer, choice.expert);
    if (!some) return {};
    if (std::ranges::count(all, some) == 0) all.push_back(some);
  }
  return all;
}

bool is_a_row(const WorkSample& sample, const ModelConfig& config) {
  const bool has_selection = reuses_a_selection(config, sample.layer, sample.position);
  return sample.position < config.context_limit && sample.input.size() == hidden_bytes(config) &&
         (sample.received.empty() || sample.received.size() == config.hidden) &&
         sample.selection.size() == (has_selection ? config.index.count : 0) &&
         std::ranges::all_of(sample.selection, [&](uint32_t it) { return it <= sample.position; });
}

Digest repeat_layer(const EngineContext& context, const WorkSample& sample, SampleWeights& weights) {
  const ModelConfig& config = context.config;
  const LayerWeights* layer = weights.layer(sample.layer);
  if (!layer || !is_a_row(sample, config)) return std::nullopt;
  SpanCache cache(config, sample.layer, 1, sample.position + 1);
  const uint32_t from = sample.position - reach_of(config, sample.layer, sample.position);
  if (!cache.import_rows(from, sample.position, true, seal(sample.context))) return std::nullopt;
  Batch batch(config, nullptr);
  batch.add_rows(&cache, sample.position, 1, sample.input.data());
  if (!sample.selection.empty()) batch.selection(0) = sample.selection;
  batch.attend_and_route(*layer);
  batch.add_shared_expert(*layer);
  if (!context.layout.shards.empty()) {
    batch.set_received(0, sample.received);
  } else if (!config.is_dense(sample.layer)) {
    const std::vector<const ExpertWeights*> experts = experts_for(batch.choices(0), sample.layer, weights);
    if (experts.empty()) return std::nullopt;
    for (const ExpertWeights* some : experts) batch.add_experts(*some);
  }
  batch.finish_layer();
  context.samples->show_row_of_layer(sample.kind, batch.hidden(0));
  return digest_of_layer(context, batch, 0, cache, sample.layer, sample.position);
}

Digest repeat_experts(const EngineContext& context, const WorkSample& sample, SampleWeights& weights) {
  if (sample.input.size() != expert_input_bytes(context.config) ||
      sample.choices.size() > context.config.experts_per_token)
    return std::nullopt;
  const std::vector<const ExpertWeights*> shards = experts_for(sample.choices, sample.layer, weights);
  if (shards.empty()) return std::nullopt;
  ExpertBatch batch(context.config, nullptr, reply_sizes(context.config, context.layout));
  batch.add_row(sample.input, sample.choices);
  batch.run(shards);
  context.samples->show(sample.kind, batch.partial(0));
  return digest_of(batch.partial(0));
}

Digest repeat_sum(const EngineContext& context, const WorkSample& sample) {
  const ModelConfig& config = context.config;
  const size_t size = sample.input.size();
  if (sample.choices.size() != 1 || (!sample.received.empty() && sample.received.size() != config.hidden) ||
      (size != partial_bytes(config) && size != PartialSizes(config, true).bytes(1)))
    return std::nullopt;
  Rows<int32_t> sum;
  sum.reshape(1, config.hidden);
  std::fill(std::ranges::copy(sample.received, sum[0]).out, sum[0] + config.hidden, 0);
  add_partial_to(config, {0, sample.input, sample.choices[0].weight}, sum[0]);
  const ByteView output = bytes_in<int32_t>({sum[0], config.hidden});
  context.samples->show(sample.kind, output);
  return digest_of(output);
}

Digest repeat_embedding(const EngineContext& context, const WorkSample& sample,
                        const SampleWeights& weights) {
  const auto hidden =
      sample.text.size() == 1 ? weights.embedding(context.config, sample.text[0]) : std::nullopt;
  if (!hidden) return std::nullopt;
  context.samples->show(sample.kind, *hidden);
  return digest_of(*hidden);
}

// Within its prompt, a draw scores the text's own token.
std::optional<Draw> draw_in(const WorkSample& sample, const ModelConfig& config) {
  const Extras extras = sample.extras.value_or(Extras());
  const Steering steering{
      .repetition_penalty = extras.repetition_penalty, .biases = extras.biases, .allowed = sample.mask};
  const bool has_its_text = sample.position < sample.prompt_length
                                ? sample.text.size() > sample.position
                                : !has_penalties(extras) || sample.text.size() == sample.position;
  if (sample.input.size() != hidden_bytes(config) || !steering.suits({0, config.vocabulary}) ||
      !has_its_text ||
      std::ranges::any_of(sample.text, [&](Token token) { return token >= config.vocabulary; }))
    return std::nullopt;
  return Draw{sample.input,
              sample.sampling,
              sample.position,
              {sample.extras ? &*sample.extras : nullptr, sample.text, sample.prompt_length, sample.mask}};
}

Digest repeat_draw(const EngineContext& context, const WorkSample& sample, SampleWeights& weights) {
  const std::optional<Draw> draw = draw_in(sample, context.config);
  const OutputHead* head = draw ? weights.head(true, context.layout.splits_head) : nullptr;
  if (!head) return std::nullopt;
  Sampler sampler;
  Token token = 0;
  sampler.next_tokens(*head, {&*draw, 1}, {&token, 1});
  context.samples->show(sample.kind, bytes_in(sampler.entry(0).last(1)));
  return digest_of(bytes_in(sampler.entry(0)));
}

bool cover_the_vocabulary(std::span<const IdRange> slices, uint32_t vocabulary) {
  uint64_t next = 0;
  for (const IdRange ids : slices) {
    if (ids.first != next || ids.count == 0 || ids.first % IdRange::kUnit != 0) return false;
    next += ids.count;
  }
  return next == vocabulary;
}

Digest repeat_search(const EngineContext& context, const WorkSample& sample, SampleWeights& weights) {
  const uint32_t vocabulary = context.config.vocabulary;
  const size_t slices = sample.slices.size();
  const std::optional<Draw> draw = draw_in(sample, context.config);
  if (!draw || !cover_the_vocabulary(sample.slices, vocabulary)) return std::nullopt;
  const OutputHead* head = weights.head(false, context.layout.splits_head);
  if (!head) return std::nullopt;
  QuantizedRows inputs;
  head->normalize({&draw->hidden, 1}, inputs);
  SearchDigest digest(context.config, inputs[0],
                      TokenChoice().steering_at(draw->steered, draw->position, vocabulary), sample.slices);
  TokenSearch search(head->kernel().sampling, *draw, vocabulary, most_listed_by(slices));
  for (const SampledExchange& exchange : sample.exchanges) {
    const LogitRange window = window_of(search);
    if (exchange.answers.size() != slices || window.low != exchange.window.low ||
        window.high != exchange.window.high)
      return std::nullopt;
    digest.add_question(search, slices);
    std::vector<SliceAnswer> answers(slices);
    for (size_t slice = 0; slice < slices; ++slice) {
      if (!search.asks(slice)) continue;
      answers[slice] = exchange.answers[slice];
      // Then the sampler asked something else.
      if (!answers[slice].is_sound(search.question(), sample.slices[slice])) return digest.with_entry({});
    }
    search.hear(answers);
  }
  if (!search.is_done()) return digest.with_entry({});
  std::vector<uint32_t> entry;
  search.append_entry(entry);
  context.samples->show(sample.kind, bytes_in<uint32_t>({&entry.back(), 1}));
  return digest.with_entry(entry);
}

// Also answers the sample's question about them, if it has one.
Digest repeat_logits(const EngineContext& context, const WorkSample& sample, SampleWeights& weights) {
  const ModelConfig& config = context.config;
  if (sample.input.size() != head_input_bytes(config) || sample.ids.count == 0 ||
      sample.ids.first % IdRange::kUnit != 0 || (sample.question && !sample.question->is_sound()) ||
      (sample.steering && !sample.steering->suits(sample.ids)))
    return std::nullopt;
  const HeadShare* share = weights.head_share(sample.ids);
  if (!share) return std::nullopt;
  const Kernels& kernel = kernels(config.arithmetic);
  QuantizedRows input;
  input.reshape(1, config.hidden);
  std::memcpy(input[0].values, sample.input.data(), sample.input.size());
  kernel.restore_scales(config.hidden, input[0]);
  Rows<int32_t> logits;
  logits.reshape(1, logit_row_width(sample.ids));
  const Product product{share->rows(sample.ids), input.data(),       1, logits[0],
                        logits.width(),          OutputKind::kLogits};
  multiply_all(kernel, std::array{product}, nullptr);
  const ByteView output = bytes_in<int32_t>({logits[0], sample.ids.count});
  context.samples->show(SampleKind::kLogits, output);
  if (!sample.question) return digest_of(output);

  LogitSlice slice;
  slice.begin({logits[0], sample.ids.count}, sample.ids.first, sample.steering);
  SliceAnswer answer;
  slice.answer(kernel.sampling, *sample.question, answer);
  if (answer.picked) context.samples->show(sample.kind, bytes_in<Token>({&answer.picked->token, 1}));
  return digest_of(tagged::encode(answer));
}

}  // namespace

Digest repeat(const EngineContext& context, const WorkSample& sample, SampleWeights& weights) {
  switch (sample.kind) {
    case SampleKind::kLayer:
    case SampleKind::kCrewsRow:
    case SampleKind::kGuessedRow:
    case SampleKind::kLongRow:
    case SampleKind::kReusedSelection:
      return repeat_layer(context, sample, weights);
    case SampleKind::kExperts:
      return repeat_experts(context, sample, weights);
    case SampleKind::kSum:
      return repeat_sum(context, sample);
    case SampleKind::kEmbedding:
      return repeat_embedding(context, sample, weights);
    case SampleKind::kDraw:
      return repeat_draw(context, sample, weights);
    case SampleKind::kSearch:
      return repeat_search(context, sample, weights);
    case SampleKind::kLogits:
    case SampleKind::kSliceAnswer:
      return repeat_logits(context, sample, weights);
  }
  return std::nullopt;
}

}  // namespace moehub
