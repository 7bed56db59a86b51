// Samples of work, and what follows from their results. auditor_test.cc has their way between nodes.

#include <set>

#include <gtest/gtest.h>

#include "engine/audit/repeats.h"
#include "engine/audit/sample_tray.h"
#include "engine/audit/samples.h"
#include "engine/audit/verdict.h"
#include "kernels/isa.h"
#include "kernels/thread_pool.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "protocol/experts.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

constexpr uint32_t kLayers = 3;

std::vector<ModelConfig> models() {
  ModelConfig narrow = *find_preset("tiny");
  narrow.layers = kLayers;
  narrow.full_attention_period = 2;
  narrow.window = 40;
  narrow.hidden = narrow.expert_width = narrow.head_size = 64;
  narrow.query_heads = 4;
  narrow.kv_heads = 2;
  ModelConfig wide = narrow;
  wide.arithmetic = Arithmetic::kWide;
  wide.head_norms = wide.dithers_long_attention = true;
  ModelConfig four_bits = with_four_bit_experts(narrow).value();
  four_bits.dense_layers = 1;
  four_bits.dense_width = 128;
  return {narrow, wide, four_bits, with_latent_attention(narrow, {64, 64, 64, 64}, {1, 12, {0, 2}})};
}

struct Machine {
  Machine(const ModelConfig& model, Layout cut) : source(model), layout(std::move(cut)) {
    for (PartId part = 0; part < layout.part_count(); ++part)
      holdings.parts[part].weights = load_part(source, layout, part).value();
  }

  // Of a prompt's piece, in every layer.
  void run(SpanCache& cache, uint32_t position, uint32_t rows) {
    const PartWeights& span = *holdings.parts[0].weights;
    Bytes hidden(rows * hidden_bytes(context.config));
    for (uint32_t row = 0; row < rows; ++row)
      head.embed(7 * (position + row) % 4096, &hidden[row * hidden_bytes(context.config)]);
    Batch batch(context.config, &pool);
    batch.add_rows(&cache, position, rows, hidden.data());
    make_all_due();
    sampling.begin(0);
    sampling.offer({SampleKind::kLayer, &cache, 0, position, rows});
    sampling.choose();
    for (uint32_t layer = 0; layer < kLayers; ++layer) {
      if (layout.shards.empty()) {
        sampling.before(batch, layer);
        batch.run_layers({&span.layers[layer], 1}, {&span.experts[layer], 1});
      } else {
        batch.attend_and_route(span.layers[layer]);
        batch.add_shared_expert(span.layers[layer]);
        if (!context.config.is_dense(layer)) call_experts(batch, layer);
        sampling.before(batch, layer);
        batch.finish_layer();
      }
      sampling.after(batch, layer, 1);
    }
  }

  void call_experts(Batch& batch, uint32_t layer) {
    ExpertBatch call(context.config, &pool, reply_sizes(context.config, layout));
    for (size_t row = 0; row < batch.rows(); ++row) call.add_row(batch.expert_input(row), batch.choices(row));
    call.run(holdings.parts[1].weights->experts[layer]);
    sample_experts(context, layer, call);
    for (uint32_t row = 0; row < batch.rows(); ++row)
      add_and_sample_partials(context, batch,
                              std::array{Partial{row, call.partial(row), batch.choices(row)[0].weight}});
  }

  // As a hub and the holders of two slices would.
  void search(const Draw& draw) {
    make_all_due();
    const ModelConfig& config = context.config;
    const std::array slices{HeadShare::ids_of(config, 0, 2), HeadShare::ids_of(config, 1, 2)};
    QuantizedRows inputs;
    head.normalize({&draw.hidden, 1}, inputs);
    Rows<int32_t> logits;
    head.logits({&draw.hidden, 1}, logits);
    std::array<std::optional<Steering>, 2> steerings;
    if (const auto steering = TokenChoice().steering_at(draw.steered, draw.position, config.vocabulary))
      std::ranges::copy(steering->split(slices), steerings.begin());
    std::array<LogitSlice, 2> holders;
    std::array<AnswerSampling, 2> answer_samplings;
    for (size_t slice = 0; slice < 2; ++slice) {
      const IdRange ids = slices[slice];
      sample_logits(context, 0, ids, inputs, 1, logits[0] + ids.first, 0);
      tray.set_due(SampleKind::kSliceAnswer, 0);
      answer_samplings[slice].begin(context, 0, ids, inputs, {&steerings[slice], 1});
      holders[slice].begin({logits[0] + ids.first, ids.count}, ids.first, steerings[slice]);
    }
    SearchSampling search_sampling(context);
    search_sampling.begin(1, {&draw, 1}, inputs, slices);
    TokenSearch token(head.kernel().sampling, draw, config.vocabulary, most_listed_by(2));
    for (std::array<SliceAnswer, 2> answers; !token.is_done(); token.hear(answers)) {
      for (size_t slice = 0; slice < 2; ++slice) {
        if (!token.asks(slice)) continue;
        holders[slice].answer(head.kernel().sampling, token.question(), answers[slice] = {});
        answer_samplings[slice].note_answer(context, 0, token.question(), answers[slice]);
      }
      search_sampling.note_answers(1, {&token, 1}, answers);
    }
    std::vector<uint32_t> entry;
    token.append_entry(entry);
    search_sampling.note_entries(1, {&entry, 1});
  }

  void make_all_due() {
    for (size_t kind = 0; kind < kSampleKinds; ++kind) tray.set_due(static_cast<SampleKind>(kind), 0);
  }

