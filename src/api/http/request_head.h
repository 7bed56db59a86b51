#pragma once

// What HTTP asks of a request's head beyond its syntax.

#include <string_view>

#include "api/http/error.h"

namespace moehub {

// Sets the path and the query. The path is percent-decoded, with no doubled or trailing slash. An absolute
// target's authority replaces the Host header.
void set_target(HttpRequest& request, std::string_view target);

// Refuses a head that we and a proxy could read in two ways. The connection must then be closed.
ApiResult<> check_framing(const HttpRequest& head, bool has_chunks);

ApiResult<> check_content_encoding(const HttpRequest& head);

}  // namespace moehub
