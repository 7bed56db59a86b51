#include "engine/cache/claims.h"

#include "base/probe.h"
#include "protocol/membership.h"

namespace moehub {
namespace {

// With a round of reviews and the wait for a wipe, this must stay under five minutes.
constexpr Micros kClaimLife = 180 * kSecond;
constexpr Micros kReviewPeriod = kSecond;
constexpr size_t kMostReviewsInARound = 60;
constexpr size_t kLeastClaimsInAReview = 512;
constexpr Micros kRestBetweenRounds = 4 * kSecond;
constexpr Micros kAskAgain = 200 * kMillisecond;
// Any number of short questions may follow one system prompt. Those that last longest are enough to keep it.
constexpr ptrdiff_t kMostClaimsOnABlock = 8;
// One coordinator may not have heard of the stream yet.
constexpr uint32_t kDenialsToDrop = 2;

constexpr auto kExpiry = [](const auto& entry) {
  return std::pair(entry.second.expires_wall, std::get<Claimant>(entry.first));
};

bool can_start_after(const Block& block) {
  return block.halves[kFullLayers].exists() &&
         (block.halves[kWindowLayers].exists() || block.store->shape(block.span).window == 1);
}

}  // namespace

Claims::Claims(const EngineContext& context)
    : context_(context), random_(context.seed), serial_(context.seed) {
  const Address self = context.transport.self();
  if (self.lane() != kControlLane) coordinators_[self.node()] = kNever;
}

auto Claims::claims_on(PartId span, const BlockName& name) {
  return std::ranges::subrange(claims_.lower_bound({span, name, {INT64_MIN}}),
                               claims_.upper_bound({span, name, {INT64_MAX}}));
}

void Claims::add(const BlockPtr& last, const Claimant& claimant, Micros kept_at) {
  insert(claimant, {last, kept_at});
}

// It gives up the blocks after the last from which a stream could start.
void Claims::insert(const Claimant& claimant, Claim claim) {
  while (claim.last && !can_start_after(*claim.last)) claim.last = claim.last->parent;
  if (!claim.last) return;
  const PartId span = claim.last->span;
  const BlockName name = claim.last->name;
  Claim& kept = claims_.try_emplace({span, name, claimant}, claim).first->second;
  kept.kept_at = std::max(kept.kept_at, claim.kept_at);
  const auto rivals = claims_on(span, name);
  const auto worth = [](const auto& entry) { return std::pair(entry.second.is_on_label, kExpiry(entry)); };
  if (std::ranges::distance(rivals) > kMostClaimsOnABlock)
    claims_.erase(std::ranges::min_element(rivals, {}, worth));
}

void Claims::on_message(const Envelope& envelope) {
  if (envelope.kind == RollCall::kKind) coordinators_[envelope.from.node()] = context_.clock.now();
  envelope.handle<FoundKept>([this](const FoundKept& answer) { on_answer(answer); });
}

void Claims::on_answer(const FoundKept& answer) {
  const auto asked = asked_.find(answer.group);
  if (answer.serial != serial_ || asked == asked_.end() || answer.is_kept.size() != asked->second.size())
    return;
  for (size_t index = 0; index < answer.is_kept.size(); ++index) {
    const auto found = claims_.find(asked->second[index]);
    if (found == claims_.end()) continue;
    Claim& claim = found->second;
    if (answer.is_kept[index]) {
      claim.kept_at = std::max(claim.kept_at, asked_at_);
      claim.denials = 0;
      if (index < answer.expires_wall.size()) claim.expires_wall = answer.expires_wall[index];
      if (!claim.is_on_label && claim.last->halves[kFullLayers].slot) label_if_it_lasts_longest(found->first);
      if (!claim.last->is_vouched_for) MOEHUB_PROBE("engine.disk_vouched_for");
      for (Block* block = claim.last.get(); block && !block->is_vouched_for; block = block->parent)
        block->is_vouched_for = true;
    } else if (++claim.denials == kDenialsToDrop) {
      MOEHUB_PROBE("engine.claim_denied");
      claims_.erase(found);
    }
  }
  asked_.erase(asked);
  if (is_hurried_ && asked_.empty() && reviewed_to_) review_at_ = 0;
}

void Claims::label_if_it_lasts_longest(const Key& key) {
  const auto& [span, name, claimant] = key;
  const auto rivals = claims_on(span, name);
  if (std::ranges::max_element(rivals, {}, kExpiry)->first != key) return;
  for (auto& [rival, claim] : rivals) claim.is_on_label = rival == key;
  new_labels_[{span, name}] = claimant;
}

void Claims::poll(Micros now) {
  if (claims_.empty()) return;
  if (now >= review_at_) review_next_claims(now);
  if (!asked_.empty() && now >= ask_again_at_) ask(now);
}

Micros Claims::next_due() const {
  if (claims_.empty()) return kNever;
  return asked_.empty() ? review_at_ : std::min(review_at_, ask_again_at_);
}

void Claims::review_next_claims(Micros now) {
  asked_.clear();
  is_hurried_ = false;
  ++serial_;
  asked_at_ = ask_again_at_ = now;
  // By the most that the round has seen, or it would slow down as claims lapse.
  claims_in_round_ = std::max(reviewed_to_ ? claims_in_round_ : 0, claims_.size());
  size_t count = std::max(kLeastClaimsInAReview, claims_in_round_ / kMostReviewsInARound + 1);
  std::vector<std::pair<Claimant, Claim>> shortened;
  auto next = reviewed_to_ ? claims_.lower_bound(*reviewed_to_) : claims_.begin();
  while (next != claims_.end() && count-- > 0) {
    const auto& [key, claim] = *next;
    if (now - claim.kept_at > kClaimLife) {
      MOEHUB_PROBE("engine.claim_lapsed");
    } else if (!can_start_after(*claim.last)) {
      shortened.emplace_back(std::get<Claimant>(key), claim);
    } else {
      // What the disk had at the start is of no use to new requests until it has been asked about.
      is_hurried_ |= !claim.last->is_vouched_for;
      asked_[std::get<Claimant>(key).id.group()].push_back(key);
      ++next;
      continue;
    }
    next = claims_.erase(next);
  }
  reviewed_to_ = next == claims_.end() ? std::nullopt : std::optional(next->first);
  review_at_ = now + (reviewed_to_ ? kReviewPeriod : kRestBetweenRounds);
  for (auto& [claimant, claim] : shortened) insert(claimant, std::move(claim));
}

void Claims::ask(Micros now) {
  ask_again_at_ = now + kAskAgain;
  std::erase_if(coordinators_,
                [&](const auto& it) { return it.second < now - context_.settings.silence_timeout; });
  if (coordinators_.empty()) return;
  const auto next = coordinators_.upper_bound(last_asked_);
  last_asked_ = (next == coordinators_.end() ? coordinators_.begin() : next)->first;
  for (const auto& [group, keys] : asked_) {
    AskWhichKept question{serial_, group, context_.transport.self(), static_cast<uint32_t>(random_())};
    for (const Key& key : keys) question.streams.push_back(std::get<Claimant>(key));
    context_.transport.send(Address::of(last_asked_), question);
  }
}

}  // namespace moehub
