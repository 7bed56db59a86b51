#include "import/rope_settings.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace moehub {
namespace {

using nlohmann::json;

constexpr double kTurn = 2 * std::numbers::pi;
constexpr const char* kShare = "partial_rotary_factor";
constexpr const char* kKindsOfRope = "RoPE without scaling, or with plain YaRN";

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
      .truncates = settings.boolean("truncate", given.value("truncate", json(true)))};
  given.erase("truncate");
  if (yarn.factor < 1) settings.refuse("factor", yarn.factor, "1 or more");
  rope.yarn = yarn;
  const auto strength_at = [&](double rate) { return 1 + 0.1 * rate * std::log(yarn.factor); };
  double strength = strength_at(1);
  if (rope.is_latent && given.contains("mscale") && given.contains("mscale_all_dim")) {
    const double of_all = strength_at(number("mscale_all_dim", nullptr));
    strength = strength_at(number("mscale", nullptr)) / of_all;
    rope.score_strength = of_all * of_all;
  }
  rope.strength = number("attention_factor", strength);
}

// LongRoPE changes from one list of factors to another at some length, which no cache can follow. With equal
// lists it only gives each pair a speed of its own.
void read_slowdowns(CheckpointSettings& settings, json& given, RopeSettings& rope) {
  const json factors = take(given, "short_factor", nullptr);
  if (const json later = take(given, "long_factor", nullptr); later != factors)
    settings.refuse("long_factor", later, "it to equal `short_factor`");
  if (!factors.is_array() || factors.size() != settings.count("qk_rope_head_dim") / 2)
    return settings.refuse("short_factor", factors, "one for each pair");
  for (const json& factor : factors) rope.slowdowns.push_back(settings.above_zero("short_factor", factor));
  rope.strength = settings.above_zero("attention_factor", take(given, "attention_factor", nullptr));
  // They only decide when the lists change, and the default of `attention_factor`.
  given.erase("factor");
  given.erase("original_max_position_embeddings");
}

// `key` may hold the base and the share too, which otherwise stand beside it.
RopeSettings read_rope_from(CheckpointSettings& settings, const char* key, const RopeSettings& defaults) {
  RopeSettings rope = defaults;
  json given = settings.get(key, json::object());
  if (!given.is_object()) {
    settings.refuse(key, given, kKindsOfRope);
    return defaults;
  }
  const auto inside_or = [&](const char* name, const json& fallback) {
    const json value =
        given.contains(name) ? settings.get_in(given, name, fallback) : settings.get(name, fallback);
    given.erase(name);
    return value;
  };
  const json base = inside_or("rope_theta", defaults.base);
  // A null beside it keeps the family's own default out.
  const bool turns_all = !given.contains(kShare) && settings.is_null(kShare);
  const json share = turns_all ? json(1) : inside_or(kShare, defaults.turned_share);
  const json type = settings.get_in(given, "rope_type", settings.get_in(given, "type", "default"));
  given.erase("rope_type");
  given.erase("type");
  if (type == "yarn") read_yarn(settings, given, rope);
  const bool has_slowdowns = type == "longrope" && rope.is_latent;
  if (has_slowdowns) read_slowdowns(settings, given, rope);
  if (!given.empty() || (type != "yarn" && type != "default" && !has_slowdowns))
    settings.refuse(key, settings.get(key), kKindsOfRope);
  rope.base = settings.whole("rope_theta", base);
  if (rope.base < 2) settings.refuse("rope_theta", base, "2 or more");
  // A family that turns whole heads has no code for anything else.
  const bool may_turn_part = defaults.turned_share < 1;
  if (share.is_number() && share > 0 && share <= 1 && (share == 1 || may_turn_part)) {
    rope.turned_share = share;
  } else {
    settings.refuse(kShare, share, may_turn_part ? "a share of a head" : "1");
  }
  return rope;
}

}  // namespace

// The last bit of pow() and log() may differ between machines, but it is 20 bits below what is kept.
std::vector<uint32_t> RopeSettings::turns(uint32_t head_size) const {
  const uint32_t pairs = turned_pairs(head_size);
  std::vector<uint32_t> table(head_size / 2);
  for (uint32_t pair = 0; pair < pairs; ++pair) {
    const double slowed = yarn ? slowed_share(*yarn, base, pairs, pair) * (1 - 1 / yarn->factor) : 0;
    const double radians =
        std::pow(base, -1.0 * pair / pairs) * (1 - slowed) / (slowdowns.empty() ? 1 : slowdowns[pair]);
    table[pair] = std::llrint(std::ldexp(std::fmod(radians / kTurn, 1), 32));
  }
  return table;
}

// In transformers `rope_scaling` replaces all of `rope_parameters`, even the base, which whoever added it may
// not have meant.
RopeSettings read_rope(CheckpointSettings& settings, const RopeSettings& defaults) {
  const bool has_scaling = !settings.get("rope_scaling").empty();
  const RopeSettings rope =
      read_rope_from(settings, has_scaling ? "rope_scaling" : "rope_parameters", defaults);
  if (has_scaling && !settings.get("rope_parameters").empty() &&
      read_rope_from(settings, "rope_parameters", defaults) != rope)
    settings.refuse("rope_scaling", settings.get("rope_scaling"), "either that or `rope_parameters`");
  return settings.outcome() ? rope : defaults;
}

}  // namespace moehub