  // With what it holds, and then as a node that holds nothing.
  void expect_that_repeats_agree(std::set<SampleKind>& kinds) {
    const Isa usual = active_isa();
    for (TakenSample& taken : tray.take_all()) {
      kinds.insert(taken.sample.kind);
      SampleWeights held;
      held.hub = &head;
      for (const PartId part : taken.sample.parts) held.parts.push_back(holdings.parts[part].weights);
      for (const Isa isa : supported_isas()) {
        force_isa(isa);
        EXPECT_EQ(repeat(context, taken.sample, held), taken.result) << describe_work(taken.sample);
      }
      force_isa(usual);
      SampleWeights read;
      read.source = {std::shared_ptr<void>(), &source};
      EXPECT_EQ(repeat(context, taken.sample, read), taken.result) << describe_work(taken.sample);
      if (taken.sample.input.empty()) continue;
      taken.sample.input.pop_back();
      EXPECT_EQ(repeat(context, taken.sample, held), std::nullopt);
    }
  }

  SyntheticWeights source;
  Layout layout;
  Holdings holdings{layout};
  HeadWeights head = HeadWeights::load(source).value();
  ThreadPool pool{3};
  SimNetwork network{1};
  SimLane& lane = network.lane(Address::of(1));
  LinkDelays delays{lane, lane};
  Settings settings;
  SampleTray tray{1, {}};
  EngineContext context{source.config(), layout, settings, lane, lane, delays, {}, 1, 0, 1, &tray};
  LayerSampling sampling{context};
};

Layout spans() { return {LayoutKind::kSpans, {{0, kLayers}}, {}}; }
Layout mixed() { return {LayoutKind::kMixed, {{0, kLayers}}, {{0, kLayers, 0, 16}}}; }

TEST(Audit, OneRowAloneGivesItsBatchsResultInEveryInstructionSet) {
  using enum SampleKind;
  std::set<SampleKind> kinds;
  for (const ModelConfig& model : models()) {
    for (const Layout& layout : {spans(), mixed()}) {
      Machine machine(model, layout);
      SpanCache cache(machine.source.config(), 0, kLayers, 2048);
      for (uint32_t position = 0, rows = 1; position + rows <= 2048;
           position += rows, rows = rows * 5 % 101) {
        machine.run(cache, position, rows);
        machine.expect_that_repeats_agree(kinds);
      }
    }
  }
  EXPECT_EQ(kinds, std::set({kLayer, kExperts, kReusedSelection, kSum}));
}

TEST(Audit, SoDoesEachStepOfADraw) {
  using enum SampleKind;
  std::set<SampleKind> kinds;
  std::minstd_rand random(1);
  for (const ModelConfig& model : models()) {
    Machine whole(model, spans());
    Machine split(model, {.kind = LayoutKind::kSpans, .spans = {{0, kLayers}}, .splits_head = true});
    for (uint32_t trial = 0; trial < 24; ++trial) {
      const Token token = random() % model.vocabulary;
      Bytes hidden(hidden_bytes(model));
      whole.head.embed(token, hidden.data());
      whole.make_all_due();
      sample_embedding(whole.context, token, hidden);

      const std::vector<Token> text{5, 6, 7, 8, 9, 5};
      const std::vector<Token> guessed{7, 7};
      const Extras extras{.presence_penalty = static_cast<int32_t>(random() % 2) << 12,
                          .biases = {{9, 1 << 14}},
                          .top_logprobs = random() % 3};
      // It scores its prompt, follows its text, or follows two guessed tokens.
      const uint32_t position = std::array{2U, 6U, 8U}[trial % 3];
      Draw draw{hidden, {.seed = random()}, position, {&extras, text, 4, {}, guessed}};
      draw.sampling.temperature = Sampling::kOne / 2 * (random() % 4);
      draw.sampling.top_p = Sampling::kOne >> random() % 2;
      draw.sampling.top_k = random() % 2 * 700;
      if (trial % 6 == 1) draw.steered = {};

      Sampler sampler;
      Token drawn = 0;
      sampler.next_tokens(whole.head, {&draw, 1}, {&drawn, 1});
      sample_draws(whole.context, {&draw, 1}, sampler);
      whole.expect_that_repeats_agree(kinds);
      split.search(draw);
      split.expect_that_repeats_agree(kinds);
    }
  }
  EXPECT_EQ(kinds, std::set({kDraw, kLogits, kEmbedding, kSliceAnswer, kSearch}));
}

TEST(Audit, OneBadMachineNeverProvesASoundOneWrong) {
  constexpr uint64_t kRight = 0;
  std::minstd_rand random(1);
  for (int trial = 0; trial < 10'000; ++trial) {
    // Nodes 0 and 1 share the bad machine.
    std::vector<Testimony> testimonies(random() % 7);
    for (Testimony& it : testimonies) {
      it.node = random() % 5;
      it.machine = std::max<uint32_t>(it.node, 1);
      it.result = it.machine == 1 ? random() % 3 : kRight;
    }
    for (const NodeId sound : {2, 3, 4}) EXPECT_FALSE(prove_wrong(testimonies, sound));
  }
}

TEST(Audit, TwoResultsOrTwoOtherMachinesProveANodeWrong) {
  EXPECT_TRUE(prove_wrong({{{1, 1, 7}, {2, 2, 8}, {1, 1, 8}}}, 1));
  EXPECT_TRUE(prove_wrong({{{1, 1, 7}, {2, 2, 8}, {3, 3, 8}}}, 1));
  EXPECT_FALSE(prove_wrong({{{1, 1, 7}, {2, 2, 8}, {1, 1, 7}, {2, 2, 8}}}, 1));
}

}  // namespace
}  // namespace moehub
