#pragma once

// Lets pages of the listed origins call the API from a browser.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "api/http/exchange.h"

namespace moehub {

bool is_listed_origin(std::string_view origin, std::span<const std::string> allowed);

// For every response to a request from `origin`. None unless it is listed.
HttpHeaders cors_headers(std::string_view origin, std::span<const std::string> allowed);

// Empty unless `head` is a browser's preflight, which never carries a key.
std::optional<HttpResponse> answer_preflight(const HttpRequest& head, std::span<const std::string> allowed);

}  // namespace moehub
