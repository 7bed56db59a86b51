#include "engine/audit/witness.h"

#include "engine/audit/repeats.h"
#include "engine/audit/results.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

constexpr size_t kMostRepeatsWaiting = 16;
// These bound its memory.
constexpr size_t kMostArriving = 2;
constexpr size_t kMostBytesWaiting = 2 * kMostContextBytes;
constexpr Micros kWaitForPiece = 5 * kSecond;

}  // namespace

uint64_t setup_of(const EngineContext& context) {
  Bytes bytes;
  wire::encode(kProtocolVersion, bytes);
  wire::encode(context.model_fingerprint, bytes);
  wire::encode(context.layout, bytes);
  return digest_of(bytes);
}

bool AuditWitness::Repeat::run_slice() {
  const EngineContext& context = witness.context_;
  const Micros began = context.clock.now();
  WorkSample sample;
  if (digest_of(message) == answer.sample && tagged::decode(message, sample) &&
      sample.setup == witness.setup_) {
    if (reads_weights) weights.source = witness.weights_.open_model();
    answer.result = repeat(context, sample, weights);
  }
  answer.took = context.clock.now() - began;
  return true;
}

void AuditWitness::on_piece(Address from, Address via, const SamplePiece& piece) {
  const auto reply = [&](std::optional<uint32_t> has_bytes) {
    send_via(context_.transport, via, from, WorkRepeated{.sample = piece.sample, .has_bytes = has_bytes});
  };
  size_t bytes = piece.size;
  for (Repeat& job : repeats_) {
    bytes += job.message.size();
    if (job.asker != from || job.answer.sample != piece.sample) continue;
    job.via = via;
    return reply(piece.size);
  }
  const std::pair key(from, piece.sample);
  const bool is_whole = piece.offset == 0 && piece.bytes.size() == piece.size;
  if (repeats_.size() >= kMostRepeatsWaiting || bytes > kMostBytesWaiting ||
      (!is_whole && !arriving_.contains(key) && arriving_.size() >= kMostArriving)) {
    arriving_.erase(key);
    return reply(std::nullopt);
  }
  Arriving& sample = arriving_[key];
  sample.given_up_at = context_.clock.now() + kWaitForPiece;
  sample.message.reserve(piece.size);
  if (piece.offset == sample.message.size())
    sample.message.insert(sample.message.end(), piece.bytes.begin(), piece.bytes.end());
  const bool has_all = sample.message.size() >= piece.size;
  // Reading weights takes long, so the asker hears that it has begun.
  if (!has_all || piece.is_referral) reply(sample.message.size());
  if (has_all) begin_repeat(from, via, piece, std::move(arriving_.extract(key).mapped().message));
}

void AuditWitness::begin_repeat(Address from, Address via, const SamplePiece& last, Bytes message) {
  Repeat& job = repeats_.emplace_back(*this);
  job.asker = from;
  job.via = via;
  job.answer.sample = last.sample;
  job.message = std::move(message);
  job.weights.hub = weights_.hub;
  for (const PartId part : last.parts) {
    if (weights_.holdings.holds(part)) job.weights.parts.push_back(weights_.holdings.parts[part].weights);
  }
  job.reads_weights = last.is_referral && weights_.open_model;
  Executor* executor = job.reads_weights ? context_.machine.referral_executor : context_.machine.executor;
  if (executor) return executor->start(job);
  job.is_done = job.run_slice();
}

bool AuditWitness::has_answered(uint64_t sample, uint64_t result) const {
  return std::ranges::count(answers_, std::pair(sample, result)) > 0;
}

Micros AuditWitness::poll() {
  repeats_.remove_if([this](const Repeat& job) {
    if (!job.is_done) return false;
    if (job.answer.result) answers_.push_back({job.answer.sample, *job.answer.result});
    send_via(context_.transport, job.via, job.asker, job.answer);
    return true;
  });
  if (arriving_.empty()) return kNever;
  const Micros now = context_.clock.now();
  std::erase_if(arriving_, [now](const auto& it) { return now >= it.second.given_up_at; });
  return now + kWaitForPiece;
}

}  // namespace moehub
