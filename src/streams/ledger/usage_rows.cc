#include "streams/ledger/usage_rows.h"

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/answer_layout.h"

namespace moehub {
namespace {

// A charge's counts begin with this many places for UsageCounts, so that both those and its fields can grow.
constexpr size_t kRoomForCounters = 8;
static_assert(kUsageCounters <= kRoomForCounters);

enum Version : uint8_t { kUnended, kEnded, kReceipt };

// Stored, so none may move.
enum Field : uint8_t {
  kCreated = kRoomForCounters,
  kExpires,
  kSpread,
  kRefusableUntil,
  kVerdict,
  kCountedBefore,
  kFoldedAt,
  kSaved,
  // Releases up to 0.13.1 kept notes in the places between these, and in 36 more after the last.
  kNeedsVerdict = kSaved + 12,
  kEndedEmpty,
  kFields,
};

std::string_view bytes_in(const auto& number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

// Another era is another course of the stream, whose tokens were delivered whatever this one's ending says.
Charge cut_by_endings_among(std::span<const Charge> copies, Charge copy) {
  for (const Charge& other : copies) {
    if (other.account != copy.account || copy.ended) continue;
    if (other.ended || (other.folded_at > kFoldedElsewhere && copy.folded_at == 0)) copy.counts = {};
    copy.ended_empty |= other.ended_empty;
  }
  copy.counts[kCompletionTokens] = copy.tokens();
  copy.ended_empty = false;
  return copy;
}

void join(Charge& stream, const Charge& other) {
  raise(stream.counts, other.counts);
  stream.needs_verdict |= other.needs_verdict;
  if (other.account < stream.account) stream.fold_wall = other.fold_wall;
  if (other.account == stream.account) stream.fold_wall = std::max(stream.fold_wall, other.fold_wall);
  stream.account = std::min(stream.account, other.account);
  stream.expires_wall = std::min(stream.expires_wall, other.expires_wall);
  stream.tokens_counted_before = std::max(stream.tokens_counted_before, other.tokens_counted_before);
  stream.spread = std::max(stream.spread, other.spread);
  stream.folded_at = std::max(stream.folded_at, other.folded_at);
}

Charge stream_of(std::span<const Charge> copies) {
  Charge stream = cut_by_endings_among(copies, copies.front());
  for (const Charge& copy : copies.subspan(1)) join(stream, cut_by_endings_among(copies, copy));
  return stream;
}

// A receipt can come before its total, which takes the place of such a charge.
bool is_early_receipt(const Charge& receipt, const std::vector<Charge>& charges) {
  return receipt.folded_at != 0 && std::ranges::any_of(charges, [&](const Charge& one) {
           return one.account == receipt.account && one.fold_wall <= receipt.folded_at &&
                  !is_later_stream(one.created_wall, receipt.created_wall, receipt.expires_wall);
         });
}

}  // namespace

Charge Charge::standing_alone() const {
  Charge alone = *this;
  alone.saved.count = alone.counts[kCompletionTokens] = tokens();
  alone.ended = alone.ended_empty = false;
  return alone;
}

UsageCounts Charge::cost_at(Micros wall) const {
  UsageCounts cost{};
  if (tokens_counted_before) {
    cost[kCompletionTokens] = tokens() - std::min(tokens(), *tokens_counted_before);
  } else if (awaits_verdict() && wall < refusable_until) {
    return cost;
  } else if (awaits_verdict() ? needs_verdict : refusable_until != 0 && verdict == ListVerdict::kRefused) {
    cost[kRefusedTokens] = counts[kPromptTokens] + tokens();
  } else {
    cost = counts;
    cost[kCompletionTokens] = tokens();
  }
  return cost;
}

Charge Charge::receipt() const {
  return {.account = account,
          .id = id,
          .fold_wall = later_by(fold_wall, spread),
          .created_wall = created_wall,
          .expires_wall = expires_wall,
          .tokens_counted_before = std::max(tokens(), tokens_counted_before.value_or(0)),
          .folded_at = fold_wall};
}

Charge terms_of(const StreamId& id, const RecordOrigin& origin, const RecordProgress& progress) {
  const Request& request = origin.request;
  const Micros last_expiry = last_expiry_of(origin, {});
  Charge charge{.account = {request.owner, origin.usage_era},
                .id = id,
                .fold_wall = std::max({last_expiry, origin.usage_folded_before, Micros{1}}),
                .ended = progress.ending != Finish::kNone,
                .created_wall = std::max<Micros>(1, request.created_wall),
                .expires_wall = std::max<Micros>(0, expiry_of(origin, progress))};
  if (request.refusable_for > 0 && origin.key.digest == 0)
    charge.refusable_until = later_by(charge.created_wall, request.refusable_for);
  charge.needs_verdict = request.needs_verdict;
  // No attempt is made once another has been saved, and that had its tokens before its deadline.
  if (origin.keyed) charge.spread = std::max<Micros>(0, request.deadline_wall - charge.created_wall);
  return charge;
}

std::optional<Charge> charge_for(const StreamId& id, const RecordOrigin& origin,
                                 const RecordProgress& progress, size_t words) {
  if (is_untouched(progress)) return std::nullopt;
  const Request& request = origin.request;
  // A ballot's copy has no request to measure its words by. Its sender charges the whole record.
  if (request.generation.prompt.empty()) return std::nullopt;
  const AnswerLayout layout(request.generation);
  Charge charge = terms_of(id, origin, progress);
  if (!charge.ended) charge.saved.count = layout.shown_tokens_in(progress.saved);
  if (words == 0) charge.ended_empty = std::exchange(charge.ended, false);
  if (origin.counted_before) charge.tokens_counted_before = layout.shown_tokens_in(*origin.counted_before);
  if (words > 0) charge.counts = cost_of_beginning(request);
  charge.counts[kCompletionTokens] = layout.shown_tokens_in(words);
  return charge;
}

UsageCounts cost_of_beginning(const Request& request) {
  UsageCounts cost{};
  cost[kRequests] = 1;
  cost[kPromptTokens] = AnswerLayout(request.generation).prompt_length();
  cost[kCachedTokens] = request.cached_tokens.value_or(0);
  return cost;
}

bool are_one_stream(const Charge& one, const Charge& other) {
  return !is_later_stream(one.created_wall, other.created_wall, other.expires_wall) &&
         !is_later_stream(other.created_wall, one.created_wall, one.expires_wall);
}

std::vector<Charge> streams_among(std::vector<Charge> charges) {
  std::ranges::sort(charges, {}, &Charge::created_wall);
  std::vector<Charge> streams;
  std::vector<Charge> copies;  // of the last of those
  ListVerdict verdict = ListVerdict::kNone;
  for (const Charge& charge : charges) {
    verdict = std::max(verdict, charge.verdict);
    if (charge.created_wall == 0 || is_early_receipt(charge, charges)) continue;
    if (streams.empty() ||
        is_later_stream(charge.created_wall, streams.back().created_wall, streams.back().expires_wall)) {
      streams.emplace_back();
      copies.clear();
    }
    copies.push_back(charge);
    streams.back() = stream_of(copies);
  }
  for (Charge& stream : streams) stream.verdict = verdict;
  return streams;
}

LedgerRow row_of(const Charge& charge) {
  std::array<uint64_t, kFields> counts{};
  std::ranges::copy(charge.counts, counts.begin());
  counts[kCreated] = charge.created_wall;
  counts[kExpires] = charge.expires_wall;
  counts[kSpread] = charge.spread;
  counts[kRefusableUntil] = charge.refusable_until;
  counts[kVerdict] = static_cast<uint64_t>(charge.verdict);
  counts[kCountedBefore] = count_of(charge.tokens_counted_before);
  counts[kFoldedAt] = charge.folded_at;
  counts[kNeedsVerdict] = charge.needs_verdict;
  counts[kSaved] = charge.saved.count;
  counts[kEndedEmpty] = charge.ended_empty;
  const auto last = std::find_if(counts.rbegin(), counts.rend(), std::identity());
  LedgerRow row{.key = key_of(charge.account),
                .version = charge.folded_at != 0 ? kReceipt
                           : charge.ended        ? kEnded
                                                 : kUnended,
                .counts = {counts.begin(), last.base()}};
  row.key.serial = charge.fold_wall;
  row.key.id = charge.id;
  return row;
}

Charge charge_in(const LedgerRow& row, AwaitedNotes awaited) {
  const auto time_at = [&](Field field) { return static_cast<Micros>(count_at(row, field)); };
  std::optional<uint64_t> counted_before = number_in(count_at(row, kCountedBefore));
  // A receipt of a release up to 0.13.1 does not say how many tokens its total took.
  if (row.version == kReceipt && !counted_before) counted_before = UINT32_MAX;
  UsageCounts counts = counts_in(row.counts);
  if (needs_notes(row)) counts[kCompletionTokens] = tokens_by_notes(row, counts[kCompletionTokens], awaited);
  return {.account = account_in(row.key),
          .id = row.key.id,
          .fold_wall = static_cast<Micros>(row.key.serial),
          .ended = row.version == kEnded,
          .created_wall = time_at(kCreated),
          .expires_wall = time_at(kExpires),
          .refusable_until = time_at(kRefusableUntil),
          .tokens_counted_before = counted_before,
          .verdict = static_cast<ListVerdict>(count_at(row, kVerdict)),
          .spread = time_at(kSpread),
          .folded_at = time_at(kFoldedAt),
          .saved = {count_at(row, kSaved)},
          .counts = counts,
          .needs_verdict = count_at(row, kNeedsVerdict) != 0,
          .ended_empty = count_at(row, kEndedEmpty) != 0};
}

bool needs_notes(const LedgerRow& row) {
  return row.version == kUnended &&
         (has_notes(row) || count_at(row, kCompletionTokens) > count_at(row, kSaved));
}

bool keep_saved_tokens(LedgerRow& row, const LedgerRow& replaced) {
  const bool is_charge = row.key.kind == RowKind::kUsage && row.key.serial != 0;
  if (!is_charge || count_at(replaced, kSaved) <= count_at(row, kSaved)) return false;
  row.counts.resize(std::max<size_t>(row.counts.size(), kSaved + 1));
  row.counts[kSaved] = replaced.counts[kSaved];
  return true;
}

// The earliest time is to win.
LedgerRow row_of_start(Micros wall, std::optional<GroupId> group) {
  return {.key = {RowKind::kUsageMark, "since"},
          .counts = {static_cast<uint64_t>(kNever - wall), count_of(group)}};
}

Micros start_in(const LedgerRow& row) { return kNever - static_cast<Micros>(count_at(row, 0)); }

std::optional<GroupId> group_in(const LedgerRow& start) { return number_in(count_at(start, 1)); }

LedgerRow row_of_restore(Micros era) {
  return {.key = {RowKind::kUsageMark, "restore"}, .version = static_cast<uint64_t>(era)};
}

LedgerRow row_of(RowKey key, const UsageCounts& counts) {
  return {.key = std::move(key), .counts = {counts.begin(), counts.end()}};
}

RowKey key_of(RowKind kind, OwnerId owner, std::string_view rest) {
  return {kind, std::string(bytes_in(owner)).append(rest)};
}

OwnerId owner_in(const RowKey& key) {
  OwnerId owner = 0;
  std::memcpy(&owner, key.name.data(), std::min(sizeof owner, key.name.size()));
  return owner;
}

RowKey key_of(const Account& account) {
  return key_of(RowKind::kUsage, account.owner, bytes_in(account.era));
}

Account account_in(const RowKey& key) {
  Account account{owner_in(key)};
  if (key.name.size() == sizeof account.owner + sizeof account.era)
    std::memcpy(&account.era, &key.name[sizeof account.owner], sizeof account.era);
  return account;
}

uint64_t count_of(std::optional<uint64_t> number) { return number ? *number + 1 : 0; }

std::optional<uint64_t> number_in(uint64_t count) {
  return count == 0 ? std::nullopt : std::optional(count - 1);
}

uint64_t count_at(const LedgerRow& row, size_t place) {
  return place < row.counts.size() ? row.counts[place] : 0;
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
