#include "engine/audit/samples.h"

#include <fmt/core.h>

#include "engine/audit/kinds.h"
#include "engine/audit/sample_tray.h"

namespace moehub {
namespace {

// Such a row's sample costs far more than others, so it has turns of its own.
constexpr size_t kLongContextBytes = 1 << 20;
// A search seldom has more.
constexpr uint32_t kUsualExchanges = 3;

Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

std::optional<std::minstd_rand> take_turn(const EngineContext& context, SampleKind kind) {
  return context.samples ? context.samples->take_turn(kind, context.clock.now()) : std::nullopt;
}

// On a worker, the head and the embedding come with the last span.
std::vector<PartId> parts_with_the_head(const EngineContext& context) {
  if (context.transport.self().lane() != kControlLane) return {};
  return {static_cast<PartId>(context.layout.spans.size() - 1)};
}

WorkSample sample_of(const EngineContext& context, SampleKind kind, const Draw& draw) {
  const auto& [extras, text, prompt_length, mask, guessed] = draw.steered;
  WorkSample sample{.kind = kind,
                    .parts = parts_with_the_head(context),
                    .position = draw.position,
                    .input = copy_of(draw.hidden),
                    .sampling = draw.sampling,
                    .prompt_length = prompt_length,
                    .mask = {mask.begin(), mask.end()}};
  if (extras) sample.extras = *extras;
  const bool scores_its_prompt = draw.position < prompt_length;
  const size_t length = scores_its_prompt                  ? draw.position + 1
                        : extras && has_penalties(*extras) ? draw.position
                                                           : 0;
  for (size_t index = 0; index < length; ++index)
    sample.text.push_back(index < text.size() ? text[index] : guessed[index - text.size()]);
  return sample;
}

Bytes head_input(const EngineContext& context, const QuantizedRow& row) {
  return copy_of(bytes_in<int8_t>({row.values, head_input_bytes(context.config)}));
}

size_t context_bytes(const ModelConfig& config, const SpanCache& cache, uint32_t layer, uint32_t position) {
  return reach_of(config, layer, position) * cache.row_shape(layer).bytes();
}

}  // namespace

void LayerSampling::begin(PartId span) {
  chosen_.reset();
  runs_.clear();
  span_ = span;
  began_ = context_.clock.now();
  rows_offered_ = 0;
  layer_ = context_.layout.spans[span].first_layer + dice_() % context_.layout.spans[span].layer_count;
}

SampleKind LayerSampling::kind_of(const Run& run, uint32_t index, uint32_t layer) const {
  const uint32_t position = run.position + index;
  if (context_bytes(context_.config, *run.cache, layer, position) > kLongContextBytes)
    return SampleKind::kLongRow;
  return reuses_a_selection(context_.config, layer, position) ? SampleKind::kReusedSelection : run.kind;
}

void LayerSampling::offer(const Run& run) {
  if (!context_.samples || run.rows == 0) return;
  if (context_.samples->is_tampered_with()) runs_.push_back(run);
  const uint32_t index = run.rows == 1 ? 0 : dice_() % run.rows;
  const SampleKind kind = kind_of(run, index, layer_);
  if (!context_.samples->is_due(kind, began_) ||
      context_bytes(context_.config, *run.cache, layer_, run.position + index) > kMostContextBytes)
    return;
  rows_offered_ += run.rows;
  if (dice_() % rows_offered_ < run.rows)
    chosen_ = {kind, run.cache, run.first_row + index, run.position + index, 1};
}

void LayerSampling::choose() {
  if (chosen_ && !take_turn(context_, chosen_->kind)) chosen_.reset();
}

uint32_t LayerSampling::layers_at_once(uint32_t layer, uint32_t most) const {
  return chosen_ ? std::clamp(layer_ - layer, 1U, most) : most;
}

void LayerSampling::before(const Batch& batch, uint32_t layer) {
  // A crew's part may have left the batch.
  if (chosen_ && chosen_->first_row >= batch.rows()) chosen_.reset();
  if (!chosen_ || layer != layer_) return;
  input_ = copy_of(batch.hidden(chosen_->first_row));
  const std::span<const int32_t> received = batch.received(chosen_->first_row);
  received_.assign(received.begin(), received.end());
}

bool LayerSampling::looks_at(uint32_t layer) const { return (chosen_ && layer == layer_) || !runs_.empty(); }

void LayerSampling::show(const Batch& batch, uint32_t layer, uint32_t layers) const {
  context_.samples->show(SampleKind::kLayer, layers, batch.rows(),
                         [&](size_t row) { return batch.hidden(row); });
  std::array<std::vector<size_t>, kSampleKinds> rows_of_kind;
  for (const Run& run : runs_) {
    for (uint32_t index = 0; index < run.rows && run.first_row + index < batch.rows(); ++index)
      rows_of_kind[static_cast<size_t>(kind_of(run, index, layer + layers - 1))].push_back(run.first_row +
                                                                                           index);
  }
  for (size_t number = 0; const std::vector<size_t>& rows : rows_of_kind) {
    if (const auto kind = static_cast<SampleKind>(number++); kind != SampleKind::kLayer && !rows.empty())
      context_.samples->show(kind, layers, rows.size(),
                             [&](size_t index) { return batch.hidden(rows[index]); });
  }
}

void LayerSampling::after(Batch& batch, uint32_t layer, uint32_t layers) {
  if (!runs_.empty()) show(batch, layer, layers);
  if (!chosen_ || layer != layer_) return;
  const Micros began = context_.clock.now();
  const auto [kind, cache, row, position, one] = *std::exchange(chosen_, std::nullopt);
  WorkSample sample{.kind = kind,
                    .parts = {span_},
                    .layer = layer,
                    .position = position,
                    .input = std::move(input_),
                    .received = std::move(received_)};
  if (reuses_a_selection(context_.config, layer, position)) sample.selection = batch.selection(row);
  cache->export_layer(layer, position - reach_of(context_.config, layer, position), position, sample.context);
  const uint64_t result = digest_of_layer(context_, batch, row, *cache, layer, position);
  context_.samples->add({std::move(sample), result, context_.clock.now() - began});
}

struct SearchSampling::Search {
  uint64_t batch = 0;
  size_t row = 0;
  WorkSample sample;
  SearchDigest digest;
};

SearchSampling::SearchSampling(const EngineContext& context) : context_(context) {}
SearchSampling::~SearchSampling() = default;

void SearchSampling::begin(uint64_t batch, std::span<const Draw> draws, const QuantizedRows& inputs,
                           std::span<const IdRange> slices) {
  auto dice = search_ ? std::nullopt : take_turn(context_, SampleKind::kSearch);
  if (!dice) return;
  const size_t row = (*dice)() % draws.size();
  const Draw& draw = draws[row];
  const auto steering = TokenChoice().steering_at(draw.steered, draw.position, context_.config.vocabulary);
  search_ = std::make_unique<Search>(Search{batch,
                                            row,
                                            sample_of(context_, SampleKind::kSearch, draw),
                                            {context_.config, inputs[row], steering, slices}});
  search_->sample.slices.assign(slices.begin(), slices.end());
}

void SearchSampling::note_answers(uint64_t batch, std::span<const TokenSearch> searches,
                                  std::span<const SliceAnswer> answers) {
  if (!search_ || search_->batch != batch || searches[search_->row].is_done()) return;
  const TokenSearch& search = searches[search_->row];
  const size_t slices = search_->sample.slices.size();
  answers = answers.subspan(search_->row * slices, slices);
  search_->digest.add_question(search, slices);
  search_->sample.exchanges.push_back({window_of(search), {answers.begin(), answers.end()}});
}

void SearchSampling::note_entries(uint64_t batch, std::span<const std::vector<uint32_t>> entries) {
  if (context_.samples && !entries.empty()) {
    context_.samples->show(SampleKind::kSearch, 1, entries.size(),
                           [&](size_t row) { return bytes_in<uint32_t>({&entries[row].back(), 1}); });
  }
  if (!search_ || search_->batch != batch) return;
  const std::unique_ptr<Search> ended = std::move(search_);
  if (!entries.empty())
    context_.samples->add({std::move(ended->sample), ended->digest.with_entry(entries[ended->row])});
}

void AnswerSampling::begin(const EngineContext& context, PartId span, IdRange ids,
                           const QuantizedRows& inputs, std::span<const std::optional<Steering>> steerings) {
  auto dice = take_turn(context, SampleKind::kSliceAnswer);
  if (!dice) return;
  row_ = (*dice)() % steerings.size();
  answers_to_skip_ = (*dice)() % kUsualExchanges;
  sample_ = std::make_shared<WorkSample>(WorkSample{.kind = SampleKind::kSliceAnswer,
                                                    .parts = {span},
                                                    .input = head_input(context, inputs[row_]),
                                                    .ids = ids,
                                                    .steering = steerings[row_]});
}

void AnswerSampling::note_answer(const EngineContext& context, size_t row, const SliceQuestion& question,
                                 const SliceAnswer& answer) {
  if (context.samples && answer.picked)
    context.samples->show(SampleKind::kSliceAnswer, bytes_in<Token>({&answer.picked->token, 1}));
  // An answer that picks a token is the row's last but for a score.
  if (!sample_ || row != row_ || (!answer.picked && answers_to_skip_-- > 0)) return;
  sample_->question = question;
  context.samples->add({std::move(*std::exchange(sample_, nullptr)), digest_of(tagged::encode(answer))});
}

void add_and_sample_partials(const EngineContext& context, Batch& batch, std::span<const Partial> partials) {
  auto dice = partials.empty() ? std::nullopt : take_turn(context, SampleKind::kSum);
  const Partial* chosen = dice ? &partials[(*dice)() % partials.size()] : nullptr;
  std::vector<int32_t> before;
  if (chosen) before.assign(batch.received(chosen->row).begin(), batch.received(chosen->row).end());
  batch.add_partials(partials);
  if (!context.samples) return;
  context.samples->show(SampleKind::kSum, 1, partials.size(),
                        [&](size_t index) { return bytes_in(batch.received(partials[index].row)); });
  if (!chosen) return;
  context.samples->add({{.kind = SampleKind::kSum,
                         .input = copy_of(chosen->bytes),
                         .received = std::move(before),
                         .choices = {{0, chosen->weight}}},
                        digest_of(bytes_in(batch.received(chosen->row)))});
}

void sample_experts(const EngineContext& context, uint32_t layer, const ExpertBatch& batch) {
  if (!context.samples) return;
  context.samples->show(SampleKind::kExperts, 1, batch.rows(),
                        [&](size_t row) { return batch.partial(row); });
  auto dice = take_turn(context, SampleKind::kExperts);
  if (!dice) return;
  const size_t row = (*dice)() % batch.rows();
  WorkSample sample{.kind = SampleKind::kExperts, .layer = layer, .input = copy_of(batch.input(row))};
  std::ranges::copy_if(batch.choices(row), std::back_inserter(sample.choices),
                       [&](Choice choice) { return choice.expert < context.config.experts; });
  for (PartId part = context.layout.spans.size(); part < context.layout.part_count(); ++part) {
    const Shard& shard = context.layout.shard(part);
    if (layer - shard.first_layer < shard.layer_count &&
        std::ranges::any_of(sample.choices, [&](Choice choice) { return shard.has(choice.expert); }))
      sample.parts.push_back(part);
  }
  context.samples->add({std::move(sample), digest_of(batch.partial(row))});
}

void sample_embedding(const EngineContext& context, Token token, ByteView hidden) {
  if (!context.samples) return;
  context.samples->show(SampleKind::kEmbedding, hidden);
  if (!take_turn(context, SampleKind::kEmbedding)) return;
  context.samples->add(
      {{.kind = SampleKind::kEmbedding, .parts = parts_with_the_head(context), .text = {token}},
       digest_of(hidden)});
}

void sample_draws(const EngineContext& context, std::span<const Draw> draws, const Sampler& sampler) {
  if (!context.samples || draws.empty()) return;
  context.samples->show(SampleKind::kDraw, 1, draws.size(),
                        [&](size_t row) { return bytes_in(sampler.entry(row).last(1)); });
  auto dice = take_turn(context, SampleKind::kDraw);
  if (!dice) return;
  const size_t row = (*dice)() % draws.size();
  context.samples->add(
      {sample_of(context, SampleKind::kDraw, draws[row]), digest_of(bytes_in(sampler.entry(row)))});
}

void sample_logits(const EngineContext& context, PartId span, IdRange ids, const QuantizedRows& inputs,
                   size_t rows, const int32_t* logits, size_t stride) {
  if (!context.samples || rows == 0) return;
  const auto output_of = [&](size_t row) { return bytes_in<int32_t>({logits + row * stride, ids.count}); };
  context.samples->show(SampleKind::kLogits, 1, rows, output_of);
  auto dice = take_turn(context, SampleKind::kLogits);
  if (!dice) return;
  const size_t row = (*dice)() % rows;
  context.samples->add(
      {{.kind = SampleKind::kLogits, .parts = {span}, .input = head_input(context, inputs[row]), .ids = ids},
       digest_of(output_of(row))});
}

std::string describe_work(const WorkSample& sample) {
  const KindOfWork& kind = kind_of_work(sample.kind);
  return kind.has_a_layer ? fmt::format("{} of layer {}", kind.name, sample.layer) : std::string(kind.name);
}

}  // namespace moehub
