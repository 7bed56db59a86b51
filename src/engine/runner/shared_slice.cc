#include "engine/runner/shared_slice.h"

#include <algorithm>

#include "base/check.h"
#include "base/flipped_bit.h"
#include "base/probe.h"
#include "engine/tuning/rounds.h"

namespace moehub {

SharedSlice::SharedSlice(const EngineContext& context, SlicePlan plan, CachePtr cache)
    : context_(context),
      plan_(std::move(plan)),
      cache_(std::move(cache)),
      own_(part_of(context.transport.self())),
      starts_{0},
      has_come_(context.config.layers * plan_.parts.size()),
      missing_(has_come_.size()),
      latest_{plan_.slice} {
  MOEHUB_CHECK(own_ < plan_.parts.size() && plan_.position == cache_->rows().length());
  for (const SlicePart& part : plan_.parts) starts_.push_back(count() + part.rows);
  cache_->prepare_step({.position = plan_.position}, {});
  storage_ = cache_->lend(plan_.position + count());
  rows_.resize(count() * storage_->row_bytes(true));
  parities_.resize(has_come_.size() * context.config.kv_heads);
}

uint32_t SharedSlice::part_of(Address runner) const {
  return std::ranges::find(plan_.parts, runner, &SlicePart::runner) - plan_.parts.begin();
}

void SharedSlice::add_own_rows_to(Batch& batch) const {
  batch.add_rows(storage_, plan_.position + starts_[own_], plan_.parts[own_].rows, plan_.hidden.data());
}

std::span<uint8_t> SharedSlice::rows_of(Arrival arrival, uint32_t kv_head) {
  const size_t size = storage_->row_shape(arrival.layer).head_bytes();
  return std::span(rows_).subspan(
      storage_->export_offset(arrival.layer, kv_head, count()) + starts_[arrival.part] * size,
      plan_.parts[arrival.part].rows * size);
}

uint8_t& SharedSlice::parity_for(Arrival arrival, uint32_t kv_head) {
  return parities_[storage_->export_index(arrival.layer, kv_head, plan_.parts.size()) + arrival.part];
}

void SharedSlice::keep(Arrival arrival, SealedRows rows) {
  MOEHUB_CHECK(!has_come_[arrival.layer * plan_.parts.size() + arrival.part]);
  uint8_t parity = 0;
  MOEHUB_CHECK(rows.bytes.size() == context_.config.kv_heads * rows_of(arrival, 0).size());
  for (uint32_t kv_head = 0; kv_head < context_.config.kv_heads; ++kv_head) {
    const std::span<uint8_t> kept = rows_of(arrival, kv_head);
    std::copy_n(&rows.bytes[kv_head * kept.size()], kept.size(), kept.begin());
    parity_for(arrival, kv_head) = seal(kept).parity;
    parity ^= parity_for(arrival, kv_head);
  }
  if (parity != rows.parity) report_flipped_bit("the cache rows of a prompt that a crew shares");
  has_come_[arrival.layer * plan_.parts.size() + arrival.part] = true;
  --missing_;
}

void SharedSlice::send_on(uint32_t layer, SealedRows own, Micros now) {
  keep({layer, own_}, own);
  latest_.layer = layer;
  latest_.rows.assign(own.bytes.begin(), own.bytes.end());
  latest_.parity = own.parity;
  waiting_since_ = now;
  send_to(own_ + 1, plan_.parts.size());
  // No calls may follow.
  if (layer + 1 == context_.config.layers) send_to(0, own_);
}

void SharedSlice::send_back() {
  if (latest_.layer + 1 < context_.config.layers) send_to(0, own_);
}

void SharedSlice::send_to(uint32_t first_part, uint32_t end_part) {
  for (uint32_t part = first_part; part < end_part; ++part)
    context_.transport.send(plan_.parts[part].runner, latest_);
}

void SharedSlice::on_rows(Address from, const SliceRows& message) {
  const Arrival arrival{message.layer, part_of(from)};
  if (arrival.layer >= context_.config.layers || !includes(from) || arrival.part == own_ ||
      has_come_[arrival.layer * plan_.parts.size() + arrival.part] ||
      message.rows.size() != context_.config.kv_heads * rows_of(arrival, 0).size())
    return;
  const std::optional<SealedRows> rows = accept_rows(message.rows, message.parity);
  if (!rows) return give_up();
  keep(arrival, *rows);
  arrived_.push_back(arrival);
}

bool SharedSlice::has_earlier_rows() const {
  const auto first = has_come_.begin() + latest_.layer * std::ssize(plan_.parts);
  return std::count(first, first + own_, false) == 0;
}

void SharedSlice::take_arrivals() {
  to_write_.insert(to_write_.end(), arrived_.begin(), arrived_.end());
  arrived_.clear();
}

bool SharedSlice::write_arrivals() {
  for (const Arrival arrival : to_write_) {
    for (uint32_t kv_head = 0; kv_head < context_.config.kv_heads; ++kv_head) {
      if (!storage_->import_head(arrival.layer, kv_head, plan_.position + starts_[arrival.part],
                                 {rows_of(arrival, kv_head), parity_for(arrival, kv_head)}))
        return false;
    }
  }
  to_write_.clear();
  return true;
}

void SharedSlice::note_computed(Micros now) {
  is_computed_ = true;
  waiting_since_ = now;
}

void SharedSlice::give_up() {
  if (std::exchange(is_given_up_, true)) return;
  MOEHUB_PROBE("engine.slice_given_up");
  for (const SlicePart& part : plan_.parts) {
    if (part.runner != context_.transport.self()) context_.transport.send(part.runner, SliceGivenUp{id()});
  }
}

Micros SharedSlice::poll(Micros patience, Micros now) {
  if (is_given_up_ || waiting_since_ == kNever || (is_computed_ ? is_whole() : has_earlier_rows()))
    return kNever;
  const Micros due = waiting_since_ + patience * (latest_.layer == 0 ? kWaitForFirstRows : kWaitForRows);
  if (now >= due) give_up();
  return due;
}

bool SharedSlice::give_back(bool keeps_rows) {
  take_arrivals();
  const bool is_kept = keeps_rows && is_whole() && write_arrivals();
  // Most of the outputs are at other runners, so none is kept.
  cache_->note_result(plan_.position + (is_kept ? count() : 0), {}, 0, 0);
  if (!is_kept && !cache_->is_retired()) cache_->prepare_step({.position = plan_.position}, {});
  return is_kept;
}

}  // namespace moehub
