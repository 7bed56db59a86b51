#include "engine/hub/shared_prompts.h"

#include <xxhash.h>

#include "kernels/layouts.h"

namespace moehub {
namespace {

// Counted in words, since it may be this lane that has stood still.
constexpr uint32_t kMostUnansweredWords = 2;

}  // namespace

Address SharedPrompts::usher_of(const BlockName& first_block) const {
  const Address shunned = context_.clock.now() < shunned_until_ ? shunned_ : Address{};
  std::pair<uint64_t, Address> best;
  for (const Address runner : routes_.runners()) {
    if (runner != shunned && routes_.standing(runner) != RouteTable::Standing::kUnlinked)
      best = std::max(best, {XXH3_64bits_withSeed(&runner, sizeof runner, first_block[0]), runner});
  }
  return best.second;
}

void SharedPrompts::begin(PromptBegun prompt) {
  const Address usher = prompt.names.empty() ? Address{} : usher_of(prompt.names.front());
  if (const auto earlier = entries_.find(prompt.id);
      earlier != entries_.end() && earlier->second.usher != usher)
    end(prompt.id);
  if (!usher) return;
  context_.transport.send(usher, prompt);
  Entry& entry = entries_[prompt.id];
  entry = {std::move(prompt), usher, 0, {.coming = entry.forecast.coming}, entry.answered_at};
}

void SharedPrompts::note_in_line(const StreamId& id, Micros now) {
  if (const auto found = entries_.find(id); found != entries_.end())
    found->second.moves_until = now + kUsherPatience;
}

void SharedPrompts::note_progress(const StreamId& id, uint32_t positions, Micros now) {
  note_in_line(id, now);
  const auto found = entries_.find(id);
  if (found == entries_.end() || positions / kBlockRows <= found->second.done_blocks) return;
  found->second.done_blocks = positions / kBlockRows;
  send_progress(found->second, now);
  if (found->second.done_blocks >= found->second.prompt.names.size()) end(id);
}

void SharedPrompts::send_progress(const Entry& entry, Micros now) {
  const bool line_moves = entry.forecast.coming > 0 ? entry.forecast.line_moves : now < entry.moves_until;
  context_.transport.send(entry.usher, PromptProgress{entry.prompt.id, entry.done_blocks, line_moves});
}

void SharedPrompts::end(const StreamId& id) {
  if (const auto ended = entries_.extract(id))
    context_.transport.send(ended.mapped().usher, PromptOver{ended.key()});
}

SharedPrompts::Forecast SharedPrompts::forecast(const StreamId& id, Micros now) const {
  const auto found = entries_.find(id);
  return found == entries_.end() || now - found->second.answered_at > kUsherPatience ? Forecast{}
                                                                                     : found->second.forecast;
}

void SharedPrompts::on_answer(Address from, const BlocksComing& answer, Micros now) {
  const auto found = entries_.find(answer.id);
  if (found == entries_.end() || found->second.usher != from) return;
  Entry& entry = found->second;
  if (!answer.is_known) return context_.transport.send(from, entry.prompt);
  const uint32_t coming = std::min<uint32_t>(answer.blocks, entry.prompt.names.size()) * kBlockRows;
  entry.forecast = {coming, std::max(coming, entry.forecast.promised), answer.line_moves};
  entry.answered_at = now;
  entry.unanswered_words = 0;
}

// The new one does not know the prompt, and so asks for it.
void SharedPrompts::change_usher(Entry& entry, Micros now) {
  shunned_ = entry.usher;
  shunned_until_ = now + kUsherPatience;
  if (const Address other = usher_of(entry.prompt.names.front())) entry.usher = other;
  entry.unanswered_words = 0;
}

Micros SharedPrompts::poll(Micros now) {
  if (entries_.empty()) return kNever;
  if (now < next_word_) return next_word_;
  for (auto& [id, entry] : entries_) {
    const bool is_doubted = routes_.standing(entry.usher) >= RouteTable::Standing::kSilent;
    const int64_t most_words = kMostUnansweredWords - is_doubted + routes_.reach_us() / kUsherWordPeriod;
    if (entry.forecast.coming > 0 && entry.unanswered_words++ >= most_words) change_usher(entry, now);
    send_progress(entry, now);
  }
  return next_word_ = now + kUsherWordPeriod;
}

}  // namespace moehub
