#include "engine/cache/usher.h"

#include <algorithm>

#include "engine/tuning/waits.h"

namespace moehub {
namespace {

// Nobody waits for a prompt that is so silent, though it keeps its place for kUsherPatience. That is judged
// as of the waiter's last word but one, since it may be this lane that has stood still.
constexpr Micros kLongestSilence = kUsherWordPeriod * 3 / 2;

// A name stands for all before it too, so two lists never agree again once they differ.
uint32_t common_blocks(const std::vector<BlockName>& names, const std::vector<BlockName>& others) {
  const auto is_common = [&](const BlockName& name) {
    const size_t index = &name - names.data();
    return index < others.size() && others[index] == name;
  };
  return std::ranges::partition_point(names, is_common) - names.begin();
}

}  // namespace

void Usher::on_message(const Envelope& envelope) {
  envelope.handle<PromptBegun>([&](PromptBegun& begun) { on_begun(envelope.from, begun); });
  envelope.handle<PromptProgress>(
      [&](const PromptProgress& progress) { on_progress(envelope.from, progress); });
  envelope.handle<PromptOver>([&](const PromptOver& over) { remove(over.id); });
}

uint32_t Usher::blocks_in_line(const std::vector<BlockName>& names) const {
  const auto line = names.empty() ? lines_.end() : lines_.find(names.front());
  if (line == lines_.end()) return 0;
  uint32_t most = 0;
  for (const Prompt& prompt : line->second) most = std::max(most, common_blocks(prompt.names, names));
  return most;
}

Usher::Line* Usher::line_of(const StreamId& id) {
  const auto first = first_blocks_.find(id);
  return first == first_blocks_.end() ? nullptr : &lines_.at(first->second);
}

// One that begins again keeps its place.
void Usher::on_begun(Address from, PromptBegun& begun) {
  if (begun.names.empty()) return;
  if (line_of(begun.id) && first_blocks_.at(begun.id) != begun.names.front()) remove(begun.id);
  Line& line = lines_[begun.names.front()];
  const bool is_new = first_blocks_.emplace(begun.id, begun.names.front()).second;
  Prompt& prompt = is_new ? line.emplace_back() : *std::ranges::find(line, begun.id, &Prompt::id);
  prompt = {begun.id,
            from,
            begun.may_be_put_off,
            begun.priority,
            begun.owner,
            is_new ? clock_.now() : prompt.came_at,
            std::move(begun.names),
            clock_.now(),
            prompt.heard_at};
  tell(line, prompt);
}

void Usher::on_progress(Address from, const PromptProgress& progress) {
  Line* line = line_of(progress.id);
  if (!line) return transport_.send(from, BlocksComing{.id = progress.id, .is_known = false});
  Prompt& prompt = *std::ranges::find(*line, progress.id, &Prompt::id);
  prompt.heard_before = std::exchange(prompt.heard_at, clock_.now());
  prompt.line_moves = progress.line_moves;
  if (progress.done_blocks <= prompt.done_blocks) return tell(*line, prompt);
  prompt.is_under_way = true;
  for (Prompt& other : *line)
    other.done_blocks =
        std::max(other.done_blocks, std::min(progress.done_blocks, common_blocks(other.names, prompt.names)));
  for (Prompt& other : *line) {
    if (other.coming_blocks > 0 && other.coming_blocks <= other.done_blocks) tell(*line, other);
  }
}

void Usher::tell(const Line& line, Prompt& prompt) {
  BlocksComing answer{prompt.id};
  for (const Prompt& earlier : line) {
    if (&earlier == &prompt) break;
    if (prompt.heard_before - earlier.heard_at > kLongestSilence) continue;
    // Short and urgent prompts go first, so a much longer or a less urgent one may not get its turn for a
    // good while.
    // Another key's priorities say nothing.
    const bool goes_first = earlier.owner == prompt.owner
                                ? earlier.priority <= prompt.priority
                                : clock_.now() - prompt.came_at < waits::kForAnotherKey;
    const bool is_soon =
        earlier.is_under_way || (earlier.names.size() <= 2 * prompt.names.size() && goes_first);
    const uint32_t common = common_blocks(earlier.names, prompt.names);
    if (earlier.may_be_put_off <= prompt.may_be_put_off && is_soon &&
        common > std::max({earlier.done_blocks, prompt.done_blocks, answer.blocks}))
      answer = {prompt.id, common, earlier.line_moves};
  }
  prompt.coming_blocks = answer.blocks;
  transport_.send(prompt.hub, answer);
}

// Those that waited for it learn that at their next word.
void Usher::remove(const StreamId& id) {
  const auto first = first_blocks_.extract(id);
  if (!first) return;
  Line& line = lines_.at(first.mapped());
  line.erase(std::ranges::find(line, first.key(), &Prompt::id));
  if (line.empty()) lines_.erase(first.mapped());
}

Micros Usher::poll(Micros now) {
  if (lines_.empty()) return kNever;
  if (now < next_sweep_) return next_sweep_;
  std::vector<StreamId> silent;
  for (const auto& [first, line] : lines_) {
    for (const Prompt& prompt : line) {
      if (now - prompt.heard_at > kUsherPatience) silent.push_back(prompt.id);
    }
  }
  for (const StreamId& id : silent) remove(id);
  return next_sweep_ = now + kUsherPatience / 4;
}

}  // namespace moehub
