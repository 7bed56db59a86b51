// A flipped bit anywhere in a loaded model is reported before it has changed anything that could leave.

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <numeric>
#include <set>

#include "base/flipped_bit.h"
#include "kernels/lane_tables.h"
#include "model/presets.h"
#include "model/reference.h"
#include "model/sampler.h"
#include "model/synthetic.h"
#include "model/tensors.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

using testing::IsSupersetOf;

struct Stop {
  std::string place;
};

// Where `work` has stopped for a flipped bit, or nothing.
std::string place_of_stop(const std::function<void()>& work) {
  const FlipHandler before =
      handle_flipped_bits([](std::string_view where) { throw Stop{std::string(where)}; });
  std::string place;
  try {
    work();
  } catch (const Stop& stop) {
    place = stop.place;
  }
  handle_flipped_bits(before);
  return place;
}

// Between them they have every kind of tensor.
ModelConfig config_named(const std::string& name) {
  ModelConfig config{.name = name,
                     .layers = 2,
                     .experts = 3,
                     .experts_per_token = 2,
                     .hidden = 64,
                     .expert_width = 32,
                     .query_heads = 2,
                     .kv_heads = 1,
                     .head_size = 16,
                     .vocabulary = 70,
                     .window = 4,
                     .full_attention_period = 2};
  if (name == "ragged") config.hidden = config.expert_width = 80;
  if (name == "ragged" || name == "small_experts") return config;
  config.arithmetic = Arithmetic::kWide;
  config.expert_width = config.head_size = 64;
  if (name == "latent") return with_latent_attention(config, {64, 64, 64, 64}, {2, 3, {0, 1}});
  config.head_norms = true;
  if (name == "wide") return config;
  config = with_four_bit_experts(config).value();
  config.dense_layers = 1;
  config.dense_width = 64;
  config.sigmoid_router = true;
  return config;
}

// Takes rows through every public step, and adds to `left` whatever could leave after each.
void run_every_step(const WholeModel& model, std::vector<uint64_t>& left) {
  const ModelConfig& config = model.config;
  const auto note = [&](ByteView bytes) { left.push_back(hidden_checksum(bytes)); };
  std::array<Token, 6> tokens{};
  std::iota(tokens.begin(), tokens.end(), 30);
  SpanCache cache(config, 0, config.layers, tokens.size());
  Batch batch(config, nullptr);
  model.add_tokens(batch, cache, 0, tokens);
  const auto note_hidden = [&] { note({batch.hidden(0).data(), batch.rows() * hidden_bytes(config)}); };
  note_hidden();
  for (uint32_t layer = 0; layer < config.layers; ++layer) {
    batch.attend_and_route(model.layers[layer]);
    ExpertBatch experts(config, nullptr);
    for (size_t row = 0; row < batch.rows(); ++row) {
      note(batch.expert_input(row));
      experts.add_row(batch.expert_input(row), batch.choices(row));
    }
    experts.run(model.experts[layer]);
    for (size_t row = 0; row < batch.rows(); ++row) {
      note(experts.partial(row));
      batch.add_partial(row, experts.partial(row));
    }
    batch.add_shared_expert(model.layers[layer]);
    batch.finish_layer();
    note_hidden();
  }
  note(batch.cache_rows(0).bytes);
  Rows<int32_t> logits;
  model.head.logits(std::array{batch.hidden(0)}, logits);
  note({reinterpret_cast<const uint8_t*>(logits[0]), config.vocabulary * sizeof(int32_t)});
}

class FlippedModelTest : public testing::TestWithParam<std::tuple<Isa, std::string>> {
 protected:
  void SetUp() override {
    force_isa(std::get<Isa>(GetParam()));
    ModelConfig config = config_named(std::get<std::string>(GetParam()));
    config.seal();
    source_ = SyntheticWeights(config);
    // Small weights follow each other in one huge page, and the first request leaves them a new one.
    const Pages filler = allocate_huge_pages(kHugePage - 1);
    const Pages before = allocate_huge_pages(kCacheLine);
    model_ = WholeModel::load(source_).value();
    memory_ = {before.get() + kCacheLine, allocate_huge_pages(kCacheLine).get()};
    ASSERT_LT(memory_.size(), kHugePage);
    run_every_step(model_, right_);
  }
  void TearDown() override { force_isa(*configured_isa()); }

  // Returns the place that was reported, if any.
  std::string expect_nothing_wrong_to_leave(const std::function<void(std::vector<uint64_t>&)>& run) const {
    std::vector<uint64_t> left;
    const std::string place = place_of_stop([&] { run(left); });
    EXPECT_TRUE(std::equal(left.begin(), left.end(), right_.begin())) << "reported: " << place;
    return place;
  }
  std::string expect_nothing_wrong_to_leave() const {
    return expect_nothing_wrong_to_leave([&](auto& left) { run_every_step(model_, left); });
  }

