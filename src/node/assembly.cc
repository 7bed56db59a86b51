#include "node/assembly.h"

#include <algorithm>

#include "engine/audit/auditor.h"
#include "plan/part_needs.h"

namespace moehub {
namespace {

uint64_t seed_for(const NodeSpec& spec, const Transport& transport, uint64_t purpose) {
  return spec.seed + (transport.self().lane() * 4 + purpose) * 0x9e3779b97f4a7c15;
}

EngineContext engine_context(const NodeSpec& spec, Clock& clock, Transport& transport, LinkDelays& delays,
                             SampleTray& samples, const EngineMachine& machine) {
  const Settings& settings = spec.config.settings;
  const size_t coordinators = spec.config.coordinators(spec.self().group).size();
  return {spec.model,
          spec.layout,
          settings,
          clock,
          transport,
          delays,
          machine,
          seed_for(spec, transport, 0),
          spec.model_fingerprint,
          static_cast<uint32_t>(std::max<size_t>(1, coordinators * settings.hub_lanes)),
          &samples};
}

uint64_t bytes_of(const ModelConfig& model, const PartWeights& weights) {
  uint64_t bytes =
      HeadShare::bytes_for(model, weights.drawing ? IdRange{0, model.vocabulary} : weights.head.ids());
  for (const LayerWeights& layer : weights.layers) bytes += LayerWeights::bytes_for(model, layer.layer(), 1);
  for (const ExpertWeights& experts : weights.experts)
    bytes += ExpertWeights::bytes_for(model, experts.count());
  return bytes;
}

uint64_t memory_beyond(const NodeSpec& spec, uint64_t weight_bytes) {
  const uint64_t memory = memory_for_parts(spec.self().memory, spec.self().threads, spec.model);
  return memory - std::min(memory, weight_bytes);
}

// A few workers of each group are enough, and a thousand would keep its coordinators busy.
std::vector<NodeId> witnessed_by(const NodeSpec& spec, const ClusterConfig& latest) {
  constexpr ptrdiff_t kWitnesses = 5;
  const std::vector<const NodeConfig*> workers = latest.workers(spec.self().group);
  const auto self = std::ranges::find(workers, spec.name, &NodeConfig::name);
  std::vector<NodeId> members;
  if (self == workers.end() || self - workers.begin() >= kWitnesses) return members;
  for (const NodeConfig* member : spec.config.coordinators(spec.self().group))
    members.push_back(member->id());
  return members;
}

}  // namespace

Tampering& tampering_of_this_program() {
  static Tampering tampering;
  return tampering;
}

WorkerActors::WorkerActors(const NodeSpec& spec, Clock& clock, Transport& transport, PartLoader& loader,
                           WitnessDisk& witness_disk, const EngineMachine& machine)
    : spec_(spec),
      loader_(loader),
      holdings_(spec.layout),
      delays_(clock, transport),
      samples_(seed_for(spec, transport, 3), spec.tampering),
      context_(engine_context(spec, clock, transport, delays_, samples_, machine)),
      auditor_(make_auditor(context_, {holdings_, nullptr, spec.open_model})),
      head_(make_head_server(context_, holdings_)),
      experts_(make_expert_server(context_, holdings_)),
      runner_(make_span_runner(context_, holdings_)),
      agent_(spec.config, spec.layout, *this, clock, transport, seed_for(spec, transport, 1)),
      book_(
          spec.config, spec.convictions, [this] { agent_.drain(); }, clock, transport, spec.seed),
      witness_(spec.self().group, witnessed_by(spec, spec.config), witness_disk, clock, transport) {
  leave_the_rest_for_caches();
}

void WorkerActors::reconfigure(const ClusterConfig& config) {
  agent_.reconfigure(config);
  witness_.take_on(witnessed_by(spec_, config));
}

void WorkerActors::begin_load(PartId part) {
  loading_ = part;
  loader_.begin(part);
}

std::optional<Result<>> WorkerActors::finish_load() {
  const std::optional<Result<LoadedPart>> loaded = loader_.finish();
  if (!loaded) return {};
  fault_ = *loaded ? "" : loaded->error().message;
  return loaded->map([this](const LoadedPart& weights) {
    holdings_.parts[loading_].weights = weights;
    leave_the_rest_for_caches();
  });
}

void WorkerActors::drop(PartId part) {
  loader_.discard(std::exchange(holdings_.parts[part].weights, nullptr));
  leave_the_rest_for_caches();
}

WorkerLoad WorkerActors::load() const {
  WorkerLoad load{holdings_.cache_leased_bytes, holdings_.cache_capacity_bytes};
  for (PartId id = 0; id < holdings_.parts.size(); ++id) {
    const Holdings::Part& part = holdings_.parts[id];
    if (part.weights) load.parts.push_back({id, part.streams, part.busy_us});
  }
  return load;
}

void WorkerActors::leave_the_rest_for_caches() {
  uint64_t weight_bytes = 0;
  for (const Holdings::Part& part : holdings_.parts) {
    if (part.weights) weight_bytes += bytes_of(spec_.model, *part.weights);
  }
  holdings_.cache_capacity_bytes = memory_beyond(spec_, weight_bytes);
}

Result<HubWeights> HubWeights::load(const TensorSource& source, const Layout& layout, unsigned threads) {
  return HeadWeights::load(source, layout.splits_head)
      .and_then([&](const HeadWeights& head) -> Result<HubWeights> {
        if (layout.kind != LayoutKind::kPerLayer) return HubWeights{head};
        return load_part(source, layout, 0, threads).map([&](const LoadedPart& span) {
          return HubWeights{head, span};
        });
      });
}

HubActors::HubActors(const NodeSpec& spec, Clock& clock, Transport& transport, const HubWeights& weights,
                     const Tokenizer* tokenizer, const EngineMachine& machine)
    : holdings_(spec.layout),
      delays_(clock, transport),
      samples_(seed_for(spec, transport, 3), spec.tampering),
      context_(engine_context(spec, clock, transport, delays_, samples_, machine)),
      auditor_(make_auditor(context_, {holdings_, &weights.head, spec.open_model})),
      hub_(make_hub(context_, weights.head, tokenizer)) {
  if (!weights.span) return;
  const uint64_t weight_bytes = HeadWeights::bytes_for(spec.model) + bytes_of(spec.model, *weights.span);
  holdings_.parts[0].weights = weights.span;
  holdings_.cache_capacity_bytes = memory_beyond(spec, weight_bytes) / spec.config.settings.hub_lanes;
  runner_ = make_span_runner(context_, holdings_);
}

std::vector<Actor*> HubActors::actors() {
  if (runner_) return {auditor_.get(), hub_.get(), runner_.get(), &delays_};
  return {auditor_.get(), hub_.get(), &delays_};
}

ControlActors::ControlActors(const NodeSpec& spec, Clock& clock, Transport& transport, Store& store)
    : membership_(spec.config, spec.model, spec.layout, clock, transport, seed_for(spec, transport, 1),
                  spec.link_bytes),
      coordinator_(spec.config, spec.model, spec.model_fingerprint, clock, transport, store, membership_,
                   seed_for(spec, transport, 2), spec.takeover, spec.newest_format),
      book_(
          spec.config, spec.convictions, [this] { membership_.drain(); }, clock, transport, spec.seed,
          [&replica = coordinator_.streams().replica()] { return replica.known_wall(); }) {}

}  // namespace moehub
