#pragma once

#include <cstdlib>
#include <string_view>

// Rival designs, for comparison only: MOEHUB_VARIANT=relay, double, unhedged, unbatched or serial-shared.
#define MOEHUB_IS_VARIANT(name)                                            \
  [] {                                                                     \
    static const char* const value = std::getenv("MOEHUB_VARIANT");        \
    static const bool chosen = value && std::string_view(value) == (name); \
    return chosen;                                                         \
  }()
