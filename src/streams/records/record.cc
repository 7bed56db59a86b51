#include "streams/records/record.h"

#include <algorithm>

#include <xxhash.h>

#include "base/check.h"
#include "base/probe.h"

namespace moehub {
namespace {

// A peer is seldom further behind.
constexpr uint32_t kTokensInABallot = 64;

// One-to-one in each argument, so runs that differ in a single token never hash alike.
uint32_t next_hash(uint32_t hash, Token token) {
  hash = (hash + token + 1) * 0x9E3779B1U;
  return hash ^ (hash >> 15);
}

std::optional<Stand> unless_initial(Stand stand) {
  return stand == Stand{} ? std::nullopt : std::optional(stand);
}

Lifetime lifetime_of(const RecordOrigin& origin) {
  return {origin.request.created_wall, origin.request.deadline_wall, origin.retention};
}

uint64_t attempt_hash_of(const RecordOrigin& origin) {
  const Request& request = origin.request;
  uint64_t hash = uint64_t{request.generation.max_tokens} << 32 | request.cached_tokens.value_or(UINT32_MAX);
  for (const auto bytes :
       {std::as_bytes(std::span(request.generation.prompt)), std::as_bytes(std::span(request.presentation)),
        std::as_bytes(std::span(request.cache_salt))})
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
  if (!request.team.empty()) hash = XXH3_64bits_withSeed(request.team.data(), request.team.size(), hash);
  return hash + request.precedence.flex;
}

template <typename T>
bool raise(T& value, T other) {
  if (other <= value) return false;
  value = other;
  return true;
}

// So every copy of a chosen attempt is charged to one total. A ballot of a release up to 0.12.0 has no era.
bool take_era(RecordOrigin& origin, const RecordOrigin& chosen) {
  if (chosen.usage_era == 0 || chosen.usage_era == origin.usage_era) return false;
  origin.usage_era = chosen.usage_era;
  origin.usage_folded_before = chosen.usage_folded_before;
  return true;
}

}  // namespace

Record::Record(RecordCopy copy)
    : id(copy.id),
      progress(std::move(copy.progress)),
      origin(std::move(copy.origin)),
      attempt_hash_(attempt_hash_of(origin)) {
  hash_new_tokens();
  diverged = progress.wanted == Finish::kDiverged;
}

void Record::hash_new_tokens() {
  while (hashes_.size() <= length()) {
    hashes_.push_back(next_hash(hashes_.back(), progress.tokens[hashes_.size() - 1]));
  }
}

Growth Record::extend(const TokenRun& run, std::span<const Token> tokens) {
  if (run.first > length()) return Growth::kGap;
  const size_t held = std::min<size_t>(length() - run.first, tokens.size());
  if (hashes_[run.first] != run.prefix_hash ||
      !std::equal(tokens.begin(), tokens.begin() + held, progress.tokens.begin() + run.first)) {
    return Growth::kDiverged;
  }
  if (held == tokens.size()) return Growth::kSame;
  if (progress.complete != Finish::kNone) return Growth::kDiverged;
  progress.tokens.insert(progress.tokens.end(), tokens.begin() + held, tokens.end());
  progress.complete = run.complete;
  hash_new_tokens();
  return Growth::kGrew;
}

Rewrite Record::merge(RecordCopy other) {
  const RecordProgress& theirs = other.progress;
  const Finish own_ending = progress.ending;
  if (ended()) {
    if (theirs.saved <= length()) return Rewrite::kNothing;
    MOEHUB_PROBE("records.ending_overruled");
  } else if (theirs.ending == Finish::kNone) {
    const Stand stand = progress.stand;
    const bool origin_changed = merge_origin(other.origin);
    const bool attempt_changed = merge_attempt(other);
    const bool tokens_changed = merge_tokens(theirs);
    const bool vote_changed = merge_vote(theirs) || progress.stand != stand;
    const bool driver_changed = raise(progress.driver, theirs.driver);
    if (origin_changed || attempt_changed) return Rewrite::kAll;
    return tokens_changed || vote_changed || driver_changed ? Rewrite::kProgress : Rewrite::kNothing;
  } else if (theirs.tokens.size() < progress.saved) {
    // Saved tokens win. Rewriting lists this copy again, so that the other member finds out.
    MOEHUB_PROBE("records.short_ending_refused");
    call_again_for(theirs.ending);
    return Rewrite::kProgress;
  }
  replace_tokens(theirs);
  progress = std::move(other.progress);
  raise(other.origin.counted_before, origin.counted_before);
  origin = std::move(other.origin);
  attempt_hash_ = attempt_hash_of(origin);
  call_again_for(own_ending);
  return Rewrite::kAll;
}

void Record::call_again_for(Finish overruled) {
  if (ended() || overruled < Finish::kCancelled) return;
  progress.wanted = overruled;
  diverged |= overruled == Finish::kDiverged;
}

std::optional<Lifetime> Record::keyed_lifetime() const {
  return origin.keyed ? std::optional(lifetime_of(origin)) : std::nullopt;
}

bool Record::is_other_stream(const std::optional<Lifetime>& other) const {
  const auto follows = [](const Lifetime& second, const Lifetime& first) {
    return is_later_stream(second.created_wall, first.created_wall,
                           later_by(first.deadline_wall, std::max<Micros>(0, first.retention)));
  };
  return other && (follows(*other, lifetime_of(origin)) || follows(lifetime_of(origin), *other));
}

bool Record::merge_lifetime(const Lifetime& other) {
  const bool created = raise(origin.request.created_wall, other.created_wall);
  const bool deadline = raise(origin.request.deadline_wall, other.deadline_wall);
  return raise(origin.retention, other.retention) || created || deadline;
}

bool Record::merge_origin(const DiskReport& report) {
  // The report may be of an earlier stream of the same key.
  const bool same_stream =
      report.lifetime ? report.lifetime->deadline_wall > origin.request.created_wall : !origin.keyed;
  const bool cancelled = same_stream && raise(origin.cancelled_at, report.cancelled_at);
  return (report.lifetime && merge_lifetime(*report.lifetime)) || cancelled;
}

// The request goes with the highest acceptance, as the rest of a ballot's value does.
bool Record::merge_attempt(RecordCopy& other) {
  // An earlier release took no vote, so its attempt may have been shown as it is.
  if (is_only_a_candidate(progress) != is_only_a_candidate(other.progress))
    raise((is_only_a_candidate(progress) ? other.progress : progress).stand.accepted, kLowestBallot);
  Request& theirs = other.origin.request;
  const bool is_ballot = theirs.generation.prompt.empty();
  const bool outvoted = other.progress.stand.accepted > progress.stand.accepted;
  const bool era_changed = outvoted && take_era(origin, other.origin);
  if (is_ballot || attempt_hash_of(other.origin) == attempt_hash_) return era_changed;
  // Only disks that forgot a vote can lead to this, and then two answers must not be joined.
  diverged |= !(outvoted ? progress : other.progress).tokens.empty() &&
              theirs.generation.prompt != origin.request.generation.prompt;
  if (!outvoted) return false;
  MOEHUB_PROBE("records.attempt_outvoted");
  // The times and sources have been merged.
  theirs.created_wall = origin.request.created_wall;
  theirs.deadline_wall = origin.request.deadline_wall;
  theirs.sources = std::move(origin.request.sources);
  origin.request = std::move(theirs);
  attempt_hash_ = attempt_hash_of(origin);
  return true;
}

bool Record::merge_origin(const RecordOrigin& other) {
  bool changed = merge_lifetime(lifetime_of(other));
  changed |= raise(origin.cancelled_at, other.cancelled_at);
  if (other.request.sources.size() > origin.request.sources.size()) {
    origin.request.sources = other.request.sources;
    changed = true;
  }
  changed |= raise(origin.restore, other.restore);
  changed |= raise(origin.counted_before, other.counted_before);
  changed |= origin.key.complete_from(other.key);
  for (uint64_t& boot : origin.boots) {
    if (boot == 0 || std::ranges::count(other.boots, boot) > 0) continue;
    boot = 0;
    changed = true;
  }
  return changed;
}

bool Record::merge_tokens(const RecordProgress& other) {
  const Growth growth = extend({.complete = other.complete}, other.tokens);
  if (growth != Growth::kDiverged) {
    raise(progress.saved, other.saved);
    return growth == Growth::kGrew;
  }
  diverged = true;
  const uint32_t same = std::ranges::mismatch(progress.tokens, other.tokens).in1 - progress.tokens.begin();
  const bool theirs_voted_on = other.stand.accepted > progress.stand.accepted && other.value.length > same;
  if (progress.saved > same || (other.saved <= same && !theirs_voted_on)) {
    raise(progress.saved, std::min(other.saved, same));
    return false;
  }
  MOEHUB_PROBE("records.diverged_tokens_replaced");
  replace_tokens(other);
  progress.value.length = std::min(progress.value.length, length());
  raise(progress.saved, other.saved);
  return true;
}

bool Record::merge_vote(const RecordProgress& other) {
  const bool promised = raise(progress.stand.promised, other.stand.promised);
  // A ballot that only chooses between attempts withdraws no call.
  const bool called = has_vote_on_ending(other) && (promised || progress.wanted == Finish::kNone);
  if (called) progress.wanted = other.wanted;
  diverged |= other.wanted == Finish::kDiverged;
  // A value is only ever held together with its tokens.
  const bool held =
      other.value.length <= length() &&
      std::equal(other.tokens.begin(), other.tokens.begin() + other.value.length, progress.tokens.begin());
  const bool accepted = held && raise(progress.stand.accepted, other.stand.accepted);
  if (accepted) progress.value = other.value;
  return promised || called || accepted;
}

void Record::replace_tokens(const RecordProgress& other) {
  progress.tokens = other.tokens;
  progress.complete = other.complete;
  hashes_.resize(1);
  hash_new_tokens();
  answers = {};
  saved_in_doubt = 0;
}

void Record::end(RecordEnding ending, Micros wall) {
  MOEHUB_CHECK(progress.saved <= ending.length && ending.length <= length());
  if (ending.length < length()) progress.complete = Finish::kNone;
  progress.tokens.resize(ending.length);
  hashes_.resize(ending.length + 1);
  progress.saved = ending.length;
  progress.ending = ending.reason;
  progress.expires_wall = later_by(std::min(wall, origin.request.deadline_wall), origin.retention);
}

void Record::add_run_to(RunsOfTokens& runs, uint32_t first) const {
  runs.runs.push_back({id, first, length() - first, hashes_[first], progress.complete, progress.driver});
  runs.tokens.insert(runs.tokens.end(), progress.tokens.begin() + first, progress.tokens.end());
}

Ballot Record::ballot() const {
  const Request& request = origin.request;
  const uint32_t first = length() - std::min(length(), kTokensInABallot);
  const Request times{
      .owner = request.owner, .created_wall = request.created_wall, .deadline_wall = request.deadline_wall};
  Ballot ballot{{id, {times, origin.boots, origin.keyed, origin.retention, origin.key}, progress},
                first,
                hashes_[first],
                attempt_hash_};
  take_era(ballot.rest.origin, origin);
  ballot.rest.progress.tokens = std::vector(progress.tokens.begin() + first, progress.tokens.end());
  return ballot;
}

bool Record::fill_in(Ballot& ballot) const {
  if (ballot.first > length() || hashes_[ballot.first] != ballot.prefix_hash) return false;
  if (ballot.attempt_hash != attempt_hash_) return false;
  std::vector<Token>& tokens = ballot.rest.progress.tokens;
  tokens.insert(tokens.begin(), progress.tokens.begin(), progress.tokens.begin() + ballot.first);
  return true;
}

RecordSummary Record::summary() const {
  return {id,
          length(),
          progress.saved,
          progress.driver,
          unless_initial(progress.stand),
          origin.request.created_wall,
          false,
          origin.cancelled_at,
          origin.restore};
}

DiskReport Record::report(Trust trust) const {
  return {id,
          length(),
          hashes_.back(),
          progress.saved,
          trust,
          ended(),
          unless_initial(progress.stand),
          keyed_lifetime(),
          origin.cancelled_at};
}

void prefetch(std::span<Record* const> records) {
  constexpr size_t kLineBytes = 64;
  for (const Record* record : records) {
    const auto* end = reinterpret_cast<const char*>(&record->answers[kMaxMembers - 1]);
    for (const auto* line = reinterpret_cast<const char*>(record); line < end; line += kLineBytes)
      __builtin_prefetch(line, 1);
    __builtin_prefetch(&record->hashes_);
  }
  for (const Record* record : records) {
    __builtin_prefetch(record->progress.tokens.data() + record->length(), 1);
    __builtin_prefetch(&record->hashes_.back(), 1);
  }
}

Micros expiry_of(const RecordOrigin& origin, const RecordProgress& progress) {
  return progress.ending != Finish::kNone ? progress.expires_wall
                                          : later_by(origin.request.deadline_wall, origin.retention);
}

Micros last_expiry_of(const RecordOrigin& origin, const RecordProgress& progress) {
  return std::max({expiry_of(origin, {}), progress.expires_wall, origin.request.created_wall});
}

size_t bytes_of(const Request& request) {
  size_t bytes = sizeof request + request.generation.prompt.size() * sizeof(Token) +
                 request.presentation.size() + request.cache_salt.size() +
                 request.sources.size() * sizeof(StreamId);
  for (const std::string& stop : request.generation.stop) bytes += stop.size();
  if (request.generation.extras) bytes += request.generation.extras->grammar.size();
  return bytes;
}

bool is_well_formed(const RecordProgress& progress) {
  const size_t length = progress.tokens.size();
  if (progress.ending != Finish::kNone) return progress.saved == length;
  return progress.saved <= length && progress.value.length <= length;
}

}  // namespace moehub