  // Each way into the model, by itself.
  std::vector<std::string> places_of_each_step(const std::function<void()>& flip) const {
    const ModelConfig& config = model_.config;
    const LayerWeights& layer = model_.layers.back();
    const auto after = [&](const std::function<void(Batch&)>& prepare,
                           const std::function<void(Batch&)>& step) {
      SpanCache cache(config, config.layers - 1, 1, 1);
      Batch batch(config, nullptr);
      model_.add_tokens(batch, cache, 0, std::array<Token, 1>{5});
      prepare(batch);
      flip();
      const std::string place = place_of_stop([&] { step(batch); });
      flip();
      return place;
    };
    const auto nothing = [](Batch& /*batch*/) {};
    const auto project = [&](Batch& batch) { batch.project_from(layer, 0); };
    const auto attend = [&](Batch& batch) { batch.attend_and_route(layer); };
    return {after(nothing, project),
            after(nothing, attend),
            after(project, [&](Batch& batch) { batch.attend_and_route_from(layer, 0); }),
            after(nothing, [&](Batch& batch) { batch.fill_caches(layer); }),
            after(nothing, [&](Batch& batch) { model_.run_layer(batch, layer.layer()); }),
            after(attend, [&](Batch& batch) { batch.finish_layer(); }),
            after(attend,
                  [&](Batch& batch) {
                    ExpertBatch experts(config, nullptr);
                    experts.add_row(batch.expert_input(0), batch.choices(0));
                    experts.run(model_.experts.back());
                  }),
            after(nothing, [&](Batch& batch) { Sampler().next_token(model_.head, batch.hidden(0), {}, 1); })};
  }

  SyntheticWeights source_{{}};
  WholeModel model_;
  std::span<uint8_t> memory_;
  std::vector<uint64_t> right_;
};

INSTANTIATE_TEST_SUITE_P(EveryIsa, FlippedModelTest,
                         testing::Combine(testing::ValuesIn(supported_isas()),
                                          testing::Values("small_experts", "ragged", "wide", "whole_rows",
                                                          "latent")),
                         [](const auto& info) {
                           return std::string(isa_name(std::get<Isa>(info.param))) + "_" +
                                  std::get<std::string>(info.param);
                         });

TEST_P(FlippedModelTest, AFlipInTheWeightsIsReportedOrChangesNothing) {
  ASSERT_EQ(expect_nothing_wrong_to_leave(), "");
  // The fastest kernels flip a bit in every line.
  const size_t stride = kCacheLine * (active_isa() == supported_isas().back() ? 1 : 17);
  std::set<std::string> places;
  for (size_t first = 0; first < memory_.size() && !HasFailure(); first += stride) {
    const uint64_t random = random_at(1, first);
    // Sinks and preferences fill only the start of a line.
    uint8_t& byte = memory_[first + random / 8 % (random >> 63 ? kCacheLine : 8)];
    SCOPED_TRACE(first);
    byte ^= 1 << random % 8;
    places.insert(expect_nothing_wrong_to_leave());
    byte ^= 1 << random % 8;
  }
  EXPECT_THAT(places, IsSupersetOf<std::string>({"the weights of head",
                                                 "the weights of " + layer_spec(model_.config, 1).qkv.name,
                                                 "the weights of layers.1.experts.0.gate_up"}));
}

// Flips a bit of one tensor as soon as its source has vouched for it.
class FlippingSource final : public TensorSource {
 public:
  FlippingSource(const TensorSource& source, std::string tensor, uint64_t random)
      : source_(source), tensor_(std::move(tensor)), random_(random) {}

  const ModelConfig& config() const override { return source_.config(); }
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override {
    return source_.read(tensor, out);
  }
  Result<uint8_t> read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const override {
    Result<uint8_t> parity = source_.read_with_parity(tensor, out);
    if (tensor.name == tensor_) out[random_ / 8 % out.size()] ^= 1 << random_ % 8;
    return parity;
  }

 private:
  const TensorSource& source_;
  std::string tensor_;
  uint64_t random_;
};

TEST_P(FlippedModelTest, AFlipWhileLoadingIsReportedOrRefused) {
  for (uint64_t index = 0; const TensorSpec& tensor : model_tensors(model_.config)) {
    const FlippingSource source(source_, tensor.name, random_at(static_cast<int>(active_isa()), index++));
    bool is_refused = false;
    const std::string place = expect_nothing_wrong_to_leave([&](auto& left) {
      const Result<WholeModel> model = WholeModel::load(source);
      is_refused = !model;
      if (model) run_every_step(*model, left);
    });
    EXPECT_TRUE(is_refused || !place.empty()) << tensor.name;
  }
}

