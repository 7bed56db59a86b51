#include "streams/ledger/usage_rows.h"

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/answer_layout.h"
#include "streams/records/record.h"

namespace moehub {
namespace {

// Places among a charge's counts. Its UsageCounts follow.
enum Field : uint8_t { kCreated, kExpires, kRefusableUntil, kCountedBefore, kVerdict, kFields };

void join(Charge& stream, const Charge& other) {
  if (other.ended && !stream.ended) stream.counts = other.counts;
  if (other.ended == stream.ended) raise(stream.counts, other.counts);
  stream.ended |= other.ended;
  stream.fold_wall = std::max(stream.fold_wall, other.fold_wall);
  stream.expires_wall = std::min(stream.expires_wall, other.expires_wall);
  stream.tokens_counted_before = std::max(stream.tokens_counted_before, other.tokens_counted_before);
}

}  // namespace

UsageCounts Charge::cost_at(Micros wall) const {
  UsageCounts cost{};
  if (tokens_counted_before) {
    cost[kCompletionTokens] =
        counts[kCompletionTokens] - std::min(counts[kCompletionTokens], *tokens_counted_before);
  } else if (refusable_until != 0 && verdict == ListVerdict::kRefused) {
    cost[kRefusedTokens] = counts[kPromptTokens] + counts[kCompletionTokens];
  } else if (!awaits_verdict() || refusable_until <= wall) {
    cost = counts;
  }
  return cost;
}

std::optional<Charge> charge_for(const StreamId& id, const RecordOrigin& origin,
                                 const RecordProgress& progress, size_t words) {
  if (progress.driver == 0 && progress.tokens.empty()) return std::nullopt;
  const Request& request = origin.request;
  const AnswerLayout layout(request.generation);
  const Micros last_expiry = last_expiry_of(origin, {});
  Charge charge{.owner = request.owner,
                .id = id,
                .fold_wall = std::max({last_expiry, origin.usage_folded_before, Micros{1}}),
                .ended = progress.ending != Finish::kNone,
                .created_wall = std::max<Micros>(1, request.created_wall),
                .expires_wall = std::max<Micros>(0, expiry_of(origin, progress))};
  if (request.refusable_for > 0 && origin.key.digest == 0)
    charge.refusable_until = later_by(charge.created_wall, request.refusable_for);
  if (origin.counted_before) charge.tokens_counted_before = layout.shown_tokens_in(*origin.counted_before);
  charge.counts[kRequests] = 1;
  charge.counts[kPromptTokens] = layout.prompt_length();
  charge.counts[kCachedTokens] = request.cached_tokens.value_or(0);
  charge.counts[kCompletionTokens] = layout.shown_tokens_in(words);
  return charge;
}

std::vector<Charge> streams_among(std::vector<Charge> charges) {
  std::ranges::sort(charges, {}, &Charge::created_wall);
  std::vector<Charge> streams;
  ListVerdict verdict = ListVerdict::kNone;
  for (const Charge& charge : charges) {
    verdict = std::max(verdict, charge.verdict);
    if (charge.created_wall == 0) continue;
    if (streams.empty() ||
        is_later_stream(charge.created_wall, streams.back().created_wall, streams.back().expires_wall)) {
      streams.push_back(charge);
    } else {
      join(streams.back(), charge);
    }
  }
  for (Charge& stream : streams) stream.verdict = verdict;
  return streams;
}

LedgerRow row_of(const Charge& charge) {
  LedgerRow row{.key = key_of(RowKind::kUsage, charge.owner),
                .version = charge.ended,
                .counts = std::vector<uint64_t>(size_t{kFields} + kUsageCounters)};
  row.key.serial = charge.fold_wall;
  row.key.id = charge.id;
  row.counts[kCreated] = charge.created_wall;
  row.counts[kExpires] = charge.expires_wall;
  row.counts[kRefusableUntil] = charge.refusable_until;
  row.counts[kCountedBefore] = charge.tokens_counted_before ? *charge.tokens_counted_before + 1 : 0;
  row.counts[kVerdict] = static_cast<uint64_t>(charge.verdict);
  std::ranges::copy(charge.counts, row.counts.begin() + kFields);
  return row;
}

Charge charge_in(const LedgerRow& row) {
  Charge charge{owner_in(row.key), row.key.id, static_cast<Micros>(row.key.serial), row.version != 0};
  if (row.counts.size() < kFields) return charge;
  charge.created_wall = static_cast<Micros>(row.counts[kCreated]);
  charge.expires_wall = static_cast<Micros>(row.counts[kExpires]);
  charge.refusable_until = static_cast<Micros>(row.counts[kRefusableUntil]);
  if (row.counts[kCountedBefore] != 0) charge.tokens_counted_before = row.counts[kCountedBefore] - 1;
  charge.verdict = static_cast<ListVerdict>(row.counts[kVerdict]);
  charge.counts = counts_in(std::span(row.counts).subspan(kFields));
  return charge;
}

// Counts merge by maximum, and here the earliest time is to win.
LedgerRow row_of_start(Micros wall, std::optional<GroupId> group) {
  return {.key = {RowKind::kUsageMark, "since"},
          .counts = {static_cast<uint64_t>(kNever - wall), group ? *group + 1U : 0}};
}

Micros start_in(const LedgerRow& row) { return kNever - static_cast<Micros>(row.counts.at(0)); }

std::optional<GroupId> group_in(const LedgerRow& start) {
  if (start.counts.size() < 2 || start.counts[1] == 0) return std::nullopt;
  return start.counts[1] - 1;
}

LedgerRow row_of(RowKey key, const UsageCounts& counts) {
  return {.key = std::move(key), .counts = {counts.begin(), counts.end()}};
}

RowKey key_of(RowKind kind, OwnerId owner, std::string_view rest) {
  return {kind, std::string(reinterpret_cast<const char*>(&owner), sizeof owner).append(rest)};
}

OwnerId owner_in(const RowKey& key) {
  OwnerId owner = 0;
  std::memcpy(&owner, key.name.data(), std::min(sizeof owner, key.name.size()));
  return owner;
}

UsageCounts counts_in(std::span<const uint64_t> stored) {
  UsageCounts counts{};
  std::copy_n(stored.begin(), std::min(stored.size(), counts.size()), counts.begin());
  return counts;
}

void add(UsageCounts& sum, const UsageCounts& counts) {
  std::ranges::transform(sum, counts, sum.begin(), std::plus());
}

void subtract(UsageCounts& sum, const UsageCounts& counts) {
  std::ranges::transform(sum, counts, sum.begin(), std::minus());
}

void raise(UsageCounts& counts, const UsageCounts& least) {
  std::ranges::transform(counts, least, counts.begin(), std::ranges::max);
}

}  // namespace moehub
