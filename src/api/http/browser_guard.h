#pragma once

#include <span>

#include "api/http/error.h"
#include "api/http/exchange.h"

namespace moehub {

// For a listener that asks for no key: refuses whatever a page from another site can make a browser send.
// Where there is a key this is not needed, since a browser never adds one by itself.
ApiResult<> refuse_foreign_pages(const HttpRequest& request,
                                 std::span<const std::string> allowed_origins = {});

}  // namespace moehub
