#include "engine/audit/stream_checks.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "engine/tuning/waits.h"
#include "protocol/audits.h"

namespace moehub {
namespace {

// A machine that errs alike each time makes two outcomes agree, but fails every audit. So a stream is
// computed for this long before it is ended, each time with fresh samples at every node, and a conviction
// meanwhile begins its check afresh.
constexpr Micros kTimeForAudits = 8 * kSecond;
// Enough for a right stream whose first computation was spoiled.
constexpr uint32_t kComputationsWithoutRest = 3;
constexpr Micros kRest = 2 * kSecond;
// A next driver makes again what came since the last report.
constexpr Micros kLongestReportPeriod = 250 * kMillisecond;
// Its digest comes from a user's text.
constexpr Micros kProgressLife = 240 * kSecond;
// Beyond these a stream is not getting anywhere, and its readers should hear of a stall.
constexpr uint32_t kMostSetbacks = 3;

uint64_t digest_of_answer(std::span<const Token> tokens, uint64_t generation_hash) {
  return XXH3_64bits_withSeed(tokens.data(), tokens.size_bytes(), generation_hash);
}

}  // namespace

void StreamChecks::begin_era(uint64_t era) {
  era_ = era;
  for (const auto& [id, check] : std::exchange(checks_, {})) {
    if (check.due != kNever)
      context_.transport.send(context_.control_lane(), Superseded{id, check.order.driver});
  }
  progress_.clear();
}

uint32_t StreamChecks::open(const StartStream& order) {
  const AnswerLayout layout(order.generation);
  Progress& known = progress_[order.id];
  const uint64_t generation_hash = CacheName::of(order.id, order.generation).generation_hash;
  const auto words = [&] { return size_t{known.count} * layout.entry_words(); };
  if (words() > order.tokens.size() ||
      known.digest !=
          digest_of_answer(layout.answer_in(std::span(order.tokens).first(words())), generation_hash))
    known = {};
  if (known.count > 0) MOEHUB_PROBE("audit.check_resumed");
  checks_[order.id] = words() < order.tokens.size() ? Check{.order = order, .from = known.count} : Check{};
  return known.count;
}

void StreamChecks::close_unless_resting(const StreamId& id) {
  if (const auto check = checks_.find(id); check != checks_.end() && check->second.due == kNever)
    checks_.erase(check);
}

bool StreamChecks::judge(const HubStream& stream, const CheckOutcome& outcome, Micros now) {
  Check& check = checks_.at(stream.id);
  const bool is_repeated = !check.outcomes.insert(outcome).second;
  // If it was the first computation that was spoiled, what that bore out counts for nothing.
  if (!outcome.differs && (check.computations == 0 || (is_repeated && check.from == 0))) {
    if (is_repeated) MOEHUB_PROBE("audit.check_was_spoiled");
    check = {};
    progress_.erase(stream.id);
    note_progress(stream, now);
    return true;
  }
  if (check.computations++ == 0) {
    spdlog::warn("token {} of stream {} came out otherwise: computing it again", outcome.index,
                 stream.id.to_string());
    note_progress(stream, now);
  }
  Progress& progress = progress_[stream.id];
  if (!outcome.differs) progress = {.noted_at = now};
  if (outcome.differs) progress.differed_at = std::min(progress.differed_at, now);
  if (outcome.differs && is_repeated && now - progress.differed_at >= kTimeForAudits) {
    // It carries no token, so it has an index that no stream has.
    context_.transport.send(context_.control_lane(),
                            TokensMade{{{stream.id, UINT32_MAX, 0, Finish::kDiverged, stream.stamp.driver}}});
    return false;
  }
  // A token that does not follow from the saved ones shows that it or one of those is wrong.
  check.from = outcome.differs ? outcome.index : 0;
  check.stamp = {stream.stamp.driver, stream.stamp.serial + kMostPermittedSteps + 1};
  check.due = now + (check.computations < kComputationsWithoutRest ? 0 : kRest);
  resting_.emplace(check.due, stream.id);
  return false;
}

std::optional<StreamChecks::Computation> StreamChecks::take_due(Micros now) {
  while (!resting_.empty() && resting_.begin()->first <= now) {
    const auto [due, id] = resting_.extract(resting_.begin()).value();
    const auto found = checks_.find(id);
    if (found == checks_.end() || found->second.due != due) continue;
    Check& check = found->second;
    check.due = kNever;
    context_.transport.send(context_.transport.self(), SampleNow{});
    return Computation{check.order, check.stamp, random_(), check.from};
  }
  return std::nullopt;
}

// No further than is saved, or the next driver could not compare the digest.
void StreamChecks::note_progress(const HubStream& stream, Micros now) {
  Progress& progress = progress_[stream.id];
  const uint32_t words = std::min(stream.words, stream.saved_words);
  progress.count = words / stream.layout.entry_words();
  progress.digest = digest_of_answer(
      std::span(stream.tokens).subspan(stream.prompt_length, stream.layout.answer_tokens_in(words)),
      stream.generation_hash ^ stream.block_names.era());
  progress.noted_at = now;
}

void StreamChecks::on_checked(const TokensChecked& told, Micros now) {
  for (const TokensChecked::Stream& it : told.streams) {
    if (told.era != era_ || checks_.contains(it.id)) continue;
    progress_[it.id] = {it.count, it.digest, it.differed_for ? now - *it.differed_for : kNever, now};
  }
}

// Also keeps readers from taking a check for a stall.
void StreamChecks::report(Micros now) {
  TokensChecked checked{era_};
  StreamsInLine alive{.hub_works = true};
  for (const auto& [id, check] : checks_) {
    const HubStream* stream = streams_.find(id);
    if (stream && check.computations == 0) note_progress(*stream, now);
    Progress& progress = progress_[id];
    progress.noted_at = now;
    TokensChecked::Stream& told = checked.streams.emplace_back(id, progress.count, progress.digest);
    if (progress.differed_at != kNever) told.differed_for = now - progress.differed_at;
    if (!stream || (stream->is_being_checked() && stream->confirmed > stream->start &&
                    stream->progress_at >= reported_at_ && stream->setbacks <= kMostSetbacks))
      alive.ids.push_back(id);
  }
  if (!checked.streams.empty()) context_.transport.send(context_.control_lane(), checked);
  if (!alive.ids.empty()) context_.transport.send(context_.control_lane(), alive);
}

Micros StreamChecks::poll(Micros now) {
  if (checks_.empty() && progress_.empty()) return kNever;
  const Micros period =
      std::min(kLongestReportPeriod, waits::keep_alive_period(context_.settings.stall_timeout));
  if (now >= reported_at_ + period) {
    report(now);
    reported_at_ = now;
    std::erase_if(progress_, [now](const auto& it) { return now - it.second.noted_at > kProgressLife; });
  }
  return std::min(reported_at_ + period, resting_.empty() ? kNever : resting_.begin()->first);
}

}  // namespace moehub
