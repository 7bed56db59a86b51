#pragma once

// Include toml++ through this. Version 3.3 asserts on some malformed input, such as the line "[=", just
// before the code that reports it properly.

#define TOML_ASSERT(condition) static_assert(true)

#include <toml++/toml.h>
