#pragma once

#include <string_view>

namespace moehub {

// The files in assets/, which cmake/api_assets.cmake builds into the binary.
extern const std::string_view kPage;
extern const std::string_view kOpenApi;

}  // namespace moehub