TEST(FlippedReferenceTest, AFlipInAnyTensorIsReportedOrRefused) {
  for (const char* name : {"small_experts", "wide", "whole_rows", "latent"}) {
    ModelConfig config = config_named(name);
    config.experts_per_token = config.experts;
    const SyntheticWeights whole(config);
    for (uint64_t index = 0; const TensorSpec& tensor : model_tensors(config)) {
      const FlippingSource source(whole, tensor.name, random_at(1, index++));
      const ReferenceModel model(source, SIZE_MAX, 1);
      ReferenceStream stream(model);
      bool is_refused = false;
      const std::string place =
          place_of_stop([&] { is_refused = !stream.feed(5) || !stream.next_token({}); });
      EXPECT_TRUE(is_refused || !place.empty()) << name << " " << tensor.name;
    }
  }
}

TEST_P(FlippedModelTest, AShareOfTheHeadReportsAFlipWhileLoading) {
  for (const IdRange ids : {IdRange{0, 64}, IdRange{64, 6}}) {
    EXPECT_EQ(place_of_stop([&] { EXPECT_TRUE(HeadShare::load(source_, ids)); }), "");
    const FlippingSource source(source_, "head.weight", 8 * ids.first * model_.config.hidden);
    EXPECT_EQ(place_of_stop([&] { EXPECT_FALSE(HeadShare::load(source, ids)); }), "the weights of head");
  }
}

// Even in the program's constants.
void flip_in_table(const void* table, size_t bit) {
  constexpr uintptr_t kPage = 4096;
  uint8_t* const byte = static_cast<uint8_t*>(const_cast<void*>(table)) + bit / 8;
  ASSERT_EQ(
      mprotect(byte - reinterpret_cast<uintptr_t>(byte) % kPage, kPage, PROT_READ | PROT_WRITE | PROT_EXEC),
      0);
  *static_cast<volatile uint8_t*>(byte) = *byte ^ 1 << bit % 8;
}

TEST(FlippedTablesTest, EveryBitIsChecked) {
  const auto flip_each_bit = [](const auto& table) {
    for (size_t bit = 0; bit < 8 * sizeof table; ++bit) {
      flip_in_table(&table, bit);
      const std::string place = place_of_stop(check_tables);
      flip_in_table(&table, bit);
      ASSERT_EQ(place, "the arithmetic's tables") << bit;
    }
  };
  for (const Table* table :
       {&kExp2Coarse, &kExp2Fine, &kExp2Eighths, &kSigmoid, &kSigmoidRise, &kSigmoidBend})
    flip_each_bit(*table);
  flip_each_bit(kInverseRoot);
  flip_each_bit(kEighthsToFit);
  flip_each_bit(kQuarterSine);
  flip_each_bit(kSetLanes);
  flip_each_bit(kTileSlots);
  EXPECT_EQ(place_of_stop(check_tables), "");
}

TEST_P(FlippedModelTest, EveryStepChecksTheTables) {
  EXPECT_THAT(places_of_each_step([] {}), testing::Each(""));
  EXPECT_THAT(places_of_each_step([] { flip_in_table(&kSigmoid, 32); }),
              testing::Each("the arithmetic's tables"));
}

TEST_P(FlippedModelTest, EveryDenseStepChecksTheLayersVectors) {
  // The last layer's weights begin with its gains.
  const size_t experts = ExpertWeights::bytes_for(model_.config, model_.config.experts);
  uint8_t& gain = memory_[memory_.size() - experts - LayerWeights::bytes_for(model_.config)];
  const std::vector<std::string> places = places_of_each_step([&] { gain ^= 1; });
  EXPECT_THAT(std::span(places).first(5), testing::Each("the gains, sinks or preferences of layer 1"));
}

TEST_P(FlippedModelTest, AFlipInTheConfigIsReported) {
  ModelConfig& config = model_.config;
  const auto expect_report = [&](auto& number) {
    number ^= 2;
    EXPECT_EQ(expect_nothing_wrong_to_leave(), "the numbers from config.json");
    number ^= 2;
  };
  for (uint32_t* number : {&config.window, &config.norm_epsilon, &config.rope_base}) expect_report(*number);
  for (int32_t* number : {&config.gating.gate_limit, &config.gating.up_limit, &config.gating.up_offset})
    expect_report(*number);
  for (uint32_t& turns : config.rope_turns) expect_report(turns);
  for (int8_t& code : config.expert_codes) expect_report(code);
}

TEST(FlippedRopeTest, AFlipInItsTurnsIsReported) {
  for (Rope rope : {config_named("wide").rope(), config_named("whole_rows").rope()}) {
    Rotation query;
    Rotation key;
    const auto rotate = [&] { rope.at(100, query, key); };
    EXPECT_EQ(place_of_stop(rotate), "");
    for (size_t bit = 0; bit < 8 * rope.turns().size_bytes(); ++bit) {
      auto& turns = const_cast<uint32_t&>(rope.turns()[bit / 32]);
      turns ^= 1U << bit % 32;
      EXPECT_EQ(place_of_stop(rotate), "RoPE's turns");
      turns ^= 1U << bit % 32;
    }
  }
}

}  // namespace
}  // namespace moehub
