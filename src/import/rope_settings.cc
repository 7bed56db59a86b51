#include "import/rope_settings.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace moehub {
namespace {

using nlohmann::json;

constexpr double kTurn = 2 * std::numbers::pi;

// From 0 for a pair that keeps its speed, to 1 for one that is slowed by the whole factor.
double slowed_share(const RopeSettings::Yarn& yarn, double base, uint32_t pairs, uint32_t pair) {
  const auto pair_making = [&](double turns) {
    return pairs * std::log(yarn.trained_context / (turns * kTurn)) / std::log(base);
  };
  const double fast = pair_making(yarn.fast_turns);
  const double slow = pair_making(yarn.slow_turns);
  const double first = std::max(yarn.truncates ? std::floor(fast) : fast, 0.0);
  const double last = std::min(yarn.truncates ? std::ceil(slow) : slow, 2.0 * pairs - 1);
  if (first == last) return pair > first ? 1 : 0;
  return std::clamp((pair - first) / (last - first), 0.0, 1.0);
}

json take(json& object, const char* key, const json& fallback) {
  const json value = object.value(key, json());
  object.erase(key);
  return value.is_null() ? fallback : value;
}

// Takes the keys that it knows out of `given`.
void read_yarn(CheckpointSettings& settings, json& given, RopeSettings& rope) {
  const auto number = [&](const char* key, const json& fallback) {
    return settings.above_zero(key, take(given, key, fallback));
  };
  constexpr const char* kTrainedContext = "original_max_position_embeddings";
  settings.expect(kTrainedContext, nullptr);
  const RopeSettings::Yarn yarn{
      .factor = number("factor", nullptr),
      .trained_context = number(kTrainedContext, settings.get("max_position_embeddings")),
      .fast_turns = number("beta_fast", 32),
      .slow_turns = number("beta_slow", 1),
      .truncates = take(given, "truncate", true) != false};
  if (yarn.factor < 1) settings.refuse("factor", yarn.factor, "1 or more");
  rope.strength = number("attention_factor", 1 + 0.1 * std::log(yarn.factor));
  rope.yarn = yarn;
}

}  // namespace

// The last bit of pow() and log() may differ between machines, but it is 20 bits below what is kept.
std::vector<uint32_t> RopeSettings::turns(uint32_t head_size) const {
  const uint32_t pairs = turned_pairs(head_size);
  std::vector<uint32_t> table(head_size / 2);
  for (uint32_t pair = 0; pair < pairs; ++pair) {
    const double slowed = yarn ? slowed_share(*yarn, base, pairs, pair) * (1 - 1 / yarn->factor) : 0;
    const double radians = std::pow(base, -1.0 * pair / pairs) * (1 - slowed);
    table[pair] = static_cast<uint32_t>(std::rint(std::ldexp(radians / kTurn, 32)));
  }
  return table;
}

// transformers 5 moved `rope_theta` and `partial_rotary_factor` into `rope_parameters`, and merged
// `rope_scaling` with it.
RopeSettings read_rope(CheckpointSettings& settings, RopeSettings defaults) {
  RopeSettings rope = defaults;
  json base = settings.get("rope_theta", defaults.base);
  json share = settings.get("partial_rotary_factor", defaults.turned_share);
  for (const char* key : {"rope_parameters", "rope_scaling"}) {
    json given = settings.get(key, json::object());
    if (given.is_object()) {
      base = take(given, "rope_theta", base);
      share = take(given, "partial_rotary_factor", share);
      const json type = take(given, "rope_type", take(given, "type", "default"));
      if (type == "yarn") read_yarn(settings, given, rope);
      if (given.empty() && (type == "yarn" || type == "default")) continue;
    }
    settings.refuse(key, settings.get(key), "RoPE without scaling, or with plain YaRN");
  }
  rope.base = settings.whole("rope_theta", base);
  if (rope.base < 2) settings.refuse("rope_theta", base, "2 or more");
  // A family that turns whole heads has no code for anything else.
  const bool may_turn_part = defaults.turned_share < 1;
  if (share.is_number() && share > 0 && share <= 1 && (share == 1 || may_turn_part)) {
    rope.turned_share = share;
  } else {
    settings.refuse("partial_rotary_factor", share, may_turn_part ? "a share of a head" : "1");
  }
  return settings.outcome() ? rope : defaults;
}

}  // namespace moehub
