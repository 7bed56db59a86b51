#include "streams/ledger/usage_rows.h"

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/answer_layout.h"
#include "streams/ledger/draft_notes.h"
#include "streams/replication/group.h"

namespace moehub {
namespace {

// A charge's counts begin with this many places for UsageCounts, so that both those and its fields can grow.
constexpr size_t kRoomForCounters = 8;
static_assert(kUsageCounters <= kRoomForCounters);

enum Version : uint8_t { kUnended, kEnded, kReceipt };

// Stored, so add new ones at the end.
enum Field : uint8_t {
  kCreated = kRoomForCounters,
  kExpires,
  kSpread,
  kRefusableUntil,
  kVerdict,
  kCountedBefore,
  kFoldedAt,
  kSaved,
  kMembers,
  kFirstSeat,
  kFirstTold = kFirstSeat + kMaxMembers,
  kNeedsVerdict = kFirstTold + kMaxMembers,
  kEndedEmpty,
  kFirstVote,
  kDraftMembers = kFirstVote + 2 * kMaxMembers,
  kFirstDraft,
  kFields = kFirstDraft + 5 * kMaxMembers,
};

// In the place of a draft's tokens.
constexpr uint64_t kWithdrawn = UINT64_MAX;

size_t place_of_draft(Seat seat) { return kFirstDraft + size_t{5} * seat; }
// The write counter at its member's start, above a bit for each peer that had not been heard since.
size_t place_of_drafts_start(Seat seat) { return place_of_draft(seat) + 4; }

// Each count of a note, and where its draft keeps it.
std::array<std::pair<size_t, size_t>, 5> places_of_note(Seat seat) {
  const size_t draft = place_of_draft(seat);
  return {{{kFirstSeat + seat, draft},
           {kFirstTold + seat, draft + 1},
           {kFirstVote + 2 * seat, draft + 2},
           {kFirstVote + 2 * seat + 1, draft + 3},
           {kMembers, kDraftMembers}}};
}

bool has_draft(const LedgerRow& row, Seat seat) {
  const uint64_t tokens = count_at(row, place_of_draft(seat));
  return tokens != 0 && tokens != kWithdrawn;
}

// Counts merge by maximum, so that an absent one is the least.
uint64_t count_of(std::optional<uint64_t> number) { return number ? *number + 1 : 0; }
std::optional<uint64_t> number_in(uint64_t count) {
  return count == 0 ? std::nullopt : std::optional(count - 1);
}

// Of two notes by one member, the one that rules out less must win.
constexpr MemberSet kEverySeat = only(kMaxMembers) - 1;
uint64_t count_of(const LastTold& told) {
  return (uint64_t{kEverySeat & ~told.unreached} << 32 | told.tokens) + 1;
}
LastTold told_in(uint64_t count) {
  if (count == 0) return {};
  return {kEverySeat & ~static_cast<MemberSet>((count - 1) >> 32), static_cast<uint32_t>(count - 1)};
}

std::string_view bytes_in(const auto& number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

void join(LastHeld& held, const LastHeld& other) {
  held.saved = std::max(held.saved, other.saved);
  held.members = std::max(held.members, other.members);
  held.ended_empty |= other.ended_empty;
  for (Seat seat = 0; seat < kMaxMembers; ++seat) {
    if (!other.tokens[seat]) continue;
    if (!held.tokens[seat] || count_of(held.told[seat]) < count_of(other.told[seat]))
      held.told[seat] = other.told[seat];
    const LastVote own = held.tokens[seat] ? held.votes[seat] : LastVote{0, 0};
    held.votes[seat] = {std::max(own.ballot, other.votes[seat].ballot),
                        std::max(own.tokens, other.votes[seat].tokens)};
    held.tokens[seat] = std::max(held.tokens[seat], other.tokens[seat]);
  }
}

void join(Charge& stream, const Charge& other) {
  if (other.ended && !stream.ended) stream.counts = other.counts;
  if (other.ended == stream.ended) raise(stream.counts, other.counts);
  stream.ended |= other.ended;
  stream.needs_verdict |= other.needs_verdict;
  if (other.account < stream.account) stream.fold_wall = other.fold_wall;
  if (other.account == stream.account) stream.fold_wall = std::max(stream.fold_wall, other.fold_wall);
  stream.account = std::min(stream.account, other.account);
  stream.expires_wall = std::min(stream.expires_wall, other.expires_wall);
  stream.tokens_counted_before = std::max(stream.tokens_counted_before, other.tokens_counted_before);
  stream.spread = std::max(stream.spread, other.spread);
  stream.folded_at = std::max(stream.folded_at, other.folded_at);
  join(stream.held, other.held);
}

// A receipt can come before its total, which takes the place of such a charge.
bool is_early_receipt(const Charge& receipt, const std::vector<Charge>& charges) {
  return receipt.folded_at != 0 && std::ranges::any_of(charges, [&](const Charge& one) {
           return one.account == receipt.account && one.fold_wall <= receipt.folded_at &&
                  !is_later_stream(one.created_wall, receipt.created_wall, receipt.expires_wall);
         });
}

}  // namespace

// A member delivers only tokens that a majority has told it of. Its own disk need not have them.
uint64_t LastHeld::tokens_that_count() const {
  if (ended_empty) return saved;
  if (members == 0 || members > kMaxMembers) return UINT64_MAX;
  const auto on_majority = [this](const auto& tokens_at) {
    std::array<uint64_t, kMaxMembers> lengths{};
    for (Seat seat = 0; seat < members; ++seat) {
      lengths[seat] = tokens_at(seat);
      for (const LastVote& vote : votes) {
        if (vote.ballot >= votes[seat].ballot) lengths[seat] = std::min<uint64_t>(lengths[seat], vote.tokens);
      }
    }
    std::ranges::sort(lengths, std::greater());
    return lengths[members / 2];
  };
  uint64_t most = std::max(saved, on_majority([this](Seat seat) { return tokens[seat].value_or(0); }));
  for (Seat deliverer = 0; deliverer < members; ++deliverer) {
    if (told[deliverer].unreached != 0) continue;
    const auto heard_of = [&](Seat seat) -> uint64_t {
      const bool is_unreached = (told[seat].unreached & only(deliverer)) != 0;
      return std::min(tokens[seat].value_or(UINT64_MAX), is_unreached ? told[seat].tokens : UINT64_MAX);
    };
    most = std::max(most, on_majority(heard_of));
  }
  return most;
}

MemberSet Charge::awaited_notes() const {
  if (ended || counts[kCompletionTokens] <= held.saved) return 0;
  LastHeld least = if_none_held_by(kEverySeat).held;
  if (least.members == 0) least.members = kMaxMembers;
  MemberSet silent = 0;
  for (Seat seat = 0; seat < kMaxMembers; ++seat) silent |= held.tokens[seat] ? 0 : only(seat);
  return least.tokens_that_count() < std::min(counts[kCompletionTokens], held.tokens_that_count()) ? silent
                                                                                                   : 0;
}

Charge Charge::if_none_held_by(MemberSet members) const {
  Charge least = *this;
  for (Seat seat = 0; seat < kMaxMembers; ++seat) {
    if ((members & only(seat)) != 0 && !held.tokens[seat]) least.held.tokens[seat] = 0;
  }
  return least;
}

UsageCounts Charge::cost_at(Micros wall) const {
  UsageCounts cost{};
  if (folded_at != 0) return cost;
  const uint64_t tokens = std::min(counts[kCompletionTokens], ended ? UINT64_MAX : held.tokens_that_count());
  if (tokens_counted_before) {
    cost[kCompletionTokens] = tokens - std::min(tokens, *tokens_counted_before);
  } else if (awaits_verdict() && wall < refusable_until) {
    return cost;
  } else if (awaits_verdict() ? needs_verdict : refusable_until != 0 && verdict == ListVerdict::kRefused) {
    cost[kRefusedTokens] = counts[kPromptTokens] + tokens;
  } else {
    cost = counts;
    cost[kCompletionTokens] = tokens;
  }
  return cost;
}

Charge Charge::receipt() const {
  return {.account = account,
          .id = id,
          .fold_wall = later_by(fold_wall, spread),
          .created_wall = created_wall,
          .expires_wall = expires_wall,
          .folded_at = fold_wall};
}

std::optional<Charge> charge_for(const StreamId& id, const RecordOrigin& origin,
                                 const RecordProgress& progress, size_t words) {
  if (is_untouched(progress)) return std::nullopt;
  const Request& request = origin.request;
  // A ballot's copy has no request to measure its words by. Its sender charges the whole record.
  if (request.generation.prompt.empty()) return std::nullopt;
  const AnswerLayout layout(request.generation);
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
  if (!charge.ended) charge.held.saved = layout.shown_tokens_in(progress.saved);
  if (origin.counted_before) charge.tokens_counted_before = layout.shown_tokens_in(*origin.counted_before);
  if (words > 0) charge.counts = cost_of_beginning(request);
  charge.counts[kCompletionTokens] = layout.shown_tokens_in(words);
  return charge;
}

LastVote last_vote_of(const Record& record) {
  const RecordProgress& progress = record.progress;
  if (progress.value.reason == Finish::kNone) return {progress.stand.accepted};
  return {progress.stand.accepted,
          AnswerLayout(record.origin.request.generation).shown_tokens_in(progress.value.length)};
}

UsageCounts cost_of_beginning(const Request& request) {
  UsageCounts cost{};
  cost[kRequests] = 1;
  cost[kPromptTokens] = AnswerLayout(request.generation).prompt_length();
  cost[kCachedTokens] = request.cached_tokens.value_or(0);
  return cost;
}

std::vector<Charge> streams_among(std::vector<Charge> charges) {
  std::ranges::sort(charges, {}, &Charge::created_wall);
  std::vector<Charge> streams;
  ListVerdict verdict = ListVerdict::kNone;
  for (const Charge& charge : charges) {
    verdict = std::max(verdict, charge.verdict);
    if (charge.created_wall == 0 || is_early_receipt(charge, charges)) continue;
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
  counts[kSaved] = charge.held.saved;
  counts[kMembers] = charge.held.members;
  counts[kEndedEmpty] = charge.held.ended_empty;
  for (Seat seat = 0; seat < kMaxMembers; ++seat) {
    counts[kFirstSeat + seat] = count_of(charge.held.tokens[seat]);
    if (!charge.held.tokens[seat]) continue;
    counts[kFirstTold + seat] = count_of(charge.held.told[seat]);
    counts[kFirstVote + 2 * seat] = charge.held.votes[seat].ballot;
    counts[kFirstVote + 2 * seat + 1] = count_of(charge.held.votes[seat].tokens);
  }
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

LedgerRow with_note_as_draft(LedgerRow row, const ReplicaGroup& group) {
  const Seat seat = group.self();
  row.counts.resize(std::max(row.counts.size(), place_of_draft(seat + 1)));
  for (const auto& [note, draft] : places_of_note(seat))
    row.counts[draft] = std::exchange(row.counts[note], 0);
  row.counts[place_of_drafts_start(seat)] =
      group.counter_at_start() << kMaxMembers | (group.peers() & ~group.greeted());
  return row;
}

std::optional<LedgerRow> with_draft_as_note(LedgerRow row, const ReplicaGroup& group) {
  const Seat seat = group.self();
  if (!has_draft(row, seat)) return std::nullopt;
  const uint64_t start = count_at(row, place_of_drafts_start(seat));
  if ((start & kEverySeat & group.remembered_more_than(start >> kMaxMembers)) != 0) return std::nullopt;
  for (const auto& [note, draft] : places_of_note(seat)) row.counts[note] = count_at(row, draft);
  return row;
}

std::optional<LedgerRow> with_draft_withdrawn(LedgerRow row, Seat seat) {
  if (!has_draft(row, seat)) return std::nullopt;
  row.counts[place_of_draft(seat)] = kWithdrawn;
  return row;
}

Charge charge_in(const LedgerRow& row) {
  const auto time_at = [&](Field field) { return static_cast<Micros>(count_at(row, field)); };
  Charge charge{.account = account_in(row.key),
                .id = row.key.id,
                .fold_wall = static_cast<Micros>(row.key.serial),
                .ended = row.version == kEnded,
                .created_wall = time_at(kCreated),
                .expires_wall = time_at(kExpires),
                .refusable_until = time_at(kRefusableUntil),
                .tokens_counted_before = number_in(count_at(row, kCountedBefore)),
                .verdict = static_cast<ListVerdict>(count_at(row, kVerdict)),
                .spread = time_at(kSpread),
                .folded_at = time_at(kFoldedAt),
                .held = {count_at(row, kSaved), count_at(row, kMembers)},
                .counts = counts_in(row.counts),
                .needs_verdict = count_at(row, kNeedsVerdict) != 0};
  charge.held.ended_empty = count_at(row, kEndedEmpty) != 0;
  for (Seat seat = 0; seat < kMaxMembers; ++seat) {
    charge.held.tokens[seat] = number_in(count_at(row, kFirstSeat + seat));
    charge.held.told[seat] = told_in(count_at(row, kFirstTold + seat));
    if (const auto tokens = number_in(count_at(row, kFirstVote + 2 * seat + 1)))
      charge.held.votes[seat] = {count_at(row, kFirstVote + 2 * seat), static_cast<uint32_t>(*tokens)};
  }
  return charge;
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
