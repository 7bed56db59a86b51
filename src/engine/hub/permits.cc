#include "engine/hub/permits.h"

#include "base/probe.h"
#include "model/token_choice.h"
#include "protocol/driving.h"

namespace moehub {

void Permits::update(HubStream& stream, bool may_go_on) {
  const uint32_t length = stream.tokens.size();
  const uint32_t until =
      may_go_on ? std::min(length + kMostPermittedSteps, stream.prompt_length + stream.saved + kRunAhead) : 0;
  const std::optional<uint32_t> before = stream.permitted_until;
  const bool is_running_out = before < length + kMostPermittedSteps / 2;
  if (before && (until == *before || (until > *before && !is_running_out))) return;
  stream.permitted_until = until;
  if (!before) return grant(stream);
  if (!may_go_on) MOEHUB_PROBE("draw.permit_ended");
  add_change(stream);
}

void Permits::grant(HubStream& stream) {
  const bool needs_all_text = stream.extras && has_penalties(*stream.extras);
  const uint32_t text_from = needs_all_text ? 0 : stream.tokens.size() / kBlockRows * kBlockRows;
  stream.block_names.extend(stream.tokens);
  context_.transport.send(stream.route.back().primary,
                          Permit{.name = stream.name(),
                                 .stamp = stream.stamp,
                                 .until = stream.permitted_until.value_or(0),
                                 .prompt_length = stream.prompt_length,
                                 .final_length = stream.room.final_capacity(),
                                 .ignores_eos = stream.answer.ignores_eos(),
                                 .sampling = stream.sampling,
                                 .extras = stream.extras ? std::optional(*stream.extras) : std::nullopt,
                                 .needs_masks = stream.matcher != nullptr,
                                 .text_from = text_from,
                                 .text = {stream.tokens.begin() + text_from, stream.tokens.end()},
                                 .last_block = stream.block_names.last(),
                                 .created_wall = stream.created_wall,
                                 .flex = stream.precedence.flex});
}

// A token that may have to be drawn twice has no mask, and is left to the hub.
void Permits::send_mask(const HubStream& stream) {
  const std::span<const uint64_t> mask = stream.matcher->mask_for(/*is_redraw=*/false);
  if (mask.empty() || !stream.permitted_until) return;
  MOEHUB_PROBE("draw.mask_sent");
  PermitChange& change = add_change(stream);
  change.masked_position = stream.tokens.size();
  change.mask.assign(mask.begin(), mask.end());
}

PermitChange& Permits::add_change(const HubStream& stream) {
  return unsent_[stream.route.back().primary].changes.emplace_back(
      PermitChange{stream.name(), stream.stamp, stream.permitted_until.value_or(0)});
}

void Permits::poll() {
  for (const auto& [runner, changes] : unsent_) context_.transport.send(runner, changes);
  unsent_.clear();
}

}  // namespace moehub
