#include "engine/hub/permits.h"

#include <cmath>

#include "base/probe.h"
#include "engine/tuning/draws.h"
#include "model/token_choice.h"
#include "protocol/backlog.h"
#include "protocol/driving.h"

namespace moehub {
namespace {

// A guess of one token gives two at best.
constexpr float kPriceThatStopsGuesses = 2;

}  // namespace

void Permits::update(HubStream& stream, bool may_go_on, const GuessPrices& hubs_prices) {
  static const GuessPrices kNone;
  const GuessPrices& prices = stream.matcher ? kNone : hubs_prices;
  const uint32_t length = stream.tokens.size();
  const uint32_t until = may_go_on ? std::min(length + kMostPermittedSteps, stream.run_ahead_limit()) : 0;
  const std::optional<uint32_t> before = stream.permitted_until;
  const bool is_running_out = before < length + kMostPermittedSteps / 2 || stream.borne_out > 0;
  const float price = prices.empty() ? kPriceThatStopsGuesses : prices.front();
  const bool price_holds = std::abs(price - stream.permitted_price) < kFeltPriceChange;
  if (before && price_holds && (until == *before || (until > *before && !is_running_out))) return;
  stream.permitted_price = price;
  if (!before) {
    // The change ends any permit that the runner has kept from an earlier attempt.
    if (!grant(stream, until, prices)) add_change(stream);
    return;
  }
  stream.permitted_until = until;
  if (until < *before) MOEHUB_PROBE("draw.permit_ended");
  add_change(stream).prices = prices;
}

bool Permits::grant(HubStream& stream, uint32_t until, const GuessPrices& prices) {
  const Address runner = stream.route.back().primary;
  const uint32_t length = stream.tokens.size();
  const bool needs_all_text = stream.extras && has_penalties(*stream.extras);
  const size_t bias_bytes = stream.extras ? stream.extras->biases.size() * sizeof(LogitBias) : 0;
  const auto has_room = [&](uint32_t tokens) {
    return has_room_for(tokens * sizeof(Token) + bias_bytes, context_.transport, runner);
  };
  // Guesses can do with less.
  const bool may_guess =
      context_.settings.speculation == Speculation::kAuto && !stream.matcher && !stream.precedence.flex;
  const bool sends_all_text =
      (needs_all_text || may_guess) && length >= stream.next_permit_at && has_room(length);
  if (!sends_all_text && (needs_all_text || !has_room(length % kBlockRows))) return false;
  const uint32_t text_from = sends_all_text ? 0 : length / kBlockRows * kBlockRows;
  if (sends_all_text) stream.next_permit_at = length + length / kTextForEachStep;
  stream.permitted_until = until;
  stream.block_names.extend(stream.tokens);
  context_.transport.send(runner,
                          Permit{.name = stream.name(),
                                 .stamp = stream.stamp,
                                 .until = until,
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
                                 .flex = stream.precedence.flex,
                                 .prices = prices,
                                 .era = stream.block_names.era()});
  return true;
}

// A token that may have to be drawn twice has no mask, and is left to the hub.
void Permits::send_mask(const HubStream& stream) {
  const std::span<const uint64_t> mask = stream.matcher->mask_for(/*is_redraw=*/false);
  if (mask.empty() || !stream.permitted_until) return;
  if (!has_room_for(mask.size_bytes(), context_.transport, stream.route.back().primary)) return;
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
