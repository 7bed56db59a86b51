#include "load/draws.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

// A schema excludes `ignore_eos`, so this one asks for more records than an answer has room for.
constexpr std::string_view kEndlessRecords =
    R"("response_format":{"type":"json_schema","json_schema":{"name":"records","schema":)"
    R"({"type":"array","minItems":100,"items":{"type":"array","minItems":100,"items":)"
    R"({"type":"object","required":["sku","day","unit","count","note"],"properties":{)"
    R"("sku":{"type":"string","pattern":"^[A-Z]{2}-[0-9]{4}$"},"day":{"type":"string","format":"date"},)"
    R"("unit":{"enum":["box","pallet",null]},"count":{"type":"integer","minimum":0,"maximum":9999},)"
    R"("note":{"type":"string","maxLength":200}}}}}}})";

}  // namespace

std::mt19937_64 random_for(uint64_t seed, DrawnFor purpose, uint64_t number) {
  const std::array<uint64_t, 3> parts = {seed, static_cast<uint64_t>(purpose), number};
  return std::mt19937_64(XXH3_64bits(parts.data(), sizeof parts));
}

double fraction(std::mt19937_64& random) { return std::uniform_real_distribution()(random); }

void append_random(std::vector<Token>& prompt, size_t count, uint32_t vocabulary, std::mt19937_64& random) {
  constexpr Token kFirstOrdinaryToken = 3;
  std::uniform_int_distribution<Token> token(kFirstOrdinaryToken, vocabulary - 1);
  std::generate_n(std::back_inserter(prompt), count, [&] { return token(random); });
}

std::string draw_body(const TrafficMix& traffic, std::span<const Token> prompt, uint32_t max_tokens,
                      std::mt19937_64& random) {
  const bool background = fraction(random) < traffic.background_share;
  const uint64_t seed = random() >> 33;
  return fmt::format(R"({{"model":{},"prompt":[{}],"max_tokens":{},"temperature":{},"top_p":{},"seed":{},)"
                     R"({},"stream":true,"return_token_ids":true{}}})",
                     nlohmann::json(traffic.model_id).dump(), fmt::join(prompt, ","), max_tokens,
                     traffic.temperature, traffic.top_p, seed,
                     traffic.schemas && seed % 10 == 0 ? kEndlessRecords : R"("ignore_eos":true)",
                     background ? R"(,"background":true)" : "");
}

}  // namespace moehub
