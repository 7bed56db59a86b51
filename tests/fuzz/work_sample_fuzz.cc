// An audit's sample may come from a machine that miscomputes, so any is safe to repeat, and has one result.
// The input is some of the sample's fields, and then bytes that are repeated to fill its rows.

#include <algorithm>
#include <cstring>
#include <deque>

#include "base/check.h"
#include "engine/audit/repeats.h"
#include "engine/audit/results.h"
#include "engine/audit/sample_tray.h"
#include "kernels/isa.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

constexpr uint32_t kLayers = 3;
constexpr uint32_t kVocabulary = 320;

struct Holder {
  Holder(const ModelConfig& model, Layout cut) : source(model), layout(std::move(cut)) {
    for (PartId part = 0; part < layout.part_count(); ++part)
      parts.push_back(load_part(source, layout, part).value());
  }

  SyntheticWeights source;
  Layout layout;
  std::vector<std::shared_ptr<const PartWeights>> parts;
  SimNetwork network{1};
  SimLane& lane = network.lane(Address::of(1));
  LinkDelays delays{lane, lane};
  Settings settings;
  SampleTray tray{1, {}};
  EngineContext context{source.config(), layout, settings, lane, lane, delays, {}, 1, 0, 1, &tray};
};

std::deque<Holder> holders_of_each_arithmetic() {
  ModelConfig narrow = *find_preset("tiny");
  narrow.layers = kLayers;
  narrow.vocabulary = kVocabulary;
  narrow.full_attention_period = 2;
  narrow.hidden = narrow.expert_width = narrow.head_size = 64;
  ModelConfig wide = narrow;
  wide.arithmetic = Arithmetic::kWide;
  std::deque<Holder> holders;
  for (const ModelConfig& model : {narrow, wide, with_four_bit_experts(narrow).value(),
                                   with_latent_attention(narrow, {64, 64, 64, 64}, {1, 12, {0, 2}})}) {
    holders.emplace_back(model, Layout{LayoutKind::kSpans, {{0, kLayers}}, {}});
    holders.emplace_back(model, Layout{.kind = LayoutKind::kMixed,
                                       .spans = {{0, kLayers}},
                                       .shards = {{0, kLayers, 0, model.experts}},
                                       .splits_head = true});
  }
  return holders;
}

struct Fields {
  uint8_t holder, kind, layer, part;
  uint16_t position, prompt_length;
  uint8_t choices, has_extras, has_mask, has_received;
  std::array<Choice, 3> chosen;
  IdRange ids;
  Sampling sampling;
  int32_t presence_penalty, frequency_penalty;
  uint32_t repetition_penalty, min_p, top_logprobs;
  LogitBias bias;
};

template <typename T>
std::vector<T> filled(size_t count, ByteView pattern) {
  std::vector<T> values(count);
  for (size_t at = 0; std::byte & byte : std::as_writable_bytes(std::span(values)))
    byte = std::byte{pattern[at++ % pattern.size()]};
  return values;
}

WorkSample sample_of(const Fields& fields, ByteView pattern, const ModelConfig& model) {
  WorkSample sample{.kind = static_cast<SampleKind>(fields.kind % (kSampleKinds + 1)),
                    .layer = fields.layer % (kLayers + 1U),
                    .position = fields.position % 300U,
                    .received = filled<int32_t>(fields.has_received % 2 * model.hidden, pattern),
                    .choices = {fields.chosen.begin(), fields.chosen.begin() + fields.choices % 4},
                    .sampling = fields.sampling,
                    .prompt_length = fields.prompt_length,
                    .mask = filled<uint64_t>(fields.has_mask % 2 * kVocabulary / 64, pattern),
                    .ids = fields.ids};
  const bool is_of_logits = sample.kind == SampleKind::kLogits || sample.kind == SampleKind::kSliceAnswer;
  sample.input = filled<uint8_t>(sample.kind == SampleKind::kExperts ? expert_input_bytes(model)
                                 : sample.kind == SampleKind::kSum   ? partial_bytes(model)
                                 : is_of_logits                      ? head_input_bytes(model)
                                                                     : hidden_bytes(model),
                                 pattern);
  if (sample.layer < kLayers) {
    const uint32_t reach = reach_of(model, sample.layer, sample.position);
    if (reuses_a_selection(model, sample.layer, sample.position)) {
      for (const uint8_t position : filled<uint8_t>(model.index.count, pattern))
        sample.selection.push_back(position);
    }
    sample.context = filled<uint8_t>(reach * SpanShape(model, sample.layer, 1).row_bytes(true), pattern);
  }
  for (const uint8_t token : filled<uint8_t>(sample.position, pattern)) sample.text.push_back(token);
  if (fields.has_extras % 2 == 1) {
    sample.extras = {
        fields.presence_penalty, fields.frequency_penalty, fields.repetition_penalty, fields.min_p,
        {fields.bias},           fields.top_logprobs};
  }
  return sample;
}

void check_sample(const Fields& fields, ByteView pattern) {
  static const std::deque<Holder> holders = holders_of_each_arithmetic();
  const Holder& holder = holders[fields.holder % holders.size()];
  const WorkSample sample = sample_of(fields, pattern, holder.source.config());
  const auto result_with = [&](Isa isa) {
    force_isa(isa);
    SampleWeights weights;
    weights.parts = {holder.parts[fields.part % holder.parts.size()]};
    return repeat(holder.context, sample, weights);
  };
  const std::optional<uint64_t> result = result_with(Isa::kPortable);
  MOEHUB_CHECK(result_with(Isa::kPortable) == result);
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  moehub::Fields fields;
  if (size <= sizeof fields) return 0;
  std::memcpy(&fields, data, sizeof fields);
  moehub::check_sample(fields, {data + sizeof fields, size - sizeof fields});
  return 0;
}
