// Samples of work, and what follows from their results. The simulator has the rest of audits.

#include <gtest/gtest.h>

#include "engine/audit/auditor.h"
#include "engine/audit/sample_tray.h"
#include "engine/audit/samples.h"
#include "engine/audit/verdict.h"
#include "kernels/isa.h"
#include "kernels/thread_pool.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "protocol/convictions.h"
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
    for (const SampleKind kind : {SampleKind::kLayer, SampleKind::kExperts}) tray.set_due(kind, 0);
    LayerSampling sampling(context);
    ASSERT_TRUE(sampling.begin(0));
    sampling.offer(&cache, 0, position, rows);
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
    for (size_t row = 0; row < batch.rows(); ++row) batch.add_partial(row, call.partial(row));
  }

  std::optional<uint64_t> repeated(const WorkSample& sample) {
    return repeat(context, sample, {&holdings.parts[sample.parts[0]].weights, 1});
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
};

Layout spans() { return {LayoutKind::kSpans, {{0, kLayers}}, {}}; }
Layout mixed() { return {LayoutKind::kMixed, {{0, kLayers}}, {{0, kLayers, 0, 16}}}; }

TEST(Audit, OneRowAloneGivesItsBatchsResultInEveryInstructionSet) {
  const Isa usual = active_isa();
  for (const ModelConfig& model : models()) {
    for (const Layout& layout : {spans(), mixed()}) {
      Machine machine(model, layout);
      SpanCache cache(machine.source.config(), 0, kLayers, 2048);
      size_t samples = 0;
      for (uint32_t position = 0, rows = 1; position + rows <= 2048;
           position += rows, rows = rows * 5 % 101) {
        machine.run(cache, position, rows);
        for (TakenSample& taken : machine.tray.take_all()) {
          ++samples;
          for (const Isa isa : supported_isas()) {
            force_isa(isa);
            EXPECT_EQ(machine.repeated(taken.sample), taken.result) << describe_work(taken.sample);
          }
          force_isa(usual);
          taken.sample.input.pop_back();
          EXPECT_EQ(machine.repeated(taken.sample), std::nullopt);
        }
      }
      EXPECT_GT(samples, 30);
    }
  }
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

// As the machine's auditor sends it to node 2.
TakenSample sample_sent_by(Machine& machine, Actor& auditor) {
  SpanCache cache(machine.source.config(), 0, kLayers, 128);
  machine.run(cache, 0, 9);
  TakenSample taken = machine.tray.take_all().back();
  machine.tray.add(taken);
  machine.network.on_send = [&](Address, const Envelope& envelope) { envelope.read(taken.sample); };
  const Bytes roster = encoded_message(HoldersListed{{{{1, 1, {0}}, {2, 2, {0}}}}});
  auditor.on_message({Address::of(9), HoldersListed::kKind, roster});
  auditor.poll();
  machine.network.on_send = {};
  return taken;
}

TEST(Audit, AHolderOfAnotherModelOrLayoutDoesNotTestify) {
  Machine asker(models()[0], spans());
  const TakenSample taken = sample_sent_by(asker, *make_auditor(asker.context, asker.holdings));
  const auto testimony = [&](const Layout& layout, uint64_t fingerprint) {
    Machine machine(models()[0], layout);
    machine.context.model_fingerprint = fingerprint;
    const std::unique_ptr<Actor> auditor = make_auditor(machine.context, machine.holdings);
    machine.lane.add(*auditor);
    WorkRepeated answer;
    machine.network.on_send = [&](Address, const Envelope& envelope) { envelope.read(answer); };
    machine.network.lane(Address::of(2)).send(machine.lane.self(), taken.sample);
    machine.network.run_for(kSecond);
    EXPECT_EQ(answer.sample, digest_of(encoded_message(taken.sample)));
    return answer.result;
  };
  EXPECT_EQ(testimony(spans(), 0), taken.result);
  EXPECT_EQ(testimony(spans(), 1), std::nullopt);
  EXPECT_EQ(testimony(mixed(), 0), std::nullopt);
}

TEST(Audit, AnAccusedNodeCountsOnlyResultsThatItGave) {
  Machine machine(models()[0], spans());
  const std::unique_ptr<Actor> auditor = make_auditor(machine.context, machine.holdings);
  const TakenSample taken = sample_sent_by(machine, *auditor);
  machine.lane.add(*auditor);
  SimLane& accuser = machine.network.lane(Address::of(2));
  const auto accuse = [&](std::vector<Testimony> testimonies) {
    accuser.send(machine.lane.self(), taken.sample);
    machine.network.run_for(kSecond);
    accuser.send(machine.lane.self(),
                 Accusation{digest_of(encoded_message(taken.sample)), "", std::move(testimonies)});
    machine.network.run_for(kSecond);
  };
  accuse({{1, 1, taken.result + 1}, {1, 1, taken.result}, {2, 2, taken.result}, {3, 3, taken.result}});
  EXPECT_TRUE(machine.holdings.holds(0));
  accuse({{1, 1, taken.result}, {2, 2, taken.result + 1}, {3, 3, taken.result + 1}});
  EXPECT_FALSE(machine.holdings.holds(0));
}

}  // namespace
}  // namespace moehub
