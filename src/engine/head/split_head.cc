#include "engine/head/split_head.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

// Of one batch at one worker: 16 MB.
constexpr size_t kMostLogits = 4 << 20;
constexpr size_t kMostFullBatches = 3;
constexpr size_t kMostBatches = 16;
// Far more than any search takes, unless a holder's answers contradict each other.
constexpr uint32_t kMostExchanges = 32;

size_t wire_bytes(const auto& value) {
  size_t bytes = 0;
  wire::visit_bytes(value, [&](const void*, size_t size) { bytes += size; });
  return bytes;
}

bool covers_each_id_once(std::span<const IdRange> ranges, uint32_t vocabulary) {
  uint32_t next = 0;
  for (const IdRange& ids : ranges) {
    if (ids.first != std::exchange(next, next + ids.count)) return false;
  }
  return next == vocabulary;
}

}  // namespace

SplitHead::SplitHead(const EngineContext& context, const HeadWeights& head, const RouteTable& routes)
    : context_(context),
      head_(head),
      routes_(routes),
      holders_(context, routes),
      next_serial_(random_at(context.seed, 0) >> 1),
      widest_slice_(context.config.vocabulary) {}

size_t SplitHead::batch_rows() const { return std::min<size_t>(kMostLogits / widest_slice_, kMostHeadRows); }

bool SplitHead::has_room() const {
  size_t rows = 0;
  for (const Batch& batch : batches_) rows += batch.searches.size();
  return batches_.size() < kMostBatches && rows < kMostFullBatches * batch_rows();
}

size_t SplitHead::begin(std::span<const Draw> draws) {
  const uint32_t vocabulary = context_.config.vocabulary;
  Batch& batch = batches_.emplace_back(Batch{next_serial_++});
  std::vector<IdRange> ranges;
  for (const HeadHolders::Slice& slice : holders_.deal(context_.clock.now())) {
    batch.slices.push_back({slice});
    ranges.push_back(slice.ids);
  }
  if (ranges.empty()) return draws.size();
  MOEHUB_CHECK(covers_each_id_once(ranges, vocabulary));
  widest_slice_ = std::ranges::max(ranges, {}, &IdRange::count).count;

  std::vector<ByteView> hidden;
  size_t steering_bytes = 0;
  for (const Draw& draw : draws.first(std::min(draws.size(), batch_rows()))) {
    hidden.push_back(draw.hidden);
    batch.searches.emplace_back(head_.kernel().sampling, draw, vocabulary, most_listed_by(ranges.size()));
    for (Slice& slice : batch.slices) slice.steerings.emplace_back();
    const std::optional<Steering> steering = choice_.steering_at(draw.steered, draw.position, vocabulary);
    if (!steering) continue;
    for (size_t index = 0; Steering & part : steering->split(ranges))
      batch.slices[index++].steerings.back() = std::move(part);
    steering_bytes += wire_bytes(*steering);
    if (steering_bytes > kMaxMessageBytes / 4) break;
  }
  head_.normalize(hidden, inputs_);
  for (size_t row = 0; row < hidden.size(); ++row) {
    batch.inputs.insert(batch.inputs.end(), inputs_[row].values,
                        inputs_[row].values + head_input_bytes(context_.config));
  }
  sampling_.begin(batch.serial, draws.first(hidden.size()), inputs_, ranges);
  batch.answers.resize(hidden.size() * ranges.size());
  begin_exchange(batch);
  return hidden.size();
}

void SplitHead::begin_exchange(Batch& batch) {
  MOEHUB_CHECK(batch.awaited_slices == 0);
  batch.exchange_began = context_.clock.now();
  batch.longest_answer_us.reset();
  for (size_t index = 0; index < batch.slices.size(); ++index) {
    Slice& slice = batch.slices[index];
    for (uint32_t row = 0; row < batch.searches.size(); ++row) {
      if (batch.searches[row].asks(index)) slice.awaited_rows.push_back(row);
    }
    if (slice.awaited_rows.empty()) continue;
    ++batch.awaited_slices;
    slice.timeouts = 0;
    ask(batch, slice, batch.exchange == 0);
  }
  if (batch.awaited_slices == 0) batch.slices.clear();
}

void SplitHead::end_exchange(Batch& batch) {
  const size_t slices = batch.slices.size();
  sampling_.note_answers(batch.serial, batch.searches, batch.answers);
  for (size_t row = 0; row < batch.searches.size(); ++row) {
    if (!batch.searches[row].is_done()) batch.searches[row].hear({&batch.answers[row * slices], slices});
  }
  if (++batch.exchange == kMostExchanges) batch.searches.clear();
  begin_exchange(batch);
}

