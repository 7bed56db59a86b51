#pragma once

// The seeded random choices from which requests are made.

#include <cstdint>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "load/traffic.h"

namespace moehub {

enum class DrawnFor : uint8_t { kUser, kRequest, kHotPrompt, kSystemPrompt, kDocument };

// The same arguments give the same draws, on whichever thread.
std::mt19937_64 random_for(uint64_t seed, DrawnFor purpose, uint64_t number);
double fraction(std::mt19937_64& random);
void append_random(std::vector<Token>& prompt, size_t count, uint32_t vocabulary, std::mt19937_64& random);
// A streamed /v1/completions body with a seed of its own.
std::string draw_body(const TrafficMix& traffic, std::span<const Token> prompt, uint32_t max_tokens,
                      std::mt19937_64& random);

}  // namespace moehub