void SplitHead::ask(const Batch& batch, Slice& slice, bool with_rows) {
  slice.was_sent_rows = with_rows;
  slice.asked_at = next_look_ = context_.clock.now();
  HeadCall call{slice.asked_at, batch.serial, batches_.front().serial, batch.exchange, slice.span, slice.ids};
  call.questions.reserve(slice.awaited_rows.size());
  for (const uint32_t row : slice.awaited_rows)
    call.questions.push_back({row, batch.searches[row].question()});
  if (with_rows) {
    call.inputs = batch.inputs;
    call.steerings = slice.steerings;
  }
  context_.transport.send(slice.holder, call);
}

// Every holder gives the same answers, so the first to come are taken, whoever was asked last.
void SplitHead::on_reply(Address from, HeadReply& reply) {
  const Micros now = context_.clock.now();
  holders_.on_reply(from, reply);
  if (batches_.empty() || reply.batch - batches_.front().serial >= batches_.size()) return;
  Batch& batch = batches_[reply.batch - batches_.front().serial];
  const auto slice = std::ranges::find(batch.slices, reply.ids, &Slice::ids);
  if (reply.exchange != batch.exchange || slice == batch.slices.end() || slice->awaited_rows.empty()) return;
  if (!take_answers(batch, *slice, reply.answers)) {
    if (from != slice->holder || reply.asked_at != slice->asked_at) return;
    if (slice->was_sent_rows) return holders_.doubt(from);
    MOEHUB_PROBE("head.logits_forgotten");
    return ask(batch, *slice, true);
  }
  const Micros took = now - std::clamp(reply.asked_at, batch.exchange_began, now);
  (reply.logit_ps > 0 ? with_rows_ : without_rows_).add(took);
  batch.longest_answer_us = std::max(batch.longest_answer_us.value_or(0), took);
  slice->holder = from;
  next_look_ = now;
  if (--batch.awaited_slices == 0) end_exchange(batch);
}

bool SplitHead::take_answers(Batch& batch, Slice& slice, std::vector<SliceAnswer>& answers) {
  const auto is_sound = [&](const SliceAnswer& answer, uint32_t row) {
    return answer.is_sound(batch.searches[row].question(), slice.ids);
  };
  if (!std::ranges::equal(answers, slice.awaited_rows, is_sound)) return false;
  SliceAnswer* column = &batch.answers[&slice - batch.slices.data()];
  for (size_t index = 0; index < answers.size(); ++index)
    std::swap(column[slice.awaited_rows[index] * batch.slices.size()], answers[index]);
  slice.awaited_rows.clear();
  return true;
}

Micros SplitHead::late_at(const Batch& batch, const Slice& slice) const {
  const Micros usual = (slice.was_sent_rows ? with_rows_ : without_rows_).limit();
  const Micros until_lost = waits::until_lost(usual, slice.timeouts, context_.settings.stall_timeout);
  // While all are late the cause is likelier here, or in the size of the batch.
  if (!batch.longest_answer_us && batch.awaited_slices > 1) return slice.asked_at + until_lost;
  // Another holder would have to compute the logits first, so as much again is waited out.
  const Micros wait = std::max({usual + product_us(), 2 * batch.longest_answer_us.value_or(0)});
  return slice.asked_at + std::min(wait << std::min(slice.timeouts, 16U), until_lost);
}

void SplitHead::hand_on(Batch& batch, Slice& slice) {
  holders_.doubt(slice.holder);
  slice.holder = holders_.replacement(slice, context_.clock.now());
  if (slice.holder) return ask(batch, slice, true);
  MOEHUB_PROBE("head.no_holder");
  batch.searches.clear();
  batch.slices.clear();
}

Micros SplitHead::poll() {
  if (batches_.empty()) return kNever;
  const Micros now = context_.clock.now();
  const bool routes_changed = routes_.has_changed_since(routes_version_);
  if (!routes_changed && now < next_look_) return next_look_;
  Micros next = kNever;
  for (Batch& batch : batches_) {
    // By index, since a batch that fails loses its slices.
    for (size_t index = 0; index < batch.slices.size(); ++index) {
      Slice& slice = batch.slices[index];
      if (slice.awaited_rows.empty()) continue;
      if (routes_changed && holders_.has_gone(slice)) {
        MOEHUB_PROBE("head.holder_lost");
        hand_on(batch, slice);
      } else if (now >= late_at(batch, slice)) {
        MOEHUB_PROBE("head.slice_hedged");
        ++slice.timeouts;
        hand_on(batch, slice);
      }
      next = std::min(next, batch.slices.empty() ? now : late_at(batch, slice));
    }
  }
  return next_look_ = next;
}

std::optional<SplitHead::Entries> SplitHead::take_ended() {
  if (batches_.empty() || !batches_.front().slices.empty()) return std::nullopt;
  const Batch& batch = batches_.front();
  Entries entries(batch.searches.size());
  for (size_t row = 0; row < entries.size(); ++row) batch.searches[row].append_entry(entries[row]);
  sampling_.note_entries(batch.serial, entries);
  batches_.pop_front();
  return entries;
}

}  // namespace moehub
